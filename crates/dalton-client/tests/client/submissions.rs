use std::collections::HashSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use dalton_client::protocol::{Reply, Response, Statement};
use dalton_client::*;
use dalton_types::testing::derive_key;
use dalton_types::*;

use crate::mock::*;

const LIFETIME_MS: u64 = 100_000;

async fn submit_transaction(client: &Client, transaction: &Transaction) -> Outcome {
    await_with_timeout(client.submit(transaction.clone())).await.unwrap()
}

/// Checks the outcome against the certificate that the chain really holds.
fn assert_committed(cluster: &Cluster, transaction: &Transaction, outcome: Outcome) {
    let expected = cluster.ledger.find_transaction(transaction.get_id());
    assert_eq!(outcome, Outcome::Committed(expected.expect("not committed").certificate));
}

async fn assert_failover(fault: Fault) {
    let cluster = Cluster::start_with_faulty_entry(fault).await;
    // The uncommitted block of a faulty validator then differs from every committed one.
    let (other, transaction) = (cluster.sign_transfer(1000), cluster.sign_transfer(LIFETIME_MS));
    cluster.ledger.commit_block(&[other]);
    let outcome = submit_transaction(&cluster.create_client(), &transaction).await;
    assert_committed(&cluster, &transaction, outcome);
    let received: HashSet<_> =
        cluster.mocks.iter().flat_map(|mock| mock.get_submissions()).collect();
    assert_eq!(received, HashSet::from([encode(&transaction)]));
}

fn sign_with_unknown_sender(cluster: &Cluster) -> Transaction {
    let body = cluster.sign_transfer(LIFETIME_MS).get_body().clone();
    Transaction::create(&derive_key("unknown", 0), body.chain_id, body.expiry_ms, body.operation)
}

struct CountingScheme(AtomicUsize);

impl SignatureScheme for CountingScheme {
    fn verify_all(&self, checks: &[SignatureCheck]) -> bool {
        self.0.fetch_add(1, Ordering::Relaxed);
        Ed25519.verify_all(checks)
    }
}

#[tokio::test]
async fn pipelined_submissions_use_one_connection_and_verify_each_header_once() {
    let mut cluster = Cluster::start(&[1; 4]).await;
    cluster.disable_resend_timeout();
    let scheme = Arc::new(CountingScheme(AtomicUsize::new(0)));
    let context =
        ChainContext { scheme: scheme.clone(), ..(*cluster.ledger.chain.context).clone() };
    let client = Client::new(Arc::new(context), cluster.config.clone()).unwrap();
    let results = Arc::new(Mutex::new(Vec::new()));
    let transactions: Vec<_> = (0..300).map(|_| cluster.sign_transfer(LIFETIME_MS)).collect();
    for transaction in transactions.clone() {
        let (results, copy) = (results.clone(), transaction.clone());
        let record_result = move |result| results.lock().unwrap().push((copy, result));
        client.try_submit(transaction, SubmitOptions::default(), record_result).unwrap();
    }
    wait_until(|| results.lock().unwrap().len() == 300).await;
    for (transaction, result) in results.lock().unwrap().drain(..) {
        assert_committed(&cluster, &transaction, result.unwrap());
    }
    let block_count = cluster.ledger.get_tip().height.0 as usize;
    assert_eq!(scheme.0.load(Ordering::Relaxed), block_count);
    assert_eq!(cluster.mocks[0].get_connection_count(), 1);

    cluster.mocks[0].set_fault(Fault::Disconnect);
    let outcome = submit_transaction(&client, &transactions[0]).await;
    assert_committed(&cluster, &transactions[0], outcome);
    assert_eq!(scheme.0.load(Ordering::Relaxed), block_count, "the cache spans connections");
}

#[tokio::test]
async fn forged_certificate_is_rejected() {
    let forgeries: [fn(&mut QuorumCertificate); 3] = [
        |votes| votes.signers.truncate(2),
        |votes| votes.signers = vec![votes.signers[0]; 4],
        |votes| votes.signers[1].signature = votes.signers[0].signature,
    ];
    for forge_votes in forgeries {
        assert_failover(Fault::rewrite_responses(move |_, response| {
            if let Response::Header(certified) = response {
                forge_votes(Arc::make_mut(&mut Arc::make_mut(certified).proof.votes));
            }
        }))
        .await;
    }
}

#[tokio::test]
async fn proof_with_another_result_is_rejected() {
    assert_failover(Fault::rewrite_responses(|_, response| {
        if let Response::Included(proof) = response {
            proof.entry.result = TransactionResult::InsufficientFunds;
        }
    }))
    .await;
}

