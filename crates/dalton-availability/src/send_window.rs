//! Backpressure from the links to the batch builder.
//!
//! A link drops datagrams that wait too long. An owner that kept streaming into it would complete no
//! batch, and would send each transaction again when its batch expired. So transfers stay in the
//! builder while the links are backlogged. See `journal/streaming-batches.md`.
//!
//! A backlog shows only after a round trip, and what is lost meanwhile takes seconds to repair. So
//! before a cutoff, slow start limits the transfers to 1.5 times what the links have lately carried.

use dalton_types::MAX_TRANSACTION_BYTES;

use crate::account_shares::Headroom;

const MIN_WINDOW_BYTES: u64 = 2048;
/// The window ends after this many intervals in a row without a backlog in which it held nothing back.
const RELEASE_INTERVAL_COUNT: u32 = 40;
/// Transfers are refused while this many windows of them wait.
const QUEUED_WINDOW_COUNT: u64 = 8;
const SLOW_START_BURST_INTERVAL_COUNT: i64 = 3;

#[derive(Debug)]
struct Window {
    size_bytes: u64,
    unused_interval_count: u32,
}

/// Limits the bytes of transfers that are sent per [`dalton_types::LINK_STATUS_INTERVAL`].
#[derive(Debug, Default)]
pub struct SendWindow {
    /// `None` while the links keep up.
    window: Option<Window>,
    /// In a row, up to the current interval.
    backlogged_interval_count: u32,
    sent_bytes: u64,
    /// An exponential average of `sent_bytes` over the intervals.
    average_sent_bytes: u64,
    /// A decaying maximum of `average_sent_bytes` since the last backlog.
    proven_bytes: u64,
    /// What slow start still allows. A transaction may overdraw it.
    slow_start_credit_bytes: i64,
    /// Whether a cutoff is so near that the links could not recover from an overload before it.
    pub is_slow_start_enabled: bool,
}

impl SendWindow {
    /// `is_backlogged` is whether so many links are backlogged that nothing may be sent.
    pub fn start_interval(&mut self, is_backlogged: bool) {
        let sent_bytes = std::mem::take(&mut self.sent_bytes);
        self.average_sent_bytes = (3 * self.average_sent_bytes + sent_bytes) / 4;
        self.backlogged_interval_count =
            if is_backlogged { self.backlogged_interval_count.saturating_add(1) } else { 0 };
        self.refill_slow_start_credit();
        let size_bytes = match &self.window {
            // One sample can result from a pause of the process, and a light load is not the cause.
            None if self.backlogged_interval_count < 2
                || self.average_sent_bytes < MIN_WINDOW_BYTES =>
            {
                return;
            }
            None => self.average_sent_bytes / 3 * 2,
            Some(window) if self.backlogged_interval_count > 1 => window.size_bytes / 32 * 31,
            Some(window) if is_backlogged => window.size_bytes / 8 * 7,
            // A backlog shows only after several intervals, so faster growth would overshoot.
            Some(window) if sent_bytes >= window.size_bytes => window.size_bytes / 32 * 33,
            Some(window) => window.size_bytes,
        };
        let unused = self.window.take().filter(|it| !is_backlogged && sent_bytes < it.size_bytes);
        let unused_interval_count = unused.map_or(0, |window| window.unused_interval_count + 1);
        self.window = (unused_interval_count < RELEASE_INTERVAL_COUNT).then_some(Window {
            size_bytes: size_bytes.max(MIN_WINDOW_BYTES),
            unused_interval_count,
        });
    }

    fn refill_slow_start_credit(&mut self) {
        self.proven_bytes = match self.window {
            Some(_) => self.average_sent_bytes,
            None => self.average_sent_bytes.max(self.proven_bytes * 255 / 256),
        };
        let refill_bytes = (self.proven_bytes / 2 * 3).max(MIN_WINDOW_BYTES) as i64;
        self.slow_start_credit_bytes = (self.slow_start_credit_bytes + refill_bytes)
            .min(SLOW_START_BURST_INTERVAL_COUNT * refill_bytes);
    }

    pub fn is_limiting(&self) -> bool {
        self.window.is_some()
    }

    /// Returns whether a transaction may be sent now, and counts it if so. It may overshoot the window.
    pub fn try_send(&mut self, size_bytes: u64) -> bool {
        let has_room = |window: &Window| {
            self.backlogged_interval_count == 0 && self.sent_bytes < window.size_bytes
        };
        let is_allowed = self.window.as_ref().is_none_or(has_room)
            && (!self.is_slow_start_enabled || self.slow_start_credit_bytes > 0);
        if is_allowed && self.is_slow_start_enabled {
            self.slow_start_credit_bytes -= size_bytes as i64;
        }
        self.sent_bytes += if is_allowed { size_bytes } else { 0 };
        is_allowed
    }

    /// Returns the limit on admitting transfers while `waiting_bytes` of them wait, if there is one.
    pub fn get_headroom(&self, waiting_bytes: u64) -> Option<Headroom> {
        let limit_bytes = QUEUED_WINDOW_COUNT * self.window.as_ref()?.size_bytes;
        Some(Headroom::from_used_bytes(waiting_bytes, limit_bytes + MAX_TRANSACTION_BYTES as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers 100 KB per interval to a link that carries `link_bytes`. Returns the mean bytes carried
    /// per interval and the longest queue, both without the first 4 s.
    fn run_link(window: &mut SendWindow, link_bytes: u64) -> (u64, u64) {
        let (mut queued_bytes, mut carried_bytes, mut max_queued_bytes) = (0, 0, 0);
        for interval in 0..280 {
            window.start_interval(queued_bytes > link_bytes);
            queued_bytes += 250 * (0..400).filter(|_| window.try_send(250)).count() as u64;
            if interval >= 80 {
                carried_bytes += queued_bytes.min(link_bytes);
                max_queued_bytes = max_queued_bytes.max(queued_bytes);
            }
            queued_bytes = queued_bytes.saturating_sub(link_bytes);
        }
        (carried_bytes / 200, max_queued_bytes)
    }

    #[test]
    fn a_slow_link_stays_busy_with_a_short_queue_and_a_fast_one_has_no_window() {
        let mut window = SendWindow::default();
        for link_bytes in [60_000, 20_000] {
            let (carried_bytes, max_queued_bytes) = run_link(&mut window, link_bytes);
            assert!(carried_bytes >= link_bytes / 100 * 95, "{carried_bytes} of {link_bytes}");
            assert!(max_queued_bytes <= 4 * link_bytes, "{max_queued_bytes} for {link_bytes}");
            assert!(window.get_headroom(0).is_some());
        }
        assert_eq!(run_link(&mut window, 200_000).0, 100_000);
        assert!(window.get_headroom(0).is_none());
    }

    #[test]
    fn slow_start_avoids_a_long_queue_and_reaches_the_rate_of_a_fast_link() {
        let measure_sent_bytes = |window: &mut SendWindow| {
            window.start_interval(false);
            250 * (0..400).filter(|_| window.try_send(250)).count()
        };
        let mut window = SendWindow { is_slow_start_enabled: true, ..SendWindow::default() };
        let sizes: Vec<_> = (0..40).map(|_| measure_sent_bytes(&mut window)).collect();
        assert!(sizes[..8].iter().sum::<usize>() < 25_000, "{sizes:?}");
        assert_eq!(sizes.last(), Some(&100_000));
        (0..40).for_each(|_| window.start_interval(false));
        assert_eq!(measure_sent_bytes(&mut window), 100_000, "after 2 s without load");
    }
}
