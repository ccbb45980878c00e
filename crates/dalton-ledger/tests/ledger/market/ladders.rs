//! `replace_ladders`. The harness audits every auction from excerpts with only its own leaves.

mod ordering;
mod outages;

use dalton_ledger::*;
use dalton_sealing::BidSealer;
use dalton_types::TransactionResult::*;
use dalton_types::testing::derive_key;
use dalton_types::*;

use super::control::{create_cancellation, create_postponement};
use super::harness::*;
use super::opening::check_replay;
use crate::authority::{add_key, freeze_account, remove_key};
use crate::fixture::*;

/// Returns `step_count` steps of one lot, at distinct rates.
fn create_steps(step_count: usize) -> Vec<BidContent> {
    let create_step = |index| BidContent { amount_cents: 1000, rate_ppm: Some(50 * index) };
    (1..).take(step_count).map(create_step).collect()
}

fn create_empty_ladder(auction_id: AuctionId, version: u32) -> Ladder {
    Ladder { auction_id, version, payload: Vec::new() }
}

fn create_replacement(ladders: impl IntoIterator<Item = Ladder>) -> Operation {
    Operation::ReplaceLadders { salt_seed: Digest([7; 32]), ladders: Vec::from_iter(ladders) }
}

impl Harness {
    pub(super) fn seal_ladder(
        &mut self,
        id: AuctionId,
        bidder: usize,
        version: u32,
        steps: &[BidContent],
    ) -> Ladder {
        self.get_sealer(id, bidder).seal_ladder_with_nonce(version, steps, [0; 24]).unwrap()
    }

    fn create_ladder_terms(&self) -> AuctionTerms {
        let mut terms = self.create_terms();
        terms.clearing.max_bids_per_bidder = 20;
        terms
    }

    fn list_stored_bids(&self, id: AuctionId, bidder: usize) -> Vec<StoredBid> {
        let ledger = &self.fixture.ledger;
        ledger.list_stored_bids_at(id, &get_key(bidder), ledger.get_height()).unwrap()
    }

    /// Returns the `bid_id` and the version of each single bid and ladder in force.
    fn list_bids_in_force(&self, id: AuctionId, bidder: usize) -> Vec<(Option<u32>, u32)> {
        let bids = self.list_stored_bids(id, bidder).into_iter().filter(|bid| !bid.is_withdrawn);
        bids.map(|bid| (bid.bid_id, bid.version)).collect()
    }

    fn list_last_events(&self) -> &[LedgerEvent] {
        self.blocks.last().unwrap().1.events.as_deref().map_or(&[], BlockEvents::get_events)
    }

    /// Also checks that speculation and restarts from snapshots give the same blocks.
    fn check_snapshots(&mut self) {
        for _ in 0..SNAPSHOT_DISTANCE_BLOCKS + SNAPSHOT_INTERVAL_BLOCKS {
            self.commit_after(1);
        }
        check_replay(self, 3, true, 0);
    }
}

/// Returns an open auction, and others with the cause for which each refuses a ladder of account 1.
fn create_refusing_auctions(
    harness: &mut Harness,
) -> (AuctionId, Vec<(AuctionId, TransactionResult)>) {
    let closed_id = harness.create_auction(harness.create_ladder_terms());
    harness.close_auction(closed_id);
    harness.set_credit_limit(2, 1000);
    let terms = harness.create_ladder_terms();
    let [open_id, cancelled_id] = [(); 2].map(|()| harness.create_auction(terms));
    let listed_id = harness.create_auction(AuctionTerms { bidder_list: Some(0), ..terms });
    let ClearingTerms { open_ms, cutoff_ms, .. } = terms.clearing;
    let clearing = ClearingTerms { open_ms: cutoff_ms.subtract_ms(1), ..terms.clearing };
    let future_id = harness.create_auction(AuctionTerms { clearing, ..terms });
    harness.queue_operation(AUCTIONEER, create_cancellation(cancelled_id));
    harness.queue_operation(AUCTIONEER, Operation::AnnounceAuction { open_ms, cutoff_ms });
    let announced_id = harness.commit_at(harness.fixture.get_time_after(1))[1].id.into();
    harness.commit_after(1);
    let refusals = vec![
        (closed_id, BidLate),
        (cancelled_id, BidLate),
        (listed_id, BidderNotEligible),
        (future_id, BidBeforeOpen),
        (announced_id, UnknownAuction),
        (AuctionId([1; 32]), UnknownAuction),
    ];
    (open_id, refusals)
}

