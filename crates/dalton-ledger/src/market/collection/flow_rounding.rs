//! Rounds each payment up or down to whole cents, and keeps the net flow of every account.
//!
//! Net flows are whole, so the fractional edges form cycles. Each cycle is shifted by the least
//! amount that makes one of its edges whole.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use num_bigint::BigUint;

use super::fixed_point::{FRACTION_BITS, FixedPoint, get_tolerance, to_fixed_point};
use super::linear_system::OUTSIDE;
use crate::collections::PersistentMap;

/// An account is two vertices, so that its total is an edge and is rounded by under one cent too.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum Vertex {
    Lender(u32),
    Borrower(u32),
}

/// The edges that leave the short accounts come first, which keeps the cycles short.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum Edge {
    /// The sum of the outer payments to one lender.
    Receipts {
        lender: u32,
    },
    /// To a lender that is not short.
    OuterPayment {
        borrower: u32,
        lender: u32,
    },
    /// The sum of a short account's payments.
    Total {
        account: u32,
    },
    InnerPayment {
        borrower: u32,
        lender: u32,
    },
}

impl Edge {
    /// Returns the tail and the head.
    fn get_vertices(self) -> [Vertex; 2] {
        use Vertex::{Borrower, Lender};
        match self {
            Self::Receipts { lender } => [Lender(lender), Borrower(OUTSIDE)],
            Self::Total { account } => [Lender(account), Borrower(account)],
            Self::OuterPayment { borrower, lender } | Self::InnerPayment { borrower, lender } => {
                [Borrower(borrower), Lender(lender)]
            }
        }
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Flows {
    amounts: PersistentMap<Edge, FixedPoint>,
    fractional_edges: PersistentMap<Edge, ()>,
    /// The fractional edges by each of their vertices.
    incidences: PersistentMap<(Vertex, Edge), ()>,
}

fn get_fraction(amount: &BigUint) -> BigUint {
    amount & (to_fixed_point(1) - 1u8)
}

impl Flows {
    pub fn add_flow(&mut self, edge: Edge, amount: &BigUint) {
        self.change_flow(edge, |flow| *flow += amount);
    }

    /// The rounding must be complete.
    pub fn get_cents(&self, edge: Edge) -> u128 {
        let cents = (&self.amounts[&edge].0 + to_fixed_point(1) / 2u8) >> FRACTION_BITS;
        cents.try_into().expect("no payment exceeds what is due")
    }

    /// Shifts one cycle. Returns the number of edges that it visited, or `None` if all are whole.
    ///
    /// A path has at most four edges per auctioneer, because every loan has one as a party.
    pub fn advance_rounding(&mut self) -> Option<usize> {
        let (cycle, visit_count) = self.find_cycle(self.fractional_edges.get_min()?.0);
        let list_shifts = |&(edge, is_forward): &(Edge, bool)| {
            let fraction = get_fraction(&self.amounts[&edge].0);
            [(to_fixed_point(1) - &fraction, is_forward), (fraction, !is_forward)]
        };
        let (shift, raises_forward_edges) = cycle.iter().flat_map(list_shifts).min()?;
        for (edge, is_forward) in cycle {
            match is_forward == raises_forward_edges {
                true => self.add_flow(edge, &shift),
                false => self.change_flow(edge, |flow| *flow -= &shift),
            }
        }
        Some(visit_count)
    }

    fn change_flow(&mut self, edge: Edge, change_amount: impl FnOnce(&mut BigUint)) {
        let amount = &mut self.amounts.entry(edge).or_default().0;
        change_amount(amount);
        let incidences = edge.get_vertices().map(|vertex| (vertex, edge));
        if (get_tolerance()..to_fixed_point(1) - get_tolerance()).contains(&get_fraction(amount)) {
            if self.fractional_edges.insert(edge, ()).is_none() {
                self.incidences.extend(incidences.map(|key| (key, ())));
            }
        } else if self.fractional_edges.remove(&edge).is_some() {
            for key in incidences {
                self.incidences.remove(&key);
            }
        }
    }

    /// Follows fractional edges from `edge`. Returns the first cycle, with whether each edge is
    /// traversed from tail to head, and the length of the path. An edge without a successor is
    /// fractional only by the error of fixed point, and is returned alone.
    fn find_cycle(&self, mut edge: Edge) -> (Vec<(Edge, bool)>, usize) {
        let [mut vertex, _] = edge.get_vertices();
        let (mut path, mut path_indexes) = (Vec::new(), BTreeMap::new());
        loop {
            let [tail, head] = edge.get_vertices();
            path_indexes.insert(vertex, path.len());
            path.push((edge, tail == vertex));
            let length = path.len();
            vertex = if tail == vertex { head } else { tail };
            if let Some(&start) = path_indexes.get(&vertex) {
                return (path.split_off(start), length);
            }
            let later = self.incidences.range((vertex, Edge::Receipts { lender: 0 })..);
            let mut incident = later.map(|(key, _)| *key).take_while(|key| key.0 == vertex);
            match incident.find(|key| key.1 != edge) {
                Some((_, next_edge)) => edge = next_edge,
                None => return (path.split_off(length - 1), length),
            }
        }
    }
}
