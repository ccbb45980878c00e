//! Getting transactions to every validator, in batches, without the leader.
//!
//! [`BatchExchange`] is the entry point. It admits this validator's transactions under flow control,
//! signs their batches and streams them to the peers ([`dissemination`]). It also receives, verifies,
//! fetches and serves the batches of other owners, and keeps all of them in the [`BatchPool`] until
//! they commit or expire.
//!
//! Latency and fair capacity rest on this crate. It orders nothing.

mod account_shares;
mod allowance;
mod attestations;
mod batch_builder;
mod batch_exchange;
mod batch_pool;
mod batch_server;
mod discard_limit;
pub mod dissemination;
pub mod fetcher;
mod flow_control;
mod message;
mod refusal_cause;
mod send_queues;
mod timely_bids;
mod timing;

use dalton_replica::Output;

pub use self::batch_builder::{AdmissionClass, UNKNOWN_CUTOFF_MS};
pub use self::batch_exchange::fetching::MAX_REQUESTED_BATCH_COUNT;
pub use self::batch_exchange::{BatchArrival, BatchExchange, ReceivedBatch};
pub use self::batch_pool::{BatchPool, VoteKind};
pub use self::message::{Message, StoredBlock, get_batch_priority};
pub use refusal_cause::RefusalCause;

/// The shared state, with an output for this crate's messages.
pub type Environment = dalton_replica::Environment<dyn Output<Message>>;
type Action = dalton_replica::Action<Message>;

#[cfg(test)]
mod testing {
    pub type Harness = dalton_bft::testing::Harness<crate::Message>;
}
