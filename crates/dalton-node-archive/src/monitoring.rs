//! What an archive node answers on its operator port.

use dalton_node_server::{INSPECTION_TIMEOUT, MonitoredNode, encode_registry};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tokio::time::timeout;

use crate::Context;

impl MonitoredNode for Context {
    /// The failure of any other thread ends the process.
    async fn check_liveness(&self) -> Result<(), String> {
        Ok(())
    }

    /// The node serves history while validators are down, so only its store decides.
    async fn check_readiness(&self) -> Result<(), String> {
        let result = timeout(INSPECTION_TIMEOUT, self.archive.verify_root()).await;
        let result = result.map_err(|_| format!("store: no answer within {INSPECTION_TIMEOUT:?}"));
        result?.map_err(|error| format!("store: {error}"))
    }

    async fn collect_metrics(&self) -> Result<String, String> {
        let (status, mut registry) = (self.get_status(), Registry::with_prefix("dalton_archive"));
        for (name, help, value) in [
            ("followed_height", "The last block that it has written", status.followed_height.0),
            ("followed_time_seconds", "That block's Unix time", status.followed_time_ms.0 / 1000),
            ("stored_height", "The last block that it serves", status.stored_height.0),
            ("verified_height", "The last block before any damage", status.verified_height.0),
            ("confirmed_height", "Its confirmation on the ledger", status.confirmed_height.0),
            ("failures", "The activities that are failing", status.failures.len() as u64),
        ] {
            registry.register(name, help, ConstGauge::new(value as f64));
        }
        for (name, help, value) in [
            ("followed_transactions", "Transactions written", status.followed_transaction_count),
            ("repaired_windows", "Windows rewritten after damage", status.repaired_window_count),
        ] {
            registry.register(name, help, ConstCounter::new(value));
        }
        Ok(encode_registry(&registry))
    }
}
