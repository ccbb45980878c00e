//! From fetched blocks to pending ones.

use dalton_availability::fetcher::FetchItem;
use dalton_replica::Timer;
use dalton_types::{Application, ValidatorIndex};

use super::Replica;
use crate::StoredBlock;

impl<A: Application> Replica<A> {
    pub(super) fn request_blocks(&mut self) {
        self.missing_blocks.request_blocks(
            &mut self.env,
            &mut self.chain,
            &mut self.batches.fetcher,
        );
    }

    pub(super) fn handle_block(&mut self, sender: ValidatorIndex, block: StoredBlock) {
        let height = block.header.height;
        let proven_item = block.proof.as_ref().map(|_| FetchItem::CommittedBlock(height));
        if let Some(item) = proven_item
            && self.missing_blocks.is_premature(&self.chain, height)
            && self.batches.fetcher.is_requested_from(sender, item)
        {
            let is_first_copy = self.batches.fetcher.is_fetching(item);
            if !self.missing_blocks.insert_unverified_block(sender, &block) {
                return;
            }
            if is_first_copy
                && block.header.epoch > self.env.identity.context.epoch
                && !self.chain.are_peers_committing
            {
                self.batches.request_later_epoch_batches(&mut self.env, sender, &block);
            }
            return self.batches.fetcher.record_answer(&mut self.env, sender, item);
        }
        let certified_item = FetchItem::CertifiedBlock(block.header.get_hash());
        let is_accepted = self.insert_fetched_block(sender, block);
        for item in proven_item.into_iter().chain([certified_item]) {
            if is_accepted || !self.batches.fetcher.is_fetching(item) {
                self.batches.fetcher.record_answer(&mut self.env, sender, item);
            }
        }
        if is_accepted {
            self.verify_held_blocks();
            self.request_blocks();
            self.batches.request_batches(&mut self.env, &self.chain);
        }
    }

    /// Call this when a block is proven or committed.
    pub(super) fn verify_held_blocks(&mut self) {
        while let Some((sender, block)) = self.missing_blocks.take_next_block(&self.chain) {
            let height = block.header.height;
            if !self.insert_fetched_block(sender, block) {
                self.missing_blocks.distrust_sender(sender, height);
            }
        }
        if !self.missing_blocks.has_unverified_blocks() {
            self.batches.clear_later_epoch_batches();
        }
    }

    /// Returns whether the block is needed and authentic.
    fn insert_fetched_block(&mut self, sender: ValidatorIndex, block: StoredBlock) -> bool {
        let Some(block) = self.missing_blocks.accept_block(&self.env, &self.chain, sender, block)
        else {
            return false;
        };
        match self.chain.tree.insert_proposal(&self.env.identity.context, block.id, block.proposal)
        {
            Some(pending) => {
                pending.certified_hash = Some(block.hash);
                pending.certified_batches_hash = Some(block.batches_hash);
                let ids = pending.derivation.supported_batches.iter();
                let held = ids.filter_map(|id| self.batches.take_later_epoch_batch(id));
                for batch in held.collect::<Vec<_>>() {
                    self.batches.insert_prefetched_batch(&mut self.env, &self.chain, sender, batch);
                }
            }
            None => self.check_execution(&block.id, block.hash),
        }
        if let Some(certificate) = block.commit_certificate {
            self.accept_certificate(certificate);
        }
        self.env.timers.schedule(Timer::Execute, self.env.now.monotonic);
        true
    }
}
