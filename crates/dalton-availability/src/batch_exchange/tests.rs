use dalton_bft::testing::get_time;
use dalton_replica::SlotReservation;
use dalton_types::*;

use super::*;
use crate::AdmissionClass;
use crate::batch_pool::{PooledBatch, SignatureState};
use crate::dissemination::StreamMessage;
use crate::testing::Harness;

struct Fixture {
    harness: Harness,
    batches: BatchExchange,
}

impl Fixture {
    fn new() -> Self {
        Self::with_logged_reservation(Timestamp(0))
    }

    /// The process has run for 900 ms.
    fn with_logged_reservation(reserved_ms: Timestamp) -> Self {
        let mut harness = Harness::new(4);
        harness.env.outbox.slot_reservation = SlotReservation::new(reserved_ms);
        let batches = BatchExchange::new(&harness.env);
        harness.set_time(900);
        Self { harness, batches }
    }

    fn deliver_with_signature(&mut self, batch: &Arc<Batch>, signature: Signature) {
        let Harness { env, chain, .. } = &mut self.harness;
        let received = ReceivedBatch {
            batch: Arc::clone(batch),
            signature,
            verifiers: ValidatorMask::EMPTY,
            received_at: env.now.monotonic,
        };
        self.batches.handle_batch(env, chain, batch.id.owner, received);
    }

    fn deliver_batch(&mut self, owner: u16, slot_ms: u64) -> SignedBatchId {
        let batch = self.harness.create_batch(owner, slot_ms);
        let signed = self.harness.keys.sign_batch_id(batch.id);
        self.deliver_with_signature(&batch, signed.signature);
        signed
    }

    fn list_batches(&self) -> Vec<BatchId> {
        let Harness { env, chain, .. } = &self.harness;
        self.batches.list_batches(
            env,
            chain,
            VoteKind::Time,
            env.now.to_timestamp(),
            env.now.monotonic.add_ns(1),
        )
    }

    /// Writes a log entry, and returns its sequence number.
    fn write_reservation(&mut self) -> u64 {
        let env = &mut self.harness.env;
        env.outbox.slot_reservation.update_target(env.now.to_timestamp());
        env.outbox
            .persist_entry(LogEntry { voting_state: VotingState::default(), proposals: Vec::new() })
    }

    fn sync_reservation(&mut self) {
        let (sequence, env) = (self.write_reservation(), &mut self.harness.env);
        env.outbox.slot_reservation.handle_persisted(sequence);
    }

    fn admit_transaction(&mut self, transaction: Transaction) -> Result<(), Refusal> {
        let Harness { env, chain, .. } = &mut self.harness;
        self.batches.admit_transaction(env, chain, transaction, AdmissionClass::Ordinary, None)
    }

    /// Admits a transfer, and returns the slots, since genesis, that a flush then signs.
    fn flush_transfer(&mut self) -> Vec<u64> {
        self.admit_transaction(self.harness.keys.sign_transfer(0, get_time(30_000))).unwrap();
        self.batches.flush_batches(&mut self.harness.env, &self.harness.chain);
        let get_slot = |sent| match sent {
            (Some(1), Message::Stream(StreamMessage::Chunk { chunk, .. })) => {
                Some(chunk.end?.signed_id.id.flush_ms.get_ms_since(get_time(0)))
            }
            _ => None,
        };
        self.harness.take_messages().into_iter().filter_map(get_slot).collect()
    }
}

#[test]
fn only_regular_slots_and_the_bid_slots_before_a_cutoff_are_accepted() {
    for (cutoff_ms, expected_count) in [(None, 24), (Some(get_time(805)), 24 + 60)] {
        let mut fixture = Fixture::new();
        fixture.harness.chain.application.cutoff_ms = cutoff_ms;
        for slot_ms in 0..900 {
            fixture.deliver_batch(1, slot_ms);
        }
        assert_eq!(fixture.list_batches().len(), expected_count);
    }
}

