//! The transport with real TLS, on emulated links and in virtual time.

mod congestion;
mod delivery;
mod mesh;
mod recovery;
mod unauthenticated;
