//! One direction of all the links of one validator.

use std::time::Duration;

use dalton_types::ValidatorIndex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::{Bottleneck, EmulationConfig, EmulationError, LinkConditions, PACKET_HEADER_BYTES};

pub const REORDER_DELAY: Duration = Duration::from_millis(10);

#[derive(Clone, Debug, Default)]
struct Link {
    conditions: LinkConditions,
    bottleneck: Bottleneck,
    /// Of the packets that were not reordered.
    last_arrival: Duration,
    /// When the previous loss was drawn, and its result.
    last_draw: Option<(Duration, bool)>,
}

#[derive(Clone, Debug)]
pub struct Links {
    /// By peer. A peer past the end has the default conditions.
    links: Vec<Link>,
    rng: Xoshiro256PlusPlus,
}

impl Links {
    pub fn new(config: &EmulationConfig, seed: u64) -> Result<Self, EmulationError> {
        let mut links = Self::from_seed(seed);
        config.links.iter().try_for_each(|conditions| links.set_conditions(*conditions))?;
        Ok(links)
    }

    /// Returns links that deliver every packet at once.
    pub fn from_seed(seed: u64) -> Self {
        Self { links: Vec::new(), rng: Xoshiro256PlusPlus::seed_from_u64(seed) }
    }

    pub fn get_conditions(&self, peer: ValidatorIndex) -> LinkConditions {
        let link = self.links.get(peer.to_usize());
        LinkConditions { peer, ..link.map(|link| link.conditions).unwrap_or_default() }
    }

    /// Replaces the conditions of one link, unless they are invalid. Packets in flight keep their
    /// delay, so after a decrease the later ones pass them, as when a route changes.
    pub fn set_conditions(&mut self, conditions: LinkConditions) -> Result<(), EmulationError> {
        conditions.validate()?;
        let index = conditions.peer.to_usize();
        self.links.resize_with(self.links.len().max(index + 1), Link::default);
        let link = &mut self.links[index];
        if conditions.delay_ms < link.conditions.delay_ms {
            link.last_arrival = Duration::ZERO;
        }
        link.conditions = conditions;
        Ok(())
    }

    /// Returns when a packet on the link with `peer` arrives, or `None` if it is dropped.
    pub fn schedule_packet(
        &mut self,
        peer: ValidatorIndex,
        sent_at: Duration,
        size_bytes: usize,
    ) -> Option<Duration> {
        match self.links.get_mut(peer.to_usize()) {
            Some(link) => link.schedule_packet(sent_at, size_bytes, &mut self.rng),
            None => Some(sent_at),
        }
    }
}

impl Link {
    fn schedule_packet(
        &mut self,
        sent_at: Duration,
        size_bytes: usize,
        rng: &mut impl RngExt,
    ) -> Option<Duration> {
        let conditions = self.conditions;
        let exceeds_mtu = |mtu_bytes| size_bytes + PACKET_HEADER_BYTES > usize::from(mtu_bytes);
        if conditions.is_cut || conditions.mtu_bytes.is_some_and(exceeds_mtu) {
            return None;
        }
        let departure =
            self.bottleneck.enqueue_packet(sent_at, size_bytes, conditions.bandwidth_mbit_per_s)?;
        if conditions.loss_percent > 0.0 && self.draw_loss(departure, rng) {
            return None;
        }
        let delay_ms = conditions.delay_ms + conditions.jitter_ms * rng.random::<f64>();
        let arrival = departure + Duration::from_nanos((delay_ms * 1e6).round() as u64);
        let arrival = arrival.max(self.last_arrival);
        if conditions.reorder_percent > 0.0 && rng.random_bool(conditions.reorder_percent / 100.0) {
            return Some(arrival + REORDER_DELAY);
        }
        self.last_arrival = arrival;
        Some(arrival)
    }

    /// Bursts are the bad state of a Markov process with two states in continuous time. Its
    /// dependence on the last known state decays exponentially.
    fn draw_loss(&mut self, now: Duration, rng: &mut impl RngExt) -> bool {
        let mut probability = self.conditions.loss_percent / 100.0;
        let decay_ms = self.conditions.loss_burst_ms * (1.0 - probability);
        if let Some((drawn_at, was_lost)) = self.last_draw.filter(|_| decay_ms > 0.0) {
            let elapsed_ms = now.saturating_sub(drawn_at).as_secs_f64() * 1e3;
            probability += (f64::from(was_lost) - probability) * (-elapsed_ms / decay_ms).exp();
        }
        let is_lost = rng.random::<f64>() < probability;
        self.last_draw = Some((now, is_lost));
        is_lost
    }
}
