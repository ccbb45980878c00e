//! Which time votes make the next block, and so its time and its batches.
//!
//! At each close of the [schedule](dalton_replica::schedule), [`TimeVoter`] signs a clock
//! reading and the batches that this validator holds. The leader's [`Proposer`] selects a quorum of
//! those votes, and [`block_rule`] says which selections are valid. It passes a close without a quorum
//! with the skips of the [`SkipTable`]. A cutoff's close has the extra round of [`cutoff`].
//!
//! The guarantees about block times and the inclusion of bids rest on this crate. Agreement does not.

mod abstention;
pub mod block_rule;
mod clean_stop;
pub mod cutoff;
mod message;
mod pins;
mod proposer;
mod skips;
mod time_voter;
mod timing;
mod window;

use dalton_replica::Output;

pub use self::abstention::Abstention;
pub use self::clean_stop::{CleanStop, ProcessMessage, ProcessRegistry};
pub use self::message::{CloseMessage, Message};
pub use self::pins::list_unextendable_bids;
pub use self::proposer::Proposer;
pub use self::skips::{SkipList, SkipTable};
pub use self::time_voter::TimeVoter;
pub use self::window::WindowPolicy;

/// The shared state, with an output for this crate's messages.
pub type Environment = dalton_replica::Environment<dyn Output<Message>>;

#[cfg(test)]
mod testing;
