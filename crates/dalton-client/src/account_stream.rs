//! A gapless stream of one account's verified entries.
//!
//! A validator could omit an entry, so the stream merges those of validators with more than `f`
//! stake. It passes a position only once all of them have. Pruned blocks come from the archives.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::future::poll_fn;
use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use dalton_types::{PublicKey, Timestamp, ValidatorIndex, ValidatorMask};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::archived_entries::Coverage;
use crate::connection::{ConnectionError, read_until_silence};
use crate::entry_merger::EntryMerger;
use crate::lookup::UNEXPECTED_REPLY;
use crate::protocol::{
    Denial, QueryError, Reply, Request, Response, STREAM_HEARTBEAT_INTERVAL, StatementCursor,
    StatementEntry, StatementPage,
};
use crate::stream::{MAX_RETRY_DELAY, RETRY_DELAY, StreamError};
use crate::validators::{Validators, compute_backoff};
use crate::{Client, LookupError};

const SILENCE_TIMEOUT: Duration = STREAM_HEARTBEAT_INTERVAL.saturating_add(Duration::from_secs(3));
/// How far the slowest validators may lag before others are asked too. It doubles each time.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(8);
/// The allowance for transferring one entry.
const HEDGE_DELAY_PER_ENTRY: Duration = Duration::from_millis(1);

/// Consecutive pages of an account's entries. Dropping the stream closes it.
pub struct AccountStream {
    pages: mpsc::Receiver<Result<StatementPage, LookupError>>,
    _task: AbortOnDropHandle<()>,
}

impl Client {
    /// Streams the transactions and ledger events of `account` from `start` on, each once and in
    /// order. To resume, pass a page's `next` or an entry's [`StatementEntry::get_next_cursor`].
    pub fn stream_account(&self, account: PublicKey, start: StatementCursor) -> AccountStream {
        AccountStream::start(self.0.validators.clone(), account, start, Timestamp(u64::MAX), false)
    }
}

impl AccountStream {
    /// `starts_at_archives` suits a long period, for which their indexes are faster.
    pub(crate) fn start(
        validators: Arc<Validators>,
        account: PublicKey,
        cursor: StatementCursor,
        end_ms: Timestamp,
        starts_at_archives: bool,
    ) -> Self {
        let (sender, pages) = mpsc::channel(1);
        let end = end_ms.into();
        let address_probes = JoinSet::new();
        let mut follower = Follower { validators, account, cursor, end, sender, address_probes };
        let task = tokio::spawn(async move {
            if let Err(error) = follower.follow_nodes(starts_at_archives).await {
                // The receiver is dropped only together with this task.
                let _ = follower.sender.send(Err(error)).await;
            }
        });
        Self { pages, _task: AbortOnDropHandle::new(task) }
    }

    /// Waits for the next page, for as long as the cluster is unreachable. Cancel safe. An idle
    /// account gets an empty page every few seconds, whose `next` makes resuming faster.
    ///
    /// The only errors are [`LookupError::NotRetained`] and [`LookupError::Denied`], which end
    /// the stream.
    pub async fn read_page(&mut self) -> Result<StatementPage, LookupError> {
        self.pages.recv().await.ok_or(LookupError::NotRetained)?
    }
}

struct Follower {
    validators: Arc<Validators>,
    account: PublicKey,
    /// Everything before it has been delivered.
    cursor: StatementCursor,
    end: StatementCursor,
    sender: mpsc::Sender<Result<StatementPage, LookupError>>,
    address_probes: JoinSet<()>,
}

/// One validator's stream.
struct Source {
    index: ValidatorIndex,
    pages: mpsc::Receiver<Result<StatementPage, StreamError>>,
    /// The validator claims to have sent everything before it.
    next: StatementCursor,
    /// It is not read until its entries before this position are delivered, which bounds memory.
    entries_end: StatementCursor,
    /// Whether it no longer counts towards the stake that the stream keeps open. It is closed once
    /// the stream passes it.
    is_late: bool,
    _task: AbortOnDropHandle<()>,
}

/// The wait for more than `f` stake to pass what the fastest source has sent. A timeout per entry
/// would let one validator set the pace.
#[derive(Clone, Copy)]
struct PendingRange {
    start_ms: Timestamp,
    last_position: StatementCursor,
    /// When the sources are due, given the size of the range and their lag so far.
    due_at: Instant,
}

impl Follower {
    async fn follow_nodes(&mut self, starts_at_archives: bool) -> Result<(), LookupError> {
        let (is_archive_only, mut pass_count) = (self.validators.archives.are_sole_source(), 0);
        if starts_at_archives && !is_archive_only {
            self.follow_archives(Coverage::EveryArchive).await;
        }
        while self.cursor < self.end {
            let pass_cursor = self.cursor;
            if (is_archive_only || self.follow_validators().await?)
                && let Some(error) = self.follow_archives(Coverage::AnyArchive).await
                && self.cursor == pass_cursor
            {
                return Err(error);
            }
            pass_count = if self.cursor == pass_cursor { pass_count + 1 } else { 0 };
            sleep(compute_backoff(RETRY_DELAY, pass_count, MAX_RETRY_DELAY)).await;
        }
        Ok(())
    }

