//! The loan and auction rules in floating point, with no blocks, holds or postponements: each
//! auction settles at its cutoff, and each maturity is paid at once.

use super::histories::{Auction, History, Outcome, TICK_COUNT, TICK_MS};
use super::*;

/// Smaller amounts are rounding errors of the model.
const EPSILON_CENTS: f64 = 0.01;

struct ModelLoan {
    borrower: usize,
    lender: usize,
    owed_cents: f64,
    maturity_tick: u64,
    /// The auctioneer, if the loan counts toward its bidder's credit limit.
    list_owner: Option<usize>,
    has_defaulted: bool,
    /// Under rules version 1, the auction that orders the loans of one maturity.
    version_1_id: Option<AuctionId>,
}

struct Model {
    balances_cents: [f64; 5],
    /// One per debt and then one per bid. A bid without an award owes nothing.
    loans: Vec<ModelLoan>,
    awards_cents: Vec<u64>,
}

impl Model {
    fn is_in_arrears(&self, member: usize) -> bool {
        let mut own = self.loans.iter().filter(|loan| loan.borrower == member);
        own.any(|loan| {
            loan.version_1_id.is_none() && loan.has_defaulted && loan.owed_cents > EPSILON_CENTS
        })
    }

    /// Auctions with one cutoff cannot use each other's proceeds, so those go to `receipts_cents`.
    fn settle_auction(
        &mut self,
        auction: &Auction,
        first_index: usize,
        receipts_cents: &mut [f64; 5],
    ) {
        let auctioneer = auction.auctioneer;
        receipts_cents[auctioneer] += auction.get_escrow_cents() as f64;
        for (&(bidder, cents), index) in auction.bids.iter().zip(first_index..) {
            let listed = self.loans.iter().filter(|loan| {
                loan.list_owner == Some(auctioneer)
                    && [loan.borrower, loan.lender].contains(&bidder)
            });
            let credit_cents = History::CREDIT_LIMIT_CENTS as f64
                - listed.map(|loan| loan.owed_cents).sum::<f64>();
            let (borrower, required_cents) =
                (self.loans[index].borrower, cents as f64 - EPSILON_CENTS);
            if (!auction.is_version_1 && self.is_in_arrears(borrower))
                || credit_cents < required_cents
                || (!auction.is_lending && self.balances_cents[bidder] < required_cents)
            {
                continue;
            }
            (self.loans[index].owed_cents, self.awards_cents[index]) = (cents as f64, cents);
            receipts_cents[borrower] += cents as f64;
            match auction.is_lending {
                true => receipts_cents[auctioneer] -= cents as f64,
                false => self.balances_cents[bidder] -= cents as f64,
            }
        }
    }

    /// Collects each loan in full or not at all.
    fn collect_version_1_loans(&mut self, tick: u64) {
        let is_due =
            |loan: &&mut ModelLoan| loan.version_1_id.is_some() && loan.maturity_tick == tick;
        let mut due = Vec::from_iter(self.loans.iter_mut().filter(is_due));
        due.sort_by_key(|loan| loan.version_1_id);
        for loan in due {
            loan.has_defaulted =
                self.balances_cents[loan.borrower] < loan.owed_cents - EPSILON_CENTS;
            if !loan.has_defaulted {
                self.balances_cents[loan.borrower] -= loan.owed_cents;
                self.balances_cents[loan.lender] += std::mem::take(&mut loan.owed_cents);
            }
        }
    }

    /// Starts from full payment, and repeatedly scales each member's payments to its funds.
    fn collect_loans(&mut self, tick: u64) {
        let mut due = Vec::from_iter(
            self.loans
                .iter_mut()
                .filter(|loan| loan.version_1_id.is_none() && loan.maturity_tick <= tick),
        );
        let mut shares = [1.0_f64; 5];
        loop {
            let (mut funds_cents, mut owed_cents) = (self.balances_cents, [0.0; 5]);
            for loan in &due {
                funds_cents[loan.lender] += loan.owed_cents * shares[loan.borrower];
                owed_cents[loan.borrower] += loan.owed_cents;
            }
            let previous = shares;
            shares = std::array::from_fn(|member| {
                previous[member].min(funds_cents[member].max(0.0) / owed_cents[member])
            });
            if (0..5).all(|member| previous[member] - shares[member] < 1e-13) {
                break;
            }
        }
        for loan in &mut due {
            let paid_cents = loan.owed_cents * shares[loan.borrower];
            loan.owed_cents -= paid_cents;
            loan.has_defaulted |= loan.owed_cents > EPSILON_CENTS;
            self.balances_cents[loan.borrower] -= paid_cents;
            self.balances_cents[loan.lender] += paid_cents;
        }
    }
}

