//! Computes directly what short accounts pay if each pays all its funds pro rata. The cost depends
//! on the number of claims and not on their amounts.
//!
//! Gaussian elimination solves `payment = funds + receipts` in fixed point. Each pivot is a sum and
//! not a difference (the Grassmann-Taksar-Heyman form), so a nearly closed cycle loses no precision.
//! The payments are then rounded as one flow, so that every account still balances.

use std::collections::{BTreeMap, BTreeSet};

use num_bigint::BigUint;

/// The limit on the operations of one solution, all of which run in one block.
pub(super) const MAX_OPERATIONS: usize = 1 << 17;
const FRACTION_BITS: usize = 192;
/// A flow within `2^TOLERANCE_BITS` units of fixed point of a whole cent counts as whole.
const TOLERANCE_BITS: usize = 128;
/// Stands for all accounts outside the system: the source of its funds and the sink of its payments.
const OUTSIDE: u32 = u32::MAX;

/// A short account.
#[derive(Default)]
pub(super) struct Member {
    /// Its cash, and its receipts from accounts that are not members.
    pub funds_cents: u128,
    pub owed_cents: u128,
    /// By lender. No value is 0.
    pub due_cents: BTreeMap<u32, u128>,
}

#[derive(Default)]
pub(super) struct OperationCounter(pub usize);

impl OperationCounter {
    /// Returns `None` beyond [`MAX_OPERATIONS`].
    pub fn add_operations(&mut self, count: usize) -> Option<()> {
        self.0 += count;
        (self.0 <= MAX_OPERATIONS).then_some(())
    }
}

/// An account is two vertices, so that its total is an edge and is rounded by under one cent too.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Vertex {
    Lender(u32),
    Borrower(u32),
}

struct Edge {
    tail: Vertex,
    head: Vertex,
    flow: BigUint,
}

fn to_fixed_point(value: u128) -> BigUint {
    BigUint::from(value) << FRACTION_BITS
}

/// Returns the payments in cents, by borrower and lender. A member that pays in full has none.
pub(super) fn solve_payments(
    mut members: BTreeMap<u32, Member>,
    counter: &mut OperationCounter,
) -> Option<BTreeMap<(u32, u32), u128>> {
    let totals = loop {
        let totals = solve_totals(&members, counter)?;
        // Such an account was short only through the rounding of earlier revisions.
        let is_covered = |account: &u32, member: &mut Member| {
            totals[account] > to_fixed_point(member.owed_cents)
        };
        let covered: Vec<_> = members.extract_if(.., is_covered).collect();
        if covered.is_empty() {
            break totals;
        }
        for (lender, due_cents) in covered.into_iter().flat_map(|(_, member)| member.due_cents) {
            members.entry(lender).and_modify(|member| member.funds_cents += due_cents);
        }
    };
    let mut edges = list_edges(&members, &totals);
    round_flows(&mut edges, counter)?;
    let get_payment = |Edge { tail, head, flow }| match (tail, head) {
        (Vertex::Borrower(borrower), Vertex::Lender(lender)) => {
            let cents = ((flow + to_fixed_point(1) / 2u8) >> FRACTION_BITS)
                .try_into()
                .expect("it is at most `due_cents`");
            Some(((borrower, lender), cents))
        }
        _ => None,
    };
    Some(edges.into_iter().filter_map(get_payment).collect())
}

/// Returns each member's total payment in fixed point, without limiting it to `owed_cents`.
fn solve_totals(
    members: &BTreeMap<u32, Member>,
    counter: &mut OperationCounter,
) -> Option<BTreeMap<u32, BigUint>> {
    // `rows[borrower][lender]` is the lender's share of the borrower's total. That of `OUTSIDE` is 1.
    let mut rows = BTreeMap::<u32, BTreeMap<u32, BigUint>>::new();
    let mut borrowers = BTreeMap::<u32, BTreeSet<u32>>::new();
    for (&account, member) in members {
        counter.add_operations(member.due_cents.len())?;
        rows.entry(OUTSIDE).or_default().insert(account, to_fixed_point(member.funds_cents));
        borrowers.entry(account).or_default().insert(OUTSIDE);
        for (&lender, &due_cents) in &member.due_cents {
            let lender = if members.contains_key(&lender) { lender } else { OUTSIDE };
            *rows.entry(account).or_default().entry(lender).or_default() +=
                to_fixed_point(due_cents) / member.owed_cents;
            borrowers.entry(lender).or_default().insert(account);
        }
    }
    // Every loan has an auctioneer as one party. Eliminating those last keeps the rows sparse.
    let mut order = Vec::from_iter(members.keys().copied());
    order.sort_by_cached_key(|account| rows[account].len() * borrowers[account].len());
    let mut equations = Vec::new();
    for account in order {
        let mut row = rows.remove(&account).expect("each member has a row");
        row.remove(&account);
        let pivot = row.values().sum::<BigUint>().max(1u8.into());
        let mut column = Vec::new();
        for borrower in borrowers.remove(&account).unwrap_or_default() {
            let Some(other_row) = rows.get_mut(&borrower) else { continue };
            counter.add_operations(row.len())?;
            let weight = other_row.remove(&account).unwrap_or_default();
            for (&lender, share) in &row {
                *other_row.entry(lender).or_default() += &weight * share / &pivot;
                borrowers.entry(lender).or_default().insert(borrower);
            }
            column.push((borrower, weight));
        }
        equations.push((account, pivot, column));
    }
    let mut totals = BTreeMap::from([(OUTSIDE, to_fixed_point(1))]);
    for (account, pivot, column) in equations.into_iter().rev() {
        let terms = column.into_iter().map(|(borrower, weight)| weight * &totals[&borrower]);
        totals.insert(account, terms.sum::<BigUint>() / pivot);
    }
    Some(totals)
}