    /// Reads what the archives hold. `coverage` applies to the first page, because validators may
    /// hold the next. Returns why it has stopped, unless it has advanced to the end of an archive, or
    /// one that may hold more has failed.
    async fn follow_archives(&mut self, mut coverage: Coverage) -> Option<LookupError> {
        let validators = self.validators.clone();
        while self.cursor < self.end {
            match validators
                .look_up_page(self.account, self.cursor, self.end.time_ms, coverage)
                .await?
            {
                Ok((page, is_archive_end)) if page.next > self.cursor => {
                    self.deliver_page(page.entries, page.next).await;
                    // A lying archive could move its end by one position for each request.
                    if is_archive_end {
                        return None;
                    }
                }
                result => return result.err().or(Some(LookupError::NotRetained)),
            }
            coverage = Coverage::EveryArchive;
        }
        None
    }

    /// Returns once too few validators are left, with whether an honest one lacks the next block.
    async fn follow_validators(&mut self) -> Result<bool, LookupError> {
        let validators = self.validators.clone();
        let configuration_number = validators.get_context().configuration_number;
        let (mut sources, mut merger) = (Vec::new(), EntryMerger::new(self.account));
        let [mut asked, mut not_retained, mut denied] = [ValidatorMask::EMPTY; 3];
        let (mut pending, mut lag, mut hedge_count) = (None::<PendingRange>, Duration::ZERO, 0);
        while self.cursor < self.end {
            if !self.add_sources(&mut sources, &mut asked) {
                return Ok(validators.has_witness_stake(not_retained));
            }
            pending = pending.or_else(|| {
                let has_ended = sources.iter().any(|source| source.next >= self.end);
                let last_position = merger.get_last_position().or(has_ended.then_some(self.end))?;
                let transfer_delay = HEDGE_DELAY_PER_ENTRY * merger.get_entry_count() as u32;
                let due_at = Instant::now() + transfer_delay - lag;
                Some(PendingRange { start_ms: self.cursor.time_ms, last_position, due_at })
            });
            let hedge_delay = compute_backoff(HEDGE_DELAY, hedge_count, MAX_HEDGE_DELAY);
            let wait_for_hedge = async {
                let PendingRange { last_position, due_at, .. } = pending?;
                sleep_until(due_at + hedge_delay).await;
                Some(last_position)
            };
            let (source_index, result) = tokio::select! {
                received = receive_page(&mut sources, self.cursor, self.end) => received,
                Some(position) = wait_for_hedge => {
                    for source in &mut sources {
                        source.is_late |= source.next <= position && source.next < self.end;
                    }
                    if validators.rank_validators().iter().all(|&index| asked.contains(index)) {
                        asked = sources.iter().map(|source| source.index).collect();
                    }
                    (pending, lag, hedge_count) = (None, Duration::ZERO, hedge_count + 1);
                    continue;
                }
            };
            // An index may have changed hands.
            if validators.get_context().configuration_number != configuration_number {
                break;
            }
            let source = &mut sources[source_index];
            let result = source.merge_page(&validators, &mut merger, result).await;
            // A source that is behind repeats delivered entries.
            merger.take_entries_before(self.cursor);
            if let Err(error) = result {
                let link = validators.get_link(sources.swap_remove(source_index).index);
                link.record_failure(&error);
                match (error, validators.find_endpoint(link)) {
                    (StreamError::Query(QueryError::NotRetained), _) => {
                        not_retained |= link.validator.into()
                    }
                    // The next request has a new token.
                    (StreamError::Query(QueryError::Denied(Denial::TokenExpired)), _) => {}
                    (StreamError::Query(QueryError::Denied(denial)), _) => {
                        denied |= link.validator.into();
                        if validators.has_witness_stake(denied) {
                            return Err(LookupError::Denied(denial));
                        }
                    }
                    (StreamError::Connection(_), Ok(endpoint)) => {
                        validators.handle_failed_endpoint(endpoint, &mut self.address_probes)
                    }
                    _ => {}
                }
            } else if let Some(next) = self.find_witnessed_cursor(&mut sources) {
                sources.retain(|source| source.next >= next || !source.is_late);
                if let Some(range) = pending.take_if(|range| range.last_position < next) {
                    let advance = Duration::from_millis(next.time_ms.get_ms_since(range.start_ms));
                    (lag, hedge_count) = (range.due_at.elapsed().saturating_sub(advance), 0);
                }
                [not_retained, denied] = [ValidatorMask::EMPTY; 2];
                let started_at = Instant::now();
                self.deliver_page(merger.take_entries_before(next), next).await;
                // A slow consumer is no lag of the sources.
                pending.iter_mut().for_each(|range| range.due_at += started_at.elapsed());
            }
        }
        Ok(false)
    }

