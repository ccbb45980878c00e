//! Which batches the pending blocks will hold, before their parents are executed.
//!
//! Votes can support more than an owner's bucket admits. Peers do not store that excess, so requests
//! for it would time out and keep a validator from catching up. The buckets follow from batch ids
//! alone, so the prediction is exact unless the configuration changes or the pending blocks fork.

use dalton_replica::{ChainView, MAX_EXECUTION_DEPTH};
use dalton_types::{Application, Height, OwnerBudgets, Timestamp};

use super::BatchExchange;
use super::fetching::MissingBatches;

/// Blocks beyond the execution depth are included while all earlier ones hold less than this.
const MAX_PREFETCH_BYTES: u64 = 16 << 20;

impl BatchExchange {
    /// Returns what each pending block lacks, lowest block first. With `is_prefetching`, that includes
    /// the blocks beyond the execution depth.
    pub(super) fn predict_missing_batches<'a>(
        &self,
        chain: &'a impl ChainView,
        is_prefetching: bool,
    ) -> Vec<MissingBatches<'a>> {
        let max_height = chain.get_committed_height().add_blocks(MAX_EXECUTION_DEPTH);
        let blocks = chain
            .iter_pending_blocks()
            .take_while(|block| is_prefetching || block.proposal.height <= max_height);
        let mut supported = blocks.clone().flat_map(|block| &block.derivation.supported_batches);
        if !supported.any(|id| self.pool.is_missing(id)) {
            return Vec::new();
        }
        let context = chain.get_application().get_context();
        let mut included: foldhash::HashSet<_> = chain.iter_executed_batches().copied().collect();
        let mut previous: Option<(Height, (Timestamp, OwnerBudgets))> = None;
        let (mut missing, mut total_bytes) = (Vec::new(), 0);
        for block in blocks {
            let (height, derivation) = (block.proposal.height, &block.derivation);
            let parent_height = height.subtract_blocks(1);
            let parent = match chain.find_header(parent_height, block.proposal.parent_hash) {
                Some(header) => {
                    let budgets =
                        chain.get_application().get_owner_budgets(chain.find_overlay(header));
                    Some((header.time_ms, budgets.clone()))
                }
                None => previous.take_if(|(height, _)| *height == parent_height).map(|(_, it)| it),
            };
            let mut ids = match parent {
                Some((time_ms, budgets)) => {
                    let ids = block.batch_ids.clone().unwrap_or_else(|| {
                        derivation.select_batches(context, height, time_ms, &budgets, |id| {
                            included.contains(id) || self.pool.get_committed_height(id).is_some()
                        })
                    });
                    let elapsed_ms = derivation.time_ms.get_ms_since(time_ms);
                    let budgets =
                        budgets.apply_block(context, derivation.rules_version, elapsed_ms, &ids);
                    previous = Some((height, (derivation.time_ms, budgets)));
                    included.extend(&ids);
                    ids
                }
                None => self.pool.list_prefetchable(&derivation.supported_batches),
            };
            total_bytes += ids.iter().map(|id| u64::from(id.size_bytes)).sum::<u64>();
            if height > max_height && total_bytes > MAX_PREFETCH_BYTES {
                break;
            }
            ids.retain(|id| self.pool.is_missing(id));
            let time_votes = block.proposal.time_votes.get_listing_votes(context);
            missing.push(MissingBatches { height, time_votes, ids });
        }
        missing
    }
}
