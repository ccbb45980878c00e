//! Fetching the batches of a cutoff's block before it is proposed.
//!
//! With one honest holder, the Byzantine validators can put their whole buckets into that block, and
//! no leader can avoid it. If the followers fetched only after the proposal, the two transfers would
//! exceed the view timeout, and each new leader would start again. So a leader that lacks many bytes
//! shows its certificate to everyone. All then fetch at once, and continue across view changes.
//!
//! A recovery has no time for successive round trips, however small the batches are. So after a
//! reconnection the leader always shows its certificate, and asks for missing statements during its fetch.

use dalton_types::Derivation;
use dalton_types::replica::{
    BatchLookup, BatchSource, ChainView, MAX_EXECUTION_DEPTH, OwnedEnvironment,
};
use dalton_types::{BatchId, ChainContext, CutoffCertificate, MonotonicTime};

use super::CutoffMessage;
use crate::timing::TICK_INTERVAL;
use crate::{Environment, Message};

/// The threshold for a shared fetch. It is low, because the leader's fetch precedes the followers'.
const MIN_CUTOFF_FETCH_BYTES: u64 = 64 << 10;

#[derive(Debug)]
pub struct Prefetch {
    certificate: CutoffCertificate,
    derivation: Derivation,
    is_announced: bool,
    next_request_at: MonotonicTime,
}

impl Prefetch {
    /// `certificate` must be verified. Returns `None` if its close is missed.
    pub fn new(
        context: &ChainContext,
        certificate: CutoffCertificate,
        is_announced: bool,
    ) -> Option<Self> {
        let time_ms = certificate.find_time_ms(context)?;
        let derivation = Derivation::count_support(context, &certificate.votes, time_ms);
        Some(Self {
            certificate,
            derivation,
            is_announced,
            next_request_at: MonotonicTime::default(),
        })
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
        if self.is_announced || !is_recovering {
            return None;
        }
        self.announce_certificate(env);
        let mut ids = self.derivation.supported_batches.clone();
        ids.retain(|id| batches.is_batch_missing(id));
        let missing_bytes: u64 = ids.iter().map(|id| u64::from(id.size_bytes)).sum();
        (!ids.is_empty() && missing_bytes < MIN_CUTOFF_FETCH_BYTES).then_some(ids)
    }

    fn announce_certificate(&mut self, env: &mut Environment) {
        if !std::mem::replace(&mut self.is_announced, true) {
            let content = Box::new(CutoffMessage::Certificate(self.certificate.clone()));
            let close_ms = self.certificate.close_ms;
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
        batches.fetch_batches(env, height, &self.certificate.votes, ids);
        true
    }
}
