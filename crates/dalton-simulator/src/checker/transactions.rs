//! `durability` and `at_most_once` of transactions, and the figures on load and latency.

use std::collections::BTreeMap;
use std::ops::Range;

use dalton_types::{BlockEntry, BlockHeader, TransactionResult};
use foldhash::{HashMap, HashSet};

use super::Context;
use crate::history::{
    Outcome, Position, Purpose, ReferenceTime, TransactionKey, TransactionRecord,
};
use crate::report::{Guarantee, Samples, find_mean};
use crate::workload::{INITIAL_BALANCE_CENTS, Workload};

/// The latencies of certified transactions, and the share of the others.
#[derive(Default)]
pub(super) struct Latencies {
    pub certified_ms: Samples,
    uncertified_count: u64,
    total_count: u64,
}

impl Latencies {
    pub fn add_record(&mut self, record: &TransactionRecord) {
        self.total_count += 1;
        match record.outcome {
            Outcome::Certified(_) => {
                self.certified_ms.add_value(record.finished_at.get_ms_since(record.scheduled_at));
            }
            _ => self.uncertified_count += 1,
        }
    }

    pub fn find_uncertified_percent(&self) -> Option<f64> {
        find_mean(100.0 * self.uncertified_count as f64, self.total_count)
    }
}

#[derive(Default)]
pub(super) struct TransactionChecker {
    records: Vec<TransactionRecord>,
    stored_positions: HashMap<TransactionKey, Position>,
    /// Accounts and their final balances in cents.
    balances: Vec<(u32, u64)>,
}

impl TransactionChecker {
    pub(super) fn add_record(&mut self, record: TransactionRecord) {
        self.records.push(record);
    }

    pub(super) fn add_balance(&mut self, account: u32, balance_cents: u64) {
        self.balances.push((account, balance_cents));
    }

    pub(super) fn get_records(&self) -> &[TransactionRecord] {
        &self.records
    }

    pub(super) fn find_position(&self, key: TransactionKey) -> Option<Position> {
        self.stored_positions.get(&key).copied()
    }

    /// Returns the result in the stored chain, even if the client never learned it.
    pub(super) fn find_result(&self, key: TransactionKey) -> Option<TransactionResult> {
        self.stored_positions.get(&key).map(|position| position.result)
    }

    pub(super) fn add_stored_block(
        &mut self,
        context: &mut Context,
        header: &BlockHeader,
        entries: &[BlockEntry],
    ) {
        let BlockHeader { height, time_ms, .. } = *header;
        for (index, &BlockEntry { id, result }) in (0..).zip(entries) {
            let position = Position { height, index, time_ms, result };
            context.report.cases.add_judged(Guarantee::AtMostOnce);
            let first = *self.stored_positions.entry(id.into()).or_insert(position);
            if first != position {
                let detail = format_args!("transaction {id} is at {first:?} and at {position:?}");
                context.report.add_violation(Guarantee::AtMostOnce, detail);
            }
            // Its sender may have replaced it, because `expired` is a final answer.
            if id.is_expired_at(time_ms) {
                let detail = format_args!("transaction {id} is at {position:?}, after its expiry");
                context.report.add_violation(Guarantee::AtMostOnce, detail);
            }
        }
    }

    /// Checks that each applied transfer had one effect, and each other one none.
    fn check_balances(&self, context: &mut Context) {
        // An unanswered transfer can commit between the reads of the chain and of a balance.
        let is_judged = self.records.iter().all(|record| record.outcome != Outcome::Unanswered);
        for _ in &self.balances {
            context.report.cases.add_case(Guarantee::AtMostOnce, is_judged);
        }
        if self.balances.is_empty() || !is_judged {
            return;
        }
        let unapplied: HashSet<_> = (self.records.iter())
            .filter(|record| self.find_result(record.key) != Some(TransactionResult::Applied))
            .map(|record| (record.scheduled_at.0, record.client))
            .collect();
        let mut expected_cents = vec![INITIAL_BALANCE_CENTS; self.balances.len()];
        let mut request_count = 0;
        for request in Workload::new(context.plan.clone(), context.measured.start) {
            request_count += 1;
            if !unapplied.contains(&(request.send_at.0, request.client)) {
                for (cents, &(account, _)) in expected_cents.iter_mut().zip(&self.balances) {
                    *cents = cents.saturating_add_signed(request.get_balance_change_cents(account));
                }
            }
        }
        if request_count != self.records.len() {
            let record_count = self.records.len();
            let message =
                format!("the clients recorded {record_count} of {request_count} requests");
            return context.report.failures.push(message);
        }
        for (&(account, balance_cents), expected) in self.balances.iter().zip(expected_cents) {
            if balance_cents != expected {
                let detail = format_args!(
                    "account {account} holds {balance_cents} cents; its transfers give {expected}"
                );
                context.report.add_violation(Guarantee::AtMostOnce, detail);
            }
        }
    }

    fn iter_scheduled(
        &self,
        period: &Range<ReferenceTime>,
    ) -> impl Iterator<Item = &TransactionRecord> {
        self.records.iter().filter(|record| period.contains(&record.scheduled_at))
    }

    fn collect_latencies(&self, period: &Range<ReferenceTime>) -> Latencies {
        let mut latencies = Latencies::default();
        self.iter_scheduled(period).for_each(|record| latencies.add_record(record));
        latencies
    }

