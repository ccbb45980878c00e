//! The seeded open-loop workload.
//!
//! [`Workload`] draws the requests, which is cheap, and [`TransactionFactory`] signs them on any
//! thread. A transaction depends only on its request, not on when it is signed.

mod ladders;
mod sealed_auctions;

use std::iter::Peekable;
use std::sync::Arc;

use dalton_types::{
    AuctionId, ChainId, Digest, GenesisAccount, Nonce, Operation, PublicKey, Roles, SealingKey,
    Signature, Signer, TRANSACTION_VERSION, Timestamp, Transaction, TransactionBody,
};
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, RngExt, SeedableRng};
use rand_distr::{Exp1, Zipf};
use rayon::prelude::*;

use self::sealed_auctions::SealedAuctionFactory;
use crate::history::{AuctionIndex, Purpose, ReferenceTime};
use crate::plan::{Plan, SeededRng, create_rng};
use crate::scenario::{AuctionConfig, OperationKind, RateSegment};

/// Enough that no account runs out, and that the supply of 10^8 accounts fits 64 bits.
pub const INITIAL_BALANCE_CENTS: u64 = 100_000_000_000;
const TRANSFER_CENTS: u64 = 1;
pub const AUCTIONEER: u32 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    pub send_at: ReferenceTime,
    /// An index into the plan's clients.
    pub client: u16,
    pub purpose: Purpose,
    sender: u32,
    recipient: u32,
    size_bytes: usize,
    /// Whether a sealed bid or probe is sent as ladders.
    has_ladders: bool,
    /// Determines the nonce and the padding.
    seed: u64,
}

impl Request {
    /// Returns what the request adds to the balance of `account` if it is applied.
    pub fn get_balance_change_cents(&self, account: u32) -> i64 {
        let direction = i64::from(self.recipient == account) - i64::from(self.sender == account);
        if self.purpose == Purpose::Transfer { direction * TRANSFER_CENTS as i64 } else { 0 }
    }
}

/// Yields every request of a run in order of send time.
pub struct Workload {
    poisson: Peekable<PoissonRequests>,
    auction_requests: Peekable<std::vec::IntoIter<Request>>,
}

impl Workload {
    /// `origin` is the start of the measured period.
    pub fn new(plan: Arc<Plan>, origin: ReferenceTime) -> Self {
        Self {
            auction_requests: list_auction_requests(&plan, origin).into_iter().peekable(),
            poisson: PoissonRequests::new(plan, origin).peekable(),
        }
    }

    /// Returns the expected size of all transactions of the Poisson load.
    pub fn estimate_total_bytes(plan: &Plan) -> f64 {
        let (scenario, load) = (&plan.scenario, &plan.scenario.load);
        let mut current = RateSegment { at_s: -scenario.warm_up_s, tx_per_s: load.tx_per_s };
        let end = RateSegment { at_s: scenario.duration_s, tx_per_s: 0.0 };
        let mut transaction_count = 0.0;
        for &next in load.segments.iter().chain([&end]) {
            transaction_count += current.tx_per_s * (next.at_s - current.at_s);
            current = next;
        }
        let total_weight: f64 = load.mix.iter().map(|entry| entry.weight).sum();
        let weighted_sizes = load.mix.iter().map(|entry| entry.weight * entry.size_bytes as f64);
        transaction_count * weighted_sizes.sum::<f64>() / total_weight
    }
}

impl Iterator for Workload {
    type Item = Request;

    fn next(&mut self) -> Option<Request> {
        let poisson_at = self.poisson.peek().map(|request| request.send_at);
        let is_first = |request: &Request| poisson_at.is_none_or(|at| request.send_at <= at);
        self.auction_requests.next_if(is_first).or_else(|| self.poisson.next())
    }
}

/// The checker identifies a request by its client and its send time in nanoseconds.
const MIN_SEND_GAP_S: f64 = 2e-9;

struct PoissonRequests {
    plan: Arc<Plan>,
    origin: ReferenceTime,
    /// The send time of the previous request, or the start of `segment`.
    time_s: f64,
    tx_per_s: f64,
    next_segment: usize,
    accounts: Zipf<f64>,
    mix: WeightedIndex<f64>,
    /// `None` is uniform.
    clients: Option<WeightedIndex<f64>>,
    rng: SeededRng,
}

