//! One owner against the block rule: it confirms a close only if every bid that it accepted counts.

use std::collections::BTreeSet;
use std::sync::Arc;

use dalton_bft::testing::get_time;
use dalton_replica::SlotReservation;
use dalton_types::Derivation;
use dalton_types::testing::TestChain;
use dalton_types::*;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;
use crate::Action;
use crate::testing::Harness;

const STEP_MS: u64 = 25;
const MIN_BYTES_PER_S: u64 = 100_000;
const LONG_LIFETIME_MS: u64 = 115_000;

struct Fixture {
    harness: Harness,
    batches: BatchExchange,
    auction_id: AuctionId,
    /// Since genesis, like `now_ms`.
    cutoff_ms: u64,
    now_ms: u64,
    /// The uncommitted batches that the peers hold.
    sent_batches: Vec<Arc<Batch>>,
    /// The accepted bids that no block has executed.
    uncounted_ids: BTreeSet<TransactionId>,
}

impl Fixture {
    /// The auction is created 1 s after the process has started.
    fn new(cutoff_ms: u64) -> Self {
        let harness = Harness::new(4);
        let mut fixture = Self {
            batches: BatchExchange::new(&harness.env),
            auction_id: harness.keys.sign_transfer(0, get_time(0)).get_id().into(),
            harness,
            cutoff_ms,
            now_ms: 0,
            sent_batches: Vec::new(),
            uncounted_ids: BTreeSet::new(),
        };
        fixture.commit_blocks_until(1000);
        let application = &mut fixture.harness.chain.application;
        application.cutoff_ms = Some(get_time(cutoff_ms));
        application.auction_ids = vec![fixture.auction_id];
        fixture
    }

    fn flush_batches_until(&mut self, end_ms: u64) {
        while self.now_ms < end_ms {
            self.now_ms = end_ms.min(self.now_ms + STEP_MS);
            self.harness.set_time(self.now_ms);
            let Harness { env, chain, .. } = &mut self.harness;
            let reservation = &mut env.outbox.slot_reservation;
            reservation.update_target(get_time(self.now_ms));
            reservation.record_entry(self.now_ms);
            reservation.handle_persisted(self.now_ms);
            self.batches.update_allowances(env, chain);
            self.batches.flush_batches(env, chain);
            while let Some(action) = env.outbox.pop_action() {
                if let Action::StoreBatch(batch) = action {
                    self.sent_batches.push(batch);
                }
            }
        }
    }

    fn commit_blocks_until(&mut self, end_ms: u64) {
        while self.now_ms < end_ms {
            self.flush_batches_until(end_ms.min(self.now_ms + 150));
            self.commit_block();
        }
    }

    /// Commits a block at `now_ms` whose votes list every sent batch.
    fn commit_block(&mut self) {
        let (Harness { env, chain, keys }, time_ms) = (&mut self.harness, get_time(self.now_ms));
        let (context, parent) = (Arc::clone(&env.identity.context), &chain.tree.committed_header);
        self.sent_batches.retain(|batch| !batch.id.is_expired_at(time_ms, &context.parameters));
        self.sent_batches.sort_by_key(|batch| batch.id);
        let supported_batches = self.sent_batches.iter().map(|batch| batch.id).collect();
        let derivation =
            Derivation { rules_version: RulesVersion::CURRENT, time_ms, supported_batches };
        let ids = self.batches.select_batches(env, chain, &derivation, parent);
        let batches = self.sent_batches.extract_if(.., |batch| ids.contains(&batch.id)).collect();
        let CommittedBlock { mut record, body, .. } = keys.commit_block(parent, batches);
        record.header.time_ms = time_ms;
        for id in iter_transactions(&body.batches).map(Transaction::get_id) {
            if !id.is_expired_at(time_ms) && !id.expires_too_far_after(time_ms) {
                self.uncounted_ids.remove(&id);
            }
        }
        let budgets = &mut chain.application.owner_budgets;
        *budgets = budgets.apply_block(
            &context,
            RulesVersion::CURRENT,
            time_ms.get_ms_since(parent.time_ms),
            &ids,
        );
        self.batches.handle_commit(env, &record);
        chain.tree.committed_header = record.header;
        self.batches.update_allowances(env, chain);
    }

    /// Makes the last block change the capacity.
    fn change_capacity(&mut self, bytes_per_s: u64) {
        let capacity =
            Capacity { sustained_bytes_per_s: bytes_per_s, burst_bytes_per_s: bytes_per_s };
        let TestChain { context, .. } = TestChain::with_genesis_change(&[1; 4], 1, |genesis| {
            genesis.parameters.capacity = Some(capacity)
        });
        let Harness { env, chain, .. } = &mut self.harness;
        chain.application.owner_budgets.retain_overdrafts(
            &env.identity.context,
            &context,
            RulesVersion::CURRENT,
        );
        self.batches.set_context(env, Arc::clone(&context));
        env.set_context(context);
        self.batches.update_allowances(env, chain);
    }

