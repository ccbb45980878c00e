use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

/// A borrower, its lender and the cents due.
type Debt = (u32, u32, u64);

/// Accounts beyond `cash_cents` have no cash.
fn create_network(debts: &[Debt], cash_cents: &[u64]) -> Network {
    let mut network = Network::default();
    for &(borrower, lender, cents) in debts {
        network.add_debt(borrower, lender, cents, true);
    }
    for (&account, node) in network.nodes.clone().iter() {
        let cents = u128::from(cash_cents.get(account as usize).copied().unwrap_or(0));
        network.fund_account(account, cents.min(node.owed_cents) as u64, false);
    }
    network
}

/// Returns the final network and its step count.
fn solve_network(debts: &[Debt], cash_cents: &[u64]) -> (Network, usize) {
    let mut network = create_network(debts, cash_cents);
    let step_count = (0..).take_while(|_| network.advance_solution(RulesVersion::CURRENT)).count();
    let sum_cents =
        |get_cents: fn(&Node) -> u64| network.nodes.values().map(get_cents).sum::<u64>();
    assert_eq!(sum_cents(Node::get_payout_cents), sum_cents(|node| node.cash_cents));
    (network, step_count)
}

/// Asserts that each short account pays all its funds, and each lender's share within 2 cents.
fn assert_clearing_vector(network: &Network) {
    for (&(borrower, lender), claim) in network.claims.iter() {
        let node = network.nodes[&borrower];
        assert!(
            node.shortfall_cents == 0 || node.get_payout_cents() == 0,
            "{borrower} keeps funds"
        );
        let expected = prorate_amount(node.shortfall_cents, claim.due_cents, node.owed_cents);
        assert!(claim.loss_cents.abs_diff(expected) <= 2, "claim of {lender} on {borrower}");
    }
}

#[test]
fn debts_beyond_64_bits_are_paid_pro_rata() {
    let (mut network, lenders) = (Network::default(), [1, 1, 1, 2]);
    lenders.into_iter().for_each(|lender| network.add_debt(0, lender, u64::MAX, true));
    network.fund_account(0, 400, false);
    while network.advance_solution(RulesVersion::CURRENT) {}
    assert_eq!(lenders.map(|lender| network.allocate_payment(0, lender, u64::MAX)), [Some(100); 4]);
    assert_eq!(Vec::from_iter(network.nodes.values().map(Node::get_payout_cents)), [0, 300, 100]);
}

#[test]
fn lender_that_a_slow_cycle_covers_exactly_is_not_short() {
    for (cycle_length, unrelated_count) in [(2, 0), (2, 2000), (3, 0), (600, 0)] {
        let mut debts = vec![(2, 1, 9), (1, 0, 5)];
        debts.extend(
            (0..cycle_length).map(|index| (2 + index, 2 + (index + 1) % cycle_length, 1 << 40)),
        );
        debts.extend((0..unrelated_count).map(|index| (1000, 1001 + index, 0)));
        let (network, step_count) = solve_network(&debts, &[0, 0, 5]);
        assert_eq!(network.nodes[&1].shortfall_cents, 0);
        assert_eq!(network.nodes[&0].get_payout_cents(), 5);
        assert_clearing_vector(&network);
        assert!(step_count as u32 <= 4 * cycle_length * MAX_REVISIONS, "{step_count} steps");
    }
}

#[test]
fn random_networks_with_debts_of_all_magnitudes_reach_a_clearing_vector() {
    let (mut rng, mut solved_count) = (StdRng::seed_from_u64(0), 0);
    for _ in 0..1000 {
        let account_count = rng.random_range(3..30);
        let mut debts = Vec::new();
        for _ in 0..rng.random_range(2..2 * account_count) {
            let borrower = rng.random_range(0..account_count);
            let lender = (borrower + rng.random_range(1..account_count)) % account_count;
            let cents = rng.random::<u64>() >> rng.random_range(0..50);
            match rng.random() {
                true => debts.extend([(borrower, lender, cents), (lender, borrower, cents)]),
                false => debts.push((borrower, lender, cents % (1 << rng.random_range(1..20)))),
            }
        }
        let cash_cents =
            Vec::from_iter((0..account_count).map(|_| rng.random_range(0..4u64).pow(5)));
        let (network, _) = solve_network(&debts, &cash_cents);
        assert_clearing_vector(&network);
        solved_count += usize::from(
            network.nodes.values().any(|node| node.was_short && node.revision_count == 0),
        );
    }
    assert!(solved_count > 500, "only {solved_count} networks need a direct solution");
}

