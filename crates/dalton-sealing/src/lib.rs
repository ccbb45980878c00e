//! Sealed bids that open without their bidders. This crate does no I/O and reads no clock.
//!
//! Bids are timelocked to a key that the validators share. [`Coordinator`] is a validator's side:
//! it follows the committed ledger and hands the cryptography to workers as [`Job`]s.

mod bid;
mod coordinator;
mod generator;
mod job;
mod keys;
mod message;
mod player;
mod recovery;
mod secrets;
mod session;
#[cfg(feature = "testing")]
pub mod testing;

pub use bid::*;
pub use coordinator::Coordinator;
pub use job::{Job, Lane, LedgerView, Member, Outcome};
pub use keys::{list_revealed_shares, verify_opening_key};
pub use message::*;
pub use secrets::Secrets;
