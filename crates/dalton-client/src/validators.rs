//! The client's view of all validators: their links, their stake and their health.

use std::sync::{Arc, Mutex, MutexGuard, Once, OnceLock};
use std::time::Duration;

use dalton_types::{
    ChainContext, MAX_VALIDATOR_COUNT, MonotonicTime, ValidatorIndex, ValidatorMask, ValidatorSet,
};
use tokio::sync::broadcast;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::archives::Archives;
use crate::authentication::Authenticator;
use crate::connection::{Connection, ConnectionError, Transport};
use crate::link::{Link, lock_mutex};
use crate::protocol::Response;
use crate::protocol::submitter::{self, Members, Submitter, SubmitterConfig};
use crate::scan::Scans;
use crate::stalls::Stalls;
use crate::verifier::Verifier;
use crate::{ClientConfig, Endpoint, LookupError, SharedConfigurations};

const MAX_DESCRIBED_FAILURES: usize = 3;
const MAX_UNREAD_FAILURES: usize = 256;

/// As [`submitter::compute_backoff`], with the thread's random numbers.
pub(crate) fn compute_backoff(base: Duration, exponent: u32, limit: Duration) -> Duration {
    submitter::compute_backoff(&mut rand::rng(), base, exponent, limit)
}

pub(crate) struct Validators {
    pub genesis_context: Arc<ChainContext>,
    pub configurations: SharedConfigurations,
    /// One per possible index. Only those with an address in the latest configuration are used.
    links: Vec<Link>,
    /// Every index: the configured endpoints in their order, then the others.
    preference: Vec<ValidatorIndex>,
    submitter: Mutex<Submitter>,
    /// The origin of the submitter's clock.
    created_at: Instant,
    survey: Once,
    pub verifier: Verifier,
    pub authenticator: Arc<Authenticator>,
    pub archives: Archives,
    pub scans: Scans,
    pub stalls: Stalls,
    pub failures: broadcast::Sender<String>,
    pub requires_unanimous_denial: bool,
    /// For connections that belong to no link.
    pub transport: Transport,
    /// How long a lookup waits for an arriving reply before it asks another node.
    pub transfer_timeout: Duration,
    /// The validator to ask first for a large reply, if not the nearest.
    pub bulk_source: Mutex<Option<ValidatorIndex>>,
}

fn list_members(links: &[Link], preference: &[ValidatorIndex], set: &ValidatorSet) -> Members {
    let active =
        preference.iter().filter(|index| links[index.to_usize()].find_address(set).is_some());
    Members {
        stakes: active.map(|&index| (index, set.get_stake(index))).collect(),
        witness_stake: set.get_witness_stake(),
        quorum_stake: set.get_quorum_stake(),
    }
}

impl Validators {
    /// `config` must have passed its check.
    pub fn new(context: Arc<ChainContext>, config: &ClientConfig) -> Self {
        let all = ValidatorMask::from_count(MAX_VALIDATOR_COUNT);
        let configurations =
            SharedConfigurations::with_store(context.clone(), config.checkpoint_store.clone());
        let authenticator =
            Arc::new(Authenticator::new(configurations.clone(), config.reader.clone()));
        let transport = Transport {
            tls: config.tls.clone(),
            uses_node_key: !config.is_plaintext,
            authenticator: Some(authenticator.clone()),
            ..Transport::default()
        };
        let failures = broadcast::Sender::new(MAX_UNREAD_FAILURES);
        let create_link = |index| Link::new(index, config, &transport, failures.clone());
        let links: Vec<_> = all.iter_indexes().map(create_link).collect();
        let configured = config.iter_validator_indexes();
        let others = all - configured.clone().collect();
        let preference: Vec<_> = configured.chain(others.iter_indexes()).collect();
        let ClientConfig { initial_resend_timeout, overload_timeout, .. } = *config;
        let mut submitter = Submitter::new(
            SubmitterConfig { initial_resend_timeout, overload_timeout },
            list_members(&links, &preference, &context.validators),
            rand::random(),
        );
        for (&validator, &round_trip) in config.round_trips.iter().filter(|it| all.contains(*it.0))
        {
            submitter.selector.record_round_trip(validator, round_trip);
        }
        Self {
            genesis_context: context,
            verifier: Verifier::new(configurations.clone()),
            configurations,
            authenticator,
            links,
            preference,
            submitter: Mutex::new(submitter),
            created_at: Instant::now(),
            survey: Once::new(),
            archives: Archives::new(config),
            scans: Scans::default(),
            stalls: Stalls::default(),
            failures,
            requires_unanimous_denial: config.requires_unanimous_denial,
            transport: Transport { shared_pool: Some(OnceLock::new()), ..transport },
            transfer_timeout: config.lookup_timeout / 2,
            bulk_source: Mutex::default(),
        }
    }

    /// Returns the submitter and its clock. A caller other than the tracker must cause no action.
    pub fn lock_submitter(&self) -> (MutexGuard<'_, Submitter>, MonotonicTime) {
        (lock_mutex(&self.submitter), MonotonicTime(0) + self.created_at.elapsed())
    }

    pub fn convert_to_instant(&self, time: MonotonicTime) -> Instant {
        self.created_at + Duration::from_nanos(time.0)
    }

    /// Connects to every validator whose distance is unknown. Only the first call has an effect.
    pub fn start_survey(&self) {
        self.survey.call_once(|| {
            let links = self.links.iter().filter(|link| link.measures_round_trip);
            links.for_each(|link| link.demand.notify_one());
        });
    }

