//! Asking validators for their status.

use std::time::Duration;

use dalton_client::probe_endpoint;
use dalton_types::ValidatorStatus;
use futures_util::future::join_all;

use crate::Layout;

const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the status of each validator in order, or `None` for one that does not answer in time.
pub async fn query_statuses(layout: &Layout) -> Vec<Option<ValidatorStatus>> {
    let chain_id = layout.get_context().chain_id;
    join_all(layout.get_endpoints().into_iter().map(|endpoint| async move {
        tokio::time::timeout(QUERY_TIMEOUT, probe_endpoint(chain_id, &endpoint, None))
            .await
            .ok()?
            .ok()?
    }))
    .await
}
