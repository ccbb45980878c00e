//! The guarantees, their violations, and the cases that each check judged and skipped.

use std::ops::Range;

use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};

use crate::history::ReferenceTime;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Guarantee {
    /// Case: Certified transaction. Violation: A certified transaction is not stored at its
    /// position with its time and result, or a stored block differs from the committed one. A
    /// validator with an intact disk finds that its log lacks a vote. It is always judged.
    Durability,
    /// Case: Honest commit. Violation: Honest validators commit different headers at one height, or
    /// two headers each have enough honest commit votes for a certificate with the liars'. An
    /// honest validator signs conflicting votes, votes in a view that it has left or in an epoch
    /// whose log it lost, or hides a certificate in a `NewView`. It is always judged.
    Agreement,
    /// Case: Block. Violation: A block's time is not after its parent's. It is always judged.
    MonotonicTime,
    /// Case: Block. Violation: A block's time is outside the honest timestamps signed for it. It is
    /// always judged.
    HonestTimeRange,
    /// Case: Block. Violation: A block's time is over 50 ms from the median honest clock reading,
    /// or in an untimely block from the range of the readings. Assumptions: No honest source was
    /// over 20 ms off in the last 10 s.
    TimeAccuracy,
    /// Case: Block. Violation: A block's time is over 50 ms from the moment of the median honest
    /// clock reading by stake, in an untimely block too. A punctual vote for the block's close
    /// counts instead of a later one. A minority's cutoff block is compared with the honest cutoff
    /// votes, and fails if its close is `complete`. A minority's earlier block also fails unless it
    /// counts a bid and the next close is `missed`. Assumptions: Those of `time_accuracy`, and the
    /// block closed after the chain's first commit.
    MedianAccuracy,
    /// Case: Outage. Violation: A block closes and commits while the faults leave no connected
    /// quorum. It is always judged.
    QuorumRequired,
    /// Case: Position or balance. Violation: A transaction has two positions, or one after its
    /// expiry or after a final `refused` or `expired`. A balance of the 16 busiest accounts differs
    /// from the sum of their applied transfers. Balances are judged if every transaction has an
    /// answer.
    AtMostOnce,
    /// Case: Reconnection of an honest quorum. Violation: No new block within the limit of
    /// `checker::progress`. The time to set up sessions and to replace Byzantine leaders counts.
    /// It is always judged.
    Recovery,
    /// Case: Batch. Violation: A block holds a batch that no honest validator held by the block's
    /// time. It is always judged.
    NoBackdating,
    /// Case: Bid, sealed or not, that reached a validator with stake by the safe lead: the longest
    /// one-way delay plus 87.5 ms. An extended auction is judged at its first and its last cutoff.
    /// Violation: It is refused, lost or late, whatever the status of the close. Assumptions: That
    /// validator, and over `f` stake in all, is honest and not late from then to the cutoff. That
    /// stake also has no kill or clock step until the close commits, unless the close is `complete`
    /// and no honest validator is late. The validators that are not late, Byzantine ones included,
    /// are a quorum. Sources are accurate. No fault held up the auction's creation until the last
    /// second. A configuration update counts as such a fault for 5 s if the creation found no
    /// sealing key. If the creation failed without a fault, its bids are violations.
    TimelyInclusion,
    /// Case: Bid that an honest validator accepted by the safe lead, if the close confirms that
    /// validator, also after an extension. Violation: It is lost or late, so the close is a wrong
    /// answer. Assumptions: Sources are accurate.
    ConfirmedInclusion,
    /// Case: Block. Violation: A block's time is not within 5 ms after its close although an honest
    /// quorum read its clocks by then, or over 1% of the judged blocks are later than that, or a
    /// block skips such a close. Assumptions: Sources are accurate, and an honest quorum is not
    /// late.
    BoundedInfluence,
    /// Case: Gap between commits. Violation: It exceeds the same limit plus one view timeout per
    /// reachable Byzantine leader: 400 ms and three of the longest round trips, growing by half
    /// from the fifth view in a row, plus 400 ms and two round trips if a cutoff is uncommitted.
    /// Shares of the capacity are left to `[expect]`. It is always judged.
    FairCapacity,
    /// Case: Released share. Violation: An honest validator sends a partial signature for an
    /// auction before an honest validator has committed its closing. It is always judged.
    BidSecrecy,
    /// Case: Honest validator. Violation: An honest validator is penalized. Assumptions: Honest
    /// sources stayed within 20 ms, or started so and only drifted, at up to 50 ppm.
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
