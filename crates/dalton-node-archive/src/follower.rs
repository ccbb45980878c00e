//! Copying new blocks into the store.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use dalton_archive::{
    ArchiveError, ArchiveWriter, BlockError, Tail, is_approved_by_recovery, verify_block,
};
use dalton_client::{Endpoint, SharedConfigurations};
use dalton_node_runtime::{NodeError, StopSignal};
use dalton_types::{BlockHeader, BlockRecord, CertificateError, CommittedBlock, Height, Timestamp};
use futures_util::StreamExt;
use futures_util::future::{join_all, try_join};
use futures_util::stream::FuturesUnordered;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use crate::Context;
use crate::source::{BlockSource, IntactBlockReader, verify_certificate};

/// Lets reading and checking overlap with compression.
const QUEUED_BLOCK_COUNT: usize = 8;
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// After a failed write, the open window is read from the validators again.
const MAX_WRITE_RETRY_DELAY: Duration = Duration::from_secs(16);
/// Without a block for this long, the open window may have become the only copy of its blocks.
const TAIL_DELAY: Duration = Duration::from_secs(2);
/// While blocks arrive, none waits longer for its upload. At the reference load a segment fills sooner.
const MAX_UPLOAD_DELAY: Duration = Duration::from_secs(4);
/// While no block arrives, the tail is read back at this interval.
const TAIL_CHECK_INTERVAL: Duration = Duration::from_secs(20);
/// While no source has the next block, the validators' configuration proofs are compared this often.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(10);
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(3);
const DISCARD_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// Why no further block can be appended.
enum Interruption {
    /// The next block is lost. This is the header of the first later one that a validator holds.
    Loss(Box<BlockHeader>),
    /// A chain recovery has discarded the last block that was read, which has this height.
    Discard(Height),
    /// A chain recovery has discarded the block of this height, whose configuration proof is stored.
    DiscardedConfiguration(Height),
    Stop,
}

/// Returns after `stop_signal`, once the open window is stored. Fails only if the store's windows
/// hold blocks of another chain, which the node must not confirm.
pub async fn follow_chain(context: &Context, stop_signal: &StopSignal) -> Result<(), NodeError> {
    let (archive, mut retry_delay) = (&context.archive, RETRY_DELAY);
    let mut header_after_loss = None;
    loop {
        let last_header = archive.get_last_header();
        if context.is_outside_term(&last_header) {
            return Err(NodeError::DiscardedArchiveBlock(last_header.height));
        }
        let error = match copy_blocks(context, header_after_loss.take(), stop_signal).await {
            Ok(Interruption::Loss(header)) => {
                tracing::error!(height = %header.height, "blocks are lost; continuing after them");
                header_after_loss = Some(*header);
                continue;
            }
            Ok(Interruption::Discard(height)) if height <= archive.get_end().last_height => {
                return Err(NodeError::DiscardedArchiveBlock(height));
            }
            Ok(Interruption::DiscardedConfiguration(height)) => {
                return Err(NodeError::DiscardedArchiveBlock(height));
            }
            Ok(Interruption::Discard(height)) => {
                tracing::error!(%height, "a chain recovery has discarded a certified block");
                context.state.lock().received_blocks = Default::default();
                continue;
            }
            Ok(Interruption::Stop) => return Ok(()),
            Err(error) => error,
        };
        context.record_result::<()>("write blocks", Err(error));
        if archive.get_end().last_height > last_header.height {
            retry_delay = RETRY_DELAY;
        }
        if timeout(retry_delay, stop_signal.wait_for_stop()).await.is_ok() {
            return Ok(());
        }
        retry_delay = MAX_WRITE_RETRY_DELAY.min(2 * retry_delay);
        // Another writer may have gone ahead. If this fails, so does the next write.
        let _ = archive.refresh_end().await;
    }
}