#[test]
fn one_refused_ladder_fails_the_transaction_with_its_cause_and_changes_nothing() {
    let mut harness = Harness::new();
    let (id, refusals) = create_refusing_auctions(&mut harness);
    let other_id = harness.create_auction(harness.get_auction(id).terms);
    let first = harness.seal_ladder(id, 1, 1, &create_steps(3));
    assert_eq!(harness.commit_operation(1, create_replacement([first])), BidInTime);
    let read_state = |harness: &Harness| (harness.get_auction(id), harness.list_stored_bids(id, 1));
    let expected_state = read_state(&harness);
    let valid = harness.seal_ladder(id, 1, 2, &create_steps(17));
    // 20 bids per bidder permit the sizes 16 and 32.
    let cases = refusals.into_iter().map(|(id, cause)| (id, 1, cause));
    for (refusing_id, step_count, cause) in cases.chain([(other_id, 33, LimitExceeded)]) {
        let refused = harness.seal_ladder(refusing_id, 1, 2, &create_steps(step_count));
        for ladders in [[&valid, &refused], [&refused, &valid]] {
            let operation = create_replacement(ladders.map(Ladder::clone));
            assert_eq!(harness.commit_operation(1, operation), cause);
            assert_eq!(read_state(&harness), expected_state);
            assert_eq!(harness.list_last_events(), []);
        }
    }
    assert_eq!(harness.commit_operation(1, create_replacement([valid])), BidInTime);
    assert_eq!(harness.get_auction(id).summary.bid_count, 32);
}

#[test]
fn stale_and_refused_empty_ladders_are_skipped_and_only_their_bidder_learns_it() {
    let mut harness = Harness::new();
    let (id, refusals) = create_refusing_auctions(&mut harness);
    let stale_id = harness.create_auction(harness.get_auction(id).terms);
    let [stale, newer] = [1, 2].map(|it| harness.seal_ladder(stale_id, 1, it, &create_steps(2)));
    assert_eq!(harness.commit_operation(1, create_replacement([newer])), BidInTime);
    let unapplied = [create_empty_ladder(refusals[0].0, 1), stale.clone()];
    assert_eq!(harness.commit_operation(1, create_replacement(unapplied)), StaleBidVersion);
    let empty = refusals.into_iter().map(|(id, cause)| (create_empty_ladder(id, 1), cause));
    for ((ladder, cause), version) in empty.chain([(stale, StaleBidVersion)]).zip(1..) {
        assert_eq!(harness.commit_operation(1, create_replacement([ladder.clone()])), cause);
        assert_eq!(harness.list_last_events(), []);

        let expected = [SkippedLadder { auction_id: ladder.auction_id, cause }];
        let valid = harness.seal_ladder(id, 1, version, &create_steps(1));
        assert_eq!(harness.commit_operation(1, create_replacement([ladder, valid])), BidInTime);
        assert_eq!(harness.list_bids_in_force(id, 1), [(None, version)]);
        let [event @ LedgerEvent::LaddersSkipped { skipped }, activity] =
            harness.list_last_events()
        else {
            panic!("unexpected events {:?}", harness.list_last_events())
        };
        assert_eq!(skipped.ladders, expected);
        assert!(event.is_private() && event.get_auction_id().is_none());
        assert_eq!(event.list_accounts(), [Some(get_key(1)), None]);
        assert_eq!(activity.get_auction_id(), Some(id));
    }
    assert_eq!(harness.list_bids_in_force(stale_id, 1), [(None, 2)]);
}

