//! A gapless stream of verified blocks that moves to another validator when its own fails.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use dalton_types::{BlockHeader, Height, ValidatorMask};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::connection::{ConnectionError, Transport};
use crate::protocol::{Block, Denial, QueryError, Reply, Request, Response};
use crate::validators::{Validators, compute_backoff};
use crate::verifier::{VerifyError, require_condition};
use crate::{Endpoint, LookupError};

const BUFFERED_BLOCK_COUNT: usize = 8;
/// How far a validator may fall behind the pace of block time, beyond one block interval.
const MIN_LAG_LIMIT: Duration = Duration::from_secs(2);
const MAX_LAG_LIMIT: Duration = Duration::from_secs(16);
/// How often a stream compares its height with the validators', until it has caught up.
const HEIGHT_CHECK_INTERVAL: Duration = Duration::from_secs(10);
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(20);
pub(crate) const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

/// Blocks in height order, on a connection of their own. Dropping the stream closes it.
pub struct BlockStream {
    blocks: mpsc::Receiver<Result<Block, Denial>>,
    _task: JoinSet<()>,
}

impl BlockStream {
    pub(crate) fn start(
        validators: Arc<Validators>,
        first_height: Height,
        include_entries: bool,
    ) -> Self {
        let (sender, blocks) = mpsc::channel(BUFFERED_BLOCK_COUNT);
        let next_height = first_height.max(Height(1));
        let parent =
            (next_height == Height(1)).then(|| validators.genesis_context.genesis_header.clone());
        let mut task = JoinSet::new();
        task.spawn(
            Follower { validators, include_entries, next_height, parent, sender, denial: None }
                .run(),
        );
        Self { blocks, _task: task }
    }

    /// Waits for the next block, for as long as the cluster is unreachable. Cancel safe.
    ///
    /// The only errors are [`LookupError::NotRetained`] and [`LookupError::Denied`], which end
    /// the stream.
    pub async fn read_block(&mut self) -> Result<Block, LookupError> {
        self.blocks.recv().await.ok_or(LookupError::NotRetained)?.map_err(LookupError::Denied)
    }
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum StreamError {
    #[error(transparent)]
    Connection(ConnectionError),
    #[error(transparent)]
    Query(QueryError),
}

impl<E: Into<ConnectionError>> From<E> for StreamError {
    fn from(error: E) -> Self {
        Self::Connection(error.into())
    }
}

struct Follower {
    validators: Arc<Validators>,
    include_entries: bool,
    next_height: Height,
    /// The header before `next_height`, if it is known.
    parent: Option<BlockHeader>,
    sender: mpsc::Sender<Result<Block, Denial>>,
    /// The last denial in the current pass over the nodes.
    denial: Option<Denial>,
}

impl Follower {
    /// Returns only if no validator or archive serves the next block and an honest one no longer
    /// holds it or denies it.
    async fn run(mut self) {
        let validators = self.validators.clone();
        // The passes over all validators since the last block.
        let mut pass_count = 0;
        let mut address_probes = JoinSet::new();
        loop {
            let (pass_height, mut not_retained) = (self.next_height, ValidatorMask::EMPTY);
            let mut denied = ValidatorMask::EMPTY;
            self.denial = None;
            let lag_limit = compute_backoff(MIN_LAG_LIMIT, pass_count, MAX_LAG_LIMIT);
            let is_archive_only = validators.archives.are_sole_source();
            let mut may_be_archived = is_archive_only && self.follow_archives(lag_limit).await;
            for index in validators.rank_stream_sources().into_iter().filter(|_| !is_archive_only) {
                let link = validators.get_link(index);
                let Ok(endpoint) = validators.find_endpoint(link) else { continue };
                let Err(error) = self.follow_endpoint(&endpoint, &link.transport, lag_limit).await;
                tracing::debug!(validator = %link.validator, %error, "block stream failed");
                link.record_failure(&error);
                if matches!(error, StreamError::Connection(_)) {
                    validators.handle_failed_endpoint(endpoint, &mut address_probes);
                } else if let StreamError::Query(QueryError::Denied(denial)) = error {
                    (denied, self.denial) = (denied | index.into(), Some(denial));
                } else if matches!(error, StreamError::Query(QueryError::NotRetained)) {
                    not_retained |= ValidatorMask::from(index);
                    if not_retained.get_count() == 1 {
                        may_be_archived = self.follow_archives(lag_limit).await;
                    }
                }
            }
            if self.next_height > pass_height {
                pass_count = 0;
            } else if (is_archive_only || validators.has_witness_stake(not_retained | denied))
                && !may_be_archived
            {
                if let Some(denial) = self.denial {
                    let _ = self.sender.send(Err(denial)).await;
                }
                return;
            } else {
                pass_count = pass_count.saturating_add(1);
            }
            sleep(compute_backoff(RETRY_DELAY, pass_count, MAX_RETRY_DELAY)).await;
        }
    }

