//! The secrecy and the opening of sealed auctions.

use dalton_types::testing::create_auction_terms;
use dalton_types::{
    AuctionId, AuctionPhase, AuctionSummary, OutageRule, PublicKey, SealedAuction, SealingKey,
    VoidReason,
};

use super::*;

const ID: AuctionId = AuctionId([1; 32]);

fn create_auction(height: u64, phase: AuctionPhase) -> Observation {
    Observation::SealedAuction(Box::new(create_auction_state(height, phase)))
}

pub(super) fn create_auction_state(height: u64, phase: AuctionPhase) -> SealedAuction {
    let cutoff_ms = GENESIS_TIME_MS.add_ms(1000);
    let summary = AuctionSummary {
        id: ID,
        auctioneer: PublicKey::ZERO,
        open_ms: GENESIS_TIME_MS,
        cutoff_ms,
        bid_count: 0,
        event_count: 0,
        events_hash: Digest::ZERO,
        is_cutoff_close_observed: true,
        unconfirmed_validators: None,
        overloaded_validators: None,
        close_status: Some(dalton_types::CloseStatus::Complete),
        closing: None,
    };
    SealedAuction {
        summary,
        terms: create_auction_terms(cutoff_ms),
        sealing_key: SealingKey::ZERO,
        opening_key: None,
        has_rules_version_2: true,
        has_rules_version_6: true,
        phase,
        extension_count: 0,
        last_activity_height: Height(height),
    }
}

#[test]
fn share_before_the_closing_commit_violates_secrecy() {
    for (release_ms, expected) in [(1199, &[Guarantee::BidSecrecy][..]), (1201, &[])] {
        let mut history = History::new();
        history.observe(100, 0, create_auction(1, AuctionPhase::Open));
        history.observe(1200, 0, create_auction(7, AuctionPhase::Closed));
        history.observe(release_ms, 1, Observation::ShareRelease(ID));
        history.assert_violations(expected);
    }
}

#[test]
fn auction_that_is_not_opened_fails_the_run() {
    let (mut history, reason) = (History::new(), VoidReason::OpeningTimeout);
    let phase = AuctionPhase::Voided { height: Height(9), time_ms: GENESIS_TIME_MS, reason };
    history.observe(1500, 0, create_auction(9, phase));
    assert!(history.create_report().failures[0].contains("has no result"));
}

#[test]
fn voided_auction_passes_only_with_operations_that_can_cause_it() {
    for (reason, outage_rule, is_caused_by_operations) in [
        (VoidReason::Cancelled, OutageRule::Close, true),
        (VoidReason::AuctioneerInArrears, OutageRule::Close, true),
        (VoidReason::MissedCutoffClose, OutageRule::Void, true),
        (VoidReason::MissedCutoffClose, OutageRule::Close, false),
        (VoidReason::OpeningTimeout, OutageRule::Void, false),
    ] {
        let phase = AuctionPhase::Voided { height: Height(9), time_ms: GENESIS_TIME_MS, reason };
        let mut auction = create_auction_state(9, phase);
        auction.terms.outage_rule = outage_rule;
        let mut history = History::new();
        history.observe(1500, 0, Observation::SealedAuction(Box::new(auction)));
        let failures = history.create_report().failures;
        assert!(failures.iter().any(|it| it.contains("has no result")), "{reason:?}: {failures:?}");
        history.scenario += OPERATIONS_TABLE;
        let report = history.create_report();
        assert_eq!(report.is_success(), is_caused_by_operations, "{reason:?}: {report}");
    }
}
