//! Announcements, bid results, closing and the limits on auctions.

use dalton_ledger::*;
use dalton_types::TransactionResult::*;
use dalton_types::*;

use crate::epochs::create_restake;
use crate::fixture::*;

/// Announces an auction that opens 1 s and has its cutoff 3 s after the last block.
fn announce_auction(fixture: &mut Fixture) -> AuctionSummary {
    let (open_ms, cutoff_ms) = (fixture.get_time_after(1000), fixture.get_time_after(3000));
    let entry = fixture.commit_operation(0, Operation::AnnounceAuction { open_ms, cutoff_ms });
    fixture.get_auction(entry.id.into()).unwrap()
}

fn announce_auctions(fixture: &mut Fixture, sender: usize, count: usize) -> Vec<BlockEntry> {
    let cutoff_ms = Timestamp(fixture.get_time_after(3000).0.next_multiple_of(10_000));
    let announcements =
        vec![Operation::AnnounceAuction { open_ms: Timestamp(0), cutoff_ms }; count];
    fixture.commit_operations(fixture.get_time_after(1), sender, announcements)
}

fn count_results(entries: &[BlockEntry], result: TransactionResult) -> usize {
    entries.iter().filter(|entry| entry.result == result).count()
}

#[test]
fn announcement_needs_the_role_notice_and_spacing() {
    let mut fixture = Fixture::new();
    let time_ms = fixture.get_time_after(1);
    let cases = [
        (0, MIN_CUTOFF_NOTICE_MS - 1, InvalidAuctionTimes),
        (0, MAX_CUTOFF_NOTICE_MS + 1, InvalidAuctionTimes),
        (0, u64::MAX, InvalidAuctionTimes),
        (5000, 5000, InvalidAuctionTimes),
        (0, MIN_CUTOFF_NOTICE_MS, Applied),
        (0, MAX_CUTOFF_NOTICE_MS, Applied),
        (4999, 5000, Applied),
        (0, 5000, Applied),
        (0, 5049, CutoffConflict),
        (0, 4951, CutoffConflict),
        (0, 5050, Applied),
    ];
    let operations = cases.map(|(open_ms, cutoff_ms, _)| Operation::AnnounceAuction {
        open_ms: time_ms.add_ms(open_ms),
        cutoff_ms: time_ms.add_ms(cutoff_ms),
    });
    let entries = fixture.commit_operations(time_ms, 0, operations.clone());
    assert!(entries.iter().map(|entry| entry.result).eq(cases.map(|case| case.2)), "{entries:?}");
    assert_eq!(fixture.commit_operation(1, operations[7].clone()).result, MissingRole);
    assert_eq!(fixture.ledger.find_next_cutoff(time_ms.add_ms(5000)), Some(time_ms.add_ms(5050)));
}

#[test]
fn time_decides_before_version_and_every_bid_is_an_event() {
    let mut fixture = Fixture::new();
    let AuctionSummary { id, open_ms, cutoff_ms, .. } = announce_auction(&mut fixture);
    let mut events_hash = Digest(id.0);
    for (time_ms, bidder, version, expected) in [
        (open_ms.subtract_ms(1), 1, 9, BidBeforeOpen),
        (open_ms, 1, 1, BidInTime),
        (open_ms.add_ms(1), 1, 1, StaleBidVersion),
        (open_ms.add_ms(2), 2, 0, BidInTime),
        (cutoff_ms.subtract_ms(1), 1, 2, BidInTime),
        (cutoff_ms, 1, 3, BidLate),
        (cutoff_ms.add_ms(1), 1, 0, BidLate),
    ] {
        let entry = fixture.commit_operations(time_ms, bidder, [create_bid(id, 7, version)])[0];
        assert_eq!(entry.result, expected);
        let preimage = [&events_hash.0[..], &entry.id.0, &encode(&expected), &encode(&time_ms)];
        events_hash = Digest::hash_bytes(&preimage.concat());
    }
    let auction = fixture.get_auction(id).unwrap();
    assert_eq!((auction.bid_count, auction.event_count), (2, 7));
    assert_eq!(auction.events_hash, events_hash);
    let closing = AuctionClosing { height: Height(7), last_close_ms: cutoff_ms.subtract_ms(1) };
    assert_eq!(auction.closing, Some(closing));
    assert_eq!(
        fixture.commit_operation(1, create_bid(AuctionId::ZERO, 0, 0)).result,
        UnknownAuction
    );
}

