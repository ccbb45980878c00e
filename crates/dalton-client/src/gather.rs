//! Sends one query to as many validators as its answer needs.

use std::sync::Arc;
use std::time::Duration;

use dalton_types::{ValidatorIndex, ValidatorMask};
use futures_util::future::join_all;
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::LookupError;
use crate::archives::ArchiveTally;
use crate::link::{Link, lock_mutex};
use crate::protocol::submitter::Health;
use crate::protocol::{ARCHIVE_INDEX, Denial, Query, QueryError, Reply};
use crate::validators::Validators;
use crate::verifier::VerifyError;

/// How long the client waits for the validators that it asked before it asks more, if they
/// may have to read a disk. Otherwise it waits for their response timeout, at most this long.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
/// How long it waits after it has asked all.
const FINAL_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a large reply may be arriving before the first trial of another validator.
const FIRST_TRIAL_DELAY: Duration = Duration::from_secs(3);
const HEIGHT_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_HEIGHT_POLL_COUNT: u32 = 100;

/// Each task returns a validator and its reply, if any. A trial that fails returns `None`.
type Replies = JoinSet<Option<(ValidatorIndex, Option<Reply>)>>;

/// How many answers of [`QueryError::NotRetained`] end a query before all validators have answered.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum GapPolicy {
    StopAtFirst,
    StopAtWitnessStake,
    /// For data of which one validator may hold the only copy.
    AskAll,
}

/// The wait for a large reply. The durations count from `started_at`.
struct Transfer {
    started_at: Instant,
    timeout: Duration,
    trial_delay: Duration,
    trial_sources: ValidatorMask,
}

impl Validators {
    /// Acts as [`Self::query_validators`], and asks the archives once a validator lacks the history.
    pub async fn gather_replies<T>(
        self: &Arc<Self>,
        query: Query,
        mut verify_reply: impl FnMut(ValidatorIndex, Reply) -> Result<Option<T>, VerifyError>,
    ) -> Option<Result<T, LookupError>> {
        let has_validators = !self.archives.are_sole_source();
        if has_validators {
            let attempt =
                self.query_validators(query, GapPolicy::StopAtFirst, &mut verify_reply).await;
            if !matches!(attempt, Some(Err(LookupError::NotRetained))) {
                return attempt;
            }
        }
        let (archives, mut tally) = (self.partition_archives().await, ArchiveTally::default());
        tally.has_failure = archives.is_none();
        let (responsive, stalled) = archives.unwrap_or_default();
        // A reply with a certificate does not depend on the link that it came from.
        let verify_archived = |reply| verify_reply(ARCHIVE_INDEX, reply);
        if let Some(answer) =
            self.query_archives(&responsive, query, &mut tally, verify_archived).await
        {
            return Some(Ok(answer));
        }
        let policy =
            if tally.has_selection { GapPolicy::StopAtWitnessStake } else { GapPolicy::AskAll };
        let is_pruned = !has_validators
            || match self.query_validators(query, policy, &mut verify_reply).await {
                Some(Err(LookupError::NotRetained)) => true,
                None => false,
                result => return result,
            };
        let verify_archived = |reply| verify_reply(ARCHIVE_INDEX, reply);
        if !tally.is_sufficient()
            && let Some(answer) =
                self.query_archives(&stalled, query, &mut tally, verify_archived).await
        {
            return Some(Ok(answer));
        }
        tally.get_error().filter(|_| is_pruned).map(Err)
    }

