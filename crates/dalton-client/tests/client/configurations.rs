//! Validators that disagree on whether a chain recovery has discarded an update.

use dalton_client::protocol::Reply;
use dalton_client::*;
use dalton_types::*;

use crate::mock::*;

/// What a validator holds as the proof of configuration 1.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Holding {
    Update,
    /// An update that gives validator 0 a quorum of the stake.
    StakeUpdate,
    Recovery,
    NoProof,
    /// The validator closes every connection.
    Down,
}
use Holding::*;

async fn start_cluster(holdings: [Holding; 4]) -> Cluster {
    let cluster = Cluster::start(&[1; 4]).await;
    for (mock, holding) in cluster.mocks.iter().zip(holdings) {
        let mut configuration = cluster.ledger.chain.context.get_configuration();
        configuration.number = 1;
        configuration.parameters.batch_quota_bytes += u32::from(holding == Recovery);
        if holding == StakeUpdate {
            configuration.validators[0].as_mut().unwrap().stake = Stake(100);
        }
        let view = if holding == Recovery { View::RECOVERY } else { View(1) };
        let proof = (holding != NoProof).then(|| cluster.ledger.create_proof(configuration, view));
        let fault = Fault::rewrite_replies(move |_, reply| match reply {
            Reply::Configurations(proofs) => *proofs = Vec::from_iter(proof.clone()),
            Reply::Status(status) => status.configuration_number = u64::from(proof.is_some()),
            _ => {}
        });
        mock.set_fault(if holding == Down { Fault::Disconnect } else { fault });
    }
    cluster
}

fn get_holding(proofs: &[ConfigurationProof]) -> Holding {
    proofs.first().map_or(NoProof, |proof| if proof.is_recovery() { Recovery } else { Update })
}

/// Returns what a new client then knows, and what it has stored.
async fn fetch_from_first_validator(holdings: [Holding; 4]) -> (Holding, Holding) {
    let (mut cluster, directory) = (start_cluster(holdings).await, tempfile::tempdir().unwrap());
    let store = CheckpointStore(directory.path().to_owned());
    cluster.config.checkpoint_store = Some(store.clone());
    let client = cluster.create_client();
    let source = cluster.config.endpoints[0].clone();
    let failures = client.share_configurations().fetch_from_endpoints(vec![source]).await;
    assert_eq!(failures, Vec::<String>::new());
    let stored = store.extend_context(ChainContext::clone(client.get_context())).unwrap();
    let known = get_holding(client.get_known_configurations().get_proofs());
    let stored = get_holding(stored.get_checkpoint_proofs());
    (known, stored)
}

#[tokio::test]
async fn a_client_checks_the_proof_of_one_validator_against_the_others() {
    for (holdings, expected_known, expected_stored) in [
        ([Update, Recovery, Recovery, Recovery], Recovery, Recovery),
        ([Update, Update, Recovery, Recovery], Recovery, Recovery),
        ([Update, Down, Recovery, Recovery], Recovery, Recovery),
        // Retired keys can sign a recovery, so one validator's does not count.
        ([Update, Recovery, Update, Update], Update, Update),
        ([Update, Recovery, Update, Down], Update, NoProof),
        ([Update, NoProof, NoProof, Down], Update, Update),
        ([Update, Update, Down, Down], Update, Update),
        ([Update, Down, Down, Down], Update, NoProof),
    ] {
        let (known, stored) = fetch_from_first_validator(holdings).await;
        assert_eq!((known, stored), (expected_known, expected_stored), "{holdings:?}");
    }
}

#[tokio::test]
#[should_panic(expected = "the discarded update is stored")]
async fn known_issue_a_discarded_update_that_gives_its_holder_a_quorum_is_stored() {
    let (_, stored) = fetch_from_first_validator([StakeUpdate, Recovery, Recovery, Recovery]).await;
    assert!(stored != Update, "the discarded update is stored");
}

#[tokio::test]
async fn only_a_quorum_confirms_a_checkpoint() {
    for (holdings, timeout_s, is_confirmed) in [
        ([Update, Update, Recovery, Recovery], 1, false),
        ([Update, Update, NoProof, Down], 1, false),
        ([Update, Update, Recovery, Update], 60, true),
    ] {
        let mut cluster = start_cluster(holdings).await;
        cluster.config.lookup_timeout = std::time::Duration::from_secs(timeout_s);
        let context = &cluster.ledger.chain.context;
        let configuration = Configuration { number: 1, ..context.get_configuration() };
        let proof = cluster.ledger.create_proof(configuration, View(1));
        let checkpoint = ChainContext::clone(context).extend_checkpoint(&[proof]).unwrap();
        let client = Client::new(checkpoint.into(), cluster.config.clone()).unwrap();
        assert_eq!(client.confirm_configurations().await.is_ok(), is_confirmed, "{holdings:?}");
    }
}