    fn find_worst_second_p99_ms(&self, period: &Range<ReferenceTime>) -> Option<f64> {
        let mut seconds: BTreeMap<u64, Latencies> = BTreeMap::new();
        for record in self.iter_scheduled(period) {
            let second = record.scheduled_at.get_ms_since(period.start) as u64 / 1000;
            seconds.entry(second).or_default().add_record(record);
        }
        seconds.values_mut().filter_map(|it| it.certified_ms.find_quantile(0.99)).reduce(f64::max)
    }

    /// Returns the rate at which certificates were verified within `period`, unless it is empty.
    fn find_committed_rate(&self, period: &Range<ReferenceTime>) -> Option<f64> {
        let is_committed = |record: &&TransactionRecord| {
            matches!(record.outcome, Outcome::Certified(_)) && period.contains(&record.finished_at)
        };
        let duration_s = period.end.get_ms_since(period.start) / 1e3;
        (duration_s > 0.0)
            .then(|| self.records.iter().filter(is_committed).count() as f64 / duration_s)
    }

    /// Reports on the segment with the highest rate, and on the last one.
    fn report_segments(&self, context: &mut Context) {
        let Context { plan, measured, report, .. } = context;
        let segments = &plan.scenario.load.segments;
        let get_start = |index: usize| {
            segments
                .get(index)
                .map_or(measured.end, |segment| measured.start.add_seconds(segment.at_s))
        };
        let compare_rates = |&left: &usize, &right: &usize| {
            segments[left].tx_per_s.total_cmp(&segments[right].tx_per_s)
        };
        let Some(peak_index) = (0..segments.len()).max_by(compare_rates) else { return };
        let peak = get_start(peak_index).max(measured.start)..get_start(peak_index + 1);
        let mut latencies = self.collect_latencies(&peak);
        report.peak_uncertified_percent = latencies.find_uncertified_percent();
        report.peak_latency_p50_ms = latencies.certified_ms.find_quantile(0.5);
        report.peak_latency_p99_ms = latencies.certified_ms.find_quantile(0.99);
        // The first certificates in the segment are for the previous segment's transactions.
        let delay_ms = report.peak_latency_p50_ms.unwrap_or(0.0);
        report.peak_committed_tx_per_s =
            self.find_committed_rate(&(peak.start.add_ms(delay_ms)..peak.end));
        let mut latencies = self.collect_latencies(&(get_start(segments.len() - 1)..measured.end));
        report.final_latency_p99_ms = latencies.certified_ms.find_quantile(0.99);
        report.final_uncertified_count = Some(latencies.uncertified_count);
    }

    pub(super) fn finish(&self, context: &mut Context) {
        self.check_balances(context);
        self.report_segments(context);
        let Context { plan, measured, report, .. } = context;
        let (mut offered_count, mut send_lateness_ms) = (0_u64, Samples::default());
        let mut inclusion_ms = Samples::default();
        for record in &self.records {
            let TransactionRecord { key, outcome, scheduled_at, .. } = *record;
            let stored = self.stored_positions.get(&key);
            if measured.contains(&scheduled_at) {
                offered_count += 1;
                send_lateness_ms.add_value(record.sent_at.get_ms_since(scheduled_at));
            }
            let Outcome::Certified(position) = outcome else {
                report.uncertified_count += 1;
                report.refused_count += u64::from(outcome == Outcome::Refused);
                report.expired_count += u64::from(outcome == Outcome::Expired);
                if let Some(stored) = stored.filter(|_| outcome != Outcome::Unanswered) {
                    let detail = format_args!(
                        "the client's final answer for {key} is {outcome:?}, but it is at {stored:?}"
                    );
                    report.add_violation(Guarantee::AtMostOnce, detail);
                }
                continue;
            };
            report.cases.add_judged(Guarantee::Durability);
            if stored != Some(&position) {
                let detail = format_args!(
                    "{key} was certified at {position:?}, but is stored at {stored:?}"
                );
                report.add_violation(Guarantee::Durability, detail);
            }
            if measured.contains(&scheduled_at) {
                inclusion_ms.add_value(
                    ReferenceTime::from_timestamp(position.time_ms).get_ms_since(scheduled_at),
                );
            }
            report.certified_count += 1;
            report.failed_transfer_count +=
                u64::from(record.purpose == Purpose::Transfer && !position.result.is_success());
        }
        report.offered_tx_per_s = offered_count as f64 / plan.scenario.duration_s;
        report.committed_tx_per_s = self.find_committed_rate(measured).unwrap_or(0.0);
        let latencies = self.collect_latencies(measured);
        report.uncertified_percent = latencies.find_uncertified_percent();
        let mut latencies_ms = latencies.certified_ms;
        report.stages.stage_inclusion_ms = inclusion_ms.find_mean();
        report.latency_mean_ms = latencies_ms.find_mean();
        report.latency_p50_ms = latencies_ms.find_quantile(0.5);
        report.latency_p99_ms = latencies_ms.find_quantile(0.99);
        report.latency_p999_ms = latencies_ms.find_quantile(0.999);
        report.worst_second_latency_p99_ms = self.find_worst_second_p99_ms(measured);
        report.latency_max_ms = latencies_ms.find_quantile(1.0);
        report.send_lateness_p99_ms = send_lateness_ms.find_quantile(0.99);
    }
}