    /// Passes the latest configuration to the submitter, and returns the validators with an address.
    pub fn update_members(&self) -> ValidatorMask {
        let (mut submitter, _) = self.lock_submitter();
        let members = list_members(&self.links, &self.preference, &self.get_context().validators);
        let active = members.stakes.iter().map(|member| member.0).collect();
        submitter.selector.set_members(members);
        active
    }

    /// Returns the validators with an address, in the order in which to query them.
    pub fn rank_validators(&self) -> Vec<ValidatorIndex> {
        let (submitter, now) = self.lock_submitter();
        submitter.selector.rank_for_query(now)
    }

    pub fn demote_validator(&self, validator: ValidatorIndex, failure: impl std::fmt::Display) {
        tracing::debug!(%validator, %failure, "validator demoted");
        self.get_link(validator).record_failure(failure);
        let (mut submitter, now) = self.lock_submitter();
        submitter.selector.demote_validator(now, validator);
    }

    pub fn get_link(&self, validator: ValidatorIndex) -> &Link {
        &self.links[validator.to_usize()]
    }

    /// Yields every link, the configured ones first and in their order.
    pub fn iter_links(&self) -> impl Iterator<Item = &Link> {
        self.preference.iter().map(|&validator| self.get_link(validator))
    }

    /// Returns the latest known configuration, in which stake is counted.
    pub fn get_context(&self) -> Arc<ChainContext> {
        self.configurations.get_latest()
    }

    pub fn find_endpoint(&self, link: &Link) -> Result<Endpoint, ConnectionError> {
        link.find_endpoint(&self.get_context().validators).ok_or(ConnectionError::Removed)
    }

    /// After a failure at the ledger's address, switches to the configured one if the validator
    /// answers there: without a quorum, nobody can correct the ledger. The probe is a task of its
    /// own, so that an outdated endpoint delays no attempt at the ledger's address.
    pub fn handle_failed_endpoint(self: &Arc<Self>, failed: Endpoint, probes: &mut JoinSet<()>) {
        while probes.try_join_next().is_some() {}
        let (validators, link) = (self.clone(), self.get_link(failed.validator));
        let Some(endpoint) = link.get_configured_endpoint().filter(|endpoint| *endpoint != failed)
        else {
            return link.set_outdated_address(None);
        };
        probes.spawn(async move {
            let (link, chain_id) =
                (validators.get_link(endpoint.validator), validators.genesis_context.chain_id);
            let result = Connection::open(chain_id, &endpoint, &link.transport).await;
            link.set_outdated_address(result.is_ok().then_some(failed.address));
        });
    }

    /// Fetches from the sender of `response` the proofs that it depends on, if any is missing.
    pub async fn follow_response(
        &self,
        link: &Link,
        response: &Response,
    ) -> Result<(), ConnectionError> {
        if !self.configurations.covers_response(response) {
            let endpoint = self.find_endpoint(link)?;
            self.configurations.follow_response(&endpoint, &link.transport, response).await?;
            self.update_members();
        }
        Ok(())
    }

    /// Returns whether `set` holds more than `f` stake, and so an honest validator.
    pub fn has_witness_stake(&self, set: ValidatorMask) -> bool {
        let validators = &self.get_context().validators;
        validators.sum_stake(set.iter_indexes()) >= validators.get_witness_stake()
    }

    pub fn has_quorum_stake(&self, set: ValidatorMask) -> bool {
        let validators = &self.get_context().validators;
        validators.sum_stake(set.iter_indexes()) >= validators.get_quorum_stake()
    }

    /// Returns the first validator's failure, if every validator has a permanent one.
    pub fn find_permanent_failure(&self) -> Option<LookupError> {
        let mut failures = self.iter_links().filter_map(|link| {
            let (validator, address) =
                (link.validator, self.find_endpoint(link).ok()?.redact_address());
            let create_error = |detail| LookupError::ValidatorFailed { validator, address, detail };
            Some(link.get_permanent_failure().map(create_error))
        });
        failures.next()?.filter(|_| failures.all(|failure| failure.is_some()))
    }

    /// Explains to a user why no answer came.
    pub fn describe_failures(&self) -> String {
        self.describe_first_failures(MAX_DESCRIBED_FAILURES)
    }

    pub fn describe_first_failures(&self, max_count: usize) -> String {
        let describe_failure = |link: &Link| {
            Some(format!("{}: {}", self.find_endpoint(link).ok()?, link.get_last_failure()?))
        };
        // The tracker calls this with the submitter locked.
        let members = self.iter_links().filter(|link| self.find_endpoint(link).is_ok());
        let has_enough_stake = self.has_witness_stake(members.map(|link| link.validator).collect());
        let stake_failure = (!has_enough_stake && !self.archives.are_sole_source()).then(|| {
            "the endpoints hold at most f stake, so their answers are not conclusive".to_owned()
        });
        let archive_failure = lock_mutex(&self.archives.last_failure).clone();
        let failures: Vec<_> = (self.configurations.get_conflict().into_iter())
            .chain(stake_failure)
            .chain(archive_failure)
            .chain(self.iter_links().filter_map(describe_failure))
            .take(max_count)
            .collect();
        if failures.is_empty() { "no validator failed".to_owned() } else { failures.join("; ") }
    }
}