#[test]
fn bidder_that_has_lost_its_eligibility_can_only_withdraw() {
    let mut harness = Harness::new();
    harness.set_credit_limit(1, 5000);
    harness.set_credit_limit(2, 5000);
    let id = harness.create_auction(harness.create_lending_terms());
    let [first, second] = [1, 2].map(|it| harness.seal_ladder(id, 1, it, &create_steps(2)));
    assert_eq!(harness.commit_operation(1, create_replacement([first])), BidInTime);
    harness.set_credit_limit(1, 0);
    assert_eq!(harness.commit_operation(1, create_replacement([second])), BidderNotEligible);
    let withdrawal = create_replacement([create_empty_ladder(id, 2)]);
    assert_eq!(harness.commit_operation(1, withdrawal), BidInTime);
    assert_eq!(harness.get_auction(id).summary.bid_count, 0);
    harness.close_auction(id);
    assert_eq!(harness.settle_auction(id).bidder_count, 0);
}

#[test]
fn malformed_copied_or_unfunded_ladder_has_one_outcome_and_spares_the_other_bids() {
    let mut harness = Harness::new();
    let unfunded = harness.register_accounts(1, Roles::NONE).start;
    let terms = harness.create_ladder_terms();
    let valid = encode_ladder_steps(&create_steps(2)).unwrap();
    let with_byte = |index: usize, value| {
        let mut plaintext = valid.clone();
        plaintext[index] = value;
        plaintext
    };
    let mut excess = encode(&vec![BidContent { amount_cents: 1000, rate_ppm: None }; 17]);
    excess.resize(valid.len(), 0);
    // The plaintext and the version to which it is bound. The ladder has version 1.
    let cases = [
        (with_byte(valid.len() - 1, 1), 1),
        (with_byte(0, 255), 1),
        (vec![0; valid.len()], 1),
        (excess, 1),
        (valid.clone(), 2),
    ];
    let ids = cases.map(|(plaintext, sealed_version)| {
        let auction_id = harness.create_auction(terms);
        let payload = harness.get_sealer(auction_id, 1).seal_plaintext(
            None,
            sealed_version,
            &plaintext,
            [0; 24],
        );
        harness
            .queue_operation(1, create_replacement([Ladder { auction_id, version: 1, payload }]));
        let single = harness.seal_bid(auction_id, 1, (0, 2), create_steps(1)[0]);
        harness.queue_operation(1, single);
        let ladder = harness.seal_ladder(auction_id, 2, 1, &create_steps(2));
        for sender in [2, 3, unfunded] {
            harness.queue_operation(sender, create_replacement([ladder.clone()]));
        }
        assert_eq!(harness.commit_after(1), [BidInTime; 5]);
        auction_id
    });
    harness.close_auction(ids[0]);
    ids.iter().for_each(|&id| harness.queue_opening_key(id));
    for id in ids {
        use EventStatus::{InsufficientFunds, MalformedPayload, Valid};
        harness.settle_auction(id);
        let [malformed, valid] = [(MalformedPayload, 0), (Valid, 1000)];
        let expected = [malformed, valid, valid, valid, malformed, (InsufficientFunds, 0)];
        assert_eq!(harness.list_outcomes(id), expected);
    }
}

