//! Networks of debts with one maturity, compared with a naive model in floating point.

use dalton_ledger::COLLECTION_STEPS_PER_BLOCK;
use dalton_types::LoanStatus::*;
use proptest::prelude::*;
use proptest::sample::select;

use super::*;

/// By borrower and lender.
type Matrix<T> = [[T; 5]; 5];

/// Returns each member's receipts less its payments.
fn sum_net_receipts(paid: &Matrix<f64>) -> [f64; 5] {
    std::array::from_fn(|member| {
        (0..5).map(|other| paid[other][member] - paid[member][other]).sum()
    })
}

/// Starts from full payment, and repeatedly scales each member's payments to its funds.
fn compute_expected_payments(due: &Matrix<u64>, cash_cents: [u64; 5]) -> Matrix<f64> {
    let due = due.map(|row| row.map(|cents| cents as f64));
    let mut paid = due;
    for member in (0..5).cycle().take(500_000) {
        let funds = cash_cents[member] as f64 + paid.iter().map(|row| row[member]).sum::<f64>();
        let share = (funds / due[member].iter().sum::<f64>()).min(1.0);
        paid[member] = due[member].map(|cents| cents * share);
    }
    paid
}

/// Gives account 0 `loan_count` debts to other accounts, which move the block boundaries of a round.
pub fn add_unrelated_loans(harness: &mut Harness, loan_count: usize, maturity_ms: Timestamp) {
    let mut terms = AuctionTerms { maturity_ms, ..harness.create_terms() };
    (terms.clearing.lot_cents, terms.clearing.max_bids_per_bidder) = (1, 100);
    let id = harness.create_auction(terms);
    for index in 0..loan_count {
        let lender = MEMBERS[4] + 1 + index / 100;
        if index % 100 == 0 {
            harness.account_count = lender + 1;
            harness.queue_operation(0, create_registration(lender, Roles::default()));
            harness.queue_operation(0, create_transfer(lender, 100));
        }
        harness.queue_bid(id, lender, index as u32 % 100, 1, 0);
    }
    harness.close_auction(id);
    assert_eq!(harness.settle_auction(id).award_count as usize, loan_count);
}

fn create_padded_scenario(
    debts: &[Debt],
    cash_cents: [u64; 5],
    unrelated_count: usize,
) -> Scenario {
    let mut harness = Harness::new();
    let maturity_ms = harness.fixture.get_time_after(10 * DAY_MS);
    add_unrelated_loans(&mut harness, unrelated_count, maturity_ms);
    Scenario::from_harness(harness, maturity_ms, debts, cash_cents)
}

#[derive(Debug, Default, PartialEq)]
struct Outcome {
    due_cents: Matrix<u64>,
    paid_cents: Matrix<u64>,
    has_defaulted: [bool; 5],
}

/// Returns the outcome of the maturity's round. In each of its blocks, every member attempts to
/// transfer one cent of its reserved funds to itself.
fn collect_maturity(scenario: &mut Scenario) -> Outcome {
    let find_member = |key| MEMBERS.iter().position(|&member| get_key(member) == key);
    let (mut outcome, cash_cents) = (Outcome::default(), scenario.list_balances());
    for loan in scenario.iter_loans() {
        let years = loan.maturity_ms.get_ms_since(loan.start_ms) as f64 / (360 * DAY_MS) as f64;
        let interest_cents = loan.principal_cents as f64 * f64::from(loan.rate_ppm) / 1e6 * years;
        outcome.due_cents[find_member(loan.borrower).unwrap()]
            [find_member(loan.lender).unwrap()] +=
            loan.principal_cents.saturating_add_signed(interest_cents.round() as i64);
    }
    let mut time_ms = scenario.maturity_ms;
    while time_ms == scenario.maturity_ms
        || scenario.list_statuses().contains(&Active)
        || scenario.harness.fixture.ledger.sum_auction_held_cents() > 0
    {
        for (index, member) in MEMBERS.into_iter().enumerate() {
            let free_cents =
                cash_cents[index].saturating_sub(outcome.due_cents[index].iter().sum());
            scenario.harness.queue_operation(member, create_transfer(member, free_cents));
            scenario.harness.queue_operation(member, create_transfer(member, free_cents + 1));
        }
        let entries = scenario.harness.commit_at(time_ms);
        if scenario.list_statuses().contains(&Active) {
            let results = Vec::from_iter(entries.iter().map(|entry| entry.result));
            assert_eq!(results, [Applied, InsufficientFunds].repeat(5));
        }
        time_ms = time_ms.add_ms(INTERVAL_MS);
    }
    let mut defaulted_ids = Vec::new();
    for (_, event) in scenario.harness.iter_events() {
        match event {
            LedgerEvent::LoanPayment { loan, paid_cents, .. }
                if scenario.loan_ids.contains(&loan.id) && !defaulted_ids.contains(&loan.id) =>
            {
                let (borrower, lender) = (find_member(loan.borrower), find_member(loan.lender));
                outcome.paid_cents[borrower.unwrap()][lender.unwrap()] += paid_cents;
            }
            LedgerEvent::LoanDefaulted { loan } => {
                outcome.has_defaulted[find_member(loan.borrower).unwrap()] = true;
                defaulted_ids.push(loan.id);
            }
            _ => {}
        }
    }
    outcome
}

