//! Sealing keys on real disks and links: restarts, lost disks, set changes, and secrecy.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use dalton_client::{Bid, seal_bids};
use dalton_consensus::Message;
use dalton_sealing::testing::Coalition;
use dalton_sealing::{SealedBid, Secrets, open_bids};
use dalton_types::testing::create_auction_terms;
use dalton_types::*;
use dalton_validator::{Event, PeerMessage, Validator};
use parking_lot::Mutex;

use crate::harness::{Cluster, commit_transaction, get_unix_time_ms, wait_until};
use crate::interception::drop_events;
use crate::membership::create_restake;

const HOUR_MS: u64 = 3_600_000;
const CONTENT: BidContent = BidContent { amount_cents: 500, rate_ppm: Some(42_150) };

#[derive(Default)]
struct Observations {
    /// Receives every sealing message to validator 0.
    coalition: Coalition,
    /// The newest committed state that any validator has.
    state: (Height, Arc<SealingState>),
    /// While this is set, no block from this time on commits.
    blocked_from_ms: Option<Timestamp>,
    first_blocked_height: Option<Height>,
    dropped_vote_count: usize,
}

impl Observations {
    /// Returns whether `event` must be dropped.
    fn record_event(&mut self, validator: &Validator, event: &Event) -> bool {
        let ledger = validator.get_ledger();
        if ledger.get_height() > self.state.0 {
            self.state = (ledger.get_height(), ledger.get_sealing_state().clone());
        }
        match event {
            Event::Message { sender, message: PeerMessage::Sealing(message), .. }
                if validator.get_identity().index == ValidatorIndex(0) =>
            {
                self.coalition.add_message(*sender, message.clone());
            }
            Event::Message { message: PeerMessage::Consensus(message), .. }
                if let Some(blocked_from_ms) = self.blocked_from_ms =>
            {
                if let Message::Proposal { proposal, .. } = message
                    && proposal
                        .time_votes
                        .quorum
                        .iter_readings()
                        .any(|vote| vote.close_ms >= blocked_from_ms)
                {
                    self.first_blocked_height.get_or_insert(proposal.height);
                }
                if let Message::Vote(vote) = message
                    && vote.phase == Phase::Commit
                    && self.first_blocked_height.is_some_and(|first| vote.target.height >= first)
                {
                    self.dropped_vote_count += 1;
                    return true;
                }
            }
            _ => {}
        }
        false
    }
}

struct SealingCluster {
    cluster: Cluster,
    observations: Arc<Mutex<Observations>>,
}

impl SealingCluster {
    async fn start() -> Self {
        let cluster =
            Cluster::create(4, |genesis| genesis.parameters.snapshot_interval_blocks = 16);
        let mut sealing = Self { cluster, observations: Arc::default() };
        sealing.start_nodes(0..4);
        sealing.wait_for_rounds(Epoch(0)).await;
        sealing
    }

