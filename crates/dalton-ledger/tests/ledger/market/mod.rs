//! Sealed auctions and loans.

mod bidding;
mod collection;
mod control;
mod correction_budget;
mod deferred_books;
mod funds;
mod harness;
mod key_reports;
mod ladders;
mod limits;
mod loans;
mod member_limits;
mod opening;
mod outages;
mod phases;
mod random;
mod revocation;
mod scheduling;
mod scopes;
mod terms;
