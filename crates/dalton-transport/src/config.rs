//! The configuration of a transport, and the QUIC settings that follow from it.

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use dalton_types::{ChainId, PublicKey, ValidatorIndex};
use quinn_proto::{
    ClientConfig, ConnectionId, Endpoint, EndpointConfig, MtuDiscoveryConfig, NoneTokenStore,
    ServerConfig, crypto,
};

use crate::congestion::ObserverFactory;
use crate::connection_id::IdGenerator;

/// Covers a one-second pause of the peer plus the longest interval between acknowledgements.
pub const DEFAULT_SILENCE_TIMEOUT: Duration = Duration::from_millis(1500);
/// The largest UDP payload. Larger packets save little CPU, and few fit in a socket buffer.
pub const MAX_PACKET_BYTES: u16 = 16_000;
/// The UDP payload that QUIC requires of every path.
pub(crate) const MIN_PACKET_BYTES: u16 = 1200;

/// A session uses four. The rest cover ended sessions whose resets are in flight.
const MAX_STREAM_COUNT: u32 = 32;
const STREAM_WINDOW_BYTES: u32 = 8 << 20;
/// Covers four stream windows, so that a paused stream blocks no other.
const CONNECTION_WINDOW_BYTES: u32 = 5 * STREAM_WINDOW_BYTES;

#[derive(Clone, Copy)]
pub struct TransportConfig {
    pub chain_id: ChainId,
    pub local_index: ValidatorIndex,
    pub public_key: PublicKey,
    /// A session ends when the peer acknowledges nothing for this long.
    pub silence_timeout: Duration,
    /// Fixes all randomness outside TLS. It must be secret, and new for each start of a process.
    pub seed: [u8; 32],
}

/// Authenticates one peer. Each handshake flight must fit in one packet of 1,200 bytes.
#[derive(Clone)]
pub struct PeerCrypto {
    /// Accepts only the peer's key.
    pub client: Arc<dyn crypto::ClientConfig>,
    /// Accepts only the peer's key.
    pub server: Arc<dyn crypto::ServerConfig>,
    /// A secret of the two validators, which authenticates the first packet of a handshake.
    pub dial_key: [u8; 32],
}

#[derive(Clone)]
pub struct PeerConfig {
    pub public_key: PublicKey,
    pub crypto: PeerCrypto,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub address: SocketAddr,
    /// The largest UDP payload that the local interface sends there. It bounds MTU discovery.
    pub max_packet_bytes: u16,
}

impl Route {
    /// Returns the UDP payload of a 1,500-byte packet, unless the local interface's is smaller.
    pub(crate) fn get_usual_packet_bytes(self) -> u16 {
        self.max_packet_bytes
            .clamp(MIN_PACKET_BYTES, if self.address.is_ipv4() { 1472 } else { 1452 })
    }
}

impl TransportConfig {
    pub(crate) fn derive_key(&self, purpose: &str) -> [u8; 32] {
        *blake3::keyed_hash(&self.seed, purpose.as_bytes()).as_bytes()
    }

    pub(crate) fn create_endpoint(&self, id_generator: IdGenerator) -> Endpoint {
        let mut config = EndpointConfig::default();
        config.cid_generator(move || Box::new(id_generator)).grease_quic_bit(false);
        config.max_udp_payload_size(MAX_PACKET_BYTES).expect("the size is valid for UDP");
        Endpoint::new(Arc::new(config), None, true, Some(self.derive_key("endpoint")))
    }
}

impl PeerCrypto {
    pub(crate) fn create_client_config(
        &self,
        packet_sizes: RangeInclusive<u16>,
        id: ConnectionId,
    ) -> ClientConfig {
        let mut config = ClientConfig::new(self.client.clone());
        config.transport_config(create_quic_config(packet_sizes));
        config.initial_dst_cid_provider(Arc::new(move || id)).token_store(Arc::new(NoneTokenStore));
        config
    }

    pub(crate) fn create_server_config(
        &self,
        packet_sizes: RangeInclusive<u16>,
    ) -> Arc<ServerConfig> {
        let mut config = ServerConfig::with_crypto(self.server.clone());
        config.transport_config(create_quic_config(packet_sizes)).migration(false);
        config.validation_token.sent(0);
        Arc::new(config)
    }
}

/// Handshake packets are padded to the least of `packet_sizes`, which verifies it in both directions.
fn create_quic_config(packet_sizes: RangeInclusive<u16>) -> Arc<quinn_proto::TransportConfig> {
    let mut mtu_discovery = MtuDiscoveryConfig::default();
    mtu_discovery.upper_bound(*packet_sizes.end()).minimum_change(8);
    // Random loss is sometimes taken for a smaller MTU, so the search restarts soon.
    mtu_discovery.black_hole_cooldown(Duration::from_millis(100)).interval(Duration::from_secs(60));
    let mut config = quinn_proto::TransportConfig::default();
    config
        .max_idle_timeout(None)
        .max_concurrent_bidi_streams(0u32.into())
        .max_concurrent_uni_streams(MAX_STREAM_COUNT.into())
        .stream_receive_window(STREAM_WINDOW_BYTES.into())
        .receive_window(CONNECTION_WINDOW_BYTES.into())
        .send_window(CONNECTION_WINDOW_BYTES.into())
        .min_mtu(*packet_sizes.start())
        .initial_mtu(*packet_sizes.start())
        // Loss is detected by time, so that reordering is not taken for congestion.
        .packet_threshold(200)
        .time_threshold(1.25)
        .allow_spin(false)
        .mtu_discovery_config(Some(mtu_discovery))
        .congestion_controller_factory(Arc::new(ObserverFactory));
    Arc::new(config)
}