#[test]
fn slow_cycles_through_one_auctioneer_with_3200_bidders_reach_a_clearing_vector() {
    let list_debts = |bidder| [(0, bidder, 1 << 40), (bidder, 0, 1 << 40), (bidder, 5000, 7)];
    let (network, _) = solve_network(&Vec::from_iter((1..=3200).flat_map(list_debts)), &[10_000]);
    assert_clearing_vector(&network);
    assert_eq!(network.nodes[&5000].get_payout_cents(), 10_000);
}

#[test]
fn lender_that_a_complete_graph_of_short_accounts_covers_exactly_is_not_short() {
    let (account_count, lender) = (80, 80);
    let mut debts = vec![(lender, 81, 777)];
    for borrower in 0..account_count {
        let lenders = (0..account_count).filter(|&other| other != borrower);
        debts.extend(lenders.map(|other| (borrower, other, 1 << 40)));
        debts.push((borrower, lender, 1000));
    }
    let (network, step_count) = solve_network(&debts, &[777]);
    assert_eq!(network.nodes[&lender].shortfall_cents, 0);
    assert_clearing_vector(&network);
    assert!(step_count < 2 * debts.len() * MAX_REVISIONS as usize, "{step_count} steps");
}

/// Each of the slow cycles becomes short only through the direct solution of the previous one, and
/// then sends a loss back to the first.
#[test]
fn lender_is_not_short_after_40_direct_solutions_of_one_account() {
    let (mut debts, mut cash_cents) = (vec![(0, 100, 80_000), (100, 101, 40_000)], Vec::new());
    for first in (0..80).step_by(2) {
        debts.extend([(first, first + 1, 1 << 60), (first + 1, first, 1 << 60)]);
        if first > 0 {
            debts.extend([(first - 2, first, 1 << 30), (first, first - 2, 1 << 30)]);
        }
        cash_cents.extend([1000, 0]);
    }
    let (network, _) = solve_network(&debts, &cash_cents);
    assert_eq!(network.nodes[&100].shortfall_cents, 0);
    assert_clearing_vector(&network);
}

#[test]
fn direct_solution_resumes_from_its_encoding_after_every_step() {
    let debts = [(0, 1, 1 << 40), (1, 2, 1 << 40), (2, 0, 1 << 40), (0, 3, 9000), (1, 4, 7000)];
    let (expected, expected_step_count) = solve_network(&debts, &[101]);
    let (mut network, mut step_count) = (create_network(&debts, &[101]), 0);
    let mut has_direct_solution = false;
    while network.advance_solution(RulesVersion::CURRENT) {
        network = borsh::from_slice(&borsh::to_vec(&network).unwrap()).unwrap();
        has_direct_solution |= network.solution.is_some();
        step_count += 1;
    }
    assert!(has_direct_solution);
    assert_eq!(step_count, expected_step_count);
    assert_eq!(borsh::to_vec(&network).unwrap(), borsh::to_vec(&expected).unwrap());
}

#[test]
fn nested_nearly_closed_cycles_reach_a_clearing_vector() {
    let (mut rng, mut solved_count) = (StdRng::seed_from_u64(0), 0);
    for _ in 0..100 {
        let (account_count, mut debts) = (rng.random_range(30..300), Vec::new());
        // Each cycle is within the previous one's accounts, and has another magnitude.
        let mut length = account_count;
        while length >= 2 {
            let cents = u64::MAX >> rng.random_range(0..63);
            let get_debt = |index| (index, (index + 1) % length, cents - rng.random_range(0..2));
            debts.extend((0..length).map(get_debt));
            length = rng.random_range(length / 2..length);
        }
        for _ in 0..rng.random_range(1..6) {
            let cents = 1 << rng.random_range(0..40);
            debts.push((rng.random_range(0..account_count), account_count, cents));
        }
        let mut cash_cents = vec![0; account_count as usize];
        for _ in 0..rng.random_range(0..4) {
            cash_cents[rng.random_range(0..account_count) as usize] = 1 << rng.random_range(0..30);
        }
        let (network, _) = solve_network(&debts, &cash_cents);
        assert_clearing_vector(&network);
        solved_count += usize::from(
            network.nodes.values().any(|node| node.was_short && node.revision_count == 0),
        );
    }
    assert!(solved_count > 50, "only {solved_count} networks need a direct solution");
}
