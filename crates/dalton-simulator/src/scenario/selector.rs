//! The ways in which a scenario names validators.

use serde::Deserialize;

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(
    rename_all = "snake_case",
    expecting = "expected \"all\", \"honest\", \"byzantine\", \"leader\", a list of indexes, \
                 { range = [FIRST, LAST] }, { region = NAME }, { random = COUNT }, \
                 { first_leaders = COUNT } or { leader_and_random = COUNT }"
)]
pub enum Selector {
    #[default]
    All,
    Honest,
    Byzantine,
    /// The leader at the time of a fault.
    Leader,
    /// The leader and this many others, drawn from the seed.
    LeaderAndRandom(usize),
    /// The first and the last index.
    Range([u16; 2]),
    Region(String),
    /// This many distinct validators, drawn from the seed.
    Random(usize),
    /// The first this many distinct validators of the leader order. Only the simulator has it.
    FirstLeaders(usize),
    #[serde(untagged)]
    Indexes(Vec<u16>),
}
