//! The doctor's check of the certificates that clients get.

use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, SystemTime};

use dalton_client::Endpoint;
use dalton_client::tls::ClientTls;
use dalton_node::{Severity, TlsConfig, diagnose_node};
use dalton_node_archive::{ArchiveConfig, diagnose_archive};
use dalton_types::ValidatorIndex;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair,
};
use socket2::{Domain, Socket, Type};

use crate::harness::Cluster;

const DAY: Duration = Duration::from_secs(86_400);

struct Chain {
    server: CertificateParams,
    intermediate: CertificateParams,
    includes_intermediate: bool,
}

struct Deployment {
    cluster: Cluster,
    root: CertifiedIssuer<'static, KeyPair>,
    roots: Option<ClientTls>,
    /// The client port. It does not listen, so the doctor waits for no timeout.
    socket: Socket,
}

fn create_authority(name: &str) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters
}

fn expire_certificate(parameters: &mut CertificateParams) {
    parameters.not_after = (SystemTime::now() - DAY).into();
}

impl Deployment {
    fn new() -> Self {
        let mut cluster = Cluster::create(1, |_| {});
        let key = KeyPair::generate().unwrap();
        let root = CertifiedIssuer::self_signed(create_authority("root"), key).unwrap();
        let [root_file, certificate_file, private_key_file] =
            ["root.pem", "chain.pem", "key.pem"].map(|name| cluster.directory.path().join(name));
        std::fs::write(&root_file, root.pem()).unwrap();
        let config = &mut cluster.configs[0];
        config.tls = Some(TlsConfig { certificate_file, private_key_file });
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
        config.client_listen_address = socket.local_addr().unwrap().as_socket().unwrap();
        let address = config.client_listen_address.to_string();
        config.endpoints = vec![Endpoint { validator: ValidatorIndex(0), address }];
        Self { cluster, root, socket, roots: Some(ClientTls::load_roots(&root_file).unwrap()) }
    }

    fn issue_certificates(&self, change_chain: fn(&mut Chain)) {
        let mut chain = Chain {
            server: CertificateParams::new(["127.0.0.1".to_owned()]).unwrap(),
            intermediate: create_authority("intermediate"),
            includes_intermediate: true,
        };
        change_chain(&mut chain);
        let [key, issuer_key] = [(); 2].map(|()| KeyPair::generate().unwrap());
        let issuer =
            CertifiedIssuer::signed_by(chain.intermediate, issuer_key, &self.root).unwrap();
        let mut text = chain.server.signed_by(&key, &issuer).unwrap().pem();
        text.extend(chain.includes_intermediate.then(|| issuer.pem()));
        let files = self.cluster.configs[0].tls.as_ref().unwrap();
        std::fs::write(&files.certificate_file, text).unwrap();
        std::fs::write(&files.private_key_file, key.serialize_pem()).unwrap();
        std::fs::set_permissions(&files.private_key_file, PermissionsExt::from_mode(0o600))
            .unwrap();
    }

    async fn assert_finding(&self, check: &str, severity: Severity, expected_cause: &str) {
        let findings = diagnose_node(&self.cluster.configs[0], self.roots.clone()).await.unwrap();
        let has_finding = findings.iter().any(|finding| {
            (finding.check.as_str(), finding.severity) == (check, severity)
                && finding.message.contains(expected_cause)
        });
        assert!(has_finding, "no {severity:?} names {expected_cause:?}: {findings:?}");
    }
}

#[tokio::test]
async fn the_doctor_finds_each_certificate_that_clients_reject() {
    let deployment = Deployment::new();
    let check_chain = async |expected_cause, change_chain| {
        deployment.issue_certificates(change_chain);
        deployment.assert_finding("tls_certificate", Severity::Error, expected_cause).await;
    };
    check_chain("expired", |chain| expire_certificate(&mut chain.server)).await;
    check_chain("expired", |chain| expire_certificate(&mut chain.intermediate)).await;
    check_chain("not valid yet", |chain| {
        chain.server.not_before = (SystemTime::now() + DAY).into()
    })
    .await;
    check_chain("UnknownIssuer", |chain| chain.includes_intermediate = false).await;
    check_chain("not valid for name", |chain| chain.server.subject_alt_names.clear()).await;
    check_chain("CaUsedAsEndEntity", |chain| chain.server.is_ca = chain.intermediate.is_ca).await;
    check_chain("extended key usage", |chain| {
        chain.server.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth]
    })
    .await;
}

#[tokio::test]
async fn the_doctor_warns_of_a_near_expiry_and_of_what_it_cannot_check() {
    let mut deployment = Deployment::new();
    deployment
        .issue_certificates(|chain| chain.server.not_after = (SystemTime::now() + DAY).into());
    deployment.assert_finding("tls_certificate", Severity::Warning, "expires within").await;
    deployment.issue_certificates(|_| {});
    deployment.assert_finding("tls_certificate", Severity::Ok, "127.0.0.1").await;

    deployment.cluster.configs[0].endpoints.clear();
    deployment.issue_certificates(|chain| chain.server.subject_alt_names.clear());
    deployment.assert_finding("tls_certificate", Severity::Warning, "endpoints").await;
    deployment.roots = None;
    deployment.assert_finding("tls_certificate", Severity::Warning, "--tls-ca").await;
}

#[tokio::test]
async fn the_doctor_finds_an_expired_certificate_that_was_renewed_without_a_restart() {
    let mut deployment = Deployment::new();
    deployment.issue_certificates(|chain| expire_certificate(&mut chain.server));
    deployment.socket.listen(1).unwrap();
    deployment.cluster.client_listeners[0] = deployment.socket.try_clone().unwrap().into();
    deployment.cluster.start_node(0, None);
    deployment.issue_certificates(|_| {});
    deployment.assert_finding("tls_certificate", Severity::Ok, "").await;
    deployment.assert_finding("tls_loaded_certificate", Severity::Error, "expired").await;
}

#[tokio::test]
async fn the_doctor_finds_the_expired_certificate_of_an_archive() {
    let deployment = Deployment::new();
    let validator = deployment.cluster.configs[0].clone();
    let config = ArchiveConfig {
        genesis_file: validator.genesis_file,
        key_file: validator.key_file,
        client_listen_address: validator.client_listen_address,
        endpoints: validator.endpoints,
        tls_ca_file: Some("root.pem".into()),
        tls: Some(TlsConfig {
            certificate_file: "chain.pem".into(),
            private_key_file: "key.pem".into(),
        }),
        directory: deployment.cluster.directory.path().into(),
        ..ArchiveConfig::default()
    };
    let check_certificate = async || {
        let findings = diagnose_archive(&config, None).await.unwrap();
        findings.into_iter().find(|finding| finding.check == "tls_certificate").unwrap()
    };
    deployment.issue_certificates(|_| {});
    assert_eq!(check_certificate().await.severity, Severity::Ok);
    deployment.issue_certificates(|chain| expire_certificate(&mut chain.server));
    let finding = check_certificate().await;
    assert!(
        finding.severity == Severity::Error && finding.message.contains("expired"),
        "{finding:?}"
    );
}