/// The rates must be 0. `auction_ids` are those of the auctions and then of the debts, and give the
/// order within one cutoff or maturity.
pub fn compute_expected_outcome(history: &History, auction_ids: &[AuctionId]) -> Outcome {
    iter_outcomes_of_earlier_transfers(history, auction_ids).next().unwrap()
}

/// Returns the outcomes for all effective times up to each transfer's own, which comes first.
pub fn iter_outcomes_of_earlier_transfers(
    history: &History,
    auction_ids: &[AuctionId],
) -> impl Iterator<Item = Outcome> {
    let mut combinations = vec![Vec::new()];
    for tick in history.transfers.keys() {
        let extend = |earlier: Vec<u64>| {
            (0..=2 * tick + 1).rev().map(move |half_tick| [&earlier[..], &[half_tick]].concat())
        };
        combinations = combinations.into_iter().flat_map(extend).collect();
    }
    combinations.into_iter().map(|half_ticks| compute_outcome(history, auction_ids, &half_ticks))
}

/// `half_ticks` has the effective time of each transfer.
fn compute_outcome(history: &History, auction_ids: &[AuctionId], half_ticks: &[u64]) -> Outcome {
    let add_transfers = |model: &mut Model, half_tick| {
        let transfers = history.transfers.values().zip(half_ticks);
        for (&(member, cents), _) in transfers.filter(|(_, time)| **time == half_tick) {
            model.balances_cents[member] += cents as f64;
        }
    };
    let debts = history.debts.iter().zip(&auction_ids[history.auctions.len()..]);
    let mut loans = Vec::from_iter(debts.map(|(debt, &id)| ModelLoan {
        borrower: debt.borrower - MEMBERS[0],
        lender: debt.lender - MEMBERS[0],
        owed_cents: debt.principal_cents as f64,
        maturity_tick: debt.delay_ms / TICK_MS,
        list_owner: None,
        has_defaulted: false,
        version_1_id: debt.is_version_1.then_some(id),
    }));
    let mut auctions = Vec::new();
    for (auction, id) in history.auctions.iter().zip(auction_ids) {
        auctions.push((id, auction, loans.len()));
        loans.extend(auction.bids.iter().map(|&(bidder, _)| ModelLoan {
            borrower: if auction.is_lending { bidder } else { auction.auctioneer },
            lender: if auction.is_lending { auction.auctioneer } else { bidder },
            owed_cents: 0.0,
            maturity_tick: auction.maturity_tick,
            list_owner: Some(auction.auctioneer),
            has_defaulted: false,
            version_1_id: auction.is_version_1.then_some(*id),
        }));
    }
    auctions.sort_by_key(|&(id, ..)| id);
    let balances_cents = history.balances_cents.map(|cents| cents as f64);
    let mut model = Model { balances_cents, awards_cents: vec![0; loans.len()], loans };
    for tick in 0..TICK_COUNT {
        let mut receipts_cents = [0.0; 5];
        for &(_, auction, first_index) in auctions.iter().filter(|item| item.1.cutoff_tick == tick)
        {
            model.settle_auction(auction, first_index, &mut receipts_cents);
        }
        add_transfers(&mut model, 2 * tick);
        model.collect_version_1_loans(tick);
        (0..5).for_each(|member| model.balances_cents[member] += receipts_cents[member]);
        model.collect_loans(tick);
        if half_ticks.contains(&(2 * tick + 1)) {
            add_transfers(&mut model, 2 * tick + 1);
            model.collect_loans(tick);
        }
    }
    Outcome {
        balances_cents: model.balances_cents.map(|cents| cents.round() as u64),
        owed_cents: model.loans.iter().map(|loan| loan.owed_cents.round() as u64).collect(),
        has_defaulted: model.loans.iter().map(|loan| loan.has_defaulted).collect(),
        awards_cents: model.awards_cents,
    }
}
