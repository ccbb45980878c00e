//! Evidence that a quorum has been connected in both directions since a block's close.
//!
//! Votes are retransmitted, so successive partitions can each deliver a part of them. Probes and their
//! echoes are datagrams, which a partition drops. A quorum must receive the same probe, so it was in one
//! partition when that probe left. This only delays commit votes, and agreement does not depend on it.

use dalton_types::{Application, ValidatorIndex, VoteTarget};

use super::Replica;
use crate::timing::READING_WINDOW_MS;
use crate::{ContactEcho, Message};

/// A bare quorum needs every echo of one probe, so a repeated probe travels in up to this many packets.
const MAX_PROBE_COPY_COUNT: usize = 6;

impl<A: Application> Replica<A> {
    /// Call this at each close and when voting resumes. The echoes take two message delays, and a prepare certificate three.
    pub(super) fn broadcast_contact_probe(&mut self) {
        if self.env.is_voter() {
            let Self { env, contact_probes, .. } = self;
            let probe = contact_probes.create_probe(env.now.monotonic);
            let own_echo = contact_probes.create_echo(env.identity.index, probe);
            contact_probes.record_echo(
                &env.identity.context.validators,
                env.identity.index,
                own_echo,
            );
            env.outbox.broadcast_message(Message::ContactProbe(probe));
        }
    }

    /// Call this at each tick, because a probe or its echo may be lost.
    pub(super) fn repeat_contact_probes(&mut self) {
        self.retry_unconfirmed_commits();
        if !self.unconfirmed_commits.is_empty() {
            let copy_count =
                (1 + self.contact_probes.count_pending_probes() / 2).min(MAX_PROBE_COPY_COUNT);
            (0..copy_count).for_each(|_| self.broadcast_contact_probe());
        }
    }

    pub(super) fn handle_contact_echo(&mut self, sender: ValidatorIndex, echo: ContactEcho) {
        self.contact_probes.record_echo(&self.env.identity.context.validators, sender, echo);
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
                self.contact_probes
                    .has_confirmed_probe(env.now.get_monotonic_time_at(earliest_close_ms))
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
