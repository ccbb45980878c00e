//! TLS 1.3 with X.509 certificates, for both ends of a client connection.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::aws_lc_rs::default_provider;
pub use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{PrivateKeyDer, ServerName, UnixTime};
pub use rustls::{CertificateError, Error as VerificationError};
use rustls::{
    ClientConfig, ConfigBuilder, ConfigSide, RootCertStore, ServerConfig, WantsVerifier,
    WantsVersions,
};
use tokio::net::TcpStream;
pub use tokio_rustls::TlsAcceptor;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::files::{FileError, read_private_file};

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
    verifier: Arc<WebPkiServerVerifier>,
}

impl ClientTls {
    pub fn load_system_roots() -> Result<Self, TlsError> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        (!roots.is_empty()).then(|| Self::new(roots)).ok_or(TlsError::NoSystemRoots)
    }

    /// Trusts only the certificates in the PEM file at `path`.
    pub fn load_roots(path: &Path) -> Result<Self, TlsError> {
        let mut roots = RootCertStore::empty();
        for certificate in load_certificates(path)? {
            roots.add(certificate).map_err(describe_file_error(path))?;
        }
        Ok(Self::new(roots))
    }

    fn new(roots: RootCertStore) -> Self {
        let provider = Arc::new(default_provider());
        let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone());
        let verifier = verifier.build().expect("there is a root, and no revocation list");
        let builder = select_versions(ClientConfig::builder_with_provider(provider));
        let config = Arc::new(builder.with_webpki_verifier(verifier.clone()).with_no_client_auth());
        Self { config, verifier }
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
    let key = PrivateKeyDer::from_pem_slice(&read_private_file("TLS key", private_key_file)?)
        .map_err(describe_file_error(private_key_file))?;
    let builder = select_versions(ServerConfig::builder_with_provider(default_provider().into()));
    let config = builder.with_no_client_auth().with_single_cert(certificates, key);
    Ok(Arc::new(config.map_err(describe_file_error(private_key_file))?).into())
}

fn select_versions<S: ConfigSide>(
    builder: ConfigBuilder<S, WantsVersions>,
) -> ConfigBuilder<S, WantsVerifier> {
    builder.with_protocol_versions(&[&rustls::version::TLS13]).expect("the provider has TLS 1.3")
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
