//! The open-loop load generator.
//!
//! Sender threads sign each transaction at its send time and never wait for an answer. Latency
//! counts from the scheduled time, so a late sender can only make the figures worse.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use dalton_client::{Client, ClientConfig, Endpoint, SubmitOptions, SubmitResult};
use dalton_simulator::client_routes::list_routes;
use dalton_simulator::history::{Outcome, Position, Purpose, ReferenceTime, TransactionRecord};
use dalton_simulator::plan::Plan;
use dalton_simulator::scenario::SealedAuctionConfig;
use dalton_simulator::workload::{
    Accounts, Request, TransactionFactory, Workload, derive_account_seed,
};
use dalton_types::{ChainContext, PrivateKey, ValidatorIndex};
use tokio::net::TcpStream;
use tokio::runtime::{self, Runtime};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::passive_clients::open_passive_connections;
use super::{get_duration_until, read_reference_clock};

/// The load per sender thread, and per thread of the clients' runtime. It takes a sixth of a core,
/// which a thread still gets on a saturated host.
const TX_PER_S_PER_THREAD: f64 = 7000.0;
const MAX_SEALING_THREAD_COUNT: usize = 4;
/// A sender sleeps at least this long, which bounds its wake-ups at high rates.
const MIN_SLEEP: Duration = Duration::from_millis(1);
/// How long after its expiry a transaction may go without an answer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
const COLLECTION_INTERVAL: Duration = Duration::from_millis(50);

fn find_sealed_auction(request: &Request) -> Option<u32> {
    match request.purpose {
        Purpose::SealedBid { auction, .. } | Purpose::SealedProbeBid { auction, .. } => {
            Some(auction)
        }
        _ => None,
    }
}

fn get_thread_count(plan: &Plan) -> usize {
    let load = &plan.scenario.load;
    let rates = load.segments.iter().map(|segment| segment.tx_per_s);
    let thread_count = (rates.fold(load.tx_per_s, f64::max) / TX_PER_S_PER_THREAD).ceil() as usize;
    thread_count.clamp(1, 64)
}

pub(super) fn create_runtime(plan: &Plan) -> Result<Runtime> {
    let mut builder = runtime::Builder::new_multi_thread();
    Ok(builder.worker_threads(get_thread_count(plan)).enable_all().build()?)
}

pub(super) struct Generator {
    plan: Arc<Plan>,
    context: Arc<ChainContext>,
    /// `None` for a client that runs elsewhere.
    clients: Vec<Option<Client>>,
    passive_connections: Vec<TcpStream>,
}

impl Generator {
    /// Creates the clients of `region`, or all, and connects each to the recipients of its bids.
    pub(super) async fn connect(
        plan: Arc<Plan>,
        context: Arc<ChainContext>,
        endpoints: &[Endpoint],
        region: Option<usize>,
        emulates_delays: bool,
    ) -> Result<Self> {
        let (mut clients, mut connections) = (Vec::new(), JoinSet::new());
        for &entry in &plan.client_entries {
            if region.is_some_and(|region| region != plan.get_region(entry)) {
                clients.push(None);
                continue;
            }
            let config = create_client_config(&plan, endpoints, entry, emulates_delays);
            let client = Client::new(context.clone(), config)?;
            clients.push(Some(client.clone()));
            let routes = list_routes(&plan, entry).into_iter().map(|route| route.0);
            let remote =
                routes.clone().find(|&index| plan.get_region(index) != plan.get_region(entry));
            for validator in routes.take(3).chain(remote) {
                let client = client.clone();
                connections.spawn(async move { client.get_status(validator).await });
            }
        }
        // A client whose entry validator is down fails over by itself.
        for error in connections.join_all().await.into_iter().filter_map(Result::err) {
            tracing::warn!(%error, "a client cannot reach a validator");
        }
        let (load, endpoint) = (&plan.scenario.load, &endpoints[0]);
        let mut passive_connections = Vec::new();
        if region.is_none_or(|region| region == plan.get_region(endpoint.validator)) {
            passive_connections =
                open_passive_connections(load, context.chain_id, endpoint).await?;
        }
        Ok(Self { plan, context, clients, passive_connections })
    }

