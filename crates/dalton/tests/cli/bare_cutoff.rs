//! Auctions without terms, which only the libraries can announce.

use dalton_types::{AuctionId, Operation, Timestamp, TransactionResult};

use crate::support::Workspace;

#[test]
fn ledger_accepts_bare_cutoffs_and_the_command_only_shows_them() {
    let workspace = Workspace::new();
    let _testnet = workspace.start_testnet(1);
    let announce_auction = |cutoff_ms| {
        let operation = Operation::AnnounceAuction { open_ms: Timestamp(0), cutoff_ms };
        workspace.execute_operation("operator.key", operation)
    };
    assert_eq!(announce_auction(Timestamp(1)).result, TransactionResult::InvalidAuctionTimes);
    let cutoff_ms = dalton_testnet::read_system_time_ms().add_ms(3_600_000);
    let auction_id = AuctionId::from(announce_auction(cutoff_ms).id);
    for (version, expected_result) in [
        (1, TransactionResult::BidInTime),
        (1, TransactionResult::StaleBidVersion),
        (2, TransactionResult::BidInTime),
    ] {
        let bid = Operation::Bid { auction_id, bid_id: 0, version, payload: b"4.125%".into() };
        assert_eq!(workspace.execute_operation("alice.key", bid).result, expected_result);
    }

    let bid = format!("auction bid --key alice.key --auction {auction_id} --amount 100 --rate 4%");
    workspace.assert_error(7, &bid, "no sealed auction");
    let auction = workspace.run_json(0, &format!("auction show {auction_id}"));
    assert_eq!([&auction["bid_count"], &auction["event_count"]], [1, 3]);
    workspace.assert_error(7, &format!("auction show {}", "0".repeat(64)), "no auction");
}