#[tokio::test]
async fn valid_proof_for_another_id_completes_nothing() {
    assert_failover(Fault::rewrite_responses(|mock, response| {
        let block = mock.ledger.get_block(Height(1), true).unwrap();
        let other = mock.ledger.find_transaction(block.entries.unwrap()[0].id).unwrap();
        match response {
            Response::Header(certified) => *certified = block.certified,
            Response::Included(proof) => *proof = other.certificate.inclusion,
            _ => {}
        }
    }))
    .await;
}

#[tokio::test]
async fn forged_votes_for_a_cached_header_never_reach_the_caller() {
    let cluster = Cluster::start(&[1; 4]).await;
    let (client, transaction) = (cluster.create_client(), cluster.sign_transfer(LIFETIME_MS));
    submit_transaction(&client, &transaction).await;
    cluster.set_all_faults(Fault::rewrite_replies(|_, reply| {
        if let Reply::Committed(committed) = reply {
            let certified = Arc::make_mut(&mut committed.certificate.block);
            Arc::make_mut(&mut certified.proof.votes).signers.clear();
        }
    }));
    let expected = cluster.ledger.find_transaction(transaction.get_id()).unwrap();
    let state = client.get_transaction(transaction.get_id()).await;
    assert_eq!(state, Ok(TransactionState::Committed(Box::new(expected))));
}

#[tokio::test]
async fn disconnection_silence_and_garbage_cause_a_failover() {
    assert_failover(Fault::Disconnect).await;
    assert_failover(Fault::Silence).await;
    for garbage in [&b"\xff\xff\xff\xff"[..], b"\x02\0\0\0\x63\x63", b"\x40\0\0\0\x01", b"\0\0\0\0"]
    {
        assert_failover(Fault::Rewrite(Arc::new(move |_, _| garbage.to_vec()))).await;
    }
}

#[tokio::test]
async fn validator_that_discards_is_avoided_afterwards() {
    let mut cluster = Cluster::start_with_faulty_entry(Fault::Discard).await;
    // Only the proof timeout demotes a validator. This makes it precede the response timeout.
    cluster.config.round_trips.values_mut().for_each(|it| *it = Duration::from_secs(1));
    cluster.config.initial_resend_timeout = Duration::from_secs(1);
    let client = cluster.create_client();
    for transaction in [cluster.sign_transfer(LIFETIME_MS), cluster.sign_transfer(LIFETIME_MS)] {
        let outcome = submit_transaction(&client, &transaction).await;
        assert_committed(&cluster, &transaction, outcome);
    }
    assert!(cluster.count_submissions()[0] <= 1);
}

#[tokio::test]
async fn no_false_refusal_by_one_validator_is_believed() {
    for refusal in [
        Refusal::Malformed { detail: "false".to_owned() },
        Refusal::Oversized { size_bytes: 1 << 20 },
        Refusal::UnsupportedVersion { version: 1 },
        Refusal::WrongChain { expected: ChainId::ZERO },
        Refusal::InvalidSignature,
        Refusal::UnknownSender,
        Refusal::Expired { time_ms: Timestamp(u64::MAX) },
        Refusal::ExpiryTooFar { time_ms: Timestamp(0) },
        Refusal::Overloaded,
        Refusal::Unavailable,
    ] {
        assert_failover(Fault::Refuse(refusal)).await;
    }
}

#[tokio::test]
async fn refusals_count_by_stake_and_once_per_validator() {
    // f is 3: three refusers are a majority by count but may all be Byzantine validators.
    let cluster = Cluster::start(&[1, 1, 1, 7]).await;
    cluster.set_all_faults(Fault::Refuse(Refusal::UnknownSender));
    cluster.mocks[3].set_fault(Fault::Refuse(Refusal::Overloaded));
    let (client, transaction) = (cluster.create_client(), cluster.sign_transfer(LIFETIME_MS));
    let (outcome, ()) = tokio::join!(submit_transaction(&client, &transaction), async {
        wait_until(|| cluster.count_submissions()[0] >= 2).await;
        cluster.mocks[3].set_fault(Fault::None);
    });
    assert_committed(&cluster, &transaction, outcome);
}

#[tokio::test]
async fn lagging_refuser_and_byzantine_validator_do_not_outvote_a_validator_that_may_hold_the_transaction()
 {
    let cluster = Cluster::start_with_faulty_entry(Fault::Discard).await;
    cluster.mocks[1].set_fault(Fault::Refuse(Refusal::UnknownSender));
    cluster.mocks[2].set_fault(Fault::Refuse(Refusal::UnknownSender));
    let transaction = cluster.sign_transfer(LIFETIME_MS);
    let outcome = submit_transaction(&cluster.create_client(), &transaction).await;
    assert_committed(&cluster, &transaction, outcome);
}

