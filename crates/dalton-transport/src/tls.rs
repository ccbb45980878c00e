//! TLS 1.3 with raw Ed25519 public keys (RFC 7250), pinned per peer.
//!
//! A validator key can sign for both TLS and the ledger: TLS 1.3 signs bytes that start with 0x20,
//! and the ledger signs bytes that start with the length of a domain name, at most 14.

use std::sync::Arc;

use curve25519_dalek::edwards::CompressedEdwardsY;
use dalton_types::{ChainId, PrivateKey, PublicKey, Signer};
use quinn_proto::crypto::rustls::{NoInitialCipherSuite, QuicClientConfig, QuicServerConfig};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{
    CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key,
};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};
use sha2::{Digest, Sha512};
use zeroize::Zeroizing;

use crate::PeerCrypto;
use crate::probe::list_protocol_names;

/// The DER bytes before an Ed25519 seed and before an Ed25519 public key (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
const SPKI_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// The local validator's keys for one chain.
pub struct TlsIdentity {
    provider: Arc<CryptoProvider>,
    key: Arc<CertifiedKey>,
    /// The Ed25519 secret scalar before clamping (RFC 8032, section 5.1.5).
    secret_scalar: Zeroizing<[u8; 32]>,
    chain_id: ChainId,
}

impl TlsIdentity {
    pub fn new(private_key: &PrivateKey, chain_id: ChainId) -> Result<Self, Error> {
        let pkcs8 = Zeroizing::new([PKCS8_PREFIX, private_key.get_seed()].concat());
        let signing_key = aws_lc_rs::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(&pkcs8[..]))?;
        let spki = encode_spki(&private_key.get_public_key());
        let expanded_key = Zeroizing::new(<[u8; 64]>::from(Sha512::digest(private_key.get_seed())));
        Ok(Self {
            provider: create_provider(),
            key: Arc::new(CertifiedKey::new(vec![spki.into()], signing_key)),
            secret_scalar: Zeroizing::new(std::array::from_fn(|index| expanded_key[index])),
            chain_id,
        })
    }

    pub fn create_peer_crypto(&self, peer_key: &PublicKey) -> Result<PeerCrypto, Error> {
        let algorithms = self.provider.signature_verification_algorithms;
        let verifier = Arc::new(PinnedKey { spki: Some(encode_spki(peer_key)), algorithms });

        let resolver = AlwaysResolvesClientRawPublicKeys::new(self.key.clone());
        let mut client = ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(resolver));
        client.alpn_protocols = list_protocol_names(self.chain_id);
        client.resumption = Resumption::disabled();

        let resolver = AlwaysResolvesServerRawPublicKeys::new(self.key.clone());
        let mut server = ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(resolver));
        server.alpn_protocols = list_protocol_names(self.chain_id);
        server.send_tls13_tickets = 0;
        server.session_storage = Arc::new(NoServerSessionStorage {});

        let convert_error = |error: NoInitialCipherSuite| Error::General(error.to_string());
        Ok(PeerCrypto {
            client: Arc::new(QuicClientConfig::try_from(client).map_err(convert_error)?),
            server: Arc::new(QuicServerConfig::try_from(server).map_err(convert_error)?),
            dial_key: self.derive_dial_key(peer_key),
        })
    }

    /// Returns the configuration of a TCP port that proves this key to anonymous clients.
    pub fn create_stream_server_config(&self) -> Result<ServerConfig, Error> {
        let resolver = AlwaysResolvesServerRawPublicKeys::new(self.key.clone());
        let mut server = ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(resolver));
        server.send_tls13_tickets = 0;
        Ok(server)
    }

    /// Hashes the X25519 secret of the two validator keys. A `peer_key` that is no curve point
    /// gives a public result, but can complete no handshake.
    fn derive_dial_key(&self, peer_key: &PublicKey) -> [u8; 32] {
        let point = CompressedEdwardsY(peer_key.0).decompress().unwrap_or_default().to_montgomery();
        let secret = Zeroizing::new([point.mul_clamped(*self.secret_scalar).0, self.chain_id.0]);
        blake3::derive_key("Dalton Ledger peer dial key", secret.as_flattened())
    }
}

fn create_provider() -> Arc<CryptoProvider> {
    // With one key exchange group, a handshake never needs a retry round trip.
    Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    })
}

/// Returns the client side of [`TlsIdentity::create_stream_server_config`]. A handshake proves only
/// that the server holds the key that it presents: the caller must check that key before it sends.
pub fn create_stream_client_config() -> Result<ClientConfig, Error> {
    let provider = create_provider();
    let verifier = PinnedKey { spki: None, algorithms: provider.signature_verification_algorithms };
    let mut client = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_no_client_auth();
    client.resumption = Resumption::disabled();
    Ok(client)
}

pub fn decode_spki(spki: &[u8]) -> Option<PublicKey> {
    spki.strip_prefix(SPKI_PREFIX)?.try_into().ok().map(PublicKey)
}

fn encode_spki(public_key: &PublicKey) -> Vec<u8> {
    [SPKI_PREFIX, &public_key.0].concat()
}

/// Accepts exactly one public key, or any if `spki` is `None`.
#[derive(Debug)]
struct PinnedKey {
    spki: Option<Vec<u8>>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl PinnedKey {
    fn check_key(&self, presented: &CertificateDer) -> Result<(), Error> {
        if self.spki.as_deref().is_some_and(|spki| spki != presented.as_ref()) {
            return Err(CertificateError::ApplicationVerificationFailure.into());
        }
        Ok(())
    }
}

/// Defines the methods that the client and server verifier traits have in common.
macro_rules! define_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            presented: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.check_key(presented)?;
            let spki = presented.as_ref().into();
            verify_tls13_signature_with_raw_key(message, &spki, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for PinnedKey {
    fn verify_server_cert(
        &self,
        presented: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(presented).map(|()| ServerCertVerified::assertion())
    }

    define_signature_methods!();
}

impl ClientCertVerifier for PinnedKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        presented: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(presented).map(|()| ClientCertVerified::assertion())
    }

    define_signature_methods!();
}