/// Appends blocks after the archive's end until an interruption, and then stores the open window.
async fn copy_blocks(
    context: &Context,
    header_after_loss: Option<BlockHeader>,
    stop_signal: &StopSignal,
) -> Result<Interruption, ArchiveError> {
    let mut tail = tokio::select! {
        tail = context.archive.read_tail() => tail?,
        () = stop_signal.wait_for_stop() => return Ok(Interruption::Stop),
    };
    for error in tail.take_errors() {
        tracing::warn!(%error, "the stored part of the open window is incomplete");
    }
    let mut writer = match header_after_loss {
        Some(header) => ArchiveWriter::resume_after_loss(context.archive.clone(), &header),
        None => ArchiveWriter::new(context.archive.clone()),
    };
    let ((sender, receiver), parent) =
        (mpsc::channel(QUEUED_BLOCK_COUNT), writer.get_last_header());
    let read_until_stop = async {
        Ok(tokio::select! {
            interruption = read_blocks(context, parent, sender) => interruption,
            () = stop_signal.wait_for_stop() => Interruption::Stop,
        })
    };
    let (interruption, ()) =
        try_join(read_until_stop, write_blocks(context, &mut writer, tail, receiver)).await?;
    match interruption {
        Interruption::Loss(_) => writer.store_open_window().await?,
        _ => writer.store_tail().await?,
    }
    Ok(interruption)
}

async fn read_blocks(
    context: &Context,
    mut parent: BlockHeader,
    sender: mpsc::Sender<Arc<CommittedBlock>>,
) -> Interruption {
    let (mut source, mut missing_since) = (BlockSource::for_new_blocks(context), None);
    let mut next_comparison_at = Instant::now();
    loop {
        let (height, is_displaced) = (parent.height.add_blocks(1), Cell::new(false));
        let read = source.read_block(height, |configurations, record| {
            let result = verify_block(configurations, &parent, record);
            // Below a recovery block, only the hashes show which blocks are its ancestors.
            if result == Err(BlockError::NotChild(parent.height))
                && record.header.height == height
                && is_approved_by_recovery(record)
                && verify_certificate(configurations, record).is_ok()
            {
                is_displaced.set(true);
            }
            result
        });
        let result = read.await;
        let denial = result.as_ref().err().filter(|error| error.is_denied);
        missing_since = denial.map(|_| missing_since.unwrap_or_else(Instant::now));
        let is_lost = denial.zip(missing_since).is_some_and(|(error, since)| error.is_lost(since));
        let block = context.record_result("read blocks", result);
        if let Some(block) = block.filter(|_| !is_displaced.get()) {
            parent = block.record.header.clone();
            context.state.lock().received_blocks.record_block(&block);
            // The receiver is dropped only together with this future.
            let _ = sender.send(block).await;
        } else if is_displaced.get() || context.is_outside_term(&parent) {
            return Interruption::Discard(parent.height);
        } else if is_lost && let Some(header) = find_retained_header(context, &parent).await {
            return Interruption::Loss(header.into());
        } else {
            if Instant::now() >= next_comparison_at {
                let search = timeout(COMPARISON_TIMEOUT, find_discarded_configuration(context));
                if let Ok(Some(height)) = search.await {
                    return Interruption::DiscardedConfiguration(height);
                }
                next_comparison_at = Instant::now() + COMPARISON_INTERVAL;
            }
            sleep(RETRY_DELAY).await;
        }
    }
}