    /// Reads what the archives hold. Returns whether one failed that may hold the next block.
    async fn follow_archives(&mut self, lag_limit: Duration) -> bool {
        let validators = self.validators.clone();
        let Some(endpoints) = validators.list_archive_endpoints().await else { return true };
        let (first_height, mut has_failure) = (self.next_height, false);
        for endpoint in endpoints {
            if self.next_height > first_height && validators.stalls.has_stalled(&endpoint) {
                continue;
            }
            let Err(error) =
                self.follow_endpoint(&endpoint, &validators.transport, lag_limit).await;
            tracing::debug!(%endpoint, %error, "block stream failed");
            if let StreamError::Query(QueryError::Denied(denial)) = error {
                self.denial = Some(denial);
            } else if !matches!(error, StreamError::Query(QueryError::NotRetained)) {
                validators.record_archive_failure(&endpoint, &error.to_string());
                has_failure = true;
            }
        }
        has_failure
    }

    async fn follow_endpoint(
        &mut self,
        endpoint: &Endpoint,
        transport: &Transport,
        lag_limit: Duration,
    ) -> Result<Infallible, StreamError> {
        let context = self.validators.get_context();
        let (first_height, include_entries) = (self.next_height, self.include_entries);
        let request = Request::StreamBlocks { request_id: 0, first_height, include_entries };
        let started_at = Instant::now();
        let mut connection =
            self.validators.open_unless_stalled(endpoint, transport, &request).await?;
        // Waiting uses the allowance up and block time restores it. A timeout per block would let
        // a validator deliver each block just in time and fall behind without limit.
        let max_allowance = lag_limit + Duration::from_millis(context.parameters.block_interval_ms);
        let mut allowance = max_allowance;
        let (mut recent_height, is_archive_only) =
            (Height(0), self.validators.archives.are_sole_source());
        let mut check_at = (!is_archive_only).then(|| Instant::now() + HEIGHT_CHECK_INTERVAL);
        loop {
            if check_at.is_some_and(|check_at| check_at <= Instant::now()) {
                let heights = timeout(lag_limit, self.validators.find_recent_heights()).await;
                let height = heights.ok().flatten().map(|heights| *heights.start());
                recent_height = height.unwrap_or(recent_height);
                let has_caught_up = height.is_some_and(|height| height <= self.next_height);
                check_at = (!has_caught_up).then(|| Instant::now() + HEIGHT_CHECK_INTERVAL);
            }
            let deadline = Instant::now() + allowance;
            let response = timeout_at(deadline, connection.reader.read_frame()).await;
            allowance = deadline.saturating_duration_since(Instant::now());
            let response = response.map_err(|_| ConnectionError::TimedOut(max_allowance))??;
            self.validators.configurations.follow_response(endpoint, transport, &response).await?;
            let block = match response {
                Response::Reply { reply: Reply::Block(block), .. } => block,
                Response::Reply { reply: Reply::Failed(error), .. } => {
                    let is_retried = error == QueryError::Denied(Denial::KeyRequired)
                        && self.validators.authenticator.handle_entries_denial(started_at);
                    return Err(StreamError::Query(if is_retried {
                        QueryError::Unavailable
                    } else {
                        error
                    }));
                }
                Response::Closing { reason } => Err(ConnectionError::from_closing(&reason))?,
                _ => Err(VerifyError::Response("a block stream holds another kind of frame"))?,
            };
            let block = self.validators.verifier.verify_block(block, include_entries)?;
            let header = &block.certified.header;
            require_condition(header.height == self.next_height, "a block is out of order")?;
            if let Some(parent) = &self.parent {
                let is_child = header.parent_hash == parent.get_hash();
                require_condition(is_child, "a block is not the child of the previous one")?;
                let advance = Duration::from_millis(header.time_ms.get_ms_since(parent.time_ms));
                // At the pace of block time, a stream that is behind would never catch up.
                let credit = if header.height < recent_height { advance / 2 } else { advance };
                allowance = max_allowance.min(allowance + credit);
            }
            self.next_height = self.next_height.add_blocks(1);
            self.parent = Some(header.clone());
            // The receiver is dropped only together with this task.
            let _ = self.sender.send(Ok(block)).await;
        }
    }
}