#[tokio::test]
async fn true_refusals_are_reported_despite_a_faulty_entry() {
    for fault in [Fault::None, Fault::Discard, Fault::Disconnect] {
        let cluster = Cluster::start_with_faulty_entry(fault).await;
        let valid = cluster.sign_transfer(LIFETIME_MS).get_body().clone();
        let other_chain = TransactionBody { chain_id: ChainId::ZERO, ..valid.clone() };
        let expected = valid.chain_id;
        for (transaction, refusal) in [
            (Transaction::from_parts(valid, Signature([7; 64])), Refusal::InvalidSignature),
            (
                Transaction::from_parts(other_chain, Signature::ZERO),
                Refusal::WrongChain { expected },
            ),
        ] {
            let outcome = submit_transaction(&cluster.create_client(), &transaction).await;
            assert_eq!(outcome, Outcome::Refused(refusal));
        }
    }
}

#[tokio::test]
async fn a_refusal_whose_cause_can_end_leaves_the_outcome_undetermined() {
    for fault in [Fault::None, Fault::Discard, Fault::Disconnect] {
        let cluster = Cluster::start_with_faulty_entry(fault).await;
        for (transaction, refusal) in [
            (sign_with_unknown_sender(&cluster), Refusal::UnknownSender),
            (cluster.sign_transfer(1 << 40), Refusal::ExpiryTooFar { time_ms: START_TIME_MS }),
        ] {
            let (id, cause) = (transaction.get_id(), UndeterminedCause::NotAccepted(refusal));
            let result = cluster.create_client().submit(transaction).await;
            assert_eq!(result, Err(Undetermined { id, cause }));
        }
    }
}

#[tokio::test]
async fn copy_with_a_bad_signature_does_not_decide_for_the_valid_transaction() {
    let cluster = Cluster::start(&[1; 4]).await;
    let (client, valid) = (cluster.create_client(), cluster.sign_transfer(LIFETIME_MS));
    let invalid = Transaction::from_parts(valid.get_body().clone(), Signature([7; 64]));
    client.try_submit(invalid, SubmitOptions::default(), drop).unwrap();
    assert_committed(&cluster, &valid, submit_transaction(&client, &valid).await);
}

#[tokio::test]
async fn uncommitted_transaction_expires() {
    for stakes in [&[1][..], &[1; 4]] {
        let cluster = Cluster::start(stakes).await;
        cluster.ledger.commit_empty_blocks(2);
        let outcome =
            submit_transaction(&cluster.create_client(), &cluster.sign_transfer(200)).await;
        assert_eq!(outcome, Outcome::Expired);
    }
}

#[tokio::test]
async fn expiry_of_one_transaction_leaves_its_proposal_undetermined() {
    let cluster = Cluster::start(&[1; 4]).await;
    cluster.ledger.commit_empty_blocks(2);
    let body = cluster.sign_transfer(200).get_body().clone();
    let expiry_ms = body.expiry_ms;
    let proposal =
        dalton_types::OperationProposal::new(body.chain_id, body.sender, expiry_ms, body.operation);
    let mut keys = cluster.ledger.chain.account_keys.iter();
    let key = keys.find(|key| dalton_types::Signer::get_public_key(*key) == body.sender).unwrap();
    let transaction = proposal.create_transaction(&[proposal.sign_approval(key)], START_TIME_MS);
    let client = cluster.create_client();
    let mut results = client.submit_all(vec![transaction.clone()], Default::default()).await;
    results.push(client.submit(transaction).await);
    for result in results {
        assert_eq!(result.unwrap_err().cause, UndeterminedCause::ProposalUnresolved { expiry_ms });
    }
}

#[tokio::test]
async fn committed_transaction_is_found_after_its_expiry_despite_a_false_expired_statement() {
    let cluster = Cluster::start_with_faulty_entry(Fault::rewrite_replies(|mock, reply| {
        if let Reply::Committed(committed) = reply {
            *reply = mock.sign_statement(Statement::Expired(committed.transaction.get_id()));
        }
    }))
    .await;
    let transaction = cluster.sign_transfer(200);
    cluster.ledger.commit_block(std::slice::from_ref(&transaction));
    cluster.ledger.commit_empty_blocks(2);
    let outcome = submit_transaction(&cluster.create_client(), &transaction).await;
    assert_committed(&cluster, &transaction, outcome);
}

