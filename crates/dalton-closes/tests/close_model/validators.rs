//! The honest validators: when they read their clocks, and when they skip.
//!
//! More votes and skips only make more blocks valid, so all readings are fixed in the initial state.

use crate::Defect;

pub const HONEST_COUNT: usize = 3;
pub const CLOSE_COUNT: usize = 3;
/// `f + 1`.
const WITNESS_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Reading {
    Punctual,
    Late,
    /// The validator does not run until the next close.
    Absent,
}

/// What the liar sends one honest validator for each close. It sends an honest leader nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Tactic {
    Silence,
    ShowVote,
    /// It shows its vote, and skips the close too.
    Skip,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Statements {
    /// By validator and close, like `skips`.
    pub readings: [[Reading; CLOSE_COUNT]; HONEST_COUNT],
    pub skips: [[bool; CLOSE_COUNT]; HONEST_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub statements: Statements,
    tactics: [Tactic; HONEST_COUNT],
    /// By close, whether an honest leader has the liar's punctual vote.
    pub relayed: [bool; CLOSE_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Skip { validator: usize, close: usize },
    RelayVote { close: usize },
}

fn list_triples<T: Copy>(values: [T; 3]) -> Vec<[T; 3]> {
    (0..27).map(|code| [code % 3, code / 3 % 3, code / 9].map(|index| values[index])).collect()
}

/// Returns the length of each run of readings that are late or follow an absence. The last run ends
/// with the last reading, and can be empty.
fn count_successive_misses(readings: &[Reading; CLOSE_COUNT]) -> Vec<usize> {
    let is_miss = |close: usize| match readings[close] {
        Reading::Punctual => Some(readings[..close].last() == Some(&Reading::Absent)),
        Reading::Late => Some(true),
        Reading::Absent => None,
    };
    let misses = Vec::from_iter((0..CLOSE_COUNT).filter_map(is_miss));
    misses.split(|is_miss| !is_miss).map(<[_]>::len).collect()
}

impl State {
    /// The validators are interchangeable, so their readings are in one canonical order.
    pub fn list_initial_states() -> Vec<Self> {
        let patterns = list_triples([Reading::Punctual, Reading::Late, Reading::Absent]);
        let mut states = Vec::new();
        for first in 0..patterns.len() {
            for second in 0..=first {
                for third in 0..=second {
                    let readings = [first, second, third].map(|index| patterns[index]);
                    let skips = readings.map(|own| own.map(|reading| reading != Reading::Punctual));
                    let statements = Statements { readings, skips };
                    for tactics in list_triples([Tactic::Silence, Tactic::ShowVote, Tactic::Skip]) {
                        states.push(Self { statements, tactics, relayed: [false; CLOSE_COUNT] });
                    }
                }
            }
        }
        // A depth-first search starts from the last, and most defects need few faults.
        states.reverse();
        states
    }

    pub fn is_timely(&self) -> bool {
        self.statements.readings.iter().all(|own| own[0] == Reading::Punctual)
    }

    pub fn has_repeated_miss(&self) -> bool {
        self.statements.readings.iter().flat_map(count_successive_misses).any(|count| count > 1)
    }

    /// Returns whether each validator is punctual at the last close, or late directly after a miss.
    pub fn has_settled(&self) -> bool {
        self.statements.readings.iter().all(|own| match own[CLOSE_COUNT - 1] {
            Reading::Punctual => true,
            Reading::Late => count_successive_misses(own).pop() > Some(1),
            Reading::Absent => false,
        })
    }

    /// A lying leader can start an inquiry for any close, and an honest one does for the first
    /// without a certificate. Honest validators answer in time.
    pub fn list_actions(&self, defect: Option<Defect>, does_leader_lie: bool) -> Vec<Action> {
        let count_skips =
            |close: usize| self.statements.skips.iter().filter(|own| own[close]).count();
        let open_close = (0..CLOSE_COUNT).find(|&close| count_skips(close) < WITNESS_COUNT);
        let mut actions = Vec::new();
        for close in 0..CLOSE_COUNT {
            let has_inquiry =
                defect != Some(Defect::NoInquiry) && (does_leader_lie || Some(close) == open_close);
            for validator in (0..HONEST_COUNT).filter(|&index| !self.statements.skips[index][close])
            {
                let tactic = self.tactics[validator];
                let is_liar_absent = match tactic {
                    Tactic::Silence => has_inquiry,
                    Tactic::ShowVote => false,
                    Tactic::Skip => true,
                };
                if count_skips(close) + usize::from(is_liar_absent) >= WITNESS_COUNT
                    || (has_inquiry && defect == Some(Defect::LeaderIsBelieved))
                {
                    actions.push(Action::Skip { validator, close });
                } else if has_inquiry
                    && tactic != Tactic::Silence
                    && !self.relayed[close]
                    && defect != Some(Defect::ShownVoteIsNotRelayed)
                {
                    actions.push(Action::RelayVote { close });
                }
            }
        }
        actions
    }

    pub fn apply_action(mut self, action: Action) -> Self {
        match action {
            Action::Skip { validator, close } => self.statements.skips[validator][close] = true,
            Action::RelayVote { close } => self.relayed[close] = true,
        }
        self
    }
}
