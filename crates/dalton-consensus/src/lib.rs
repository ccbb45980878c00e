//! The consensus protocol, as a state machine without I/O: events and the time go into a
//! [`Replica`], and [`Action`]s come out.
//!
//! Validators exchange batches directly. At each close, each sends the leader a time vote with
//! its clock reading and the batches that it holds. A proposal is a quorum of those votes, and
//! the block is a function of them ([`block_rule`]). Blocks are then prepared and committed in a
//! pipeline under the rules of [`safety`].

mod abstention;
mod account_shares;
mod action;
mod allowance;
mod attestations;
mod batch_builder;
mod batch_exchange;
mod batch_fetcher;
mod batch_pool;
mod batch_server;
mod block_fetcher;
pub mod block_rule;
mod block_tree;
mod chain_state;
mod close_exchange;
pub mod cutoff;
mod delivery;
mod discard_limit;
pub mod dissemination;
mod environment;
mod identity;
mod input_delay;
mod leader;
mod message;
mod outbox;
mod overload;
mod pacemaker;
pub mod participation;
mod peers;
mod placement;
mod proposer;
mod rate_limiter;
mod recovery_state;
mod replica;
pub mod safety;
pub mod schedule;
mod send_queues;
mod send_window;
mod slot_reservation;
mod tally;
#[cfg(test)]
mod testing;
mod time_voter;
mod timely_bids;
mod timer;
mod timing;
mod view_synchronizer;

pub use action::Action;
pub use batch_builder::{AdmissionClass, UNKNOWN_CUTOFF_MS};
pub use close_exchange::RetainedCloses;
pub use dalton_types::Priority;
pub use delivery::BatchReceipt;
pub use identity::Identity;
pub use leader::get_leader;
pub use message::{
    Hello, Message, NewView, NewViewContent, NewViewSignature, StartView, Status, StoredBlock,
    Suspicion,
};
pub use replica::Replica;
