//! The client against mock validators on loopback, honest and faulty.

mod auctions;
mod configurations;
mod files;
mod lookups;
mod mock;
mod protocol;
mod routing;
mod streams;
mod submissions;
