//! The settings of a client and of one submission.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dalton_types::{ChainContext, MAX_VALIDATOR_COUNT, Signer, Stake, ValidatorIndex};

use crate::protocol::MAX_AWAITED_TRANSACTIONS;
use crate::protocol::submitter::SubmitterConfig;
use crate::tls::ClientTls;
use crate::{CheckpointStore, Endpoint, Fanout, InvalidAddress};

#[derive(Clone)]
pub struct ClientConfig {
    /// The order decides between validators at about the same distance, and the first gets a copy
    /// of every bid. They must hold more than `f` stake, and should include every genesis
    /// validator. An address on the ledger is preferred to the one given here, and validators
    /// that were added later need none.
    ///
    /// If any address is a URL, the client connects only to the listed validators and archives.
    pub endpoints: Vec<Endpoint>,
    /// If not empty, lookups of history ask only these archive nodes, by address or URL, and need
    /// no `endpoints`. They fail for blocks that are not archived yet.
    pub archive_addresses: Vec<String>,
    /// Where the client saves each change of configuration that it verifies. Pass the genesis
    /// context through [`CheckpointStore::extend_context`] to start from them.
    pub checkpoint_store: Option<CheckpointStore>,
    /// The most submissions without an outcome.
    pub max_in_flight_count: usize,
    /// How long a lookup tries before it fails.
    pub lookup_timeout: Duration,
    /// The resend timeout until the client has measured the commit latency.
    pub initial_resend_timeout: Duration,
    /// A submission of this age ends as undetermined if every validator that it was sent to has
    /// refused it, the last one as overloaded. `None` resends it until it expires.
    pub overload_timeout: Option<Duration>,
    /// Reports [`crate::LookupError::UnknownAuction`] only if every validator says so, because one
    /// may hold a result that the others have pruned. The lookup then times out while one is down.
    pub requires_unanimous_denial: bool,
    /// The key with which the client reads. Without one, nodes with private reads answer only
    /// what is public.
    pub reader: Option<Arc<dyn Signer>>,
    /// Connects to a `HOST:PORT` without TLS, which only nodes with public reads accept.
    pub is_plaintext: bool,
    /// Authenticates a `HOST:PORT` by its certificate instead of its key in the ledger. For an
    /// `https://` URL it replaces the system's certificate authorities.
    pub tls: Option<ClientTls>,
    /// The round trips that the client uses instead of measuring them. With one for every endpoint
    /// it connects only on demand, and with equal ones it keeps the order of `endpoints`.
    pub round_trips: HashMap<ValidatorIndex, Duration>,
    /// A one-way delay added in each direction of a validator's connections. It lets a benchmark
    /// on one machine place a client in another region; leave it empty otherwise.
    pub emulated_delays: HashMap<ValidatorIndex, Duration>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConfigError {
    #[error(transparent)]
    InvalidAddress(#[from] InvalidAddress),
    #[error("an endpoint names validator {0}; an index must be less than {MAX_VALIDATOR_COUNT}")]
    UnknownValidator(ValidatorIndex),
    #[error("validator {0} has more than one endpoint")]
    DuplicateValidator(ValidatorIndex),
    #[error("the endpoints hold stake {found}, but a client needs at least {required}")]
    InsufficientStake { found: Stake, required: Stake },
    #[error("max_in_flight_count is {0}; it must be from 1 to {MAX_AWAITED_TRANSACTIONS}")]
    InvalidInFlightCount(usize),
}

/// Omits the credentials in addresses.
impl std::fmt::Debug for ClientConfig {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let archives = self.archive_addresses.iter().cloned().map(Endpoint::from_archive_address);
        formatter
            .debug_struct("ClientConfig")
            .field("endpoints", &self.endpoints)
            .field("archive_addresses", &Vec::from_iter(archives))
            .field("lookup_timeout", &self.lookup_timeout)
            .finish_non_exhaustive()
    }
}

impl ClientConfig {
    pub fn new(endpoints: Vec<Endpoint>) -> Self {
        Self {
            endpoints,
            archive_addresses: Vec::new(),
            checkpoint_store: None,
            max_in_flight_count: 1 << 16,
            lookup_timeout: Duration::from_secs(30),
            initial_resend_timeout: SubmitterConfig::default().initial_resend_timeout,
            overload_timeout: None,
            requires_unanimous_denial: false,
            reader: None,
            is_plaintext: false,
            tls: None,
            round_trips: HashMap::new(),
            emulated_delays: HashMap::new(),
        }
    }

    pub(crate) fn has_url(&self) -> bool {
        self.endpoints.iter().any(Endpoint::is_url)
    }

    pub(crate) fn iter_validator_indexes(&self) -> impl Iterator<Item = ValidatorIndex> + Clone {
        self.endpoints.iter().filter(|it| !it.is_archive()).map(|endpoint| endpoint.validator)
    }

    pub(crate) fn check(&self, context: &ChainContext) -> Result<(), ConfigError> {
        let mut listed = Vec::new();
        self.endpoints.iter().filter(|it| it.is_url()).try_for_each(Endpoint::check_address)?;
        for validator in self.iter_validator_indexes() {
            if validator.to_usize() >= MAX_VALIDATOR_COUNT {
                return Err(ConfigError::UnknownValidator(validator));
            }
            if listed.contains(&validator) {
                return Err(ConfigError::DuplicateValidator(validator));
            }
            listed.push(validator);
        }
        // The stake of a validator that was added after genesis is not known yet.
        let has_later_validator =
            listed.iter().any(|&index| context.validators.get_entry(index).is_none());
        let found = context.validators.sum_stake(listed);
        let required = context.validators.get_witness_stake();
        // One URL is enough to submit transactions and to stream blocks.
        let is_exempt = has_later_validator || self.has_url() || !self.archive_addresses.is_empty();
        if found < required && !is_exempt {
            return Err(ConfigError::InsufficientStake { found, required });
        }
        if !(1..=MAX_AWAITED_TRANSACTIONS).contains(&self.max_in_flight_count) {
            return Err(ConfigError::InvalidInFlightCount(self.max_in_flight_count));
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct SubmitOptions {
    pub fanout: Fanout,
    /// When to stop waiting and return [`crate::Undetermined`]. `None` waits for an outcome.
    pub deadline: Option<Instant>,
}
