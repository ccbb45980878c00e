//! The voting rules, on which agreement rests.
//!
//! - A validator votes only in its current view, which never decreases.
//! - In a view it prepares blocks of increasing height. Each is a child of the last block that it
//!   prepared in the view, or of a block with a prepare certificate from the view. Its first may
//!   instead be the view's justified start block, or a child of it. After a restart it may repeat
//!   its last prepare vote, with the same target.
//! - Without a quorum of `NewView` messages, it accepts only the epoch's start as the start block,
//!   and only while it has no certificate.
//! - It signs a commit vote only for a prepare certificate from its current view, and only once
//!   its highest certificate, ordered by view and height, is at least that one.
//! - The state is durable before a vote or a `NewView` that depends on it is sent.
//!
//! These rules hold within an epoch, which starts from a committed block with a fresh state.
//!
//! Any two quorums share an honest validator, so the blocks certified in one view lie on one chain.
//! If a block commits in view `v`, every quorum of `NewView` messages for a later view includes an
//! honest validator whose highest certificate is at least that block's. By induction on views, the
//! start of each later view is that block or a descendant, and so is everything certified there. A
//! start without that quorum is refused by those same validators, so it gets no certificate.

use std::collections::BTreeMap;
use std::sync::Arc;

use dalton_types::{Digest, Height, Phase, QuorumCertificate, View, VoteTarget, VotingState};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct VotingRules {
    state: VotingState,
    /// The justified start of the current view.
    start_block: Option<(Height, Digest)>,
    /// The blocks known to have a prepare certificate from the current view.
    certified_blocks: BTreeMap<Height, Digest>,
}

/// Certificates are recorded for this many of the highest heights. A validator that is further
/// behind prepares nothing until it has caught up.
const MAX_CERTIFIED_BLOCK_COUNT: usize = 256;

impl VotingRules {
    pub fn new(state: VotingState) -> Self {
        let highest_certificate = state.highest_certificate.clone();
        let mut rules = Self { state, start_block: None, certified_blocks: BTreeMap::new() };
        highest_certificate.inspect(|certificate| rules.record_certificate(certificate));
        rules
    }

    /// Returns the state to persist.
    pub fn get_state(&self) -> &VotingState {
        &self.state
    }

    pub fn get_view(&self) -> View {
        self.state.view
    }

    pub fn get_start_block(&self) -> Option<(Height, Digest)> {
        self.start_block
    }

    pub fn get_highest_target(&self) -> Option<VoteTarget> {
        self.state.highest_certificate.as_ref().map(|certificate| certificate.target)
    }

    pub fn get_last_prepared_in_view(&self) -> Option<VoteTarget> {
        self.state.last_prepared.filter(|target| target.view == self.state.view)
    }

    pub fn enter_view(&mut self, view: View) {
        assert!(view > self.state.view, "view {view} is not after view {}", self.state.view);
        self.state.view = view;
        self.start_block = None;
        self.certified_blocks.clear();
    }

    /// Returns whether the epoch's start may be the start block without a quorum of `NewView` messages.
    pub fn can_start_without_quorum(&self) -> bool {
        self.state.highest_certificate.is_none()
    }

    /// Records the start of the current view, which the caller has verified.
    pub fn set_start_block(&mut self, start_block: (Height, Digest)) {
        self.start_block.get_or_insert(start_block);
    }

    /// Records a verified certificate. A commit certificate implies a prepare certificate.
    pub fn record_certificate(&mut self, certificate: &Arc<QuorumCertificate>) {
        let target = certificate.target;
        if target.view == self.state.view {
            self.certified_blocks.insert(target.height, target.header_hash);
            if self.certified_blocks.len() > MAX_CERTIFIED_BLOCK_COUNT {
                self.certified_blocks.pop_first();
            }
        }
        if certificate.phase == Phase::Prepare && Some(target) > self.get_highest_target() {
            self.state.highest_certificate = Some(Arc::clone(certificate));
        }
    }

    pub fn can_prepare(&self, target: VoteTarget, parent_hash: Digest) -> bool {
        let parent = (target.height.subtract_blocks(1), parent_hash);
        let is_parent_certified = self.certified_blocks.get(&parent.0) == Some(&parent_hash);
        let extends_view = match self.get_last_prepared_in_view() {
            Some(last) => {
                target.height > last.height
                    && (is_parent_certified || parent == (last.height, last.header_hash))
            }
            None => {
                is_parent_certified
                    || self.start_block == Some(parent)
                    || self.start_block == Some((target.height, target.header_hash))
            }
        };
        target.view == self.state.view && !target.view.is_recovery() && extends_view
    }

    /// Records a prepare vote, for which [`Self::can_prepare`] must hold.
    pub fn record_prepare(&mut self, target: VoteTarget, parent_hash: Digest) {
        assert!(self.can_prepare(target, parent_hash), "{target:?} breaks the prepare rule");
        self.state.last_prepared = Some(target);
    }

    pub fn can_commit(&self, target: VoteTarget) -> bool {
        target.view == self.state.view
            && self.certified_blocks.get(&target.height) == Some(&target.header_hash)
            && Some(target) <= self.get_highest_target()
    }
}
