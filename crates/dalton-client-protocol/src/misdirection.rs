//! The kinds of node that accept no submission, however long a client waits.

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Misdirection {
    #[error("an archive node accepts no transactions")]
    Archive,
    #[error("the validator has been removed from the validator set")]
    Removed,
    #[error("a standby has no stake, and accepts no bids or withdrawals")]
    Standby,
}
