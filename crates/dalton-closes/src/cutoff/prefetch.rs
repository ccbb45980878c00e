//! Fetching the batches of a cutoff's block before it is proposed.
//!
//! With one honest holder, the Byzantine validators can put their whole buckets into that block, and
//! no leader can avoid it. If the followers fetched only after the proposal, the two transfers would
//! exceed the view timeout, and each new leader would start again. So a leader that lacks many bytes
//! shows its certificate to everyone. All then fetch at once, and continue across view changes.
//!
//! A validator that had to request ids starts earlier still, with what its own cutoff votes support.
//!
//! A recovery has no time for successive round trips, however small the batches are. So after a
//! reconnection the leader always shows its certificate, and asks for missing statements during its fetch.

use std::time::Duration;

use dalton_replica::{BatchLookup, BatchSource, ChainView, MAX_EXECUTION_DEPTH, OwnedEnvironment};
use dalton_types::Derivation;
use dalton_types::{
    BatchId, ChainContext, CutoffCertificate, MonotonicTime, SignedBatchId, TimeVoteSet, Timestamp,
};

use super::CutoffMessage;
use crate::timing::TICK_INTERVAL;
use crate::{Environment, Message};

/// The threshold for a shared fetch. It is low, because the leader's fetch precedes the followers'.
const MIN_CUTOFF_FETCH_BYTES: u64 = 64 << 10;

/// Counting the support of all votes takes milliseconds with long lists.
const FORECAST_INTERVAL: Duration = Duration::from_millis(100);

/// When to derive a [`Prefetch`] from the cutoff votes that this validator holds.
#[derive(Debug, Default)]
pub struct Forecast {
    /// Whether an id has arrived without its batch.
    has_unknown_batches: bool,
    is_outdated: bool,
    next_due_at: MonotonicTime,
}

impl Forecast {
    pub fn handle_vote(&mut self) {
        self.is_outdated |= self.has_unknown_batches;
    }

    /// `ids` are those that an answer has made known.
    pub fn handle_ids(&mut self, ids: &[SignedBatchId]) {
        self.has_unknown_batches |= !ids.is_empty();
        self.is_outdated |= !ids.is_empty();
    }

    /// In an overload the batches are probably queued at their owners.
    pub fn take_if_due(&mut self, env: &Environment) -> bool {
        let is_due = self.is_outdated
            && env.now.monotonic >= self.next_due_at
            && !env.overload.is_overloaded();
        if is_due {
            (self.is_outdated, self.next_due_at) = (false, env.now.monotonic + FORECAST_INTERVAL);
        }
        is_due
    }
}

#[derive(Debug)]
pub struct Prefetch {
    votes: TimeVoteSet,
    derivation: Derivation,
    /// An own certificate, until everyone has been shown it.
    unannounced: Option<CutoffCertificate>,
    next_request_at: MonotonicTime,
}

impl Prefetch {
    /// The owners must have signed the ids that `votes` support, or the voters their lists.
    pub fn new(context: &ChainContext, close_ms: Timestamp, votes: TimeVoteSet) -> Self {
        let derivation = Derivation::count_support(context, &votes, close_ms);
        Self { votes, derivation, unannounced: None, next_request_at: MonotonicTime::default() }
    }

    pub fn from_own_certificate(context: &ChainContext, certificate: &CutoffCertificate) -> Self {
        let prefetch = Self::new(context, certificate.close_ms, certificate.votes.clone());
        let has_votes = certificate.find_time_ms(context).is_some();
        Self { unannounced: has_votes.then(|| certificate.clone()), ..prefetch }
    }

    /// Returns the batches to request from everyone, at most once and only for an own certificate.
    /// Every holder answers with them, so they must be small.
    pub fn announce_after_reconnection(
        &mut self,
        env: &mut Environment,
        batches: &impl BatchLookup,
    ) -> Option<Vec<BatchId>> {
        let is_recovering = env.recovery.has_recent_reconnection(env.now.monotonic)
            || env.recovery.get_last_commit_time().is_none();
        if self.unannounced.is_none() || !is_recovering {
            return None;
        }
        self.announce_certificate(env);
        let mut ids = self.derivation.supported_batches.clone();
        ids.retain(|id| batches.is_batch_missing(id));
        let missing_bytes: u64 = ids.iter().map(|id| u64::from(id.size_bytes)).sum();
        (!ids.is_empty() && missing_bytes < MIN_CUTOFF_FETCH_BYTES).then_some(ids)
    }

    fn announce_certificate(&mut self, env: &mut Environment) {
        if let Some(certificate) = self.unannounced.take() {
            let close_ms = certificate.close_ms;
            let content = Box::new(CutoffMessage::Certificate(certificate));
            env.outbox.broadcast_message(Message::Cutoff { close_ms, content });
        }
    }

    /// Returns whether a supported batch is still missing.
    pub fn request_batches<M: From<Message> + 'static>(
        &mut self,
        env: &mut OwnedEnvironment<M>,
        chain: &impl ChainView,
        batches: &mut impl BatchSource<M>,
    ) -> bool {
        if env.now.monotonic < self.next_request_at {
            return true;
        }
        self.next_request_at = env.now.monotonic + TICK_INTERVAL / 2;
        if !self.derivation.supported_batches.iter().any(|id| batches.is_batch_missing(id)) {
            return false;
        }
        // The owners' buckets bound what a Byzantine leader can make this validator fetch.
        let committed = chain.get_committed_header();
        let mut ids = batches.select_batches(env, chain, &self.derivation, committed);
        ids.retain(|id| batches.is_batch_missing(id));
        if batches.share_fetch(&ids, MIN_CUTOFF_FETCH_BYTES) {
            self.announce_certificate(env);
        }
        // No peer has committed the block, whose height is not known yet.
        let height = committed.height.add_blocks(MAX_EXECUTION_DEPTH);
        batches.fetch_batches(env, height, &self.votes, ids);
        true
    }
}
