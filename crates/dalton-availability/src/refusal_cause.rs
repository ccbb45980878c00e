//! Why admission has refused a valid transaction.

use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RefusalCause {
    /// The overdraft for bids. For other reserved transactions, that and the backlog.
    Overdraft,
    /// The owner's token bucket.
    Bucket,
    /// The uncommitted bytes, batches or closes.
    Backlog,
    /// No durable slot is usable in time, or one block cannot hold the regular ones.
    Slot,
    /// What the links deliver.
    Link,
    /// The queue in front of the send window.
    Queue,
    /// No limit: the validator is unavailable, or the ledger rejects the transaction.
    Other,
}

impl RefusalCause {
    pub const NAMES: [&str; Self::Other as usize + 1] =
        ["overdraft", "bucket", "backlog", "slot", "link", "queue", "other"];
}