#[test]
fn cancellation_postponement_and_outage_act_on_each_auction_of_an_applied_transaction() {
    let mut harness = Harness::new();
    let terms = harness.create_ladder_terms();
    let extension = OutageRule::Extend { extension_ms: 4000 };
    let ids @ [closed_id, cancelled_id, postponed_id, extended_id] =
        [OutageRule::Close, OutageRule::Close, OutageRule::Close, extension]
            .map(|outage_rule| harness.create_auction(AuctionTerms { outage_rule, ..terms }));
    let ladders = ids.map(|id| harness.seal_ladder(id, 1, 1, &create_steps(3)));
    assert_eq!(harness.commit_operation(1, create_replacement(ladders)), BidInTime);
    let later_ms = terms.clearing.cutoff_ms.add_ms(60_000);
    harness.queue_operation(AUCTIONEER, create_cancellation(cancelled_id));
    harness.queue_operation(AUCTIONEER, create_postponement(postponed_id, later_ms));
    assert_eq!(harness.commit_after(1), [Applied; 2]);
    harness.close_status = CloseStatus::Missed;
    harness.commit_at(terms.clearing.cutoff_ms);
    harness.close_status = CloseStatus::Complete;
    assert_eq!(harness.settle_auction(closed_id).award_count, 3);
    assert!(matches!(harness.get_auction(cancelled_id).phase, AuctionPhase::Voided { .. }));
    let amendment = harness.seal_ladder(extended_id, 1, 2, &create_steps(5));
    assert_eq!(harness.commit_operation(1, create_replacement([amendment])), BidInTime);
    for (id, expected_count) in [(extended_id, 5), (postponed_id, 3)] {
        harness.close_auction(id);
        assert_eq!(harness.settle_auction(id).award_count, expected_count);
    }
    harness.check_snapshots();
}

#[test]
fn removing_its_key_or_a_freeze_erases_a_ladder_and_frees_its_version() {
    for is_freeze in [false, true] {
        let mut harness = Harness::with_controls();
        harness.commit_operation(1, add_key(21, Some(Scopes { bid: true, ..Scopes::default() })));
        let terms = harness.create_ladder_terms();
        let ids @ [id, other_id] = [(); 2].map(|()| harness.create_auction(terms));
        let stolen = [harness.seal_ladder(id, 1, u32::MAX, &create_steps(2))];
        harness.queue_with_signers(1, &[21], create_replacement(stolen));
        let own = [harness.seal_ladder(other_id, 1, 1, &create_steps(4))];
        harness.queue_operation(1, create_replacement(own));
        assert_eq!(harness.commit_after(1), [BidInTime; 2]);
        (0..SNAPSHOT_INTERVAL_BLOCKS).for_each(|_| drop(harness.commit_after(1)));
        if is_freeze {
            harness.queue_operation(0, freeze_account(1));
            let account = get_key(1);
            harness.queue_operation(
                0,
                Operation::UnfreezeAccount { account, cancels_recovery: false },
            );
        } else {
            harness.queue_operation(1, remove_key(21));
        }
        harness.commit_after(1);
        let [(revocation, _)] = &harness.list_revocations(id)[..] else { panic!("no revocation") };
        assert!(revocation.has_ladder && revocation.bid_ids.is_empty());
        assert_eq!(decode(&encode(revocation)).as_ref(), Ok(revocation));
        assert_eq!(harness.get_auction(id).summary.bid_count, 0);
        let replacement = [harness.seal_ladder(id, 1, 1, &create_steps(1))];
        assert_eq!(harness.commit_operation(1, create_replacement(replacement)), BidInTime);
        harness.close_auction(id);
        harness.queue_opening_key(other_id);
        let award_counts = ids.map(|id| harness.settle_auction(id).award_count);
        assert_eq!(award_counts, [1, if is_freeze { 0 } else { 4 }]);
        harness.check_snapshots();
    }
}

