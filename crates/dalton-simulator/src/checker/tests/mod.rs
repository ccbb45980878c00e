//! Shows that a correct history passes, that each check can fail, and that it does so only under
//! its assumptions.

use std::sync::Arc;

use dalton_types::testing::{GENESIS_TIME_MS, TestChain};
use dalton_types::{
    BatchId, BlockEntry, BlockHeader, CorrectedTime, Digest, Height, SourceTime, TimeReading,
    Timestamp, TransactionId, TransactionResult, ValidatorIndex, ValidatorMask, View,
};

use super::Checker;
use crate::faults::{FaultEvent, LinkFault, SimulatedFault};
use crate::history::{
    CommitObservation, Observation, Outcome, Position, Purpose, ReferenceTime, TransactionRecord,
};
use crate::plan::Plan;
use crate::report::{Guarantee, Report, Resources};
use crate::scenario::{Direction, Scenario};

/// The cutoff's close, at 4,500 ms, is a regular one too.
const SCENARIO: &str = "duration_s = 30\n[[auctions]]\ncutoff_s = 4.525";
const OPERATIONS_TABLE: &str = "\n[operations]\ntx_per_s = 1\nupdate_interval_s = 1000";
const CUTOFF_MS: u64 = 4525;
const INTERVAL_MS: u64 = 150;
const COMMIT_LAG_MS: u64 = 100;
const BYZANTINE_VALIDATOR: ValidatorIndex = ValidatorIndex(3);

/// Converts milliseconds since the start of the measured period, which is the genesis time.
fn get_time(offset_ms: u64) -> ReferenceTime {
    ReferenceTime::from_timestamp(GENESIS_TIME_MS.add_ms(offset_ms))
}

fn create_mask(indexes: &[u16]) -> ValidatorMask {
    indexes.iter().copied().map(ValidatorIndex).collect()
}

/// Returns the numbers of judged and skipped cases.
fn get_cases(report: &Report, guarantee: Guarantee) -> (u64, u64) {
    let count = report.cases.get_count(guarantee);
    (count.judged, count.skipped)
}

#[derive(Clone)]
enum Record {
    Observation(ValidatorIndex, Observation),
    Fault(FaultEvent),
}

/// The history of three honest validators and one Byzantine validator. All times are offsets in
/// milliseconds.
struct History {
    scenario: String,
    records: Vec<(u64, Record)>,
    transactions: Vec<TransactionRecord>,
    stored_blocks: Vec<(BlockHeader, Vec<BlockEntry>)>,
    last_header: BlockHeader,
}

/// How a block departs from a correct one.
#[derive(Default)]
struct Deviation {
    time_shift_ms: i64,
    /// Added to the timestamps of validators 0 to 2.
    lateness_ms: [u64; 3],
    /// How far the honest corrected clocks are behind the reference.
    clock_error_ms: u64,
}

impl History {
    /// Returns a correct history up to the close at 3,000 ms.
    fn new() -> Self {
        let mut history = Self {
            scenario: SCENARIO.to_owned(),
            records: Vec::new(),
            transactions: Vec::new(),
            stored_blocks: Vec::new(),
            last_header: TestChain::new(&[1], 0).context.genesis_header.clone(),
        };
        (0..4).for_each(|validator| history.observe(0, validator, Observation::Started));
        history.commit_until(150);
        let announcement = Purpose::Announcement { auction: 0 };
        history.certify(announcement, 0, TransactionResult::Applied);
        history.commit_until(3000);
        history.certify(Purpose::Transfer, 2900, TransactionResult::Applied);
        history
    }

    fn observe(&mut self, at_ms: u64, validator: u16, observation: Observation) {
        self.records.push((at_ms, Record::Observation(ValidatorIndex(validator), observation)));
    }

    fn inject(&mut self, at_ms: u64, event: FaultEvent) {
        self.records.push((at_ms, Record::Fault(event)));
    }

    fn observe_source_error(&mut self, at_ms: u64, error_ms: u64) {
        let (read_at, source) = (get_time(at_ms), SourceTime(get_time(at_ms + error_ms).0));
        let corrected = Some(CorrectedTime(source.0));
        self.observe(at_ms, 0, Observation::ClockSample { read_at, source, corrected });
    }

    fn get_last_time_ms(&self) -> u64 {
        self.last_header.time_ms.get_ms_since(GENESIS_TIME_MS)
    }

    fn commit_until(&mut self, last_close_ms: u64) {
        for index in self.get_last_time_ms() / INTERVAL_MS + 1..=last_close_ms / INTERVAL_MS {
            self.commit_block(index * INTERVAL_MS, Deviation::default());
        }
    }

