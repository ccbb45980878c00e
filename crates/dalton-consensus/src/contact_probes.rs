//! Which of this validator's contact probes a quorum has received.
//!
//! A probe is confirmed once a quorum has received it, which rules out any two-way partition. An echo
//! that returns at once also shows the reverse direction. With bursts of loss, some of a bare quorum's
//! many links always drop that echo, so a small part of the quorum may report the probe in a later one.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    MAX_VALIDATOR_COUNT, MonotonicTime, ValidatorIndex, ValidatorMask, ValidatorSet,
};

/// With one probe per tick and per close, an echo may take over 20 s.
const MAX_PENDING_PROBE_COUNT: usize = 1024;
/// The quorum's stake, divided by this, may have reported a probe only in a later echo.
const LOST_ECHO_DIVISOR: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ContactProbe {
    /// The low bits of the send time, which only a recipient knows.
    pub nonce: u32,
    pub sequence: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ContactEcho {
    pub nonce: u32,
    /// Bit `i` is set if the probe whose sequence number is lower by `i` has arrived.
    pub received_bits: u32,
}

/// A peer's newest probe, and which of those before it have arrived.
#[derive(Clone, Copy, Default)]
struct ReceivedProbes {
    sequence: u32,
    bits: u32,
}

struct PendingProbe {
    sent_at: MonotonicTime,
    echo_senders: ValidatorMask,
    recipients: ValidatorMask,
}

pub(crate) struct ContactProbes {
    last_probe: Option<ContactProbe>,
    /// When the latest confirmed probe was sent.
    confirmed_at: Option<MonotonicTime>,
    /// The later probes, whose sequence numbers are consecutive.
    pending: VecDeque<PendingProbe>,
    received: [ReceivedProbes; MAX_VALIDATOR_COUNT],
}

impl Default for ContactProbes {
    fn default() -> Self {
        let received = [ReceivedProbes::default(); MAX_VALIDATOR_COUNT];
        Self { last_probe: None, confirmed_at: None, pending: VecDeque::new(), received }
    }
}

fn derive_nonce(sent_at: MonotonicTime) -> u32 {
    sent_at.0 as u32
}

impl ContactProbes {
    /// Returns the same probe for all calls with one `now`.
    pub fn create_probe(&mut self, now: MonotonicTime) -> ContactProbe {
        let nonce = derive_nonce(now);
        if let Some(probe) = self.last_probe.filter(|probe| probe.nonce == nonce) {
            return probe;
        }
        if self.pending.len() == MAX_PENDING_PROBE_COUNT {
            self.pending.pop_front();
        }
        let (echo_senders, recipients) = Default::default();
        self.pending.push_back(PendingProbe { sent_at: now, echo_senders, recipients });
        let sequence = self.last_probe.map_or(0, |probe| probe.sequence.wrapping_add(1));
        *self.last_probe.insert(ContactProbe { nonce, sequence })
    }

    /// Call this for each new connection, because a new process restarts its sequence numbers.
    pub fn reset_peer(&mut self, peer: ValidatorIndex) {
        self.received[peer.to_usize()] = ReceivedProbes::default();
    }

    pub fn create_echo(&mut self, sender: ValidatorIndex, probe: ContactProbe) -> ContactEcho {
        let received = &mut self.received[sender.to_usize()];
        let distance = probe.sequence.wrapping_sub(received.sequence);
        let bits = received.bits.unbounded_shl(distance) | 1;
        *received = ReceivedProbes { sequence: probe.sequence, bits };
        ContactEcho { nonce: probe.nonce, received_bits: bits }
    }

    pub fn record_echo(
        &mut self,
        validators: &ValidatorSet,
        sender: ValidatorIndex,
        echo: ContactEcho,
    ) {
        let Some(echoed_index) =
            self.pending.iter().rposition(|it| derive_nonce(it.sent_at) == echo.nonce)
        else {
            return;
        };
        self.pending[echoed_index].echo_senders |= sender.into();
        let quorum_stake = validators.get_quorum_stake().0;
        let sum_stake = |members: ValidatorMask| validators.sum_stake(members.iter_indexes()).0;
        for (bit_index, index) in (0..u32::BITS).zip((0..=echoed_index).rev()) {
            let probe = &mut self.pending[index];
            let is_known = index < echoed_index && probe.recipients.contains(sender);
            if is_known || echo.received_bits >> bit_index & 1 == 0 {
                continue;
            }
            probe.recipients |= sender.into();
            if sum_stake(probe.recipients) >= quorum_stake
                && sum_stake(probe.echo_senders) >= quorum_stake - quorum_stake / LOST_ECHO_DIVISOR
            {
                self.confirmed_at = self.confirmed_at.max(Some(probe.sent_at));
                self.pending.drain(..=index);
                return;
            }
        }
    }

    /// Returns whether a probe that was sent at or after `since` is confirmed.
    pub fn has_confirmed_probe(&self, since: MonotonicTime) -> bool {
        self.confirmed_at >= Some(since)
    }

    pub fn count_pending_probes(&self) -> usize {
        self.pending.len()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use dalton_types::testing::TestChain;

    use super::*;

    /// Sends one probe per round to a bare quorum of 64 validators. A round lists the validators whose
    /// probe is lost, and those whose echo is lost.
    fn is_confirmed(rounds: &[(Range<u16>, Range<u16>)]) -> bool {
        let chain = TestChain::new(&[1; 64], 0);
        let mut sender = ContactProbes::default();
        let mut peers: Vec<_> = (0..43).map(|index| (index, ContactProbes::default())).collect();
        for (time_ns, (lost_probes, lost_echoes)) in (1..).zip(rounds) {
            let probe = sender.create_probe(MonotonicTime(time_ns));
            for (index, peer) in peers.iter_mut().filter(|it| !lost_probes.contains(&it.0)) {
                let echo = peer.create_echo(ValidatorIndex(0), probe);
                if !lost_echoes.contains(index) {
                    sender.record_echo(&chain.context.validators, ValidatorIndex(*index), echo);
                }
            }
        }
        sender.has_confirmed_probe(MonotonicTime(1))
    }

    #[test]
    fn later_echoes_replace_lost_ones_of_at_most_an_eighth_of_the_quorum() {
        assert!(!is_confirmed(&[(0..0, 0..5)]));
        assert!(is_confirmed(&[(0..0, 0..5), (0..0, 10..20)]));
        assert!(!is_confirmed(&[(0..0, 0..6), (0..0, 10..20)]));
    }

    #[test]
    fn no_echo_replaces_a_lost_probe() {
        assert!(!is_confirmed(&[(1..2, 0..0), (2..3, 0..0), (3..4, 0..0)]));
    }
}
