//! Tests of the signed formats and their verification.

mod authorization;
mod batches;
mod certificates;
mod configurations;
mod decoding;
mod genesis;
mod golden;
mod ladders;
mod merkle;
mod samples;
mod share_allocation;
mod shared_tags;
mod signatures;
mod stake;
mod time_votes;
