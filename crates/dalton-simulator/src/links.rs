//! What a scenario's network and faults mean for each link, in a simulation and in a run.

use dalton_emulation::{LinkConditions, MAX_DELAY_MS};
use dalton_types::{NANOSECONDS_PER_MILLISECOND, ValidatorIndex};

use crate::faults::FaultState;
use crate::plan::Plan;

impl Plan {
    pub fn is_wide_area(&self, sender: ValidatorIndex, recipient: ValidatorIndex) -> bool {
        self.get_region(sender) != self.get_region(recipient)
    }

    /// Returns the conditions from `sender` to `recipient`, with `recipient` as the peer.
    pub fn describe_link(
        &self,
        faults: &FaultState,
        sender: ValidatorIndex,
        recipient: ValidatorIndex,
    ) -> LinkConditions {
        let network = &self.scenario.network;
        let extra_delay_ms = faults.get_extra_delay_ns(sender, recipient) as f64
            / NANOSECONDS_PER_MILLISECOND as f64;
        let delay_ms = self.get_one_way_delay_ms(sender, recipient) + extra_delay_ms;
        let (loss_percent, reorder_percent) = match self.is_wide_area(sender, recipient) {
            true => (network.loss_percent, network.reorder_percent),
            false => (0.0, 0.0),
        };
        let fault_limit = faults.find_bandwidth_mbit_per_s(sender, recipient);
        let limits = fault_limit.into_iter().chain(network.bandwidth_mbit_per_s);
        LinkConditions {
            peer: recipient,
            delay_ms: delay_ms.min(MAX_DELAY_MS),
            jitter_ms: network.jitter_ms,
            bandwidth_mbit_per_s: limits.reduce(f64::min),
            loss_percent: loss_percent.max(faults.get_loss_percent(sender, recipient)),
            loss_burst_ms: network.loss_burst_ms,
            reorder_percent,
            mtu_bytes: network.mtu_bytes,
            is_cut: faults.is_link_blocked(sender, recipient),
        }
    }
}
