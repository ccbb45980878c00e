//! Clears an opened auction, and turns its awards into payments and loans.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_auction::{FinalBid, KeyCheck, OpenedStep, clear_bids, iter_opened_steps};
use dalton_types::{
    AuctionPhase, AuctionResult, AuctionTerms, BidAward, BidOutcome, BidderLimits,
    BidderSettlement, EventStatus, LedgerEvent, LoanId, RulesVersion, SealedAuction, Timestamp,
};

use super::closing::{ClosedAuction, Participant, Resolution};
use super::credit::ListId;
use super::settlement_order::SettlementBudget;
use super::{Market, MarketExecution, Party};
use crate::balances::Balances;
use crate::collections::CowVec;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Settlement {
    result: AuctionResult,
    /// One element per participant.
    limits: Arc<[BidderLimits]>,
    /// In the order of [`ClosedAuction::contents`].
    outcomes: Arc<[(EventStatus, Option<BidAward>)]>,
    settled_bidder_count: u32,
    settled_slot_count: u32,
    loan_count: u32,
}

impl ClosedAuction {
    /// Yields the steps of a participant whose slots start at `first_slot`, each with its position.
    fn iter_steps(
        &self,
        participant: &Participant,
        first_slot: u32,
    ) -> impl Iterator<Item = (u64, OpenedStep)> {
        iter_opened_steps(participant.bidder.iter_bids(), first_slot, |slot| self.contents[slot])
    }

    pub fn get_unsettled_participants(&self) -> &[Participant] {
        let settled_count = match &self.resolution {
            Resolution::Pending | Resolution::Clearing(_) => 0,
            Resolution::Settling(progress) => progress.settled_bidder_count,
            Resolution::Voiding { released_count, .. } => *released_count,
        };
        self.book.participants.get(settled_count as usize..).unwrap_or_default()
    }

    /// Also returns the participant's limits if clearing has fixed them.
    pub fn find_unsettled_participant(
        &self,
        account: u32,
    ) -> Option<(&Participant, Option<BidderLimits>)> {
        let unsettled = self.get_unsettled_participants();
        let index = unsettled.binary_search_by_key(&account, |own| own.account_index).ok()?;
        let limits = match &self.resolution {
            Resolution::Settling(progress) => {
                Some(progress.limits[progress.settled_bidder_count as usize + index])
            }
            Resolution::Clearing(limits) => {
                (index < limits.get_length() as usize).then(|| limits[index as u32])
            }
            Resolution::Pending | Resolution::Voiding { .. } => None,
        };
        Some((&unsettled[index], limits))
    }
}

impl Market {
    /// Returns the difference between the account's booked balance and its balance, if that is its hold.
    pub fn find_booked_hold_cents(&self, account: u32) -> Option<u64> {
        let is_settling = |closed: &ClosedAuction| {
            closed.auctioneer.index == account
                && matches!(closed.resolution, Resolution::Settling(_))
        };
        let has_unbooked_funds = self.queue.iter().any(is_settling)
            || self.collection.is_in_round_before(account, Timestamp(u64::MAX));
        (!has_unbooked_funds).then(|| self.holds.get_held_cents(account))
    }

    pub(super) fn get_limits(
        &self,
        participant: &Participant,
        list: Option<ListId>,
    ) -> BidderLimits {
        let get_funds = |claim| self.holds.get_funds_cents(participant.account_index, claim);
        let get_credit = |(list, ceiling_cents)| {
            self.credit_lines.get_line(list, participant.bidder.key).get_credit_cents(ceiling_cents)
        };
        BidderLimits {
            funds_cents: participant.funds.map(get_funds),
            credit_cents: list.zip(participant.credit_ceiling_cents).map(get_credit),
            exposure_cents: None,
        }
    }
}

