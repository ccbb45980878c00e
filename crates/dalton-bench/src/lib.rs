//! Runs the scenarios of `dalton-simulator` on real processes.

pub mod runner;
