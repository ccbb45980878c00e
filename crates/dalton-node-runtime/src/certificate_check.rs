//! The doctor's checks of a node's TLS certificates, by the verifier that clients use.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, SystemTime};

use dalton_client::tls::VerificationError::InvalidCertificate;
use dalton_client::tls::{
    CertificateDer, CertificateError, ClientTls, TlsError, VerificationError, load_certificates,
};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

use crate::{Finding, Severity, TlsConfig};

const EXPIRY_WARNING_DAYS: u64 = 14;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);

pub struct CertificateCheck {
    roots: ClientTls,
    /// Whether the operator has named the roots. Otherwise clients may trust others.
    has_named_roots: bool,
    /// What clients dial, as far as it is known.
    public_addresses: Vec<String>,
    local_address: String,
}

impl CertificateCheck {
    pub fn new(
        files: &TlsConfig,
        roots: Option<ClientTls>,
        public_addresses: Vec<String>,
        local_address: String,
    ) -> Result<Self, TlsError> {
        let has_named_roots = roots.is_some();
        // A container may have no system roots, and the validity period needs none.
        let roots = roots
            .map_or_else(ClientTls::load_system_roots, Ok)
            .or_else(|_| ClientTls::load_roots(&files.certificate_file))?;
        Ok(Self { roots, has_named_roots, public_addresses, local_address })
    }

    pub fn check_file(&self, files: &TlsConfig) -> Result<Vec<Finding>, TlsError> {
        let certificates = load_certificates(&files.certificate_file)?;
        let check_address = |address: &String| {
            let (severity, state) = self.check_certificates(&certificates, address);
            let message = format!("{} for {address}: {state}", files.certificate_file.display());
            severity.create_finding("tls_certificate", message)
        };
        Ok(self.list_addresses().iter().map(check_address).collect())
    }

    /// Checks what the running node loaded at its start. Returns `None` if it does not run.
    pub async fn check_listener(&self) -> Option<Finding> {
        let address = &self.list_addresses()[0];
        let handshake = self.connect_to_listener();
        let (severity, state) =
            match tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await.ok()? {
                Ok((_, chain)) => self.check_certificates(&chain, address),
                Err(error) => match error.get_ref()?.downcast_ref()? {
                    error @ InvalidCertificate(_) => self.describe_rejection(error),
                    error => (Severity::Error, format!("the handshake fails: {error}")),
                },
            };
        let message = format!("the certificate in use until the next start: {state}");
        Some(severity.create_finding("tls_loaded_certificate", message))
    }

    pub async fn connect_to_listener(
        &self,
    ) -> io::Result<(impl AsyncRead + AsyncWrite + Unpin, Vec<CertificateDer<'static>>)> {
        let socket = TcpStream::connect(&self.local_address).await?;
        let stream = self.roots.start_session(&self.list_addresses()[0], socket).await?;
        let certificates = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
        Ok((stream, certificates))
    }

    fn list_addresses(&self) -> &[String] {
        match &self.public_addresses[..] {
            [] => std::slice::from_ref(&self.local_address),
            addresses => addresses,
        }
    }

    fn check_certificates(&self, chain: &[CertificateDer], address: &str) -> (Severity, String) {
        let verify_after_days = |day_count: u64| {
            let time = SystemTime::now() + Duration::from_hours(24 * day_count);
            self.roots.verify_certificates(chain, address, time)
        };
        match verify_after_days(0) {
            Err(error) => self.describe_rejection(&error),
            Ok(()) if verify_after_days(EXPIRY_WARNING_DAYS).is_err() => {
                (Severity::Warning, format!("it expires within {EXPIRY_WARNING_DAYS} days"))
            }
            Ok(()) => (Severity::Ok, "clients accept it".to_owned()),
        }
    }

    fn describe_rejection(&self, error: &VerificationError) -> (Severity, String) {
        use CertificateError::{NotValidForName, NotValidForNameContext, UnknownIssuer};
        let (severity, advice) = match error {
            InvalidCertificate(UnknownIssuer) if !self.has_named_roots => {
                (Severity::Warning, "; if they trust a private authority, give it with --tls-ca")
            }
            InvalidCertificate(UnknownIssuer) => {
                (Severity::Error, "; its issuer is not trusted, or an intermediate is missing")
            }
            InvalidCertificate(NotValidForName | NotValidForNameContext { .. })
                if self.public_addresses.is_empty() =>
            {
                (
                    Severity::Warning,
                    "; if they dial another host, list it on the ledger or in a validator's endpoints",
                )
            }
            _ => (Severity::Error, ""),
        };
        (severity, format!("clients reject it: {error}{advice}"))
    }
}

/// Returns the address at which this machine reaches a listener.
pub fn get_local_address(mut listen_address: SocketAddr) -> SocketAddr {
    if listen_address.ip().is_unspecified() {
        listen_address.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    listen_address
}
