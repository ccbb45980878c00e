//! TLS 1.3 with X.509 certificates, for both ends of a client connection.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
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
pub struct ClientTls(Arc<ClientConfig>);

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
        let builder =
            select_versions(ClientConfig::builder_with_provider(default_provider().into()));
        Self(Arc::new(builder.with_root_certificates(roots).with_no_client_auth()))
    }

    /// `address` is the `HOST:PORT` to which `socket` is connected.
    pub async fn start_session(
        &self,
        address: &str,
        socket: TcpStream,
    ) -> io::Result<TlsStream<TcpStream>> {
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
        let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned());
        TlsConnector::from(self.0.clone()).connect(name.map_err(io::Error::other)?, socket).await
    }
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

fn load_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    let certificates =
        CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let certificates = certificates.map_err(describe_file_error(path))?;
    let error = describe_file_error(path)("it holds no PEM certificate");
    (!certificates.is_empty()).then_some(certificates).ok_or(error)
}

fn describe_file_error<E: ToString>(path: &Path) -> impl Fn(E) -> TlsError {
    move |cause| TlsError::File { path: path.to_owned(), cause: cause.to_string() }
}