    /// Commits a block without batches that moves the cutoff to `cutoff_ms`.
    fn extend_auction(&mut self, cutoff_ms: u64) {
        self.cutoff_ms = cutoff_ms;
        self.harness.chain.application.cutoff_ms = Some(get_time(cutoff_ms));
        self.sent_batches.clear();
        self.commit_block();
    }

    fn restart_process(&mut self, is_log_intact: bool) {
        if !is_log_intact {
            self.harness.env.outbox.slot_reservation = SlotReservation::default();
        }
        self.batches = BatchExchange::new(&self.harness.env);
    }

    /// Submits bids of about 1 KB, and returns how many are accepted.
    fn submit_bids(&mut self, bid_count: usize, lifetime_ms: u64) -> usize {
        let (Harness { env, chain, keys }, auction_id) = (&mut self.harness, self.auction_id);
        let submit_bid = |_: &usize| {
            let operation =
                Operation::Bid { auction_id, bid_id: 0, version: 1, payload: vec![0; 800] };
            let bid = keys.sign_operation(0, get_time(self.now_ms + lifetime_ms), operation);
            let (id, cutoff_ms) = (bid.get_id(), Some(get_time(self.cutoff_ms)));
            let cutoff_ms = cutoff_ms.filter(|_| self.now_ms < self.cutoff_ms);
            self.batches
                .admit_transaction(env, chain, bid, AdmissionClass::Reserved, cutoff_ms)
                .is_ok()
                && self.uncounted_ids.insert(id)
        };
        (0..bid_count).filter(submit_bid).count()
    }

    /// Returns whether the owner's cutoff vote confirms it.
    fn cast_cutoff_vote(&mut self) -> bool {
        self.flush_batches_until(self.cutoff_ms - CUTOFF_GUARD_MS);
        let Harness { env, chain, .. } = &self.harness;
        self.batches.find_last_bid_slot(env, chain, get_time(self.now_ms)).is_some()
    }

    /// Commits the cutoff's block. Returns whether the owner is confirmed, and the lost bid count.
    fn close_auction(&mut self) -> (bool, usize) {
        let is_confirmed = self.cast_cutoff_vote();
        self.commit_block();
        (is_confirmed, self.uncounted_ids.len())
    }
}

#[test]
fn accepted_bids_count_after_a_configuration_change_lowers_the_overdraft() {
    for is_change_known in [false, true] {
        let mut fixture = Fixture::new(4000);
        fixture.commit_blocks_until(3500);
        assert_eq!(fixture.submit_bids(2000, LONG_LIFETIME_MS), 2000);
        if !is_change_known {
            assert!(fixture.cast_cutoff_vote());
        }
        fixture.change_capacity(MIN_BYTES_PER_S);
        assert_eq!(fixture.submit_bids(1, LONG_LIFETIME_MS), 0);
        assert_eq!(fixture.close_auction(), (true, 0));
    }
}

#[test]
fn an_owner_is_unconfirmed_if_its_debt_leaves_no_overdraft_for_its_bids() {
    let mut fixture = Fixture::new(4000);
    fixture.commit_blocks_until(3500);
    assert_eq!(fixture.submit_bids(1, LONG_LIFETIME_MS), 1);
    let id = BatchId { size_bytes: u32::MAX, ..fixture.harness.create_batch(0, 3400).id };
    let application = &mut fixture.harness.chain.application;
    application.owner_budgets = application.owner_budgets.apply_block(
        &application.context,
        RulesVersion::CURRENT,
        0,
        [&id],
    );
    assert_eq!(fixture.close_auction(), (false, 1));
}

#[test]
fn a_restarted_owner_is_unconfirmed_in_every_auction_that_was_open() {
    for (cutoff_ms, is_log_intact) in [(10_000, false), (40_000, false), (40_000, true)] {
        let mut fixture = Fixture::new(cutoff_ms);
        fixture.submit_bids(1, LONG_LIFETIME_MS);
        fixture.restart_process(is_log_intact);
        fixture.commit_blocks_until(cutoff_ms - 100);
        assert_eq!(fixture.close_auction(), (false, 1), "cutoff_ms={cutoff_ms}");
    }
}

#[test]
fn a_restarted_owner_is_confirmed_in_an_auction_that_opens_later() {
    let mut fixture = Fixture::new(10_000);
    let auction_ids = std::mem::take(&mut fixture.harness.chain.application.auction_ids);
    fixture.restart_process(false);
    fixture.commit_blocks_until(2000);
    fixture.harness.chain.application.auction_ids = auction_ids;
    assert_eq!(fixture.submit_bids(1, LONG_LIFETIME_MS), 1);
    fixture.commit_blocks_until(9900);
    assert_eq!(fixture.close_auction(), (true, 0));
}

