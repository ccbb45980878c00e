//! Finds the greatest payments that a network of debts allows: the clearing vector of the
//! Eisenberg-Noe model, in whole cents.
//!
//! Every account starts as paying in full. One whose cash and receipts do not cover that is
//! *revised*: its shortfall is shared among its lenders, which reduces their receipts. Shortfalls and
//! losses only grow, so an account that was short once is short with the final receipts too, and a
//! cycle of debts needs no cash. Accounts and lenders are visited by account index, so nothing
//! depends on the ids or the order of loans.
//!
//! In a cycle of short accounts that owe little outside of it, a revision can add as little as one
//! cent. A [`DirectSolution`] then computes the limit of the revisions, and replaces their rounding.
//!
//! Invariant, once no account needs a revision: `cash + receipts >= owed - shortfall` for each.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::RulesVersion;
use num_bigint::BigUint;

use super::direct_solution::DirectSolution;
use crate::collections::PersistentMap;

/// An account that needs more revisions than this starts a direct solution.
const MAX_REVISIONS: u32 = 256;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Node {
    pub owed_cents: u128,
    /// The part of `owed_cents` that is not arrears.
    pub maturing_cents: u128,
    /// What the round has taken from the balance.
    pub cash_cents: u64,
    /// Whether a shortfall postpones the account's payments.
    pub can_wait: bool,
    pub is_postponed: bool,
    receipt_cents: u128,
    pub shortfall_cents: u128,
    /// Whether the account has had a revision, even if a direct solution has undone its shortfall.
    pub was_short: bool,
    /// Since the last direct solution that included the account.
    revision_count: u32,
}

impl Node {
    pub fn get_funds_cents(&self) -> u128 {
        u128::from(self.cash_cents) + self.receipt_cents
    }

    /// Returns whether the account waits even if it can pay in full. What it waits for may pay its
    /// arrears at an earlier time, at which its lenders need the money.
    fn waits_without_shortfall(&self, rules_version: RulesVersion) -> bool {
        rules_version >= RulesVersion::V3 && self.can_wait && self.owed_cents > self.maturing_cents
    }

    /// Returns what is left of the cash and the receipts after the payments.
    pub fn get_payout_cents(&self) -> u64 {
        let payout_cents = self.get_funds_cents() - (self.owed_cents - self.shortfall_cents);
        payout_cents.try_into().expect("the payouts sum to the cash, which is within the supply")
    }
}

/// All that one borrower owes one lender.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Claim {
    pub due_cents: u128,
    pub loss_cents: u128,
    /// The part of `due_cents` whose loans have had their share of the loss.
    allocated_cents: u128,
}

/// The progress of one revision through the borrower's lenders.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Revision {
    borrower: u32,
    next_lender: u32,
    /// Sums over the claims before `next_lender`.
    due_cents: u128,
    loss_cents: u128,
    /// The part of the shortfall that is in no claim's loss yet.
    unassigned_cents: u128,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Network {
    pub nodes: PersistentMap<u32, Node>,
    /// By borrower and lender.
    pub claims: PersistentMap<(u32, u32), Claim>,
    /// The accounts that may need a revision. They are visited cyclically, from `next_account` on.
    unchecked_accounts: PersistentMap<u32, ()>,
    next_account: u32,
    /// The steps that remain to be charged for the last advance of `solution`.
    uncharged_step_count: u32,
    solution: Option<Box<DirectSolution>>,
    revision: Option<Revision>,
}

/// Returns `floor(amount * part / total)`, for `amount <= total` and `part <= total`.
fn prorate_amount(amount: u128, part: u128, total: u128) -> u128 {
    match amount.checked_mul(part) {
        Some(product) => product.checked_div(total).unwrap_or(0),
        None => (BigUint::from(amount) * part / total).try_into().expect("it is at most `amount`"),
    }
}

impl Network {
    pub fn add_debt(&mut self, borrower: u32, lender: u32, due_cents: u64, is_maturing: bool) {
        let due_cents = u128::from(due_cents);
        self.claims.entry((borrower, lender)).or_default().due_cents += due_cents;
        self.nodes.entry(lender).or_default().receipt_cents += due_cents;
        let node = self.nodes.entry(borrower).or_default();
        node.owed_cents += due_cents;
        node.maturing_cents += if is_maturing { due_cents } else { 0 };
    }

    /// Must be called for every account, after its last debt is added.
    pub fn fund_account(&mut self, account: u32, cash_cents: u64, can_wait: bool) {
        let node = self.nodes.entry(account).or_default();
        (node.cash_cents, node.can_wait) = (cash_cents, can_wait);
        if u128::from(cash_cents) < node.owed_cents {
            self.unchecked_accounts.insert(account, ());
        }
    }

    /// Replaces [`Self::fund_account`] for an account that owes something and pays nothing, whatever
    /// it receives.
    pub fn postpone_account(&mut self, account: u32) {
        self.fund_account(account, 0, true);
        self.nodes[&account].is_postponed = true;
    }

