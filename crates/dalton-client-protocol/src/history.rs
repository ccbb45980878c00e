//! The replies that validators and archives build from committed blocks alone.

use std::collections::HashMap;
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

/// A block's events, with an index of the results and settlements among them.
pub struct BlockOutcomes {
    content: BlockContent,
    /// By auction and bidder. The result has no bidder.
    event_indexes: HashMap<(AuctionId, Option<PublicKey>), Vec<u32>>,
    settlement_counts: HashMap<AuctionId, usize>,
    /// Only the public events, among which is each auction's link to its previous block.
    summary: BlockContent,
}

impl BlockOutcomes {
    /// `content` must have all events of its block.
    pub fn new(content: BlockContent) -> Self {
        let mut event_indexes = HashMap::<_, Vec<_>>::new();
        let mut settlement_counts = HashMap::new();
        for (index, event) in content.events.iter().flat_map(|it| it.iter_indexed_events()) {
            let Some(id) = event.get_auction_id() else { continue };
            let bidder = event.get_settlement().map(|settlement| settlement.bidder);
            if event.is_outcome_of(id, bidder) {
                event_indexes.entry((id, bidder)).or_default().push(index);
                *settlement_counts.entry(id).or_default() += usize::from(bidder.is_some());
            }
        }
        let mut summary = content.clone();
        summary.retain_events(|event| !event.is_private());
        Self { content, event_indexes, settlement_counts, summary }
    }

    fn select_outcome(&self, id: AuctionId, bidder: Option<PublicKey>) -> Option<BlockContent> {
        let indexes = self.event_indexes.get(&(id, bidder))?;
        let events = Some(Arc::new(self.content.events.as_ref()?.select_indexes(indexes)));
        Some(BlockContent { events, ..self.content.clone() })
    }
}

/// Returns the block of the reply to [`super::Query::AuctionOutcome`]. It holds one block's events at
/// a time, and its work per block does not depend on the number of bidders.
pub async fn read_auction_outcome<F: Future<Output = Result<Arc<BlockOutcomes>, QueryError>>>(
    id: AuctionId,
    final_height: Height,
    bidder: Option<PublicKey>,
    load_block: impl Fn(Height) -> F,
) -> Result<BlockContent, QueryError> {
    let mut block = load_block(final_height).await?;
    let result = block.select_outcome(id, None).ok_or(QueryError::NotRetained)?;
    let mut search = SettlementSearch::new(id, &result);
    loop {
        if let Some(outcome) = block.select_outcome(id, bidder) {
            return Ok(outcome);
        }
        let settlement_count = block.settlement_counts.get(&id).copied().unwrap_or(0);
        let Some(height) = search.find_next_height(&block.summary, settlement_count) else { break };
        drop(block);
        block = load_block(height).await?;
    }
    search.is_complete().then_some(result).ok_or(QueryError::Unavailable)
}

/// Follows an auction's blocks backwards from its last one, until it has seen every settlement.
struct SettlementSearch {
    id: AuctionId,
    closing_height: Option<Height>,
    missing_count: usize,
}

impl SettlementSearch {
    fn new(id: AuctionId, final_block: &BlockContent) -> Self {
        let auction = final_block.find_finished_auction(id);
        let closing_height = auction.and_then(|auction| Some(auction.summary.closing?.height));
        let result = auction.and_then(|auction| auction.get_result());
        Self { id, closing_height, missing_count: result.map_or(0, |it| it.bidder_count as usize) }
    }

    /// `block` holds `settlement_count` settlements of the auction.
    fn find_next_height(
        &mut self,
        block: &BlockContent,
        settlement_count: usize,
    ) -> Option<Height> {
        self.missing_count = self.missing_count.saturating_sub(settlement_count);
        (block.find_previous_height(self.id))
            .filter(|&height| !self.is_complete() && Some(height) >= self.closing_height)
    }

    fn is_complete(&self) -> bool {
        self.missing_count == 0
    }
}

/// Returns the blocks that hold the auction's settlements, oldest first. `final_block`, the one in
/// which the auction finished, is the last. Returns `None` if the blocks omit a settlement.
pub async fn read_settlement_blocks<E, F: Future<Output = Result<BlockContent, E>>>(
    id: AuctionId,
    final_block: BlockContent,
    load_block: impl Fn(Height) -> F,
) -> Result<Option<Vec<BlockContent>>, E> {
    let mut search = SettlementSearch::new(id, &final_block);
    let (mut blocks, mut block) = (Vec::new(), final_block);
    loop {
        let settlements = block.get_events().iter().filter(|event| event.is_settlement_of(id));
        let previous_height = search.find_next_height(&block, settlements.count());
        blocks.push(block);
        let Some(height) = previous_height else { break };
        block = load_block(height).await?;
    }
    blocks.reverse();
    Ok(search.is_complete().then_some(blocks))
}
