//! Decides whether a prepare vote needs a second sync of the data log.
//!
//! A driver starts a sync when a proposal arrives, so that the disk works while the block executes.
//! The next block's batches keep arriving meanwhile, and the vote must not wait for them.

use dalton_types::BatchId;

use crate::{Action, Event, Validator};

const MAX_LATER_BATCH_COUNT: usize = 1024;

/// `S` is the driver's handle of a sync.
#[derive(Debug)]
pub struct EarlySync<S> {
    /// Set while it covers every stored block, and every stored batch but `later_ids`.
    sync: Option<S>,
    later_ids: Vec<BatchId>,
}

impl<S> Default for EarlySync<S> {
    fn default() -> Self {
        Self { sync: None, later_ids: Vec::new() }
    }
}

impl<S> EarlySync<S> {
    /// Call this before the validator handles `event`.
    pub fn observe_event(
        &mut self,
        validator: &Validator,
        event: &Event,
        start_sync: impl FnOnce() -> S,
    ) {
        match event {
            Event::Message { sender, message, received_at }
                if message.is_proposal()
                    && validator.get_status(*received_at).leader == Some(*sender) =>
            {
                self.sync = Some(start_sync());
                self.later_ids.clear();
            }
            Event::Restore(_) => self.sync = None,
            _ => {}
        }
    }

    /// Call this for every action. Returns the sync if `action` is a log entry that needs no other.
    pub fn observe_action(&mut self, action: &Action) -> Option<S> {
        self.sync.as_ref()?;
        match action {
            Action::StoreBatch(batch) if self.later_ids.len() < MAX_LATER_BATCH_COUNT => {
                self.later_ids.push(batch.id);
            }
            Action::StoreBatch(_) | Action::Commit(_) => self.sync = None,
            Action::Persist { batch_ids: Some(ids), entry, .. } if !entry.proposals.is_empty() => {
                self.later_ids.sort_unstable();
                let is_covered = ids.iter().all(|id| self.later_ids.binary_search(id).is_err());
                return self.sync.take().filter(|_| is_covered);
            }
            _ => {}
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use dalton_types::testing::TestChain;
    use dalton_types::{LogEntry, Proposal, Timestamp};

    use super::*;

    #[test]
    fn a_sync_is_reused_only_if_it_covers_the_entrys_batches_and_every_block() {
        let chain = TestChain::new(&[1], 1);
        let [needed, other] = [1, 2].map(|ms| chain.create_batch(0, Timestamp(ms), &[]));
        let block = Arc::new(chain.commit_block(&chain.context.genesis_header, Vec::new()));
        let (header, time_votes) = (&block.record.header, block.record.time_votes.clone());
        let proposal =
            Proposal { height: header.height, parent_hash: header.parent_hash, time_votes };
        let entry = LogEntry { voting_state: Default::default(), proposals: vec![proposal] };
        for (later_action, batch_ids, is_reused) in [
            (Action::StoreBatch(other.clone()), Some(vec![needed.id]), true),
            (Action::StoreBatch(other), None, false),
            (Action::StoreBatch(needed.clone()), Some(vec![needed.id]), false),
            (Action::Commit(block.clone()), Some(vec![needed.id]), false),
        ] {
            let mut early_sync = EarlySync { sync: Some(()), later_ids: Vec::new() };
            assert_eq!(early_sync.observe_action(&later_action), None);
            let persist = Action::Persist { sequence: 1, entry: entry.clone(), batch_ids };
            assert_eq!(early_sync.observe_action(&persist).is_some(), is_reused);
        }
    }
}