#[test]
fn an_owner_is_unconfirmed_if_an_accepted_bid_expires() {
    // The bid expires with its batch, in an earlier block, or in the cutoff's block.
    for (lifetime_ms, commit_ms) in [(1000, 4000), (1000, 2500), (8900, 1000)] {
        let mut fixture = Fixture::new(10_000);
        fixture.submit_bids(1, lifetime_ms);
        fixture.flush_batches_until(commit_ms);
        fixture.commit_block();
        assert_eq!(fixture.close_auction(), (false, 1), "commit_ms={commit_ms}");
    }
}

#[test]
fn a_lost_bid_is_reported_at_an_extended_cutoff() {
    // If the extension has not committed here, the close is known from another auction.
    for is_extension_committed in [true, false] {
        let mut fixture = Fixture::new(4000);
        fixture.submit_bids(1, 100);
        fixture.flush_batches_until(2000);
        fixture.commit_block();
        fixture.cutoff_ms = 8000;
        if is_extension_committed {
            fixture.harness.chain.application.cutoff_ms = Some(get_time(8000));
            fixture.commit_blocks_until(7900);
        }
        assert_eq!(fixture.close_auction(), (false, 1));
    }
}

#[test]
fn an_uncommitted_bid_is_repeated_before_each_extended_cutoff() {
    // The bid is admitted before the first cutoff's bid slots, during them, or after that cutoff.
    for admitted_ms in [1000, 3700, 4100] {
        for cutoffs_ms in [&[7000][..], &[7000, 11_000]] {
            let mut fixture = Fixture::new(4000);
            fixture.flush_batches_until(admitted_ms);
            assert_eq!(fixture.submit_bids(1, LONG_LIFETIME_MS), 1);
            for &cutoff_ms in cutoffs_ms {
                fixture.flush_batches_until(fixture.cutoff_ms + 500);
                fixture.extend_auction(cutoff_ms);
            }
            assert_eq!(fixture.close_auction(), (true, 0), "{admitted_ms}, {cutoffs_ms:?}");
        }
    }
}

#[test]
fn an_owner_is_unconfirmed_if_it_cannot_repeat_a_bid_before_an_extended_cutoff() {
    // It has not committed the extension, or does so without time for a flush.
    for is_extension_committed in [false, true] {
        let mut fixture = Fixture::new(4000);
        assert_eq!(fixture.submit_bids(1, LONG_LIFETIME_MS), 1);
        fixture.cutoff_ms = 8000;
        fixture.flush_batches_until(8000 - CUTOFF_GUARD_MS);
        if is_extension_committed {
            let Harness { env, chain, .. } = &mut fixture.harness;
            chain.application.cutoff_ms = Some(get_time(8000));
            chain.tree.committed_header.time_ms = get_time(6000);
            fixture.batches.update_allowances(env, chain);
        }
        assert_eq!(fixture.close_auction(), (false, 1));
    }
}

#[test]
fn bids_after_a_missed_cutoff_do_not_displace_earlier_ones_at_its_extension() {
    let mut fixture = Fixture::new(4000);
    fixture.change_capacity(MIN_BYTES_PER_S);
    fixture.harness.chain.application.owner_budgets = OwnerBudgets::default();
    fixture.flush_batches_until(3700);
    fixture.submit_bids(200, LONG_LIFETIME_MS);
    let earlier_ids = fixture.uncounted_ids.clone();
    for now_ms in (4000..12_000).step_by(100) {
        fixture.flush_batches_until(now_ms);
        fixture.submit_bids(10, LONG_LIFETIME_MS);
    }
    fixture.extend_auction(20_000);
    let (is_confirmed, lost_count) = fixture.close_auction();
    assert!(!is_confirmed && lost_count > 0, "lost_count={lost_count}");
    assert!(!earlier_ids.is_empty() && earlier_ids.is_disjoint(&fixture.uncounted_ids));
}

#[test]
fn a_standby_refuses_bids_and_withdrawals_after_a_cutoff_that_may_be_extended() {
    let mut fixture = Fixture::new(4000);
    fixture.flush_batches_until(4100);
    let Fixture { mut harness, mut batches, auction_id, .. } = fixture;
    let Harness { env, chain, keys } = &mut harness;
    let mut stakes = [1; 4];
    stakes[env.identity.index.to_usize()] = 0;
    env.set_context(TestChain::new(&stakes, 1).context);
    let mut submit_transaction = |transaction| {
        batches.admit_transaction(env, chain, transaction, AdmissionClass::Ordinary, None)
    };
    for operation in [
        Operation::Bid { auction_id, bid_id: 0, version: 1, payload: Vec::new() },
        Operation::WithdrawBid { auction_id, bid_id: 0, version: 2 },
    ] {
        let transaction = keys.sign_operation(0, get_time(LONG_LIFETIME_MS), operation);
        assert_eq!(submit_transaction(transaction), Err(Refusal::Unavailable));
    }
    assert_eq!(submit_transaction(keys.sign_transfer(0, get_time(LONG_LIFETIME_MS))), Ok(()));
}

