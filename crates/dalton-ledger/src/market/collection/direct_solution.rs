//! Computes the limit of the revisions for one account and the accounts that its losses reach, in
//! steps that any block can resume. Their number depends on the claims and not on their amounts.
//!
//! The *members* are the accounts reached that have ever been short. Each iteration solves the linear
//! system in which the short members pay all their funds pro rata and the others pay in full, and
//! then classifies the members anew. From the second iteration on payments only fall, so members only
//! become short.
//!
//! Afterwards no member needs a revision until a loss reaches it from an account that is not a member.
//! That account is short for the first time, or the members' losses do not reach it. So a round has
//! finitely many direct solutions.

use std::ops::Bound::{Excluded, Unbounded};

use borsh::{BorshDeserialize, BorshSerialize};

use super::fixed_point::{FixedPoint, get_tolerance, to_fixed_point};
use super::flow_rounding::{Edge, Flows};
use super::linear_system::{LinearSystem, OUTSIDE};
use super::network::Network;
use crate::collections::PersistentMap;

/// `after` is the last key that the phase has visited.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
enum Phase {
    LoadClaims { after: Option<(u32, u32)> },
    AddShares { after: Option<(u32, u32)> },
    SolveTotals,
    AddFlows { after: Option<(u32, u32)> },
    ClassifyMembers { after: Option<u32>, has_changed: bool },
    RoundFlows,
    SetPayments,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Member {
    owed_cents: u128,
    is_short: bool,
    /// A member becomes short at most once, so that the error of fixed point cannot cause a loop.
    has_become_short: bool,
    /// Its cash and receipts in the current iteration, unless it is short.
    funds: FixedPoint,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct DirectSolution {
    phase: Phase,
    members: PersistentMap<u32, Member>,
    unloaded_members: PersistentMap<u32, ()>,
    /// What the members owe, by borrower and lender. [`OUTSIDE`] owes each member its cash and its
    /// receipts from other accounts.
    due_cents: PersistentMap<(u32, u32), u128>,
    system: LinearSystem,
    flows: Flows,
}

fn find_next_key<K: Ord + Copy, V: Clone>(
    map: &PersistentMap<K, V>,
    after: Option<K>,
) -> Option<K> {
    map.find_first_key((after.map_or(Unbounded, Excluded), Unbounded))
}

impl DirectSolution {
    pub fn new(network: &Network, account: u32) -> Self {
        let mut solution = Self {
            phase: Phase::LoadClaims { after: None },
            members: PersistentMap::default(),
            unloaded_members: PersistentMap::default(),
            due_cents: PersistentMap::default(),
            system: LinearSystem::default(),
            flows: Flows::default(),
        };
        solution.add_member(network, account);
        solution
    }

    /// Returns the number of steps that it took, or `None` if `network` has all payments.
    pub fn advance_solution(&mut self, network: &mut Network) -> Option<usize> {
        self.phase = match self.phase {
            Phase::LoadClaims { after } => self.load_next_claim(network, after),
            Phase::AddShares { after } => match find_next_key(&self.due_cents, after) {
                Some(key) => {
                    self.add_share(key);
                    Phase::AddShares { after: Some(key) }
                }
                None => Phase::SolveTotals,
            },
            Phase::SolveTotals if self.system.advance_solution() => Phase::SolveTotals,
            Phase::SolveTotals => Phase::AddFlows { after: None },
            Phase::AddFlows { after } => match find_next_key(&self.due_cents, after) {
                Some(key) => {
                    self.add_flow(key);
                    Phase::AddFlows { after: Some(key) }
                }
                None => Phase::ClassifyMembers { after: None, has_changed: false },
            },
            Phase::ClassifyMembers { after, has_changed } => {
                match find_next_key(&self.members, after) {
                    Some(account) => {
                        let has_changed = self.classify_member(account) || has_changed;
                        Phase::ClassifyMembers { after: Some(account), has_changed }
                    }
                    None if has_changed => {
                        (self.system, self.flows) = Default::default();
                        Phase::AddShares { after: None }
                    }
                    None => Phase::RoundFlows,
                }
            }
            Phase::RoundFlows => match self.flows.advance_rounding() {
                Some(step_count) => return Some(step_count),
                None => Phase::SetPayments,
            },
            Phase::SetPayments => {
                let (key @ (borrower, lender), due_cents) = self.due_cents.pop_first()?;
                if borrower == OUTSIDE {
                    network.restart_revisions(lender);
                } else if self.is_short(borrower) {
                    network.set_loss(key, due_cents - self.flows.get_cents(self.to_edge(key)));
                } else {
                    network.set_loss(key, 0);
                }
                Phase::SetPayments
            }
        };
        Some(1)
    }

    fn add_member(&mut self, network: &Network, account: u32) {
        let node = &network.nodes[&account];
        let (owed_cents, is_short) = (node.owed_cents, node.shortfall_cents > 0);
        self.members.insert(account, Member { owed_cents, is_short, ..Member::default() });
        self.unloaded_members.insert(account, ());
        self.due_cents.insert((OUTSIDE, account), node.get_funds_cents());
    }

    fn load_next_claim(&mut self, network: &Network, after: Option<(u32, u32)>) -> Phase {
        let find_claim = |(borrower, first_lender)| {
            network.claims.find_first_key((borrower, first_lender)..=(borrower, u32::MAX))
        };
        let next = after
            .and_then(|(borrower, lender)| find_claim((borrower, lender + 1)))
            .or_else(|| find_claim((self.unloaded_members.pop_first()?.0, 0)));
        let Some(key @ (_, lender)) = next else { return Phase::AddShares { after: None } };
        let (claim, node) = (&network.claims[&key], &network.nodes[&lender]);
        if claim.due_cents > 0 {
            self.due_cents.insert(key, claim.due_cents);
            if node.was_short && !node.is_postponed {
                if !self.members.contains_key(&lender) {
                    self.add_member(network, lender);
                }
                self.due_cents[&(OUTSIDE, lender)] -= claim.due_cents - claim.loss_cents;
            }
        }
        Phase::LoadClaims { after: next }
    }

    fn add_share(&mut self, key @ (borrower, lender): (u32, u32)) {
        let due = to_fixed_point(self.due_cents[&key]);
        let lender = if self.is_short(lender) { lender } else { OUTSIDE };
        if self.is_short(borrower) {
            self.system.add_share(borrower, lender, due / self.members[&borrower].owed_cents);
        } else if lender != OUTSIDE {
            self.system.add_share(OUTSIDE, lender, due);
        }
    }

    fn add_flow(&mut self, key @ (borrower, lender): (u32, u32)) {
        let due_cents = self.due_cents[&key];
        let mut flow = to_fixed_point(due_cents);
        if self.is_short(borrower) {
            flow = self.system.get_total(borrower) * due_cents / self.members[&borrower].owed_cents;
            self.flows.add_flow(self.to_edge(key), &flow);
            if !self.is_short(lender) {
                self.flows.add_flow(Edge::Receipts { lender }, &flow);
            }
        }
        if let Some(member) = self.members.get_mut(&lender).filter(|member| !member.is_short) {
            member.funds.0 += flow;
        }
    }

    /// Returns whether `is_short` has changed.
    fn classify_member(&mut self, account: u32) -> bool {
        let member = &mut self.members[&account];
        let (owed, was_short) = (to_fixed_point(member.owed_cents), member.is_short);
        if was_short {
            let total = self.system.get_total(account);
            self.flows.add_flow(Edge::Total { account }, total);
            member.is_short = *total <= owed;
        } else {
            let funds = std::mem::take(&mut member.funds).0;
            member.is_short = funds + get_tolerance() < owed && !member.has_become_short;
            member.has_become_short |= member.is_short;
        }
        member.is_short != was_short
    }

    fn is_short(&self, account: u32) -> bool {
        self.members.get(&account).is_some_and(|member| member.is_short)
    }

    fn to_edge(&self, (borrower, lender): (u32, u32)) -> Edge {
        match self.is_short(lender) {
            true => Edge::InnerPayment { borrower, lender },
            false => Edge::OuterPayment { borrower, lender },
        }
    }
}
