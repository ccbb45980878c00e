//! A connection over HTTP. Each group of request frames is one HTTP request, whose response body
//! streams the response frames. The node keeps no state between requests, so any proxy can relay them.

use std::error::Error;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use dalton_types::CertifiedHeader;
use futures_util::{FutureExt, TryStreamExt};
use reqwest::{StatusCode, Url, header, redirect};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::io::StreamReader;

use crate::Endpoint;
use crate::connection::{ConnectionError, PROGRESS_POLL_INTERVAL, Transport};
use crate::link::lock_mutex;
use crate::protocol::{
    FrameReader, HTTP_QUERY_PATH, HTTP_SUBMISSION_PATH, Hello, MAX_HTTP_BODY_BYTES,
    MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES, NODE_KEY_HEADER, NODE_TIME_HEADER, ProtocolError,
    Request, Response, TOKEN_HEADER, append_frame, encode_frame,
};
use crate::tls::ClientTls;
use crate::tls_verifier::find_certificate_error;

/// For the name lookup, TCP, a proxy's tunnel and TLS together.
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(12);
/// Above the 20 s of silence after which a node ends a response.
const READ_TIMEOUT: Duration = Duration::from_secs(30);
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// Keeps a URL near 2 kB, which every proxy accepts.
const MAX_QUERY_BYTES: usize = 900;
/// A request in flight occupies a TCP connection. So each one delays the next write by this much,
/// and more frames share a request.
const SPACING_PER_REQUEST: Duration = Duration::from_millis(1);
const UNSPACED_REQUEST_COUNT: usize = 8;
/// A request is sent a second time once one that started this much later has a response.
const MIN_REORDERING: Duration = Duration::from_millis(100);
/// A larger request may still be leaving a slow link.
const MAX_REPEATED_BYTES: usize = 16 << 10;