impl PoissonRequests {
    fn new(plan: Arc<Plan>, origin: ReferenceTime) -> Self {
        let load = &plan.scenario.load;
        let weights = load.mix.iter().map(|entry| entry.weight);
        Self {
            origin,
            time_s: -plan.scenario.warm_up_s,
            tx_per_s: load.tx_per_s,
            next_segment: 0,
            accounts: Zipf::new(load.account_count as f64, load.zipf_skew)
                .expect("Plan::new has checked account_count and zipf_skew"),
            mix: WeightedIndex::new(weights).expect("Plan::new has checked the weights"),
            clients: plan.list_client_weights().map(|weights| {
                WeightedIndex::new(weights).expect("Plan::new has checked entry_weights")
            }),
            rng: create_rng(plan.scenario.seed, "load"),
            plan,
        }
    }

    /// A Poisson process has no memory, so a gap that crosses into a segment is drawn anew there.
    fn draw_send_time_s(&mut self) -> Option<f64> {
        let scenario = &self.plan.scenario;
        loop {
            let segment = scenario.load.segments.get(self.next_segment);
            self.time_s += (self.rng.sample::<f64, _>(Exp1) / self.tx_per_s).max(MIN_SEND_GAP_S);
            if self.time_s < segment.map_or(scenario.duration_s, |segment| segment.at_s) {
                return Some(self.time_s);
            }
            RateSegment { at_s: self.time_s, tx_per_s: self.tx_per_s } = *segment?;
            self.next_segment += 1;
        }
    }
}

impl Iterator for PoissonRequests {
    type Item = Request;

    fn next(&mut self) -> Option<Request> {
        let time_s = self.draw_send_time_s()?;
        let (plan, rng) = (&self.plan, &mut self.rng);
        let entry = plan.scenario.load.mix[rng.sample(&self.mix)];
        let purpose = match entry.kind {
            OperationKind::Transfer => Purpose::Transfer,
            OperationKind::Bid => {
                let next = plan.auctions.partition_point(|auction| auction.cutoff_s <= time_s);
                Purpose::Bid { auction: next.min(plan.auctions.len() - 1) as u32 }
            }
        };
        Some(Request {
            send_at: self.origin.add_seconds(time_s),
            client: match &self.clients {
                Some(clients) => rng.sample(clients) as u16,
                None => rng.random_range(0..plan.client_entries.len() as u16),
            },
            purpose,
            sender: rng.sample(self.accounts) as u32 - 1,
            recipient: rng.sample(self.accounts) as u32 - 1,
            size_bytes: entry.size_bytes,
            has_ladders: false,
            seed: rng.random(),
        })
    }
}

/// Returns the cutoff of the plan's auction with index `auction`.
fn get_cutoff_ms(plan: &Plan, origin: ReferenceTime, auction: usize) -> Timestamp {
    origin.add_seconds(plan.auctions[auction].cutoff_s).to_timestamp()
}

/// Cutoffs are whole milliseconds.
fn convert_cutoff(origin: ReferenceTime, cutoff_s: f64) -> ReferenceTime {
    ReferenceTime::from_timestamp(origin.add_seconds(cutoff_s).to_timestamp())
}

/// Yields every auction with its cutoff.
pub fn iter_cutoffs(
    plan: &Plan,
    origin: ReferenceTime,
) -> impl Iterator<Item = (AuctionIndex, ReferenceTime)> {
    let unsealed =
        (0..).map(AuctionIndex::Unsealed).zip(plan.auctions.iter().map(|it| it.cutoff_s));
    let sealed_cutoffs_s = plan.scenario.iter_sealed_auctions().map(|(_, cutoff_s)| cutoff_s);
    let sealed = (0..).map(AuctionIndex::Sealed).zip(sealed_cutoffs_s);
    unsealed.chain(sealed).map(move |(index, cutoff_s)| (index, convert_cutoff(origin, cutoff_s)))
}

