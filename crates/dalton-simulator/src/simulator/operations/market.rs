//! The operations on auctions and loans. Loans mature within seconds.

use dalton_sealing::BidSealer;
use dalton_types::{
    AuctionPhase, AuctionTerms, BidContent, ClearingTerms, CreditLimit, DEFAULT_OPENING_TIMEOUT_MS,
    DayCountBasis, Digest, Direction, LoanStatus, MIN_CUTOFF_NOTICE_MS, Operation, OutageRule,
    Pricing, Proration, PublicKey, SealedAuction, Timestamp,
};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::accounts::MEMBER_BALANCE_CENTS;
use super::{Draw, OperationLoad};
use crate::history::ReferenceTime;
use crate::plan::SeededRng;

const LOT_CENTS: u64 = 100;
const BIDDER_LIST: u32 = 0;
const MAX_BID_COUNT: u32 = 3;
/// Bounds the CPU time, because each auction's opening takes several pairings per validator.
const MAX_OPEN_AUCTION_COUNT: usize = 3;
/// Cutoffs are multiples of this, so that some auctions share one.
const CUTOFF_STEP_MS: u64 = 500;

impl OperationLoad {
    pub(super) fn draw_market_operation(&mut self, now: ReferenceTime) -> Option<Draw> {
        let (is_quiet, now_ms) = (now >= self.quiet_from, now.to_timestamp());
        if self.observer.is_market_halted && (is_quiet || self.rng.random_bool(0.05)) {
            return Some((self.administrator, Operation::ResumeMarket {}));
        }
        let member = self.draw_member();
        let mut open_auctions = self.list_auctions();
        open_auctions.retain(|auction| auction.phase == AuctionPhase::Open);
        let auction = open_auctions.choose(&mut self.rng).copied();
        let canceller = auction.filter(|_| self.rng.random()).map(|it| it.summary.auctioneer);
        let controller = canceller.unwrap_or(self.administrator);
        let ladder_share = self.config.ladder_percent / 100.0;
        Some(match self.rng.random_range(0..200) {
            0 if !is_quiet => (self.administrator, Operation::HaltMarket {}),
            1..3 if !is_quiet => {
                let cutoff_ms = self.draw_cutoff(now_ms);
                (member, Operation::AnnounceAuction { open_ms: now_ms, cutoff_ms })
            }
            3..6 => (controller, Operation::CancelAuction { auction_id: auction?.summary.id }),
            6..10 if !is_quiet => {
                let (auction_id, cutoff_ms) = (auction?.summary.id, self.draw_cutoff(now_ms));
                (controller, Operation::PostponeAuction { auction_id, cutoff_ms })
            }
            10..25 if !is_quiet && open_auctions.len() < MAX_OPEN_AUCTION_COUNT => {
                let terms = Box::new(self.draw_terms(member, now_ms));
                (member, Operation::CreateAuction { terms })
            }
            25..50 => {
                let draw_limit = |bidder: &super::Member| CreditLimit {
                    bidder: bidder.public_key,
                    limit_cents: self.rng.random_range(0..5) * MEMBER_BALANCE_CENTS / 2,
                };
                let limits = self.members.iter().map(draw_limit).collect();
                (member, Operation::SetCreditLimits { bidder_list: BIDDER_LIST, limits })
            }
            50..75 => self.draw_repayment(member)?,
            // Without ladders, this draws nothing.
            _ if ladder_share > 0.0 && self.rng.random_bool(ladder_share) => {
                self.draw_ladders(&open_auctions)?
            }
            _ => self.draw_bid(&auction?)?,
        })
    }

    /// Returns the members' auctions that the ledger retains.
    fn list_auctions(&self) -> Vec<SealedAuction> {
        let is_member = |key| self.members.iter().any(|member| member.public_key == key);
        let auctions = self.observer.iter_auctions();
        auctions.filter(|auction| is_member(auction.summary.auctioneer)).copied().collect()
    }

    fn draw_cutoff(&mut self, now_ms: Timestamp) -> Timestamp {
        let notice_ms = MIN_CUTOFF_NOTICE_MS + self.rng.random_range(500..2500);
        Timestamp(now_ms.add_ms(notice_ms).0.next_multiple_of(CUTOFF_STEP_MS))
    }