    fn commit_block(&mut self, close_offset_ms: u64, deviation: Deviation) {
        let close_ms = GENESIS_TIME_MS.add_ms(close_offset_ms);
        let parent = &self.last_header;
        let previous_close_ms = parent.time_ms;
        let header = BlockHeader {
            height: parent.height.add_blocks(1),
            parent_hash: parent.get_hash(),
            time_ms: Timestamp(close_ms.0.strict_add_signed(deviation.time_shift_ms)),
            ..parent.clone()
        };
        let batch = BatchId {
            owner: BYZANTINE_VALIDATOR,
            flush_ms: close_ms,
            size_bytes: 1,
            digest: Digest::ZERO,
        };
        let clock_ms = close_ms.subtract_ms(10);
        self.observe(close_offset_ms - 10, 0, Observation::BatchArrival { id: batch, clock_ms });
        let mut commit = CommitObservation {
            height: header.height,
            header_hash: header.get_hash(),
            time_ms: header.time_ms,
            readings: Vec::new(),
            cutoff_close_ms: None,
            batches: vec![batch],
        };
        for (validator, lateness_ms) in (0..).zip(deviation.lateness_ms) {
            let reading = TimeReading {
                validator: ValidatorIndex(validator),
                previous_close_ms,
                close_ms,
                timestamp_ms: close_ms.add_ms(lateness_ms),
            };
            commit.readings.push(reading);
            let at_ms = close_offset_ms + lateness_ms + deviation.clock_error_ms;
            self.observe(
                at_ms,
                validator,
                Observation::TimeVote { reading, read_at: get_time(at_ms) },
            );
        }
        for validator in 0..3 {
            let observation = Observation::Commit(commit.clone());
            self.observe(close_offset_ms + COMMIT_LAG_MS, validator, observation);
        }
        self.stored_blocks.push((header.clone(), Vec::new()));
        self.last_header = header;
    }

    /// Adds a transaction to the last block, and returns its index among the transactions.
    fn certify(&mut self, purpose: Purpose, sent_ms: u64, result: TransactionResult) -> usize {
        let finished_at = get_time(self.get_last_time_ms() + COMMIT_LAG_MS);
        let body_hash = Digest::hash_value(&self.transactions.len());
        let id = TransactionId::new(GENESIS_TIME_MS.add_ms(sent_ms + 1000), body_hash);
        let (header, entries) = self.stored_blocks.last_mut().unwrap();
        let index = entries.len() as u32;
        let position = Position { height: header.height, index, time_ms: header.time_ms, result };
        entries.push(BlockEntry { id, result });
        self.transactions.push(TransactionRecord {
            key: id.into(),
            purpose,
            client: 0,
            scheduled_at: get_time(sent_ms),
            sent_at: get_time(sent_ms),
            finished_at,
            outcome: Outcome::Certified(position),
        });
        self.transactions.len() - 1
    }

    /// Adds a probe bid that validator 0 accepts at once.
    fn add_probe(&mut self, lead_ms: i32, result: TransactionResult) {
        let sent_ms = CUTOFF_MS.strict_add_signed(-i64::from(lead_ms));
        let index = self.certify(Purpose::ProbeBid { auction: 0, lead_ms }, sent_ms, result);
        self.observe(sent_ms, 0, Observation::BidAccepted(self.transactions[index].key));
    }

    fn get_last_commit(&mut self) -> &mut CommitObservation {
        let mut commits = self.records.iter_mut().filter_map(|(_, record)| match record {
            Record::Observation(_, Observation::Commit(commit)) => Some(commit),
            _ => None,
        });
        commits.next_back().unwrap()
    }

    fn create_report(&self) -> Report {
        let mut plan = Plan::new(Scenario::parse(&self.scenario).unwrap()).unwrap();
        plan.byzantine = BYZANTINE_VALIDATOR.into();
        let mut checker = Checker::new(Arc::new(plan), get_time(0), GENESIS_TIME_MS);
        let mut records = self.records.clone();
        records.sort_by_key(|(at_ms, _)| *at_ms);
        for (at_ms, record) in &records {
            match record {
                Record::Observation(validator, observation) => {
                    checker.add_observation(get_time(*at_ms), *validator, observation);
                }
                Record::Fault(event) => checker.add_fault(get_time(*at_ms), *event),
            }
        }
        self.transactions.iter().for_each(|&record| checker.add_transaction(record));
        for (header, entries) in &self.stored_blocks {
            checker.add_stored_block(header, entries);
        }
        checker.finish(get_time(records.last().unwrap().0), Resources::default())
    }

    #[track_caller]
    fn assert_violations(&self, expected: &[Guarantee]) -> Report {
        let report = self.create_report();
        let mut found: Vec<_> = report.violations.iter().map(|entry| entry.guarantee).collect();
        found.sort();
        found.dedup();
        assert_eq!(found, expected, "{report}");
        assert!(found.iter().all(|&guarantee| get_cases(&report, guarantee).0 > 0), "{report}");
        assert_eq!(report.is_success(), expected.is_empty());
        report
    }
}

mod inclusion;
mod latency;
mod safety;
mod sealing;
mod timing;
