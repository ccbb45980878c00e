use dalton_types::testing::{GENESIS_TIME_MS, TestChain};
use dalton_types::{
    Capacity, CorrectedTime, Ladder, Nonce, Operation, OwnerBudgets, TokenBucket, ValidatorIndex,
};

use super::AdmissionClass::{Ordinary, Reserved};
use super::*;

const CUTOFF_MS: Timestamp = GENESIS_TIME_MS.add_ms(4000);
/// What 100,000 bytes per second give.
const LOCAL_BUCKET_BYTES: u64 = 40_000;
const OVERDRAFT_BYTES: u64 = 120_000;

struct Fixture {
    chain: TestChain,
    builder: BatchBuilder,
    sender_count: usize,
}

fn get_time(elapsed_ms: u64) -> CorrectedReading {
    let corrected = CorrectedTime::from_timestamp(GENESIS_TIME_MS.add_ms(elapsed_ms));
    CorrectedReading { monotonic: MonotonicTime(elapsed_ms * 1_000_000), corrected }
}

fn assert_nearly_equal(admitted: &[Transaction], expected_bytes: u64) {
    let size_bytes: u64 = admitted.iter().map(get_size_bytes).sum();
    assert!(size_bytes.abs_diff(expected_bytes) < 250, "{size_bytes}, expected {expected_bytes}");
}

impl Fixture {
    fn new() -> Self {
        let chain = TestChain::with_genesis_change(&[1], 1000, |genesis| {
            let capacity = Capacity { sustained_bytes_per_s: 100_000, burst_bytes_per_s: 100_000 };
            genesis.parameters.capacity = Some(capacity);
        });
        let mut builder = BatchBuilder::new(Identity {
            context: Arc::clone(&chain.context),
            index: ValidatorIndex(0),
            signer: Arc::new(chain.validator_keys[0].clone()),
            incarnation: Nonce::ZERO,
        });
        let allowance = Allowance::list_all(&chain.context, &OwnerBudgets::default(), 500)[0];
        builder.set_allowance(MonotonicTime(0), allowance, NextCutoff::default());
        Self { chain, builder, sender_count: 0 }
    }

    /// Admits transactions of distinct accounts until one is refused.
    fn fill_limit(
        &mut self,
        elapsed_ms: u64,
        class: AdmissionClass,
        cutoff_ms: Option<Timestamp>,
    ) -> Vec<Transaction> {
        let admit_next = || {
            self.sender_count += 1;
            let next = self.chain.sign_transfer(self.sender_count, CUTOFF_MS.add_ms(1000));
            let result = self.builder.admit_transaction(
                get_time(elapsed_ms),
                next.clone(),
                class,
                cutoff_ms,
                FlowLimits::default(),
            );
            result.is_ok().then_some(next)
        };
        std::iter::from_fn(admit_next).collect()
    }

    fn flush_all(
        &mut self,
        elapsed_ms: u64,
        kind: SlotKind,
    ) -> (Vec<Arc<Batch>>, Vec<Transaction>) {
        let now = get_time(elapsed_ms);
        let contents =
            if kind == SlotKind::Bid { BatchContents::DueBids } else { BatchContents::All };
        let slots = kind.iter_slots(now.to_timestamp(), now.to_timestamp().add_ms(1000));
        let (batches, checked): (_, Vec<_>) = slots
            .map_while(|slot_ms| self.builder.flush_batch(now.monotonic, slot_ms, contents))
            .unzip();
        (batches, dalton_types::iter_transactions(&checked).cloned().collect())
    }
}

#[test]
fn transfers_are_limited_to_the_bucket_and_bids_to_the_overdraft() {
    let mut fixture = Fixture::new();
    assert_nearly_equal(&fixture.fill_limit(0, Ordinary, None), LOCAL_BUCKET_BYTES);
    fixture.flush_all(0, SlotKind::Regular);
    assert_nearly_equal(&fixture.fill_limit(150, Ordinary, None), 15_000);
    assert_nearly_equal(&fixture.fill_limit(150, Reserved, Some(CUTOFF_MS)), OVERDRAFT_BYTES);
}

#[test]
fn bids_that_are_not_urgent_and_committed_debt_reduce_the_room_for_bids() {
    let mut fixture = Fixture::new();
    // Half of it is less than the bucket.
    fixture.builder.allowance.rate.bid_overdraft_bytes = 60_000;
    assert_nearly_equal(&fixture.fill_limit(0, Ordinary, Some(CUTOFF_MS)), 30_000);
    fixture.builder.allowance.committed_debt_bytes = 20_000;
    assert_nearly_equal(&fixture.fill_limit(0, Reserved, Some(CUTOFF_MS)), 10_000);
}

#[test]
fn bids_in_bid_slots_leave_the_whole_bucket_to_transfers() {
    for is_flushed in [false, true] {
        let mut fixture = Fixture::new();
        assert_nearly_equal(&fixture.fill_limit(3450, Reserved, Some(CUTOFF_MS)), OVERDRAFT_BYTES);
        if is_flushed {
            fixture.flush_all(3450, SlotKind::Bid);
        }
        assert_nearly_equal(&fixture.fill_limit(3450, Ordinary, None), LOCAL_BUCKET_BYTES);
    }
}

