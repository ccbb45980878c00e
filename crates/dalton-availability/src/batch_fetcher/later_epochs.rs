//! Fetched blocks of later epochs and their batches, held until their epoch starts.
//!
//! Such a block cannot be verified yet. Discarding it would cost two round trips per missed epoch,
//! one for the blocks and one for the batches. Nothing here is trusted: a block takes the usual checks
//! when it leaves, its batches are requested only from its sender, and no request can time out.

use std::collections::BTreeMap;
use std::sync::Arc;

use dalton_types::{Batch, BatchId, Epoch, Height, ValidatorIndex, get_encoded_size};

use super::MAX_REQUESTED_BATCH_COUNT;
use crate::{Message, Outbox, StoredBlock};

/// Of the blocks and the requested batches together.
const MAX_HELD_BYTES: u64 = 4 << 20;
/// The cost of each id in a request. It keeps the requests within half of the source's queue.
const REQUESTED_ID_BYTES: u64 = 2 << 10;

#[derive(Debug, Default)]
pub struct LaterEpochBuffer {
    blocks: BTreeMap<(Height, ValidatorIndex), StoredBlock>,
    /// `None` until the answer arrives.
    batches: BTreeMap<BatchId, Option<Arc<Batch>>>,
    /// Of everything that was added since the buffer was last empty.
    charged_bytes: u64,
}

impl LaterEpochBuffer {
    /// Also requests the listed batches. A source skips those that the block does not hold.
    pub fn insert_block(
        &mut self,
        sender: ValidatorIndex,
        block: StoredBlock,
        outbox: &mut Outbox,
    ) {
        let height = block.header.height;
        let next_held = self.blocks.range((height, ValidatorIndex(0))..).next();
        let is_first_copy = next_held.is_none_or(|((held_height, _), _)| *held_height != height);
        let listed = block.time_votes.quorum.dictionary.iter().take(MAX_REQUESTED_BATCH_COUNT);
        let ids: Vec<_> = listed.copied().filter(|_| is_first_copy).collect();
        let get_charge_bytes = |id: &BatchId| {
            REQUESTED_ID_BYTES
                + u64::from(id.size_bytes) * u64::from(!self.batches.contains_key(id))
        };
        let size_bytes =
            get_encoded_size(&block) as u64 + ids.iter().map(get_charge_bytes).sum::<u64>();
        if self.charged_bytes + size_bytes > MAX_HELD_BYTES {
            return;
        }
        self.charged_bytes += size_bytes;
        self.blocks.insert((height, sender), block);
        for &id in &ids {
            self.batches.entry(id).or_default();
        }
        if !ids.is_empty() {
            outbox.send_message(sender, Message::BatchRequest { height, ids });
        }
    }

    /// Returns whether the batch was awaited, and is now held.
    pub fn insert_batch(&mut self, batch: &Arc<Batch>) -> bool {
        let entry = self.batches.get_mut(&batch.id).filter(|it| it.is_none() && batch.matches_id());
        entry.map(|entry| *entry = Some(Arc::clone(batch))).is_some()
    }

    /// Removes and returns the blocks up to `epoch` with their senders, lowest first.
    pub fn take_blocks(
        &mut self,
        epoch: Epoch,
        committed_height: Height,
    ) -> Vec<(ValidatorIndex, StoredBlock)> {
        self.blocks.retain(|(height, _), _| *height > committed_height);
        let due = self.blocks.extract_if(.., |_, block| block.header.epoch <= epoch);
        due.map(|((_, sender), block)| (sender, block)).collect()
    }

    pub fn take_batch(&mut self, id: &BatchId) -> Option<Arc<Batch>> {
        self.batches.remove(id)?
    }

    /// Frees the buffer unless it holds a block up to `witnessed_height`. A higher one may be invented.
    pub fn clear_unless_needed(&mut self, witnessed_height: Height) {
        if self.blocks.keys().next().is_none_or(|(height, _)| *height > witnessed_height) {
            *self = Self::default();
        }
    }
}
