//! The validator set, the time and the node's own state.

use std::sync::Arc;

use dalton_client_protocol::{ARCHIVE_INDEX, MAX_PROOFS_PER_REPLY, Query, QueryError, Reply};
use dalton_types::{
    Anchor, ChainId, ConfigurationProof, Height, Parameters, PeerClock, Standing, Timestamp,
    ValidatorClockStatus, ValidatorEntry, ValidatorIndex, ValidatorStatus,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::NoParameters;
use crate::Adapter;
use crate::error::ApiError;
use crate::session::describe_unexpected_response;

#[derive(Serialize, JsonSchema)]
pub struct StatusAnswer {
    chain_id: ChainId,
    chain_name: String,
    /// Whether the validator does and holds its full part, so that the next one may go down. Null at an archive.
    is_ready: Option<bool>,
    #[serde(flatten)]
    status: ValidatorStatus,
}

pub async fn get_status(adapter: Arc<Adapter>, _: NoParameters) -> Result<StatusAnswer, ApiError> {
    let status = adapter.get_status().await?;
    Ok(StatusAnswer {
        chain_id: adapter.config.configurations.get_latest().chain_id,
        chain_name: adapter.config.genesis.chain_name.clone(),
        is_ready: get_readiness(&status),
        status,
    })
}

fn get_readiness(status: &ValidatorStatus) -> Option<bool> {
    (status.validator != ARCHIVE_INDEX).then(|| status.is_ready())
}

#[derive(Serialize, JsonSchema)]
pub struct HealthAnswer {
    committed_height: Height,
    /// As in the status.
    is_ready: Option<bool>,
}

pub async fn check_health(
    adapter: Arc<Adapter>,
    _: NoParameters,
) -> Result<HealthAnswer, ApiError> {
    let status = adapter.get_status().await?;
    let committed_height = status.committed_height;
    // An archive is never current, and serves its history all the same.
    Ok((status.is_serving() || status.validator == ARCHIVE_INDEX)
        .then_some(HealthAnswer { committed_height, is_ready: get_readiness(&status) })
        .ok_or(QueryError::Unavailable)?)
}

#[derive(Serialize, JsonSchema)]
pub struct TimeAnswer {
    /// The node's corrected clock.
    cluster_time_ms: Timestamp,
    committed_height: Height,
    committed_time_ms: Timestamp,
}

pub async fn get_time(adapter: Arc<Adapter>, _: NoParameters) -> Result<TimeAnswer, ApiError> {
    let ValidatorStatus { cluster_time_ms, committed_height, committed_time_ms, .. } =
        adapter.get_current_status().await?;
    Ok(TimeAnswer { cluster_time_ms, committed_height, committed_time_ms })
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ConfigurationsParameters {
    /// The number of the last configuration that the client knows.
    #[serde(default)]
    after_number: u64,
}

#[derive(Serialize, JsonSchema)]
pub struct ConfigurationsAnswer {
    /// In order. If there are 16, more may follow.
    #[schemars(length(max = MAX_PROOFS_PER_REPLY))]
    configurations: Vec<ConfigurationProof>,
}

pub async fn list_configurations(
    adapter: Arc<Adapter>,
    ConfigurationsParameters { after_number }: ConfigurationsParameters,
) -> Result<ConfigurationsAnswer, ApiError> {
    match adapter.send_query(Query::Configurations { after_number }).await? {
        Reply::Configurations(configurations) => Ok(ConfigurationsAnswer { configurations }),
        _ => Err(describe_unexpected_response()),
    }
}

#[derive(Serialize, JsonSchema)]
pub struct ValidatorsAnswer {
    configuration_number: u64,
    parameters: Parameters,
    /// The validator that measured the clocks.
    observer: ValidatorIndex,
    /// If not, the standings may be out of date.
    is_current: bool,
    anchor: Option<Anchor>,
    validators: Vec<Validator>,
}

#[derive(Serialize, JsonSchema)]
pub struct Validator {
    index: ValidatorIndex,
    /// From the genesis file; null for a validator that was added later.
    name: Option<String>,
    /// From the node's configuration.
    region: Option<String>,
    #[serde(flatten)]
    entry: ValidatorEntry,
    /// Null if the observer has no fresh measurement.
    clock: Option<PeerClock>,
    standing: Standing,
}

pub async fn list_validators(
    adapter: Arc<Adapter>,
    _: NoParameters,
) -> Result<ValidatorsAnswer, ApiError> {
    let Reply::ClockStatus(status) = adapter.send_query(Query::ClockStatus).await? else {
        return Err(describe_unexpected_response());
    };
    let (config, context) = (&adapter.config, adapter.config.configurations.get_latest());
    let describe_validator = |ValidatorClockStatus { validator: index, clock, standing }| {
        let name = config.genesis.validators.get(index.to_usize()).map(|entry| entry.name.clone());
        let region = config.regions.iter().find(|(_, members)| members.contains(&index));
        let (region, entry) =
            (region.map(|(name, _)| name.clone()), context.validators.get_entry(index)?.clone());
        Some(Validator { index, name, region, entry, clock, standing })
    };
    Ok(ValidatorsAnswer {
        configuration_number: context.configuration_number,
        parameters: context.parameters.clone(),
        observer: status.observer,
        is_current: status.is_current,
        anchor: status.anchor,
        validators: status.validators.into_iter().filter_map(describe_validator).collect(),
    })
}
