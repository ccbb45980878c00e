//! Scenarios, workloads and the history checker, shared by the process runner and the simulator.
//!
//! A runner resolves a [`scenario::Scenario`] into a [`plan::Plan`], sends the requests of a
//! [`workload::Workload`], injects the events of a [`faults::FaultSchedule`], and passes the
//! [`history`] to a [`checker::Checker`], which returns a [`report::Report`]. None of these
//! modules does I/O or reads a clock; [`runner`] does.

pub mod byzantine;
pub mod checker;
mod client_routes;
pub mod faults;
pub mod history;
mod links;
pub mod plan;
pub mod recorder;
pub mod report;
pub mod runner;
pub mod scenario;
pub mod simulator;
pub mod workload;
