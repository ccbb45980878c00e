//! What a validator answers on its operator port.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use dalton_node_server::{INSPECTION_TIMEOUT, MonitoredNode};
use dalton_node_setup::NodeConfig;
use dalton_storage::BlockReader;
use dalton_types::ValidatorStatus;
use dalton_validator::Validator;
use tokio::time::timeout;

use crate::health::{diagnose_stall, get_replication_status};
use crate::inbox::Inbox;
use crate::metrics::{CommitMetrics, create_registry, encode_metrics};

pub struct MonitoredValidator {
    pub inbox: Inbox,
    pub metrics: CommitMetrics,
    pub config: NodeConfig,
    pub reader: BlockReader,
    /// The blocks that are prunable and not pruned yet.
    pub prunable_block_count: Arc<AtomicU64>,
}

impl MonitoredNode for MonitoredValidator {
    async fn check_liveness(&self) -> Result<(), String> {
        self.inspect_validator(|_, _| ()).await
    }

    async fn check_readiness(&self) -> Result<(), String> {
        let reader = self.reader.clone();
        let result = self.inspect_validator(move |validator, status| {
            check_serving(validator, status)?;
            let replication = get_replication_status(validator, status, &reader);
            let state = replication.get_state();
            let describe_state = || format!("{}: {}", state.get_name(), state.get_description());
            replication.status.is_ready().then_some(()).ok_or_else(describe_state)
        });
        result.await.flatten()
    }

    async fn check_serving(&self) -> Result<(), String> {
        self.inspect_validator(check_serving).await.flatten()
    }

    async fn collect_metrics(&self) -> Result<String, String> {
        let archive_count = self.config.pruning.required_archive_count;
        let reader = self.reader.clone();
        let prunable_block_count = self.prunable_block_count.load(Ordering::Relaxed);
        let registry = self.inspect_validator(move |validator, status| {
            let replication = get_replication_status(validator, status, &reader);
            create_registry(validator, replication, archive_count, prunable_block_count)
        });
        Ok(encode_metrics(registry.await?, &self.metrics, &self.config))
    }
}

impl MonitoredValidator {
    async fn inspect_validator<T: Send + 'static>(
        &self,
        inspect: impl FnOnce(&Validator, ValidatorStatus) -> T + Send + 'static,
    ) -> Result<T, String> {
        let result = timeout(INSPECTION_TIMEOUT, self.inbox.inspect_validator(inspect)).await;
        let cause = || format!("the protocol thread did not answer within {INSPECTION_TIMEOUT:?}");
        result.ok().flatten().ok_or_else(cause)
    }
}

fn check_serving(validator: &Validator, status: ValidatorStatus) -> Result<(), String> {
    if status.is_serving() {
        Ok(())
    } else if validator.is_stopping() {
        Err("stopping: the validator is handing over".to_owned())
    } else if validator.is_log_stalled() {
        Err("disk_stalled: the write-ahead log does not sync, so no vote leaves".to_owned())
    } else if status.is_current {
        Err("disk_full: the free space is below limits.min_free_disk_mib".to_owned())
    } else {
        let diagnosis = diagnose_stall(validator, &status);
        Err(format!("{}: {}", diagnosis.code, diagnosis.message))
    }
}
