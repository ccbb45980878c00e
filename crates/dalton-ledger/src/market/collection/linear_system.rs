//! Solves `total payment = funds + receipts` for a set of accounts, one coefficient per step.
//!
//! The method is Gaussian elimination in fixed point. Each pivot is a sum and not a difference (the
//! Grassmann-Taksar-Heyman form), so a nearly closed cycle loses no precision.

use borsh::{BorshDeserialize, BorshSerialize};
use num_bigint::BigUint;

use super::fixed_point::{FixedPoint, to_fixed_point};
use crate::collections::PersistentMap;

/// Stands for all accounts outside the system: the source of its funds and the sink of its payments.
/// Its total payment is 1.
pub(super) const OUTSIDE: u32 = u32::MAX;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct LinearSystem {
    /// By borrower and lender, the lender's share of the borrower's total.
    shares: PersistentMap<(u32, u32), FixedPoint>,
    /// The keys of `shares`, by lender and borrower.
    columns: PersistentMap<(u32, u32), ()>,
    /// The initial lengths of the row and the column of each account that is not in `order` yet.
    lengths: PersistentMap<u32, [u64; 2]>,
    /// By the product of those lengths. Every loan has an auctioneer as one party, and eliminating
    /// those last keeps the rows sparse.
    order: PersistentMap<(u64, u32), ()>,
    elimination: Option<Elimination>,
    /// In the order of elimination.
    equations: PersistentMap<u32, Equation>,
    totals: PersistentMap<u32, FixedPoint>,
}

/// The account's total, times `pivot`, is the weighted sum of its borrowers' totals.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Equation {
    account: u32,
    pivot: FixedPoint,
    /// By borrower.
    weights: PersistentMap<u32, FixedPoint>,
}

/// The progress of one account's elimination.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Elimination {
    equation: Equation,
    /// The account's shares, by lender.
    row: PersistentMap<u32, FixedPoint>,
    /// The next lender in `row` to add to the row of the last borrower in `equation`.
    next_lender: Option<u32>,
}

impl LinearSystem {
    /// Must not be called after [`Self::advance_solution`].
    pub fn add_share(&mut self, borrower: u32, lender: u32, share: BigUint) {
        if self.increase_share(borrower, lender, share) {
            for (index, account) in [borrower, lender].into_iter().enumerate() {
                if account != OUTSIDE {
                    self.lengths.entry(account).or_default()[index] += 1;
                }
            }
        }
    }

    /// The solution must be complete. The total can exceed what the account owes.
    pub fn get_total(&self, account: u32) -> &BigUint {
        &self.totals[&account].0
    }

    /// Takes one step. Returns `false` if none was left.
    pub fn advance_solution(&mut self) -> bool {
        if let Some((account, [row_length, column_length])) = self.lengths.pop_first() {
            self.order.insert((row_length * column_length, account), ());
        } else if let Some(elimination) = self.elimination.take() {
            self.advance_elimination(elimination);
        } else if let Some(((_, account), ())) = self.order.pop_first() {
            self.take_share(account, account);
            let equation = Equation { account, ..Equation::default() };
            self.elimination = Some(Elimination { equation, ..Elimination::default() });
        } else {
            return self.advance_substitution();
        }
        true
    }

    fn advance_elimination(&mut self, mut elimination: Elimination) {
        let Elimination { equation: Equation { account, pivot, weights }, row, next_lender } =
            &mut elimination;
        let keys = (*account, 0)..=(*account, OUTSIDE);
        if let Some((&lender, share)) = next_lender.and_then(|first| row.range(first..).next()) {
            let (borrower, weight) = weights.get_max().expect("`next_lender` follows a weight");
            self.increase_share(*borrower, lender, divide_by_pivot(&weight.0 * &share.0, pivot));
            *next_lender = lender.checked_add(1);
        } else if let Some((_, lender)) = self.shares.find_first_key(keys.clone()) {
            let share = self.take_share(*account, lender);
            pivot.0 += &share.0;
            row.insert(lender, share);
        } else if let Some((_, borrower)) = self.columns.find_first_key(keys) {
            weights.insert(borrower, self.take_share(borrower, *account));
            *next_lender = Some(0);
        } else {
            let index = self.equations.len() as u32;
            self.equations.insert(index, elimination.equation);
            return;
        }
        self.elimination = Some(elimination);
    }

    fn advance_substitution(&mut self) -> bool {
        let Some(index) = (self.equations.len() as u32).checked_sub(1) else { return false };
        let Equation { account, pivot, weights } = &mut self.equations[&index];
        if let Some((borrower, weight)) = weights.pop_first() {
            let term = match borrower {
                OUTSIDE => weight.0 * to_fixed_point(1),
                _ => weight.0 * &self.totals[&borrower].0,
            };
            self.totals.entry(*account).or_default().0 += term;
        } else {
            let total = &mut self.totals.entry(*account).or_default().0;
            *total = divide_by_pivot(std::mem::take(total), pivot);
            self.equations.remove(&index);
        }
        true
    }

    /// Returns whether the share is new.
    fn increase_share(&mut self, borrower: u32, lender: u32, share: BigUint) -> bool {
        let previous_count = self.shares.len();
        self.shares.entry((borrower, lender)).or_default().0 += share;
        self.shares.len() > previous_count && self.columns.insert((lender, borrower), ()).is_none()
    }

    fn take_share(&mut self, borrower: u32, lender: u32) -> FixedPoint {
        self.columns.remove(&(lender, borrower));
        self.shares.remove(&(borrower, lender)).unwrap_or_default()
    }
}

/// A pivot of 0 counts as one unit.
fn divide_by_pivot(value: BigUint, pivot: &FixedPoint) -> BigUint {
    if pivot.0 == BigUint::ZERO { value } else { value / &pivot.0 }
}
