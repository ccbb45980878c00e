//! The client and its event streams.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use dalton_client::protocol::decode_submission;
use dalton_client::tls::ClientTls;
use dalton_client::{
    CheckpointStore, ClientConfig, Endpoint, Fanout, LookupError, SubmitOptions, open_stored_bids,
};
use dalton_types::{AuctionId, Height, PublicKey, ValidatorIndex};
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use tokio::sync::broadcast::{self, error::TryRecvError};
use tokio::time::{sleep, timeout};

use crate::account_stream::AccountStream;
use crate::bids::convert_error;
use crate::encoding::{format_json, parse_json};
use crate::errors::{AccessError, DaltonError, NotFoundError, UnavailableError, to_format_error};
use crate::keys::SigningKey;
use crate::lookups::Lookup;
use crate::runtime::Runtime;
use crate::submissions::format_results;
use crate::verifier::{Verifier, create_context};

/// Replaces any longer timeout, such as `math.inf`.
const MAX_TIMEOUT_S: f64 = 1e9;

const ARCHIVE_POLL_INTERVAL: Duration = Duration::from_millis(500);

fn convert_timeout(timeout_s: f64) -> Duration {
    Duration::try_from_secs_f64(timeout_s.min(MAX_TIMEOUT_S)).unwrap_or_default()
}

#[pyfunction]
pub fn redact_address(address: String) -> String {
    Endpoint::from_archive_address(address).redact_address()
}

#[pyclass(frozen)]
pub struct Client(Arc<ClientState>);

struct ClientState {
    client: dalton_client::Client,
    failures: Mutex<broadcast::Receiver<String>>,
    has_archive: bool,
    runtime: Runtime,
}

impl Drop for Client {
    fn drop(&mut self) {
        if self.0.runtime.is_inherited() {
            std::mem::forget(self.0.clone());
        }
    }
}

#[derive(FromPyObject)]
enum TrustedCertificates {
    Encodings(Vec<PyBackedBytes>),
    File(PathBuf),
}

#[pymethods]
impl Client {
    #[new]
    fn new(
        genesis: &str,
        endpoints: &str,
        timeout_s: f64,
        round_trips_s: HashMap<u16, f64>,
        trusted_certificates: Option<TrustedCertificates>,
        identity_file: Option<PathBuf>,
        stores_checkpoint: bool,
    ) -> PyResult<Self> {
        let endpoints: Vec<Endpoint> = parse_json(endpoints)?;
        if let Some(endpoint) = endpoints.iter().find(|endpoint| !endpoint.is_url()) {
            return Err(to_format_error(format!("{endpoint} is not an http:// or https:// URL")));
        }
        if endpoints.iter().all(Endpoint::is_archive) {
            return Err(to_format_error("endpoints lists no validator"));
        }
        let has_archive = endpoints.iter().any(Endpoint::is_archive);
        let tls = trusted_certificates.map(|certificates| match certificates {
            TrustedCertificates::File(path) => ClientTls::load_roots(&path),
            TrustedCertificates::Encodings(encodings) => {
                Ok(ClientTls::from_roots(encodings.iter().map(|der| der.to_vec().into()).collect()))
            }
        });
        let mut tls = tls.transpose().map_err(to_format_error)?;
        if let Some(path) = identity_file {
            let authenticated = tls.unwrap_or_else(ClientTls::load_default).load_identity(&path);
            tls = Some(authenticated.map_err(to_format_error)?);
        }
        let convert_round_trip =
            |(index, seconds)| (ValidatorIndex(index), convert_timeout(seconds));
        let config = ClientConfig {
            lookup_timeout: convert_timeout(timeout_s),
            round_trips: round_trips_s.into_iter().map(convert_round_trip).collect(),
            requires_unanimous_denial: true,
            checkpoint_store: CheckpointStore::find_default().filter(|_| stores_checkpoint),
            tls,
            ..ClientConfig::new(endpoints)
        };
        let (mut context, runtime) = (create_context(genesis)?, Runtime::start()?);
        if let Some(store) = &config.checkpoint_store {
            let extended = store.extend_context(Arc::unwrap_or_clone(context));
            context = Arc::new(extended.map_err(to_format_error)?);
        }
        let client = {
            let _guard = runtime.handle.enter();
            dalton_client::Client::new(context, config).map_err(to_format_error)?
        };
        let failures = Mutex::new(client.subscribe_to_failures());
        Ok(Self(Arc::new(ClientState { client, failures, has_archive, runtime })))
    }

