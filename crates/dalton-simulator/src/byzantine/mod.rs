//! Byzantine behaviours, for both runners.
//!
//! A Byzantine validator is the production [`Validator`] behind a stack of [`Interceptor`]s, one
//! per behaviour. To add a behaviour, write a file with its configuration and its interceptor, and
//! add a variant to [`Behaviour`]. An interceptor must be deterministic, and must share no mutable
//! state with its accomplices: the simulator runs them on different threads.

mod actions;
mod bad_dealer;
mod clock_offset;
mod corrupt_catch_up;
mod corrupt_shares;
mod cutoff_attack;
mod cutoff_votes;
mod discarding_entry;
mod equivocating_probes;
mod equivocation;
mod false_attestations;
mod false_evidence;
mod false_heights;
mod false_queue_delay;
mod false_reports;
mod faulty_relay;
mod flooding_batches;
mod flooding_chunks;
mod future_vote_inclusion;
mod hidden_batches;
mod interceptor;
mod invalid_client_signatures;
mod invalid_validator_signatures;
mod late_proposal;
mod leader_order;
mod mirrored_probes;
mod repeated_rejoin;
mod selective_batches;
mod silent_leader;
mod single_holder_batches;
mod slow_catch_up;
mod slow_leader;
mod stale_view_start;
mod twins;
mod unknown_batch_votes;
mod withheld_shares;
mod withheld_time_votes;
mod withheld_votes;
mod wrapper;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use dalton_types::{Signer, ValidatorIndex};
use dalton_validator::{DisseminationConfig, Validator};
pub use interceptor::{Context, Interceptor};
pub use leader_order::{find_chain_name, list_first_leaders};
use serde::Deserialize;

use self::wrapper::ByzantineValidator;
use crate::history::ReferenceTime;
use crate::plan::Plan;
use crate::recorder::ObservedMachine;
use crate::scenario::ScenarioError;

/// The `behaviour` key of a `[[byzantine]]` table, with the keys that belong to it. Each
/// configuration rejects unknown keys.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(tag = "behaviour", rename_all = "snake_case")]
pub enum Behaviour {
    BadDealer(bad_dealer::BadDealer),
    ClockOffset(clock_offset::ClockOffset),
    CorruptCatchUp(corrupt_catch_up::CorruptCatchUp),
    CorruptShares(corrupt_shares::CorruptShares),
    CutoffAttack(cutoff_attack::CutoffAttack),
    CutoffVotes(cutoff_votes::CutoffVotes),
    DiscardingEntry(discarding_entry::DiscardingEntry),
    Equivocation(equivocation::Equivocation),
    FalseAttestations(false_attestations::FalseAttestations),
    FalseEvidence(false_evidence::FalseEvidence),
    FalseHeights(false_heights::FalseHeights),
    FalseQueueDelay(false_queue_delay::FalseQueueDelay),
    FalseReports(false_reports::FalseReports),
    FaultyRelay(faulty_relay::FaultyRelay),
    FloodingBatches(flooding_batches::FloodingBatches),
    FloodingChunks(flooding_chunks::FloodingChunks),
    FutureVoteInclusion(future_vote_inclusion::FutureVoteInclusion),
    HiddenBatches(hidden_batches::HiddenBatches),
    InvalidClientSignatures(invalid_client_signatures::InvalidClientSignatures),
    InvalidValidatorSignatures(invalid_validator_signatures::InvalidValidatorSignatures),
    LateProposal(late_proposal::LateProposal),
    #[serde(rename = "junk_votes")]
    UnknownBatchVotes(unknown_batch_votes::UnknownBatchVotes),
    RepeatedRejoin(repeated_rejoin::RepeatedRejoin),
    SelectiveBatches(selective_batches::SelectiveBatches),
    SilentLeader(silent_leader::SilentLeader),
    SingleHolderBatches(single_holder_batches::SingleHolderBatches),
    SlowCatchUp(slow_catch_up::SlowCatchUp),
    SlowLeader(slow_leader::SlowLeader),
    StaleViewStart(stale_view_start::StaleViewStart),
    Twins(twins::Twins),
    #[serde(rename = "two_faced_probes")]
    EquivocatingProbes(equivocating_probes::EquivocatingProbes),
    MirroredProbes(mirrored_probes::MirroredProbes),
    WithheldShares(withheld_shares::WithheldShares),
    WithheldTimeVotes(withheld_time_votes::WithheldTimeVotes),
    WithheldVotes(withheld_votes::WithheldVotes),
}

