//! One machine's attachment to the network: its outbound links and its shared bandwidth.

use std::time::Duration;

use dalton_emulation::{Bottleneck, Links, PACKET_HEADER_BYTES, Policer};
use dalton_types::ValidatorIndex;
use rand::RngExt;

use crate::history::ReferenceTime;
use crate::plan::create_rng;
use crate::simulator::world::World;

/// What a machine sent in the measured period, with IP and UDP headers.
#[derive(Clone, Copy, Default)]
pub struct TrafficCounts {
    pub packet_count: u64,
    pub dropped_packet_count: u64,
    pub sent_bytes: u64,
    pub wide_area_sent_bytes: u64,
}

pub struct NetworkInterface {
    index: ValidatorIndex,
    links: Links,
    policer: Policer,
    packets_per_s: Option<u32>,
    egress: Bottleneck,
    ingress: Bottleneck,
    pub counts: TrafficCounts,
}

fn convert_to_duration(time: ReferenceTime) -> Duration {
    Duration::from_nanos(time.0 as u64)
}

fn convert_to_reference(time: Duration) -> ReferenceTime {
    ReferenceTime(time.as_nanos() as i64)
}

impl NetworkInterface {
    pub fn new(index: ValidatorIndex, world: &World) -> Self {
        let seed = create_rng(world.plan.scenario.seed, &format!("links {index}")).random();
        let queue_us = world.plan.scenario.validators.egress_queue_ms * 1e3;
        let max_queue_delay = Duration::from_micros(queue_us as u64);
        let mut interface = Self {
            index,
            links: Links::from_seed(seed),
            policer: Policer::default(),
            packets_per_s: None,
            egress: Bottleneck { max_queue_delay, ..Bottleneck::default() },
            ingress: Bottleneck::default(),
            counts: TrafficCounts::default(),
        };
        interface.update_links(world);
        interface
    }

    pub fn update_links(&mut self, world: &World) {
        let limits = [
            world.plan.scenario.validators.packets_per_s,
            world.faults.find_packets_per_s(self.index),
        ];
        self.packets_per_s = limits.into_iter().flatten().min();
        for peer in world.plan.get_all().iter_indexes() {
            let result = self.links.set_conditions(world.describe_link(self.index, peer));
            result.expect("Plan::new has checked the network and the faults");
        }
    }

    /// Returns when a packet reaches the interface of `recipient`, or `None` if it is dropped.
    pub fn schedule_outbound(
        &mut self,
        now: ReferenceTime,
        recipient: ValidatorIndex,
        size_bytes: usize,
        world: &World,
    ) -> Option<ReferenceTime> {
        let is_wide_area = world.plan.is_wide_area(self.index, recipient);
        let arrival = self
            .schedule_departure(convert_to_duration(now), is_wide_area, size_bytes, world)
            .and_then(|departure| self.links.schedule_packet(recipient, departure, size_bytes));
        if world.measured.contains(&now) {
            let wire_bytes = (size_bytes + PACKET_HEADER_BYTES) as u64;
            self.counts.packet_count += 1;
            self.counts.dropped_packet_count += u64::from(arrival.is_none());
            self.counts.sent_bytes += wire_bytes;
            self.counts.wide_area_sent_bytes += u64::from(is_wide_area) * wire_bytes;
        }
        arrival.map(convert_to_reference)
    }

    /// Returns when a packet that has reached this interface is received, or `None` if it is dropped.
    pub fn schedule_inbound(
        &mut self,
        now: ReferenceTime,
        size_bytes: usize,
        world: &World,
    ) -> Option<ReferenceTime> {
        let bandwidth = world.plan.scenario.validators.bandwidth_mbit_per_s;
        let received_at =
            self.ingress.enqueue_packet(convert_to_duration(now), size_bytes, bandwidth);
        self.counts.dropped_packet_count +=
            u64::from(received_at.is_none() && world.measured.contains(&now));
        received_at.map(convert_to_reference)
    }

    /// A packet enters both queues at `now` and waits for the slower one. In series, one
    /// validator's backlog would reserve the uplink ahead of the others' earlier packets.
    fn schedule_departure(
        &mut self,
        now: Duration,
        is_wide_area: bool,
        size_bytes: usize,
        world: &World,
    ) -> Option<Duration> {
        if !self.policer.admit_packet(now, self.packets_per_s) {
            return None;
        }
        let bandwidth = world.plan.scenario.validators.bandwidth_mbit_per_s;
        let departure = self.egress.enqueue_packet(now, size_bytes, bandwidth)?;
        match &world.uplinks[world.plan.get_region(self.index)] {
            Some((bandwidth, uplink)) if is_wide_area => {
                let mut uplink = uplink.lock().expect("only the region's shard locks its uplink");
                Some(departure.max(uplink.enqueue_packet(now, size_bytes, Some(*bandwidth))?))
            }
            _ => Some(departure),
        }
    }
}
