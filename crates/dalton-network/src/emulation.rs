//! Emulated links for test clusters, below QUIC.
//!
//! Links are emulated at the receiver, so each validator configures those *from* its peers.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use dalton_emulation::{Bottleneck, EmulationConfig, EmulationError, LinkConditions, Links};
use dalton_transport::Transmit;
use dalton_types::ValidatorIndex;
use parking_lot::Mutex;

use crate::socket::Packet;

/// Bounds the effect of a step of the system clock, on which the kernel stamps packets.
const MAX_PACKET_AGE: Duration = Duration::from_secs(1);
const MAX_DELAYED_PACKET_COUNT: usize = 1 << 18;

/// A queue in front of the inbound links, which the links of other processes share.
pub trait UpstreamQueue: std::fmt::Debug + Send {
    /// Returns how long a packet from `peer` waits, or `None` if it is dropped.
    fn enqueue_packet(&mut self, peer: ValidatorIndex, size_bytes: usize) -> Option<Duration>;
}

#[derive(Debug)]
struct Model {
    upstream_queue: Option<Box<dyn UpstreamQueue>>,
    links: Links,
    shared_bandwidth_mbit_per_s: Option<f64>,
}

/// Changes one validator's links at run time. Clones share their state.
#[derive(Clone, Debug)]
pub struct LinkEmulator(Arc<Mutex<Model>>);

impl LinkEmulator {
    pub fn new(config: &EmulationConfig) -> Result<Self, EmulationError> {
        let links = Links::new(config, rand::random())?;
        let model = Model { upstream_queue: None, links, shared_bandwidth_mbit_per_s: None };
        Ok(Self(Arc::new(Mutex::new(model))))
    }

    /// Replaces the conditions of one inbound link. Packets in flight keep their delay.
    pub fn set_conditions(&self, conditions: LinkConditions) -> Result<(), EmulationError> {
        self.0.lock().links.set_conditions(conditions)
    }

    /// Cuts or heals the link from `peer`, and keeps its other conditions.
    pub fn set_cut(&self, peer: ValidatorIndex, is_cut: bool) -> Result<(), EmulationError> {
        self.update_conditions(peer, |conditions| conditions.is_cut = is_cut)
    }

    /// Applies `update` to the conditions of the link from `peer`, unless the result is invalid.
    pub fn update_conditions(
        &self,
        peer: ValidatorIndex,
        update: impl FnOnce(&mut LinkConditions),
    ) -> Result<(), EmulationError> {
        let links = &mut self.0.lock().links;
        let mut conditions = links.get_conditions(peer);
        update(&mut conditions);
        links.set_conditions(conditions)
    }

    pub fn set_upstream_queue(&self, queue: impl UpstreamQueue + 'static) {
        self.0.lock().upstream_queue = Some(Box::new(queue));
    }

    /// Limits all links together, in each direction. The rate must be positive.
    pub fn set_shared_bandwidth(&self, bandwidth_mbit_per_s: Option<f64>) {
        self.0.lock().shared_bandwidth_mbit_per_s = bandwidth_mbit_per_s;
    }
}

/// Holds packets until the model lets them pass.
pub(crate) struct DelayQueues {
    emulator: LinkEmulator,
    origin: Instant,
    /// By due time and sequence. The flag says whether the packet has passed `downlink`.
    inbound: BTreeMap<(Duration, u64), (Packet, bool)>,
    packet_count: u64,
    downlink: Bottleneck,
    uplink: Bottleneck,
    outbound: VecDeque<(Duration, Transmit, Vec<u8>)>,
}

impl DelayQueues {
    pub fn new(emulator: LinkEmulator) -> Self {
        let (inbound, downlink, uplink, outbound) = Default::default();
        let origin = Instant::now();
        Self { emulator, origin, inbound, packet_count: 0, downlink, uplink, outbound }
    }

    pub fn push_inbound(&mut self, now: Instant, peer: ValidatorIndex, packet: Packet) {
        let Model { upstream_queue, links, .. } = &mut *self.emulator.0.lock();
        let mut sent_at = (now - self.origin).saturating_sub(packet.age.min(MAX_PACKET_AGE));
        if let Some(queue) = upstream_queue {
            let Some(delay) = queue.enqueue_packet(peer, packet.content.len()) else { return };
            sent_at += delay;
        }
        if packet.is_unreachable_error {
            // No receiver has delayed the packet that caused the error.
            sent_at += Duration::from_secs_f64(links.get_conditions(peer).delay_ms / 1e3);
        }
        if self.inbound.len() < MAX_DELAYED_PACKET_COUNT
            && let Some(arrival) = links.schedule_packet(peer, sent_at, packet.content.len())
        {
            self.packet_count += 1;
            self.inbound.insert((arrival, self.packet_count), (packet, false));
        }
    }

    /// The age of the returned packet counts from its emulated arrival.
    pub fn pop_inbound(&mut self, now: Instant) -> Option<Packet> {
        let now = now - self.origin;
        loop {
            let entry = self.inbound.first_entry().filter(|entry| entry.key().0 <= now)?;
            let ((arrival, sequence), (packet, has_passed)) = entry.remove_entry();
            let bandwidth = self.emulator.0.lock().shared_bandwidth_mbit_per_s;
            if has_passed || bandwidth.is_none() {
                return Some(Packet { age: now - arrival, ..packet });
            }
            if let Some(due_at) =
                self.downlink.enqueue_packet(arrival, packet.content.len(), bandwidth)
            {
                self.inbound.insert((due_at, sequence), (packet, true));
            }
        }
    }

    /// Returns `false` if the uplink is unlimited, so that the caller sends `contents` itself.
    pub fn push_outbound(&mut self, now: Instant, transmit: Transmit, contents: &[u8]) -> bool {
        let bandwidth @ Some(_) = self.emulator.0.lock().shared_bandwidth_mbit_per_s else {
            return false;
        };
        let single = Transmit { segment_bytes: None, ..transmit };
        for packet in contents.chunks(transmit.segment_bytes.unwrap_or(usize::MAX)) {
            let due_at = self.uplink.enqueue_packet(now - self.origin, packet.len(), bandwidth);
            self.outbound.extend(due_at.map(|due_at| (due_at, single, packet.to_vec())));
        }
        true
    }

    pub fn pop_outbound(&mut self, now: Instant) -> Option<(Transmit, Vec<u8>)> {
        let now = now - self.origin;
        let (_, transmit, packet) = self.outbound.pop_front_if(|(due_at, ..)| *due_at <= now)?;
        Some((transmit, packet))
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let inbound = self.inbound.first_key_value().map(|((due_at, _), _)| *due_at);
        let outbound = self.outbound.front().map(|(due_at, ..)| *due_at);
        inbound.into_iter().chain(outbound).min().map(|due_at| self.origin + due_at)
    }
}
