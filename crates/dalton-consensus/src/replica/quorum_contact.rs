//! Evidence that a quorum has been connected in both directions since a block's close.
//!
//! Votes are retransmitted, so successive partitions can each deliver a part of them. Probes and their
//! echoes are datagrams, which a partition drops. A quorum must echo the same probe, so it was in one
//! partition when that probe left. This only delays commit votes, and agreement does not depend on it.

use dalton_types::{Application, MonotonicTime, ValidatorIndex, VoteTarget};

use super::Replica;
use crate::Message;
use crate::timing::READING_WINDOW_MS;

/// A bare quorum needs every echo of one probe, so a repeated probe travels in up to this many packets.
const MAX_PROBE_COPY_COUNT: usize = 6;

impl<A: Application> Replica<A> {
    /// Call this at each close and when voting resumes. The echoes take two message delays, and a prepare certificate three.
    pub(super) fn broadcast_contact_probe(&mut self) {
        if self.env.is_voter() {
            self.env.peers.record_probe(self.env.now.monotonic);
            self.env.outbox.broadcast_message(Message::ContactProbe(self.env.now.monotonic));
        }
    }

    /// Call this at each tick, because a probe or its echo may be lost.
    pub(super) fn repeat_contact_probes(&mut self) {
        self.retry_unconfirmed_commits();
        if !self.unconfirmed_commits.is_empty() {
            let copy_count =
                (1 + self.env.peers.count_pending_probes() / 2).min(MAX_PROBE_COPY_COUNT);
            (0..copy_count).for_each(|_| self.broadcast_contact_probe());
        }
    }

    pub(super) fn handle_contact_echo(&mut self, sender: ValidatorIndex, sent_at: MonotonicTime) {
        self.env.peers.record_echo(sender, sent_at);
        self.retry_unconfirmed_commits();
    }

    /// Returns whether a quorum has echoed one probe that an honest validator sent since the close of
    /// `target`. Commit votes of more than `f` stake show that too. A validator that has not executed the
    /// block needs those, and gets them from the honest signers of the prepare certificate.
    pub(super) fn has_echo_quorum(&self, target: VoteTarget) -> bool {
        let Self { env, chain, .. } = self;
        let has_own_echoes =
            chain.tree.find_header(target.height, target.header_hash).is_some_and(|header| {
                let earliest_close_ms = header.time_ms.subtract_ms(READING_WINDOW_MS);
                env.peers.has_echo_quorum(env.now.get_monotonic_time_at(earliest_close_ms))
            });
        has_own_echoes || env.peers.has_witness_stake(env.peers.iter_commit_voters(target))
    }

    /// Later targets have later closes, so it stops at the first that must wait again.
    fn retry_unconfirmed_commits(&mut self) {
        while let Some(target) = self.unconfirmed_commits.pop_first() {
            self.vote_to_commit(target);
            if self.unconfirmed_commits.contains(&target) {
                return;
            }
        }
    }
}
