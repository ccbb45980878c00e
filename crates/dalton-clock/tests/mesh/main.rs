//! Clocks and a real ledger in a virtual network, without consensus.

mod accurate_peers;
mod alignment;
mod attacks;
mod cap;
mod delay_shifts;
mod drift;
mod faults;
mod hidden_drift;
mod holdover;
mod machine;
mod measurements;
mod network;
mod simulation;
mod source_changes;
mod startup;
