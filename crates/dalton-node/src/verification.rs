//! The workers that decode peers' batches and verify their client signatures.
//!
//! Consensus decides which batches to verify, and groups them.

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::Arc;

use dalton_node_runtime::{Mailbox, NodeError, ThreadGroup, ThreadPriority};
use dalton_queues::{SharedSignatureCache, verify_batches};
use dalton_types::{Batch, ChainContext, Ed25519Backend, Parameters, Timestamp};
use dalton_validator::Event;

use crate::inbox::Inbox;

/// The default is one per core, up to what about 800,000 signatures per second need.
pub fn get_verification_thread_count(configured_count: Option<u32>) -> usize {
    let max_default_count = match Ed25519Backend::detect_fastest() {
        Ed25519Backend::Commonware => 4,
        Ed25519Backend::Dalek => 12,
    };
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    configured_count.map_or(core_count.min(max_default_count), |count| count as usize)
}

pub struct Verification {
    /// Bounded by the peers' budgets, because expired batches are removed.
    groups: Arc<Mailbox<VecDeque<Vec<Arc<Batch>>>>>,
}

impl Verification {
    pub fn start(
        threads: &mut ThreadGroup,
        thread_count: Option<u32>,
        context: &Arc<ChainContext>,
        inbox: &Inbox,
    ) -> Result<Self, NodeError> {
        let groups = threads.create_mailbox::<VecDeque<Vec<Arc<Batch>>>>();
        let bid_cache = Arc::<SharedSignatureCache>::default();
        for _ in 0..get_verification_thread_count(thread_count) {
            let (groups, context, inbox) = (groups.clone(), context.clone(), inbox.clone());
            let bid_cache = bid_cache.clone();
            threads.spawn_thread("verification", ThreadPriority::Low, move || {
                while let Some(group) = groups.wait_for_work(|groups| groups.pop_front().into()) {
                    let decoded =
                        group.iter().map(|batch| batch.decode(context.chain_id)).collect();
                    let checked = verify_batches(context.scheme.as_ref(), &bid_cache, decoded);
                    inbox.push_event(Event::BatchesChecked(checked), None);
                }
                Ok(())
            })?;
        }
        Ok(Self { groups })
    }

    pub fn queue_group(&self, group: Vec<Arc<Batch>>) {
        self.groups.post_update(|groups| groups.push_back(group));
    }

    /// Removes the batches that no block after the committed `block_time_ms` can hold.
    pub fn drop_expired_batches(&self, block_time_ms: Timestamp, parameters: &Parameters) {
        let parameters = parameters.clone();
        self.groups.post_update(move |groups| {
            groups.retain_mut(|group| {
                group.retain(|batch| !batch.id.is_expired_at(block_time_ms, &parameters));
                !group.is_empty()
            });
        });
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::testing::TestChain;

    use super::*;

    #[test]
    fn only_expired_batches_leave_the_queue() {
        let (chain, mut threads) = (TestChain::new(&[1], 1), ThreadGroup::default());
        let (parameters, inbox) = (&chain.context.parameters, Inbox::new(&threads));
        let verification =
            Verification::start(&mut threads, Some(0), &chain.context, &inbox).unwrap();
        let batches = [0, 1].map(|flush_ms| chain.create_batch(0, Timestamp(flush_ms), &[]));
        for batch in &batches {
            verification.queue_group(vec![batch.clone()]);
        }
        verification
            .drop_expired_batches(Timestamp(parameters.get_batch_lifetime_ms()), parameters);
        assert_eq!(verification.groups.update_state(std::mem::take), [&batches[1..]]);
    }
}
