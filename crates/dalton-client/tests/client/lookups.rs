use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use dalton_client::protocol::{
    ARCHIVE_INDEX, Block, QueryError, Reply, Statement, StatementCursor, StatementEntry,
    StatementPage,
};
use dalton_client::*;
use dalton_types::testing::INITIAL_BALANCE_CENTS;
use dalton_types::*;

use crate::mock::*;

fn create_balance_lie() -> Fault {
    Fault::rewrite_replies(|mock, reply| {
        if let Reply::Signed(signed) = reply
            && let Statement::Account { account: Some(account), .. } = &mut signed.statement
        {
            account.balance_cents = 1;
            *reply = mock.sign_statement(signed.statement.clone());
        }
    })
}

async fn get_balance(cluster: &Cluster) -> Result<(Height, u64), LookupError> {
    let public_key = cluster.ledger.chain.account_keys[1].get_public_key();
    let state = cluster.create_client().get_account(public_key).await?;
    Ok((state.height, state.value.unwrap().balance_cents))
}

#[tokio::test]
async fn a_new_client_learns_the_configuration_from_answers_that_name_none() {
    let cluster = Cluster::start(&[1; 4]).await;
    cluster.ledger.retire_configuration();
    let (client, id) = (cluster.create_client(), cluster.sign_transfer(1000).get_id());
    cluster.set_all_faults(Fault::rewrite_replies(|_, reply| {
        if *reply == Reply::Pending {
            *reply = Reply::Failed(QueryError::Unavailable);
        }
    }));
    tokio::select! {
        result = client.get_transaction(id) => panic!("{result:?}"),
        () = wait_until(|| client.get_known_configurations().get_proofs().len() == 1) => {}
    }
}

#[tokio::test]
async fn statements_of_replaced_keys_stop_counting() {
    let mut cluster = Cluster::start(&[1; 4]).await;
    cluster.ledger.commit_empty_blocks(2);
    let id = cluster.sign_transfer(200).get_id();
    assert_eq!(cluster.create_client().get_transaction(id).await, Ok(TransactionState::Expired));
    let mut configuration = cluster.ledger.chain.context.get_configuration();
    configuration.number = 1;
    configuration.validators.rotate_left(1);
    cluster.ledger.publish_configuration(configuration);
    cluster.config.lookup_timeout = Duration::from_millis(400);
    let client = cluster.create_client();
    let repeat_lookup = async {
        while client.get_known_configurations().get_proofs().is_empty() {
            let _ = client.get_current_configurations().await;
        }
        while !client.describe_failures().contains("signature is invalid") {
            client.get_transaction(id).await.unwrap_err();
        }
    };
    await_with_timeout(repeat_lookup).await;
}

#[tokio::test]
async fn a_frozen_validator_does_not_delay_the_retry_of_a_lookup() {
    let mut cluster = Cluster::start(&[1; 4]).await;
    // Less than the wait for a validator that may still give the answer.
    cluster.config.lookup_timeout = Duration::from_millis(4900);
    let recovered_at = Instant::now() + Duration::from_millis(300);
    cluster.set_all_faults(Fault::rewrite_replies(move |_, reply| {
        if let Reply::Status(status) = reply {
            status.is_current = Instant::now() > recovered_at;
        }
    }));
    cluster.mocks[3].set_fault(Fault::Silence);
    let client = cluster.create_client();
    client.get_cluster_time().await.unwrap();
    let result = client.get_block(Some(Height(9)), false).await;
    assert_eq!(result.err(), Some(LookupError::HeightNotReached(Height(9))));
}

#[tokio::test]
async fn false_balance_and_false_height_from_one_validator_are_ignored() {
    let create_height_lie = |height| {
        Fault::rewrite_replies(move |_, reply| {
            if let Reply::Status(status) = reply {
                status.committed_height = Height(height);
            }
        })
    };
    let height_lies = [0, 18, u64::MAX].map(create_height_lie);
    for fault in
        [create_balance_lie(), Fault::Silence, Fault::Disconnect].into_iter().chain(height_lies)
    {
        let cluster = Cluster::start_with_faulty_entry(fault).await;
        cluster.ledger.commit_empty_blocks(20);
        assert_eq!(get_balance(&cluster).await, Ok((Height(20), INITIAL_BALANCE_CENTS + 20)));
    }
}