    fn draw_terms(&mut self, auctioneer: PublicKey, now_ms: Timestamp) -> AuctionTerms {
        let (cutoff_ms, auctions) = (self.draw_cutoff(now_ms), self.list_auctions());
        let rng = &mut self.rng;
        let is_refinanceable = |auction: &&SealedAuction| {
            auction.summary.auctioneer == auctioneer
                && auction.terms.clearing.direction == Direction::LowestRateFirst
        };
        let refinanced = auctions.iter().filter(is_refinanceable).choose(rng);
        let refinanced = refinanced.filter(|_| rng.random_bool(0.7));
        let borrows = refinanced.is_some() || rng.random();
        let clearing = ClearingTerms {
            offering_cents: rng.random_range(1..=MEMBER_BALANCE_CENTS / LOT_CENTS) * LOT_CENTS,
            lot_cents: LOT_CENTS,
            rate_tick_ppm: 10,
            direction: if borrows {
                Direction::LowestRateFirst
            } else {
                Direction::HighestRateFirst
            },
            pricing: Pricing::Uniform,
            proration: Proration::LargestRemainder,
            reserve_rate_ppm: None,
            accepts_any_rate: true,
            award_cap_cents: None,
            noncompetitive_limit_cents: None,
            noncompetitive_total_cents: None,
            max_bids_per_bidder: MAX_BID_COUNT,
            open_ms: now_ms,
            cutoff_ms,
        };
        let bidder_list = (!borrows || rng.random()).then_some(BIDDER_LIST);
        let extension = OutageRule::from_extension(MIN_CUTOFF_NOTICE_MS);
        AuctionTerms {
            clearing,
            maturity_ms: cutoff_ms.add_ms(rng.random_range(500..8000)),
            day_count_basis: DayCountBasis::Days360,
            bidder_list: refinanced.map_or(bidder_list, |auction| auction.terms.bidder_list),
            outage_rule: [OutageRule::Close, OutageRule::Void, extension][rng.random_range(0..3)],
            opening_timeout_ms: DEFAULT_OPENING_TIMEOUT_MS,
            overallotment_limit_cents: 0,
            refinances: refinanced.map(|auction| auction.summary.id),
            reference: None,
        }
    }

    /// Returns a bid, an amendment or a withdrawal.
    fn draw_bid(&mut self, auction: &SealedAuction) -> Option<Draw> {
        let (rng, ledger, auction_id) = (&mut self.rng, &self.observer.ledger, auction.summary.id);
        let (bidder, bid_id) = (self.members.choose(rng)?, rng.random_range(0..MAX_BID_COUNT));
        let bids = ledger.list_open_bids_at(auction_id, &bidder.public_key, ledger.get_height());
        let previous = bids.ok()?.into_iter().find(|bid| bid.bid_id == bid_id);
        let version = previous.map_or(1, |bid| bid.version + 1);
        if rng.random_bool(if previous.is_some() { 0.4 } else { 0.05 }) {
            return Some((
                bidder.public_key,
                Operation::WithdrawBid { auction_id, bid_id, version },
            ));
        }
        let content = draw_content(rng);
        let chain_id = self.observer.get_context().chain_id;
        let sealer =
            BidSealer::new(&bidder.private_key, chain_id, auction_id, &auction.sealing_key);
        let payload = sealer.ok()?.seal_bid_with_nonce(
            bid_id,
            version,
            &content.to_plaintext(),
            rng.random(),
        );
        Some((bidder.public_key, Operation::Bid { auction_id, bid_id, version, payload }))
    }

    /// Returns ladders for some of `auctions`. They can be empty, stale or have an equal version.
    fn draw_ladders(&mut self, auctions: &[SealedAuction]) -> Option<Draw> {
        let (rng, ledger) = (&mut self.rng, &self.observer.ledger);
        let (bidder, chain_id) = (self.members.choose(rng)?, self.observer.get_context().chain_id);
        let mut ladders = Vec::new();
        for SealedAuction { summary, sealing_key, .. } in auctions {
            if !ladders.is_empty() && rng.random() {
                continue;
            }
            let stored =
                ledger.list_stored_bids_at(summary.id, &bidder.public_key, ledger.get_height());
            let last_version = stored.ok()?.iter().map(|bid| bid.version).max().unwrap_or(1);
            let version = (last_version + rng.random_range(0..4)).saturating_sub(1);
            let step_count = rng.random_range(0..=MAX_BID_COUNT + 1);
            let steps = Vec::from_iter((0..step_count).map(|_| draw_content(rng)));
            let sealer = BidSealer::new(&bidder.private_key, chain_id, summary.id, sealing_key);
            ladders.push(sealer.ok()?.seal_ladder_with_nonce(version, &steps, rng.random()).ok()?);
        }
        let salt_seed = Digest(rng.random());
        (!ladders.is_empty())
            .then_some((bidder.public_key, Operation::ReplaceLadders { salt_seed, ladders }))
    }

    fn draw_repayment(&mut self, member: PublicKey) -> Option<Draw> {
        let ledger = &self.observer.ledger;
        let loans = ledger.list_loans_at(&member, None, usize::MAX, ledger.get_height()).ok()?;
        let unpaid = loans.into_iter().filter(|loan| loan.status != LoanStatus::Repaid);
        let loan = unpaid.choose(&mut self.rng)?;
        let part_cents = self.rng.random_range(0..=loan.principal_cents);
        let principal_cents = self.rng.random_bool(0.7).then_some(part_cents);
        Some((loan.borrower, Operation::RepayLoan { loan_id: loan.id, principal_cents }))
    }
}

fn draw_content(rng: &mut SeededRng) -> BidContent {
    BidContent {
        amount_cents: rng.random_range(1..50) * LOT_CENTS,
        rate_ppm: Some(10 * rng.random_range(4200..4205)),
    }
}