    fn start_nodes(&mut self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            let observations = self.observations.clone();
            let wrapper = drop_events(move |validator, event| {
                observations.lock().record_event(validator, event)
            });
            self.cluster.start_node(index, Some(wrapper));
        }
    }

    /// Stops every validator, and sets the clocks with which they start again to `time_ms`.
    fn stop_until(&mut self, time_ms: Timestamp) {
        for node in self.cluster.nodes.iter_mut().filter_map(Option::take) {
            node.stop_node().unwrap();
        }
        let offset_ms = time_ms.get_ms_since(get_unix_time_ms()) as f64;
        for config in &mut self.cluster.configs {
            config.emulation.get_or_insert_default().source_clock.offset_ms = offset_ms;
        }
    }

    /// Waits until every key has its shares from `epoch` or later.
    async fn wait_for_rounds(&self, epoch: Epoch) {
        wait_until(async || {
            let state = self.observations.lock().state.1.clone();
            !state.keys.is_empty()
                && state.keys.iter().all(|shared| shared.round.epoch >= epoch)
                && state.generation.is_none()
        })
        .await;
    }

    async fn commit_operation(&self, sender: usize, operation: Operation) -> TransactionId {
        let client = self.cluster.create_client();
        let transaction = client
            .create_transaction(&self.cluster.chain.account_keys[sender], operation)
            .await
            .unwrap();
        let entry = commit_transaction(&client, transaction).await.inclusion.entry;
        assert!(entry.result.is_success(), "{entry:?}");
        entry.id
    }

    /// Returns an auction with one bid, and that bid's payload.
    async fn create_auction(
        &self,
        cutoff_ms: Timestamp,
        outage_rule: OutageRule,
    ) -> (SealedAuction, Vec<u8>) {
        let terms = Box::new(AuctionTerms { outage_rule, ..create_auction_terms(cutoff_ms) });
        let id = self.commit_operation(0, Operation::CreateAuction { terms }).await.into();
        let (auction, chain) = (self.wait_for_auction(id, |_| true).await, &self.cluster.chain);
        let bid = Bid { bid_id: 0, version: 1, content: CONTENT };
        let operation = seal_bids(&chain.account_keys[1], chain.context.chain_id, &auction, &[bid])
            .unwrap()
            .remove(0);
        self.commit_operation(1, operation.clone()).await;
        let Operation::Bid { payload, .. } = operation else { unreachable!() };
        (auction, payload)
    }

    async fn wait_for_auction(
        &self,
        id: AuctionId,
        is_expected: impl Fn(&SealedAuction) -> bool,
    ) -> SealedAuction {
        let (client, mut auction) = (self.cluster.create_client(), None);
        wait_until(async || {
            auction = client.get_sealed_auction(id).await.ok().and_then(|state| state.value);
            auction.as_ref().is_some_and(&is_expected)
        })
        .await;
        auction.unwrap()
    }

    async fn check_settlement(&self, id: AuctionId) {
        let phase = self.wait_for_auction(id, SealedAuction::is_finished).await.phase;
        let AuctionPhase::Settled { result, .. } = phase else { panic!("{phase:?}") };
        assert_eq!(
            (result.total_awarded_cents, result.stop_out_rate_ppm),
            (CONTENT.amount_cents, CONTENT.rate_ppm)
        );
    }

    fn get_secrets_file(&self, index: usize) -> std::path::PathBuf {
        self.cluster.configs[index].data_directory.join("sealing/secrets")
    }

    /// The coalition holds all that validator 0 has received, its disk, and the disk of validator
    /// 1, which stands for the `f` shares that dealer logs can reveal.
    fn attack_auction(&self, auction: &SealedAuction) -> Option<OpeningKey> {
        let mut observed = self.observations.lock();
        for index in 0..2 {
            // The storage wraps the secrets in a length and a checksum.
            let file = fs::read(self.get_secrets_file(index)).unwrap();
            let (bytes, _): (Vec<u8>, u64) = decode(&file).unwrap();
            observed
                .coalition
                .add_disk(ValidatorIndex(index as u16), Secrets::decode_bytes(&bytes).unwrap());
        }
        let shared = observed.state.1.find_key(&auction.sealing_key).unwrap();
        observed
            .coalition
            .recover_key(shared, self.cluster.chain.context.chain_id, auction.summary.id)
            .ok()
    }

    fn open_bid(
        &self,
        (auction, payload): &(SealedAuction, Vec<u8>),
        key: Option<OpeningKey>,
    ) -> Option<BidContent> {
        let (chain, bid) =
            (&self.cluster.chain, SealedBid { bid_id: Some(0), version: 1, payload });
        let bidder = chain.account_keys[1].get_public_key();
        let mut opened =
            open_bids(&key?, chain.context.chain_id, auction.summary.id, &bidder, &[bid]);
        bid.decode_steps(&opened.remove(0)?)?.pop()
    }
}

fn get_cutoff_ms() -> Timestamp {
    get_unix_time_ms().add_ms(HOUR_MS)
}

#[tokio::test]
async fn a_coalition_opens_a_bid_only_after_the_closing_block_commits() {
    let (mut sealing, cutoff_ms) = (SealingCluster::start().await, get_cutoff_ms());
    let closing = sealing.create_auction(cutoff_ms, OutageRule::Close).await;
    let extending =
        sealing.create_auction(cutoff_ms, OutageRule::Extend { extension_ms: HOUR_MS }).await;
    let is_open = |sealing: &SealingCluster, target: &(SealedAuction, _)| {
        sealing.open_bid(target, sealing.attack_auction(&target.0)) == Some(CONTENT)
    };
    assert!(!is_open(&sealing, &closing) && !is_open(&sealing, &extending));

    // An outage spans the cutoff. Then the closing block is prepared, but does not commit.
    sealing.stop_until(cutoff_ms.add_ms(60_000));
    sealing.observations.lock().blocked_from_ms = Some(cutoff_ms);
    sealing.start_nodes(0..4);
    wait_until(async || sealing.observations.lock().dropped_vote_count >= 120).await;
    assert!(!is_open(&sealing, &closing) && !is_open(&sealing, &extending));

    // The same block closes one auction and extends the other.
    sealing.observations.lock().blocked_from_ms = None;
    sealing.check_settlement(closing.0.summary.id).await;
    wait_until(async || is_open(&sealing, &closing)).await;
    let id = extending.0.summary.id;
    let mut auction = sealing.wait_for_auction(id, |auction| auction.extension_count == 1).await;
    assert_eq!(sealing.open_bid(&extending, sealing.attack_auction(&closing.0)), None);

    // A slow start misses the new cutoff too, which extends the auction again.
    while auction.phase == AuctionPhase::Open {
        assert!(!is_open(&sealing, &extending));
        let (cutoff_ms, lead_ms) =
            (auction.terms.clearing.cutoff_ms, 2000 * u64::from(auction.extension_count));
        sealing.stop_until(cutoff_ms.subtract_ms(lead_ms));
        sealing.start_nodes(0..4);
        auction = sealing
            .wait_for_auction(id, |next| {
                next.is_finished() || next.terms.clearing.cutoff_ms > cutoff_ms
            })
            .await;
    }
    sealing.check_settlement(id).await;
    wait_until(async || is_open(&sealing, &extending)).await;
}

