//! What the other auctions of a ladder state if one of its auctions closes without it.

use super::*;

#[test]
fn a_late_ladder_passes_the_unconfirmed_validators_of_its_closed_auction_to_the_open_ones() {
    use CloseStatus::*;
    // The harness lets a transaction expire 1 ms after its block.
    for (outage_rule, status, delay_ms, expected_count) in [
        (OutageRule::Close, Missed, 1, 6),
        (OutageRule::Void, Missed, 1, 6),
        (OutageRule::Close, Partial, 1, 1),
        (OutageRule::Close, Complete, 1, 0),
        (OutageRule::Close, Missed, MAX_EXPIRY_MS - 1, 6),
        (OutageRule::Close, Missed, MAX_EXPIRY_MS, 0),
    ] {
        let mut harness = Harness::new();
        let terms = AuctionTerms { outage_rule, ..harness.create_ladder_terms() };
        let cutoff_ms = terms.clearing.cutoff_ms.add_ms(2 * MAX_EXPIRY_MS);
        let later_terms =
            AuctionTerms { clearing: ClearingTerms { cutoff_ms, ..terms.clearing }, ..terms };
        let [open_id, closed_id, unnamed_id] =
            [later_terms, terms, later_terms].map(|terms| harness.create_auction(terms));
        let ladders =
            [open_id, closed_id].map(|id| harness.seal_ladder(id, 1, 1, &create_steps(2)));
        harness.close_status = status;
        harness.close_auction(closed_id);
        harness.queue_operation(1, create_replacement(ladders));
        assert_eq!(harness.commit_after(delay_ms), [BidLate]);
        harness.close_status = Complete;
        harness.close_auction(open_id);
        let summary = harness.get_auction(open_id).summary;
        assert_eq!(
            (summary.close_status, summary.unconfirmed_validators.unwrap_or_default()),
            (
                Some(if expected_count == 0 { Complete } else { Partial }),
                ValidatorMask::from_count(expected_count)
            ),
            "{outage_rule:?}, {status:?}, delay_ms={delay_ms}"
        );
        assert_eq!(harness.get_auction(unnamed_id).summary.close_status, Some(Complete));
        harness.check_snapshots();
    }
}