#[test]
fn a_restarted_owner_flushes_bids_in_bid_slots() {
    let mut fixture = Fixture::new(5000);
    fixture.restart_process(true);
    fixture.commit_blocks_until(4500);
    assert_eq!(fixture.submit_bids(1, LONG_LIFETIME_MS), 1);
    fixture.flush_batches_until(4550);
    let kinds = fixture.sent_batches.iter().map(|batch| SlotKind::from_slot(batch.id.flush_ms));
    assert_eq!(Vec::from_iter(kinds), [Some(SlotKind::Bid)]);
}

#[test]
fn an_owner_with_a_stalled_disk_accepts_only_bids_whose_own_cutoff_is_reserved() {
    let mut fixture = Fixture::new(29_000);
    fixture.harness.set_time(25_000);
    assert_eq!(fixture.submit_bids(1, LONG_LIFETIME_MS), 1);
    fixture.cutoff_ms = 33_000;
    assert_eq!(fixture.submit_bids(1, LONG_LIFETIME_MS), 0);
}

#[test]
fn a_light_load_of_bids_keeps_its_reliable_copy_on_links_that_seem_saturated() {
    let mut fixture = Fixture::new(4000);
    fixture.commit_blocks_until(2900);
    fixture.submit_bids(5, LONG_LIFETIME_MS);
    fixture.commit_blocks_until(3450);
    fixture.batches.flow.force_saturation(fixture.harness.env.now.monotonic);
    assert_eq!(fixture.submit_bids(1, LONG_LIFETIME_MS), 1);
    fixture.batches.handle_bid_timer(&mut fixture.harness.env, &fixture.harness.chain);
    let messages = fixture.harness.take_messages();
    assert!(messages.iter().any(|(_, message)| matches!(message, crate::Message::Batch { .. })));
}

#[derive(Clone, Debug)]
enum Step {
    SubmitBids { bid_count: usize, lifetime_ms: u64 },
    CommitBlock,
    ChangeCapacity { bytes_per_s: u64 },
    DropSentBatches,
    Restart { is_log_intact: bool },
}

fn generate_step() -> impl Strategy<Value = Step> {
    let lifetimes_ms = prop_oneof![1 => 1..4000_u64, 3 => Just(LONG_LIFETIME_MS)];
    let rates = prop::sample::select(vec![MIN_BYTES_PER_S, 1_000_000, 25_000_000]);
    prop_oneof![
        6 => (1..200_usize, lifetimes_ms)
            .prop_map(|(bid_count, lifetime_ms)| Step::SubmitBids { bid_count, lifetime_ms }),
        3 => Just(Step::CommitBlock),
        3 => rates.prop_map(|bytes_per_s| Step::ChangeCapacity { bytes_per_s }),
        3 => Just(Step::DropSentBatches),
        1 => any::<bool>().prop_map(|is_log_intact| Step::Restart { is_log_intact }),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn every_bid_of_a_confirmed_owner_counts(
        steps in prop::collection::vec((1..600_u64, generate_step()), 1..10),
        lead_ms in prop_oneof![4 => 250..3000_u64, 1 => Just(35_000)],
    ) {
        let duration_ms: u64 = steps.iter().map(|(delay_ms, _)| delay_ms).sum();
        let mut fixture = Fixture::new(1000 + duration_ms + lead_ms);
        let mut can_lose_bid = false;
        for (delay_ms, step) in steps {
            fixture.flush_batches_until(fixture.now_ms + delay_ms);
            match step {
                Step::SubmitBids { bid_count, lifetime_ms } => {
                    can_lose_bid |= lifetime_ms < LONG_LIFETIME_MS;
                    fixture.submit_bids(bid_count, lifetime_ms);
                }
                Step::CommitBlock => fixture.commit_block(),
                Step::ChangeCapacity { bytes_per_s } => {
                    fixture.commit_block();
                    fixture.change_capacity(bytes_per_s);
                }
                // The certificate itself shows a lost batch in a bid slot.
                Step::DropSentBatches => fixture.sent_batches.retain(|it| it.id.is_in_bid_slot()),
                Step::Restart { is_log_intact } => {
                    can_lose_bid = true;
                    fixture.restart_process(is_log_intact);
                }
            }
        }
        let (is_confirmed, lost_count) = fixture.close_auction();
        prop_assert!(!is_confirmed || lost_count == 0, "confirmed with lost_count={lost_count}");
        prop_assert!(is_confirmed || can_lose_bid, "unconfirmed without a restart or an expiry");
    }
}
