//! Which links carry less than this validator sends.

use std::collections::BTreeMap;
use std::time::Duration;

use dalton_types::{LinkStatus, MonotonicTime, Stake, ValidatorIndex, ValidatorMask};

use crate::Environment;
use crate::timing::{
    BACKLOGGED_LINK_DELAY, BUSY_QUEUE_DELAY, CONGESTION_MEMORY, LOSS_REPORT_LIFETIME,
    PATH_QUEUE_DRAIN_TIME,
};

#[derive(Debug, Default)]
pub struct BacklogDetector {
    backlogged_peers: ValidatorMask,
    queue_delays: BTreeMap<ValidatorIndex, Duration>,
    delayed_since: BTreeMap<ValidatorIndex, MonotonicTime>,
    congested_until: MonotonicTime,
    /// When each peer last requested an own chunk.
    requested_at: BTreeMap<ValidatorIndex, MonotonicTime>,
}

impl BacklogDetector {
    pub fn get_backlogged_peers(&self) -> ValidatorMask {
        self.backlogged_peers
    }

    /// Returns how much longer than its round trip an exchange with `peer` currently takes.
    pub fn get_queue_delay(&self, peer: ValidatorIndex) -> Duration {
        self.queue_delays.get(&peer).copied().unwrap_or_default()
    }

    /// Returns whether the links to a majority of the stake have even a short queue.
    pub fn are_links_busy(&self, env: &Environment) -> bool {
        let validators = &env.identity.context.validators;
        let busy = self.queue_delays.iter().filter(|(_, delay)| **delay > BUSY_QUEUE_DELAY);
        validators.sum_stake(busy.map(|(&peer, _)| peer)) >= validators.get_majority_stake()
    }

    /// Records a request for an own chunk.
    pub fn record_request(&mut self, now: MonotonicTime, peer: ValidatorIndex) {
        self.requested_at.insert(peer, now);
    }

    /// Returns whether transfers must wait. That starts only if a majority of the stake is backlogged,
    /// so the Byzantine validators and one slow honest one cannot throttle this one. It then lasts
    /// until the links to a quorum have drained, including the fetches that commits wait for.
    pub fn update_links(&mut self, env: &Environment, links: &[LinkStatus]) -> bool {
        let (now, validators) = (env.now.monotonic, &env.identity.context.validators);
        let select_peers = |is_selected: &dyn Fn(&LinkStatus) -> bool| -> ValidatorMask {
            links.iter().filter(|link| is_selected(link)).map(|link| link.peer).collect()
        };
        self.queue_delays = links.iter().map(|link| (link.peer, link.queue_delay)).collect();
        let has_loss =
            |peer| self.requested_at.get(&peer).is_some_and(|&at| now < at + LOSS_REPORT_LIFETIME);
        let delayed_peers = select_peers(&|link| link.queue_delay > BACKLOGGED_LINK_DELAY);
        let get_start = |peer| (peer, self.delayed_since.get(&peer).copied().unwrap_or(now));
        self.delayed_since = delayed_peers.iter_indexes().map(get_start).collect();
        self.backlogged_peers = select_peers(&|link| {
            self.delayed_since.get(&link.peer).is_some_and(|&since| {
                now < since + PATH_QUEUE_DRAIN_TIME
                    || link.queued_bytes > link.max_datagram_bytes
                    || has_loss(link.peer)
            })
        });
        let bulk_peers = select_peers(&|link| link.bulk_queue_delay > BACKLOGGED_LINK_DELAY);
        let sum_stake = |peers: ValidatorMask| validators.sum_stake(peers.iter_indexes());
        let receivers = list_receivers(env);
        // Transfers would compete with the fetch that commits wait for.
        let is_fetch_awaited = env.recovery.are_commits_paused(now)
            && env.is_quorum_reachable
            && sum_stake(env.peers.iter_reachable().collect::<ValidatorMask>() - bulk_peers)
                < validators.get_quorum_stake();
        if is_fetch_awaited {
            return true;
        }
        let has_stake = |peers: ValidatorMask, threshold| {
            sum_stake(peers - (peers - receivers)) >= get_link_threshold(env, receivers, threshold)
        };
        if has_stake(self.backlogged_peers, validators.get_majority_stake()) {
            self.congested_until = now + CONGESTION_MEMORY;
        }
        if now >= self.congested_until {
            return false;
        }
        self.backlogged_peers |= bulk_peers;
        has_stake(self.backlogged_peers, validators.get_witness_stake())
    }
}

