//! The task of one link: it connects on demand, writes queued frames and dispatches responses.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use dalton_types::{CERTIFICATE_VERSION, TransactionCertificate, ValidatorIndex, ValidatorMask};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::Endpoint;
use crate::connection::{
    Connection, ConnectionError, Reader, Writer, move_private_frames, read_until_silence,
};
use crate::link::{Link, PROBE_REQUEST_ID};
use crate::protocol::submitter::{DisconnectCause, get_commit_age};
use crate::protocol::{Hello, Reply, Response};
use crate::stale_connection::ConnectionMonitor;
use crate::tracker::Tracker;
use crate::validators::compute_backoff;
use crate::verifier::VerifyError;

const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(50);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(500);
/// Replaces the delays above while the client has no submission and no query for the validator.
const IDLE_RECONNECT_DELAY: Duration = Duration::from_secs(5);
/// After this silence the client sends a status query, and after twice this it disconnects: TCP
/// alone takes minutes to notice a lost peer.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// A connection to a validator that is not on standby closes after this long without a request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);

/// Starts the task of each link once it has an address.
pub(crate) async fn run_links(tracker: Arc<Tracker>) {
    let mut changes = tracker.validators.configurations.subscribe_to_changes();
    let (mut tasks, mut started) = (JoinSet::new(), ValidatorMask::EMPTY);
    loop {
        for validator in (tracker.validators.update_members() - started).iter_indexes() {
            tasks.spawn(run_link(tracker.clone(), validator));
            started |= validator.into();
        }
        changes.changed().await.expect("the tracker holds the sender");
    }
}

async fn run_link(tracker: Arc<Tracker>, validator: ValidatorIndex) {
    let link = tracker.validators.get_link(validator);
    let (mut failure_count, mut address_probes) = (0, JoinSet::new());
    let mut next_stale_check_at = Instant::now();
    link.demand.notified().await;
    loop {
        let (started_at, mut cause) = (Instant::now(), DisconnectCause::Unreachable);
        let endpoint = tracker.validators.find_endpoint(link);
        let Err(error) = run_connection(&tracker, link, &mut cause, &mut next_stale_check_at).await;
        tracing::debug!(%validator, %error, "connection ended");
        let is_replaced = matches!(error, ConnectionError::Moved | ConnectionError::Stale);
        match error {
            ConnectionError::Idle => cause = DisconnectCause::Idle,
            ConnectionError::Stale => cause = DisconnectCause::Stale,
            ConnectionError::Invalid(_) => tracker.validators.demote_validator(validator, error),
            _ => link.record_connection_failure(error),
        }
        tracker.handle_disconnect(validator, cause, is_replaced);
        if started_at.elapsed() > MAX_RECONNECT_DELAY {
            failure_count = 0;
        }
        if cause == DisconnectCause::Idle {
            link.demand.notified().await;
            continue;
        }
        if is_replaced {
            continue;
        }
        if let Ok(endpoint) = endpoint {
            tracker.validators.handle_failed_endpoint(endpoint, &mut address_probes);
        }
        sleep(compute_backoff(MIN_RECONNECT_DELAY, failure_count, MAX_RECONNECT_DELAY)).await;
        failure_count = failure_count.saturating_add(1);
        let wait_for_demand = async {
            tokio::select! {
                () = tracker.wait_for_submission() => {}
                () = link.demand.notified() => {}
            }
        };
        let _ = timeout(IDLE_RECONNECT_DELAY, wait_for_demand).await;
    }
}

/// Writes requests without waiting for the validator's `Hello`, which saves a round trip.
async fn run_connection(
    tracker: &Tracker,
    link: &Link,
    cause: &mut DisconnectCause,
    next_stale_check_at: &mut Instant,
) -> Result<Infallible, ConnectionError> {
    let hello = Hello::new(tracker.validators.genesis_context.chain_id, link.validator);
    let (endpoint, started_at) = (tracker.validators.find_endpoint(link)?, Instant::now());
    let connect = Connection::send_hello(&hello, &endpoint, &link.transport);
    let mut connection = run_unless_moved(tracker, &endpoint, connect).await?;
    *cause = DisconnectCause::Failed;
    let monitor = ConnectionMonitor::default();
    // The handshake has its own timeout.
    monitor.suspend_checks();
    let read_frames = async {
        run_unless_moved(tracker, &endpoint, connection.reader.read_hello(&hello)).await?;
        let round_trip_count = if link.transport.uses_tls(&endpoint) { 3 } else { 2 };
        tracker.update_submitter(|submitter, now| submitter.handle_handshake(now, link.validator));
        record_frame(tracker, link, Some(started_at.elapsed() / round_trip_count));
        link.clear_failure();
        // Its reply names the configuration, which a refusal or an unsigned answer does not.
        link.queue_probe(false);
        read_responses(tracker, link, &mut connection.reader, &monitor).await
    };
    let exchange_frames = async {
        tokio::select! {
            result = read_frames => result,
            result = write_requests(link, &mut connection.writer, &monitor) => result,
        }
    };
    // If this process was stalled, responses that have arrived must be read first.
    tokio::select! {
        biased;
        result = exchange_frames => result,
        () = monitor.wait_until_stale(tracker, &endpoint, next_stale_check_at) => {
            Err(ConnectionError::Stale)
        }
    }
}

