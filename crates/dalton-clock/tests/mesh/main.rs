//! Clocks and a real ledger in a virtual network, without consensus.

mod alignment;
mod attacks;
mod bare_quorum;
mod cap;
mod drift;
mod faults;
mod hidden_drift;
mod holdover;
mod machine;
mod measurements;
mod mixed_faults;
mod network;
mod repairs;
mod simulation;
mod source_changes;
mod source_histories;
mod startup;
