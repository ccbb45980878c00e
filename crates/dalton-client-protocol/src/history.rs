//! The replies that validators and archives build from committed blocks alone.

use std::sync::Arc;
use std::time::{Duration, Instant};

use dalton_types::{AuctionId, BlockContent, CommittedBlock, Height, PublicKey, get_encoded_size};

use super::QueryError;

/// The most transactions in the reply to [`super::Query::BlockContent`]: at most 18 MiB.
pub const MAX_TRANSACTIONS_PER_REPLY: u32 = 1024;
/// A `first_index` beyond every block. Like `None` it selects only events, but without a key it is
/// denied, so a reader whose token does not arrive gets no anonymous selection.
pub const NO_TRANSACTION_INDEX: u32 = u32::MAX;
/// The reply to [`super::Query::AuctionHistory`] ends with the block that reaches this size.
pub const HISTORY_REPLY_BYTES: usize = 1 << 20;
/// A larger block comes without its transactions, and the client fetches them in pages.
const MAX_HISTORY_BLOCK_BYTES: usize = 8 << 20;
/// The reply also ends after this long, which is before the client asks another server.
const HISTORY_REPLY_DURATION: Duration = Duration::from_millis(200);

/// Returns the reply to a [`super::Query::BlockContent`] with a `first_index`.
pub fn select_transaction_page(block: &CommittedBlock, first_index: u32) -> BlockContent {
    let end_index = first_index.saturating_add(MAX_TRANSACTIONS_PER_REPLY);
    BlockContent::from_range(block, first_index..end_index)
}

/// Returns the reply to [`super::Query::AuctionHistory`], which has at least one block.
pub async fn read_auction_history<F: Future<Output = Result<Arc<CommittedBlock>, QueryError>>>(
    auction_id: AuctionId,
    last_height: Height,
    load_block: impl Fn(Height) -> F,
) -> Result<Vec<BlockContent>, QueryError> {
    let started_at = Instant::now();
    let (mut blocks, mut size_bytes, mut next_height) = (Vec::new(), 0, Some(last_height));
    while let Some(height) = next_height {
        let mut content = match load_block(height).await {
            Ok(block) => BlockContent::from_auction(&block, auction_id),
            Err(error) if blocks.is_empty() => return Err(error),
            Err(_) => break,
        };
        let block_bytes = get_encoded_size(&content);
        if block_bytes > MAX_HISTORY_BLOCK_BYTES {
            content.transactions.clear();
        }
        size_bytes += block_bytes;
        next_height = content.find_previous_height(auction_id).filter(|_| {
            size_bytes < HISTORY_REPLY_BYTES && started_at.elapsed() < HISTORY_REPLY_DURATION
        });
        blocks.push(content);
    }
    Ok(blocks)
}

/// Returns the reply to [`super::Query::AuctionOutcome`].
pub async fn read_auction_outcome<F: Future<Output = Result<BlockContent, QueryError>>>(
    id: AuctionId,
    final_height: Height,
    bidder: Option<PublicKey>,
    load_block: impl Fn(Height) -> F,
) -> Result<Vec<BlockContent>, QueryError> {
    let select_outcome = |block: &BlockContent, bidder| {
        let mut block = block.clone();
        block.retain_events(|event| event.is_outcome_of(id, bidder));
        (!block.get_events().is_empty()).then(|| vec![block])
    };
    let final_block = load_block(final_height).await?;
    let result = select_outcome(&final_block, None).ok_or(QueryError::NotRetained)?;
    if bidder.is_none() {
        return Ok(result);
    }
    let blocks = read_settlement_blocks(id, final_block, load_block).await?;
    let blocks = blocks.ok_or(QueryError::Unavailable)?;
    Ok(blocks.iter().find_map(|block| select_outcome(block, bidder)).unwrap_or(result))
}

/// Returns the blocks that hold the auction's settlements, oldest first. `final_block`, the one in
/// which the auction finished, is the last. Returns `None` if the blocks omit a settlement.
pub async fn read_settlement_blocks<E, F: Future<Output = Result<BlockContent, E>>>(
    id: AuctionId,
    final_block: BlockContent,
    load_block: impl Fn(Height) -> F,
) -> Result<Option<Vec<BlockContent>>, E> {
    let auction = final_block.find_finished_auction(id);
    let closing_height = auction.and_then(|auction| Some(auction.summary.closing?.height));
    let result = auction.and_then(|auction| auction.get_result());
    let mut missing_count = result.map_or(0, |result| result.bidder_count as usize);
    let (mut blocks, mut block) = (Vec::new(), final_block);
    loop {
        let settlements = block.get_events().iter().filter(|event| event.is_settlement_of(id));
        missing_count = missing_count.saturating_sub(settlements.count());
        let previous_height = (block.find_previous_height(id))
            .filter(|&height| missing_count > 0 && Some(height) >= closing_height);
        blocks.push(block);
        let Some(height) = previous_height else { break };
        block = load_block(height).await?;
    }
    blocks.reverse();
    Ok((missing_count == 0).then_some(blocks))
}
