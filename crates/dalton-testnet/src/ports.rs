//! Loopback ports that stay reserved while a validator restarts.
//!
//! A port that the operating system chooses is in the ephemeral range, where any outgoing
//! connection can take it while its validator is down. A testnet instead takes a block of ports
//! below that range. The block's first port is a lock: whoever listens on it owns the block.
//! The HTTP ports are in a second block, half of the range away, which is reserved with it.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::time::{Duration, Instant};

use dalton_types::{MAX_VALIDATOR_COUNT, ValidatorIndex};
use serde::{Deserialize, Serialize};

use crate::TestnetError;

pub(crate) const FIRST_PORT: u16 = 10_000;
/// The lowest default start of the ephemeral range: that of Linux.
pub(crate) const END_PORT: u16 = 32_768;
const BLOCK_LENGTH: u16 = 1 + 2 * MAX_VALIDATOR_COUNT as u16;
const BLOCK_COUNT: u16 = (END_PORT - FIRST_PORT) / BLOCK_LENGTH;
/// Another testnet holds the lock of a block in use only while it probes the block's ports.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct PortBlock {
    index: u16,
}

/// Keeps other testnets out of a block until it is dropped.
#[derive(Debug)]
pub(crate) struct PortLock {
    _listeners: [TcpListener; 2],
}

impl PortBlock {
    /// Locks a block in which no port is in use.
    pub fn reserve_any() -> Result<(Self, PortLock), TestnetError> {
        let first_index = rand::random_range(0..BLOCK_COUNT);
        (first_index..first_index + BLOCK_COUNT)
            .map(|index| Self { index: index % BLOCK_COUNT })
            .find_map(|block| Some((block, block.reserve()?)))
            .ok_or(TestnetError::NoFreePorts)
    }

    /// Locks this block if no port in it is in use. A detached testnet holds no lock; any one of
    /// its running validators keeps the block.
    pub fn reserve(self) -> Option<PortLock> {
        let lock = self.try_lock()?;
        (self.has_only_free_ports() && self.get_http_block().has_only_free_ports()).then_some(lock)
    }

    /// Locks the block of a running testnet. Returns `None` after [`LOCK_TIMEOUT`].
    pub fn wait_for_lock(self) -> Option<PortLock> {
        let deadline = Instant::now() + LOCK_TIMEOUT;
        loop {
            match self.try_lock() {
                None if Instant::now() < deadline => std::thread::sleep(LOCK_RETRY_INTERVAL),
                lock => return lock,
            }
        }
    }

    fn try_lock(self) -> Option<PortLock> {
        let bind_lock_port = |block: Self| TcpListener::bind(block.get_address(0)).ok();
        Some(PortLock {
            _listeners: [bind_lock_port(self)?, bind_lock_port(self.get_http_block())?],
        })
    }

    fn get_http_block(self) -> Self {
        Self { index: self.index % BLOCK_COUNT + BLOCK_COUNT / 2 }
    }

    fn has_only_free_ports(self) -> bool {
        (1..BLOCK_LENGTH)
            .map(|offset| self.get_address(offset))
            .all(|address| TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok())
    }

    pub fn get_peer_address(self, validator: ValidatorIndex) -> SocketAddr {
        self.get_address(1 + 2 * validator.0)
    }

    pub fn get_client_address(self, validator: ValidatorIndex) -> SocketAddr {
        self.get_address(2 + 2 * validator.0)
    }

    pub fn get_operator_address(self, validator: ValidatorIndex) -> SocketAddr {
        self.get_http_block().get_client_address(validator)
    }

    pub fn get_http_address(self, validator: ValidatorIndex) -> SocketAddr {
        self.get_http_block().get_address(1 + 2 * validator.0)
    }

    fn get_address(self, offset: u16) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, FIRST_PORT + self.index % BLOCK_COUNT * BLOCK_LENGTH + offset).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn locked_block_cannot_be_reserved() {
        let (block, _lock) = PortBlock::reserve_any().unwrap();
        assert!(block.reserve().is_none());
    }

    #[test]
    fn one_listening_validator_keeps_an_unlocked_block() {
        let (block, lock) = PortBlock::reserve_any().unwrap();
        let _validator = TcpListener::bind(block.get_client_address(ValidatorIndex(127))).unwrap();
        drop(lock);
        assert!(block.reserve().is_none());
    }

    #[test]
    fn last_port_is_below_the_ephemeral_range() {
        let block = PortBlock { index: BLOCK_COUNT - 1 };
        assert!(block.get_client_address(ValidatorIndex(127)).port() < END_PORT);
    }
}