    fn close(&self, py: Python) {
        py.detach(|| self.0.runtime.close());
    }

    fn set_default_reader(&self, key: &SigningKey) {
        self.0.client.set_default_reader(Arc::new(key.0.clone()));
    }

    /// Returns a verifier that shares the client's configurations.
    fn create_verifier(&self) -> Verifier {
        let genesis_context = self.0.client.get_context().clone();
        Verifier { genesis_context, configurations: self.0.client.share_configurations() }
    }

    /// Returns the cluster's time if that needs no lookup. It keeps the interpreter lock.
    fn extrapolate_time_ms(&self) -> Option<u64> {
        let client = (!self.0.runtime.is_inherited()).then_some(&self.0.client)?;
        Some(client.extrapolate_cluster_time()?.0)
    }

    fn run_lookup(&self, py: Python, lookup: &str, timeout_s: f64) -> PyResult<String> {
        let lookup: Lookup = parse_json(lookup)?;
        self.wait_for_lookup(py, timeout_s, move |client| lookup.clone().fetch_answer(client))
    }

    /// Returns each bid with its decrypted `steps`.
    fn list_own_bids(
        &self,
        py: Python,
        key: &SigningKey,
        auction_id: [u8; 32],
        timeout_s: f64,
    ) -> PyResult<String> {
        let (auction_id, bidder) = (AuctionId(auction_id), key.0.account);
        let (auction, bids) = self.wait_for_lookup(py, timeout_s, move |client| async move {
            client.wait_for_current_block().await?;
            let (auction, bids) = client.get_auction_with_stored_bids(auction_id, bidder).await?;
            Ok((auction.value.ok_or(LookupError::UnknownAuction(auction_id))?, bids))
        })?;
        let chain_id = self.0.client.get_context().chain_id;
        let contents = py.detach(|| open_stored_bids(&key.0, chain_id, &auction, &bids));
        Ok(format_json(Vec::from_iter(bids.iter().zip(contents.map_err(convert_error)?))))
    }

    /// Returns the skipped ladders of a successful transaction, or the auctions that failed another.
    fn list_unapplied_ladders(
        &self,
        py: Python,
        encoding: &[u8],
        certificate: &str,
        timeout_s: f64,
    ) -> PyResult<String> {
        let transaction = decode_submission(encoding).map_err(to_format_error)?;
        let arguments = Arc::new((
            transaction,
            parse_json::<dalton_types::TransactionCertificate>(certificate)?,
        ));
        self.wait_for_lookup(py, timeout_s, move |client| {
            let arguments = arguments.clone();
            async move {
                let (transaction, certificate) = &*arguments;
                match certificate.inclusion.entry.result.is_success() {
                    true => {
                        client.list_skipped_ladders(transaction, certificate).await.map(format_json)
                    }
                    false => {
                        client.list_failed_ladders(transaction, certificate).await.map(format_json)
                    }
                }
            }
        })
    }

    /// Raises `FormatError` only before it has sent anything.
    fn submit_transactions(
        &self,
        py: Python,
        encodings: Vec<PyBackedBytes>,
        fanout: Option<usize>,
        timeout_s: f64,
    ) -> PyResult<String> {
        let (client, pruning_hint) = (self.0.client.clone(), self.get_pruning_hint());
        let decode_transaction = |encoding: &PyBackedBytes| {
            let transaction = decode_submission(encoding)?;
            transaction.check_format(client.get_context().chain_id).map(|()| transaction)
        };
        let transactions = encodings.iter().map(decode_transaction).collect::<Result<_, _>>();
        let transactions = transactions.map_err(to_format_error)?;
        let options = SubmitOptions {
            fanout: fanout.map_or(Fanout::ByOperation, Fanout::Count),
            deadline: Some(Instant::now() + convert_timeout(timeout_s)),
        };
        let submission = async move {
            format_results(&client.submit_all(transactions, options).await, pruning_hint)
        };
        self.0.runtime.run_future(py, submission, || self.log_failures(py))
    }

    fn stream_events(this: Py<Self>, first_height: u64) -> EventStream {
        let position = StreamPosition { next_height: Height(first_height), blocks: None };
        EventStream { client: this, position: Arc::new(position.into()) }
    }

    fn stream_account(this: Py<Self>, account: [u8; 32]) -> AccountStream {
        AccountStream::new(this, PublicKey(account))
    }
}