#[test]
fn version_1_cutoff_close_needs_more_than_a_third_of_the_stake_in_a_block_before_the_cutoff() {
    // Times are in milliseconds before the cutoff. The total stake is 6.
    for (block_lead_ms, close_leads_ms, expected) in [
        (25, [25, 25, 25, 90, 90], true),
        (1, [25, 25, 25, 25, 25], true),
        (25, [25, 25, 26, 26, 26], false),
        (26, [25, 25, 25, 90, 90], false),
        (0, [25, 25, 25, 25, 25], false),
    ] {
        let mut fixture = Fixture::new();
        fixture.rules_version = RulesVersion::V1;
        let AuctionSummary { id, cutoff_ms, .. } = announce_auction(&mut fixture);
        let closes_ms = close_leads_ms.map(|lead_ms| cutoff_ms.subtract_ms(lead_ms));
        let block = fixture.create_child(cutoff_ms.subtract_ms(block_lead_ms), &[]);
        block.with_closes(&closes_ms).commit_to(&mut fixture.ledger);
        fixture.commit_transactions(cutoff_ms.add_ms(100), &[]);
        let is_observed = fixture.get_auction(id).unwrap().is_cutoff_close_observed;
        assert_eq!(is_observed, expected, "{block_lead_ms} {close_leads_ms:?}");
    }
}

#[test]
fn bidder_at_the_limit_can_amend_and_does_not_affect_others() {
    let mut fixture = Fixture::new();
    let AuctionSummary { id, open_ms, .. } = announce_auction(&mut fixture);
    let bids = (0..MAX_BIDS_PER_BIDDER).map(|bid_id| create_bid(id, bid_id, 0));
    let entries = fixture.commit_operations(open_ms, 1, bids);
    assert_eq!(count_results(&entries, BidInTime), entries.len());
    assert_eq!(fixture.commit_operation(1, create_bid(id, u32::MAX, 0)).result, LimitExceeded);
    assert_eq!(fixture.commit_operation(1, create_bid(id, 0, 1)).result, BidInTime);
    assert_eq!(fixture.commit_operation(2, create_bid(id, u32::MAX, 0)).result, BidInTime);
}

#[test]
fn version_1_limits_open_auctions_and_removes_the_oldest_closed_ones() {
    let mut fixture = Fixture::new();
    fixture.rules_version = RulesVersion::V1;
    let oldest = announce_auction(&mut fixture);
    fixture.commit_transactions(oldest.cutoff_ms, &[]);
    let auctioneers = 10..10 + MAX_OPEN_AUCTIONS / MAX_OPEN_AUCTIONS_PER_AUCTIONEER;
    for auctioneer in auctioneers {
        let roles = Roles { auctioneer: true, ..Roles::NONE };
        fixture.commit_operation(0, create_registration(auctioneer, roles));
        let entries =
            announce_auctions(&mut fixture, auctioneer, MAX_OPEN_AUCTIONS_PER_AUCTIONEER + 1);
        assert_eq!(count_results(&entries, Applied), MAX_OPEN_AUCTIONS_PER_AUCTIONEER);
        assert_eq!(count_results(&entries, LimitExceeded), 1);
    }
    assert_eq!(announce_auctions(&mut fixture, 0, 1)[0].result, LimitExceeded);
    assert_eq!(fixture.commit_operation(1, create_bid(oldest.id, 0, 0)).result, BidLate);

    const { assert!(MAX_OPEN_AUCTIONS >= RETAINED_CLOSED_AUCTIONS) };
    fixture.commit_transactions(fixture.get_time_after(20_000), &[]);
    assert_eq!(fixture.commit_operation(1, create_bid(oldest.id, 0, 0)).result, UnknownAuction);
    assert_eq!(announce_auctions(&mut fixture, 0, 1)[0].result, Applied);
}

