//! The guarantees, their violations, and the cases that each check judged and skipped.

use std::ops::Range;

use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};

use crate::history::ReferenceTime;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Guarantee {
    Durability,
    Agreement,
    MonotonicTime,
    HonestTimeRange,
    TimeAccuracy,
    MedianAccuracy,
    QuorumRequired,
    AtMostOnce,
    Recovery,
    NoBackdating,
    TimelyInclusion,
    ConfirmedInclusion,
    BoundedInfluence,
    FairCapacity,
    BidSecrecy,
    NoFalsePenalty,
}

/// In the order of the variants.
const GUARANTEE_NAMES: [&str; Guarantee::NoFalsePenalty as usize + 1] = [
    "durability",
    "agreement",
    "monotonic_time",
    "honest_time_range",
    "time_accuracy",
    "median_accuracy",
    "quorum_required",
    "at_most_once",
    "recovery",
    "no_backdating",
    "timely_inclusion",
    "confirmed_inclusion",
    "bounded_influence",
    "fair_capacity",
    "bid_secrecy",
    "no_false_penalty",
];

impl Guarantee {
    /// Ends the detail of a `recovery` violation with two or more reachable Byzantine leaders in a row.
    pub const SUCCESSIVE_LEADERS_NOTE: &str = ", with successive Byzantine leaders";

    pub fn get_name(self) -> &'static str {
        GUARANTEE_NAMES[self as usize]
    }
}

impl Serialize for Guarantee {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.get_name())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Violation {
    pub guarantee: Guarantee,
    pub detail: String,
    /// The longest stalls and slow syncs in `period`. They explain a violation and never excuse it.
    pub stalls: Vec<Stall>,
    /// `None` for a guarantee that does not depend on timing.
    #[serde(skip)]
    pub(crate) period: Option<Range<ReferenceTime>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Stall {
    pub validator: u16,
    pub is_slow_sync: bool,
    pub start_s: f64,
    pub duration_ms: f64,
}

/// Serializes as the fields `NAME_judged_count` and `NAME_skipped_count` of every guarantee.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CaseCounts([CaseCount; GUARANTEE_NAMES.len()]);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CaseCount {
    pub judged: u64,
    /// The cases in which the scenario's faults broke the guarantee's assumptions.
    pub skipped: u64,
}

impl CaseCounts {
    pub fn get_count(&self, guarantee: Guarantee) -> CaseCount {
        self.0[guarantee as usize]
    }

    pub(crate) fn add_judged(&mut self, guarantee: Guarantee) {
        self.add_case(guarantee, true);
    }

    pub(crate) fn add_case(&mut self, guarantee: Guarantee, is_judged: bool) {
        let CaseCount { judged, skipped } = &mut self.0[guarantee as usize];
        *(if is_judged { judged } else { skipped }) += 1;
    }
}

impl Serialize for CaseCounts {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        for (name, count) in GUARANTEE_NAMES.iter().zip(&self.0) {
            map.serialize_entry(&format!("{name}_judged_count"), &count.judged)?;
            map.serialize_entry(&format!("{name}_skipped_count"), &count.skipped)?;
        }
        map.end()
    }
}
