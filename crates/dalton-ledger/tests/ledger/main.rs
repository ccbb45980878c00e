//! Tests of the ledger through its public interface.

mod archives;
mod auctions;
mod authority;
mod epochs;
mod fixture;
mod genesis;
mod keys;
mod market;
mod model;
mod penalties;
mod salts;
mod sealing;
mod snapshots;
mod speculation;
mod transactions;
mod upgrade;
