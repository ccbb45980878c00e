//! What the proofs of a maturity's events show about the loans of others.

use std::collections::BTreeSet;

use super::*;

/// Member `c` lends in the first and the last of three auctions by id. Member `a` borrows in the second.
/// Returns the proofs of `c`, and the number of the block's events.
fn prove_lender_events(is_default: bool, delay_ms: u64) -> Option<(Vec<EventProof>, usize)> {
    let [a, b, c, d, _] = MEMBERS;
    let debts = [(d, c), (a, b), (d, c)]
        .map(|(borrower, lender)| Debt { delay_ms, ..create_debt(borrower, lender, 500) });
    let mut scenario = Scenario::new(&debts, [500 - u64::from(is_default), 0, 0, 1000, 0]);
    let [first, second, third] = scenario.loan_ids[..] else { unreachable!() };
    if (first < second) != (second < third) {
        return None;
    }
    scenario.harness.commit_at(scenario.maturity_ms.add_ms(delay_ms));
    assert_eq!(scenario.count_defaults(), usize::from(is_default));
    let events = scenario.harness.blocks.last().unwrap().1.events.as_deref().unwrap();
    let decoded: BlockEvents = decode(&encode(events)).unwrap();
    assert_eq!(&decoded, events);
    let proofs = events.prove_events(|event| event.list_accounts().contains(&Some(get_key(c))));
    Some((proofs, events.get_events().len()))
}

#[test]
fn proofs_do_not_count_the_events_of_another_auction() {
    let (mut event_counts, mut shapes) = (BTreeSet::new(), BTreeSet::new());
    for is_default in [false, true] {
        let blocks = (0..).filter_map(|delay_ms| prove_lender_events(is_default, delay_ms));
        let (mut first_indexes, mut distances) = (BTreeSet::new(), BTreeSet::new());
        for (proofs, event_count) in blocks.take(3) {
            event_counts.insert(event_count);
            shapes.extend(proofs.iter().map(|it| (it.commitment.event_count, it.path.len())));
            first_indexes.insert(proofs[0].index);
            distances.insert(proofs[1].index - proofs[0].index);
        }
        assert_eq!((first_indexes.len(), distances.len()), (3, 3), "an index counts events");
    }
    assert_eq!((event_counts.len(), shapes.len()), (2, 1), "{event_counts:?} {shapes:?}");
}

#[test]
#[should_panic(expected = "a header shows the arrears")]
fn known_issue_header_shows_that_a_recipient_is_in_arrears() {
    let [a, b, ..] = MEMBERS;
    let has_events = [500, 0].map(|balance_cents| {
        let mut scenario = Scenario::new(&[create_debt(a, b, 500)], [balance_cents, 0, 0, 0, 0]);
        scenario.commit_maturity();
        assert_eq!(scenario.count_defaults(), usize::from(balance_cents == 0));
        assert_eq!(scenario.harness.commit_operation(TREASURY, create_transfer(a, 1)), Applied);
        scenario.commit_blocks(1);
        scenario.harness.blocks.last().unwrap().1.events.is_some()
    });
    assert_eq!(has_events[0], has_events[1], "a header shows the arrears");
}