fn commit_restake(fixture: &mut Fixture, rules_version: RulesVersion, stake: u64) {
    let update = fixture.create_update(&[create_restake(0, stake)], &[1, 2, 3, 4, 5]);
    let time_ms = fixture.get_time_after(1);
    let transaction = fixture.chain.sign_operation(0, time_ms.add_ms(1000), update);
    let block = TestBlock { rules_version, ..fixture.create_child(time_ms, &[transaction]) };
    assert_eq!(block.commit_to(&mut fixture.ledger).results, [Some(Applied)]);
}

#[test]
fn a_departed_validator_is_unconfirmed_in_every_auction_in_which_it_could_accept_bids() {
    for (rules_version, open_delay_ms, is_unconfirmed) in [
        (RulesVersion::V2, 0, false),
        (RulesVersion::V3, 0, true),
        (RulesVersion::V3, 60_000, false),
    ] {
        let mut fixture = Fixture::new();
        let (open_ms, cutoff_ms) =
            (fixture.get_time_after(open_delay_ms), fixture.get_time_after(3_600_000));
        let id = fixture
            .commit_operation(0, Operation::AnnounceAuction { open_ms, cutoff_ms })
            .id
            .into();
        assert_eq!(fixture.ledger.list_open_auctions().contains(&id), open_delay_ms == 0);
        commit_restake(&mut fixture, rules_version, 0);
        let expected = is_unconfirmed.then(|| ValidatorIndex(0).into());
        assert_eq!(fixture.get_auction(id).unwrap().unconfirmed_validators, expected);
    }
}

/// Until it commits its departure, the validator accepts bids, also for auctions that it does not know.
#[test]
fn a_departed_validator_is_named_in_an_auction_of_the_next_block() {
    let mut fixture = Fixture::new();
    commit_restake(&mut fixture, RulesVersion::CURRENT, 0);
    assert_eq!(
        announce_auction(&mut fixture).unconfirmed_validators,
        Some(ValidatorIndex(0).into()),
        "unconfirmed_validators omits the departed validator"
    );
}

#[test]
fn a_departure_is_retained_across_snapshots_and_outages_for_a_bounded_period() {
    for (block_count, interval_ms, is_unconfirmed) in
        [(15, 60_000, true), (127, 150, true), (127, 600, false)]
    {
        let mut fixture = Fixture::new();
        commit_restake(&mut fixture, RulesVersion::CURRENT, 0);
        for _ in 0..block_count {
            fixture.commit_transactions(fixture.get_time_after(interval_ms), &[]);
            if let Some(snapshot) = fixture.ledger.take_pending_snapshot() {
                let (context, mut bytes) = (fixture.ledger.get_context().clone(), Vec::new());
                snapshot.write_to(&mut bytes).unwrap();
                fixture.ledger = Ledger::from_snapshot(context, &bytes[..]).unwrap();
            }
        }
        let expected = is_unconfirmed.then(|| ValidatorIndex(0).into());
        assert_eq!(announce_auction(&mut fixture).unconfirmed_validators, expected);
    }
}

#[test]
fn a_lowered_overdraft_is_retained_for_the_lifetime_of_the_accepted_bids() {
    for rules_version in [RulesVersion::V2, RulesVersion::V3, RulesVersion::V4] {
        let mut fixture = Fixture::with_stakes(&[100; 6]);
        let get_overdraft = |ledger: &Ledger| {
            let budgets: OwnerBudgets = decode(&encode(ledger.get_owner_budgets(None))).unwrap();
            budgets.list_rates_under(ledger.get_context(), rules_version)[0]
                .get_granted_overdraft_bytes()
        };
        let previous_bytes = get_overdraft(&fixture.ledger);
        commit_restake(&mut fixture, rules_version, 1);
        for is_retained in [rules_version >= RulesVersion::V3, false] {
            fixture.commit_transactions(fixture.get_time_after(MAX_EXPIRY_MS), &[]);
            assert_eq!(get_overdraft(&fixture.ledger) == previous_bytes, is_retained);
        }
    }
}
