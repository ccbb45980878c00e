//! The state and interfaces that `dalton-bft`, `dalton-closes` and `dalton-availability` share.
//!
//! Those crates do not depend on each other. Each component receives the [`Environment`] as an
//! argument, reads the chain through [`ChainView`], and sends its own crate's messages through
//! [`Output`]. The proposer reaches the batches through [`BatchSource`].

mod action;
mod batch_source;
mod chain_view;
mod environment;
mod execution_job;
mod identity;
mod input_delay;
mod outbox;
mod overload;
mod participation;
mod peers;
mod recovery_state;
pub mod schedule;
mod slot_reservation;
mod status;
mod timer;
pub mod timing;

pub use action::Action;
pub use batch_source::{BatchLookup, BatchSource, get_listing_limit};
pub use chain_view::{
    ChainView, MAX_EXECUTION_DEPTH, MAX_LAG_BLOCKS, MAX_PIPELINE_DEPTH, PendingBlock,
};
pub use environment::{Environment, OwnedEnvironment, log_invalid_message};
pub use execution_job::ExecutionJob;
pub use identity::Identity;
pub use input_delay::InputDelays;
pub use outbox::{Outbox, Output};
pub use overload::OverloadDetector;
pub use participation::Participation;
pub use peers::Peers;
pub use recovery_state::RecoveryState;
pub use slot_reservation::SlotReservation;
pub use status::{Hello, NewViewContent, Status, Suspicion};
pub use timer::{Timer, TimerTable};
