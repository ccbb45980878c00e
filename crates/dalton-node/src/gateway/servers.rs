//! A gateway runs one copy of the validator's client server per thread. The copies share only the
//! ledger, the blocks and the clients that forward. The kernel assigns each connection to one.

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;

use dalton_client::Client;
use dalton_client::tls::load_acceptor;
use dalton_network::bind_shared_tcp_listener;
use dalton_types::{Nonce, PrivateKey};
use dalton_validator::Identity;

use super::forwarder::Forwarder;
use super::{GatewayConfig, GatewayState};
use crate::admission::Admission;
use crate::descriptors::ConnectionLimits;
use crate::inbox::Inbox;
use crate::node::bind_listener;
use crate::recovery::LedgerSource;
use crate::server::{AccessConfig, Backend, start_server};
use crate::threads::{ThreadGroup, ThreadPriority};
use crate::{Limits, NodeError};

/// An address that no other process listens on.
struct SharedPort {
    name: &'static str,
    address: SocketAddr,
}

impl SharedPort {
    fn reserve(name: &'static str, address: SocketAddr) -> Result<Self, NodeError> {
        Ok(Self {
            name,
            address: bind_listener(None, name, address)?.local_addr().unwrap_or(address),
        })
    }

    fn add_listener(&self) -> Result<TcpListener, NodeError> {
        let Self { name, address } = *self;
        bind_shared_tcp_listener(address).map_err(|cause| NodeError::Listen {
            name,
            address,
            cause,
        })
    }
}

pub fn start_servers(
    threads: &mut ThreadGroup,
    config: &GatewayConfig,
    key: &PrivateKey,
    state: &Arc<GatewayState>,
    source: &LedgerSource,
    [priority_client, ordinary_client]: [Client; 2],
) -> Result<(), NodeError> {
    let tls = config.tls.as_ref();
    let tls =
        tls.map(|it| load_acceptor(&it.certificate_file, &it.private_key_file)).transpose()?;
    let (context, configurations) = (&source.genesis_context, state.client.share_configurations());
    let (index, thread_count) = (config.index.to_node_index(), config.get_server_thread_count());
    let validator_count = configurations.get_latest().validators.get_count();
    let limits =
        ConnectionLimits::for_gateway(config, thread_count, validator_count).fit_to_process()?;
    let client_port = SharedPort::reserve("client_listen_address", config.client_listen_address)?;
    let reserve_http_port = |address| SharedPort::reserve("http_listen_address", address);
    let http_port = config.http_listen_address.map(reserve_http_port).transpose()?;
    for _ in 0..thread_count {
        let (inbox, (results, result_receiver)) =
            (Inbox::new(threads), tokio::sync::mpsc::unbounded_channel());
        let signer = Arc::new(key.clone());
        let backend = Backend {
            identity: Identity {
                context: context.clone(),
                index,
                signer,
                incarnation: Nonce::ZERO,
            },
            configurations: configurations.clone(),
            limits: Limits::default(),
            max_connections: limits.client_count.div_ceil(thread_count),
            origins: Default::default(),
            prunable_ranges: Default::default(),
            access: AccessConfig::new(config.read_access, context.clone(), key, tls.clone())?,
            admission: Admission::start(
                threads,
                context.clone(),
                inbox.clone(),
                results.clone(),
                Default::default(),
                Default::default(),
            )?,
            inbox: inbox.clone(),
            recent_blocks: state.recent_blocks.clone(),
            reader: source.reader.clone(),
            snapshots: source.snapshots.clone(),
            gateway: Some(state.clone()),
        };
        let http_config = dalton_http::GatewayConfig {
            genesis: source.genesis.clone(),
            configurations: configurations.clone(),
            validator: index,
            node_key: state.entry.public_key,
            regions: Default::default(),
            tls: tls.clone(),
            max_connections: limits.http_count.div_ceil(thread_count),
            origins: backend.origins.clone(),
        };
        let http_listener = http_port.as_ref().map(SharedPort::add_listener).transpose()?;
        let http_requests = crate::http::start_gateway(
            threads,
            http_listener,
            config.http_listen_address,
            http_config,
        )?;
        start_server(
            threads,
            client_port.add_listener()?,
            http_requests,
            backend,
            result_receiver,
        )?;
        let (priority_client, ordinary_client) = (priority_client.clone(), ordinary_client.clone());
        let forwarder =
            Forwarder { state: state.clone(), priority_client, ordinary_client, results };
        threads.spawn_thread("forwarder", ThreadPriority::Normal, move || {
            forwarder.run_until_stopped(&inbox);
            Ok(())
        })?;
    }
    Ok(())
}
