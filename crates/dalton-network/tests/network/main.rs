//! Tests of the public API over loopback sockets.

mod cluster;
mod delivery;
mod emulation;
mod handshake;
mod membership;
mod reconnection;
