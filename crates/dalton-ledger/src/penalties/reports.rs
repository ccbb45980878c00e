//! Clock reports, and what follows from them: the anchor, suspicion and skew penalties.

use std::cmp::Reverse;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    Anchor, CLOCK_REPORT_INTERVAL_MS, ClockReport, NANOSECONDS_PER_MILLISECOND, Offence,
    RulesVersion, Skew, SkewWitness, Timestamp, TransactionResult, ValidatorIndex, ValidatorSet,
};

use super::{BlockPosition, MAX_SKEW_MS, Penalties};

const REPORT_LIFETIME_MS: u64 = 10_000;
/// Bounds the cost of reports, and keeps a burst of delayed ones from completing a streak.
const MIN_REPORT_SPACING_MS: u64 = CLOCK_REPORT_INTERVAL_MS / 2;
/// How long validators apply an anchor after its block. They cannot see its effect without commits.
const ANCHOR_LIFETIME_MS: u64 = 3000;
/// How far from its source a capped validator can follow the anchor: the cap of 25 ms, less the
/// uncertainty of a calibrated interval.
const ANCHOR_REACH_NS: i64 = 15 * NANOSECONDS_PER_MILLISECOND;
/// Half of the range of accurate sources. It bounds the effect of one wrong, undisputed source.
const MAX_CENTERING_NS: i64 = 20 * NANOSECONDS_PER_MILLISECOND;
const SUSPICION_THRESHOLD_MS: i16 = 25;
/// The number of consecutive reports in which a reporter must prove a skew.
pub(super) const MIN_STREAK: u8 = 3;
/// Every unexpired attestation covers the time from 55 s to 15 s before the block. A streak of this
/// length has a report whose measurements are all from that time.
const MIN_ATTESTED_STREAK: u8 = 9;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct StoredReport {
    /// The time of the report's block.
    time_ms: Timestamp,
    source_offset_ns: i64,
    is_source_disputed: bool,
    /// By validator index.
    entries: Vec<Entry>,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Entry {
    pub skew: Skew,
    /// The number of consecutive reports, up to this one, that prove the skew over the limit.
    pub streak: u8,
}

impl Penalties {
    /// `reporter` must be in the set.
    pub fn execute_report(
        &mut self,
        validators: &ValidatorSet,
        reporter: ValidatorIndex,
        report: &ClockReport,
        block: BlockPosition,
    ) -> TransactionResult {
        if report.skews.len() != validators.get_count() {
            return TransactionResult::InvalidReport;
        }
        let previous = self.find_report(reporter, block.time_ms);
        if previous.is_some_and(|last| block.time_ms < last.time_ms.add_ms(MIN_REPORT_SPACING_MS)) {
            return TransactionResult::LimitExceeded;
        }
        let is_suspended = block.time_ms < self.suspension_end_ms;
        let create_entry = |(index, &skew): (usize, &Skew)| {
            let last = previous.and_then(|last| last.entries.get(index));
            let is_proven = skew.proven_ms.unsigned_abs() > MAX_SKEW_MS && !is_suspended;
            let streak = last.map_or(0, |entry| entry.streak).saturating_add(1);
            Entry { skew, streak: if is_proven { streak } else { 0 } }
        };
        let entries: Vec<Entry> = report.skews.iter().enumerate().map(create_entry).collect();
        let accused: Vec<ValidatorIndex> = validators
            .iter_indexes()
            .filter(|&validator| entries[validator.to_usize()].streak >= MIN_STREAK)
            .filter(|&validator| !self.is_penalized(validator, block.time_ms))
            .collect();

        let record = self.edit_record(reporter);
        let &ClockReport { source_offset_ns, is_source_disputed, .. } = report;
        record.report = Some(StoredReport {
            time_ms: block.time_ms,
            source_offset_ns,
            is_source_disputed,
            entries,
        });
        record.silence.record_report(block);
        for validator in accused {
            self.check_witnesses(validators, validator, block);
        }
        TransactionResult::Applied
    }

    /// Returns the weighted median of the unexpired reports, if they form a quorum.
    ///
    /// A validator with an undisputed source may be capped to it, and so unable to follow. If such
    /// sources hold more than `f` stake, the anchor is kept among them. Either way it lies between
    /// two honest reports.
    pub fn find_anchor(
        &self,
        validators: &ValidatorSet,
        time_ms: Timestamp,
        rules_version: RulesVersion,
    ) -> Option<Anchor> {
        let reports: Vec<_> = self.iter_reports(time_ms).collect();
        let stake = validators.sum_stake(reports.iter().map(|&(reporter, _)| reporter));
        if stake < validators.get_quorum_stake() {
            return None;
        }
        let get_offset =
            |&(reporter, report): &(_, &StoredReport)| (reporter, report.source_offset_ns);
        let mut offset_ns = validators.find_weighted_median(reports.iter().map(get_offset))?;
        let undisputed =
            reports.iter().filter(|(_, report)| !report.is_source_disputed).map(get_offset);
        let descending =
            undisputed.clone().map(|(reporter, offset_ns)| (reporter, Reverse(offset_ns)));
        let witness_stake = validators.get_witness_stake();
        if let Some(first_ns) = validators.find_weighted_quantile(undisputed, witness_stake)
            && let Some(Reverse(second_ns)) =
                validators.find_weighted_quantile(descending, witness_stake)
        {
            offset_ns = offset_ns.clamp(first_ns.min(second_ns), first_ns.max(second_ns));
            if rules_version >= RulesVersion::V2 && first_ns < second_ns {
                offset_ns = center_anchor(offset_ns, first_ns, second_ns);
            }
        }
        Some(Anchor { offset_ns, expiry_ms: time_ms.add_ms(ANCHOR_LIFETIME_MS) })
    }

    pub(super) fn forget_reports_about(&mut self, subject: ValidatorIndex) {
        let reports =
            self.records.iter_mut().filter_map(|record| Arc::make_mut(record).report.as_mut());
        for entry in reports.filter_map(|report| report.entries.get_mut(subject.to_usize())) {
            *entry = Entry::default();
        }
    }

    pub(super) fn is_suspected(
        &self,
        validators: &ValidatorSet,
        subject: ValidatorIndex,
        time_ms: Timestamp,
    ) -> bool {
        [-1, 1].into_iter().any(|sign| {
            let reporters = self.iter_entries(subject, time_ms).filter_map(|(reporter, entry)| {
                let skew_ms = entry.skew.estimate_ms.saturating_mul(sign);
                (skew_ms > SUSPICION_THRESHOLD_MS).then_some(reporter)
            });
            validators.sum_stake(reporters) >= validators.get_majority_stake()
        })
    }

    /// A majority includes an honest witness, whose proof no network delay can have caused. The
    /// witnesses need not agree on the direction, or an equivocating Byzantine validator would
    /// escape.
    ///
    /// Drift is no excuse between two clocks that attest accuracy, so the skew limit does not apply.
    fn check_witnesses(
        &mut self,
        validators: &ValidatorSet,
        subject: ValidatorIndex,
        block: BlockPosition,
    ) {
        let limit_ms = self.get_skew_limit_ms(block.time_ms);
        let is_witness = |&(reporter, entry): &(ValidatorIndex, &Entry)| {
            let exceeds_limit = u64::from(entry.skew.proven_ms.unsigned_abs()) > limit_ms;
            let are_attested = [subject, reporter]
                .iter()
                .all(|&index| self.attests_accuracy(index, block.time_ms));
            (exceeds_limit && entry.streak >= MIN_STREAK)
                || (are_attested && entry.streak >= MIN_ATTESTED_STREAK)
        };
        let witnesses: Vec<SkewWitness> = self
            .iter_entries(subject, block.time_ms)
            .filter(is_witness)
            .map(|(reporter, entry)| SkewWitness { reporter, proven_ms: entry.skew.proven_ms })
            .collect();
        let stake = validators.sum_stake(witnesses.iter().map(|witness| witness.reporter));
        if stake >= validators.get_majority_stake() {
            self.impose_penalty(subject, Offence::ClockSkew { witnesses }, block);
        }
    }

    pub(super) fn attests_accuracy(&self, validator: ValidatorIndex, time_ms: Timestamp) -> bool {
        let report = self.find_report(validator, time_ms);
        let own_entry = report.and_then(|report| report.entries.get(validator.to_usize()));
        own_entry.is_some_and(|entry| entry.skew == Skew::ACCURACY_ATTESTATION)
    }

    /// Returns the reporter's last report, unless it has expired.
    fn find_report(&self, reporter: ValidatorIndex, time_ms: Timestamp) -> Option<&StoredReport> {
        let report = self.records.get(reporter.to_usize())?.report.as_ref();
        report.filter(|report| time_ms < report.time_ms.add_ms(REPORT_LIFETIME_MS))
    }

    fn iter_reports(
        &self,
        time_ms: Timestamp,
    ) -> impl Iterator<Item = (ValidatorIndex, &StoredReport)> {
        let reporters = (0..self.records.len() as u16).map(ValidatorIndex);
        reporters.filter_map(move |reporter| Some((reporter, self.find_report(reporter, time_ms)?)))
    }

    /// Returns what each unexpired report says about `subject`.
    pub(super) fn iter_entries(
        &self,
        subject: ValidatorIndex,
        time_ms: Timestamp,
    ) -> impl Iterator<Item = (ValidatorIndex, &Entry)> {
        self.iter_reports(time_ms).filter_map(move |(reporter, report)| {
            Some((reporter, report.entries.get(subject.to_usize())?))
        })
    }
}

/// Moves `offset_ns` toward the midpoint of `lower_ns..=upper_ns`, until it is within
/// [`ANCHOR_REACH_NS`] of both ends. Byzantine reports can put the median at one end of the honest
/// sources, where the validators at the other end could not follow it.
fn center_anchor(offset_ns: i64, lower_ns: i64, upper_ns: i64) -> i64 {
    let midpoint_ns = lower_ns.midpoint(upper_ns);
    let min_ns = upper_ns.saturating_sub(ANCHOR_REACH_NS).min(midpoint_ns);
    let max_ns = lower_ns.saturating_add(ANCHOR_REACH_NS).max(midpoint_ns);
    let shift_ns = offset_ns.clamp(min_ns, max_ns).saturating_sub(offset_ns);
    offset_ns + shift_ns.clamp(-MAX_CENTERING_NS, MAX_CENTERING_NS)
}
