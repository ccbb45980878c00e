//! Commits false clock reports, to move the anchor or to frame honest validators.
//!
//! Each true report is preceded by a batch with a false one. The ledger executes that first, and
//! refuses the true report as too frequent.

use dalton_consensus::Message;
use dalton_types::{Batch, ClockReport, NANOSECONDS_PER_MILLISECOND, Operation, Skew};
use dalton_validator::{Action, PeerMessage};
use serde::Deserialize;

use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FalseReports {
    /// The claimed source minus corrected time, toward which the anchor is pulled.
    source_offset_ms: f64,
    /// The skew that it claims to have proven of every honest validator. Accomplices get none.
    accused_skew_ms: i16,
    /// Claims that its source is disputed.
    disputed: bool,
    /// The number of blocks after which `source_offset_ms` changes its sign. Zero is never.
    reversal_period_blocks: u64,
}

impl BehaviourConfig for FalseReports {
    fn needs_whole_batches(&self) -> bool {
        true
    }

    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(*self)
    }
}

impl FalseReports {
    fn precede_report(&self, context: &mut Context<'_>, batch: &Batch) {
        let transactions =
            batch.decode_transactions(context.get_chain().chain_id).unwrap_or_default();
        let mut bodies = transactions.iter().map(|transaction| transaction.get_body());
        let Some(body) =
            bodies.find(|body| matches!(body.operation, Operation::ReportClock { .. }))
        else {
            return;
        };
        let create_skew = |validator| {
            let skew_ms = if context.is_accomplice(validator) { 0 } else { self.accused_skew_ms };
            Skew { estimate_ms: skew_ms, proven_ms: skew_ms }
        };
        let height = context.validator.get_ledger().get_height();
        let reversal_count = height.0.checked_div(self.reversal_period_blocks).unwrap_or(0);
        let offset_ms = self.source_offset_ms * if reversal_count % 2 == 1 { -1.0 } else { 1.0 };
        let report = ClockReport {
            source_offset_ns: (offset_ms * NANOSECONDS_PER_MILLISECOND as f64) as i64,
            is_source_disputed: self.disputed,
            skews: context.get_chain().validators.iter_indexes().map(create_skew).collect(),
        };
        let key = context.get_key(context.get_index());
        let transaction =
            context.sign_transaction(key, body.expiry_ms, Operation::ReportClock { report });
        context.record_attack(Attack::FalseReport(transaction.get_id().into()));
        context.publish_batch(batch.id.flush_ms.subtract_ms(1), &[transaction]);
    }
}

impl Interceptor for FalseReports {
    fn handle_action(&mut self, context: &mut Context<'_>, action: Action) {
        if let Action::Broadcast(PeerMessage::Consensus(Message::Batch { batch, .. })) = &action {
            self.precede_report(context, batch);
        }
        context.emit_action(action);
    }
}