#[test]
fn a_cutoff_vote_lists_every_slot_of_the_bid_window_however_many_batches_precede_it() {
    let mut fixture = Fixture::new();
    fixture.harness.set_time(2000);
    let mut expected = Vec::new();
    for slot_ms in 0..=2000 + MAX_OBSERVED_SLOT_LEAD_MS {
        if SlotKind::from_slot(get_time(slot_ms)).is_some() {
            fixture.harness.chain.application.cutoff_ms = Some(get_time(slot_ms + 50));
            let id = fixture.deliver_batch(1, slot_ms).id;
            expected.extend((slot_ms + BID_SLOT_WINDOW_MS >= 1950).then_some(id));
        }
    }
    let Harness { env, chain, .. } = &fixture.harness;
    let closed_at = env.now.monotonic.add_ns(1);
    let listed =
        fixture.batches.list_batches(env, chain, VoteKind::Cutoff, get_time(2000), closed_at);
    assert_eq!(listed.len(), MAX_LISTED_BATCHES_PER_OWNER);
    assert!(listed.ends_with(&expected));
}

#[test]
fn a_stored_batch_is_listed_only_once_a_valid_signature_arrives() {
    let mut fixture = Fixture::new();
    let batch = fixture.harness.create_batch(1, 751);
    fixture.batches.restore_batches(
        &mut fixture.harness.env,
        &fixture.harness.chain,
        &[],
        vec![Arc::clone(&batch)],
    );
    fixture.deliver_with_signature(&batch, Signature::ZERO);
    assert_eq!(fixture.list_batches(), []);
    fixture.harness.set_time(1050);
    fixture.deliver_with_signature(&batch, fixture.harness.keys.sign_batch_id(batch.id).signature);
    assert_eq!(fixture.list_batches(), [batch.id]);
}

#[test]
fn a_second_batch_for_a_slot_excludes_its_owner_until_the_penalty_ends() {
    let mut fixture = Fixture::new();
    let [honest, first, second, _] = [2, 1, 1, 1].map(|owner| fixture.deliver_batch(owner, 751));
    assert_eq!(fixture.list_batches(), [honest.id]);
    assert_eq!(
        fixture.harness.take_messages(),
        [(None, Message::BatchSignatures(vec![first, second]))]
    );
    assert_eq!(
        fixture.harness.env.outbox.pop_evidence(),
        Some(Evidence::ConflictingBatches(Box::new([first, second])))
    );

    fixture.harness.set_time(30_000);
    for (equivocator, expected_count) in [(Some(ValidatorIndex(1)), 0), (None, 1)] {
        fixture.harness.chain.application.batch_equivocator = equivocator;
        fixture.deliver_batch(1, 30_001);
        assert_eq!(fixture.list_batches().len(), expected_count);
    }
}

#[test]
fn a_pooled_cutoff_needs_valid_signatures_and_no_valid_creation_that_is_not_final() {
    let cutoff_ms = get_time(3000);
    let operations = [
        Operation::AnnounceAuction { open_ms: Timestamp(0), cutoff_ms },
        Operation::CreateAuction { terms: Box::new(testing::create_auction_terms(cutoff_ms)) },
    ];
    for (are_valid, expected) in
        [([true, false], Some(cutoff_ms)), ([true, true], None), ([false, false], None)]
    {
        let mut fixture = Fixture::new();
        let mut results = Vec::new();
        for (index, operation) in operations.iter().enumerate() {
            let keys = &fixture.harness.keys;
            let creation = keys.sign_operation(0, get_time(30_000), operation.clone());
            let transactions: Arc<[_]> = Arc::new([creation]);
            let batch = Batch::new(ValidatorIndex(1 + index as u16), get_time(901), &transactions);
            let (id, now) = (batch.id, fixture.harness.env.now.monotonic);
            fixture.batches.pool.insert_batch(Arc::new(batch), ValidatorMask::EMPTY, now);
            results
                .push(CheckedBatch { id, transactions: are_valid[index].then_some(transactions) });
        }
        fixture.harness.set_time(2500);
        let Fixture { harness: Harness { env, chain, .. }, batches } = &mut fixture;
        assert_eq!(batches.find_pooled_cutoff(env, chain), None);
        let is_queued = |pooled: &PooledBatch| pooled.state == SignatureState::Queued;
        assert!(batches.pool.iter_batches().all(is_queued));
        batches.handle_checked_batches(env, chain, results);
        assert_eq!(batches.find_pooled_cutoff(env, chain), expected, "are_valid={are_valid:?}");
    }
}

