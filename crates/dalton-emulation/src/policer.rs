//! A limit on the packet rate that drops the excess and has no queue, as that of a cloud instance.

use std::time::Duration;

/// The bucket holds the tokens of this duration.
const BURST_DURATION: Duration = Duration::from_millis(50);

/// A token bucket, which is full at first.
#[derive(Clone, Copy, Debug, Default)]
pub struct Policer {
    /// When the bucket is full again.
    refilled_at: Duration,
}

impl Policer {
    /// Returns `false` if the packet is dropped. A `packets_per_s` of `None` is unlimited.
    pub fn admit_packet(&mut self, now: Duration, packets_per_s: Option<u32>) -> bool {
        let Some(rate) = packets_per_s else { return true };
        let is_admitted = self.refilled_at < now + BURST_DURATION;
        if is_admitted {
            self.refilled_at = self.refilled_at.max(now) + Duration::from_secs(1) / rate;
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admits_one_burst_and_then_the_rate_whatever_is_offered() {
        for offered_per_ms in [2, 50] {
            let mut policer = Policer::default();
            let times = (0..=1000).flat_map(|ms| vec![Duration::from_millis(ms); offered_per_ms]);
            assert_eq!(times.filter(|&now| policer.admit_packet(now, Some(1000))).count(), 1050);
        }
    }

    #[test]
    fn an_idle_period_saves_only_one_burst() {
        let (mut policer, now) = (Policer::default(), Duration::from_secs(3600));
        assert_eq!((0..1000).filter(|_| policer.admit_packet(now, Some(1000))).count(), 50);
        assert!(policer.admit_packet(now, None));
    }
}