/// The edges that leave the system come first, which keeps the cycles of [`round_flows`] short.
fn list_edges(members: &BTreeMap<u32, Member>, totals: &BTreeMap<u32, BigUint>) -> Vec<Edge> {
    use Vertex::{Borrower, Lender};
    let (mut outer_edges, mut inner_edges) = (Vec::new(), Vec::new());
    let mut receipts = BTreeMap::<u32, BigUint>::new();
    for (&account, member) in members {
        let total = &totals[&account];
        inner_edges.push(Edge {
            tail: Lender(account),
            head: Borrower(account),
            flow: total.clone(),
        });
        for (&lender, &due_cents) in &member.due_cents {
            let flow = total * due_cents / member.owed_cents;
            let edge = Edge { tail: Borrower(account), head: Lender(lender), flow };
            if members.contains_key(&lender) {
                inner_edges.push(edge);
            } else {
                *receipts.entry(lender).or_default() += &edge.flow;
                outer_edges.push(edge);
            }
        }
    }
    let create_edge = |(lender, flow)| Edge { tail: Lender(lender), head: Borrower(OUTSIDE), flow };
    receipts.into_iter().map(create_edge).chain(outer_edges).chain(inner_edges).collect()
}

/// Rounds each flow up or down to whole cents, and keeps the net flow of every vertex.
///
/// Net flows are whole, so the fractional edges form cycles. Each cycle is shifted by the least
/// amount that makes one of its edges whole.
fn round_flows(edges: &mut [Edge], counter: &mut OperationCounter) -> Option<()> {
    let (one, mask) = (to_fixed_point(1), to_fixed_point(1) - 1u8);
    let tolerance = BigUint::from(1u8) << TOLERANCE_BITS;
    let fractions = tolerance.clone()..&one - tolerance;
    let is_fractional = |edge: &Edge| fractions.contains(&(&edge.flow & &mask));
    let fractional_edges = edges.iter().enumerate().filter(|(_, edge)| is_fractional(edge));
    let mut incidences: BTreeSet<_> = fractional_edges
        .flat_map(|(index, edge)| [(edge.tail, index), (edge.head, index)])
        .collect();
    for first_index in 0..edges.len() {
        while is_fractional(&edges[first_index]) {
            let cycle = find_cycle(edges, &incidences, first_index, counter)?;
            let list_shifts = |&(index, is_forward): &(usize, bool)| {
                let fraction = &edges[index].flow & &mask;
                [(&one - &fraction, is_forward), (fraction, !is_forward)]
            };
            let shifts = cycle.iter().flat_map(list_shifts);
            let (amount, raises_forward_edges) = shifts.min().expect("a cycle has an edge");
            for (index, is_forward) in cycle {
                let edge = &mut edges[index];
                match is_forward == raises_forward_edges {
                    true => edge.flow += &amount,
                    false => edge.flow -= &amount,
                }
                if !is_fractional(edge) {
                    incidences.remove(&(edge.tail, index));
                    incidences.remove(&(edge.head, index));
                }
            }
        }
    }
    Some(())
}

/// Follows fractional edges from `first_index`, and returns the first cycle: each edge's index, and
/// whether it is traversed from tail to head. An edge without a successor is fractional only by the
/// error of fixed point, and is returned alone.
fn find_cycle(
    edges: &[Edge],
    incidences: &BTreeSet<(Vertex, usize)>,
    first_index: usize,
    counter: &mut OperationCounter,
) -> Option<Vec<(usize, bool)>> {
    let (mut vertex, mut index) = (edges[first_index].tail, first_index);
    let (mut path, mut path_indexes) = (Vec::new(), BTreeMap::new());
    loop {
        counter.add_operations(1)?;
        let is_forward = edges[index].tail == vertex;
        path_indexes.insert(vertex, path.len());
        path.push((index, is_forward));
        vertex = if is_forward { edges[index].head } else { edges[index].tail };
        if let Some(&start) = path_indexes.get(&vertex) {
            return Some(path.split_off(start));
        }
        let mut incident = incidences.range((vertex, 0)..=(vertex, usize::MAX));
        match incident.find(|&&(_, other)| other != index) {
            Some(&(_, next_index)) => index = next_index,
            None => return Some(vec![(index, is_forward)]),
        }
    }
}