fn check_outcome(outcome: &Outcome, cash_cents: [u64; 5], balances_cents: [u64; 5]) {
    let expected_receipts =
        sum_net_receipts(&compute_expected_payments(&outcome.due_cents, cash_cents));
    for member in 0..5 {
        let (due, paid) = (outcome.due_cents[member], outcome.paid_cents[member]);
        let receipt_cents: u64 = outcome.paid_cents.iter().map(|row| row[member]).sum();
        let funds_cents = cash_cents[member] + receipt_cents;
        let (owed_cents, paid_cents) = (due.iter().sum::<u64>(), paid.iter().sum::<u64>());
        assert_eq!(outcome.has_defaulted[member], funds_cents < owed_cents, "member {member}");
        assert_eq!(paid_cents, funds_cents.min(owed_cents), "member {member}");
        assert_eq!(balances_cents[member], funds_cents - paid_cents, "member {member}");
        for lender in 0..5 {
            let error = (paid[lender] * owed_cents).abs_diff(due[lender] * paid_cents);
            assert!(
                error <= 2 * owed_cents,
                "{member} does not pay {lender} within 2 cents of its share"
            );
        }
        // The model does not round, and each of the 5 members rounds by up to 2 cents.
        let error_cents = receipt_cents as f64 - paid_cents as f64 - expected_receipts[member];
        assert!(error_cents.abs() <= 10.0, "member {member} is {error_cents} cents from the model");
    }
}

/// Returns debts in two orders. Round amounts make members exactly solvent.
fn generate_debts() -> impl Strategy<Value = (Vec<Debt>, Vec<Debt>)> {
    let principal = prop_oneof![Just(10_000), 1000..50_000u64];
    let debt = (0..5usize, 1..5usize, principal, select(&[0, 0, 42_500, -20_000, 9_000_000]));
    let debt = debt.prop_map(|(borrower, offset, cents, rate_ppm)| Debt {
        rate_ppm,
        ..create_debt(MEMBERS[borrower], MEMBERS[(borrower + offset) % 5], cents)
    });
    let debts = prop::collection::vec(debt, 1..=12);
    debts.prop_flat_map(|debts| (Just(debts.clone()), Just(debts).prop_shuffle()))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(12))]

    #[test]
    fn payments_match_the_model_in_any_order_and_with_any_block_boundaries(
        (debts, permuted_debts) in generate_debts(),
        cash_cents in prop::array::uniform5(prop_oneof![Just(0), Just(10_000), 0..30_000u64]),
        // The first range ends a block among the payments, and the second before them.
        unrelated_count in prop_oneof![430..460usize, COLLECTION_STEPS_PER_BLOCK - 110..COLLECTION_STEPS_PER_BLOCK],
        snapshot_offset in 0..SNAPSHOT_INTERVAL_BLOCKS,
    ) {
        let mut scenario = Scenario::new(&debts, cash_cents);
        let outcome = collect_maturity(&mut scenario);
        check_outcome(&outcome, cash_cents, scenario.list_balances());

        let mut other = create_padded_scenario(&permuted_debts, cash_cents, unrelated_count);
        other.commit_blocks(snapshot_offset);
        prop_assert_eq!(collect_maturity(&mut other), outcome);
        prop_assert_eq!(other.list_balances(), scenario.list_balances());
        other.check_replay();
    }
}

/// Each principal gives other auction ids, and so another order of the loans.
#[test]
fn chain_and_cycle_of_matched_loans_need_no_cash() {
    for principal_cents in 1000..1010 {
        let cycle: [_; 5] = std::array::from_fn(|index| {
            create_debt(MEMBERS[(index + 1) % 5], MEMBERS[index], principal_cents)
        });
        for (debts, cents) in [(&cycle[..4], principal_cents), (&cycle[..], 0)] {
            let mut scenario = Scenario::new(debts, [0, 0, 0, 0, cents]);
            scenario.commit_maturity();
            assert_eq!(scenario.list_statuses(), vec![Repaid; debts.len()]);
            assert_eq!(
                (scenario.list_balances(), scenario.count_defaults()),
                ([cents, 0, 0, 0, 0], 0)
            );
        }
    }
}

/// At most a thousandth of a loss leaves the cycle in each revision.
#[test]
fn slowly_converging_cycle_passes_all_its_cash_to_the_outside_lender_which_does_not_default() {
    let [a, b, c, d, _] = MEMBERS;
    for outside_cents in [500, 100, 4] {
        let debts = [
            create_debt(a, b, 500_000),
            create_debt(b, a, 500_000),
            create_debt(a, c, outside_cents),
            create_debt(c, d, outside_cents / 2),
        ];
        let cash_cents = [outside_cents / 2, 0, 0, 0, 0];
        let mut scenario = Scenario::new(&debts, cash_cents);
        check_outcome(&collect_maturity(&mut scenario), cash_cents, scenario.list_balances());
        assert_eq!(scenario.list_balances(), [0, 0, 0, outside_cents / 2, 0]);
        assert_eq!(scenario.list_statuses()[2..], [Defaulted, Repaid]);
        assert_eq!(scenario.count_defaults(), 3);
        scenario.check_replay();
    }
}

#[test]
fn repayment_is_refused_while_a_round_has_the_loan() {
    let [a, b, ..] = MEMBERS;
    let mut scenario = create_padded_scenario(
        &[create_debt(a, b, 10)],
        [50, 0, 0, 0, 0],
        COLLECTION_STEPS_PER_BLOCK - 1,
    );
    let repayment = Operation::RepayLoan { loan_id: scenario.loan_ids[0], principal_cents: None };
    scenario.harness.queue_operation(a, repayment);
    assert_eq!(scenario.harness.commit_at(scenario.maturity_ms)[0].result, LoanInCollection);
    scenario.commit_blocks(9);
    assert_eq!(scenario.list_balances(), [40, 10, 0, 0, 0]);
    let events = scenario.harness.blocks.iter().filter_map(|(_, output)| output.events.as_ref());
    assert_eq!(events.map(|events| events.get_events().len()).max(), Some(512));
}