#[test]
fn a_voter_exposes_a_conflict_only_with_the_signature_of_the_owner() {
    let mut fixture = Fixture::new();
    fixture.deliver_batch(1, 751);
    let other = fixture.harness.keys.sign_batch_id(fixture.harness.create_batch(1, 751).id);
    for (voter, signature, expected_count) in [(2, Signature::ZERO, 1), (3, other.signature, 0)] {
        let Fixture { harness, batches } = &mut fixture;
        batches.request_signatures(
            &mut harness.env,
            &harness.chain,
            ValidatorIndex(voter),
            &[other.id],
        );
        assert_eq!(
            harness.take_messages(),
            [(Some(voter), Message::SignatureRequest(vec![other.id]))]
        );
        let answer = [SignedBatchId { signature, ..other }];
        batches.handle_batch_signatures(
            &mut harness.env,
            &harness.chain,
            ValidatorIndex(voter),
            &answer,
        );
        assert_eq!(fixture.list_batches().len(), expected_count);
    }
}

#[test]
fn an_owner_signs_only_durably_reserved_slots_and_at_most_one_interval_ahead() {
    let mut fixture = Fixture::new();
    fixture.write_reservation();
    assert!(fixture.flush_transfer().is_empty());
    fixture.sync_reservation();
    let slots: Vec<_> = (0..8).flat_map(|_| fixture.flush_transfer()).collect();
    assert_eq!(slots, [864, 901, 939, 976, 1014]);
}

#[test]
fn a_restarted_owner_skips_its_reservation_although_its_clock_has_stepped_back() {
    let mut fixture = Fixture::with_logged_reservation(get_time(6001));
    let transfer = fixture.harness.keys.sign_transfer(0, get_time(30_000));
    assert_eq!(fixture.admit_transaction(transfer), Err(Refusal::Unavailable));
    for (now_ms, expected_slots) in [(5880, &[][..]), (5900, &[6039])] {
        fixture.harness.set_time(now_ms);
        fixture.sync_reservation();
        assert_eq!(fixture.flush_transfer(), expected_slots);
    }
}

#[test]
fn an_owner_without_a_log_skips_the_slots_up_to_shortly_after_its_start() {
    let mut fixture = Fixture::new();
    fixture.harness.set_time(150);
    fixture.sync_reservation();
    assert_eq!(fixture.flush_transfer(), [264]);
}

#[test]
fn a_bid_is_refused_while_a_stalled_disk_could_keep_it_from_being_flushed() {
    let mut fixture = Fixture::new();
    fixture.sync_reservation();
    let refusal = Err(Refusal::Unavailable);
    for (now_ms, cutoff_ms, expected) in
        [(2663, 31_901, Ok(())), (2700, 31_901, refusal), (9000, 31_900, Ok(()))]
    {
        fixture.harness.chain.application.cutoff_ms = Some(get_time(cutoff_ms));
        fixture.harness.set_time(now_ms);
        let auction_id = fixture.harness.keys.sign_transfer(0, get_time(0)).get_id().into();
        let operation = Operation::Bid { auction_id, bid_id: 0, version: 1, payload: vec![0; 32] };
        let bid = fixture.harness.keys.sign_operation(0, get_time(30_000), operation);
        assert_eq!(fixture.admit_transaction(bid), expected);
    }
}

proptest::proptest! {
    #[test]
    fn no_slot_is_signed_twice_across_disk_stalls_and_restarts_with_any_clock(
        steps in proptest::collection::vec((0..4_u8, 0..3000_u64), 1..30),
    ) {
        let (mut fixture, mut now_ms) = (Fixture::new(), 100_000);
        let mut signed_slots = std::collections::BTreeSet::new();
        for (kind, duration_ms) in steps {
            if kind == 0 {
                now_ms -= duration_ms;
                fixture.harness.set_time(now_ms);
                fixture.batches = BatchExchange::new(&fixture.harness.env);
                continue;
            }
            for _ in 0..duration_ms / 10 {
                now_ms += 10;
                fixture.harness.set_time(now_ms);
                if kind > 1 {
                    fixture.sync_reservation();
                }
                let slots = &mut fixture.batches.slots;
                for kind in [SlotKind::Regular, SlotKind::Bid] {
                    if let Some(slot_ms) = slots.find_free_slot(&fixture.harness.env, kind) {
                        slots.record_slot(kind, slot_ms);
                        proptest::prop_assert!(signed_slots.insert(slot_ms), "slot_ms={slot_ms}");
                    }
                }
            }
        }
    }
}