    /// Passes replies to `verify_reply` until it returns the answer, asking each validator once,
    /// except for its status. Returns `None` if the replies of all decide nothing, or the configuration changes.
    pub async fn query_validators<T>(
        self: &Arc<Self>,
        query: Query,
        gap_policy: GapPolicy,
        mut verify_reply: impl FnMut(ValidatorIndex, Reply) -> Result<Option<T>, VerifyError>,
    ) -> Option<Result<T, LookupError>> {
        self.start_survey();
        let started_at = Instant::now();
        let configuration_number = self.get_context().configuration_number;
        let mut replies = JoinSet::new();
        let [mut asked, mut answered, mut not_retained, mut not_reached, mut denied] =
            [ValidatorMask::EMPTY; 5];
        let mut final_deadline = None;
        let bulk_source = lock_mutex(&self.bulk_source).filter(|_| has_large_reply(query));
        let mut sources = ValidatorMask::EMPTY;
        let mut transfer = Transfer {
            started_at,
            timeout: self.transfer_timeout,
            trial_delay: FIRST_TRIAL_DELAY,
            trial_sources: ValidatorMask::EMPTY,
        };
        let spawn_query = |replies: &mut Replies, index| {
            let validators = self.clone();
            replies.spawn(async move {
                Some((index, fetch_reply(validators.get_link(index), query).await))
            });
        };
        let mut query_next = |replies: &mut Replies| {
            let mut ranking = self.rank_validators();
            ranking.sort_by_key(|&index| Some(index) != bulk_source);
            let index = ranking.into_iter().find(|&index| !asked.contains(index))?;
            asked |= index.into();
            if query == Query::Status {
                let (mut submitter, now) = self.lock_submitter();
                submitter.selector.expect_response(now, index);
            }
            spawn_query(replies, index);
            Some(index)
        };
        // One validator suffices for an answer that has a certificate.
        let mut is_one_enough = matches!(
            query,
            Query::Transaction(_)
                | Query::HeldTransaction { .. }
                | Query::AuctionOutcome { .. }
                | Query::Block { .. }
                | Query::BlockAt { .. }
                | Query::BlockContent { .. }
                | Query::AuctionHistory { .. }
        );
        loop {
            let [mut group, mut reliable] = [ValidatorMask::EMPTY; 2];
            let mut hedge_delay = if reads_memory(query) { Duration::ZERO } else { HEDGE_DELAY };
            while let Some(index) = query_next(&mut replies) {
                group |= index.into();
                let (submitter, now) = self.lock_submitter();
                let selector = &submitter.selector;
                hedge_delay =
                    hedge_delay.max(selector.get_response_timeout(index)).min(HEDGE_DELAY);
                let is_complete = match reads_memory(query) {
                    // It has one validator to spare, so that one that has frozen costs nothing.
                    true => self.has_witness_stake(reliable),
                    false => std::mem::take(&mut is_one_enough) || self.has_witness_stake(group),
                };
                if is_complete {
                    break;
                }
                // A new client therefore asks all, and uses the replies of the nearest.
                if selector.get_round_trip(index).is_some()
                    && selector.get_health(now, index) < Health::Unresponsive
                {
                    reliable |= index.into();
                }
            }
            let now = Instant::now();
            let mut deadline = match group.is_empty() {
                false => now + hedge_delay,
                true if query == Query::Status || self.has_quorum_stake(not_reached) => {
                    now + HEDGE_DELAY
                }
                true => now + FINAL_TIMEOUT,
            };
            sources |= group;
            loop {
                let (index, reply) = match timeout_at(deadline, replies.join_next()).await {
                    Ok(Some(Ok(Some(result)))) => result,
                    Ok(Some(Ok(None))) => continue,
                    Err(_)
                        if has_large_reply(query)
                            && self.postpone_hedge(sources - answered, &transfer) =>
                    {
                        self.start_due_trial(query, sources, &mut transfer, &mut replies);
                        deadline += HEDGE_DELAY;
                        continue;
                    }
                    _ => break,
                };
                // Earlier replies may be from validators whose index has changed hands since.
                if self.get_context().configuration_number != configuration_number {
                    return None;
                }
                if reply.is_some() {
                    answered |= ValidatorMask::from(index);
                }
                match reply {
                    None => {}
                    Some(Reply::Failed(error)) => {
                        match error {
                            QueryError::NotRetained => {
                                not_retained |= ValidatorMask::from(index);
                                if gap_policy == GapPolicy::StopAtFirst
                                    || (gap_policy == GapPolicy::StopAtWitnessStake
                                        && self.has_witness_stake(not_retained))
                                {
                                    return Some(Err(LookupError::NotRetained));
                                }
                            }
                            QueryError::HeightNotReached { .. } => {
                                not_reached |= ValidatorMask::from(index)
                            }
                            // The next attempt has a new token.
                            QueryError::Denied(Denial::TokenExpired) => {}
                            QueryError::Denied(Denial::KeyRequired)
                                if matches!(query, Query::Block { .. })
                                    && self.authenticator.handle_entries_denial(started_at) => {}
                            QueryError::Denied(denial) => {
                                let failure = self.authenticator.find_signing_failure(started_at);
                                if let (Denial::KeyRequired, Some(error)) = (denial, failure) {
                                    return Some(Err(LookupError::SigningFailed(error)));
                                }
                                denied |= ValidatorMask::from(index);
                                if self.has_witness_stake(denied) {
                                    return Some(Err(LookupError::Denied(denial)));
                                }
                            }
                            QueryError::Overloaded
                            | QueryError::Unavailable
                            | QueryError::ClearanceUnavailable => {}
                        }
                        self.get_link(index).record_failure(error);
                    }
                    Some(reply) => match verify_reply(index, reply) {
                        Ok(Some(answer)) => {
                            if transfer.trial_sources.contains(index) {
                                *lock_mutex(&self.bulk_source) = Some(index);
                            }
                            return Some(Ok(answer));
                        }
                        Ok(None) => continue,
                        Err(error) => self.demote_validator(index, error),
                    },
                }
                sources |= query_next(&mut replies).into_iter().collect();
            }
            if group.is_empty() {
                let is_overdue = deadline >= *final_deadline.get_or_insert(now + FINAL_TIMEOUT);
                if query != Query::Status || replies.is_empty() || is_overdue {
                    break;
                }
                // Those that have answered may be current now, while the others stay awaited.
                for index in std::mem::take(&mut answered).iter_indexes() {
                    spawn_query(&mut replies, index);
                }
            }
        }
        match query {
            Query::AuctionHistory { last_height: None, .. }
            | Query::AuctionOutcome { final_height: None, .. }
                if self.requires_unanimous_denial && not_retained != sources =>
            {
                None
            }
            _ if self.has_witness_stake(not_retained) => Some(Err(LookupError::NotRetained)),
            Query::Block { height: Some(height), .. } | Query::BlockContent { height, .. }
                if self.has_witness_stake(not_reached) =>
            {
                Some(Err(LookupError::HeightNotReached(height)))
            }
            _ => None,
        }
    }

