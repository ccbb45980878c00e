//! The funds of lending bidders, from a cutoff until the settlement.
//!
//! A bidder has one hold for all its queued auctions, which draw on it in queue order. An auction
//! may use the funds that the bidder had at its cutoff, less what earlier auctions have taken since.
//!
//! Invariant, for each queued auction: `held_cents` is at least the lesser of those funds and the sum
//! of the exposures up to that auction. An award exceeds neither the funds nor the auction's
//! exposure, so the hold always covers the award of the first auction in the queue.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::balances::Balances;
use crate::collections::PersistentMap;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Hold {
    held_cents: u64,
    claim_count: u32,
    /// The sum over the claims.
    exposure_cents: u128,
    /// All that auctions have taken since the hold was created.
    paid_cents: u128,
}

/// One auction's claim on a hold.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct FundsClaim {
    /// The most that the auction can award the bidder.
    exposure_cents: u64,
    /// The bidder's funds plus `paid_cents`, both at the cutoff.
    ceiling_cents: u128,
}

pub(super) struct ClaimRequest {
    pub exposure_cents: u64,
    /// The part of the funds that overdue loans need.
    pub reserved_cents: u64,
    /// The net receipts since the cutoff, which are not part of the funds.
    pub later_cents: i128,
    /// If so, only the hold leaves out `reserved_cents`, and the caller corrects the claim's funds.
    pub is_provisional: bool,
    /// Whether a later auction may already have a claim, whose part of the hold must stay.
    pub may_precede_claims: bool,
}

impl FundsClaim {
    pub fn add_funds(self, cents: i128) -> Self {
        Self { ceiling_cents: self.ceiling_cents.saturating_add_signed(cents), ..self }
    }
}

/// Returns the least hold that keeps the invariant for `claims`, each with its funds, in queue order.
pub(super) fn compute_required_cents(claims: impl Iterator<Item = (FundsClaim, u64)>) -> u64 {
    let mut exposure_cents = 0_u64;
    let required_cents = claims.map(|(claim, funds_cents)| {
        exposure_cents = exposure_cents.saturating_add(claim.exposure_cents);
        funds_cents.min(exposure_cents)
    });
    required_cents.max().unwrap_or(0)
}

/// By account index.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Holds(PersistentMap<u32, Hold>);

impl Holds {
    pub fn get_held_cents(&self, account: u32) -> u64 {
        self.0.get(&account).map_or(0, |hold| hold.held_cents)
    }

    pub fn sum_held_cents(&self) -> u128 {
        self.0.values().map(|hold| u128::from(hold.held_cents)).sum()
    }

    pub fn has_claim(&self, account: u32) -> bool {
        self.0.contains_key(&account)
    }

    pub fn add_claim(
        &mut self,
        account: u32,
        request: ClaimRequest,
        balances: &mut Balances<'_>,
    ) -> FundsClaim {
        let ClaimRequest {
            mut exposure_cents,
            reserved_cents,
            later_cents,
            is_provisional,
            may_precede_claims,
        } = request;
        let (hold, balance_cents) =
            (self.0.entry(account).or_default(), balances.get_balance_mut(account));
        let total_cents = hold.held_cents + *balance_cents;
        let cutoff_cents = (i128::from(total_cents) - later_cents).clamp(0, u64::MAX.into()) as u64;
        let funds_cents = cutoff_cents.saturating_sub(reserved_cents);
        if reserved_cents > 0 && !is_provisional {
            exposure_cents = exposure_cents.min(funds_cents);
        }
        if may_precede_claims && hold.claim_count > 0 {
            hold.held_cents = hold.held_cents.saturating_add(exposure_cents.min(funds_cents));
        }
        hold.claim_count += 1;
        hold.exposure_cents += u128::from(exposure_cents);
        let required_cents = hold.exposure_cents.min(funds_cents.into()) as u64;
        hold.held_cents = hold.held_cents.max(required_cents).min(total_cents);
        *balance_cents = total_cents - hold.held_cents;
        let claimed_cents = if is_provisional { cutoff_cents } else { funds_cents };
        FundsClaim { exposure_cents, ceiling_cents: hold.paid_cents + u128::from(claimed_cents) }
    }

    /// Holds `required_cents`, as far as the hold and the balance have them.
    pub fn set_held_cents(
        &mut self,
        account: u32,
        required_cents: u64,
        balances: &mut Balances<'_>,
    ) {
        let (hold, balance_cents) = (&mut self.0[&account], balances.get_balance_mut(account));
        let total_cents = hold.held_cents + *balance_cents;
        hold.held_cents = required_cents.min(total_cents);
        *balance_cents = total_cents - hold.held_cents;
    }

    /// Reduces the `funds_cents` of the first claim if they allow an award above the hold.
    /// That takes a loan of rules version 1, which is collected from reserved funds too.
    pub fn limit_to_hold(&self, account: u32, claim: FundsClaim, funds_cents: u64) -> u64 {
        let held_cents = self.get_held_cents(account);
        if held_cents < claim.exposure_cents { funds_cents.min(held_cents) } else { funds_cents }
    }

    /// Returns the funds that the auction of `claim` may use.
    pub fn get_funds_cents(&self, account: u32, claim: FundsClaim) -> u64 {
        claim.ceiling_cents.saturating_sub(self.0[&account].paid_cents) as u64
    }

    /// Reduces the hold to the greatest funds of `claims`, which must be all of the account's.
    pub fn release_excess(
        &mut self,
        account: u32,
        claims: impl Iterator<Item = FundsClaim>,
        balances: &mut Balances<'_>,
    ) {
        let usable_cents = claims.map(|claim| self.get_funds_cents(account, claim)).max();
        let excess_cents = self.get_held_cents(account).saturating_sub(usable_cents.unwrap_or(0));
        if excess_cents > 0 {
            self.0[&account].held_cents -= excess_cents;
            *balances.get_balance_mut(account) += excess_cents;
        }
    }

    /// Takes `awarded_cents` out of the hold, and returns what no other claim needs to the balance.
    pub fn release_claim(
        &mut self,
        account: u32,
        claim: FundsClaim,
        awarded_cents: u64,
        balances: &mut Balances<'_>,
    ) {
        let hold = self.0.get_mut(&account).expect("a claim keeps its hold");
        let remaining_cents = hold.held_cents - awarded_cents;
        hold.claim_count -= 1;
        hold.exposure_cents -= u128::from(claim.exposure_cents);
        hold.paid_cents += u128::from(awarded_cents);
        hold.held_cents = hold.exposure_cents.min(remaining_cents.into()) as u64;
        *balances.get_balance_mut(account) += remaining_cents - hold.held_cents;
        if hold.claim_count == 0 {
            self.0.remove(&account);
        }
    }
}