/// Returns the peers that get this validator's new batches.
pub fn list_receivers(env: &Environment) -> ValidatorMask {
    let is_receiver =
        |&peer: &_| peer != env.identity.index && !env.peers.get_status(peer).is_catching_up;
    env.peers.iter_reachable().filter(is_receiver).collect()
}

/// Returns the stake of `receivers` whose slow links reach `threshold`. The other peers count as slow,
/// because no batch reaches them either. Otherwise one stopped validator could disable backpressure.
pub fn get_link_threshold(env: &Environment, receivers: ValidatorMask, threshold: Stake) -> Stake {
    let validators = &env.identity.context.validators;
    let receiving_stake = validators.sum_stake(receivers.iter_indexes()).0;
    let peer_stake = validators.get_total_stake().0 - validators.get_stake(env.identity.index).0;
    let threshold = threshold.0.min(peer_stake.max(validators.get_witness_stake().0));
    Stake(threshold.saturating_sub(peer_stake - receiving_stake).max(1))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Harness;

    /// Returns the result of each sample: the time, the count of delayed links, and their unsent bytes.
    fn run_samples<const COUNT: usize>(samples: [(u64, u16, usize); COUNT]) -> [bool; COUNT] {
        run_samples_in(Harness::new(7), samples)
    }

    fn run_samples_in<const COUNT: usize>(
        mut harness: Harness,
        samples: [(u64, u16, usize); COUNT],
    ) -> [bool; COUNT] {
        let mut detector = BacklogDetector::default();
        samples.map(|(now_ms, delayed_count, queued_bytes)| {
            let create_status = |peer| LinkStatus {
                peer: ValidatorIndex(peer),
                max_datagram_bytes: LinkStatus::MIN_DATAGRAM_BYTES,
                round_trip: Duration::ZERO,
                queue_delay: Duration::from_millis(100) * u32::from(peer <= delayed_count),
                bulk_queue_delay: Duration::ZERO,
                queued_bytes,
            };
            harness.set_time(now_ms);
            detector.update_links(&harness.env, &(1..7).map(create_status).collect::<Vec<_>>())
        })
    }

    #[test]
    fn only_a_majority_starts_a_backlog_and_a_third_prolongs_it_for_a_limited_time() {
        let samples = [(0, 3), (50, 4), (100, 3), (150, 2), (3000, 3), (3050, 3)];
        assert_eq!(
            run_samples(samples.map(|(now_ms, delayed_count)| (now_ms, delayed_count, 10_000))),
            [false, true, true, false, true, false]
        );
    }

    #[test]
    fn a_lasting_delay_without_unsent_data_or_loss_is_no_backlog() {
        assert_eq!(run_samples([(0, 6, 0), (750, 6, 0), (800, 6, 10_000)]), [true, false, true]);
    }

    #[test]
    fn a_peer_that_receives_no_batches_counts_as_backlogged_but_starts_no_backlog() {
        let mut harness = Harness::new(7);
        harness.env.peers.record_disconnection(ValidatorIndex(6));
        harness.change_status(5, |status| status.is_catching_up = true);
        let samples = [(0, 1, 10_000), (50, 2, 10_000), (100, 0, 0)];
        assert_eq!(run_samples_in(harness, samples), [false, true, false]);
    }
}
