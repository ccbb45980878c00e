//! A substitute for TLS with the same flights and the same overhead per packet, but no encryption.
//!
//! A packet's tag binds its connection, key phase and packet number, so QUIC rejects a stray packet
//! as it would with real keys. No simulated validator forges packets.

use std::any::Any;
use std::sync::Arc;

use bytes::BytesMut;
use dalton_transport::quinn_proto::crypto::{
    ClientConfig, CryptoError, ExportKeyingMaterialError, HeaderKey, KeyPair, Keys, PacketKey,
    ServerConfig, Session, UnsupportedVersion,
};
use dalton_transport::quinn_proto::transport_parameters::TransportParameters;
use dalton_transport::quinn_proto::{ConnectError, ConnectionId, Side, TransportError};
use dalton_types::{Digest, encode};

/// Each side sends a hello with its transport parameters, and then a finish message. The sizes are
/// about those of TLS 1.3 with raw public keys.
const HELLO_BYTES: usize = 256;
const FINISH_BYTES: usize = 200;
const TAG_BYTES: usize = 16;

pub struct PlaintextConfig;

impl ClientConfig for PlaintextConfig {
    fn start_session(
        self: Arc<Self>,
        _version: u32,
        _server_name: &str,
        parameters: &TransportParameters,
    ) -> Result<Box<dyn Session>, ConnectError> {
        Ok(Box::new(PlaintextSession::new(Side::Client, parameters)))
    }
}

impl ServerConfig for PlaintextConfig {
    fn initial_keys(&self, _version: u32, id: &ConnectionId) -> Result<Keys, UnsupportedVersion> {
        Ok(TagKey::derive_key(id).create_keys())
    }

    fn retry_tag(&self, _version: u32, id: &ConnectionId, _packet: &[u8]) -> [u8; TAG_BYTES] {
        TagKey::derive_key(id).compute_tag(0)
    }

    fn start_session(
        self: Arc<Self>,
        _version: u32,
        parameters: &TransportParameters,
    ) -> Box<dyn Session> {
        Box::new(PlaintextSession::new(Side::Server, parameters))
    }
}

struct PlaintextSession {
    side: Side,
    hello: Vec<u8>,
    received: Vec<u8>,
    /// How many steps of [`Session::write_handshake`] are complete.
    step_count: u8,
    key: TagKey,
}

impl PlaintextSession {
    fn new(side: Side, parameters: &TransportParameters) -> Self {
        let mut encoded_parameters = Vec::new();
        parameters.write(&mut encoded_parameters);
        let mut hello = encode(&encoded_parameters);
        assert!(hello.len() <= HELLO_BYTES, "the transport parameters exceed HELLO_BYTES");
        hello.resize(HELLO_BYTES, 0);
        Self { side, key: TagKey::derive_key(&hello), hello, received: Vec::new(), step_count: 0 }
    }

    fn get_remote_hello(&self) -> Option<&[u8]> {
        self.received.get(..HELLO_BYTES)
    }

    fn advance_key(&mut self) -> TagKey {
        self.key = TagKey::derive_key(&self.key.0.to_le_bytes());
        self.key
    }
}

impl Session for PlaintextSession {
    fn initial_keys(&self, id: &ConnectionId, _side: Side) -> Keys {
        TagKey::derive_key(id).create_keys()
    }

    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        None
    }

    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        None
    }

    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        None
    }

    fn early_data_accepted(&self) -> Option<bool> {
        Some(false)
    }

    fn is_handshaking(&self) -> bool {
        self.received.len() < HELLO_BYTES + FINISH_BYTES
    }

    fn read_handshake(&mut self, bytes: &[u8]) -> Result<bool, TransportError> {
        let had_hello = self.get_remote_hello().is_some();
        self.received.extend_from_slice(bytes);
        let Some(hello) = self.get_remote_hello().filter(|_| !had_hello) else { return Ok(false) };
        self.key.0 ^= TagKey::derive_key(hello).0;
        Ok(true)
    }

    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        let Some(mut hello) = self.get_remote_hello() else { return Ok(None) };
        let bytes: Vec<u8> = borsh::BorshDeserialize::deserialize(&mut hello)
            .expect("another PlaintextSession has encoded the hello");
        Ok(Some(TransportParameters::read(self.side, &mut &bytes[..])?))
    }

    fn write_handshake(&mut self, buffer: &mut Vec<u8>) -> Option<Keys> {
        let has_hello = self.get_remote_hello().is_some();
        let (message, changes_keys) = match (self.side, self.step_count) {
            (Side::Client, 0) => (&self.hello[..], false),
            (Side::Server, 0) if has_hello => (&self.hello[..], true),
            (Side::Server, 1) => (&[0; FINISH_BYTES][..], true),
            (Side::Client, 1) if has_hello => (&[][..], true),
            (Side::Client, 2) if !self.is_handshaking() => (&[0; FINISH_BYTES][..], true),
            _ => return None,
        };
        buffer.extend_from_slice(message);
        self.step_count += 1;
        changes_keys.then(|| self.advance_key().create_keys())
    }

    fn next_1rtt_keys(&mut self) -> Option<KeyPair<Box<dyn PacketKey>>> {
        Some(self.advance_key().create_keys().packet)
    }

    fn is_valid_retry(&self, id: &ConnectionId, _header: &[u8], payload: &[u8]) -> bool {
        payload.ends_with(&TagKey::derive_key(id).compute_tag(0))
    }

    fn export_keying_material(
        &self,
        _output: &mut [u8],
        _label: &[u8],
        _context: &[u8],
    ) -> Result<(), ExportKeyingMaterialError> {
        Err(ExportKeyingMaterialError)
    }
}

#[derive(Clone, Copy)]
struct TagKey(u128);

impl TagKey {
    fn derive_key(bytes: &[u8]) -> Self {
        let digest = Digest::hash_bytes(bytes);
        Self(u128::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes")))
    }

    fn compute_tag(self, packet_number: u64) -> [u8; TAG_BYTES] {
        (self.0 ^ u128::from(packet_number)).to_le_bytes()
    }

    fn create_keys(self) -> Keys {
        Keys {
            header: KeyPair { local: Box::new(self), remote: Box::new(self) },
            packet: KeyPair { local: Box::new(self), remote: Box::new(self) },
        }
    }
}

impl PacketKey for TagKey {
    fn encrypt(&self, packet_number: u64, packet: &mut [u8], _header_bytes: usize) {
        *packet.last_chunk_mut().expect("QUIC reserves the tag") = self.compute_tag(packet_number);
    }

    fn decrypt(
        &self,
        packet_number: u64,
        _header: &[u8],
        payload: &mut BytesMut,
    ) -> Result<(), CryptoError> {
        let plaintext = payload.strip_suffix(&self.compute_tag(packet_number));
        payload.truncate(plaintext.ok_or(CryptoError)?.len());
        Ok(())
    }

    fn tag_len(&self) -> usize {
        TAG_BYTES
    }

    /// This limit and the next are those of AES-GCM.
    fn confidentiality_limit(&self) -> u64 {
        1 << 23
    }

    fn integrity_limit(&self) -> u64 {
        1 << 52
    }
}

impl HeaderKey for TagKey {
    fn decrypt(&self, _number_offset: usize, _packet: &mut [u8]) {}

    fn encrypt(&self, _number_offset: usize, _packet: &mut [u8]) {}

    fn sample_size(&self) -> usize {
        TAG_BYTES
    }
}
