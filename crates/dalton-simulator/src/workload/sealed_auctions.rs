//! The requests and operations of `[[sealed_auctions]]`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Mutex, OnceLock};

use dalton_sealing::{BidSealer, SEALED_BID_BYTES};
use dalton_types::{
    AuctionId, AuctionTerms, BidContent, ChainId, ClearingTerms, DEFAULT_OPENING_TIMEOUT_MS,
    DayCountBasis, Direction, Ladder, Operation, OutageRule, Pricing, PrivateKey, Proration,
    SealingKey, find_padded_size, get_ladder_payload_bytes,
};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::ladders::{iter_groups, select_auction};
use super::{Request, convert_cutoff, derive_account_seed};
use crate::history::{Purpose, ReferenceTime};
use crate::plan::{Plan, SeededRng, create_rng};
use crate::scenario::SealedAuctionConfig;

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
        has_ladders: false,
        seed: rng.random(),
    };
    let mut requests = Vec::new();
    let gateways: Vec<_> = plan.iter_probe_clients().collect();
    let mut gateway_rng = create_rng(plan.scenario.seed, "gateways");
    let first_probe_account =
        plan.scenario.load.account_count as u32 - plan.scenario.count_probe_accounts();
    // The last bid still reaches its entry validator by the safe lead.
    let last_second_span_s = (1.0 - (plan.get_safe_lead_ms() + 1.0) / 1e3).max(0.0);
    let auctions = plan.scenario.iter_sealed_auctions().zip(iter_groups(plan));
    for (auction, ((config, cutoff_s), group)) in (0..).zip(auctions) {
        let (creation_s, margin_s) =
            (cutoff_s - config.notice_s, SealedAuctionConfig::BIDDING_MARGIN_S);
        requests.push(create_request(creation_s, auctioneer, Purpose::SealedAuction { auction }));
        let bid_count = config.bidder_count * config.bids_per_bidder;
        let count_last_second_bids =
            |count| (f64::from(count) * config.last_second_percent / 100.0) as u32;
        for bid_id in 0..bid_count {
            let bidder_index = bid_id / config.bids_per_bidder;
            let has_ladders = config.sends_ladders(bidder_index);
            let is_first = bid_id.is_multiple_of(config.bids_per_bidder);
            if has_ladders && !(is_first && select_auction(&group, bidder_index) == auction) {
                continue;
            }
            let fraction = f64::from(bid_id) / f64::from(bid_count);
            let early_s = creation_s + margin_s + fraction * (config.notice_s - 2.0 * margin_s);
            let last_second_s = cutoff_s - 1.0 + fraction * last_second_span_s;
            // The bids of the last second are evenly spread over the book. Every second one amends.
            let index = if has_ladders { bidder_index } else { bid_id };
            let rank = count_last_second_bids(index);
            let send_times_s = match (count_last_second_bids(index + 1) > rank, rank % 2) {
                (false, _) => &[early_s][..],
                (true, 0) => &[last_second_s],
                (true, _) => &[early_s, last_second_s],
            };
            let bidder = auctioneer + 1 + bidder_index;
            let gateway = gateways.choose(&mut gateway_rng).copied();
            let gateway =
                gateway.filter(|_| gateway_rng.random_bool(config.gateway_percent / 100.0));
            requests.extend(send_times_s.iter().zip(1..).map(|(&send_s, version)| {
                let purpose = Purpose::SealedBid { auction, bid_id, version };
                let request = create_request(send_s, bidder, purpose);
                Request { client: gateway.unwrap_or(request.client), has_ladders, ..request }
            }));
        }
        for &lead_ms in &config.leads_ms {
            let send_at = convert_cutoff(origin, cutoff_s).add_ms(-f64::from(lead_ms));
            let purpose = Purpose::SealedProbeBid { auction, lead_ms };
            for (client, bidder) in plan.iter_probe_clients().zip(first_probe_account..) {
                let probe_index = bidder - first_probe_account;
                let has_ladders = config.sends_ladders(probe_index);
                if !has_ladders || select_auction(&group, probe_index) == auction {
                    let request = create_request(cutoff_s, bidder, purpose);
                    requests.push(Request { send_at, client, has_ladders, ..request });
                }
            }
        }
    }
    requests
}