    pub(super) fn list_clients(&self) -> Vec<Client> {
        self.clients.iter().flatten().cloned().collect()
    }

    /// Sends the workload, and returns when every transaction has an outcome or has timed out.
    pub(super) async fn send_workload(
        mut self,
        origin: ReferenceTime,
        accounts: Accounts<PrivateKey>,
    ) -> Result<Vec<TransactionRecord>> {
        let factory =
            TransactionFactory::new(self.plan.clone(), origin, self.context.chain_id, accounts);
        let thread_count = get_thread_count(&self.plan);
        let _passive_connections = std::mem::take(&mut self.passive_connections);
        let shared = Arc::new((self, factory));
        // The workload bounds the channel: every record is kept in any case.
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let key_fetcher = tokio::spawn(fetch_sealing_keys(shared.clone(), origin));
        // The last threads seal the bids, whose pairings must not delay the other requests.
        let select_thread = move |request: &Request| match find_sealed_auction(request) {
            Some(auction) => thread_count + auction as usize % MAX_SEALING_THREAD_COUNT,
            None => usize::from(request.client) % thread_count,
        };
        let auction_count = shared.0.plan.scenario.iter_sealed_auctions().count();
        for thread_index in 0..thread_count + auction_count.min(MAX_SEALING_THREAD_COUNT) {
            let (shared, sender) = (shared.clone(), sender.clone());
            let send_requests = move || {
                let (generator, factory) = &*shared;
                let requests = Workload::new(generator.plan.clone(), origin)
                    .filter(|request| select_thread(request) == thread_index)
                    .filter(|request| generator.clients[usize::from(request.client)].is_some())
                    .take_while(|_| !sender.is_closed());
                if thread_index >= thread_count {
                    return generator.send_sealed_bids(factory, requests, &sender);
                }
                for request in requests {
                    generator.send_request(
                        &request,
                        || factory.create_transaction(&request),
                        &sender,
                    );
                }
            };
            let builder = std::thread::Builder::new().name("sender".to_owned());
            builder.spawn(send_requests).context("cannot start a sender thread")?;
        }
        drop(sender);
        let mut records = Vec::new();
        while receiver.recv_many(&mut records, usize::MAX).await > 0 {
            tokio::time::sleep(COLLECTION_INTERVAL).await;
        }
        key_fetcher.abort();
        Ok(records)
    }

    /// Seals each bid once its auction's key is known. One process stands for thousands of bidders, so
    /// their pairings would otherwise make the last second's bids late.
    fn send_sealed_bids(
        &self,
        factory: &TransactionFactory<PrivateKey>,
        requests: impl Iterator<Item = Request>,
        records: &mpsc::UnboundedSender<TransactionRecord>,
    ) {
        std::thread::scope(|scope| {
            let (sender, bids) = std::sync::mpsc::channel();
            scope.spawn(move || {
                for (request, bid) in bids.into_iter().take_while(|_| !records.is_closed()) {
                    self.send_request(&request, || bid, records);
                }
            });
            for request in requests {
                while find_sealed_auction(&request).is_some_and(|it| !factory.has_sealing_key(it))
                    && let remaining = get_duration_until(request.send_at)
                    && !remaining.is_zero()
                {
                    std::thread::sleep(remaining.min(COLLECTION_INTERVAL));
                }
                let bid = factory.create_transaction(&request);
                // The receiver is closed only when the run is aborted.
                let _ = sender.send((request, bid));
            }
        });
    }

