//! Measuring the rate of the links without any load.
//!
//! A new leader of many validators must know whether its uplink carries their proposals before it sends
//! the first. So each validator sends its peers in turn two packets together, and learns how far apart
//! they arrived.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{MonotonicTime, ValidatorIndex, ValidatorMask};

/// Two of these do not fit a packet of 1,500 bytes.
const PADDING_BYTES: usize = 1000;
/// Three times what proposals for 64 validators take.
const MAX_SLOW_BYTES_PER_S: f64 = 6e6;
/// Jitter can spread one pair, so a path is slow only after this many slow pairs in a row.
const MIN_SLOW_PAIR_COUNT: u32 = 2;
/// Until a peer has been sent this many pairs or has answered enough, it is probed without an interval.
const MAX_INITIAL_PAIR_COUNT: u32 = 4;
const INITIAL_PEERS_PER_CALL: usize = 4;
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RateMessage {
    /// One of two packets that leave together.
    Probe { is_second: bool, padding: Box<[u8; PADDING_BYTES]> },
    /// Whether the two arrived as far apart as on a slow link.
    Report { is_slow: bool },
}

#[derive(Clone, Copy, Debug, Default)]
struct Path {
    sent_count: u32,
    probed_at: MonotonicTime,
    report_count: u32,
    /// Of the latest reports.
    slow_count: u32,
    /// When the first packet of the peer's own pair arrived.
    first_arrival: Option<MonotonicTime>,
}

#[derive(Debug, Default)]
pub struct RateProbe {
    paths: BTreeMap<ValidatorIndex, Path>,
    next_probe_at: MonotonicTime,
}

impl RateProbe {
    /// Returns the probes that are due, with their recipients. Call this at each link status.
    pub fn create_probes(
        &mut self,
        now: MonotonicTime,
        own_index: ValidatorIndex,
        peers: impl Iterator<Item = ValidatorIndex>,
    ) -> Vec<(ValidatorIndex, RateMessage)> {
        let get_path = |peer: &_| self.paths.get(peer).copied().unwrap_or_default();
        let mut peers = Vec::from_iter(peers);
        // Each validator starts after its own index, so that no peer gets all pairs at once.
        peers.sort_by_key(|peer| (get_path(peer).probed_at, *peer < own_index, *peer));
        let is_unmeasured = |peer: &&ValidatorIndex| {
            let Path { sent_count, report_count, .. } = get_path(peer);
            report_count < MIN_SLOW_PAIR_COUNT && sent_count < MAX_INITIAL_PAIR_COUNT
        };
        let mut recipients = Vec::from_iter(peers.iter().filter(is_unmeasured).copied());
        recipients.truncate(INITIAL_PEERS_PER_CALL);
        if recipients.is_empty() && self.next_probe_at <= now {
            self.next_probe_at = now + PROBE_INTERVAL;
            recipients.extend(peers.first());
        }
        let create_pair = |peer| {
            let path = self.paths.entry(peer).or_default();
            (path.sent_count, path.probed_at) = (path.sent_count.saturating_add(1), now);
            let padding = || Box::new([0; PADDING_BYTES]);
            [false, true]
                .map(|is_second| (peer, RateMessage::Probe { is_second, padding: padding() }))
        };
        recipients.into_iter().flat_map(create_pair).collect()
    }

    /// Returns the answer to `sender`, if there is one.
    pub fn handle_message(
        &mut self,
        sender: ValidatorIndex,
        message: &RateMessage,
        received_at: MonotonicTime,
    ) -> Option<RateMessage> {
        let path = self.paths.entry(sender).or_default();
        match *message {
            RateMessage::Probe { is_second: false, .. } => path.first_arrival = Some(received_at),
            RateMessage::Probe { is_second: true, .. } => {
                let gap = received_at.get_duration_since(path.first_arrival.take()?);
                let is_slow = gap.as_secs_f64() * MAX_SLOW_BYTES_PER_S > PADDING_BYTES as f64;
                return Some(RateMessage::Report { is_slow });
            }
            RateMessage::Report { is_slow } => {
                path.report_count = path.report_count.saturating_add(1);
                path.slow_count = if is_slow { path.slow_count.saturating_add(1) } else { 0 };
            }
        }
        None
    }

    pub fn list_slow_peers(&self) -> ValidatorMask {
        let slow = self.paths.iter().filter(|(_, path)| path.slow_count >= MIN_SLOW_PAIR_COUNT);
        slow.map(|(&peer, _)| peer).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs 10 s with four peers. The packets of a pair arrive `get_gap_us(peer, round)` apart.
    fn list_slow_peers(get_gap_us: impl Fn(u16, u64) -> u64) -> (Vec<u16>, usize) {
        let (mut sender, mut recipient) = (RateProbe::default(), RateProbe::default());
        let (mut pair_count, mut rounds) = (0, [0; 5]);
        for now in (1..=200).map(|tick| MonotonicTime(tick * 50_000_000)) {
            let probes = sender.create_probes(now, ValidatorIndex(0), (1..5).map(ValidatorIndex));
            for [(peer, first), (_, second)] in probes.as_chunks().0 {
                let round = &mut rounds[peer.to_usize()];
                let second_at = now + Duration::from_micros(get_gap_us(peer.0, *round));
                assert_eq!(recipient.handle_message(ValidatorIndex(0), first, now), None);
                let report = recipient.handle_message(ValidatorIndex(0), second, second_at);
                sender.handle_message(*peer, &report.unwrap(), now);
                (pair_count, *round) = (pair_count + 1, *round + 1);
            }
        }
        (sender.list_slow_peers().iter_indexes().map(|peer| peer.0).collect(), pair_count)
    }

    #[test]
    fn a_path_is_slow_only_while_successive_pairs_are_spread() {
        let get_gap_us = |peer, round| match peer {
            1 => 400,
            2 => 8,
            3 => 400 * (round % 2),
            _ => 400 * u64::from(round < 4),
        };
        assert_eq!(list_slow_peers(get_gap_us), (vec![1], 8 + 20));
    }
}