pub(super) struct SealedAuctionFactory {
    pub config: SealedAuctionConfig,
    /// The indexes of the auctions of the same table and cutoff.
    pub group: Range<u32>,
    pub id: AuctionId,
    pub sealing_key: OnceLock<SealingKey>,
    /// By bidder. Each costs a pairing.
    sealers: Mutex<BTreeMap<u32, BidSealer>>,
}

impl SealedAuctionFactory {
    pub fn new(config: &SealedAuctionConfig, cutoff_s: f64, group: Range<u32>) -> Self {
        Self {
            config: SealedAuctionConfig { cutoff_s, ..config.clone() },
            group,
            id: AuctionId::ZERO,
            sealing_key: OnceLock::new(),
            sealers: Mutex::default(),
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
            max_bids_per_bidder: config.bids_per_bidder.max(config.leads_ms.len() as u32),
            open_ms: request.send_at.to_timestamp(),
            cutoff_ms,
        };
        let terms = AuctionTerms {
            clearing,
            maturity_ms: cutoff_ms.add_ms(LOAN_TERM_MS),
            day_count_basis: DayCountBasis::Days360,
            bidder_list: None,
            outage_rule: match config.extension_ms {
                _ if config.voids_on_outage => OutageRule::Void,
                0 => OutageRule::Close,
                extension_ms => OutageRule::from_extension(extension_ms),
            },
            opening_timeout_ms: DEFAULT_OPENING_TIMEOUT_MS,
            overallotment_limit_cents: 0,
            refinances: None,
            reference: None,
        };
        Operation::CreateAuction { terms: Box::new(terms) }
    }

    /// The bid is malformed if the auction's sealing key is not known yet.
    pub fn create_bid(
        &self,
        plan: &Plan,
        chain_id: ChainId,
        bidder: u32,
        (bid_id, version): (u32, u32),
        rng: &mut SeededRng,
    ) -> Operation {
        let plaintext = draw_content(rng).to_plaintext();
        let payload = self.use_sealer(plan, chain_id, bidder, |sealer| {
            sealer.seal_bid_with_nonce(bid_id, version, &plaintext, rng.random())
        });
        let payload = payload.unwrap_or_else(|| vec![0; SEALED_BID_BYTES]);
        Operation::Bid { auction_id: self.id, bid_id, version, payload }
    }

    /// The ladder is malformed if the auction's sealing key is not known yet.
    pub fn create_ladder(
        &self,
        plan: &Plan,
        chain_id: ChainId,
        bidder: u32,
        version: u32,
        steps: &[BidContent],
        rng: &mut SeededRng,
    ) -> Ladder {
        let size = find_padded_size(steps.len()).expect("bids_per_bidder is validated");
        let sealed = self.use_sealer(plan, chain_id, bidder, |sealer| {
            sealer.seal_ladder_with_nonce(version, steps, rng.random()).ok()
        });
        sealed.flatten().unwrap_or_else(|| Ladder {
            auction_id: self.id,
            version,
            payload: vec![0; get_ladder_payload_bytes(size)],
        })
    }

    /// Returns `None` if the auction's sealing key is not known yet.
    fn use_sealer<T>(
        &self,
        plan: &Plan,
        chain_id: ChainId,
        bidder: u32,
        seal_payload: impl FnOnce(&BidSealer) -> T,
    ) -> Option<T> {
        let mut sealers = self.sealers.lock().expect("no holder of the lock panics");
        if !sealers.contains_key(&bidder) {
            let private_key = PrivateKey::from_seed(&derive_account_seed(plan, bidder as usize));
            let create_sealer = |key| BidSealer::new(&private_key, chain_id, self.id, key).ok();
            sealers.extend(self.sealing_key.get().and_then(create_sealer).map(|it| (bidder, it)));
        }
        sealers.get(&bidder).map(seal_payload)
    }
}

pub(super) fn draw_content(rng: &mut SeededRng) -> BidContent {
    BidContent {
        amount_cents: rng.random_range(1..20) * LOT_CENTS,
        rate_ppm: Some(10 * rng.random_range(4200..4300)),
    }
}