#[test]
fn near_a_cutoff_transfers_keep_the_burst_rate() {
    let mut fixture = Fixture::new();
    fixture.fill_limit(0, Ordinary, None);
    fixture.flush_all(0, SlotKind::Regular);
    let allowance = fixture.builder.allowance;
    fixture.builder.set_allowance(
        MonotonicTime(0),
        allowance,
        NextCutoff { is_near: true, ..NextCutoff::default() },
    );
    assert_nearly_equal(&fixture.fill_limit(150, Ordinary, None), 15_000);
}

#[test]
fn bids_overtake_transfers_and_are_flushed_again_so_that_an_empty_bucket_covers_them() {
    let mut fixture = Fixture::new();
    fixture.fill_limit(0, Ordinary, None);
    let bids = fixture.fill_limit(0, Reserved, Some(CUTOFF_MS));
    let (_, first) = fixture.flush_all(0, SlotKind::Regular);
    assert!(!first.is_empty() && bids.starts_with(&first));

    fixture.builder.queue_due_bids(CUTOFF_MS.subtract_ms(BID_SLOT_WINDOW_MS));
    assert!(!fixture.builder.has_due_bids());
    fixture.builder.queue_due_bids(get_time(3450).to_timestamp());
    fixture.builder.release_repetitions(u64::MAX);
    let (batches, flushed_again) = fixture.flush_all(3450, SlotKind::Bid);
    // Repetitions beyond one burst follow the unsent bids, newest first.
    let (burst, paced) =
        first.split_at(MAX_BID_BURST_BYTES.div_ceil(get_size_bytes(&bids[0])) as usize);
    let expected = burst.iter().chain(&bids[first.len()..]).chain(paced.iter().rev());
    assert!(flushed_again.iter().eq(expected));
    let mut bucket = TokenBucket { balance_bytes: 0 };
    assert!(batches.iter().all(|batch| bucket.try_charge_batch(&batch.id, OVERDRAFT_BYTES)));
    assert_eq!(fixture.fill_limit(3500, Reserved, Some(CUTOFF_MS)), []);
}

#[test]
fn without_bid_slots_every_admitted_bid_fits_the_regular_slots() {
    let mut fixture = Fixture::new();
    let next_cutoff = NextCutoff { is_near: true, are_bid_slots_used: true };
    fixture.builder.set_allowance(MonotonicTime(0), fixture.builder.allowance, next_cutoff);
    let mut bucket =
        TokenBucket { balance_bytes: fixture.builder.allowance.rate.bucket_bytes as i64 };
    for elapsed_ms in [3450, 3750] {
        fixture.fill_limit(elapsed_ms, Ordinary, None);
        let bids = fixture.fill_limit(elapsed_ms, Reserved, Some(CUTOFF_MS));
        let (batches, flushed) = fixture.flush_all(elapsed_ms, SlotKind::Regular);
        assert!(!bids.is_empty() && flushed.starts_with(&bids));
        assert!(batches.iter().all(|batch| bucket.try_charge_batch(&batch.id, 0)));
    }
}

#[test]
fn an_account_that_is_refused_leaves_room_for_another_in_each_class() {
    for (class, cutoff_ms) in [(Ordinary, None), (Reserved, Some(CUTOFF_MS))] {
        let Fixture { chain, mut builder, .. } = Fixture::new();
        let mut admit_transfer = |sender| {
            let transfer = chain.sign_transfer(sender, GENESIS_TIME_MS);
            builder.admit_transaction(
                get_time(0),
                transfer,
                class,
                cutoff_ms,
                FlowLimits::default(),
            )
        };
        while admit_transfer(0).is_ok() {}
        (0..10).for_each(|_| assert_eq!(admit_transfer(1), Ok(())));
    }
}

#[test]
fn unexpired_transactions_of_an_expired_batch_are_flushed_again() {
    let mut fixture = Fixture::new();
    let [expiring, lasting] = [1000, 30_000]
        .map(|expiry_ms| fixture.chain.sign_transfer(0, GENESIS_TIME_MS.add_ms(expiry_ms)));
    for transaction in [&expiring, &lasting] {
        fixture
            .builder
            .admit_transaction(
                get_time(0),
                transaction.clone(),
                Ordinary,
                None,
                FlowLimits::default(),
            )
            .unwrap();
    }
    fixture.flush_all(0, SlotKind::Regular);
    let mut header = fixture.chain.context.genesis_header.clone();
    while !fixture.builder.has_unflushed() {
        let record = fixture.chain.commit_block(&header, Vec::new()).record;
        fixture.builder.handle_commit(&record);
        header = record.header;
    }
    assert_eq!(header.time_ms, GENESIS_TIME_MS.add_ms(2100));
    let (batches, transactions) = fixture.flush_all(2100, SlotKind::Regular);
    assert_eq!(transactions, std::slice::from_ref(&lasting));

    fixture.builder.handle_commit(&fixture.chain.commit_block(&header, batches).record);
    assert!(
        ![lasting, expiring]
            .iter()
            .any(|it| fixture.builder.contains_transaction(&it.get_copy_id()))
    );
}

