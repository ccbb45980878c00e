//! The counterparties of the scope `auction`.

use dalton_types::*;

use super::control::{create_cancellation, create_postponement};
use super::harness::*;
use crate::authority::add_key;
use crate::fixture::*;

#[test]
fn counterparties_limit_every_operation_of_the_scope_auction() {
    for rules_version in [RulesVersion::V4, RulesVersion::CURRENT] {
        let mut harness = Harness::with_rules(rules_version);
        for (key, counterparties) in [(10, vec![]), (11, vec![get_key(1)]), (12, vec![get_key(2)])]
        {
            let scopes = Scopes { auction: true, counterparties, ..Scopes::default() };
            harness.commit_operation(AUCTIONEER, add_key(key, Some(scopes)));
        }
        harness.set_credit_limit(1, 5000);
        let terms = harness.create_terms();
        let listed_id = harness.create_auction(AuctionTerms { bidder_list: Some(0), ..terms });
        let public_id = harness.create_auction(terms);
        let cutoff_ms = terms.clearing.cutoff_ms;
        let announcement = Operation::AnnounceAuction { open_ms: Timestamp(0), cutoff_ms };
        for (operation, permitted_keys) in [
            (create_cancellation(listed_id), &[10, 11][..]),
            (create_postponement(listed_id, cutoff_ms.add_ms(1000)), &[10, 11]),
            (create_cancellation(public_id), &[10]),
            (create_postponement(public_id, cutoff_ms.add_ms(1000)), &[10]),
            (announcement, &[10]),
        ] {
            let fixture = &mut harness.fixture;
            let unsigned = fixture.create_transaction(get_key(AUCTIONEER), cutoff_ms, operation);
            for key in [10, 11, 12] {
                let transaction = name_signers(unsigned.get_body(), &[key]);
                let is_permitted = permitted_keys.contains(&key);
                assert_eq!(fixture.ledger.check_sender(&transaction).is_ok(), is_permitted);
                let block = fixture.create_child(fixture.get_time_after(1), &[transaction]);
                let has_position = block.execute_on(&fixture.ledger, &[]).0.results[0].is_some();
                assert_eq!(has_position, is_permitted || rules_version == RulesVersion::V4);
            }
        }
    }
}

#[test]
fn an_operators_scoped_key_controls_only_the_operators_own_auctions() {
    let mut harness = Harness::new();
    let (other_auctioneer, terms) = (harness.register_auctioneer(), harness.create_terms());
    let scopes = Scopes { auction: true, ..Scopes::default() };
    harness.commit_operation(AUCTIONEER, add_key(10, Some(scopes)));
    for auctioneer in [AUCTIONEER, other_auctioneer] {
        let (id, cutoff_ms) =
            (harness.create_auction_as(auctioneer, terms), terms.clearing.cutoff_ms);
        for operation in [create_cancellation(id), create_postponement(id, cutoff_ms.add_ms(1000))]
        {
            let unsigned =
                harness.fixture.create_transaction(get_key(AUCTIONEER), cutoff_ms, operation);
            let result =
                harness.fixture.ledger.check_sender(&name_signers(unsigned.get_body(), &[10]));
            assert_eq!(result.is_ok(), auctioneer == AUCTIONEER);
        }
    }
}
