//! Asking validators for their status.

use std::time::Duration;

use dalton_client::{Endpoint, probe_endpoint};
use dalton_types::ValidatorStatus;
use futures_util::future::join_all;

use crate::Layout;

const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the status of each validator in order, or `None` for one that does not answer in time.
pub async fn query_statuses(layout: &Layout) -> Vec<Option<ValidatorStatus>> {
    join_all(layout.get_endpoints().iter().map(|endpoint| query_status(layout, endpoint))).await
}

pub(crate) async fn query_status(layout: &Layout, endpoint: &Endpoint) -> Option<ValidatorStatus> {
    let probe = probe_endpoint(layout.get_context().chain_id, endpoint, None);
    tokio::time::timeout(QUERY_TIMEOUT, probe).await.ok()?.ok()?
}