    /// Takes one step. Returns `false` if the payments are final.
    pub fn advance_solution(&mut self, rules_version: RulesVersion) -> bool {
        if self.uncharged_step_count > 0 {
            self.uncharged_step_count -= 1;
            return true;
        }
        if let Some(mut solution) = self.solution.take()
            && let Some(step_count) = solution.advance_solution(self)
        {
            (self.solution, self.uncharged_step_count) = (Some(solution), step_count as u32 - 1);
            return true;
        }
        if let Some(revision) = self.revision.take()
            && self.revise_next_claim(revision, rules_version)
        {
            return true;
        }
        let later = self.unchecked_accounts.range(self.next_account..).map(|(account, _)| account);
        let next = later.chain(self.unchecked_accounts.keys()).next().copied();
        next.map(|account| self.check_account(account, rules_version)).is_some()
    }

    fn check_account(&mut self, account: u32, rules_version: RulesVersion) {
        self.unchecked_accounts.remove(&account);
        self.next_account = account + 1;
        let mut node = self.nodes[&account];
        let uncovered_cents = node.owed_cents - u128::from(node.cash_cents);
        let missing_cents = uncovered_cents.saturating_sub(node.receipt_cents);
        let starts_postponement = match node.is_postponed {
            true => node.shortfall_cents < node.owed_cents,
            false => {
                (missing_cents > 0 && node.can_wait) || node.waits_without_shortfall(rules_version)
            }
        };
        let shortfall_cents = if starts_postponement {
            node.is_postponed = true;
            node.owed_cents
        } else if missing_cents > node.shortfall_cents {
            if node.revision_count == MAX_REVISIONS {
                self.solution = Some(Box::new(DirectSolution::new(self, account)));
                return;
            }
            (node.revision_count, node.was_short) = (node.revision_count + 1, true);
            missing_cents
        } else {
            return;
        };
        let unassigned_cents = shortfall_cents - node.shortfall_cents;
        self.nodes.insert(account, Node { shortfall_cents, ..node });
        self.revision =
            Some(Revision { borrower: account, unassigned_cents, ..Revision::default() });
    }

    pub fn restart_revisions(&mut self, account: u32) {
        self.nodes[&account].revision_count = 0;
        self.unchecked_accounts.insert(account, ());
    }

    /// Unlike a revision, this can reduce the loss.
    pub fn set_loss(&mut self, key @ (borrower, lender): (u32, u32), loss_cents: u128) {
        let previous_cents = std::mem::replace(&mut self.claims[&key].loss_cents, loss_cents);
        let debtor = &mut self.nodes[&borrower];
        debtor.shortfall_cents = debtor.shortfall_cents + loss_cents - previous_cents;
        let creditor = &mut self.nodes[&lender];
        creditor.receipt_cents = creditor.receipt_cents + previous_cents - loss_cents;
        if u128::from(creditor.cash_cents) < creditor.owed_cents {
            self.unchecked_accounts.insert(lender, ());
        }
    }

    /// The lenders up to this one together lose their share of the shortfall, rounded down, except
    /// that rounding never reduces a loss. Returns `false` if no lender is left.
    fn revise_next_claim(&mut self, mut revision: Revision, rules_version: RulesVersion) -> bool {
        let borrower = revision.borrower;
        let next =
            self.claims.range((borrower, revision.next_lender)..=(borrower, u32::MAX)).next();
        let Some((&(_, lender), _)) = next else { return false };
        let (debtor, claim) = (self.nodes[&borrower], &mut self.claims[&(borrower, lender)]);
        revision.due_cents += claim.due_cents;
        let target_cents =
            prorate_amount(debtor.shortfall_cents, revision.due_cents, debtor.owed_cents);
        let added_cents = target_cents
            .saturating_sub(revision.loss_cents + claim.loss_cents)
            .min(revision.unassigned_cents);
        claim.loss_cents += added_cents;
        revision.loss_cents += claim.loss_cents;
        revision.unassigned_cents -= added_cents;
        self.revision = Some(Revision { next_lender: lender + 1, ..revision });
        if added_cents > 0 || debtor.is_postponed {
            let creditor = &mut self.nodes[&lender];
            creditor.receipt_cents -= added_cents;
            creditor.can_wait |= debtor.is_postponed;
            if u128::from(creditor.cash_cents) < creditor.owed_cents
                || creditor.waits_without_shortfall(rules_version)
            {
                self.unchecked_accounts.insert(lender, ());
            }
        }
        true
    }

    /// Returns what one loan of `due_cents` is paid, or `None` if its borrower is postponed. Must be
    /// called once per loan, after the payments are final.
    pub fn allocate_payment(&mut self, borrower: u32, lender: u32, due_cents: u64) -> Option<u64> {
        let mut loss_cents = 0;
        if due_cents > 0 {
            let claim = &mut self.claims[&(borrower, lender)];
            let get_loss_cents = |claim: &Claim| {
                prorate_amount(claim.loss_cents, claim.allocated_cents, claim.due_cents)
            };
            let earlier_cents = get_loss_cents(claim);
            claim.allocated_cents += u128::from(due_cents);
            loss_cents = (get_loss_cents(claim) - earlier_cents) as u64;
            if claim.allocated_cents == claim.due_cents {
                self.claims.remove(&(borrower, lender));
            }
        }
        (!self.nodes[&borrower].is_postponed).then(|| due_cents - loss_cents)
    }
}

#[cfg(test)]
mod tests;