/// Returns the announcements, the probe bids and the requests of sealed auctions, in order of send time.
fn list_auction_requests(plan: &Plan, origin: ReferenceTime) -> Vec<Request> {
    let mut rng = create_rng(plan.scenario.seed, "auctions");
    let mut requests = sealed_auctions::list_requests(plan, origin);
    for (index, auction) in plan.auctions.iter().enumerate() {
        let announcement = Request {
            send_at: origin.add_seconds(auction.announcement_s),
            client: 0,
            purpose: Purpose::Announcement { auction: index as u32 },
            sender: AUCTIONEER,
            recipient: AUCTIONEER,
            size_bytes: AuctionConfig::PROBE_SIZE_BYTES,
            has_ladders: false,
            seed: rng.random(),
        };
        requests.push(announcement);
        let cutoff = convert_cutoff(origin, auction.cutoff_s);
        for &lead_ms in &auction.leads_ms {
            requests.extend(plan.iter_probe_clients().map(|client| Request {
                send_at: cutoff.add_ms(-f64::from(lead_ms)),
                client,
                purpose: Purpose::ProbeBid { auction: index as u32, lead_ms },
                sender: rng.random_range(0..plan.scenario.load.account_count as u32),
                seed: rng.random(),
                ..announcement
            }));
        }
    }
    requests.sort_by_key(|request| request.send_at);
    requests
}

pub fn derive_account_seed(plan: &Plan, account: usize) -> [u8; 32] {
    Digest::hash_value(&("account", plan.scenario.seed, account)).0
}

/// The keys of the workload's accounts. Account 0 is the auctioneer.
pub struct Accounts<S> {
    keys: Vec<S>,
    sealed_auctioneer: Option<u32>,
}

impl<S: Signer> Accounts<S> {
    /// Derives the keys from the scenario's seed, on all cores.
    pub fn derive(plan: &Plan, create_key: impl Fn(&[u8; 32]) -> S + Sync) -> Self {
        let derive_key = |index| create_key(&derive_account_seed(plan, index));
        let indexes = (0..plan.scenario.load.account_count).into_par_iter();
        Self {
            keys: indexes.map(derive_key).collect(),
            sealed_auctioneer: plan.scenario.get_sealed_auctioneer(),
        }
    }

    pub fn list_genesis_accounts(&self) -> Vec<GenesisAccount> {
        let create_account = |(index, key): (u32, &S)| GenesisAccount {
            public_key: key.get_public_key(),
            balance_cents: INITIAL_BALANCE_CENTS,
            roles: Roles {
                operator: index == AUCTIONEER,
                auctioneer: index == AUCTIONEER || Some(index) == self.sealed_auctioneer,
                ..Roles::NONE
            },
        };
        (0..).zip(&self.keys).map(create_account).collect()
    }
}

pub struct TransactionFactory<S> {
    plan: Arc<Plan>,
    origin: ReferenceTime,
    chain_id: ChainId,
    accounts: Accounts<S>,
    auction_ids: Vec<AuctionId>,
    sealed_auctions: Vec<SealedAuctionFactory>,
}

impl<S: Signer> TransactionFactory<S> {
    pub fn new(
        plan: Arc<Plan>,
        origin: ReferenceTime,
        chain_id: ChainId,
        accounts: Accounts<S>,
    ) -> Self {
        let auction_ids = vec![AuctionId::ZERO; plan.auctions.len()];
        let requests = list_auction_requests(&plan, origin);
        let sealed_auctions = plan
            .scenario
            .iter_sealed_auctions()
            .zip(ladders::iter_groups(&plan))
            .map(|((config, cutoff_s), group)| SealedAuctionFactory::new(config, cutoff_s, group))
            .collect();
        let mut factory = Self { plan, origin, chain_id, accounts, auction_ids, sealed_auctions };
        for request in &requests {
            if let Purpose::Announcement { auction } = request.purpose {
                let id = factory.create_transaction(request).get_id();
                factory.auction_ids[auction as usize] = id.into();
            } else if let Purpose::SealedAuction { auction } = request.purpose {
                let id = factory.create_transaction(request).get_id();
                factory.sealed_auctions[auction as usize].id = id.into();
            }
        }
        factory
    }

    pub fn get_sealed_auction_id(&self, auction: u32) -> AuctionId {
        self.sealed_auctions[auction as usize].id
    }