impl Behaviour {
    pub(crate) fn validate(&self) -> Result<(), ScenarioError> {
        self.get_config().validate()
    }

    fn get_config(&self) -> &dyn BehaviourConfig {
        match self {
            Self::BadDealer(config) => config,
            Self::ClockOffset(config) => config,
            Self::CorruptCatchUp(config) => config,
            Self::CorruptShares(config) => config,
            Self::CutoffAttack(config) => config,
            Self::CutoffVotes(config) => config,
            Self::DiscardingEntry(config) => config,
            Self::Equivocation(config) => config,
            Self::FalseAttestations(config) => config,
            Self::FalseEvidence(config) => config,
            Self::FalseHeights(config) => config,
            Self::FalseQueueDelay(config) => config,
            Self::FalseReports(config) => config,
            Self::FaultyRelay(config) => config,
            Self::FloodingBatches(config) => config,
            Self::FloodingChunks(config) => config,
            Self::FutureVoteInclusion(config) => config,
            Self::HiddenBatches(config) => config,
            Self::InvalidClientSignatures(config) => config,
            Self::InvalidValidatorSignatures(config) => config,
            Self::LateProposal(config) => config,
            Self::UnknownBatchVotes(config) => config,
            Self::RepeatedRejoin(config) => config,
            Self::SelectiveBatches(config) => config,
            Self::SilentLeader(config) => config,
            Self::SingleHolderBatches(config) => config,
            Self::SlowCatchUp(config) => config,
            Self::SlowLeader(config) => config,
            Self::StaleViewStart(config) => config,
            Self::Twins(config) => config,
            Self::EquivocatingProbes(config) => config,
            Self::MirroredProbes(config) => config,
            Self::WithheldShares(config) => config,
            Self::WithheldTimeVotes(config) => config,
            Self::WithheldVotes(config) => config,
        }
    }
}

trait BehaviourConfig {
    fn validate(&self) -> Result<(), ScenarioError> {
        Ok(())
    }

    /// Returns whether the behaviour changes or withholds the validator's own batches, which the
    /// validator must then send whole.
    fn needs_whole_batches(&self) -> bool {
        false
    }

    /// Called at each start of a Byzantine validator's process.
    fn create_interceptor(&self) -> Box<dyn Interceptor>;
}

/// What every Byzantine validator knows.
pub struct Coalition {
    pub plan: Arc<Plan>,
    /// The key of each Byzantine validator, and of no other.
    pub validator_keys: BTreeMap<ValidatorIndex, Arc<dyn Signer>>,
    /// The key of a colluding client, which has an account.
    pub client_key: Arc<dyn Signer>,
    /// The start of the measured period, once the runner has chosen it.
    pub origin: OnceLock<ReferenceTime>,
}

/// Applies the behaviours that the plan gives `validator`, the first one closest to the network.
pub fn apply_behaviours(
    mut validator: Validator,
    coalition: &Arc<Coalition>,
) -> Box<dyn ObservedMachine> {
    let behaviours =
        &coalition.plan.validators[validator.get_identity().index.to_usize()].behaviours;
    if behaviours.is_empty() {
        return Box::new(validator);
    }
    if behaviours.iter().any(|config| config.behaviour.get_config().needs_whole_batches()) {
        let config = coalition.plan.scenario.dissemination;
        validator.set_dissemination_config(DisseminationConfig { stream_batches: false, ..config });
    }
    let interceptors =
        behaviours.iter().map(|config| config.behaviour.get_config().create_interceptor());
    Box::new(ByzantineValidator::new(validator, interceptors.collect(), Arc::clone(coalition)))
}