#[tokio::test]
async fn false_balance_is_believed_only_beyond_the_fault_bound() {
    let cluster = Cluster::start(&[1; 4]).await;
    cluster.set_all_faults(create_balance_lie());
    assert_eq!(get_balance(&cluster).await, Ok((Height(0), 1)));
}

#[tokio::test]
async fn statements_with_a_bad_signature_or_another_subject_count_for_nothing() {
    let forgeries: [fn(&Mock, &mut Reply); 2] = [
        |_, reply| {
            if let Reply::Signed(signed) = reply {
                signed.signature = Signature([7; 64]);
            }
        },
        |mock, reply| *reply = mock.sign_statement(Statement::Expired(TransactionId::ZERO)),
    ];
    for forge_reply in forgeries {
        let mut cluster = Cluster::start(&[1; 4]).await;
        cluster.config.lookup_timeout = Duration::from_millis(400);
        cluster.ledger.commit_empty_blocks(2);
        cluster.set_all_faults(Fault::rewrite_replies(forge_reply));
        cluster.mocks[0].set_fault(Fault::None);
        let id = cluster.sign_transfer(100).get_id();
        let result = cluster.create_client().get_transaction(id).await;
        assert!(matches!(result, Err(LookupError::TimedOut { .. })), "{result:?}");
    }
}

#[tokio::test]
async fn absent_account_and_auction_are_none() {
    let cluster = Cluster::start(&[1; 4]).await;
    let client = cluster.create_client();
    assert_eq!(client.get_account(PublicKey([9; 32])).await.unwrap().value, None);
    assert_eq!(client.get_auction(AuctionId([9; 32])).await.unwrap().value, None);
}

#[tokio::test]
async fn transaction_states_are_true_whatever_the_entry_validator_replies() {
    let lies: [fn(&Mock, &mut Reply); 4] = [
        |_, reply| *reply = Reply::Pending,
        |_, reply| *reply = Reply::Failed(QueryError::NotRetained),
        |mock, reply| {
            let id = mock.ledger.get_block(Height(1), true).unwrap().entries.unwrap()[0].id;
            *reply = Reply::Committed(Box::new(mock.ledger.find_transaction(id).unwrap()));
        },
        |_, reply| {
            if let Reply::Committed(committed) = reply {
                let body = committed.transaction.get_body().clone();
                committed.transaction = Transaction::from_parts(body, Signature([7; 64]));
            }
        },
    ];
    for lie in lies {
        let cluster = Cluster::start_with_faulty_entry(Fault::rewrite_replies(lie)).await;
        let [other, committed, expired, pending] =
            [200, 200, 200, 9000].map(|lifetime_ms| cluster.sign_transfer(lifetime_ms));
        cluster.ledger.commit_block(&[other, committed.clone()]);
        cluster.ledger.commit_empty_blocks(1);
        let proven = Box::new(cluster.ledger.find_transaction(committed.get_id()).unwrap());
        for (transaction, expected) in [
            (committed, TransactionState::Committed(proven)),
            (expired, TransactionState::Expired),
            (pending, TransactionState::Pending),
        ] {
            let state = cluster.create_client().get_transaction(transaction.get_id()).await;
            assert_eq!(state, Ok(expected));
        }
    }
}

#[tokio::test]
async fn pruned_history_is_undetermined_not_expired() {
    let cluster = Cluster::start(&[1; 4]).await;
    cluster.ledger.commit_empty_blocks(2);
    let fail_query = |_: &Mock, reply: &mut Reply| *reply = Reply::Failed(QueryError::NotRetained);
    cluster.set_all_faults(Fault::rewrite_replies(fail_query));
    let (client, transaction) = (cluster.create_client(), cluster.sign_transfer(100));
    let expected = Undetermined { id: transaction.get_id(), cause: UndeterminedCause::NotRetained };
    assert_eq!(await_with_timeout(client.submit(transaction)).await, Err(expected));
    let mut stream = client.stream_blocks(Height(1), false);
    assert_eq!(await_with_timeout(stream.read_block()).await, Err(LookupError::NotRetained));
}

