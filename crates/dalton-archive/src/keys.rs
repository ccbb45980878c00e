//! What a block is indexed by.
//!
//! Verification rebuilds each index, so the keys of an existing operation or event must not change.

use dalton_types::{
    AuctionId, CommittedBlock, LedgerEvent, PublicKey, Transaction, TransactionId,
    TransactionResult,
};
use object_store::path::Path;

use crate::WindowNumber;
use crate::layout::{POINTER_INTERVAL_BLOCKS, get_auction_pointer_path, get_height_pointer_path};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IndexKey {
    Transaction(TransactionId),
    Account(PublicKey),
}

impl IndexKey {
    pub fn is_in_block(self, block: &CommittedBlock) -> bool {
        iter_block_keys(block).any(|key| key == self)
    }
}

pub fn iter_block_keys(block: &CommittedBlock) -> impl Iterator<Item = IndexKey> {
    let ids = block.body.entries.iter().map(|entry| IndexKey::Transaction(entry.id));
    let accounts = iter_outcomes(block)
        .flat_map(|(transaction, result)| transaction.list_accounts(result))
        .chain(block.record.get_events().iter().flat_map(LedgerEvent::list_accounts));
    ids.chain(accounts.flatten().map(IndexKey::Account))
}

/// Returns the name and the value of each pointer object that `block` in `window` needs.
pub fn list_pointers(block: &CommittedBlock, window: WindowNumber) -> Vec<(Path, u64)> {
    let height = block.record.header.height;
    let auction_ids = block.record.get_events().iter().filter_map(find_finished_auction);
    let mut pointers: Vec<_> =
        auction_ids.map(|id| (get_auction_pointer_path(id), height.0)).collect();
    if height.0 % POINTER_INTERVAL_BLOCKS == 1 {
        pointers.push((get_height_pointer_path(height), window));
    }
    pointers
}

fn iter_outcomes(
    block: &CommittedBlock,
) -> impl Iterator<Item = (&Transaction, TransactionResult)> {
    block.iter_positioned_transactions().zip(block.body.entries.iter().map(|entry| entry.result))
}

fn find_finished_auction(event: &LedgerEvent) -> Option<AuctionId> {
    match event {
        LedgerEvent::AuctionFinished { auction } => Some(auction.summary.id),
        _ => None,
    }
}