/// Describes `error` with all its causes. A refused certificate keeps its type.
pub(crate) fn describe_error_chain(error: &(dyn Error + 'static)) -> io::Error {
    let causes = std::iter::successors(Some(error), |&error| error.source());
    if let Some(refusal) = causes.clone().find_map(find_certificate_error) {
        return io::Error::other(refusal.clone());
    }
    io::Error::other(causes.map(ToString::to_string).collect::<Vec<_>>().join(": "))
}

/// The URL can hold a credential.
fn convert_error(error: reqwest::Error) -> io::Error {
    describe_error_chain(&error.without_url())
}

fn create_pool(transport: &Transport) -> io::Result<reqwest::Client> {
    let load_system_tls = || transport.system_tls.get_or_init(ClientTls::load_default);
    let tls = transport.tls.as_ref().unwrap_or_else(load_system_tls);
    reqwest::Client::builder()
        .tls_backend_preconfigured(tls.to_config())
        .dns_resolver(transport.resolver.clone())
        .http1_only()
        // A redirect would let a node aim the client at any host.
        .redirect(redirect::Policy::none())
        .user_agent(concat!("dalton-client/", env!("CARGO_PKG_VERSION")))
        .connect_timeout(CONNECT_TIMEOUT)
        .read_timeout(READ_TIMEOUT)
        .pool_idle_timeout(POOL_IDLE_TIMEOUT)
        .build()
        .map_err(convert_error)
}

pub(crate) fn open_connection(
    hello: Hello,
    endpoint: &Endpoint,
    transport: &Transport,
) -> Result<(HttpReader, HttpWriter), ConnectionError> {
    let url = endpoint.parse_url()?;
    let shared_pool = transport.shared_pool.as_ref();
    let pool = match shared_pool.and_then(|pool| pool.get()) {
        Some(pool) => pool.clone(),
        None => create_pool(transport)?,
    };
    let pool = shared_pool.map_or(&pool, |shared| shared.get_or_init(|| pool.clone())).clone();
    let (deliveries, receiver) = mpsc::channel(1);
    let target = Arc::new(Target {
        hello,
        url,
        pool,
        endpoint: endpoint.clone(),
        transport: transport.clone(),
        deliveries,
        incomplete_bytes: AtomicUsize::new(0),
        latest_answered_start: watch::Sender::new(Instant::now()),
    });
    let exchanges = Arc::new(Exchanges { target, tasks: Mutex::default() });
    let reader = HttpReader {
        exchanges: exchanges.clone(),
        deliveries: receiver,
        responses: Vec::new().into_iter(),
    };
    Ok((reader, HttpWriter(exchanges)))
}

/// What the requests of one connection share.
struct Target {
    hello: Hello,
    url: Url,
    pool: reqwest::Client,
    endpoint: Endpoint,
    transport: Transport,
    /// An empty list reports a valid `Hello`.
    deliveries: mpsc::Sender<Result<Vec<Response>, ConnectionError>>,
    /// The received bytes of the frames that are incomplete.
    incomplete_bytes: AtomicUsize,
    latest_answered_start: watch::Sender<Instant>,
}

/// Dropping it aborts the requests in flight.
struct Exchanges {
    target: Arc<Target>,
    tasks: Mutex<JoinSet<()>>,
}

impl Exchanges {
    /// Returns the number of requests in flight.
    fn start_exchange(&self, group: RequestGroup) -> usize {
        let (mut tasks, target) = (lock_mutex(&self.tasks), self.target.clone());
        while tasks.try_join_next().is_some() {}
        tasks.spawn(async move {
            if let Err(error) = target.run_exchange(group).await {
                target.deliver_result(Err(error)).await;
            }
        });
        tasks.len()
    }
}

/// The frames of one HTTP request, which start with the `Hello`.
struct RequestGroup {
    is_submission: bool,
    frames: Vec<u8>,
    request_count: usize,
    has_stream: bool,
    needs_token: bool,
}

impl RequestGroup {
    fn new(hello: &Hello, is_submission: bool) -> Self {
        Self {
            is_submission,
            frames: encode_frame(hello),
            request_count: 0,
            has_stream: false,
            needs_token: false,
        }
    }

    /// Returns `false`, and adds nothing, if the group is full.
    fn add_request(&mut self, request: &Request) -> bool {
        let max_bytes = if self.is_submission { MAX_HTTP_BODY_BYTES } else { MAX_QUERY_BYTES };
        let previous_bytes = self.frames.len();
        append_frame(&mut self.frames, request);
        if self.frames.len() > max_bytes && self.request_count > 0 {
            self.frames.truncate(previous_bytes);
            return false;
        }
        self.request_count += 1;
        self.has_stream |= request.is_stream();
        true
    }
}

pub(crate) struct HttpWriter(Arc<Exchanges>);

impl HttpWriter {
    pub async fn write_frames(&self, frames: &[u8]) {
        let (hello, mut in_flight_count) = (&self.0.target.hello, 0);
        let mut groups = [false, true].map(|is_submission| RequestGroup::new(hello, is_submission));
        let mut requests = FrameReader::new(frames, MAX_REQUEST_BYTES);
        while let Ok(request) = requests.read_frame::<Request>().await {
            let group = &mut groups[usize::from(request.is_submission())];
            if !group.add_request(&request) {
                let next_group = RequestGroup::new(hello, group.is_submission);
                self.0.start_exchange(std::mem::replace(group, next_group));
                group.add_request(&request);
            }
            let authenticator = self.0.target.transport.authenticator.as_ref();
            group.needs_token |= authenticator.is_some_and(|it| it.needs_token(&request));
        }
        // Submissions come first, so that they get the open connection.
        for group in groups.into_iter().rev().filter(|group| group.request_count > 0) {
            in_flight_count = self.0.start_exchange(group);
        }
        if let excess_count @ 1.. = in_flight_count.saturating_sub(UNSPACED_REQUEST_COUNT) {
            sleep(SPACING_PER_REQUEST * excess_count as u32).await;
        }
    }
}

/// Has the methods of a [`FrameReader`], over the responses of all requests.
pub(crate) struct HttpReader {
    exchanges: Arc<Exchanges>,
    deliveries: mpsc::Receiver<Result<Vec<Response>, ConnectionError>>,
    responses: std::vec::IntoIter<Response>,
}

impl HttpReader {
    pub async fn read_hello(&mut self) -> Result<(), ConnectionError> {
        if lock_mutex(&self.exchanges.tasks).is_empty() {
            self.exchanges.start_exchange(RequestGroup::new(&self.exchanges.target.hello, false));
        }
        self.receive_delivery().await
    }

    pub async fn read_frame(&mut self) -> Result<Response, ConnectionError> {
        loop {
            match self.take_buffered_frame() {
                Some(response) => return Ok(response),
                None => self.receive_delivery().await?,
            }
        }
    }

    pub fn take_buffered_frame(&mut self) -> Option<Response> {
        self.responses.next()
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.exchanges.target.incomplete_bytes.load(Ordering::Relaxed)
    }

    async fn receive_delivery(&mut self) -> Result<(), ConnectionError> {
        let responses = self.deliveries.recv().await.expect("the target holds the sender");
        self.responses = responses?.into_iter();
        Ok(())
    }
}

/// One response's part of [`Target::incomplete_bytes`].
struct IncompleteBytes<'a> {
    total: &'a AtomicUsize,
    size_bytes: usize,
}

impl IncompleteBytes<'_> {
    fn set_size(&mut self, size_bytes: usize) {
        let previous_bytes = std::mem::replace(&mut self.size_bytes, size_bytes);
        self.total.fetch_add(size_bytes.wrapping_sub(previous_bytes), Ordering::Relaxed);
    }
}

impl Target {
    async fn deliver_result(&self, result: Result<Vec<Response>, ConnectionError>) {
        // The receiver is dropped only with the connection.
        let _ = self.deliveries.send(result).await;
    }

