//! Every block that a leader can assemble from the honest statements and those of the liar.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Mutex};

use dalton_closes::WindowPolicy;
use dalton_closes::block_rule::can_follow_parent;
use dalton_types::testing::{GENESIS_TIME_MS, TestChain};
use dalton_types::*;

use crate::Defect;
use crate::validators::{CLOSE_COUNT, HONEST_COUNT, Reading, State, Statements};

const INTERVAL_MS: u64 = 150;
const LIAR: ValidatorIndex = ValidatorIndex(HONEST_COUNT as u16);
const LATENESS_MS: u64 = 80;
/// Its close is the last of the model.
const CUTOFF_MS: Timestamp = get_close_ms(CLOSE_COUNT - 1).add_ms(CUTOFF_GUARD_MS);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Block {
    pub is_time_honest: bool,
    /// Whether most honest validators have a reading under 25 ms from its time.
    pub is_accurate: bool,
    /// Whether it holds an honest vote for another close than the first.
    pub has_later_vote: bool,
    /// Whether it is valid only with the pin of an honest validator.
    pub is_pinned: bool,
}

pub struct Blocks {
    context: Arc<ChainContext>,
    defect: Option<Defect>,
    valid_blocks: Mutex<HashMap<Statements, BTreeSet<Block>>>,
}

const fn get_close_ms(close: usize) -> Timestamp {
    GENESIS_TIME_MS.add_ms((close as u64 + 1) * INTERVAL_MS)
}

/// The liar's window is as wide as possible.
fn create_liar_reading(close_ms: Timestamp, timestamp_ms: Timestamp) -> TimeReading {
    TimeReading { validator: LIAR, previous_close_ms: Timestamp(0), close_ms, timestamp_ms }
}

fn create_skip(validator: ValidatorIndex, first_close: usize, last_close: usize) -> Skip {
    let closes =
        SkippedCloses { first_ms: get_close_ms(first_close), last_ms: get_close_ms(last_close) };
    Skip { validator, closes, signature: Signature::ZERO }
}

fn list_honest_skips(statements: &Statements) -> Vec<Skip> {
    let list_own = |(validator, own): (u16, [bool; CLOSE_COUNT])| {
        let closes = (0..CLOSE_COUNT).filter(move |&close| own[close]);
        closes.map(move |close| create_skip(ValidatorIndex(validator), close, close))
    };
    (0..).zip(statements.skips).flat_map(list_own).collect()
}

impl Blocks {
    pub fn new(defect: Option<Defect>) -> Self {
        let context = TestChain::new(&[1; HONEST_COUNT + 1], 1).context;
        assert_eq!(context.parameters.block_interval_ms, INTERVAL_MS);
        Self { context, defect, valid_blocks: Mutex::default() }
    }

    pub fn has_valid_block(&self, state: &State, is_match: impl Fn(&Block) -> bool) -> bool {
        let mut valid_blocks = self.valid_blocks.lock().unwrap();
        let entry = valid_blocks.entry(state.statements);
        entry
            .or_insert_with_key(|statements| self.list_valid_blocks(statements))
            .iter()
            .any(is_match)
    }

    pub fn can_honest_leader_propose(&self, state: &State) -> bool {
        let relayed = (0..CLOSE_COUNT).filter(|&close| state.relayed[close]).map(get_close_ms);
        let relayed = relayed.map(|close_ms| create_liar_reading(close_ms, close_ms)).collect();
        let skips = list_honest_skips(&state.statements);
        (self.list_quorums(&state.statements, relayed).iter())
            .any(|quorum| self.is_valid(quorum, &skips, &[]))
    }

    fn list_readings(&self, statements: &Statements, index: usize) -> Vec<TimeReading> {
        let (mut policy, mut due_close, mut readings) = (WindowPolicy::default(), 0, Vec::new());
        for (close, reading) in statements.readings[index].into_iter().enumerate() {
            let close_ms = get_close_ms(close);
            let timestamp_ms = match reading {
                Reading::Punctual => close_ms,
                Reading::Late => close_ms.add_ms(LATENESS_MS),
                Reading::Absent => continue,
            };
            let start_ms = policy.record_reading(get_close_ms(due_close), close_ms, timestamp_ms);
            due_close = close + 1;
            let is_skipped =
                |close: usize| statements.skips.iter().filter(|own| own[close]).count() > 1;
            let previous_close_ms = match self.defect {
                Some(Defect::WindowsAreIgnored) => close_ms.subtract_ms(1),
                Some(Defect::WindowWidensWithSkips) if close > 1 && (0..close).all(is_skipped) => {
                    close_ms.subtract_ms(1)
                }
                Some(Defect::WindowNeverWidens) => timestamp_ms.subtract_ms(CUTOFF_GUARD_MS),
                _ => start_ms,
            };
            let validator = ValidatorIndex(index as u16);
            readings.push(TimeReading { validator, previous_close_ms, close_ms, timestamp_ms });
        }
        readings
    }