#[tokio::test]
async fn cluster_time_ignores_the_local_clock_and_one_byzantine_validator() {
    for false_time_ms in [0, START_TIME_MS.0 - 60_000, START_TIME_MS.0 + 60_000, u64::MAX] {
        let cluster = Cluster::start_with_faulty_entry(Fault::rewrite_replies(move |_, reply| {
            if let Reply::Status(status) = reply {
                status.cluster_time_ms = Timestamp(false_time_ms);
            }
        }))
        .await;
        let started_at = Instant::now();
        let time_ms = cluster.create_client().get_cluster_time().await.unwrap();
        let max_error_ms = started_at.elapsed().as_millis() as u64 + 1;
        assert!(time_ms.0.abs_diff(START_TIME_MS.0) <= max_error_ms, "{time_ms}");
    }
}

/// Changes that a validator can make to a block without breaking its certificate.
pub const BLOCK_FORGERIES: [fn(&Mock, &mut Block); 4] = [
    |_, block| Arc::make_mut(&mut block.time_votes).quorum.votes.truncate(3),
    |_, block| {
        block
            .entries
            .iter_mut()
            .flatten()
            .for_each(|entry| entry.result = TransactionResult::BidLate)
    },
    |_, block| block.entries = None,
    |mock, block| *block = mock.ledger.get_block(Height(1), true).unwrap(),
];

pub fn forge_blocks(forge_block: fn(&Mock, &mut Block)) -> Fault {
    Fault::rewrite_replies(move |mock, reply| {
        if let Reply::Block(block) = reply {
            forge_block(mock, block);
        }
    })
}

#[tokio::test]
async fn forged_or_stale_block_is_rejected() {
    for forgery in BLOCK_FORGERIES {
        let cluster = Cluster::start_with_faulty_entry(forge_blocks(forgery)).await;
        cluster.ledger.commit_empty_blocks(1);
        cluster.ledger.commit_block(&[cluster.sign_transfer(9000)]);
        for height in [Some(Height(2)), None] {
            let block = cluster.create_client().get_block(height, true).await;
            assert_eq!(block.ok(), cluster.ledger.get_block(Height(2), true));
        }
    }
}

#[tokio::test]
async fn heights_without_a_block_have_specific_errors() {
    let cluster = Cluster::start(&[1; 4]).await;
    let client = cluster.create_client();
    let expected = LookupError::HeightNotReached(Height(5));
    assert_eq!(client.get_block(Some(Height(5)), false).await, Err(expected));
    assert_eq!(client.get_block(Some(Height(0)), false).await, Err(LookupError::GenesisHeight));
}

#[tokio::test]
async fn wrong_endpoints_are_named() {
    let mut cluster = Cluster::start(&[1; 4]).await;
    cluster.config.endpoints[0].address = cluster.config.endpoints[1].address.clone();
    let error = cluster.create_client().get_status(ValidatorIndex(0)).await.unwrap_err();
    assert!(error.to_string().contains("names validator 1, expected 0"), "{error}");

    let insufficient = ConfigError::InsufficientStake { found: Stake(1), required: Stake(2) };
    for (validators, expected) in [
        (&[0, 128][..], ConfigError::UnknownValidator(ValidatorIndex(128))),
        (&[1, 1], ConfigError::DuplicateValidator(ValidatorIndex(1))),
        (&[1], insufficient),
    ] {
        let address = &cluster.config.endpoints[0].address;
        let create_endpoint =
            |&index| Endpoint { validator: ValidatorIndex(index), address: address.clone() };
        let config = ClientConfig::new(validators.iter().map(create_endpoint).collect());
        assert_eq!(Client::new(cluster.ledger.chain.context.clone(), config).err(), Some(expected));
    }
}