    /// Opens streams until those that are not late have more than `f` stake. Returns whether all
    /// open ones do.
    fn add_sources(&self, sources: &mut Vec<Source>, asked: &mut ValidatorMask) -> bool {
        let has_stake = |sources: &[Source], counts_late: bool| {
            let counted = sources.iter().filter(|source| counts_late || !source.is_late);
            self.validators.has_witness_stake(counted.map(|source| source.index).collect())
        };
        while !has_stake(sources, false)
            && let Some(index) = self
                .validators
                .rank_stream_sources()
                .into_iter()
                .find(|&index| !asked.contains(index))
        {
            *asked |= index.into();
            sources.push(Source::start(
                self.validators.clone(),
                index,
                self.account,
                self.cursor..self.end,
            ));
        }
        has_stake(sources, true)
    }

    /// Returns the highest position that more than `f` stake has reached, if it is new.
    fn find_witnessed_cursor(&self, sources: &mut [Source]) -> Option<StatementCursor> {
        sources.sort_by_key(|source| Reverse(source.next));
        let mut witnesses = ValidatorMask::EMPTY;
        let last_witness = sources.iter().find(|source| {
            witnesses |= source.index.into();
            self.validators.has_witness_stake(witnesses)
        });
        Some(last_witness?.next.min(self.end)).filter(|&next| next > self.cursor)
    }

    async fn deliver_page(&mut self, entries: Vec<StatementEntry>, next: StatementCursor) {
        self.cursor = next;
        // The receiver is dropped only together with this task.
        let _ =
            self.sender.send(Ok(StatementPage { entries, next, is_last: next == self.end })).await;
    }
}

/// Returns the index of a source in `sources`, and its next page. The order is random, so that a
/// validator cannot starve the others.
async fn receive_page(
    sources: &mut [Source],
    cursor: StatementCursor,
    end: StatementCursor,
) -> (usize, Result<StatementPage, StreamError>) {
    poll_fn(|context| {
        let first_index = rand::random_range(0..sources.len());
        for index in (first_index..sources.len()).chain(0..first_index) {
            let source = &mut sources[index];
            if source.entries_end <= cursor
                && source.next < end
                && let Poll::Ready(Some(result)) = source.pages.poll_recv(context)
            {
                return Poll::Ready((index, result));
            }
        }
        Poll::Pending
    })
    .await
}

impl Source {
    fn start(
        validators: Arc<Validators>,
        index: ValidatorIndex,
        account: PublicKey,
        Range { start, end }: Range<StatementCursor>,
    ) -> Self {
        let (sender, pages) = mpsc::channel(1);
        let end_ms = (end.time_ms < Timestamp(u64::MAX)).then_some(end.time_ms);
        let task = tokio::spawn(async move {
            let request = Request::StreamAccount { request_id: 0, account, start, end_ms };
            let Err(error) = read_pages(&validators, index, request, &sender).await;
            // The receiver is dropped only together with this task.
            let _ = sender.send(Err(error)).await;
        });
        let _task = AbortOnDropHandle::new(task);
        Self { index, pages, next: start, entries_end: start, is_late: false, _task }
    }

    async fn merge_page(
        &mut self,
        validators: &Arc<Validators>,
        merger: &mut EntryMerger,
        result: Result<StatementPage, StreamError>,
    ) -> Result<(), StreamError> {
        let mut page = result?;
        self.entries_end =
            page.entries.last().map_or(self.entries_end, StatementEntry::get_next_cursor);
        merger.add_page(validators, self.next, &mut page).await?;
        self.next = self.next.max(page.next);
        Ok(())
    }
}

async fn read_pages(
    validators: &Validators,
    index: ValidatorIndex,
    request: Request,
    sender: &mpsc::Sender<Result<StatementPage, StreamError>>,
) -> Result<Infallible, StreamError> {
    let link = validators.get_link(index);
    let (endpoint, transport) = (validators.find_endpoint(link)?, &link.transport);
    let mut connection = validators.open_unless_stalled(&endpoint, transport, &request).await?;
    loop {
        let response = read_until_silence(&mut connection.reader, SILENCE_TIMEOUT, || ()).await?;
        let response = response.ok_or(ConnectionError::TimedOut(SILENCE_TIMEOUT))?;
        validators.configurations.follow_response(&endpoint, transport, &response).await?;
        match response {
            Response::Reply { reply: Reply::AccountStatement(page), .. } => {
                drop(sender.send(Ok(page)).await)
            }
            Response::Reply { reply: Reply::Failed(error), .. } => Err(StreamError::Query(error))?,
            Response::Closing { reason } => Err(ConnectionError::from_closing(&reason))?,
            _ => Err(UNEXPECTED_REPLY)?,
        }
    }
}
