//! The rules of sealed auctions and loans: event statuses, opening checks, clearing and accrual.
//!
//! The ledger, the command line and the auditor all call this code. It does no I/O, reads no clock,
//! uses no floating point and does not overflow on any input.

mod accrual;
mod audit;
mod checks;
mod clearing;
mod events;
mod files;
mod opening;
mod proration;

pub use accrual::Accrual;
pub use audit::{AuctionAudit, AuditError, AuditedEvent, RecordedEvent, audit_auction};
pub use checks::{CheckOrder, FinalBid, KeyCheck};
pub use clearing::{Clearing, clear_bids};
pub use files::*;
pub use opening::{OpenedStep, decrypt_contents, iter_opened_steps, open_contents};
