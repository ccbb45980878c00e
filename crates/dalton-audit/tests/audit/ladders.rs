//! Audit files with ladders, intact and changed.

use dalton_audit::*;
use dalton_types::testing::create_auction_terms;
use dalton_types::*;

use crate::chain::{AuctionChain, LOT_CENTS};

#[test]
fn audit_proves_each_ladder_from_its_leaf_and_rejects_any_other_selection() {
    let mut chain = AuctionChain::new(4, 2, 10, 3000);
    let terms = create_auction_terms(chain.blocks[0].record.header.time_ms.add_ms(60_000));
    let other_id = chain.add_operation(0, Operation::CreateAuction { terms: terms.into() }).into();
    chain.add_bids(1, &[(0, 1, 9, 40_000)]);
    // The last is stale in the audited auction, and applies in the other.
    for (bidder, version, steps) in [
        (1, 1, &[(6, 42_000), (1, 42_001), (8, 43_000)][..]),
        (2, 2, &[(9, 41_000)]),
        (2, 3, &[]),
        (1, 0, &[(9, 39_000)]),
    ] {
        let other = Ladder { auction_id: other_id, version: 9 - version, payload: Vec::new() };
        let ladders = vec![other, chain.seal_ladder(bidder, version, steps)];
        let salt_seed = Digest::hash_value(&version);
        chain.add_operation(bidder, Operation::ReplaceLadders { salt_seed, ladders });
    }
    chain.commit_block();
    let whole = BlockContent::from_range(chain.blocks.last().unwrap(), 2..6).transactions;
    chain.pass_cutoff();
    chain.add_opening_key();
    let file = chain.export_audit_file();
    let verify_changed = |change_transactions: &dyn Fn(&mut Vec<ProvenTransaction>)| {
        let mut file = file.clone();
        change_transactions(&mut file.blocks[1].transactions);
        AuditFile::from_bytes(&file.to_bytes()).unwrap().verify(chain.chain.context.clone())
    };

    use EventStatus::*;
    let book = verify_changed(&|_| {}).unwrap().book;
    let statuses = Vec::from_iter(book.iter().map(|entry| entry.outcome.status));
    assert_eq!(statuses, [Superseded, Valid, Withdrawn, WithdrawalApplied]);
    let steps = book[1].outcome.steps.iter();
    let steps =
        steps.map(|it| (it.bid_id, it.status, it.award.map(|it| it.amount_cents / LOT_CENTS)));
    assert!(steps.eq([(0, Valid, Some(6)), (1, InvalidRateTick, None), (2, Valid, Some(4))]));

    let extract_ladder = |index: usize, auction_id| ProvenTransaction {
        transaction: whole[index].transaction.extract_ladders(|id| id == auction_id).unwrap(),
        ..whole[index].clone()
    };
    let assert_rejected = |expected: &str, change: &dyn Fn(&mut Vec<ProvenTransaction>)| {
        let message = verify_changed(change).unwrap_err().to_string();
        assert!(message.contains(expected), "{message:?} lacks {expected:?}");
    };
    assert_rejected("discloses a ladder of another auction", &|all| all[1] = whole[0].clone());
    assert_rejected("is not an event of the auction", &|all| all[1] = extract_ladder(0, other_id));
    assert_rejected("but 3 are given", &|all| drop(all.pop()));
    assert_rejected("events_hash", &|all| all[3] = extract_ladder(3, chain.auction_id));
    assert_rejected("is not the certified one", &|all| {
        let mut body = all[1].transaction.get_body().clone();
        let Operation::LadderExcerpt { leaves } = &mut body.operation else { panic!("{body:?}") };
        leaves[0].ladder.payload.clear();
        all[1].transaction = Transaction::sign(&chain.chain.account_keys[1], body);
    });
}