#[tokio::test]
async fn bids_reach_several_validators_before_any_timeout() {
    // The recipients after the first `fixed_count` validators are random.
    for (fanout, fixed_count, expected_count) in
        [(Fanout::ByOperation, 1, 3), (Fanout::Count(2), 2, 2), (Fanout::WitnessStake, 5, 5)]
    {
        let mut cluster = Cluster::start(&[1, 1, 1, 1, 5, 5]).await;
        cluster.disable_resend_timeout();
        cluster.set_all_faults(Fault::Discard);
        let bid =
            Operation::Bid { auction_id: AuctionId::ZERO, bid_id: 1, version: 1, payload: vec![1] };
        let bid = cluster.ledger.chain.sign_operation(1, START_TIME_MS.add_ms(LIFETIME_MS), bid);
        let client = cluster.create_client();
        client.try_submit(bid, SubmitOptions { fanout, deadline: None }, drop).unwrap();
        // A reply follows the submission on the same connection.
        for mock in &cluster.mocks {
            client.get_status(mock.index).await.unwrap();
        }
        let counts = cluster.count_submissions();
        assert_eq!(counts[..fixed_count], vec![1; fixed_count]);
        assert_eq!((counts.iter().sum(), counts.iter().max()), (expected_count, Some(&1)));
    }
}

#[tokio::test]
async fn an_auction_announcement_reaches_witness_stake_before_any_timeout() {
    let mut cluster = Cluster::start(&[1; 7]).await;
    cluster.disable_resend_timeout();
    cluster.set_all_faults(Fault::Discard);
    let cutoff_ms = START_TIME_MS.add_ms(LIFETIME_MS);
    let operation = Operation::AnnounceAuction { open_ms: START_TIME_MS, cutoff_ms };
    let announcement = cluster.ledger.chain.sign_operation(1, cutoff_ms, operation);
    let client = cluster.create_client();
    client.try_submit(announcement, SubmitOptions::default(), drop).unwrap();
    for mock in &cluster.mocks {
        client.get_status(mock.index).await.unwrap();
    }
    assert_eq!(cluster.count_submissions(), [1, 1, 1, 0, 0, 0, 0]);
}

#[tokio::test]
async fn a_bid_also_reaches_the_first_validator_while_it_is_demoted() {
    let mut cluster = Cluster::start(&[1; 6]).await;
    cluster.disable_resend_timeout();
    cluster.mocks[0].set_fault(Fault::Refuse(Refusal::InvalidSignature));
    let client = cluster.create_client();
    for _ in 0..2 {
        submit_transaction(&client, &cluster.sign_transfer(LIFETIME_MS)).await;
    }
    let count_first_and_total = || {
        let counts = cluster.count_submissions();
        (counts[0], counts.iter().sum::<usize>())
    };
    assert_eq!(count_first_and_total(), (1, 3));

    cluster.set_all_faults(Fault::Discard);
    let bid =
        Operation::Bid { auction_id: AuctionId::ZERO, bid_id: 1, version: 1, payload: vec![1] };
    let bid = cluster.ledger.chain.sign_operation(1, START_TIME_MS.add_ms(LIFETIME_MS), bid);
    client.try_submit(bid, SubmitOptions::default(), drop).unwrap();
    wait_until(|| count_first_and_total() == (2, 6)).await;
}

#[tokio::test]
async fn outage_gives_undetermined_at_the_deadline_and_otherwise_waits_for_recovery() {
    let cluster = Cluster::start(&[1; 4]).await;
    cluster.set_all_faults(Fault::Disconnect);
    let (client, transaction) = (cluster.create_client(), cluster.sign_transfer(LIFETIME_MS));
    let (outcome, ()) = tokio::join!(submit_transaction(&client, &transaction), async {
        wait_until(|| cluster.mocks[0].get_connection_count() >= 2).await;
        let options = SubmitOptions { deadline: Some(Instant::now()), ..Default::default() };
        let error = client.submit_with_options(transaction.clone(), options).await.unwrap_err();
        assert_eq!(error.id, transaction.get_id());
        assert!(matches!(error.cause, UndeterminedCause::DeadlineExceeded { .. }));
        cluster.set_all_faults(Fault::None);
    });
    assert_committed(&cluster, &transaction, outcome);
}

