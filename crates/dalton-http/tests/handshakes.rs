//! TLS handshakes with an adapter on the test's own thread, so that their order is deterministic.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;

use dalton_client::SharedConfigurations;
use dalton_client::tls::ClientTls;
use dalton_http::{AdapterConfig, AdapterServer};
use dalton_types::testing::TestChain;
use dalton_types::{PublicKey, ValidatorIndex};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig};
use tokio::net::TcpSocket;
use tokio::runtime::Handle;

const CONNECTION_COUNT: usize = 400;

fn create_client_hello() -> Vec<u8> {
    let builder = ClientConfig::builder_with_provider(default_provider().into());
    let builder = builder.with_safe_default_protocol_versions().unwrap();
    let config = builder.with_root_certificates(RootCertStore::empty()).with_no_client_auth();
    let (name, mut bytes) = ("localhost".try_into().unwrap(), Vec::new());
    ClientConnection::new(config.into(), name).unwrap().write_tls(&mut bytes).unwrap();
    bytes
}

#[tokio::test]
async fn a_handshake_overtakes_those_of_another_address() {
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let (certificates, key) = (vec![certified.cert.der().clone()], certified.signing_key.into());
    let builder = ServerConfig::builder_with_provider(default_provider().into());
    let builder = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let tls = builder.with_single_cert(certificates.clone(), key).unwrap();
    let TestChain { genesis, context, .. } = TestChain::new(&[1], 0);
    let (adapter, _requests) = AdapterServer::new(AdapterConfig {
        node_key: PublicKey::ZERO,
        genesis,
        configurations: SharedConfigurations::new(context),
        validator: ValidatorIndex(0),
        regions: Default::default(),
        max_connections: 1024,
        origins: Default::default(),
        tls: Some(Arc::new(tls).into()),
    });
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(adapter.serve_http(listener, Handle::current()));
    let complete_handshake = async || {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
        let (socket, tls) =
            (socket.connect(address).await, ClientTls::from_roots(certificates.clone()));
        tls.start_session(&address.to_string(), socket.unwrap()).await.unwrap()
    };
    complete_handshake().await;
    let sockets: Vec<_> =
        (0..CONNECTION_COUNT).map(|_| TcpStream::connect(address).unwrap()).collect();
    // The adapter accepts connections in order.
    complete_handshake().await;

    let client_hello = create_client_hello();
    for mut socket in &sockets {
        socket.write_all(&client_hello).unwrap();
        socket.set_nonblocking(true).unwrap();
    }
    complete_handshake().await;
    let earlier_count = sockets.into_iter().filter_map(|mut it| it.read(&mut [0]).ok()).count();
    assert!(earlier_count < CONNECTION_COUNT * 3 / 4, "{earlier_count} handshakes came first");
}