#[test]
fn many_repeated_bids_leave_in_small_batches_well_before_the_cutoff() {
    let (mut fixture, cutoff_ms) = (Fixture::new(), get_time(1600));
    fixture.harness.chain.application.cutoff_ms = Some(cutoff_ms);
    fixture.sync_reservation();
    let Fixture { harness, batches } = &mut fixture;
    batches.update_allowances(&mut harness.env, &harness.chain);
    let mut total_bytes = 0;
    for bid_id in 0..1000 {
        let (auction_id, payload) = (AuctionId::ZERO, vec![0; 100]);
        let operation = Operation::Bid { auction_id, bid_id, version: 1, payload };
        let bid = harness.keys.sign_operation(0, get_time(10_000), operation);
        total_bytes += bid.get_size_bytes();
        let Harness { env, chain, .. } = harness;
        batches
            .admit_transaction(env, chain, bid, AdmissionClass::Reserved, Some(cutoff_ms))
            .unwrap();
    }
    batches.flush_batches(&mut harness.env, &harness.chain);
    for now_ms in 1020..1420 {
        harness.set_time(now_ms);
        let Harness { env, chain, .. } = harness;
        batches.update_allowances(env, chain);
        if env.timers.take_if_due(dalton_replica::Timer::FlushBids, env.now.monotonic) {
            batches.handle_bid_timer(env, chain);
        }
    }
    let find_size = |action| match action {
        crate::Action::StoreBatch(batch) if batch.id.is_in_bid_slot() => Some(batch.payload.len()),
        _ => None,
    };
    let actions = std::iter::from_fn(|| harness.env.outbox.pop_action());
    let sizes: Vec<_> = actions.filter_map(find_size).collect();
    assert_eq!(sizes.iter().sum::<usize>(), total_bytes);
    assert!(sizes.iter().all(|&size_bytes| size_bytes < total_bytes / 10), "{sizes:?}");
}

#[test]
fn a_restarted_owner_flushes_each_due_bid_in_a_bid_slot_of_its_cutoff() {
    for cutoff_ms in (1600..1620).map(get_time) {
        let mut fixture = Fixture::with_logged_reservation(get_time(500));
        fixture.harness.chain.application.cutoff_ms = Some(cutoff_ms);
        fixture.sync_reservation();
        fixture.harness.set_time(cutoff_ms.get_ms_since(get_time(590)));
        let Fixture { harness: Harness { env, chain, keys, .. }, batches } = &mut fixture;
        batches.update_allowances(env, chain);
        let (auction_id, payload) = (AuctionId::ZERO, vec![0; 100]);
        let operation = Operation::Bid { auction_id, bid_id: 0, version: 1, payload };
        let bid = keys.sign_operation(0, get_time(10_000), operation);
        batches
            .admit_transaction(env, chain, bid, AdmissionClass::Reserved, Some(cutoff_ms))
            .unwrap();
        batches.flush_batches(env, chain);
        batches.handle_bid_timer(env, chain);
        let slots: Vec<_> = batches.builder.iter_uncommitted().map(|(slot, _)| slot).collect();
        assert!(
            matches!(slots[..], [Some(slot_ms)] if is_bid_slot_of_cutoff(slot_ms, cutoff_ms)),
            "cutoff_ms={cutoff_ms}, slots={slots:?}"
        );
    }
}

#[test]
fn a_committed_batch_is_not_requested_first_from_a_voter_that_has_lost_it() {
    let Fixture { mut harness, mut batches } = Fixture::new();
    let batch = harness.create_batch(3, 1);
    let votes =
        harness.keys.sign_time_votes(get_time(0), get_time(150), std::slice::from_ref(&batch));
    harness.change_status(1, |status| status.is_catching_up = true);
    harness.change_status(2, |status| status.committed_height = Height(1));
    harness.env.recovery.handle_commit(harness.env.now.monotonic);
    batches.fetch_batches(&mut harness.env, Height(1), &TimeVoteSet::pack(&votes), vec![batch.id]);
    let request = Message::BatchRequest { height: Height(1), ids: vec![batch.id] };
    assert_eq!(harness.take_messages(), [(Some(2), request)]);
}
