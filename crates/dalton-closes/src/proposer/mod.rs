//! The leader's work: collecting time votes and proposing quorums of them.
//!
//! Proposals are neither signed nor synced before they are sent. A leader that restarts never
//! proposes again in the view in its log, so it cannot contradict itself.

mod collector;
mod cutoffs;
mod inquiry;
mod overlap;
mod pinned_closes;
mod selection;
mod withholding;

use std::sync::Arc;
use std::time::Duration;

use dalton_replica::{
    BatchLookup, BatchSource, ChainView, OwnedEnvironment, Timer, log_invalid_message,
};
use dalton_types::{
    BatchId, ChainContext, Digest, Height, MonotonicTime, Proposal, SkipCertificate, TimeVoteSet,
    Timestamp, ValidatorIndex,
};

use self::collector::{Period, TimeVoteCollector};
use self::pinned_closes::PinnedCloses;
use self::selection::Selection;
use crate::block_rule::cover_closes;
use crate::cutoff::CutoffCertifier;
use crate::time_voter::VOTES_PER_SET;
use crate::{Environment, Message, SkipTable};

/// Every vote, report and fetched batch prompts an attempt to propose. With more listings than this,
/// a failed attempt is followed by a pause of about its own duration.
const MAX_UNPACED_LISTING_COUNT: u64 = 60_000;
const PAUSE_NS_PER_LISTING: u64 = 100;
/// On slow links a backlog drains at this multiple of real time at most, and the uncommitted blocks
/// cover at most this time, unless they are that few.
const SLOW_DRAIN_FACTOR: u64 = 3;
const SLOW_PIPELINE_MS: u64 = 1200;
const MIN_SLOW_PIPELINE_DEPTH: u64 = 4;

#[derive(Debug)]
struct Leadership {
    /// The parent of the block that the fields below are for.
    parent_hash: Digest,
    /// The first close after that parent that `skip_certificate` does not cover. It never decreases.
    open_close_ms: Option<Timestamp>,
    skip_certificate: SkipCertificate,
    pinned_closes: PinnedCloses,
    /// The first verified selection for the next block, and the latest replacement for it.
    selections: Vec<Selection>,
    /// The batches of those and of earlier replacements whose fetch has timed out.
    failed_batches: Vec<BatchId>,
    /// The height and time of the last future block whose batches the leader has requested.
    prefetched_block: (Height, Timestamp),
    next_prefetch_at: MonotonicTime,
    next_attempt_at: MonotonicTime,
}

impl Leadership {
    fn new() -> Self {
        Self {
            parent_hash: Digest::ZERO,
            open_close_ms: None,
            skip_certificate: SkipCertificate::default(),
            pinned_closes: PinnedCloses::default(),
            selections: Vec::new(),
            failed_batches: Vec::new(),
            prefetched_block: Default::default(),
            next_prefetch_at: MonotonicTime::default(),
            next_attempt_at: MonotonicTime::default(),
        }
    }

    fn set_parent(&mut self, parent_hash: Digest) {
        if self.parent_hash != parent_hash {
            *self = Self {
                parent_hash,
                prefetched_block: self.prefetched_block,
                pinned_closes: self.pinned_closes.take_successor(),
                ..Self::new()
            };
        }
    }
}

pub struct Proposer {
    collector: TimeVoteCollector,
    withholding: withholding::WithholdingDetector,
    inquiry: inquiry::Inquiry,
    leadership: Option<Leadership>,
    next_early_prefetch_at: MonotonicTime,
    /// If set, proposals are paced, so that a backlog of them does not overflow the links.
    pub has_slow_links: bool,
    proposed_at: MonotonicTime,
}

impl Proposer {
    pub fn new(context: Arc<ChainContext>) -> Self {
        Self {
            collector: TimeVoteCollector::new(context),
            withholding: Default::default(),
            inquiry: Default::default(),
            leadership: None,
            next_early_prefetch_at: MonotonicTime::default(),
            has_slow_links: false,
            proposed_at: MonotonicTime::default(),
        }
    }

    pub fn set_context(&mut self, context: Arc<ChainContext>) {
        self.collector.set_context(context);
    }

    pub fn start_leading(&mut self) {
        self.leadership = Some(Leadership::new());
    }

    pub fn stop_leading(&mut self) {
        self.leadership = None;
    }

    /// Notes that `requester` lacks these batches. After a reconnection, many lack honest ones.
    pub fn record_batch_request(
        &mut self,
        env: &Environment,
        batches: &impl BatchLookup,
        requester: ValidatorIndex,
        ids: &[BatchId],
    ) {
        let (now, validators) = (env.now.monotonic, &env.identity.context.validators);
        let is_unexplained =
            |id: &&BatchId| batches.is_batch_held(id) && !env.recovery.has_recent_reconnection(now);
        for id in ids.iter().filter(is_unexplained) {
            self.withholding.record_request(now, validators, requester, id.owner);
        }
    }

    pub fn is_leading(&self) -> bool {
        self.leadership.is_some()
    }

