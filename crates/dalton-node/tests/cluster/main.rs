//! Validators in one process, with real sockets and disks.

mod archives;
mod bad_input;
mod certification;
mod chain_recovery;
mod clocks;
mod compatibility;
mod fairness;
mod harness;
mod http;
mod http_client;
mod interception;
mod lifecycle;
mod membership;
mod misdirection;
mod operations;
mod overload;
mod reads;
mod recovery;
mod rejoin;
mod repair;
mod sealing;
mod tls_certificates;
mod update_crashes;
