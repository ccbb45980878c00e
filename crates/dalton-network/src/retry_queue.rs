//! Sending packets again that the kernel has refused, because the interface's queue or a send buffer was full.
//!
//! A bid just before its cutoff has no time for a repair. This makes a short queue act like one of
//! [`MAX_WAIT`], whose delay also shows the interface's rate to congestion control and admission.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use dalton_transport::Transmit;
use nix::errno::Errno;

const MAX_WAIT: Duration = Duration::from_millis(100);
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// A link of 1 Gbit/s sends 32 KB in this time.
const RETRY_INTERVAL: Duration = Duration::from_micros(250);
/// The kernel accepts or refuses the packets of one call together, so they must fit the shortest queue.
const MAX_RETRY_BYTES: usize = 8 << 10;

pub(crate) fn is_queue_full(error: &io::Error) -> bool {
    error.kind() == ErrorKind::WouldBlock || error.raw_os_error() == Some(Errno::ENOBUFS as i32)
}

struct Entry {
    transmit: Transmit,
    contents: Vec<u8>,
    expires_at: Instant,
}

#[derive(Default)]
pub(crate) struct RetryQueue {
    /// One per destination, because a limit may apply to a single one. They take turns, and none is empty.
    queues: VecDeque<VecDeque<Entry>>,
    queued_bytes: usize,
    next_retry_at: Option<Instant>,
}

impl RetryQueue {
    /// Passes `contents` to `send`, or queues them if that fails with [`is_queue_full`] or earlier ones wait.
    pub fn send_packets(
        &mut self,
        now: Instant,
        transmit: &Transmit,
        contents: &[u8],
        send: impl FnOnce(&Transmit, &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let is_earlier =
            |queue: &VecDeque<Entry>| queue[0].transmit.destination == transmit.destination;
        let index = self.queues.iter().position(is_earlier);
        if index.is_none() {
            match send(transmit, contents) {
                // Anyone can cause a packet that is not for a peer.
                Err(error) if is_queue_full(&error) && transmit.peer.is_some() => {}
                result => return result,
            }
        }
        if self.queued_bytes + contents.len() > MAX_QUEUED_BYTES {
            return Err(Errno::ENOBUFS.into());
        }
        let packet_bytes = transmit.segment_bytes.unwrap_or(contents.len());
        let groups = contents.chunks(packet_bytes * (MAX_RETRY_BYTES / packet_bytes).max(1));
        let entries = groups.map(|contents| Entry {
            transmit: *transmit,
            contents: contents.to_vec(),
            expires_at: now + MAX_WAIT,
        });
        match index {
            Some(index) => self.queues[index].extend(entries),
            None => self.queues.push_back(entries.collect()),
        }
        self.queued_bytes += contents.len();
        self.next_retry_at.get_or_insert(now + RETRY_INTERVAL);
        Ok(())
    }

    /// Passes waiting packets to `send` until it refuses one, if that is due. That drops the expired ones
    /// for the same destination.
    pub fn retry_packets(
        &mut self,
        now: Instant,
        mut send: impl FnMut(&Transmit, &[u8]) -> io::Result<()>,
    ) {
        self.next_retry_at.take_if(|retry_at| *retry_at <= now);
        while self.next_retry_at.is_none()
            && let Some(mut queue) = self.queues.pop_front()
        {
            let Entry { transmit, contents, .. } = &queue[0];
            if send(transmit, contents).is_err_and(|error| is_queue_full(&error)) {
                self.next_retry_at = Some(now + RETRY_INTERVAL);
                while let Some(expired) = queue.pop_front_if(|entry| entry.expires_at <= now) {
                    self.queued_bytes -= expired.contents.len();
                }
            } else {
                self.queued_bytes -= contents.len();
                queue.pop_front();
            }
            if !queue.is_empty() {
                self.queues.push_back(queue);
            }
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.next_retry_at
    }
}

#[cfg(test)]
mod tests {
    use dalton_emulation::Bottleneck;
    use dalton_types::ValidatorIndex;

    use super::*;

    const PACKET_BYTES: usize = 1400;

    /// Sends bursts of 40 packets to peers 0 to 5 through an interface of 200 Mbit/s that queues 1 ms, and
    /// refuses all for `blocked_peer`. Returns each peer's packet numbers, and when the last packet left.
    fn send_bursts(burst_count: u8, blocked_peer: Option<u16>) -> ([Vec<u8>; 6], Duration) {
        let (start, mut queue) = (Instant::now(), RetryQueue::default());
        let mut interface =
            Bottleneck { max_queue_delay: Duration::from_millis(1), ..Bottleneck::default() };
        let mut numbers: [Vec<u8>; 6] = Default::default();
        let mut send = |now: Instant, transmit: &Transmit, contents: &[u8]| {
            let peer = transmit.destination.port();
            if blocked_peer == Some(peer)
                || contents.len() > 25_000
                || interface.enqueue_packet(now - start, contents.len(), Some(200.0)).is_none()
            {
                return Err(Errno::ENOBUFS.into());
            }
            numbers[usize::from(peer)].extend(contents.iter().step_by(PACKET_BYTES));
            Ok(())
        };
        for (burst, peer) in (0..burst_count).flat_map(|it| (0..6).map(move |peer| (it, peer))) {
            let transmit = Transmit {
                peer: Some(ValidatorIndex(peer)),
                destination: ([127, 0, 0, 1], peer).into(),
                source_ip: None,
                segment_bytes: Some(PACKET_BYTES),
            };
            let contents: Vec<_> =
                (0..40).flat_map(|index| [40 * burst + index; PACKET_BYTES]).collect();
            let result = queue.send_packets(start, &transmit, &contents, |transmit, contents| {
                send(start, transmit, contents)
            });
            result.unwrap();
        }
        while let Some(now) = queue.get_deadline() {
            assert!(now <= start + 2 * MAX_WAIT, "a refused packet has not expired");
            queue.retry_packets(now, |transmit, contents| send(now, transmit, contents));
        }
        assert_eq!(queue.queued_bytes, 0);
        (numbers, interface.busy_until)
    }

    #[test]
    fn refused_packets_leave_in_order_at_the_rate_of_the_interface() {
        let (numbers, duration) = send_bursts(3, None);
        assert_eq!(numbers, [(); 6].map(|()| Vec::from_iter(0..120)));
        assert_eq!(duration.as_millis(), 40);
    }

    #[test]
    fn the_packets_for_a_blocked_destination_expire_and_delay_no_other() {
        let (numbers, duration) = send_bursts(3, Some(0));
        assert_eq!(numbers.map(|it| it.len()), [0, 120, 120, 120, 120, 120]);
        assert_eq!(duration.as_millis(), 34);
    }
}
