//! One decoded copy of each batch, which stands for the copy in every validator's memory.

use std::sync::{Arc, Mutex, Weak};

use dalton_types::{Batch, BatchId, ChainId, CheckedBatch, Transaction};
use foldhash::HashMap;

use super::machine::measure_cost;

struct Entry {
    transactions: Weak<[Transaction]>,
    decoding_ns: f64,
}

/// A validator decodes only a batch that matches its id, so the id determines the result.
#[derive(Default)]
pub struct DecodedBatches(Mutex<HashMap<BatchId, Entry>>);

impl DecodedBatches {
    /// Returns the batches, and the cost of decoding them without this cache.
    pub fn decode_group(
        &self,
        group: &[Arc<Batch>],
        chain_id: ChainId,
    ) -> (Vec<CheckedBatch>, f64) {
        let mut total_ns = 0.0;
        let decode_batch = |batch: &Arc<Batch>| {
            let (transactions, decoding_ns) = self.decode_batch(batch, chain_id);
            total_ns += decoding_ns;
            CheckedBatch { id: batch.id, transactions }
        };
        (group.iter().map(decode_batch).collect(), total_ns)
    }

    /// A weak reference keeps the memory of its slice allocated.
    pub fn remove_unused(&mut self) {
        let entries = self.0.get_mut().expect("no holder of the lock panics");
        entries.retain(|_, entry| entry.transactions.strong_count() > 0);
    }

    fn decode_batch(&self, batch: &Batch, chain_id: ChainId) -> (Option<Arc<[Transaction]>>, f64) {
        let lock_entries = || self.0.lock().expect("no holder of the lock panics");
        if let Some(entry) = lock_entries().get(&batch.id)
            && let Some(transactions) = entry.transactions.upgrade()
        {
            return (Some(transactions), entry.decoding_ns);
        }
        let (transactions, decoding_ns) = measure_cost(|| batch.decode_transactions(chain_id));
        if let Some(transactions) = &transactions {
            let entry = Entry { transactions: Arc::downgrade(transactions), decoding_ns };
            lock_entries().insert(batch.id, entry);
        }
        (transactions, decoding_ns)
    }
}