#[test]
fn a_batch_starts_with_the_streamed_bytes_even_if_the_bucket_has_shrunk() {
    for (bucket_bytes, expected_bytes) in [(50_000, 20_000), (21_000, 16_384)] {
        let mut fixture = Fixture::new();
        let admitted = fixture.fill_limit(0, Ordinary, None);
        let streamed = fixture.builder.extend_open_batch(MonotonicTime(0));
        let streamed: Vec<u8> = streamed.iter().flat_map(dalton_types::encode).collect();
        let mut allowance = fixture.builder.allowance;
        allowance.rate.bucket_bytes = bucket_bytes;
        fixture.builder.set_allowance(MonotonicTime(0), allowance, NextCutoff::default());
        let (batches, mut flushed) = fixture.flush_all(0, SlotKind::Regular);
        assert!(streamed.starts_with(&batches[0].payload));
        assert!(batches[0].id.size_bytes.abs_diff(expected_bytes) < 250);
        for elapsed_ms in [1000, 2000] {
            flushed.extend(fixture.flush_all(elapsed_ms, SlotKind::Regular).1);
        }
        assert_eq!(flushed, admitted);
    }
}

#[test]
fn on_saturated_links_the_newest_bids_are_repeated_within_the_budget() {
    let mut fixture = Fixture::new();
    let bids = fixture.fill_limit(0, Reserved, Some(CUTOFF_MS));
    let (_, mut sent) = fixture.flush_all(0, SlotKind::Regular);
    fixture.builder.are_links_saturated = true;
    fixture.builder.queue_due_bids(get_time(3450).to_timestamp());
    let (_, unsent) = fixture.flush_all(3450, SlotKind::Bid);
    assert_eq!(unsent, bids[sent.len()..]);
    assert_nearly_equal(&bids, fixture.builder.sum_uncommitted_bid_bytes());

    sent.reverse();
    let budget_bytes = sent[..3].iter().map(get_size_bytes).sum();
    fixture.builder.release_repetitions(budget_bytes);
    assert_eq!(fixture.flush_all(3600, SlotKind::Bid).1, sent[..3]);
    fixture.builder.release_repetitions(u64::MAX);
    assert_eq!(fixture.flush_all(3700, SlotKind::Bid).1, sent[3..]);
}

#[test]
fn a_burst_of_one_account_does_not_delay_another_behind_the_window() {
    let mut fixture = Fixture::new();
    let [burst, other] = [(0, 100), (1, 5)].map(|(sender, transfer_count)| {
        let admit_transfer = |index| {
            let transfer = fixture.chain.sign_transfer(sender, CUTOFF_MS.add_ms(index));
            let builder = &mut fixture.builder;
            builder
                .admit_transaction(
                    get_time(0),
                    transfer.clone(),
                    Ordinary,
                    None,
                    FlowLimits::default(),
                )
                .unwrap();
            transfer
        };
        (0..transfer_count).map(admit_transfer).collect::<Vec<_>>()
    });
    let flush_interval = |index: u64| {
        fixture.builder.window_bytes = 2048;
        fixture.flush_all(50 * index, SlotKind::Regular).1
    };
    let intervals: Vec<_> = (0..20).map(flush_interval).collect();
    assert!(other.iter().all(|transfer| intervals[0].contains(transfer)));
    let by_account = intervals.concat().into_iter().partition(|it| burst.contains(it));
    assert_eq!((burst, other), by_account);
}

#[test]
fn ladders_become_due_at_an_earlier_cutoff_that_commits_later_and_never_at_a_past_one() {
    let Fixture { chain, mut builder, .. } = Fixture::new();
    let ids = [0, 1, 2].map(|index| AuctionId([index; 32]));
    let ladders = ids.map(|auction_id| Ladder { auction_id, version: 1, payload: Vec::new() });
    let bid = chain.sign_operation(1, CUTOFF_MS, Operation::from_ladders(ladders.into()));
    let now_ms = CUTOFF_MS.subtract_ms(3000);
    builder.insert_transaction(now_ms, bid, Reserved, Some(CUTOFF_MS.add_ms(5000)));
    let cutoffs_ms = [CUTOFF_MS.add_ms(5000), CUTOFF_MS, now_ms];
    builder.resolve_cutoffs(now_ms, |id| Some(cutoffs_ms[usize::from(id.0[0])]));
    for (time_ms, expected) in [(now_ms, false), (CUTOFF_MS.subtract_ms(500), true)] {
        builder.queue_due_bids(time_ms);
        assert_eq!(builder.get_due_bid_bytes() > 0, expected);
    }
}
