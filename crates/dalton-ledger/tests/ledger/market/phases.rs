//! Every operation that concerns an auction, in every phase of that auction.

use dalton_types::TransactionResult::*;
use dalton_types::*;

use super::control::{check_replay_with_snapshots, create_cancellation, create_postponement};
use super::harness::*;
use crate::authority::{add_key, freeze_account};
use crate::fixture::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum TestPhase {
    BeforeOpen,
    Open,
    Postponed,
    Extended,
    Held,
    CancelledInLastBlock,
    Cancelled,
    SharesLostBeforeCutoff,
    SharesLostWhileHeld,
    SharesLostAfterPostponement,
    SharesLostAfterCutoff,
    Closed,
    KeySubmitted,
    Settled,
    TimedOut,
}

const PHASES: [TestPhase; 15] = {
    use TestPhase::*;
    [
        BeforeOpen,
        Open,
        Postponed,
        Extended,
        Held,
        CancelledInLastBlock,
        Cancelled,
        SharesLostBeforeCutoff,
        SharesLostWhileHeld,
        SharesLostAfterPostponement,
        SharesLostAfterCutoff,
        Closed,
        KeySubmitted,
        Settled,
        TimedOut,
    ]
};

fn create_auction_in_phase(phase: TestPhase, is_lending: bool) -> (Harness, AuctionId) {
    use TestPhase::*;
    let mut harness = Harness::new();
    harness.set_credit_limit(1, 50_000);
    harness.set_credit_limit(2, 50_000);
    let mut terms =
        if is_lending { harness.create_lending_terms() } else { harness.create_terms() };
    let cutoff_ms = terms.clearing.cutoff_ms;
    terms.outage_rule = OutageRule::ExtendThenClose {
        extension_ms: 30_000,
        max_extension_count: 1,
        extends_degraded_close: false,
    };
    if phase == BeforeOpen {
        terms.clearing.open_ms = cutoff_ms.subtract_ms(1000);
    }
    let id = harness.create_auction(terms);
    harness.queue_bid(id, 1, 0, 5000, 100);
    harness.commit_after(1);
    match phase {
        BeforeOpen | Open | SharesLostBeforeCutoff => {}
        Postponed | SharesLostAfterPostponement => {
            let postponement = create_postponement(id, cutoff_ms.add_ms(20_000));
            assert_eq!(harness.commit_operation(AUCTIONEER, postponement), Applied);
        }
        Extended => {
            harness.close_status = CloseStatus::Missed;
            harness.commit_at(cutoff_ms.add_ms(1000));
            harness.close_status = CloseStatus::Complete;
            assert_eq!(harness.get_auction(id).extension_count, 1);
        }
        Held | SharesLostWhileHeld => {
            assert_eq!(harness.commit_operation(0, Operation::HaltMarket {}), Applied);
            harness.close_auction(id);
        }
        CancelledInLastBlock | Cancelled => {
            assert_eq!(harness.commit_operation(AUCTIONEER, create_cancellation(id)), Applied);
        }
        SharesLostAfterCutoff | Closed | KeySubmitted | Settled | TimedOut => {
            harness.close_auction(id)
        }
    }
    match phase {
        SharesLostBeforeCutoff
        | SharesLostWhileHeld
        | SharesLostAfterPostponement
        | SharesLostAfterCutoff => harness.commit_recovery(vec![harness.sealing_key.key]),
        Cancelled => drop(harness.commit_after(1)),
        KeySubmitted => {
            harness.queue_opening_key(id);
            harness.commit_after(1);
        }
        Settled => _ = harness.settle_auction(id),
        TimedOut => commit_until_finished(&mut harness, id),
        _ => {}
    }
    (harness, id)
}

fn is_finished(harness: &Harness, id: AuctionId) -> bool {
    let phase = harness.get_auction(id).phase;
    matches!(phase, AuctionPhase::Settled { .. } | AuctionPhase::Voided { .. })
}

fn commit_until_finished(harness: &mut Harness, id: AuctionId) {
    for _ in 0..1000 {
        if is_finished(harness, id) {
            return;
        }
        harness.commit_after(1000);
    }
    panic!("auction {id} is not finished after 1000 blocks");
}

