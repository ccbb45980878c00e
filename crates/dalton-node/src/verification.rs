//! The workers that decode peers' batches and verify their client signatures.
//!
//! Consensus decides which batches to verify, and groups them.

mod cache;

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::Arc;

use dalton_node_runtime::{Mailbox, NodeError, ThreadGroup, ThreadPriority};
use dalton_types::{
    Batch, ChainContext, CheckedBatch, Ed25519Backend, Parameters, SignatureScheme, Timestamp,
    Transaction, iter_transactions, void_invalid_batches,
};
use dalton_validator::Event;
use foldhash::HashMap;
use parking_lot::Mutex;

use crate::inbox::Inbox;

pub use self::cache::SignatureCache;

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
        let bid_cache = Arc::<Mutex<SignatureCache>>::default();
        for _ in 0..get_verification_thread_count(thread_count) {
            let (groups, context, inbox) = (groups.clone(), context.clone(), inbox.clone());
            let bid_cache = bid_cache.clone();
            threads.spawn_thread("verification", ThreadPriority::Low, move || {
                while let Some(group) = groups.wait_for_work(|groups| groups.pop_front().into()) {
                    let decoded =
                        group.iter().map(|batch| batch.decode(context.chain_id)).collect();
                    let checked = void_invalid_batches(decoded, |batches| {
                        verify_signatures(context.scheme.as_ref(), &bid_cache, batches)
                    });
                    inbox.push_event(Event::BatchesChecked(checked), None);
                }
                Ok(())
            })?;
        }
        Ok(Self { groups })
    }

    pub fn queue_group(&self, group: Vec<Arc<Batch>>) {
        self.groups.update_state(|groups| groups.push_back(group));
    }

    /// Removes the batches that no block after the committed `block_time_ms` can hold.
    pub fn drop_expired_batches(&self, block_time_ms: Timestamp, parameters: &Parameters) {
        self.groups.update_and_wake_if(|groups| {
            groups.retain_mut(|group| {
                group.retain(|batch| !batch.id.is_expired_at(block_time_ms, parameters));
                !group.is_empty()
            });
            false
        });
    }
}

/// A bid is in the batches of three validators, and often twice in each. Only its first copy is
/// verified. Other transactions have one copy, so a lookup would only add to their cost.
fn verify_signatures(
    scheme: &dyn SignatureScheme,
    bid_cache: &Mutex<SignatureCache>,
    batches: &[CheckedBatch],
) -> bool {
    let (bids, others): (Vec<_>, Vec<_>) =
        iter_transactions(batches).partition(|it| it.get_body().operation.is_bid());
    let mut new_bids: HashMap<_, _> =
        bids.into_iter().map(|bid| (bid.hash_with_signatures(), bid)).collect();
    new_bids.retain(|key, _| bid_cache.lock().find_validity(key) != Some(true));
    let transactions = others.into_iter().chain(new_bids.values().copied());
    let checks = Vec::from_iter(transactions.flat_map(Transaction::iter_signature_checks));
    let are_valid = scheme.verify_all(&checks);
    if are_valid {
        new_bids.into_keys().for_each(|key| bid_cache.lock().record_validity(key, true));
    }
    are_valid
}

#[cfg(test)]
pub mod tests {
    use dalton_types::testing::{GENESIS_TIME_MS, TestChain};
    use dalton_types::{AuctionId, Ed25519, Operation, Signature, SignatureCheck};

    use super::*;

    /// Records the size of each verification.
    #[derive(Default)]
    pub struct RecordingScheme(pub Mutex<Vec<usize>>);

    impl SignatureScheme for RecordingScheme {
        fn verify_all(&self, checks: &[SignatureCheck]) -> bool {
            self.0.lock().extend((!checks.is_empty()).then_some(checks.len()));
            Ed25519.verify_all(checks)
        }
    }

    #[test]
    fn a_copy_of_a_bid_is_verified_only_if_its_signature_differs() {
        let (chain, scheme, cache) =
            (TestChain::new(&[1], 1), RecordingScheme::default(), Mutex::default());
        let operation =
            Operation::Bid { auction_id: AuctionId::ZERO, bid_id: 0, version: 1, payload: vec![] };
        let bid = chain.sign_operation(0, GENESIS_TIME_MS, operation);
        let forgery = Transaction::from_parts(bid.get_body().clone(), Signature([1; 64]));
        let transfer = chain.sign_transfer(0, GENESIS_TIME_MS);
        for (transactions, expected) in [
            ([&forgery, &bid], (false, 2)),
            ([&bid, &bid], (true, 1)),
            ([&bid, &bid], (true, 0)),
            ([&bid, &transfer], (true, 1)),
            ([&bid, &forgery], (false, 1)),
        ] {
            let batch = chain.create_batch(0, GENESIS_TIME_MS, &transactions.map(Clone::clone));
            let is_valid =
                verify_signatures(&scheme, &cache, &[batch.decode(chain.context.chain_id)]);
            assert_eq!((is_valid, scheme.0.lock().drain(..).sum()), expected);
        }
    }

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
