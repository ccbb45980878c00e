//! Evidence that a quorum has been connected in both directions since a block's close.
//!
//! Votes are retransmitted, so alternating one-way partitions can each deliver a part of them. Probes
//! and their echoes are datagrams, which a partition drops. This only delays commit votes, and
//! agreement does not depend on it.

use dalton_types::{Application, MonotonicTime, ValidatorIndex, VoteTarget};

use super::Replica;
use crate::Message;
use crate::timing::READING_WINDOW_MS;

impl<A: Application> Replica<A> {
    /// Call this at each close and when voting resumes. The echoes take two message delays, and a prepare certificate three.
    pub(super) fn broadcast_contact_probe(&mut self) {
        if self.env.is_voter() {
            self.env.outbox.broadcast_message(Message::ContactProbe(self.env.now.monotonic));
        }
    }

    /// Call this at each tick, because a probe or its echo may be lost.
    pub(super) fn repeat_contact_probes(&mut self) {
        self.retry_unconfirmed_commits();
        let Some(&target) = self.unconfirmed_commits.last() else { return };
        let confirmed = self.env.peers.list_echo_senders(self.find_earliest_close_time(target));
        let peers: Vec<_> = self.env.peers.iter_reachable().collect();
        for peer in peers.into_iter().filter(|&peer| !confirmed.contains(peer)) {
            self.env.outbox.send_message(peer, Message::ContactProbe(self.env.now.monotonic));
        }
    }

    pub(super) fn handle_contact_echo(&mut self, sender: ValidatorIndex, sent_at: MonotonicTime) {
        self.env.peers.record_echo(sender, sent_at.min(self.env.now.monotonic));
        self.retry_unconfirmed_commits();
    }

    /// Returns whether a quorum has echoed probes that were sent since the close of `target`.
    pub(super) fn has_echo_quorum(&self, target: VoteTarget) -> bool {
        let senders = self.env.peers.list_echo_senders(self.find_earliest_close_time(target));
        let validators = &self.env.identity.context.validators;
        validators.sum_stake(senders.iter_indexes()) >= validators.get_quorum_stake()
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

    /// For a block that is not executed, it uses the last committed one. That suffices: one honest signer
    /// of a commit certificate has also prepared, and so executed, the block.
    fn find_earliest_close_time(&self, target: VoteTarget) -> MonotonicTime {
        let header = self.chain.tree.find_header(target.height, target.header_hash);
        let time_ms = header.unwrap_or(&self.chain.tree.committed_header).time_ms;
        self.env.now.get_monotonic_time_at(time_ms.subtract_ms(READING_WINDOW_MS))
    }
}