#[test]
fn scoped_key_needs_the_scope_bid_and_every_auctioneer_among_its_counterparties() {
    let mut harness = Harness::new();
    let other_auctioneer = harness.register_auctioneer();
    let counterparties = vec![get_key(AUCTIONEER)];
    harness.commit_operation(
        1,
        add_key(21, Some(Scopes { bid: true, counterparties, ..Scopes::default() })),
    );
    harness.commit_operation(1, add_key(22, Some(Scopes { repay: true, ..Scopes::default() })));
    let terms = harness.create_ladder_terms();
    let ids = [AUCTIONEER, other_auctioneer].map(|it| harness.create_auction_as(it, terms));
    for (key, ids, expected) in [(21, &ids[..1], true), (21, &ids, false), (22, &ids[..1], false)] {
        let operation = create_replacement(ids.iter().map(|&id| create_empty_ladder(id, 1)));
        let fixture = &mut harness.fixture;
        let unsigned = fixture.create_transaction(get_key(1), terms.clearing.cutoff_ms, operation);
        let transaction = name_signers(unsigned.get_body(), &[key]);
        assert_eq!(fixture.ledger.check_sender(&transaction).is_ok(), expected);
        let results = fixture.commit_transactions(fixture.get_time_after(1), &[transaction]);
        assert_eq!(results, [expected.then_some(BidInTime)]);
    }
    // The owner of a batch with dropped ladders is unconfirmed in each of their auctions.
    assert!(ids.iter().all(|&id| harness.get_auction(id).summary.unconfirmed_validators.is_some()));
}

#[test]
fn proposed_ladders_execute_once() {
    let mut harness = Harness::new();
    let id = harness.create_auction(harness.create_ladder_terms());
    let operation = create_replacement([harness.seal_ladder(id, 1, 1, &create_steps(2))]);
    let (fixture, approvals) = (&mut harness.fixture, create_signatures([get_key(1)]));
    let (chain_id, time_ms) = (fixture.chain.context.chain_id, fixture.get_time_after(1));
    let proposal = OperationProposal::new(chain_id, get_key(1), time_ms.add_ms(DAY_MS), operation);
    let copies = [0, PROPOSAL_EXPIRY_STEP_MS]
        .map(|delay_ms| proposal.create_transaction(&approvals, time_ms.add_ms(delay_ms)));
    let results = fixture.commit_transactions(time_ms, &copies);
    assert_eq!(results, [Some(BidInTime), Some(ProposalAlreadyExecuted)]);
    assert_eq!(harness.get_auction(id).summary.event_count, 1);
}

#[test]
fn ladder_shares_the_limit_of_timelocked_keys_with_the_single_bids_that_it_leaves() {
    let mut harness = Harness::new();
    let auction_id = harness.create_auction(harness.create_ladder_terms());
    for bid_id in 0..MAX_TIMELOCKED_KEYS_PER_BIDDER as u32 {
        let (key, chain_id) = (derive_key("other", bid_id as usize), harness.get_chain_id());
        let sealer = BidSealer::new(&key, chain_id, auction_id, &harness.sealing_key.key).unwrap();
        let version = 2 + bid_id;
        let payload = sealer.seal_bid(bid_id, version, &[0; 32]);
        harness.commit_operation(1, Operation::Bid { auction_id, bid_id, version, payload });
    }
    for (version, expected) in [(1, LimitExceeded), (2, BidInTime)] {
        let ladder = harness.seal_ladder(auction_id, 1, version, &create_steps(1));
        assert_eq!(harness.commit_operation(1, create_replacement([ladder])), expected);
    }
}

#[test]
fn amendments_are_limited_but_a_ladder_in_force_can_be_withdrawn() {
    let mut harness = Harness::new();
    let id = harness.create_auction(harness.create_ladder_terms());
    let (limit, ladder) =
        (EVENTS_PER_BID_ID * (20 + SPARE_BID_IDS), harness.seal_ladder(id, 1, 0, &create_steps(1)));
    let amendments =
        (0..=limit).map(|version| create_replacement([Ladder { version, ..ladder.clone() }]));
    let results = harness.commit_unrecorded(1, amendments);
    assert_eq!(results.iter().position(|&result| result != BidInTime), Some(limit as usize));
    let withdrawals = [1, 2].map(|it| create_replacement([create_empty_ladder(id, limit + it)]));
    assert_eq!(harness.commit_unrecorded(1, withdrawals), [BidInTime, LimitExceeded]);
}