/// Abandons `step` once a configuration gives the validator another address than `endpoint`.
async fn run_unless_moved<T>(
    tracker: &Tracker,
    endpoint: &Endpoint,
    step: impl Future<Output = Result<T, ConnectionError>>,
) -> Result<T, ConnectionError> {
    let (validators, mut step) = (&tracker.validators, std::pin::pin!(step));
    let link = validators.get_link(endpoint.validator);
    let mut changes = validators.configurations.subscribe_to_changes();
    while validators.find_endpoint(link)? == *endpoint {
        tokio::select! {
            result = &mut step => return result,
            _ = changes.changed() => {}
        }
    }
    Err(ConnectionError::Moved)
}

fn record_frame(tracker: &Tracker, link: &Link, round_trip: Option<Duration>) {
    let (mut submitter, now) = tracker.validators.lock_submitter();
    submitter.selector.handle_frame(now, link.validator);
    if let Some(round_trip) = round_trip.filter(|_| link.measures_round_trip) {
        submitter.selector.record_round_trip(link.validator, round_trip);
    }
}

/// All frames that are queued during one write share the next. Only private queries wait for a
/// hardware key's token.
async fn write_requests(
    link: &Link,
    writer: &mut Writer,
    monitor: &ConnectionMonitor,
) -> Result<Infallible, ConnectionError> {
    let (mut frames, mut private_frames, mut signing) = (Vec::new(), Vec::new(), JoinSet::new());
    loop {
        link.take_frames(&mut frames);
        if let Some((audience, authenticator)) = writer.find_anonymous_session()
            && authenticator.is_reader_blocking()
        {
            move_private_frames(&authenticator, &mut frames, &mut private_frames).await;
            if !private_frames.is_empty() && signing.is_empty() {
                signing.spawn(async move { authenticator.sign_token(audience).await.ok()? });
            }
        }
        if !frames.is_empty() {
            monitor.record_write();
        }
        writer.write_frames(&frames).await?;
        tokio::select! {
            () = link.demand.notified() => {}
            Some(token) = signing.join_next() => {
                monitor.record_write();
                let frames = std::mem::take(&mut private_frames);
                writer.write_with_token(token.ok().flatten(), &frames).await?;
            }
        }
    }
}

async fn read_responses(
    tracker: &Tracker,
    link: &Link,
    reader: &mut Reader,
    monitor: &ConnectionMonitor,
) -> Result<Infallible, ConnectionError> {
    let (validator, mut latest_block) = (link.validator, None);
    let mut last_use = (link.get_request_count(), Instant::now());
    loop {
        let response = match reader.take_buffered_frame()? {
            Some(response) => response,
            None => wait_for_response(tracker, link, reader, monitor, &mut last_use).await?,
        };
        tracker.validators.follow_response(link, &response).await?;
        match response {
            Response::Header(certified) => {
                let block = tracker.validators.verifier.verify_header(certified)?;
                latest_block = Some((tracker.validators.verifier.find_proofs(&block)?, block));
                link.clear_failure();
            }
            Response::Included(inclusion) => {
                let block = latest_block.clone();
                let (configurations, block) =
                    block.ok_or(VerifyError::Response("a proof precedes every header"))?;
                inclusion.verify(&block.header).map_err(VerifyError::from)?;
                let version = CERTIFICATE_VERSION;
                tracker.handle_commit(
                    validator,
                    TransactionCertificate { version, configurations, block, inclusion },
                );
            }
            Response::Refused { request_id, refusal } => {
                tracker.handle_refusal(validator, request_id, refusal);
            }
            Response::Reply { request_id: PROBE_REQUEST_ID, reply } => {
                handle_probe_reply(tracker, link, reply);
            }
            Response::Reply { request_id, reply } => link.handle_reply(request_id, reply),
            Response::Accepted { .. } => {
                tracker
                    .update_submitter(|submitter, now| submitter.handle_acceptance(now, validator));
            }
            Response::Closing { reason } => return Err(ConnectionError::from_closing(&reason)),
        }
    }
}

fn handle_probe_reply(tracker: &Tracker, link: &Link, reply: Reply) {
    let Some(probe) = link.take_probe() else { return };
    record_frame(tracker, link, Some(probe.queued_at.elapsed()));
    if let (true, Reply::Status(status)) = (probe.is_for_submitter, reply) {
        tracker.update_submitter(|submitter, now| {
            submitter.handle_status(now, link.validator, get_commit_age(&status));
        });
    }
}

/// `last_use` is the link's request count, and when that value was first seen.
async fn wait_for_response(
    tracker: &Tracker,
    link: &Link,
    reader: &mut Reader,
    monitor: &ConnectionMonitor,
    last_use: &mut (u64, Instant),
) -> Result<Response, ConnectionError> {
    monitor.record_wait(reader.get_buffered_bytes() > 0);
    let record_growth = || {
        link.record_frame_growth();
        monitor.record_wait(true);
    };
    let mut response = read_until_silence(reader, KEEPALIVE_INTERVAL, record_growth).await?;
    if response.is_none() {
        if last_use.0 != link.get_request_count() {
            *last_use = (link.get_request_count(), Instant::now());
        } else if last_use.1.elapsed() >= IDLE_TIMEOUT {
            let (submitter, now) = tracker.validators.lock_submitter();
            if !submitter.selector.list_standby_validators(now).contains(link.validator) {
                return Err(ConnectionError::Idle);
            }
        }
        link.queue_probe(false);
        response = read_until_silence(reader, KEEPALIVE_INTERVAL, record_growth).await?;
    }
    let response = response.ok_or(ConnectionError::TimedOut(2 * KEEPALIVE_INTERVAL))?;
    monitor.suspend_checks();
    record_frame(tracker, link, None);
    Ok(response)
}
