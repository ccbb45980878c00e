//! Tests of sealing through its public interface.

mod bids;
mod cluster;
mod key_generation;
mod ladders;
mod opening;
