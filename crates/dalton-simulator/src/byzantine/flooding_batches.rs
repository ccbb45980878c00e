//! Publishes batches of its own transactions: a fixed number per close, or a multiple of what its
//! committed token bucket admits.

use std::time::Duration;

use dalton_types::{
    Application, BID_SLOT_WINDOW_MS, Batch, MAX_BATCH_BYTES, MonotonicTime, OwnerBuckets,
    OwnerRate, SlotKind, Timestamp, Transaction,
};
use dalton_validator::Event;
use serde::Deserialize;

use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;
use crate::scenario::{ScenarioError, check_range};

/// Beyond this count a batch repeats its transactions, so that signing does not limit the flood.
const MAX_DISTINCT_TRANSACTION_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FloodingBatches {
    /// After each close. Their transactions cost the full check and get no position.
    batch_count: u8,
    /// Per batch.
    transaction_count: u16,
    /// Fills every slot from a bucket with this multiple of the owner's committed rate, size and
    /// bid overdraft. These transactions are executed too.
    bucket_factor: u8,
    /// Floods only for this long before each cutoff, so that each burst starts with a full bucket.
    burst_ms: Option<u32>,
}

impl BehaviourConfig for FloodingBatches {
    fn validate(&self) -> Result<(), ScenarioError> {
        if self.bucket_factor > 0 && self.batch_count == 0 {
            return Ok(());
        }
        check_range("byzantine.batch_count", self.batch_count.into(), 1.0, u8::MAX.into())?;
        check_range("byzantine.transaction_count", self.transaction_count.into(), 1.0, 20_000.0)
    }

    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(FloodInterceptor {
            config: *self,
            bucket: OwnerBuckets::FULL,
            refilled_ms: Timestamp(0),
            deadline: None,
        })
    }
}

struct FloodInterceptor {
    config: FloodingBatches,
    bucket: OwnerBuckets,
    refilled_ms: Timestamp,
    /// When the next slot may be free.
    deadline: Option<MonotonicTime>,
}

impl Interceptor for FloodInterceptor {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event) {
        let is_close = matches!(event, Event::Close(_));
        context.deliver_event(event);
        let now_ms = context.read_clock().to_timestamp();
        if is_close && self.is_flooding(context, now_ms) {
            for _ in 0..self.config.batch_count {
                let transaction_count = self.config.transaction_count.into();
                let transactions = context.create_filler_transactions(transaction_count);
                context.publish_batch(now_ms, &transactions);
                context.record_attack(Attack::FloodBatch);
            }
        }
        let is_due = self.deadline.map_or(is_close, |deadline| deadline <= context.now.monotonic);
        if is_due && self.config.bucket_factor > 0 {
            let spacing_ms = SlotKind::Bid.get_spacing_ms();
            let delay = Duration::from_millis(spacing_ms - now_ms.0 % spacing_ms);
            self.deadline = Some(context.now.monotonic + delay);
            if self.is_flooding(context, now_ms) {
                self.fill_slot(context, SlotKind::Regular, now_ms);
                self.fill_slot(context, SlotKind::Bid, now_ms);
            }
        }
    }

    fn get_deadline(&self) -> Option<MonotonicTime> {
        self.deadline
    }
}

impl FloodInterceptor {
    fn is_flooding(&self, context: &Context<'_>, now_ms: Timestamp) -> bool {
        self.config.burst_ms.is_none_or(|span_ms| is_cutoff_within(context, now_ms, span_ms.into()))
    }

    /// Spends the bucket on the last slot of `kind` that the validator has passed, if it is unused.
    fn fill_slot(&mut self, context: &mut Context<'_>, kind: SlotKind, now_ms: Timestamp) {
        let last_ms = now_ms.subtract_ms(kind.get_spacing_ms());
        let Some(slot_ms) = kind.iter_slots(Timestamp(0), last_ms).next_back() else { return };
        let is_bid_slot = kind == SlotKind::Bid;
        if (is_bid_slot && !is_cutoff_within(context, slot_ms, BID_SLOT_WINDOW_MS))
            || !context.reserve_slot(slot_ms)
        {
            return;
        }
        let (owner, factor) = (context.get_index(), u64::from(self.config.bucket_factor));
        let budgets = context.validator.get_ledger().get_owner_budgets(None);
        let OwnerRate { bytes_per_s, bucket_bytes, bid_overdraft_bytes, .. } =
            budgets.list_rates(context.get_chain())[owner.to_usize()];
        let elapsed_ms = now_ms.get_ms_since(std::mem::replace(&mut self.refilled_ms, now_ms));
        self.bucket.refill(factor * bytes_per_s, elapsed_ms, factor * bucket_bytes);
        let size_bytes = match kind {
            SlotKind::Regular => self.bucket.regular.get_credit_bytes(),
            SlotKind::Bid => {
                (factor * bid_overdraft_bytes).saturating_sub(self.bucket.get_bid_debt_bytes())
            }
        };
        let transactions = create_transactions(context, size_bytes.min(MAX_BATCH_BYTES));
        let batch = Batch::new(owner, slot_ms, &transactions);
        self.bucket.select_bucket(&batch.id).charge_batch(&batch.id);
        context.broadcast_batch(batch);
        context.record_attack(Attack::FloodBatch);
    }
}

fn is_cutoff_within(context: &Context<'_>, time_ms: Timestamp, span_ms: u64) -> bool {
    let cutoff_ms = context.validator.get_ledger().find_next_cutoff(time_ms);
    cutoff_ms.is_some_and(|cutoff_ms| cutoff_ms <= time_ms.add_ms(span_ms))
}

/// Returns as many transfers of the colluding client as a batch of `size_bytes` holds.
fn create_transactions(context: &mut Context<'_>, size_bytes: u64) -> Vec<Transaction> {
    let (owner, key) = (context.get_index(), context.coalition.client_key.as_ref());
    let get_size = |transactions: &[Transaction]| {
        u64::from(Batch::new(owner, Timestamp(0), transactions).id.size_bytes)
    };
    let transaction_bytes = get_size(&[context.sign_filler_transaction(key)]) - get_size(&[]);
    let count = (size_bytes.saturating_sub(get_size(&[])) / transaction_bytes) as usize;
    let distinct: Vec<_> = std::iter::repeat_with(|| context.sign_filler_transaction(key))
        .take(count.min(MAX_DISTINCT_TRANSACTION_COUNT))
        .collect();
    distinct.iter().cycle().take(count).cloned().collect()
}
