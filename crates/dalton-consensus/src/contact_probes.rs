//! Which round of contact probes shows a connected quorum.
//!
//! All validators send the probes of a round at one instant of their corrected clocks. A round is
//! confirmed once each member of a quorum has received this validator's probe, and has been heard in it.
//! No partition passes both checks, in whichever direction it cuts.
//!
//! With bursts of loss, some of a bare quorum's many links are always down. So a member also counts as
//! heard if more than `f` stake, which this validator heard itself, reports that member's probe.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    MAX_VALIDATOR_COUNT, MonotonicTime, Timestamp, ValidatorIndex, ValidatorMask, ValidatorSet,
};

/// With a round every 50 ms, an echo may take over 20 s.
const MAX_PENDING_ROUND_COUNT: usize = 512;
/// A peer's probe is kept for this many of its rounds, because its clock may be ahead.
const MAX_RETAINED_ROUND_COUNT: usize = 32;
/// The probes of a round arrive within the longest one-way delay, which is less than half of these rounds.
const REPORTED_ROUND_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProbeId {
    /// The low bits of the round's timestamp.
    pub round: u32,
    /// The low bits of the send time, which only a recipient knows.
    pub nonce: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ContactProbe {
    pub id: ProbeId,
    /// A commit vote of the sender waits for a confirmed round.
    pub is_waiting: bool,
}

/// One of the recipient's probes that the sender has received.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundReport {
    pub id: ProbeId,
    /// The validators whose probes of that round the sender has received.
    pub senders: ValidatorMask,
}

struct PendingRound {
    id: ProbeId,
    sent_at: MonotonicTime,
    /// The validators that have received this validator's probe.
    recipients: ValidatorMask,
    /// The validators whose probes this validator has received.
    senders: ValidatorMask,
    /// By peer, the senders that it has reported.
    reported_senders: BTreeMap<ValidatorIndex, ValidatorMask>,
}

impl PendingRound {
    fn is_confirmed(&self, validators: &ValidatorSet) -> bool {
        let is_witnessed = |&member: &ValidatorIndex| {
            let reports = (self.reported_senders.iter()).filter(|&(&peer, senders)| {
                self.senders.contains(peer) && senders.contains(member)
            });
            validators.sum_stake(reports.map(|(&peer, _)| peer)) >= validators.get_witness_stake()
        };
        let witnessed = (self.recipients - self.senders).iter_indexes().filter(is_witnessed);
        let members = (self.recipients & self.senders).iter_indexes().chain(witnessed);
        validators.sum_stake(self.recipients.iter_indexes()) >= validators.get_quorum_stake()
            && validators.sum_stake(members) >= validators.get_quorum_stake()
    }
}

pub(crate) struct ContactProbes {
    own_index: ValidatorIndex,
    /// When this validator sent its probe of the latest confirmed round.
    confirmed_at: Option<MonotonicTime>,
    /// Its later rounds, oldest first.
    pending: VecDeque<PendingRound>,
    /// Per validator, its latest probes that have arrived, oldest first.
    received: Vec<VecDeque<ProbeId>>,
    /// By round, the validators with a probe in `received`.
    senders: BTreeMap<u32, ValidatorMask>,
    /// The peers whose probes have said since the last round that a commit vote waits.
    pub waiting_peers: ValidatorMask,
}

impl ContactProbes {
    pub fn new(own_index: ValidatorIndex) -> Self {
        Self {
            own_index,
            confirmed_at: None,
            pending: VecDeque::new(),
            received: vec![VecDeque::new(); MAX_VALIDATOR_COUNT],
            senders: BTreeMap::new(),
            waiting_peers: ValidatorMask::EMPTY,
        }
    }

    /// Returns the probe to send, unless this validator has already started that round.
    pub fn start_round(
        &mut self,
        validators: &ValidatorSet,
        round_ms: Timestamp,
        now: MonotonicTime,
    ) -> Option<ProbeId> {
        let id = ProbeId { round: round_ms.0 as u32, nonce: now.0 as u16 };
        let senders = self.retain_probe(self.own_index, id)?;
        if self.pending.len() == MAX_PENDING_ROUND_COUNT {
            self.pending.pop_front();
        }
        let (recipients, reported_senders) = (self.own_index.into(), BTreeMap::new());
        let round = PendingRound { id, sent_at: now, recipients, senders, reported_senders };
        self.pending.push_back(round);
        self.update_round(validators, id.round, |_| {});
        Some(id)
    }

    pub fn record_probe(&mut self, validators: &ValidatorSet, sender: ValidatorIndex, id: ProbeId) {
        if self.retain_probe(sender, id).is_some() {
            self.update_round(validators, id.round, |round| round.senders |= sender.into());
        }
    }

