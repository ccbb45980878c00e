//! Detects a connection that a firewall or NAT has dropped without a reset.
//!
//! Silence alone does not show that. A connection is stale only if a new one answers a status query
//! while an older query on it is still unanswered, which a slow validator does not cause.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Endpoint;
use crate::connection::{Connection, ConnectionError};
use crate::link::{Link, MAX_TRANSFER_PAUSE, PROBE_REQUEST_ID};
use crate::protocol::{Query, Request, Response};
use crate::tracker::Tracker;

/// With one round trip, the silence before the status query, and again before the new connection.
const SILENCE_MARGIN: Duration = Duration::from_millis(125);
const MAX_ROUND_TRIP: Duration = Duration::from_secs(5);
/// On a slow link the status query waits behind the pending submissions.
const DELAY_PER_SUBMISSION: Duration = Duration::from_millis(10);
const MAX_COUNTED_SUBMISSIONS: usize = 150;
/// The old connection gets as long again as the new one took, and at least this.
const MIN_GRACE_PERIOD: Duration = Duration::from_millis(100);
/// The least time between two checks of one validator, and after one that could not connect.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
const CHECK_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Activity {
    #[default]
    Idle,
    /// Nothing has arrived since a write.
    AwaitingResponse,
    IncompleteFrame,
    /// A frame is being handled, or the handshake is running.
    Busy,
}

#[derive(Default)]
pub(crate) struct ConnectionMonitor(watch::Sender<Activity>);

impl ConnectionMonitor {
    pub fn record_write(&self) {
        self.0.send_if_modified(|activity| {
            (*activity == Activity::Idle).then(|| *activity = Activity::AwaitingResponse).is_some()
        });
    }

    pub fn suspend_checks(&self) {
        self.0.send_replace(Activity::Busy);
    }

    /// Call this when the reader starts to wait, and whenever an incomplete frame has grown.
    pub fn record_wait(&self, has_incomplete_frame: bool) {
        self.0.send_replace(if has_incomplete_frame {
            Activity::IncompleteFrame
        } else {
            Activity::Idle
        });
    }

    /// `next_check_at` outlives the connection, so that it also limits the replacements.
    pub async fn wait_until_stale(
        &self,
        tracker: &Tracker,
        endpoint: &Endpoint,
        next_check_at: &mut Instant,
    ) {
        let mut activity = self.0.subscribe();
        loop {
            let current = *activity.borrow_and_update();
            let detect_staleness = async {
                match current {
                    Activity::Idle | Activity::Busy => std::future::pending().await,
                    Activity::AwaitingResponse => {}
                    // A replacement would restart the transfer.
                    Activity::IncompleteFrame => sleep(MAX_TRANSFER_PAUSE).await,
                }
                check_connection(tracker, endpoint, next_check_at).await
            };
            tokio::select! {
                biased;
                _ = activity.changed() => {}
                () = detect_staleness => return,
            }
        }
    }
}

/// Returns once the connection is stale. The caller cancels it when anything arrives.
async fn check_connection(tracker: &Tracker, endpoint: &Endpoint, next_check_at: &mut Instant) {
    let link = tracker.validators.get_link(endpoint.validator);
    sleep(SILENCE_MARGIN).await;
    let round_trip = tracker.validators.lock_submitter().0.selector.get_round_trip(link.validator);
    let round_trip = round_trip.unwrap_or_default().min(MAX_ROUND_TRIP);
    sleep(round_trip).await;
    link.queue_probe(false);
    let submission_count = tracker.count_submissions().min(MAX_COUNTED_SUBMISSIONS) as u32;
    sleep(SILENCE_MARGIN + round_trip + DELAY_PER_SUBMISSION * submission_count).await;
    loop {
        sleep_until(*next_check_at).await;
        let started_at = Instant::now();
        *next_check_at = started_at + CHECK_INTERVAL;
        match Box::pin(query_on_new_connection(tracker, link, endpoint)).await {
            Ok(Response::Reply { .. }) => {
                return sleep(started_at.elapsed().max(MIN_GRACE_PERIOD)).await;
            }
            Ok(_) => {}
            Err(_) => *next_check_at = Instant::now() + CHECK_RETRY_DELAY,
        }
    }
}

async fn query_on_new_connection(
    tracker: &Tracker,
    link: &Link,
    endpoint: &Endpoint,
) -> Result<Response, ConnectionError> {
    let chain_id = tracker.validators.genesis_context.chain_id;
    let request = Request::Query { request_id: PROBE_REQUEST_ID, query: Query::Status };
    let connection = Connection::open_with_request(chain_id, endpoint, &link.transport, &request);
    connection.await?.reader.read_frame().await
}
