//! Evidence that a quorum has been connected in both directions since a block's close.
//!
//! Votes are retransmitted, so successive partitions can each deliver a part of them. Probes are
//! datagrams, which a partition drops, and all validators send them at the same instants. This only
//! delays commit votes, and agreement does not depend on it.

use dalton_replica::Timer;
use dalton_types::{Application, Timestamp, ValidatorIndex, VoteTarget};

use super::Replica;
use crate::timing::{CLOSE_DEADLINE_SLACK, READING_WINDOW_MS};
use crate::{ContactProbe, Message, ProbeId, RoundReport};

/// A probe must reach every member of a bare quorum, so it travels in up to this many packets.
const MAX_PROBE_COPY_COUNT: usize = 6;
/// While commit votes wait, each multiple of this is a round, as each close is.
const RETRY_ROUND_INTERVAL_MS: u64 = 50;

impl<A: Application> Replica<A> {
    /// Call this at each close. The echoes take two message delays, and a prepare certificate three.
    pub(super) fn start_contact_round(&mut self, round_ms: Timestamp) {
        let Self { env, contact_probes, .. } = self;
        if !env.is_voter() {
            return;
        }
        let validators = &env.identity.context.validators;
        let Some(id) = contact_probes.start_round(validators, round_ms, env.now.monotonic) else {
            return;
        };
        let is_waiting = !self.unconfirmed_commits.is_empty();
        let extra_count = usize::from(is_waiting) * contact_probes.count_pending_rounds() / 2;
        for _ in 0..MAX_PROBE_COPY_COUNT.min(1 + extra_count) {
            env.outbox.broadcast_message(Message::ContactProbe(ContactProbe { id, is_waiting }));
        }
        for peer in std::mem::take(&mut contact_probes.waiting_peers).iter_indexes() {
            env.outbox
                .send_message(peer, Message::RoundReports(contact_probes.create_reports(peer)));
        }
        self.retry_unconfirmed_commits();
    }

    pub(super) fn schedule_retry_round(&mut self) {
        let round_ms =
            (self.env.now.to_timestamp().0 + 1).next_multiple_of(RETRY_ROUND_INTERVAL_MS);
        let round_at = self.env.now.get_monotonic_time_at(Timestamp(round_ms));
        self.env.timers.schedule(Timer::ContactRound, round_at + CLOSE_DEADLINE_SLACK);
    }

    pub(super) fn start_retry_round(&mut self) {
        let now_ms = self.env.now.to_timestamp();
        self.start_contact_round(now_ms.subtract_ms(now_ms.0 % RETRY_ROUND_INTERVAL_MS));
        self.retry_unconfirmed_commits();
    }

    /// Waiting validators with at most `f` stake need no retry round, because the others' commit votes
    /// replace it. So Byzantine validators cannot start one.
    pub(super) fn handle_contact_probe(&mut self, sender: ValidatorIndex, probe: ContactProbe) {
        let Self { env, contact_probes, .. } = self;
        env.outbox.send_message(sender, Message::ContactEcho(probe.id));
        contact_probes.record_probe(&env.identity.context.validators, sender, probe.id);
        if probe.is_waiting {
            contact_probes.waiting_peers |= sender.into();
            if env.peers.has_witness_stake(contact_probes.waiting_peers.iter_indexes()) {
                self.schedule_retry_round();
            }
        }
        self.retry_unconfirmed_commits();
    }

    pub(super) fn handle_contact_echo(&mut self, sender: ValidatorIndex, id: ProbeId) {
        self.contact_probes.record_echo(&self.env.identity.context.validators, sender, id);
        self.retry_unconfirmed_commits();
    }

    pub(super) fn handle_round_reports(&mut self, sender: ValidatorIndex, reports: &[RoundReport]) {
        self.contact_probes.record_reports(&self.env.identity.context.validators, sender, reports);
        self.retry_unconfirmed_commits();
    }

    /// Returns whether an honest validator has confirmed a round since the close of `target`. Commit
    /// votes of more than `f` stake show that too. A validator that has not executed the block needs
    /// those, and gets them from the honest signers of the prepare certificate.
    pub(super) fn has_quorum_contact(&self, target: VoteTarget) -> bool {
        let Self { env, chain, .. } = self;
        let has_own_round =
            chain.tree.find_header(target.height, target.header_hash).is_some_and(|header| {
                let earliest_close_ms = header.time_ms.subtract_ms(READING_WINDOW_MS);
                self.contact_probes
                    .has_confirmed_round(env.now.get_monotonic_time_at(earliest_close_ms))
            });
        has_own_round || env.peers.has_witness_stake(env.peers.iter_commit_voters(target))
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
