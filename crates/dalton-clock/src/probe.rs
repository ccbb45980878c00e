//! The message from which validators measure each other's clocks.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{CorrectedTime, MonotonicTime, SourceTime};

/// The sender's three clocks at one instant. With its echo it forms a four-timestamp exchange.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Probe {
    /// Changes when the sender restarts or pauses. Monotonic times compare only within a session.
    pub session: u64,
    pub sent_at: MonotonicTime,
    pub source: SourceTime,
    /// As in [`dalton_types::ClockReading`].
    pub source_error_bound_ns: u64,
    /// If false, no ledger counts the sender as attesting accuracy.
    pub may_be_attesting: bool,
    pub corrected: CorrectedTime,
    /// If false, `corrected` is provisional and the sender signs nothing.
    pub is_synchronized: bool,
    /// The sender chose its time while the missing validators could have overturned it.
    pub is_undecided: bool,
    pub source_dispute: Dispute,
    /// The same, for a disagreement that drift cannot explain.
    pub fault_dispute: Dispute,
    /// The sender has no fresh measurement of the recipient, and asks for a probe at once.
    pub needs_reply: bool,
    pub echo: Option<Echo>,
}

dalton_types::implement_borsh! {
    Probe {
        session,
        sent_at,
        source,
        source_error_bound_ns,
        may_be_attesting,
        corrected,
        is_synchronized | is_undecided,
        source_dispute,
        fault_dispute,
        needs_reply,
        echo,
    }
}

/// The strongest proof that more than `f` stake of sources disagrees with a validator's source.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Dispute {
    #[default]
    None,
    ByCalibratedIntervals,
    ByHardIntervals,
}

/// The last probe that the sender received from the recipient.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Echo {
    /// Copied from that probe.
    pub session: u64,
    /// Copied from that probe.
    pub sent_at: MonotonicTime,
    /// Its arrival, on the monotonic clock of the validator that echoes it.
    pub received_at: MonotonicTime,
}