impl MarketExecution<'_> {
    fn clear_auction(&self, closed: &ClosedAuction, limits: Arc<[BidderLimits]>) -> Settlement {
        let auction @ SealedAuction { terms, .. } = &*self.market.auctions[&closed.id];
        let participants = &closed.book.participants;
        let mut ledger_order = Vec::with_capacity(closed.contents.get_length() as usize);
        let mut slot_count = 0;
        for (participant, bidder_index) in participants.iter().zip(0..) {
            let steps = closed.iter_steps(participant, slot_count);
            ledger_order.extend(steps.map(|(position, step)| (position, step, bidder_index)));
            slot_count += participant.bidder.count_slots() as u32;
        }
        ledger_order.sort_unstable_by_key(|&(position, step, _)| (position, step.slot));
        let key_checks =
            Vec::from_iter(participants.iter().map(|it| self.list_key_checks(auction, it)));
        let create_bid = |&(position, step, bidder_index): &(u64, OpenedStep, u32)| {
            let OpenedStep { bid_id, version, content, .. } = step;
            let checks = &key_checks[bidder_index as usize];
            let index = checks.binary_search_by_key(&position, |&(position, _)| position);
            let key_check = index.map_or(KeyCheck::Unlimited, |index| checks[index].1);
            FinalBid { bidder_index, bid_id, version, content, key_check }
        };
        let bids: Vec<_> = ledger_order.iter().map(create_bid).collect();
        let clearing = clear_bids(terms, auction.into(), &bids, &limits);
        let mut outcomes = vec![(EventStatus::Valid, None); slot_count as usize];
        let cleared = clearing.statuses.into_iter().zip(clearing.awards);
        for ((_, step, bidder_index), (status, award)) in ledger_order.into_iter().zip(cleared) {
            let shortfall = limits[bidder_index as usize].find_shortfall(terms.clearing.lot_cents);
            let unopened_status =
                shortfall.filter(|_| participants[bidder_index as usize].is_unfunded);
            outcomes[step.slot as usize] = (unopened_status.unwrap_or(status), award);
        }
        Settlement {
            result: clearing.result,
            limits,
            outcomes: outcomes.into(),
            settled_bidder_count: 0,
            settled_slot_count: 0,
            loan_count: 0,
        }
    }

    /// Appends the next participants' limits to `limits`, and clears the auction once it has all.
    /// Otherwise it spends `budget`, and stores `limits` in `closed`.
    fn advance_clearing(
        &mut self,
        closed: &mut ClosedAuction,
        mut limits: CowVec<BidderLimits>,
        budget: &mut SettlementBudget,
    ) -> Option<Settlement> {
        let terms = self.market.auctions[&closed.id].terms;
        let list = ListId::from_terms(closed.auctioneer, &terms);
        let max_count = match self.rules_version >= RulesVersion::V5 {
            true => budget.get_max_limit_count(self.work_limits),
            false => usize::MAX,
        };
        let remaining = &closed.book.participants[limits.get_length() as usize..];
        let get_limits = |participant| match self.has_timeline() {
            true => self.market.get_corrected_limits(closed, participant, list),
            false => self.market.get_limits(participant, list),
        };
        let added = remaining.iter().take(max_count).map(get_limits);
        if remaining.len() > max_count {
            limits.extend_from_slice(&Vec::from_iter(added));
            closed.resolution = Resolution::Clearing(limits);
            budget.spend_rest();
            return None;
        }
        let limits = limits.iter().copied().chain(added).collect();
        Some(self.clear_auction(closed, limits))
    }

    /// Settles bidders of the opened auction at `queue_index` while `budget` lasts.
    pub(super) fn settle_auction(
        &mut self,
        queue_index: usize,
        budget: &mut SettlementBudget,
        balances: &mut Balances<'_>,
    ) {
        let closed = Arc::make_mut(&mut self.market.queue).remove(queue_index);
        let mut closed = closed.expect("the caller found the auction");
        let terms = self.market.auctions[&closed.id].terms;
        let settlement = match std::mem::replace(&mut closed.resolution, Resolution::Pending) {
            Resolution::Pending => self.advance_clearing(&mut closed, CowVec::default(), budget),
            Resolution::Clearing(limits) => self.advance_clearing(&mut closed, limits, budget),
            Resolution::Settling(settlement) => Some(settlement),
            Resolution::Voiding { .. } => unreachable!("can_clear excludes a voided auction"),
        };
        let Some(mut settlement) = settlement else {
            return Arc::make_mut(&mut self.market.queue).insert(queue_index, closed);
        };
        self.edit_auction(closed.id);
        let cutoff_ms = terms.clearing.cutoff_ms;
        let correction_step_count = self.market.count_correction_steps(cutoff_ms);
        // A borrowing auctioneer gets one credit for all bidders, because each corrects its limits.
        let mut proceeds_cents = None;
        while !budget.is_spent()
            && let Some(next) =
                closed.book.participants.get(settlement.settled_bidder_count as usize)
        {
            self.market.usage.release_bidder(closed.id, next.account_index, &next.bidder);
            let (bid_count, awarded_cents) =
                self.settle_next_bidder(&closed, &mut settlement, &terms);
            budget.charge_bidder(bid_count);
            if let Some(claim) = next.funds {
                self.market.holds.release_claim(next.account_index, claim, awarded_cents, balances);
                *proceeds_cents.get_or_insert(0) += awarded_cents;
            } else if awarded_cents > 0 {
                closed.escrow_cents -= awarded_cents;
                self.credit_account(next.account_index, awarded_cents, cutoff_ms, balances);
                budget.charge_corrections(correction_step_count);
            }
        }
        budget.charge_corrections(correction_step_count);
        if let Some(cents) = proceeds_cents {
            self.credit_account(closed.auctioneer.index, cents, cutoff_ms, balances);
        }
        if (settlement.settled_bidder_count as usize) < closed.book.participants.len() {
            closed.resolution = Resolution::Settling(settlement);
            return Arc::make_mut(&mut self.market.queue).insert(queue_index, closed);
        }
        self.credit_account(closed.auctioneer.index, closed.escrow_cents, cutoff_ms, balances);
        self.market.schedule_first_visit(closed.id);
        let (height, time_ms, result) = (self.height, self.time_ms, settlement.result);
        self.finish_auction(closed.id, AuctionPhase::Settled { height, time_ms, result });
    }

    /// Records the bidder's loans. Returns the number of its bids and replaced loans, and the cash for the caller to pay.
    fn settle_next_bidder(
        &mut self,
        closed: &ClosedAuction,
        progress: &mut Settlement,
        terms: &AuctionTerms,
    ) -> (usize, u64) {
        let bidder_index = progress.settled_bidder_count as usize;
        let participant = &closed.book.participants[bidder_index];
        let bidder = Party { key: participant.bidder.key, index: participant.account_index };
        let bids: Vec<_> = (closed.iter_steps(participant, progress.settled_slot_count))
            .map(|(_, OpenedStep { slot, bid_id, version, content })| {
                let (status, award) = progress.outcomes[slot as usize];
                BidOutcome { bid_id, version, content, status, award }
            })
            .collect();
        let awards: Vec<BidAward> = bids.iter().filter_map(|bid| bid.award).collect();
        let awarded_cents = awards.iter().map(|award| award.amount_cents).sum();
        let (cash_cents, payment_count) = self.replace_loans(terms, bidder.index, awarded_cents);

        let market = &mut self.market;
        if !awards.is_empty() {
            if let Some(list) = ListId::from_terms(closed.auctioneer, terms) {
                market.credit_lines.edit_line(list, bidder.key).draw_credit(cash_cents);
            }
            market.loans.add_loans(
                closed.id,
                closed.auctioneer,
                terms,
                bidder,
                &awards,
                self.time_ms,
            );
            let first = LoanId { auction_id: closed.id, index: progress.loan_count };
            market.register_loans(first, awards.len() as u32);
        }

        let (bid_count, first_loan_index) = (bids.len(), progress.loan_count);
        let (auction_id, mut limits) = (closed.id, progress.limits[bidder_index]);
        if self.rules_version >= RulesVersion::V4 {
            // The auctioneer reads this event. Limits beyond the bids and one lot decide nothing.
            let amounts = bids.iter().filter_map(|bid| Some(bid.content?.amount_cents));
            let bid_cents: u128 = amounts.map(u128::from).sum();
            let max_cents = bid_cents.try_into().unwrap_or(u64::MAX).max(terms.clearing.lot_cents);
            limits.exposure_cents.take_if(|cents| u128::from(*cents) >= bid_cents);
            limits.funds_cents = limits.funds_cents.map(|cents| cents.min(max_cents));
        }
        let settlement =
            BidderSettlement { auction_id, bidder: bidder.key, limits, bids, first_loan_index };
        self.events.push(LedgerEvent::BidderSettled { settlement });
        progress.settled_bidder_count += 1;
        progress.settled_slot_count += participant.bidder.count_slots() as u32;
        progress.loan_count += awards.len() as u32;
        (bid_count + payment_count, cash_cents)
    }
}