    fn list_quorums(
        &self,
        statements: &Statements,
        liar_readings: Vec<TimeReading>,
    ) -> Vec<TimeVoteSet> {
        let honest = (0..HONEST_COUNT).map(|index| self.list_readings(statements, index));
        let mut sets = vec![TimeVoteSet::default()];
        for readings in honest.chain([liar_readings]) {
            for set_index in 0..sets.len() {
                for &reading in &readings {
                    let mut set = sets[set_index].clone();
                    set.votes.push(PackedTimeVote {
                        reading,
                        bitmap: Vec::new(),
                        signature: Signature::ZERO,
                    });
                    sets.push(set);
                }
            }
        }
        let min_count = HONEST_COUNT - usize::from(self.defect == Some(Defect::QuorumIsOneShort));
        sets.retain(|set| set.votes.len() >= min_count);
        sets
    }

    /// The last close is a cutoff's if `pinners` is not empty.
    fn is_valid(&self, quorum: &TimeVoteSet, skips: &[Skip], pinners: &[ValidatorIndex]) -> bool {
        let cutoff_ms = (!pinners.is_empty()).then_some(CUTOFF_MS);
        let forged_pinner =
            (self.defect == Some(Defect::LiarsAlonePin)).then_some(ValidatorIndex(1));
        let until_ms = get_close_ms(CLOSE_COUNT - 1);
        let pins = (pinners.iter().copied().chain(forged_pinner))
            .map(|validator| VotePin { validator, until_ms, signature: Signature::ZERO })
            .collect();
        let mut skips = skips.to_vec();
        let is_unchecked = match self.defect {
            Some(Defect::LiarsAloneSkip) => true,
            Some(Defect::PinnedCloseNeedsNoSkip) => {
                cutoff_ms.is_some() && quorum.find_median_ms(&self.context) == Some(get_close_ms(0))
            }
            _ => false,
        };
        skips.extend(is_unchecked.then(|| create_skip(ValidatorIndex(0), 0, CLOSE_COUNT)));
        let votes =
            BlockVotes { skip_certificate: SkipCertificate(skips), pins, ..quorum.clone().into() };
        can_follow_parent(&self.context, &votes, GENESIS_TIME_MS, |after_ms| {
            cutoff_ms.filter(|&cutoff_ms| after_ms < cutoff_ms)
        })
    }

    fn list_valid_blocks(&self, statements: &Statements) -> BTreeSet<Block> {
        // The liar names the earliest close that it can, whatever its timestamp.
        let offsets_ms = (0..=CLOSE_COUNT as u64).flat_map(|count| {
            [0, LATENESS_MS, INTERVAL_MS - CUTOFF_GUARD_MS + 1].map(|ms| count * INTERVAL_MS + ms)
        });
        let liar_readings = offsets_ms.map(|offset_ms| {
            create_liar_reading(
                GENESIS_TIME_MS.add_ms(offset_ms.min(1)),
                GENESIS_TIME_MS.add_ms(offset_ms),
            )
        });
        let mut skips = list_honest_skips(statements);
        skips.push(create_skip(LIAR, 0, CLOSE_COUNT));
        let describe_block = |quorum: TimeVoteSet| {
            let is_valid = |pinners: &[_]| self.is_valid(&quorum, &skips, pinners);
            let is_pinned = !is_valid(&[]) && !is_valid(&[LIAR]);
            if is_pinned && !is_valid(&[ValidatorIndex(0), LIAR]) {
                return None;
            }
            let time_ms = quorum.find_median_ms(&self.context)?;
            let honest = || quorum.iter_readings().filter(|reading| reading.validator != LIAR);
            let has_near_reading = |&index: &usize| {
                (self.list_readings(statements, index).iter())
                    .any(|reading| reading.timestamp_ms.0.abs_diff(time_ms.0) < CUTOFF_GUARD_MS)
            };
            Some(Block {
                is_time_honest: time_ms > GENESIS_TIME_MS
                    && honest().any(|reading| reading.timestamp_ms <= time_ms)
                    && honest().any(|reading| reading.timestamp_ms >= time_ms),
                is_accurate: 2 * (0..HONEST_COUNT).filter(has_near_reading).count() > HONEST_COUNT,
                has_later_vote: honest().any(|reading| reading.close_ms > get_close_ms(0)),
                is_pinned,
            })
        };
        self.list_quorums(statements, liar_readings.collect())
            .into_iter()
            .filter_map(describe_block)
            .collect()
    }
}
