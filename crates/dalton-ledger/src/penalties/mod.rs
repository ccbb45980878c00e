//! The validators' bonds, clock reports and penalties.
//!
//! A penalty deducts from the bond and excludes the validator from leadership. It never changes
//! voting or median weight: removing an honest validator with a broken clock would hand the median
//! to the Byzantine validators.

mod accusations;
mod evidence;
mod rejoins;
mod reports;
mod skew_limit;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    BlockInput, ChainContext, Genesis, Height, MAX_FLUSH_LEAD_MS, Offence, Penalty, RulesVersion,
    Standing, StandingState, Timestamp, ValidatorIndex, ValidatorSet,
};

pub(crate) use self::accusations::AccusationHistory;
pub use self::evidence::EVIDENCE_WINDOW_BLOCKS;
use self::evidence::{FutureVotes, Silence};
use self::rejoins::RejoinLimit;
use self::reports::StoredReport;
pub(crate) use self::skew_limit::DriftStarts;

/// How long a penalty lasts, in block time.
pub const PENALTY_DURATION_MS: u64 = 600_000;
/// A penalty deducts the initial bond divided by this, rounded up.
const DEDUCTION_DIVISOR: u64 = 10;
/// The least value of the [`skew_limit`]. Two honest clocks differ by at most 90 ms while
/// their sources are within 20 ms of the reference, because each is within 25 ms of its source.
const MAX_SKEW_MS: u16 = 100;
/// A longer distance between block times is a commit gap, in which clocks drift uncorrected.
const MAX_BLOCK_GAP_MS: u64 = 10_000;
/// Clock penalties are suspended for the gap's length divided by this: clocks part at up to
/// 0.1 ms per second, and converge at 1 ms per second.
const SUSPENSION_DIVISOR: u64 = 10;

/// Cloning it copies only pointers. Snapshots cover its encoding.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Penalties {
    /// By validator index. A vacant index has a record without a bond.
    records: Vec<Arc<Record>>,
    /// The sum of all deductions. No operation spends it.
    forfeited_cents: u64,
    /// No clock penalty is imposed before this block time.
    suspension_end_ms: Timestamp,
    /// From oldest to newest block.
    future_votes: VecDeque<FutureVotes>,
    /// `None` under rules version 1. In [`crate::sections::Version3Sections`].
    #[borsh(skip)]
    pub drift_starts: Option<DriftStarts>,
    /// In [`crate::sections::Version5Sections`].
    #[borsh(skip)]
    pub accusations: BTreeMap<ValidatorIndex, AccusationHistory>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Record {
    bond_cents: u64,
    deduction_cents: u64,
    penalty_count: u64,
    last_penalty: Option<Arc<Penalty>>,
    report: Option<StoredReport>,
    silence: Silence,
    /// After evidence with an invalid signature, none is verified before this block time.
    next_evidence_ms: Timestamp,
    rejoin_limit: RejoinLimit,
    /// Whether it was added after genesis and has sent no `Rejoin` yet, so that it cannot vote.
    is_unstarted: bool,
    /// A batch that was sealed earlier may be from the previous holder of the index.
    min_flush_ms: Timestamp,
}

impl Record {
    fn new(bond_cents: u64, start_ms: Timestamp) -> Self {
        Self {
            bond_cents,
            deduction_cents: bond_cents.div_ceil(DEDUCTION_DIVISOR),
            penalty_count: 0,
            last_penalty: None,
            report: None,
            silence: Silence::starting_at(start_ms),
            next_evidence_ms: Timestamp(0),
            rejoin_limit: RejoinLimit::default(),
            is_unstarted: false,
            min_flush_ms: Timestamp(0),
        }
    }
}

/// The block that is executing.
#[derive(Clone, Copy)]
pub(crate) struct BlockPosition {
    pub height: Height,
    pub time_ms: Timestamp,
}

