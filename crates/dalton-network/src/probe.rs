//! Checking a peer's address without a session, which would replace that of a running validator.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::{Duration, Instant};

use dalton_transport::{IdentityMismatch, PROBE_BYTES, Probe};
use dalton_types::{ChainId, PublicKey, ValidatorIndex};

use crate::socket::connect_socket;

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const ATTEMPT_COUNT: usize = 3;

#[derive(Debug, thiserror::Error)]
pub enum ProbeError {
    #[error("no answer; check that the validator runs, and that firewalls pass UDP to this port")]
    Timeout,
    #[error("the remote end does not speak the Dalton peer protocol")]
    WrongProtocol,
    #[error(transparent)]
    Mismatch(#[from] IdentityMismatch),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Returns the round trip to a peer that names a compatible protocol version, `chain_id`,
/// `index` and `public_key`. The claim is not authenticated. `addresses` is an element of
/// [`crate::NetworkConfig::addresses`].
pub fn probe_peer(
    addresses: &str,
    chain_id: ChainId,
    index: ValidatorIndex,
    public_key: PublicKey,
) -> Result<Duration, ProbeError> {
    let mut result = Err(ProbeError::Timeout);
    for address in addresses.split(' ') {
        result = result.or_else(|_| probe_address(address, chain_id, index, public_key));
    }
    result
}

fn probe_address(
    address: &str,
    chain_id: ChainId,
    index: ValidatorIndex,
    public_key: PublicKey,
) -> Result<Duration, ProbeError> {
    let request = Probe::create_request(chain_id, index, public_key).encode();
    let mut result = Err(io::Error::from(ErrorKind::AddrNotAvailable).into());
    for address in Vec::from_iter(address.to_socket_addrs()?).repeat(ATTEMPT_COUNT) {
        result = result.or_else(|_| exchange_probes(address, &request));
    }
    let (answer, round_trip) = result?;
    answer.check_identity(chain_id, index, public_key)?;
    Ok(round_trip)
}

fn exchange_probes(address: SocketAddr, request: &[u8]) -> Result<(Probe, Duration), ProbeError> {
    let (socket, mut packet) = (connect_socket(address)?, [0; PROBE_BYTES + 1]);
    socket.set_read_timeout(Some(PROBE_TIMEOUT))?;
    let sent_at = Instant::now();
    socket.send(request)?;
    let byte_count = socket.recv(&mut packet).map_err(|error| match error.kind() {
        ErrorKind::WouldBlock => ProbeError::Timeout,
        _ => error.into(),
    })?;
    let answer = Probe::decode(&packet[..byte_count]).filter(|probe| probe.is_answer);
    Ok((answer.ok_or(ProbeError::WrongProtocol)?, sent_at.elapsed()))
}
