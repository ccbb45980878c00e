//! The requests and operations of `[[sealed_auctions]]`.

use std::sync::{Mutex, OnceLock};

use dalton_sealing::{BidSealer, SEALED_BID_BYTES};
use dalton_types::{
    AuctionId, AuctionTerms, BidContent, ChainId, ClearingTerms, DEFAULT_OPENING_TIMEOUT_MS,
    DayCountBasis, Direction, Operation, OutageRule, Pricing, PrivateKey, Proration, SealingKey,
};
use rand::RngExt;

use super::{Request, derive_account_seed};
use crate::history::{Purpose, ReferenceTime};
use crate::plan::{Plan, SeededRng, create_rng};
use crate::scenario::SealedAuctionConfig;

/// Bids are spread evenly from this long after the creation to this long before the cutoff.
const BIDDING_MARGIN_S: f64 = 1.4;
const LOT_CENTS: u64 = 100;
const LOAN_TERM_MS: u64 = 30 * 86_400_000;

pub(super) fn list_requests(plan: &Plan, origin: ReferenceTime) -> Vec<Request> {
    let Some(auctioneer) = plan.scenario.get_sealed_auctioneer() else { return Vec::new() };
    let mut rng = create_rng(plan.scenario.seed, "sealed auctions");
    let mut create_request = |send_s, sender, purpose| Request {
        send_at: origin.add_seconds(send_s),
        client: rng.random_range(0..plan.client_entries.len() as u16),
        purpose,
        sender,
        recipient: sender,
        size_bytes: 0,
        seed: rng.random(),
    };
    let mut requests = Vec::new();
    for (auction, config) in (0..).zip(plan.scenario.iter_sealed_auctions()) {
        let creation_s = config.cutoff_s - config.notice_s;
        requests.push(create_request(creation_s, auctioneer, Purpose::SealedAuction { auction }));
        let bid_count = config.bidder_count * config.bids_per_bidder;
        let interval_s = (config.notice_s - 2.0 * BIDDING_MARGIN_S) / f64::from(bid_count);
        requests.extend((0..bid_count).map(|bid_id| {
            let send_s = creation_s + BIDDING_MARGIN_S + f64::from(bid_id) * interval_s;
            let bidder = auctioneer + 1 + bid_id / config.bids_per_bidder;
            create_request(send_s, bidder, Purpose::SealedBid { auction, bid_id })
        }));
    }
    requests
}

pub(super) struct SealedAuctionFactory {
    config: SealedAuctionConfig,
    pub id: AuctionId,
    pub sealing_key: OnceLock<SealingKey>,
    /// A sealer costs a pairing, and a bidder's bids are consecutive.
    last_sealer: Mutex<Option<(u32, BidSealer)>>,
}

impl SealedAuctionFactory {
    pub fn new(config: &SealedAuctionConfig) -> Self {
        Self {
            config: config.clone(),
            id: AuctionId::ZERO,
            sealing_key: OnceLock::new(),
            last_sealer: Mutex::default(),
        }
    }

    /// The bids ask for about twice the offering.
    pub fn create_auction(&self, request: &Request, origin: ReferenceTime) -> Operation {
        let config = &self.config;
        let cutoff_ms = origin.add_seconds(config.cutoff_s).to_timestamp();
        let clearing = ClearingTerms {
            offering_cents: u64::from(config.bidder_count * config.bids_per_bidder) * 5 * LOT_CENTS,
            lot_cents: LOT_CENTS,
            rate_tick_ppm: 10,
            direction: Direction::LowestRateFirst,
            pricing: Pricing::Uniform,
            proration: Proration::LargestRemainder,
            reserve_rate_ppm: None,
            accepts_any_rate: true,
            award_cap_cents: None,
            noncompetitive_limit_cents: None,
            noncompetitive_total_cents: None,
            max_bids_per_bidder: config.bids_per_bidder,
            open_ms: request.send_at.to_timestamp(),
            cutoff_ms,
        };
        let terms = AuctionTerms {
            clearing,
            maturity_ms: cutoff_ms.add_ms(LOAN_TERM_MS),
            day_count_basis: DayCountBasis::Days360,
            bidder_list: None,
            outage_rule: config
                .extension_ms
                .map_or(OutageRule::Close, |extension_ms| OutageRule::Extend { extension_ms }),
            opening_timeout_ms: DEFAULT_OPENING_TIMEOUT_MS,
            overallotment_limit_cents: 0,
        };
        Operation::CreateAuction { terms: Box::new(terms) }
    }

    /// The bid is malformed if the auction's sealing key is not known yet.
    pub fn create_bid(
        &self,
        plan: &Plan,
        chain_id: ChainId,
        bidder: u32,
        bid_id: u32,
        rng: &mut SeededRng,
    ) -> Operation {
        let mut last_sealer = self.last_sealer.lock().expect("no holder of the lock panics");
        if last_sealer.as_ref().is_none_or(|(last_bidder, _)| *last_bidder != bidder) {
            let private_key = PrivateKey::from_seed(&derive_account_seed(plan, bidder as usize));
            let create_sealer = |key| BidSealer::new(&private_key, chain_id, self.id, key).ok();
            *last_sealer =
                self.sealing_key.get().and_then(create_sealer).map(|sealer| (bidder, sealer));
        }
        let content = BidContent {
            amount_cents: rng.random_range(1..20) * LOT_CENTS,
            rate_ppm: Some(10 * rng.random_range(4200..4300)),
        };
        let payload = last_sealer.as_ref().map_or(vec![0; SEALED_BID_BYTES], |(_, sealer)| {
            sealer.seal_bid_with_nonce(bid_id, 1, &content.to_plaintext(), rng.random())
        });
        Operation::Bid { auction_id: self.id, bid_id, version: 1, payload }
    }
}