impl Penalties {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let records = genesis
            .validators
            .iter()
            .map(|validator| Record::new(validator.bond_cents, genesis.time_ms));
        Self {
            records: records.map(Arc::new).collect(),
            forfeited_cents: 0,
            suspension_end_ms: Timestamp(0),
            future_votes: VecDeque::new(),
            drift_starts: None,
            accusations: BTreeMap::new(),
        }
    }

    /// Returns what is left of the bond of `validator`, which must be in the set, and empties it.
    pub fn take_bond(&mut self, validator: ValidatorIndex) -> u64 {
        std::mem::take(&mut self.edit_record(validator).bond_cents)
    }

    /// Forgets everything about the indexes that change hands. `bonds_cents` has one element per
    /// added validator, in index order. The bonds of removed validators must have been taken.
    pub fn change_validators(
        &mut self,
        previous: &ValidatorSet,
        next: &ValidatorSet,
        bonds_cents: &[u64],
        time_ms: Timestamp,
    ) {
        let mut bonds_cents = bonds_cents.iter();
        self.records.resize(next.get_count(), Arc::new(Record::new(0, time_ms)));
        for index in previous.iter_changed_indexes(next) {
            let bond_cents = next.get_entry(index).and_then(|_| bonds_cents.next().copied());
            self.records[index.to_usize()] = Arc::new(Record {
                min_flush_ms: time_ms.add_ms(MAX_FLUSH_LEAD_MS),
                is_unstarted: true,
                ..Record::new(bond_cents.unwrap_or(0), time_ms)
            });
            self.forget_reports_about(index);
            self.accusations.remove(&index);
        }
        // Commit votes of the previous set cannot be verified any more.
        self.future_votes.clear();
    }

    pub fn get_validator_count(&self) -> usize {
        self.records.len()
    }

    /// Returns the part of the supply that is held here, not in accounts.
    pub fn sum_held_cents(&self) -> u128 {
        let bonds = self.records.iter().map(|record| record.bond_cents);
        bonds.chain([self.forfeited_cents]).map(u128::from).sum()
    }

    pub fn get_forfeited_cents(&self) -> u64 {
        self.forfeited_cents
    }

    pub fn is_penalized(&self, validator: ValidatorIndex, time_ms: Timestamp) -> bool {
        self.get_last_penalty(validator).is_some_and(|penalty| time_ms < penalty.end_ms)
    }

    pub fn is_batch_equivocator(&self, validator: ValidatorIndex, time_ms: Timestamp) -> bool {
        self.get_last_penalty(validator).is_some_and(|penalty| {
            time_ms < penalty.end_ms
                && matches!(penalty.offence, Offence::ConflictingBatches { .. })
        })
    }

    pub fn list_standings(&self, validators: &ValidatorSet, time_ms: Timestamp) -> Vec<Standing> {
        let get_standing = |(validator, record): (ValidatorIndex, &Arc<Record>)| Standing {
            state: if self.is_penalized(validator, time_ms) {
                StandingState::Penalized
            } else if self.is_suspected(validators, validator, time_ms) {
                StandingState::Suspected
            } else {
                StandingState::Normal
            },
            bond_cents: record.bond_cents,
            penalty_count: record.penalty_count,
            last_penalty: record.last_penalty.clone(),
        };
        validators.iter_indexes().zip(&self.records).map(get_standing).collect()
    }

    /// Applies what follows from the block's time, time votes and batches, before its transactions.
    pub fn begin_block(
        &mut self,
        context: &ChainContext,
        parent_time_ms: Timestamp,
        input: &BlockInput<'_>,
    ) {
        let block = BlockPosition { height: input.height, time_ms: input.time_ms };
        let gap_ms = block.time_ms.get_ms_since(parent_time_ms);
        // The distance from the genesis time is not a gap, because no clock ran before the start.
        if block.height == Height(1) {
            for record in &mut self.records {
                Arc::make_mut(record).silence = Silence::starting_at(block.time_ms);
            }
        } else if gap_ms > MAX_BLOCK_GAP_MS {
            let end_ms = block.time_ms.add_ms(gap_ms / SUSPENSION_DIVISOR);
            self.suspension_end_ms = self.suspension_end_ms.max(end_ms);
        }
        if input.rules_version >= RulesVersion::V2 {
            self.advance_drift_starts(context, block);
        }
        if input.rules_version >= RulesVersion::V4 {
            self.update_accusations(&context.validators, parent_time_ms, block);
        }
        if let Some(recovery) = input.recovery.filter(|_| input.rules_version >= RulesVersion::V5) {
            self.end_rejoin_backoffs(recovery);
        }
        self.record_future_votes(input.time_votes, block);
        for batch in input.batches.iter().filter(|batch| batch.transactions.is_none()) {
            let record = self.records.get(batch.id.owner.to_usize());
            if record.is_some_and(|record| batch.id.flush_ms >= record.min_flush_ms) {
                self.impose_penalty(
                    batch.id.owner,
                    Offence::InvalidBatch { batch: batch.id },
                    block,
                );
            }
        }
    }

    /// Returns what `state_changes_hash` covers. The rest follows from that and the headers.
    pub fn list_changes(&self, parent: &Self) -> impl BorshSerialize + use<> {
        let changed = (0_u16..).zip(&self.records).filter(|(index, record)| {
            parent
                .records
                .get(usize::from(*index))
                .is_none_or(|parent| !Arc::ptr_eq(record, parent))
        });
        changed.map(|(index, record)| (index, Arc::clone(record))).collect::<Vec<_>>()
    }

    fn get_last_penalty(&self, validator: ValidatorIndex) -> Option<&Penalty> {
        self.records.get(validator.to_usize())?.last_penalty.as_deref()
    }

    /// `validator` must be in the set.
    fn edit_record(&mut self, validator: ValidatorIndex) -> &mut Record {
        Arc::make_mut(&mut self.records[validator.to_usize()])
    }

    /// Does nothing during an earlier penalty, which limits what a broken clock can cost.
    /// Conflicting batches are the exception, or a lesser offence would keep them accepted.
    fn impose_penalty(
        &mut self,
        validator: ValidatorIndex,
        offence: Offence,
        block: BlockPosition,
    ) {
        let is_covered = self.is_penalized(validator, block.time_ms)
            && !matches!(offence, Offence::ConflictingBatches { .. });
        if validator.to_usize() >= self.records.len() || is_covered {
            return;
        }
        let record = self.edit_record(validator);
        let deduction_cents = record.deduction_cents.min(record.bond_cents);
        let end_ms = block.time_ms.add_ms(PENALTY_DURATION_MS);
        record.bond_cents -= deduction_cents;
        record.penalty_count = record.penalty_count.saturating_add(1);
        record.last_penalty =
            Some(Arc::new(Penalty { height: block.height, end_ms, deduction_cents, offence }));
        self.forfeited_cents += deduction_cents;
    }
}