    pub fn is_awaiting_certificates(&self) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| !leadership.selections.is_empty())
    }

    pub fn handle_commit(&mut self, time_ms: Timestamp) {
        self.collector.handle_commit(time_ms);
        self.inquiry.handle_commit(time_ms);
    }

    /// Call this at each tick while commits are paused.
    pub fn limit_skipped_votes(&mut self, skips: &SkipTable) {
        self.collector.limit_skipped_votes(|voter, close_ms| skips.has_skipped(voter, close_ms));
    }

    /// Keeps the votes even if this validator is not the leader yet: it may be about to be.
    pub fn handle_time_votes<M: From<Message> + 'static>(
        &mut self,
        env: &mut OwnedEnvironment<M>,
        chain: &impl ChainView,
        batches: &impl BatchSource<M>,
        sender: ValidatorIndex,
        votes: &Arc<TimeVoteSet>,
    ) {
        if votes.votes.len() > VOTES_PER_SET {
            return log_invalid_message(sender, "a set of too many time votes");
        }
        if votes.iter_readings().any(|reading| reading.validator != sender) {
            return log_invalid_message(sender, "a time vote of another validator");
        }
        let context = &env.identity.context;
        if let Err(error) =
            votes.check_structure(context).and_then(|()| votes.check_slots(&context.parameters))
        {
            return log_invalid_message(sender, error);
        }
        self.inquiry.handle_votes(env, batches, sender, votes);
        let unknown_ids =
            self.collector.insert_votes(sender, votes, |id| batches.is_known_batch(id));
        if self.is_leading() {
            batches.request_signatures(env, chain, sender, &unknown_ids);
        }
        // An attempt costs milliseconds with long lists, so votes that are queued together share one.
        env.timers.schedule(Timer::Propose, env.now.monotonic);
    }

    /// Returns from when the links have room for a child of `parent_height`, or `None` until a commit.
    fn find_paced_time<M>(
        &self,
        env: &OwnedEnvironment<M>,
        chain: &impl ChainView,
        parent_height: Height,
    ) -> Option<MonotonicTime> {
        if !self.has_slow_links {
            return Some(self.proposed_at);
        }
        let interval_ms = env.identity.context.parameters.block_interval_ms;
        let depth = MIN_SLOW_PIPELINE_DEPTH.max(SLOW_PIPELINE_MS / interval_ms);
        (parent_height < chain.get_committed_height().add_blocks(depth))
            .then(|| self.proposed_at + Duration::from_millis(interval_ms / SLOW_DRAIN_FACTOR))
    }

    /// Broadcasts and returns the next proposal, if this validator leads and can make it now.
    pub fn propose_block<M: From<Message> + 'static>(
        &mut self,
        env: &mut OwnedEnvironment<M>,
        chain: &impl ChainView,
        batches: &mut impl BatchSource<M>,
        cutoffs: &mut CutoffCertifier,
        skips: &SkipTable,
    ) -> Option<Proposal> {
        self.leadership.as_ref()?;
        let parent = chain.find_leader_tip()?;
        if !env.is_clock_synchronized {
            self.prefetch_next_batches(env, batches, parent);
            return None;
        }
        if !chain.can_extend_block(parent) || !env.can_vote() {
            return None;
        }
        self.leadership.as_mut()?.set_parent(parent.get_hash());
        let next_attempt_at = self.leadership.as_ref()?.next_attempt_at.max(self.find_paced_time(
            env,
            chain,
            parent.height,
        )?);
        if env.now.monotonic < next_attempt_at {
            env.timers.schedule(Timer::Propose, next_attempt_at);
            return None;
        }
        let leadership = self.leadership.as_mut()?;
        let (certificate, open_close_ms) = cover_closes(
            &env.identity.context,
            skips.iter_skips(),
            (parent.time_ms, env.now.to_timestamp()),
            chain.get_cutoff_lookup(parent),
        );
        if Some(open_close_ms) > leadership.open_close_ms {
            (leadership.skip_certificate, leadership.open_close_ms) =
                (certificate, Some(open_close_ms));
        }
        let period =
            Period { parent_time_ms: parent.time_ms, open_close_ms: leadership.open_close_ms? };
        if leadership.pinned_closes.update_pins(env, chain, (cutoffs, skips), parent) {
            leadership.selections.clear();
        }
        let Some(time_votes) =
            self.select_block_votes(env, chain, batches, parent, period).and_then(|votes| {
                cutoffs::add_certificates(env, chain, batches, cutoffs, parent, votes)
            })
        else {
            self.collector.find_quorum_close(period)?;
            let listing_count = self.collector.count_listings(period);
            if listing_count > MAX_UNPACED_LISTING_COUNT {
                let pause = Duration::from_nanos(PAUSE_NS_PER_LISTING * listing_count);
                self.leadership.as_mut()?.next_attempt_at = env.now.monotonic + pause;
            }
            return None;
        };
        let time_votes = self.defer_to_pinned_closes(
            env,
            chain,
            (batches, skips),
            (parent, period),
            time_votes,
        )?;
        (self.leadership.as_mut()?.open_close_ms, self.proposed_at) = (None, env.now.monotonic);
        let proposal = Proposal {
            height: parent.height.add_blocks(1),
            parent_hash: parent.get_hash(),
            time_votes: Arc::new(time_votes),
        };
        let (epoch, view) = (env.identity.context.epoch, chain.get_view());
        tracing::debug!(%view, height = %proposal.height, "proposing a block");
        let message = Message::Proposal { epoch, view, proposal: proposal.clone() };
        env.outbox.broadcast_message(message.into());
        Some(proposal)
    }
}