#[tokio::test]
async fn resends_stay_within_the_budget_during_overload_and_the_backlog_then_commits() {
    let mut cluster = Cluster::start(&[1; 4]).await;
    // A late response of a mock would cause hedges, which have a budget of their own.
    cluster.disable_resend_timeout();
    cluster.set_all_faults(Fault::Refuse(Refusal::Overloaded));
    let transactions: Vec<_> = (0..1000).map(|_| cluster.sign_transfer(LIFETIME_MS)).collect();
    let (started_at, client) = (Instant::now(), cluster.create_client());
    let committed_count = Arc::new(AtomicUsize::new(0));
    for transaction in transactions {
        let committed_count = committed_count.clone();
        let count_commit = move |result| {
            let is_committed = matches!(result, Ok(Outcome::Committed(_)));
            committed_count.fetch_add(is_committed.into(), Ordering::Relaxed);
        };
        client.try_submit(transaction, SubmitOptions::default(), count_commit).unwrap();
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    let send_count: usize = cluster.count_submissions().iter().sum();
    // The bound grows with the elapsed time, so a slow machine cannot exceed it.
    let max_send_count = 1000 + 256 + started_at.elapsed().as_millis() as usize / 10 + 1;
    assert!(send_count <= max_send_count, "{send_count} sends");
    cluster.set_all_faults(Fault::None);
    wait_until(|| committed_count.load(Ordering::Relaxed) == 1000).await;
}

#[tokio::test]
async fn overload_is_an_outcome_after_overload_timeout_unless_a_validator_may_hold_it() {
    let mut cluster = Cluster::start(&[1; 4]).await;
    cluster.set_all_faults(Fault::Refuse(Refusal::Overloaded));
    for timeout_ms in [100, 0] {
        cluster.config.overload_timeout = Some(Duration::from_millis(timeout_ms));
        let transaction = cluster.sign_transfer(LIFETIME_MS);
        let error = cluster.create_client().submit(transaction).await.unwrap_err();
        assert_eq!(error.cause, UndeterminedCause::NotAccepted(Refusal::Overloaded));
    }
    cluster.mocks[0].set_fault(Fault::Discard);
    cluster.mocks[2].set_fault(Fault::None);
    let transaction = cluster.sign_transfer(LIFETIME_MS);
    let outcome = submit_transaction(&cluster.create_client(), &transaction).await;
    assert_committed(&cluster, &transaction, outcome);
}

#[tokio::test]
async fn overload_is_no_outcome_if_the_refuser_may_hold_an_earlier_copy() {
    let mut cluster = Cluster::start(&[1]).await;
    cluster.config.overload_timeout = Some(Duration::ZERO);
    cluster.set_all_faults(Fault::Discard);
    let (client, transaction) = (cluster.create_client(), cluster.sign_transfer(LIFETIME_MS));
    let (outcome, ()) = tokio::join!(submit_transaction(&client, &transaction), async {
        wait_until(|| cluster.count_submissions()[0] >= 2).await;
        cluster.set_all_faults(Fault::Refuse(Refusal::Overloaded));
        let send_count = cluster.count_submissions()[0];
        wait_until(|| cluster.count_submissions()[0] >= send_count + 2).await;
        cluster.set_all_faults(Fault::None);
    });
    assert_committed(&cluster, &transaction, outcome);
}

#[tokio::test]
async fn in_flight_limit_holds_and_a_dropped_client_reports_its_submissions() {
    let mut cluster = Cluster::start(&[1]).await;
    cluster.set_all_faults(Fault::Discard);
    cluster.config.max_in_flight_count = 1;
    let (client, transaction) = (cluster.create_client(), cluster.sign_transfer(LIFETIME_MS));
    let (id, options) = (transaction.get_id(), SubmitOptions::default());
    let (sender, receiver) = std::sync::mpsc::channel();
    client.try_submit(transaction, options, move |result| sender.send(result).unwrap()).unwrap();
    let second = client.try_submit(cluster.sign_transfer(LIFETIME_MS), options, drop);
    assert_eq!(second, Err(InFlightLimitReached));
    drop(client);
    let expected = Undetermined { id, cause: UndeterminedCause::ClientDropped };
    assert_eq!(receiver.try_recv(), Ok(Err(expected)));
}

#[tokio::test]
async fn emulated_delay_applies_in_both_directions() {
    let mut cluster = Cluster::start(&[1]).await;
    let delay = Duration::from_millis(50);
    cluster.config.emulated_delays.insert(ValidatorIndex(0), delay);
    let (client, transaction) = (cluster.create_client(), cluster.sign_transfer(LIFETIME_MS));
    client.get_status(ValidatorIndex(0)).await.unwrap();
    let started_at = Instant::now();
    assert_committed(&cluster, &transaction, submit_transaction(&client, &transaction).await);
    assert!(started_at.elapsed() >= 2 * delay);
}