#[tokio::test]
async fn a_retired_validator_set_certifies_nothing_beyond_its_term() {
    let mut cluster = Cluster::start(&[1; 4]).await;
    cluster.config.lookup_timeout = Duration::from_millis(400);
    let [in_term, backdated, late] =
        [9000, 600_000, 9000].map(|lifetime_ms| cluster.sign_transfer(lifetime_ms));
    cluster.ledger.commit_block(&[in_term.clone(), backdated.clone()]);
    cluster.ledger.retire_configuration();
    cluster.ledger.commit_empty_blocks(1);
    cluster.ledger.commit_block(std::slice::from_ref(&late));

    let create_client = async || {
        let client = cluster.create_client();
        while client.get_current_configurations().await.is_err() {}
        client
    };
    let client = await_with_timeout(create_client()).await;
    let wait_for_answer = async {
        loop {
            if let Ok(state) = client.get_transaction(in_term.get_id()).await {
                return state;
            }
        }
    };
    assert!(matches!(await_with_timeout(wait_for_answer).await, TransactionState::Committed(_)));
    for forged in [late, backdated] {
        let client = await_with_timeout(create_client()).await;
        let result = client.get_transaction(forged.get_id()).await;
        assert!(matches!(result, Err(LookupError::TimedOut { .. })), "{result:?}");
    }
    // Block 2 is a rival of the term's last block.
    let client = await_with_timeout(create_client()).await;
    let result = client.get_block(Some(Height(2)), false).await;
    assert!(matches!(result, Err(LookupError::TimedOut { .. })), "{result:?}");
}

/// On a limited link the copies share the bandwidth, so that none arrives before the timeout.
#[tokio::test]
async fn an_arriving_reply_is_requested_from_no_further_validator() {
    let cluster = Cluster::start(&[1; 7]).await;
    cluster.ledger.commit_empty_blocks(1);
    cluster.set_all_faults(Fault::Throttle(Duration::from_secs(2)));
    cluster.create_client().get_block_content(Height(1), true).await.unwrap();
    let reply_count: usize =
        cluster.mocks.iter().map(|mock| mock.get_throttled_reply_count()).sum();
    assert_eq!(reply_count, 1, "the client requests copies of a reply that is arriving");
}

#[tokio::test]
async fn a_reply_that_never_ends_is_requested_from_another_validator() {
    let mut cluster = Cluster::start(&[1; 4]).await;
    cluster.config.lookup_timeout = Duration::from_secs(10);
    cluster.ledger.commit_empty_blocks(1);
    cluster.mocks[0].set_fault(Fault::Throttle(Duration::from_secs(20)));
    cluster.create_client().get_block_content(Height(1), true).await.unwrap();
    assert_eq!(cluster.mocks[0].get_throttled_reply_count(), 1);
}

/// The slow reply would be complete within half of `lookup_timeout`.
#[tokio::test]
async fn a_fast_validator_replaces_one_that_sends_slowly() {
    let mut cluster = Cluster::start(&[1; 4]).await;
    cluster.config.lookup_timeout = Duration::from_secs(120);
    cluster.ledger.commit_empty_blocks(1);
    cluster.set_all_faults(Fault::Throttle(Duration::from_millis(1)));
    cluster.mocks[0].set_fault(Fault::Throttle(Duration::from_secs(20)));
    cluster.create_client().get_block_content(Height(1), true).await.unwrap();
    let counts: Vec<_> =
        cluster.mocks.iter().map(|mock| mock.get_throttled_reply_count()).collect();
    assert!(counts[0] == 1 && counts[1..].contains(&1), "reply counts {counts:?}");
}

#[tokio::test]
async fn a_failed_trial_causes_no_further_request() {
    let mut cluster = Cluster::start(&[1; 7]).await;
    cluster.config.lookup_timeout = Duration::from_secs(120);
    cluster.ledger.commit_empty_blocks(1);
    cluster.set_all_faults(Fault::Throttle(Duration::from_secs(8)));
    cluster.create_client().get_block_content(Height(1), true).await.unwrap();
    let reply_count: usize =
        cluster.mocks.iter().map(|mock| mock.get_throttled_reply_count()).sum();
    assert!(reply_count <= 3, "{reply_count} replies for one request and two trials");
}

