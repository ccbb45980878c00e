//! TLS for both ends of a client connection, with the node's key in the ledger or with an X.509
//! certificate. A node requires TLS 1.3, and a client also accepts 1.2 from a proxy.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::SystemTime;

use dalton_transport::{TlsIdentity, create_stream_client_config, decode_spki};
use dalton_types::{ChainId, PrivateKey, PublicKey};
use rustls::client::WantsClientCert;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::aws_lc_rs::default_provider;
pub use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{Acceptor, CertificateType};
pub use rustls::{CertificateError, Error as VerificationError};
use rustls::{ClientConfig, ConfigBuilder, ConnectionCommon, RootCertStore, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
pub use tokio_rustls::TlsAcceptor;
use tokio_rustls::client::TlsStream;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector, server};

use crate::files::{FileError, read_private_file};
use crate::protocol::TLS_EXPORTER_LABEL;
use crate::tls_verifier::CertificateVerifier;

#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("cannot use the TLS file {path}: {cause}")]
    File { path: PathBuf, cause: String },
    #[error(transparent)]
    KeyFile(#[from] FileError),
    #[error("the system has no trusted TLS certificates; name a certificate authority's file")]
    NoSystemRoots,
}

/// The certificate authorities that a client trusts. A certificate must name the host of the
/// address that the client dials.
#[derive(Clone, Debug)]
pub struct ClientTls {
    config: Arc<ClientConfig>,
    verifier: Arc<CertificateVerifier>,
}

impl ClientTls {
    pub fn load_system_roots() -> Result<Self, TlsError> {
        let tls = Self::load_default();
        (!tls.verifier.roots.is_empty()).then_some(tls).ok_or(TlsError::NoSystemRoots)
    }

    /// As [`Self::load_system_roots`], but on a system without any it refuses every server.
    pub fn load_default() -> Self {
        Self::from_roots(rustls_native_certs::load_native_certs().certs)
    }

    /// Trusts only the certificates in the PEM file at `path`.
    pub fn load_roots(path: &Path) -> Result<Self, TlsError> {
        let certificates = load_certificates(path)?;
        for certificate in &certificates {
            webpki::anchor_from_trusted_cert(certificate).map_err(describe_file_error(path))?;
        }
        Ok(Self::from_roots(certificates))
    }

    /// Ignores the certificates that do not parse.
    pub fn from_roots(trusted: Vec<CertificateDer<'static>>) -> Self {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(trusted.iter().cloned());
        let algorithms = default_provider().signature_verification_algorithms;
        let verifier = Arc::new(CertificateVerifier { trusted, roots, algorithms });
        Self { config: start_client_config(&verifier).with_no_client_auth().into(), verifier }
    }

    /// Authenticates to a proxy with the certificates and the private key in the PEM file at `path`.
    pub fn load_identity(self, path: &Path) -> Result<Self, TlsError> {
        let (certificates, key) = (load_certificates(path)?, load_key(path)?);
        let config = start_client_config(&self.verifier).with_client_auth_cert(certificates, key);
        Ok(Self { config: config.map_err(describe_file_error(path))?.into(), ..self })
    }

    pub(crate) fn to_config(&self) -> ClientConfig {
        ClientConfig::clone(&self.config)
    }

    /// `address` is the `HOST:PORT` to which `socket` is connected.
    pub async fn start_session(
        &self,
        address: &str,
        socket: TcpStream,
    ) -> io::Result<TlsStream<TcpStream>> {
        let name = parse_server_name(address).map_err(io::Error::other)?;
        TlsConnector::from(self.config.clone()).connect(name, socket).await
    }

    /// Verifies a server's certificate and its intermediates as a session with `address` at `time` would.
    pub fn verify_certificates(
        &self,
        certificates: &[CertificateDer],
        address: &str,
        time: SystemTime,
    ) -> Result<(), VerificationError> {
        let (certificate, intermediates) =
            certificates.split_first().ok_or(VerificationError::NoCertificatesPresented)?;
        let since_epoch = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let (name, time) = (parse_server_name(address)?, UnixTime::since_unix_epoch(since_epoch));
        self.verifier.verify_server_cert(certificate, intermediates, &name, &[], time).map(drop)
    }
}