    /// A runner calls this once the auction's creation has committed.
    pub fn set_sealing_key(&self, auction_id: AuctionId, key: SealingKey) {
        if let Some(auction) = self.sealed_auctions.iter().find(|auction| auction.id == auction_id)
        {
            auction.sealing_key.get_or_init(|| key);
        }
    }

    /// With ladders, this needs the keys of all auctions that share the transactions.
    pub fn has_sealing_key(&self, auction: u32) -> bool {
        let SealedAuctionFactory { config, group, .. } = &self.sealed_auctions[auction as usize];
        let mut indexes =
            if config.ladder_percent > 0.0 { group.clone() } else { auction..auction + 1 };
        indexes.all(|index| self.sealed_auctions[index as usize].sealing_key.get().is_some())
    }

    pub fn create_transaction(&self, request: &Request) -> Transaction {
        let mut rng = SeededRng::seed_from_u64(request.seed);
        let nonce = Nonce(rng.random());
        let bid_id = rng.random();
        let mut create_padding = |kind| {
            let mut padding = vec![0; request.size_bytes - get_min_size_bytes(kind)];
            rng.fill_bytes(&mut padding);
            padding
        };
        let operation = match request.purpose {
            _ if request.has_ladders => {
                let Self { sealed_auctions, plan, chain_id, .. } = self;
                ladders::create_ladders(sealed_auctions, plan, *chain_id, request, &mut rng)
            }
            Purpose::Transfer => Operation::Transfer {
                recipient: self.accounts.keys[request.recipient as usize].get_public_key(),
                amount_cents: TRANSFER_CENTS,
                memo: create_padding(OperationKind::Transfer),
            },
            Purpose::Announcement { auction } => Operation::AnnounceAuction {
                open_ms: request.send_at.to_timestamp(),
                cutoff_ms: get_cutoff_ms(&self.plan, self.origin, auction as usize),
            },
            Purpose::Bid { auction } | Purpose::ProbeBid { auction, .. } => Operation::Bid {
                auction_id: self.auction_ids[auction as usize],
                bid_id,
                version: 1,
                payload: create_padding(OperationKind::Bid),
            },
            Purpose::SealedAuction { auction } => {
                self.sealed_auctions[auction as usize].create_auction(request, self.origin)
            }
            Purpose::SealedBid { auction, bid_id, version } => {
                let (auction, key) =
                    (&self.sealed_auctions[auction as usize], (bid_id, version.into()));
                auction.create_bid(&self.plan, self.chain_id, request.sender, key, &mut rng)
            }
            Purpose::SealedProbeBid { auction, .. } => {
                let auction = &self.sealed_auctions[auction as usize];
                auction.create_bid(&self.plan, self.chain_id, request.sender, (bid_id, 1), &mut rng)
            }
            Purpose::Operation => unreachable!("the simulator signs the load of [operations]"),
        };
        let signer = &self.accounts.keys[request.sender as usize];
        let body = TransactionBody {
            version: TRANSACTION_VERSION,
            chain_id: self.chain_id,
            sender: signer.get_public_key(),
            nonce,
            expiry_ms: request.send_at.to_timestamp().add_ms(self.plan.scenario.load.expiry_ms),
            operation,
        };
        Transaction::sign(signer, body)
    }
}

/// Returns the size of a signed transaction of this kind without padding.
pub(crate) fn get_min_size_bytes(kind: OperationKind) -> usize {
    let operation = match kind {
        OperationKind::Transfer => {
            Operation::Transfer { recipient: PublicKey::ZERO, amount_cents: 0, memo: Vec::new() }
        }
        OperationKind::Bid => Operation::Bid {
            auction_id: AuctionId::ZERO,
            bid_id: 0,
            version: 0,
            payload: Vec::new(),
        },
    };
    let body = TransactionBody {
        version: TRANSACTION_VERSION,
        chain_id: ChainId::ZERO,
        sender: PublicKey::ZERO,
        nonce: Nonce::ZERO,
        expiry_ms: Timestamp(0),
        operation,
    };
    dalton_types::get_encoded_size(&(body, Signature::ZERO))
}
