//! A stream of verified blocks with their ledger events.

use std::sync::Arc;

use dalton_types::{CertifiedHeader, EventCertificate, Height};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use crate::stream::MAX_RETRY_DELAY;
use crate::{Client, LookupError};

/// The events of this many blocks are fetched at once, so that a round trip may exceed the block
/// interval.
const PREFETCHED_BLOCK_COUNT: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EventBlock {
    pub certified: Arc<CertifiedHeader>,
    /// The block's events that the client may read, in order.
    pub events: Vec<EventCertificate>,
}

type Fetch = AbortOnDropHandle<Result<EventBlock, LookupError>>;

/// Blocks in height order. Dropping the stream closes it.
pub struct EventStream {
    fetches: mpsc::Receiver<Fetch>,
    next_fetch: Option<Fetch>,
    _task: AbortOnDropHandle<()>,
}

impl Client {
    /// As [`Self::stream_blocks`], with a certificate for each ledger event.
    pub fn stream_events(&self, first_height: Height) -> EventStream {
        let (client, mut blocks) = (self.clone(), self.stream_blocks(first_height, false));
        let (sender, fetches) = mpsc::channel(PREFETCHED_BLOCK_COUNT);
        let task = tokio::spawn(async move {
            while let Ok(slot) = sender.reserve().await
                && let Ok(block) = blocks.read_block().await
            {
                let fetch = client.clone().fetch_event_block(block.certified);
                slot.send(AbortOnDropHandle::new(tokio::spawn(fetch)));
            }
        });
        EventStream { fetches, next_fetch: None, _task: AbortOnDropHandle::new(task) }
    }

    async fn fetch_event_block(
        self,
        certified: Arc<CertifiedHeader>,
    ) -> Result<EventBlock, LookupError> {
        if !certified.header.has_events() {
            return Ok(EventBlock { certified, events: Vec::new() });
        }
        loop {
            match self.get_events(certified.header.height, |_| true).await {
                Err(LookupError::TimedOut { .. } | LookupError::HeightNotReached(_)) => {
                    tokio::time::sleep(crate::client::MIN_LOOKUP_DELAY).await;
                }
                Err(LookupError::SigningFailed(_)) => tokio::time::sleep(MAX_RETRY_DELAY).await,
                events => return Ok(EventBlock { certified, events: events? }),
            }
        }
    }
}

impl EventStream {
    /// Acts as [`crate::BlockStream::read_block`].
    pub async fn read_block(&mut self) -> Result<EventBlock, LookupError> {
        if self.next_fetch.is_none() {
            self.next_fetch = self.fetches.recv().await;
        }
        let result = self.next_fetch.as_mut().ok_or(LookupError::NotRetained)?.await;
        self.next_fetch = None;
        let block = result.unwrap_or(Err(LookupError::NotRetained));
        if block.is_err() {
            // A later block would leave a gap.
            self.fetches = mpsc::channel(1).1;
        }
        block
    }
}
