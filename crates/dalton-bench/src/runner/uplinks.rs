//! `network.uplink_mbit_per_s` for validator processes, which share each queue through a file.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use dalton_emulation::Bottleneck;
use dalton_network::UpstreamQueue;
use dalton_simulator::plan::Plan;
use dalton_types::ValidatorIndex;

use super::read_reference_clock;

/// By region, [`Bottleneck::busy_until`] in nanoseconds of the reference clock.
const UPLINKS_FILE: &str = "uplinks.bin";
/// A paused validator can hold the lock. An update without it can overwrite a concurrent one.
const MAX_LOCK_ATTEMPT_COUNT: usize = 100;

#[derive(Debug)]
pub(super) struct RegionUplinks {
    plan: Arc<Plan>,
    recipient: ValidatorIndex,
    file: File,
}

impl RegionUplinks {
    pub(super) fn open(
        run_directory: &Path,
        plan: Arc<Plan>,
        recipient: ValidatorIndex,
    ) -> io::Result<Self> {
        let path = run_directory.join(UPLINKS_FILE);
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        file.set_len((plan.regions.len() * size_of::<u64>()) as u64)?;
        Ok(Self { plan, recipient, file })
    }

    fn update_queue<T>(
        &self,
        region: usize,
        update: impl FnOnce(&mut Bottleneck) -> T,
    ) -> io::Result<T> {
        let (offset, mut bytes) = ((region * size_of::<u64>()) as u64, [0; size_of::<u64>()]);
        let is_locked = (0..MAX_LOCK_ATTEMPT_COUNT).any(|_| self.file.try_lock().is_ok());
        self.file.read_exact_at(&mut bytes, offset)?;
        let busy_until = Duration::from_nanos(u64::from_le_bytes(bytes));
        let mut queue = Bottleneck { busy_until, ..Bottleneck::default() };
        let result = update(&mut queue);
        self.file.write_all_at(&(queue.busy_until.as_nanos() as u64).to_le_bytes(), offset)?;
        if is_locked {
            self.file.unlock()?;
        }
        Ok(result)
    }
}

impl UpstreamQueue for RegionUplinks {
    fn enqueue_packet(&mut self, peer: ValidatorIndex, size_bytes: usize) -> Option<Duration> {
        let region = self.plan.get_region(peer);
        let uplinks = &self.plan.scenario.network.uplink_mbit_per_s;
        let bandwidth = uplinks.get(&self.plan.regions[region]).copied();
        if bandwidth.is_none() || !self.plan.is_wide_area(peer, self.recipient) {
            return Some(Duration::ZERO);
        }
        let now = Duration::from_nanos(read_reference_clock().0 as u64);
        let departure =
            self.update_queue(region, |queue| queue.enqueue_packet(now, size_bytes, bandwidth));
        Some(departure.expect("the open uplinks file has an entry for each region")? - now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use dalton_simulator::scenario::Scenario;

    #[test]
    fn recipients_share_the_uplink_of_the_limited_region_only() {
        let text = "validators.count = 7\n[network]\ntopology = 'reference'\n\
                    uplink_mbit_per_s = { us-east = 1 }";
        let plan = Arc::new(Plan::new(Scenario::parse(text).unwrap()).unwrap());
        let directory = tempfile::tempdir().unwrap();
        let send_packet = |sender, recipient| {
            let uplinks =
                RegionUplinks::open(directory.path(), plan.clone(), ValidatorIndex(recipient));
            let delay = uplinks.unwrap().enqueue_packet(ValidatorIndex(sender), 125_000_000);
            delay.map(|delay| delay.as_secs())
        };
        assert_eq!([send_packet(0, 1), send_packet(6, 2)], [Some(1000), None]);
        assert_eq!([send_packet(0, 6), send_packet(1, 0)], [Some(0); 2]);
    }
}