    /// Sends `query` to all of `recipients` at once, and returns the replies within `reply_timeout`.
    pub async fn broadcast_query(
        &self,
        query: Query,
        recipients: Vec<ValidatorIndex>,
        reply_timeout: Duration,
    ) -> Vec<(ValidatorIndex, Reply)> {
        let replies = recipients.into_iter().map(|index| async move {
            let reply = timeout(reply_timeout, fetch_reply(self.get_link(index), query)).await;
            Some((index, reply.ok()??))
        });
        join_all(replies).await.into_iter().flatten().collect()
    }

    /// Returns whether to keep waiting for `sources`, whose large reply is overdue. While it is
    /// arriving, copies would only share the client's link with it.
    fn postpone_hedge(&self, sources: ValidatorMask, transfer: &Transfer) -> bool {
        let is_arriving =
            sources.iter_indexes().any(|index| self.get_link(index).is_frame_arriving());
        let drawn = self.draw_validator(ValidatorMask::EMPTY);
        *lock_mutex(&self.bulk_source) = drawn.filter(|_| is_arriving);
        is_arriving && transfer.started_at.elapsed() < transfer.timeout
    }

    /// Only a second sender shows whether the first is slow or the client's link is. A trial is
    /// aborted at its timeout, and only one runs at a time, so it takes little of a slow link.
    fn start_due_trial(
        self: &Arc<Self>,
        query: Query,
        sources: ValidatorMask,
        transfer: &mut Transfer,
        replies: &mut Replies,
    ) {
        if transfer.started_at.elapsed() < transfer.trial_delay {
            return;
        }
        let untried = self.draw_validator(sources | transfer.trial_sources);
        let Some(index) = untried.or_else(|| self.draw_validator(sources)) else { return };
        let (validators, trial_timeout) = (self.clone(), transfer.trial_delay / 2);
        transfer.trial_sources |= index.into();
        transfer.trial_delay += transfer.started_at.elapsed();
        // On a slow link, the trial takes half of the bandwidth.
        transfer.timeout += trial_timeout / 2;
        replies.spawn(async move {
            let link = validators.get_link(index);
            let endpoint = validators.find_endpoint(link).ok()?;
            let reply = validators.query_on_new_connection(&endpoint, &link.transport, query);
            let reply = timeout(trial_timeout, reply).await.ok()?.ok()?;
            validators.update_members();
            (!matches!(reply, Reply::Failed(_))).then_some((index, Some(reply)))
        });
    }

    /// A sender may be slow on purpose. A draw by stake is honest two times in three.
    fn draw_validator(&self, excluded: ValidatorMask) -> Option<ValidatorIndex> {
        let (mut ranking, context) = (self.rank_validators(), self.get_context());
        ranking.retain(|&index| !excluded.contains(index));
        let get_stake = |&index: &ValidatorIndex| context.validators.get_stake(index).0;
        ranking.choose_weighted(&mut rand::rng(), get_stake).ok().copied()
    }
}

fn has_large_reply(query: Query) -> bool {
    matches!(
        query,
        Query::Block { include_entries: true, .. }
            | Query::BlockContent { .. }
            | Query::AuctionHistory { .. }
    )
}

fn is_state_query(query: Query) -> bool {
    matches!(
        query,
        Query::Account { .. }
            | Query::Auction { .. }
            | Query::State { .. }
            | Query::Clearance { .. }
    )
}

/// Returns whether a validator answers `query` from memory, with a small reply.
fn reads_memory(query: Query) -> bool {
    query == Query::Status || is_state_query(query)
}

/// A state query names the newest height that any validator reported, so it waits for the others.
/// A query by time can name the next block.
async fn fetch_reply(link: &Link, query: Query) -> Option<Reply> {
    for _ in 0..MAX_HEIGHT_POLL_COUNT {
        match link.send_query(query).await? {
            Reply::Failed(QueryError::HeightNotReached { .. })
                if is_state_query(query) || matches!(query, Query::BlockAt { .. }) =>
            {
                sleep(HEIGHT_POLL_INTERVAL).await;
            }
            reply => return Some(reply),
        }
    }
    None
}