#[test]
fn shared_limits_count_the_padded_sizes_of_all_ladders_of_a_transaction_together() {
    let mut harness = Harness::with_snapshot_interval(1 << 20);
    let mut terms = harness.create_terms();
    terms.clearing.max_bids_per_bidder = MAX_BIDS_PER_BIDDER_TERM;
    let ids = [(); MAX_LADDERS_PER_TRANSACTION].map(|()| harness.create_auction(terms));
    let create_operation = |ids: &[AuctionId], version| {
        let payload = vec![0; get_ladder_payload_bytes(MAX_LADDER_STEPS)];
        create_replacement(ids.iter().map(|&auction_id| Ladder {
            auction_id,
            version,
            payload: payload.clone(),
        }))
    };
    // Bidders without funds fill half of the auctioneer's room, and then have only their own parts.
    let room_count = MAX_LOANS_PER_AUCTIONEER as usize / 2;
    let mut bidders = harness.register_accounts(room_count / 1600 + 1, Roles::NONE);
    let last_bidder = bidders.next_back().unwrap();
    for bidder in bidders {
        assert_eq!(harness.commit_unrecorded(bidder, [create_operation(&ids, 1)]), [BidInTime]);
    }
    let count = room_count % 1600 / MAX_LADDER_STEPS;
    assert!(count * MAX_LADDER_STEPS > MAX_BIDDER_PART as usize);
    let operations = [(count + 1, 1), (count, 1), (count, 2), (count + 1, 3)]
        .map(|(count, version)| create_operation(&ids[..count], version));
    let results = harness.commit_unrecorded(last_bidder, operations);
    assert_eq!(results, [LimitExceeded, BidInTime, BidInTime, LimitExceeded]);
}

#[test]
fn opening_budget_counts_16_padded_steps_as_one_bid() {
    // A ladder of 100 steps counts as 7 of the 8,192 bids.
    for (bidder_count, expected_block_count) in [(1171, 1), (1172, 2)] {
        let mut harness = Harness::with_snapshot_interval(1 << 20);
        let mut terms = harness.create_terms();
        (terms.clearing.max_bids_per_bidder, terms.clearing.lot_cents) =
            (MAX_BIDS_PER_BIDDER_TERM, 1);
        let auction_id = harness.create_auction(terms);
        for bidder in harness.register_accounts(bidder_count, Roles::NONE) {
            let payload = vec![0; get_ladder_payload_bytes(MAX_LADDER_STEPS)];
            harness.queue_operation(1, create_transfer(bidder, 1));
            harness.queue_operation(
                bidder,
                create_replacement([Ladder { auction_id, version: 1, payload }]),
            );
        }
        harness.close_auction(auction_id);
        harness.queue_opening_key(auction_id);
        (0..2).for_each(|_| drop(harness.commit_after(INTERVAL_MS)));
        (0..6).for_each(|validator| harness.queue_key_reports(validator));
        harness.commit_after(INTERVAL_MS);
        let is_settled = |_: &u32| {
            harness.commit_after(INTERVAL_MS);
            harness.get_auction(auction_id).is_finished()
        };
        assert_eq!((1..9).find(is_settled), Some(expected_block_count));
    }
}

#[test]
fn validators_share_the_decryption_of_a_large_book_of_ladders() {
    let mut harness = Harness::new();
    let bidders = harness.register_accounts(2 * BIDDERS_PER_SEGMENT + 1, Roles::NONE);
    let id = harness.create_auction(harness.create_ladder_terms());
    let mut step_count = 0;
    for bidder in bidders {
        let steps = create_steps(1 + bidder % 4);
        step_count += steps.len() as u32;
        harness.queue_operation(1, create_transfer(bidder, 4000));
        let ladder = harness.seal_ladder(id, bidder, 1, &steps);
        harness.queue_operation(bidder, create_replacement([ladder]));
    }
    harness.close_auction(id);
    harness.queue_opening_key(id);
    (0..2).for_each(|_| drop(harness.commit_after(INTERVAL_MS)));
    let jobs = harness.fixture.ledger.list_opening_jobs();
    assert_eq!(jobs.iter().filter(|job| job.reporters.is_some()).count(), 3);
    assert_eq!(harness.settle_auction(id).award_count, step_count);
}