impl Client {
    pub fn is_inherited(&self) -> bool {
        self.0.runtime.is_inherited()
    }

    fn get_pruning_hint(&self) -> &'static str {
        if self.0.has_archive { "" } else { "; endpoints lists no archive" }
    }

    pub fn wait_for_lookup<T: Send + 'static, F: Future<Output = Result<T, LookupError>> + Send>(
        &self,
        py: Python,
        timeout_s: f64,
        start_lookup: impl Fn(dalton_client::Client) -> F + Send + 'static,
    ) -> PyResult<T> {
        let (ClientState { client, runtime, .. }, pruning_hint) =
            (&*self.0, self.get_pruning_hint());
        let (shared_client, has_archive) = (client.clone(), self.0.has_archive);
        let attempts = async move {
            loop {
                match start_lookup(shared_client.clone()).await {
                    // The listed archives may be behind the one that allowed the pruning.
                    Err(LookupError::NotRetained) if has_archive => {
                        sleep(ARCHIVE_POLL_INTERVAL).await
                    }
                    result => return result,
                }
            }
        };
        let lookup = async move { timeout(convert_timeout(timeout_s), attempts).await };
        match runtime.run_future(py, lookup, || self.log_failures(py))? {
            Ok(Ok(answer)) => Ok(answer),
            Err(_) | Ok(Err(LookupError::TimedOut { .. })) => Err(UnavailableError::new_err(
                format!("no conclusive answer before the timeout ({})", client.describe_failures()),
            )),
            Ok(Err(error @ LookupError::UnknownAuction(_))) => {
                Err(NotFoundError::new_err(format!("{error}{pruning_hint}")))
            }
            Ok(Err(error @ LookupError::UnknownAccount { .. })) => {
                Err(NotFoundError::new_err(error.to_string()))
            }
            Ok(Err(error @ LookupError::RulesVersionTooLow(_))) => {
                Err(DaltonError::new_err(error.to_string()))
            }
            Ok(Err(error @ LookupError::NotRetained)) => {
                Err(UnavailableError::new_err(format!("{error}{pruning_hint}")))
            }
            Ok(Err(error @ LookupError::Denied(_))) => Err(AccessError::new_err(error.to_string())),
            Ok(Err(error)) => Err(UnavailableError::new_err(error.to_string())),
        }
    }

    fn log_failures(&self, py: Python) -> PyResult<()> {
        loop {
            // Logging can release the interpreter lock, so this lock must be free by then.
            let next = self.0.failures.lock().unwrap_or_else(PoisonError::into_inner).try_recv();
            let failure = match next {
                Ok(failure) => failure,
                Err(TryRecvError::Lagged(count)) => format!("{count} failures are not logged"),
                Err(_) => return Ok(()),
            };
            let logger = py.import("logging")?.call_method1("getLogger", ("dalton_ledger",))?;
            logger.call_method1("info", ("%s", failure))?;
        }
    }
}

#[pyclass(frozen)]
pub struct EventStream {
    client: Py<Client>,
    position: Arc<tokio::sync::Mutex<StreamPosition>>,
}

struct StreamPosition {
    next_height: Height,
    /// `None` before the first read and after a failed one.
    blocks: Option<dalton_client::EventStream>,
}

impl Drop for EventStream {
    fn drop(&mut self) {
        if self.client.get().is_inherited() {
            std::mem::forget(self.position.clone());
        }
    }
}

#[pymethods]
impl EventStream {
    /// Returns the certified header, the configuration proofs, and the proof of each event.
    fn read_block(&self, py: Python, timeout_s: f64) -> PyResult<String> {
        let position = self.position.clone();
        self.client.get().wait_for_lookup(py, timeout_s, move |client| {
            let position = position.clone();
            async move { position.lock().await.read_block(client).await }
        })
    }
}

impl StreamPosition {
    async fn read_block(&mut self, client: dalton_client::Client) -> Result<String, LookupError> {
        let mut blocks =
            self.blocks.take().unwrap_or_else(|| client.stream_events(self.next_height));
        let block = blocks.read_block().await?;
        (self.blocks, self.next_height) = (Some(blocks), self.next_height.add_blocks(1));
        let configurations = block.events.first().map_or(&[][..], |it| &it.configurations);
        let proofs = Vec::from_iter(block.events.iter().map(|event| &event.event_proof));
        Ok(format_json((&block.certified, configurations, proofs)))
    }
}