/// Returns the height of a known change of configuration that a chain recovery has replaced. Retired
/// keys can forge a recovery, so more than `f` of the current stake must have it.
async fn find_discarded_configuration(context: &Context) -> Option<Height> {
    let known = context.client.get_known_configurations();
    let find_replaced_height = async |endpoint: Endpoint| {
        let (index, genesis) = (endpoint.validator, context.client.get_context().clone());
        let configurations = SharedConfigurations::new(genesis);
        configurations.fetch_from_endpoints(vec![endpoint]).await;
        let chain = configurations.get_chain();
        let mut pairs = known.get_proofs().iter().zip(chain.get_proofs().iter());
        let (own, other) = pairs.find(|(own, other)| own.block.header != other.block.header)?;
        other.is_recovery().then_some((index, own.block.header.height))
    };
    let endpoints = context.client.list_validator_endpoints().into_iter();
    let mut searches = FuturesUnordered::from_iter(endpoints.map(find_replaced_height));
    let (validators, mut indexes) = (&known.get_latest().validators, BTreeSet::new());
    while let Some(result) = searches.next().await {
        let Some((index, height)) = result else { continue };
        indexes.insert(index);
        if validators.sum_stake(indexes.iter().copied()) >= validators.get_witness_stake() {
            return Some(height);
        }
    }
    None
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

/// Returns when `receiver` is closed. `tail` is what earlier writers have stored of the open window.
async fn write_blocks(
    context: &Context,
    writer: &mut ArchiveWriter,
    mut tail: Tail,
    mut receiver: mpsc::Receiver<Arc<CommittedBlock>>,
) -> Result<(), ArchiveError> {
    let mut tail_delay = TAIL_DELAY;
    loop {
        context.record_result("store the open window", writer.check_tail_upload());
        let Ok(block) = timeout(tail_delay, receiver.recv()).await else {
            if try_store_tail(writer).await? {
                tail_delay = TAIL_CHECK_INTERVAL;
            }
            continue;
        };
        let Some(block) = block else { return Ok(()) };
        tail_delay = TAIL_DELAY;
        let (header, end) = (block.record.header.clone(), context.archive.get_end());
        context.store_configurations(header.height).await?;
        if is_approved_by_recovery(&block.record) {
            remove_discarded_data(context, &mut tail, &block.record).await?;
        }
        writer.append_block(block).await?;
        // A chain recovery needs the block of every stored proof.
        if header.next_configuration_hash != header.configuration_hash {
            writer.store_tail().await?;
            context.store_configurations(header.height.add_blocks(1)).await?;
        }
        writer.start_tail_upload(MAX_UPLOAD_DELAY).await?;
        if context.archive.get_end() != end {
            context.record_result("write blocks", Ok::<_, Infallible>(()));
        }
        let mut state = context.state.lock();
        state.followed_transaction_count += u64::from(header.transaction_count);
        state.followed_header = header;
    }
}

/// Returns whether the tail is stored. Fails only if `writer` has dropped its open window.
async fn try_store_tail(writer: &mut ArchiveWriter) -> Result<bool, ArchiveError> {
    let next_height = writer.get_next_height();
    match writer.store_tail().await {
        Ok(()) => Ok(true),
        Err(error) if writer.get_next_height() != next_height => Err(error),
        Err(error) => {
            tracing::warn!(%error, "cannot store the open window; retrying");
            Ok(false)
        }
    }
}

/// Removes from the open window what the block `approved` of a chain recovery displaces.
async fn remove_discarded_data(
    context: &Context,
    tail: &mut Tail,
    approved: &BlockRecord,
) -> Result<(), ArchiveError> {
    let result = tail.move_discarded_objects(approved).await;
    context.discard_notification.notify_one();
    result?;
    context.archive.delete_discarded_snapshots(approved.header.height).await
}

/// Reports the discarded blocks in the store as a failure, until the operator has removed them.
pub async fn report_discarded_blocks(context: &Context) -> Infallible {
    loop {
        if let Ok(paths) = context.archive.list_discarded_objects().await {
            let result = paths.first().map_or(Ok(()), |path| {
                Err(format!(
                    "a chain recovery has discarded certified blocks, so clients may hold void \
                     certificates; keep {path} and the other objects of its directory as evidence, \
                     and then delete them from the store"
                ))
            });
            if context.record_result("keep every certified block", result).is_some() {
                context.discard_notification.notified().await;
                continue;
            }
        }
        sleep(DISCARD_CHECK_INTERVAL).await;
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

    /// Stores the known configuration proofs whose blocks are archived, or below `height`.
    pub(super) async fn store_configurations(&self, height: Height) -> Result<(), ArchiveError> {
        let (known, end) = (self.client.get_known_configurations(), self.archive.get_end());
        let height = height.max(end.last_height.add_blocks(1));
        let count = known.get_proofs().partition_point(|proof| proof.block.header.height < height);
        if count > self.archive.get_configurations().get_proofs().len() {
            self.archive.store_configurations(&known.get_proofs()[..count]).await?;
        }
        Ok(())
    }
}
