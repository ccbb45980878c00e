//! The thread that sends stored blocks and batches to peers that are behind.

use std::collections::{HashSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dalton_network::{NetworkSender, Priority};
use dalton_node_runtime::{LogThrottle, Mailbox, NodeError, Poll, ThreadGroup, ThreadPriority};
use dalton_node_setup::send_message;
use dalton_storage::{BlockReader, StorageError};
use dalton_types::{BatchId, Height, ValidatorIndex};
use dalton_validator::PeerMessage;

/// A further request is dropped, and the peer repeats it after a timeout. A peer that catches up
/// sends one for the batches of each block that it holds.
const MAX_REQUESTS_PER_PEER: usize = 2304;
/// A request for over `MAX_SMALL_REQUEST_ID_COUNT` batches is dropped from this many requests on.
const MAX_LARGE_REQUESTS_PER_PEER: usize = 256;
const MAX_SMALL_REQUEST_ID_COUNT: usize = 64;
/// Serving pauses above this, because the peer's live batches wait in the same send queue.
const MAX_QUEUED_BYTES: usize = 1 << 20;
/// The batch bytes that one step reads, unless a single batch is larger.
const MAX_STEP_BYTES: u64 = 2 << 20;
const FULL_QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(2);

pub enum CatchUpRequest {
    Blocks { heights: Range<u64> },
    Batches { height: Height, ids: Vec<BatchId> },
}

/// The peers that have requests, in the order in which they are served one step each.
type Backlog = VecDeque<(ValidatorIndex, VecDeque<CatchUpRequest>)>;

pub struct CatchUpServer(Arc<Mailbox<Backlog>>);

impl CatchUpServer {
    pub fn start(
        threads: &mut ThreadGroup,
        reader: BlockReader,
        network: NetworkSender,
    ) -> Result<Self, NodeError> {
        let server = Self(threads.create_mailbox());
        let mailbox = server.0.clone();
        threads.spawn_thread("catch-up", ThreadPriority::Low, move || {
            let mut throttle = LogThrottle::default();
            while let Some((peer, step)) = mailbox.wait_for_work(|backlog| {
                take_step(backlog, reader.get_last_height(), |peer| {
                    network.get_queued_bytes(peer, Priority::Bulk)
                })
            }) {
                if let Err(error) = serve_step(&reader, &network, peer, step)
                    && throttle.record_occurrence().is_some()
                {
                    tracing::error!(%peer, %error, "cannot read a block for a peer");
                }
            }
            Ok(())
        })?;
        Ok(server)
    }

    pub fn queue_request(&self, peer: ValidatorIndex, request: CatchUpRequest) {
        self.0.post_update(move |backlog| match backlog.iter_mut().find(|entry| entry.0 == peer) {
            Some((_, requests)) if requests.len() >= request.get_queue_limit() => {}
            Some((_, requests)) => requests.push_back(request),
            None => backlog.push_back((peer, VecDeque::from([request]))),
        });
    }
}

impl CatchUpRequest {
    fn get_queue_limit(&self) -> usize {
        match self {
            Self::Batches { ids, .. } if ids.len() > MAX_SMALL_REQUEST_ID_COUNT => {
                MAX_LARGE_REQUESTS_PER_PEER
            }
            _ => MAX_REQUESTS_PER_PEER,
        }
    }

    /// Removes and returns the first block, or the first [`MAX_STEP_BYTES`] of batches.
    fn split_step(&mut self, last_height: Height) -> Option<Self> {
        match self {
            Self::Blocks { heights } => {
                let height = heights.next().filter(|&height| height <= last_height.0)?;
                Some(Self::Blocks { heights: height..height + 1 })
            }
            Self::Batches { height, ids } => {
                let mut total_bytes = 0;
                let is_step_full = |id: &BatchId| {
                    total_bytes += u64::from(id.size_bytes);
                    total_bytes >= MAX_STEP_BYTES
                };
                let id_count = ids.iter().position(is_step_full).map_or(ids.len(), |last| last + 1);
                let ids: Vec<_> = ids.drain(..id_count).collect();
                (!ids.is_empty()).then_some(Self::Batches { height: *height, ids })
            }
        }
    }
}

/// `get_queued_bytes` returns `None` for a disconnected peer, whose requests are dropped.
fn take_step(
    backlog: &mut Backlog,
    last_height: Height,
    get_queued_bytes: impl Fn(ValidatorIndex) -> Option<usize>,
) -> Poll<(ValidatorIndex, CatchUpRequest)> {
    for _ in 0..backlog.len() {
        let Some((peer, mut requests)) = backlog.pop_front() else { break };
        let Some(queued_bytes) = get_queued_bytes(peer) else { continue };
        while queued_bytes <= MAX_QUEUED_BYTES
            && let Some(request) = requests.front_mut()
        {
            if let Some(step) = request.split_step(last_height) {
                backlog.push_back((peer, requests));
                return Poll::Ready((peer, step));
            }
            requests.pop_front();
        }
        if !requests.is_empty() {
            backlog.push_back((peer, requests));
        }
    }
    Poll::Pending((!backlog.is_empty()).then(|| Instant::now() + FULL_QUEUE_POLL_INTERVAL))
}

fn serve_step(
    reader: &BlockReader,
    network: &NetworkSender,
    peer: ValidatorIndex,
    step: CatchUpRequest,
) -> Result<(), StorageError> {
    match step {
        CatchUpRequest::Blocks { heights } => {
            if let Some(record) = reader.read_record(Height(heights.start))? {
                send_message(network, Some(peer), &PeerMessage::from_block_record(&record));
            }
        }
        CatchUpRequest::Batches { height, ids } => {
            let ids: HashSet<_> = ids.into_iter().collect();
            for batch in reader.read_batches(height, |id| ids.contains(id))?.unwrap_or_default() {
                send_message(network, Some(peer), &PeerMessage::from_fetched_batch(batch));
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peers_alternate_and_a_full_or_disconnected_peer_delays_no_other() {
        let create_entry = |peer| {
            (
                ValidatorIndex(peer),
                VecDeque::from([CatchUpRequest::Blocks { heights: 1..u64::MAX }]),
            )
        };
        let mut backlog: Backlog = (0..4).map(create_entry).collect();
        let queued_bytes = [Some(MAX_QUEUED_BYTES + 1), Some(0), None, Some(0)];
        let mut steps = Vec::new();
        while let Poll::Ready((peer, CatchUpRequest::Blocks { heights })) =
            take_step(&mut backlog, Height(2), |peer| queued_bytes[peer.to_usize()])
        {
            steps.push((peer.0, heights));
        }
        assert_eq!(steps, [(1, 1..2), (3, 1..2), (1, 2..3), (3, 2..3)]);
        assert_eq!(backlog.iter().map(|entry| entry.0.0).collect::<Vec<_>>(), [0]);
    }
}