    async fn run_exchange(&self, group: RequestGroup) -> Result<(), ConnectionError> {
        let RequestGroup { is_submission, request_count, has_stream, .. } = group;
        let body = self.send_hedged_request(&group).await?.bytes_stream();
        let body = StreamReader::new(body.map_err(convert_error));
        let mut reader = FrameReader::new(body, MAX_RESPONSE_BYTES);
        reader.read_hello(&self.hello).await?;
        self.deliver_result(Ok(Vec::new())).await;
        let mut incomplete = IncompleteBytes { total: &self.incomplete_bytes, size_bytes: 0 };
        let (mut latest_header, mut response_count) = (None, 0);
        loop {
            let result = timeout(PROGRESS_POLL_INTERVAL / 2, reader.read_frame()).await;
            incomplete.set_size(if result.is_ok() { 0 } else { reader.get_buffered_bytes() });
            // A transaction that expires gets no response.
            let is_complete = is_submission || (response_count >= request_count && !has_stream);
            let mut responses = match result {
                Err(_) => continue,
                Ok(Err(ProtocolError::Closed))
                    if is_complete && reader.get_buffered_bytes() == 0 =>
                {
                    return Ok(());
                }
                Ok(response) => vec![response?],
            };
            while let Some(response) = reader.take_buffered_frame()? {
                responses.push(response);
            }
            response_count += responses.len();
            repeat_header(&mut responses, &mut latest_header);
            self.deliver_result(Ok(responses)).await;
        }
    }

    /// A firewall can drop one pooled connection and leave the others. That cannot be told from a
    /// slow proxy, so both copies of the request continue.
    async fn send_hedged_request(
        &self,
        group: &RequestGroup,
    ) -> Result<reqwest::Response, ConnectionError> {
        let started_at = Instant::now();
        let send_copy = async {
            let mut answered_starts = self.latest_answered_start.subscribe();
            let is_overtaken = |&start: &Instant| start > started_at + MIN_REORDERING;
            answered_starts.wait_for(is_overtaken).map(drop).await;
            self.send_request(group).await
        };
        let response = tokio::select! {
            biased;
            response = self.send_request(group) => response?,
            response = send_copy, if group.frames.len() <= MAX_REPEATED_BYTES => response?,
        };
        self.latest_answered_start.send_modify(|start| *start = started_at.max(*start));
        Ok(response)
    }

    async fn send_request(
        &self,
        group: &RequestGroup,
    ) -> Result<reqwest::Response, ConnectionError> {
        let mut response = self.send_once(group).await?;
        // The local clock is wrong, or a validator's key is not known yet.
        if let Some(authenticator) = &self.transport.authenticator
            && let Some(node_key) = parse_header(&response, NODE_KEY_HEADER)
            && let Some(time_ms) = parse_header(&response, NODE_TIME_HEADER)
        {
            authenticator.check_node_key(&self.endpoint, &self.transport, node_key).await?;
            authenticator.correct_http_port(&self.endpoint, &self.transport, time_ms).await?;
            response = self.send_once(group).await?;
        }
        // The body of an error is omitted, because a proxy's page can quote the credential.
        match response.status() {
            StatusCode::OK => Ok(response),
            status => Err(ConnectionError::HttpStatus(status)),
        }
    }

    async fn send_once(&self, group: &RequestGroup) -> io::Result<reqwest::Response> {
        let (mut url, prefix) = (self.url.clone(), self.url.path().trim_end_matches('/'));
        let mut request = if group.is_submission {
            url.set_path(&format!("{prefix}{HTTP_SUBMISSION_PATH}"));
            self.pool
                .post(url)
                .header(header::CONTENT_TYPE, "application/octet-stream")
                .body(group.frames.clone())
        } else {
            url.set_path(&format!("{prefix}{HTTP_QUERY_PATH}"));
            url.set_query(Some(&format!("requests={}", hex::encode(&group.frames))));
            self.pool.get(url)
        };
        let authenticator = self.transport.authenticator.as_ref().filter(|_| group.needs_token);
        if let Some(authenticator) = authenticator {
            match authenticator.get_http_token(&self.endpoint).await {
                Ok(Some(token)) => request = request.header(TOKEN_HEADER, token.to_string()),
                // These connections carry no submission, and their callers try again.
                Err(error) if group.has_stream || self.endpoint.is_archive() => return Err(error),
                Ok(None) | Err(_) => {}
            }
        }
        let response = request.send().await.map_err(convert_error)?;
        if let Some((host, address)) = self.url.host_str().zip(response.remote_addr()) {
            self.transport.resolver.record_connection(host, address.ip());
        }
        Ok(response)
    }
}

fn parse_header<T: std::str::FromStr>(response: &reqwest::Response, name: &str) -> Option<T> {
    response.headers().get(name)?.to_str().ok()?.parse().ok()
}

/// A proof refers to the last header of its own response, and other responses may have delivered
/// a header since.
fn repeat_header(responses: &mut Vec<Response>, latest_header: &mut Option<Arc<CertifiedHeader>>) {
    let is_of_block = |it: &&Response| matches!(it, Response::Header(_) | Response::Included(_));
    if let Some(Response::Included(_)) = responses.iter().find(is_of_block)
        && let Some(header) = latest_header.clone()
    {
        responses.insert(0, Response::Header(header));
    }
    for response in responses {
        if let Response::Header(header) = response {
            *latest_header = Some(header.clone());
        }
    }
}