/// Returns the key that the node has proven to hold, which the caller must check.
pub async fn start_node_key_session(
    socket: TcpStream,
) -> io::Result<(TlsStream<TcpStream>, PublicKey)> {
    static CONNECTOR: LazyLock<TlsConnector> = LazyLock::new(|| {
        Arc::new(create_stream_client_config().expect("the provider has TLS 1.3")).into()
    });
    let stream = CONNECTOR.connect(socket.peer_addr()?.ip().into(), socket).await?;
    let presented = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let key = presented.and_then(|spki| decode_spki(spki));
    Ok((stream, key.ok_or_else(|| io::Error::other("the node presents no Ed25519 key"))?))
}

/// Returns a value that the two ends of this session share with no other session.
pub fn export_session_id<Side>(session: &ConnectionCommon<Side>) -> io::Result<[u8; 32]> {
    session.export_keying_material([0; 32], TLS_EXPORTER_LABEL, None).map_err(io::Error::other)
}

/// The TLS of a node's binary port.
#[derive(Clone)]
pub struct ServerTls {
    node_key: Arc<ServerConfig>,
    certificate: Option<TlsAcceptor>,
}

impl ServerTls {
    pub fn new(key: &PrivateKey, chain_id: ChainId, certificate: Option<TlsAcceptor>) -> Self {
        let config =
            TlsIdentity::new(key, chain_id).and_then(|it| it.create_stream_server_config());
        Self { node_key: config.expect("the provider has Ed25519 and TLS 1.3").into(), certificate }
    }

    pub fn has_certificate(&self) -> bool {
        self.certificate.is_some()
    }

    /// Presents the certificate only to a client that does not ask for the key. Returns the session
    /// and its id.
    pub async fn accept_session<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
    ) -> io::Result<(server::TlsStream<S>, [u8; 32])> {
        let handshake = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        let requests_key = (handshake.client_hello().server_cert_types())
            .is_some_and(|types| types.contains(&CertificateType::RawPublicKey));
        let certificate = self.certificate.as_ref().filter(|_| !requests_key);
        let config = certificate.map_or(&self.node_key, TlsAcceptor::config);
        let stream = handshake.into_stream(config.clone()).await?;
        let session_id = export_session_id(stream.get_ref().1)?;
        Ok((stream, session_id))
    }
}

fn parse_server_name(address: &str) -> Result<ServerName<'static>, VerificationError> {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
    ServerName::try_from(host.trim_matches(['[', ']']).to_owned())
        .map_err(|error| VerificationError::General(format!("{error}: {host:?}")))
}

/// Both files are PEM. `certificate_file` holds the server's certificate, then any intermediates.
pub fn load_acceptor(
    certificate_file: &Path,
    private_key_file: &Path,
) -> Result<TlsAcceptor, TlsError> {
    let certificates = load_certificates(certificate_file)?;
    let key = load_key(private_key_file)?;
    let builder = ServerConfig::builder_with_provider(default_provider().into())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has TLS 1.3");
    let config = builder.with_no_client_auth().with_single_cert(certificates, key);
    Ok(Arc::new(config.map_err(describe_file_error(private_key_file))?).into())
}

fn start_client_config(
    verifier: &Arc<CertificateVerifier>,
) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    let builder = ClientConfig::builder_with_provider(default_provider().into());
    let builder = builder.with_safe_default_protocol_versions().expect("the provider has them");
    builder.dangerous().with_custom_certificate_verifier(verifier.clone())
}

fn load_key(path: &Path) -> Result<PrivateKeyDer<'static>, TlsError> {
    PrivateKeyDer::from_pem_slice(&read_private_file("TLS key", path)?)
        .map_err(describe_file_error(path))
}

/// Returns at least one certificate.
pub fn load_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    let certificates =
        CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let certificates = certificates.map_err(describe_file_error(path))?;
    let error = describe_file_error(path)("it holds no PEM certificate");
    (!certificates.is_empty()).then_some(certificates).ok_or(error)
}

fn describe_file_error<E: ToString>(path: &Path) -> impl Fn(E) -> TlsError {
    move |cause| TlsError::File { path: path.to_owned(), cause: cause.to_string() }
}
