//! Copying new blocks into the store.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use dalton_archive::{ArchiveError, ArchiveWriter, verify_block};
use dalton_types::{BlockHeader, CertificateError, CommittedBlock, Timestamp};
use futures_util::future::join_all;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use super::Context;
use super::source::{BlockSource, IntactBlockReader};
use crate::NodeError;

/// Lets reading and checking overlap with compression.
const QUEUED_BLOCK_COUNT: usize = 8;
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// After a failed write, the open window is read from the validators again.
const MAX_WRITE_RETRY_DELAY: Duration = Duration::from_secs(16);
/// Without a block for this long, the open window may have become the only copy of its blocks.
const TAIL_DELAY: Duration = Duration::from_secs(2);

/// Returns only if the store holds blocks of another chain, which the node must not confirm.
pub async fn follow_chain(context: &Context) -> NodeError {
    let (archive, mut retry_delay) = (&context.archive, RETRY_DELAY);
    let mut header_after_loss = None;
    loop {
        let last_header = archive.get_last_header();
        if context.is_outside_term(&last_header) {
            return NodeError::DiscardedArchiveBlock(last_header.height);
        }
        let (sender, receiver) = mpsc::channel(QUEUED_BLOCK_COUNT);
        let mut writer = match header_after_loss.take() {
            Some(header) => ArchiveWriter::resume_after_loss(archive.clone(), &header),
            None => ArchiveWriter::new(archive.clone()),
        };
        let (parent, first_height) = (writer.get_last_header(), archive.get_end().last_height);
        let result = tokio::select! {
            header = read_blocks(context, parent, sender.clone()) => match header {
                Some(header) => Ok(header),
                None => continue,
            },
            error = write_blocks(context, &mut writer, receiver) => Err(error),
        };
        let store_open_window = async {
            let header = result?;
            writer.store_open_window().await.map(|()| header)
        };
        let error = match store_open_window.await {
            Ok(header) => {
                tracing::error!(height = %header.height, "blocks are lost; continuing after them");
                header_after_loss = Some(header);
                continue;
            }
            Err(error) => error,
        };
        context.record_result::<()>("write blocks", Err(error));
        if archive.get_end().last_height > first_height {
            retry_delay = RETRY_DELAY;
        }
        sleep(retry_delay).await;
        retry_delay = MAX_WRITE_RETRY_DELAY.min(2 * retry_delay);
        // Another writer may have gone ahead. If this fails, so does the next write.
        let _ = archive.refresh_end().await;
    }
}

/// If a block is lost, returns the header of the next block that a validator holds. Returns `None`
/// if a chain recovery has discarded the last block that was read.
async fn read_blocks(
    context: &Context,
    mut parent: BlockHeader,
    sender: mpsc::Sender<Arc<CommittedBlock>>,
) -> Option<BlockHeader> {
    let (mut source, mut missing_since) = (BlockSource::new(context), None);
    loop {
        let height = parent.height.add_blocks(1);
        let read = source.read_block(height, |configurations, record| {
            verify_block(configurations, &parent, record)
        });
        let result = read.await;
        let denial = result.as_ref().err().filter(|error| error.is_denied);
        missing_since = denial.map(|_| missing_since.unwrap_or_else(Instant::now));
        let is_lost = denial.zip(missing_since).is_some_and(|(error, since)| error.is_lost(since));
        if let Some(block) = context.record_result("read blocks", result) {
            parent = block.record.header.clone();
            context.state.lock().received_blocks.record_block(&block);
            // The receiver is dropped only together with this future.
            let _ = sender.send(block).await;
        } else if context.is_outside_term(&parent) {
            tracing::error!(height = %parent.height, "a chain recovery has discarded a certified block");
            return None;
        } else if is_lost && let Some(header) = find_retained_header(context, &parent).await {
            return Some(header);
        } else {
            sleep(RETRY_DELAY).await;
        }
    }
}

/// Returns the verified header of the first block after the child of `parent` that a validator holds.
async fn find_retained_header(context: &Context, parent: &BlockHeader) -> Option<BlockHeader> {
    let find_height = async |endpoint| {
        let period = parent.time_ms.add_ms(1)..Timestamp(u64::MAX);
        Some(
            IntactBlockReader::new(context, endpoint).find_first_header(period).await.ok()??.height,
        )
    };
    let probes = context.client.list_validator_endpoints().into_iter().map(find_height);
    let heights: BTreeSet<_> = join_all(probes).await.into_iter().flatten().collect();
    // A faulty validator can offer a header without its batches.
    for &height in heights.range(parent.height.add_blocks(2)..) {
        if let Ok(block) = BlockSource::new(context).read_certified_block(height).await {
            return Some(block.record.header.clone());
        }
    }
    None
}

async fn write_blocks(
    context: &Context,
    writer: &mut ArchiveWriter,
    mut receiver: mpsc::Receiver<Arc<CommittedBlock>>,
) -> ArchiveError {
    let mut tail_end = writer.get_next_height();
    loop {
        let Ok(block) = timeout(TAIL_DELAY, receiver.recv()).await else {
            let next_height = writer.get_next_height();
            if next_height != tail_end {
                match writer.store_tail().await {
                    Ok(()) => tail_end = next_height,
                    Err(error) if writer.get_next_height() != next_height => return error,
                    Err(error) => tracing::warn!(%error, "cannot store the open window; retrying"),
                }
            }
            continue;
        };
        let block = block.expect("the sender is dropped together with this future");
        let (header, end) = (block.record.header.clone(), context.archive.get_end());
        let write_block = async {
            context.store_configurations().await?;
            writer.append_block(block).await
        };
        if let Err(error) = write_block.await {
            return error;
        }
        if context.archive.get_end() != end {
            context.record_result("write blocks", Ok::<_, Infallible>(()));
        }
        let mut state = context.state.lock();
        state.followed_transaction_count += u64::from(header.transaction_count);
        state.followed_header = header;
    }
}

impl Context {
    fn is_outside_term(&self, header: &BlockHeader) -> bool {
        let configurations = self.client.get_known_configurations();
        matches!(
            configurations.find_header_context(header),
            Err(CertificateError::OutsideTerm { .. })
        )
    }

    /// Stores the configuration proofs that the sources have supplied.
    pub(super) async fn store_configurations(&self) -> Result<(), ArchiveError> {
        let known = self.client.get_known_configurations();
        if known.get_proofs().len() > self.archive.get_configurations().get_proofs().len() {
            self.archive.store_configurations(known.get_proofs()).await?;
        }
        Ok(())
    }
}
