use dalton_types::testing::TestChain;
use dalton_types::{
    Application, BlockInput, Epoch, Stake, TimeVoteSet, Timestamp, ValidatorIndex, View,
};

use super::*;

fn create_ledger() -> Ledger {
    let chain = TestChain::new(&[1], 1);
    Ledger::from_genesis(chain.context, &chain.genesis, None).unwrap()
}

fn commit_empty_block(ledger: &mut Ledger) {
    let (height, time_ms) = (ledger.get_height().add_blocks(1), ledger.get_time_ms().add_ms(1));
    let (_, overlay) =
        ledger.execute_block(&[], &BlockInput::new(height, time_ms, &TimeVoteSet::default(), &[]));
    ledger.commit_block(overlay);
}

/// The status does not age until `read_at`.
fn create_status(ledger: &Ledger, read_at: Instant) -> NodeStatus {
    let status = ValidatorStatus {
        validator: ValidatorIndex(0),
        epoch: Epoch(0),
        configuration_number: 0,
        is_voting: true,
        is_rejoining: false,
        view: View(0),
        leader: None,
        committed_height: ledger.get_height(),
        committed_time_ms: ledger.get_time_ms(),
        cluster_time_ms: Timestamp(0),
        connected_stake: Stake(1),
        is_available: true,
        is_current: true,
        history_start: Height(1),
    };
    let replication = ReplicationStatus {
        status,
        is_unable_to_vote: false,
        lacks_shares: false,
        has_pending_reshare: false,
        lacks_history: false,
        history_gaps: Vec::new(),
    };
    let clock = ClockStatus {
        observer: ValidatorIndex(0),
        cluster_time_ms: Timestamp(0),
        correction_ns: 0,
        is_cap_lifted: false,
        is_current: true,
        anchor: None,
        validators: Vec::new(),
    };
    NodeStatus {
        replication,
        clock: clock.into(),
        read_at,
        current_duration: Duration::from_secs(3),
    }
}

/// Returns the height of the status that a read would get now, unless it would wait.
fn find_readable_height(thread: &LedgerThread) -> Option<Height> {
    Some(
        thread
            .mailbox
            .update_state(|queues| queues.find_usable_status())?
            .replication
            .status
            .committed_height,
    )
}

/// Publishes a status that no delay of the test makes too old.
fn publish_ageless_state(thread: &LedgerThread, ledger: &Ledger) {
    let hour = Duration::from_secs(3600);
    thread.publish_state(ledger, create_status(ledger, Instant::now() + hour));
    thread.mailbox.update_state(|queues| queues.status.as_mut().unwrap().1 += hour);
}

#[test]
fn reads_wait_for_an_announced_block_and_for_a_recent_status() {
    let (thread, mut ledger) = (LedgerThread::new(&ThreadGroup::default()), create_ledger());
    assert_eq!(find_readable_height(&thread), None);
    publish_ageless_state(&thread, &ledger);
    assert_eq!(find_readable_height(&thread), Some(Height(0)));
    commit_empty_block(&mut ledger);
    thread.announce_height(Height(1));
    assert_eq!(find_readable_height(&thread), None);
    publish_ageless_state(&thread, &ledger);
    assert_eq!(find_readable_height(&thread), Some(Height(1)));

    // The monotonic clock stands still while the host is suspended.
    thread
        .mailbox
        .update_state(|it| it.status.as_mut().unwrap().1 = SystemTime::now() - 2 * MAX_STATUS_AGE);
    assert_eq!(find_readable_height(&thread), None);
    thread.publish_state(&ledger, create_status(&ledger, Instant::now() - 2 * MAX_STATUS_AGE));
    assert_eq!(find_readable_height(&thread), None);
}

#[test]
fn a_published_status_advances_its_time_and_stops_being_current() {
    let status = create_status(&create_ledger(), Instant::now() - Duration::from_secs(4));
    let ValidatorStatus { cluster_time_ms, is_current, .. } = status.get_validator_status();
    assert!(cluster_time_ms >= Timestamp(4000) && !is_current, "{cluster_time_ms} {is_current}");
    assert!(
        !status.get_replication_status().status.is_current && !status.get_clock_status().is_current
    );
}

#[tokio::test]
async fn a_thread_that_falls_behind_continues_from_a_copy() {
    let (mut threads, mut ledger) = (ThreadGroup::default(), create_ledger());
    let thread = LedgerThread::new(&threads);
    let max_update_count = MAX_QUEUED_TRANSACTIONS / TRANSACTIONS_PER_UPDATE + 1;
    for _ in 0..max_update_count + 10 {
        commit_empty_block(&mut ledger);
        publish_ageless_state(&thread, &ledger);
    }
    assert_eq!(thread.mailbox.update_state(|queues| queues.updates.len()), 10);
    let consumer = thread.clone();
    let run_thread = move || {
        run_rounds(&consumer);
        Ok(())
    };
    threads.spawn_thread("ledger-reads", ThreadPriority::Normal, run_thread).unwrap();
    assert_eq!(
        thread.read_ledger(|ledger, _| ledger.get_height()).await,
        Some(ledger.get_height())
    );
}