/// Returns each operation with its sender.
fn list_operations(harness: &mut Harness, id: AuctionId) -> Vec<(usize, Operation)> {
    let SealedAuction { summary, terms, .. } = harness.get_auction(id);
    let content = BidContent { amount_cents: 7000, rate_ppm: Some(100) };
    let refinancing = AuctionTerms { refinances: Some(id), ..harness.create_terms() };
    let limits = vec![CreditLimit { bidder: get_key(1), limit_cents: 0 }];
    let loan_id = LoanId { auction_id: id, index: 0 };
    vec![
        (2, harness.seal_bid(id, 2, (0, 0), content)),
        (1, harness.seal_bid(id, 1, (0, 1), content)),
        (1, create_withdrawal(id, 0, 2)),
        (AUCTIONEER, create_cancellation(id)),
        (AUCTIONEER, create_postponement(id, summary.cutoff_ms.add_ms(40_000))),
        (AUCTIONEER, Operation::CreateAuction { terms: refinancing.into() }),
        (AUCTIONEER, Operation::SetCreditLimits { bidder_list: 0, limits }),
        (
            usize::from(terms.clearing.direction == Direction::HighestRateFirst),
            Operation::RepayLoan { loan_id, principal_cents: None },
        ),
        (1, Operation::RotateKey { old_key: get_key(1), new_key: get_key(11) }),
        (1, add_key(21, None)),
        (0, freeze_account(1)),
        (0, Operation::HaltMarket {}),
        (0, Operation::ResumeMarket {}),
    ]
}

/// The harness checks after each block that money is conserved, and audits each finished auction.
#[test]
fn every_operation_in_every_phase_has_a_result_and_the_auction_ends() {
    for (phase, is_lending) in PHASES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        for index in 0.. {
            let (mut harness, id) = create_auction_in_phase(phase, is_lending);
            let Some((sender, operation)) = list_operations(&mut harness, id).get(index).cloned()
            else {
                break;
            };
            println!("{phase:?}, is_lending={is_lending}: {operation:?}");
            let was_finished =
                is_finished(&harness, id) || phase == TestPhase::CancelledInLastBlock;
            let is_control = matches!(
                operation,
                Operation::CancelAuction { .. } | Operation::PostponeAuction { .. }
            );
            let result = harness.commit_operation(sender, operation);
            assert!(!(was_finished && is_control && result.is_success()));

            harness.commit_operation(0, Operation::ResumeMarket {});
            for _ in 0..100 {
                let awaiting = harness.fixture.ledger.list_auctions_awaiting_key();
                awaiting.iter().for_each(|&(id, _)| harness.queue_opening_key(id));
                (0..6).for_each(|validator| harness.queue_key_reports(validator));
                let next_ms = harness.fixture.get_time_after(2000);
                // A block that passes a cutoff without its close would extend the auction again.
                let cutoff_ms = harness.get_auction(id).summary.cutoff_ms;
                let close_ms = cutoff_ms.subtract_ms(CUTOFF_GUARD_MS);
                let is_due = (harness.fixture.get_time_after(1)..=next_ms).contains(&close_ms);
                harness.commit_at(if is_due { close_ms } else { next_ms });
            }
            assert!(is_finished(&harness, id));
            assert_eq!(harness.fixture.ledger.sum_auction_held_cents(), 0);
            check_replay_with_snapshots(harness);
        }
    }
}

#[test]
fn controls_of_an_auction_that_a_recovery_has_voided_fail() {
    let (mut harness, id) = create_auction_in_phase(TestPhase::SharesLostBeforeCutoff, true);
    let postponement = create_postponement(id, harness.fixture.get_time_after(60_000));
    for operation in [create_cancellation(id), postponement] {
        assert_eq!(harness.commit_operation(AUCTIONEER, operation), AuctionAlreadyCancelled);
    }
}

#[test]
fn a_chain_continues_after_rules_version_4_has_cancelled_a_voided_auction() {
    for next_rules_version in [RulesVersion::V4, RulesVersion::CURRENT] {
        let mut harness = Harness::with_rules(RulesVersion::V4);
        harness.set_credit_limit(1, 5000);
        let initial_balances = harness.list_balances();
        let id = harness.create_auction(harness.create_lending_terms());
        harness.commit_recovery(vec![harness.sealing_key.key]);
        let phase = harness.get_auction(id).phase;
        assert_eq!(harness.commit_operation(AUCTIONEER, create_cancellation(id)), Applied);
        harness.fixture.rules_version = next_rules_version;
        harness.commit_after(1);
        assert_eq!(harness.get_auction(id).phase, phase);
        assert_eq!(harness.list_balances(), initial_balances);
        check_replay_with_snapshots(harness);
    }
}