#[tokio::test]
async fn an_open_auction_survives_a_lost_disk_damaged_secrets_and_a_restart_of_all() {
    let (mut sealing, cutoff_ms) = (SealingCluster::start().await, get_cutoff_ms());
    let (auction, _) = sealing.create_auction(cutoff_ms, OutageRule::Close).await;
    let mode = fs::metadata(sealing.get_secrets_file(0)).unwrap().permissions().mode();
    assert_eq!(mode & 0o777, 0o600);
    sealing.cluster.stop_node(0);
    fs::remove_dir_all(&sealing.cluster.configs[0].data_directory).unwrap();
    sealing.start_nodes([0]);
    sealing.wait_for_rounds(Epoch(1)).await;
    sealing.cluster.stop_node(1);
    fs::write(sealing.get_secrets_file(1), b"damaged").unwrap();
    sealing.start_nodes([1]);
    sealing.wait_for_rounds(Epoch(2)).await;
    let (later, _) = sealing.create_auction(cutoff_ms, OutageRule::Close).await;
    assert_ne!(later.sealing_key, auction.sealing_key);

    // Without validator 3, opening needs the new shares of both.
    sealing.stop_until(cutoff_ms);
    sealing.start_nodes(0..3);
    sealing.check_settlement(auction.summary.id).await;
    sealing.check_settlement(later.summary.id).await;
}

#[tokio::test]
async fn no_validator_is_complete_during_a_reshare() {
    let mut sealing = SealingCluster::start().await;
    sealing.create_auction(get_cutoff_ms(), OutageRule::Close).await;
    let cluster = &mut sealing.cluster;
    (0..4).for_each(|index| cluster.stop_node(index));
    for index in 0..4 {
        let wrapper = drop_events(|_, event| {
            matches!(event, Event::Message { message: PeerMessage::Sealing(_), .. })
        });
        cluster.start_node(index, Some(wrapper));
    }
    let client = cluster.create_client();
    cluster.commit_update(&client, (0..4).map(|index| create_restake(index, 2)).collect()).await;
    wait_until(async || {
        client.get_replication_status(ValidatorIndex(0)).await.is_ok_and(|replication| {
            let has_update = replication.status.configuration_number == 1;
            assert!(!(has_update && replication.is_complete()));
            has_update && !replication.lacks_shares
        })
    })
    .await;
}

#[tokio::test]
async fn a_validator_whose_secrets_are_deleted_gets_new_shares() {
    let (mut sealing, cutoff_ms) = (SealingCluster::start().await, get_cutoff_ms());
    let (auction, _) = sealing.create_auction(cutoff_ms, OutageRule::Close).await;
    sealing.cluster.stop_node(1);
    fs::remove_file(sealing.get_secrets_file(1)).unwrap();
    sealing.start_nodes([1]);
    sealing.wait_for_rounds(Epoch(1)).await;

    // Without validator 3, opening needs the new share.
    sealing.stop_until(cutoff_ms);
    sealing.start_nodes(0..3);
    sealing.check_settlement(auction.summary.id).await;
}

#[tokio::test]
async fn an_open_auction_survives_a_key_rotation_and_the_replacement_of_most_validators() {
    let (mut sealing, cutoff_ms) = (SealingCluster::start().await, get_cutoff_ms());
    let (auction, _) = sealing.create_auction(cutoff_ms, OutageRule::Close).await;
    let (client, key) = (sealing.cluster.create_client(), PrivateKey::generate());
    // Without validator 3, the reshare needs the share that validator 2 got under its old key.
    sealing.cluster.stop_node(3);
    let rotation = ConfigurationChange::RotateKey {
        index: ValidatorIndex(2),
        public_key: key.get_public_key(),
    };
    sealing.cluster.commit_update(&client, vec![rotation]).await;
    sealing.cluster.wait_for_failure(2).await;
    sealing.cluster.replace_key(2, key);
    sealing.start_nodes([2]);
    sealing.wait_for_rounds(Epoch(1)).await;

    sealing.cluster.add_standbys(&client, 4..5).await;
    let restakes =
        [(1, 0), (2, 0), (3, 0), (4, 1)].map(|(index, stake)| create_restake(index, stake));
    sealing.cluster.commit_update(&client, restakes.into()).await;
    let epoch = sealing.cluster.configurations.get_latest().epoch;
    sealing.wait_for_rounds(epoch).await;
    sealing.stop_until(cutoff_ms);
    sealing.start_nodes([0, 4]);
    sealing.check_settlement(auction.summary.id).await;
}