    pub fn record_echo(&mut self, validators: &ValidatorSet, sender: ValidatorIndex, id: ProbeId) {
        self.update_round(validators, id.round, |round| {
            if round.id == id {
                round.recipients |= sender.into();
            }
        });
    }

    pub fn create_reports(&self, peer: ValidatorIndex) -> Vec<RoundReport> {
        let ids = self.received[peer.to_usize()].iter().rev().take(REPORTED_ROUND_COUNT);
        ids.map(|&id| RoundReport { id, senders: self.senders[&id.round] }).collect()
    }

    pub fn record_reports(
        &mut self,
        validators: &ValidatorSet,
        sender: ValidatorIndex,
        reports: &[RoundReport],
    ) {
        for &RoundReport { id, senders } in reports.iter().take(REPORTED_ROUND_COUNT) {
            self.update_round(validators, id.round, |round| {
                if round.id == id {
                    round.recipients |= sender.into();
                    *round.reported_senders.entry(sender).or_default() |= senders;
                }
            });
        }
    }

    /// Returns whether a round that started at or after `since` is confirmed.
    pub fn has_confirmed_round(&self, since: MonotonicTime) -> bool {
        self.confirmed_at >= Some(since)
    }

    pub fn count_pending_rounds(&self) -> usize {
        self.pending.len()
    }

    /// Returns the senders of the probe's round, unless `sender` was already among them.
    fn retain_probe(&mut self, sender: ValidatorIndex, id: ProbeId) -> Option<ValidatorMask> {
        let received = &mut self.received[sender.to_usize()];
        let senders = self.senders.entry(id.round).or_default();
        if senders.contains(sender) {
            return None;
        }
        *senders |= sender.into();
        let senders = *senders;
        received.push_back(id);
        if received.len() > MAX_RETAINED_ROUND_COUNT
            && let Some(oldest) = received.pop_front()
            && let Some(others) = self.senders.remove(&oldest.round).map(|it| it - sender.into())
            && !others.is_empty()
        {
            self.senders.insert(oldest.round, others);
        }
        Some(senders)
    }

    fn update_round(
        &mut self,
        validators: &ValidatorSet,
        round: u32,
        update: impl FnOnce(&mut PendingRound),
    ) {
        let Some(index) = self.pending.iter().rposition(|it| it.id.round == round) else { return };
        let round = &mut self.pending[index];
        update(round);
        if round.is_confirmed(validators) {
            self.confirmed_at = Some(round.sent_at);
            self.pending.drain(..=index);
        }
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::testing::TestChain;

    use super::*;

    /// Runs rounds among a bare quorum of 64 validators, without echoes, and then gives validator 0
    /// every report. `is_lost` takes the round's index, a probe's sender and its recipient.
    fn is_confirmed(is_lost: impl Fn(u16, u16, u16) -> bool) -> bool {
        let chain = TestChain::new(&[1; 64], 0);
        let validators = &chain.context.validators;
        let mut members: Vec<_> = (0..43).map(ValidatorIndex).map(ContactProbes::new).collect();
        for (round_index, sender) in (0..4).flat_map(|it| (0..43).map(move |sender| (it, sender))) {
            let (round_ms, now) = (Timestamp(round_index.into()), MonotonicTime(1));
            let id = members[usize::from(sender)].start_round(validators, round_ms, now).unwrap();
            for (recipient, member) in (0..).zip(&mut members) {
                if !is_lost(round_index, sender, recipient) {
                    member.record_probe(validators, ValidatorIndex(sender), id);
                }
            }
        }
        for peer in (1..43).map(ValidatorIndex) {
            let reports = members[peer.to_usize()].create_reports(ValidatorIndex(0));
            members[0].record_reports(validators, peer, &reports);
        }
        members[0].has_confirmed_round(MonotonicTime(1))
    }

    #[test]
    fn witnesses_replace_the_lost_probes_of_single_links() {
        assert!(is_confirmed(|_, sender, recipient| recipient == 0 && sender > 22));
        assert!(!is_confirmed(|_, sender, recipient| recipient == 0 && sender > 21));
    }

    #[test]
    fn one_way_partitions_that_rotate_confirm_no_round() {
        assert!(!is_confirmed(|round_index, sender, _| sender == round_index + 1));
        assert!(!is_confirmed(|round_index, _, recipient| recipient == round_index + 1));
    }

    #[test]
    fn a_peer_cannot_grow_the_retained_rounds() {
        let chain = TestChain::new(&[1; 4], 0);
        let mut probes = ContactProbes::new(ValidatorIndex(0));
        for round in 0..1000 {
            let id = ProbeId { round, nonce: 0 };
            probes.record_probe(&chain.context.validators, ValidatorIndex(1), id);
        }
        assert_eq!(probes.senders.len(), MAX_RETAINED_ROUND_COUNT);
    }
}
