//! What a gateway answers on its operator port.

use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use super::GatewayState;
use crate::metrics::encode_registry;
use crate::operator_port::MonitoredNode;

impl MonitoredNode for GatewayState {
    /// The failure of any other thread ends the process.
    async fn check_liveness(&self) -> Result<(), String> {
        Ok(())
    }

    async fn check_readiness(&self) -> Result<(), String> {
        self.check_registration()?;
        self.get_status()
            .is_current
            .then_some(())
            .ok_or("the gateway has no recent block".to_owned())
    }

    async fn collect_metrics(&self) -> Result<String, String> {
        let (status, mut registry) = (self.get_status(), Registry::with_prefix("dalton_gateway"));
        let age_ms = status.cluster_time_ms.get_ms_since(status.committed_time_ms);
        for (name, help, value) in [
            ("height", "The last block that it has executed", status.committed_height.0 as f64),
            ("block_age_seconds", "The age of that block", age_ms as f64 / 1000.0),
            (
                "history_start",
                "It holds every block from this one on",
                status.history_start.0 as f64,
            ),
            ("ready", "1 if it is registered and has a recent block", status.is_current.into()),
        ] {
            registry.register(name, help, ConstGauge::new(value));
        }
        Ok(encode_registry(&registry))
    }
}
