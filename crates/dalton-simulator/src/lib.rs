//! The simulator, and what it shares with the process runner in `dalton-bench`: scenarios,
//! workloads, Byzantine behaviours and the history checker.
//!
//! A runner resolves a [`scenario::Scenario`] into a [`plan::Plan`], sends the requests of a
//! [`workload::Workload`], injects the events of a [`faults::FaultSchedule`], and passes the
//! [`history`] to a [`checker::Checker`], which returns a [`report::Report`]. No module
//! does I/O or reads a clock.

pub mod byzantine;
pub mod checker;
pub mod client_routes;
pub mod faults;
pub mod history;
mod links;
pub mod plan;
pub mod recorder;
pub mod report;
pub mod scenario;
pub mod simulator;
pub mod workload;