#[tokio::test]
async fn a_short_empty_page_is_accepted_only_before_rules_version_5() {
    let mut cluster = Cluster::start(&[1; 4]).await;
    let next = StatementCursor::from(START_TIME_MS.add_ms(100));
    let (archive, address) = Mock::start(cluster.ledger.clone(), ARCHIVE_INDEX).await;
    archive.set_fault(Fault::rewrite_replies(move |_, reply| {
        if matches!(reply, Reply::Failed(QueryError::NotRetained)) {
            *reply = Reply::AccountStatement(StatementPage {
                entries: Vec::new(),
                next,
                is_last: false,
            });
        }
    }));
    (cluster.config.endpoints, cluster.config.archive_addresses) = (Vec::new(), vec![address]);
    for rules_version in [RulesVersion::V4, RulesVersion::V5] {
        let is_accepted = rules_version == RulesVersion::V4;
        let tip = cluster.ledger.chain.context.genesis_header.clone();
        let mut block = cluster.ledger.chain.commit_block(&tip, Vec::new());
        let record = &mut block.record;
        Arc::make_mut(&mut record.time_votes).rules_version = rules_version;
        record.header.time_votes_hash = record.time_votes.get_hash();
        let signers = cluster.ledger.chain.context.validators.iter_indexes();
        record.proof.votes = Arc::new(cluster.ledger.chain.sign_quorum(
            Phase::Commit,
            &record.header,
            View(1),
            signers,
        ));
        cluster.ledger.blocks.send_replace(vec![Arc::new(block)]);
        cluster.config.lookup_timeout = Duration::from_secs(if is_accepted { 60 } else { 2 });
        let (client, end_ms) = (cluster.create_client(), START_TIME_MS.add_ms(3_600_000));
        let page = client.get_statement_page(PublicKey::ZERO, START_TIME_MS.into(), end_ms).await;
        assert_eq!(page.ok().map(|page| page.next), is_accepted.then_some(next));
    }
}

/// Returns how often two lookups ask an archive that sends `faulty_page` after `delay`.
async fn count_page_requests(
    mut cluster: Cluster,
    faulty_page: StatementPage,
    delay: Duration,
) -> usize {
    let end_ms = START_TIME_MS.add_ms(3_600_000);
    let honest_page = StatementPage { entries: Vec::new(), next: end_ms.into(), is_last: false };
    let mut request_counts = Vec::new();
    cluster.config.endpoints.clear();
    for (page, delay) in [(honest_page, Duration::ZERO), (faulty_page, delay)] {
        let (archive, address) = Mock::start(cluster.ledger.clone(), ARCHIVE_INDEX).await;
        let request_count = Arc::new(AtomicUsize::new(0));
        request_counts.push(request_count.clone());
        archive.set_fault(Fault::rewrite_replies(move |_, reply| {
            if matches!(reply, Reply::Failed(QueryError::NotRetained)) {
                request_count.fetch_add(1, Ordering::Relaxed);
                tokio::task::block_in_place(|| std::thread::sleep(delay));
                *reply = Reply::AccountStatement(page.clone());
            }
        }));
        cluster.config.archive_addresses.push(address);
    }
    let client = cluster.create_client();
    for _ in 0..2 {
        let page = client.get_statement_page(PublicKey::ZERO, START_TIME_MS.into(), end_ms).await;
        assert_eq!(page.unwrap().next, end_ms.into());
    }
    request_counts[1].load(Ordering::Relaxed)
}

/// A stall is a failure after more than 2 s.
const STALL_DELAY: Duration = Duration::from_millis(2_500);

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_is_skipped_after_a_short_page() {
    for delay in [STALL_DELAY, Duration::ZERO] {
        let cluster = Cluster::start(&[1; 4]).await;
        cluster.ledger.commit_empty_blocks(1);
        let next = START_TIME_MS.add_ms(100).into();
        let page = StatementPage { entries: Vec::new(), next, is_last: false };
        assert_eq!(count_page_requests(cluster, page, delay).await, 1, "delay={delay:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_is_skipped_after_a_slow_invalid_page() {
    let cluster = Cluster::start(&[1; 4]).await;
    let transfer = cluster.sign_transfer(10_000);
    cluster.ledger.commit_block(std::slice::from_ref(&transfer));
    // The entry concerns another account than the requested one.
    let committed = cluster.ledger.find_transaction(transfer.get_id()).unwrap();
    let entries = vec![StatementEntry::Transaction(Box::new(committed))];
    let page = StatementPage { entries, next: START_TIME_MS.add_ms(60_000).into(), is_last: false };
    assert_eq!(count_page_requests(cluster, page, STALL_DELAY).await, 1);
}
