//! Refusing to raise the format of a data directory, or to restore one, while the chain runs an earlier release.
//!
//! The validator could neither join nor report a staged release, and opening the directory would leave
//! no way back. Without such evidence it starts, because a halted chain is upgraded without a switch.

use std::sync::Arc;

use dalton_client::{files, probe_rules_version};
use dalton_node_runtime::{
    NodeError, ReleaseStore, UpgradeError, build_runtime, describe_system_error,
};
use dalton_storage::{has_earlier_format, read_configuration_proofs};
use dalton_types::{ChainContext, ConfigurationChain, RulesVersion, ValidatorMask};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use crate::{NodeConfig, list_endpoints};

pub fn check_early_start(config: &NodeConfig) -> Result<(), NodeError> {
    let directory = &config.data_directory;
    if !has_earlier_format(directory) || ReleaseStore::in_data_directory(directory).has_switched() {
        return Ok(());
    }
    let mut chain = ConfigurationChain::new(Arc::new(files::load_genesis(&config.genesis_file)?.1));
    // The start reports an invalid proof.
    let _ = chain.append_proofs(&read_configuration_proofs(directory));
    check_chain_rules(config, chain.get_latest())
}

/// Fails if the validators of `context` still run an earlier release. It blocks for up to 3 s.
pub fn check_chain_rules(config: &NodeConfig, context: &ChainContext) -> Result<(), NodeError> {
    // On a thread of its own, because the caller may be inside another runtime.
    let run_probes = || {
        let runtime = build_runtime(&mut tokio::runtime::Builder::new_current_thread())?;
        let is_early = runtime.block_on(commits_earlier_rules(config, context));
        runtime.shutdown_background();
        Ok(is_early)
    };
    let result = std::thread::scope(|scope| scope.spawn(run_probes).join());
    let result = result.map_err(|_| NodeError::Panicked("probes"))?;
    match result.map_err(describe_system_error("start the runtime that probes the validators"))? {
        true => Err(UpgradeError::EarlyStart.into()),
        false => Ok(()),
    }
}

/// Returns whether validators with more than `f` stake commit a block under earlier rules.
async fn commits_earlier_rules(config: &NodeConfig, context: &ChainContext) -> bool {
    let probe_endpoint = |endpoint| async move {
        (probe_rules_version(context.chain_id, &endpoint).await, endpoint.validator)
    };
    let mut probes: FuturesUnordered<_> =
        list_endpoints(config, context).into_iter().map(probe_endpoint).collect();
    let (validators, mut witnesses) = (&context.validators, ValidatorMask::EMPTY);
    while let Some((rules_version, index)) = probes.next().await {
        if rules_version.is_some_and(|it| it < RulesVersion::CURRENT)
            && validators.get_entry(index).is_some()
        {
            witnesses |= index.into();
        }
        if validators.sum_stake(witnesses.iter_indexes()) >= validators.get_witness_stake() {
            return true;
        }
    }
    false
}