    fn send_request(
        &self,
        request: &Request,
        create_transaction: impl FnOnce() -> dalton_types::Transaction,
        records: &mpsc::UnboundedSender<TransactionRecord>,
    ) {
        let Some(client) = &self.clients[usize::from(request.client)] else { return };
        let remaining = get_duration_until(request.send_at);
        if !remaining.is_zero() {
            std::thread::sleep(remaining.max(MIN_SLEEP));
        }
        let sent_at = read_reference_clock();
        let transaction = create_transaction();
        let unsent = TransactionRecord {
            key: transaction.get_id().into(),
            purpose: request.purpose,
            client: request.client,
            scheduled_at: request.send_at,
            sent_at,
            finished_at: sent_at,
            outcome: Outcome::Refused,
        };
        let expiry = Duration::from_millis(self.plan.scenario.load.expiry_ms);
        let deadline = Some(Instant::now() + expiry + ANSWER_TIMEOUT);
        let sender = records.clone();
        // The receiver is closed only when the run is aborted.
        let record_result = move |result| {
            let (finished_at, outcome) = (read_reference_clock(), convert_result(result));
            let _ = sender.send(TransactionRecord { finished_at, outcome, ..unsent });
        };
        let options = SubmitOptions { deadline, ..SubmitOptions::default() };
        if client.try_submit(transaction, options, record_result).is_err() {
            let _ = records.send(unsent);
        }
    }
}

/// Asks for each sealed auction from its creation on, until the ledger has it.
async fn fetch_sealing_keys(
    shared: Arc<(Generator, TransactionFactory<PrivateKey>)>,
    origin: ReferenceTime,
) {
    let (generator, factory) = &*shared;
    let Some(client) = generator.clients.iter().flatten().next() else { return };
    let fetch_key = |(auction, (config, cutoff_s)): (u32, (&SealedAuctionConfig, f64))| {
        let (id, created_at) = (
            factory.get_sealed_auction_id(auction),
            origin.add_seconds(cutoff_s - config.notice_s),
        );
        async move {
            tokio::time::sleep(get_duration_until(created_at)).await;
            loop {
                tokio::time::sleep(COLLECTION_INTERVAL).await;
                if let Some(auction) =
                    client.get_sealed_auction(id).await.ok().and_then(|state| state.value)
                {
                    return factory.set_sealing_key(id, auction.sealing_key);
                }
            }
        }
    };
    futures_util::future::join_all(
        (0..).zip(generator.plan.scenario.iter_sealed_auctions()).map(fetch_key),
    )
    .await;
}

fn convert_result(result: SubmitResult) -> Outcome {
    match result {
        Ok(dalton_client::Outcome::Committed(certificate)) => {
            Outcome::Certified(Position::new(&certificate.block.header, &certificate.inclusion))
        }
        Ok(dalton_client::Outcome::Refused(_))
        | Err(dalton_client::Undetermined {
            cause: dalton_client::UndeterminedCause::NotAccepted(_),
            ..
        }) => Outcome::Refused,
        Ok(dalton_client::Outcome::Expired) => Outcome::Expired,
        Err(_) => Outcome::Unanswered,
    }
}

/// States the round trips, so that no noise in a measurement moves load away from `entry`.
fn create_client_config(
    plan: &Plan,
    endpoints: &[Endpoint],
    entry: ValidatorIndex,
    emulates_delays: bool,
) -> ClientConfig {
    let routes = list_routes(plan, entry);
    let mut config = ClientConfig::new(endpoints.to_vec());
    if plan.scenario.load.private_reads {
        let account = entry.to_usize() % plan.scenario.load.account_count;
        config.reader = Some(Arc::new(PrivateKey::from_seed(&derive_account_seed(plan, account))));
    } else {
        config.is_plaintext = true;
    }
    config.overload_timeout = plan.scenario.load.overload_timeout_ms.map(Duration::from_millis);
    config
        .endpoints
        .sort_by_key(|endpoint| routes.iter().position(|route| route.0 == endpoint.validator));
    config.round_trips = routes.iter().map(|&(validator, delay)| (validator, 2 * delay)).collect();
    if emulates_delays {
        let is_remote =
            |route: &(ValidatorIndex, Duration)| plan.get_region(route.0) != plan.get_region(entry);
        config.emulated_delays = routes.into_iter().filter(is_remote).collect();
    }
    config
}
