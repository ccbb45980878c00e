//! Checks of a node's files, links, clock, processor and disk. They change nothing, so the node may run.

use std::collections::HashSet;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use dalton_client::tls::ClientTls;
use dalton_client::{Client, ClientConfig, files};
use dalton_client_protocol::{
    FrameReader, Hello, MAX_RESPONSE_BYTES, Query, Reply, Request, Response, encode_frame,
};
use dalton_network::{IdentityMismatch, ProbeError, bind_tcp_listener, bind_udp_socket};
use dalton_node_runtime::{
    CertificateCheck, Finding, NodeError, STATUS_TIMEOUT, Severity, get_local_address,
};
use dalton_node_setup::{Membership, NodeConfig, list_endpoints, load_tls};
use dalton_storage::{StorageConfig, check_directory};
use dalton_types::{ChainContext, MAX_SOURCE_ERROR, ReplicationStatus, Signer, ValidatorIndex};
use rustix::fs::OFlags;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::capacity_check::{
    WRITTEN_MIB, check_cpu_capacity, check_disk_capacity, measure_median_duration,
};
use crate::clock_error_bound::read_error_bound;

/// The recovery and safe-lead figures assume round trips up to this.
const MAX_ASSUMED_ROUND_TRIP: Duration = Duration::from_millis(350);
/// A commit takes three syncs in a row.
const MAX_SYNC_DURATION: Duration = Duration::from_millis(20);
const SYNC_SAMPLE_COUNT: usize = 21;

/// Fails only if the genesis file, a key or the peer list would keep the node from starting.
/// `tls` has the roots that clients trust.
pub async fn diagnose_node(
    config: &NodeConfig,
    tls: Option<ClientTls>,
) -> Result<Vec<Finding>, NodeError> {
    let context = Arc::new(files::load_genesis(&config.genesis_file)?.1);
    let public_key = files::load_private_key(&config.key_file)?.get_public_key();
    let membership = Membership::load_latest(config, context.clone(), public_key)?;
    let identity = format!("validator {} of chain {}", membership.index, context.chain_id);
    load_tls(config)?;
    let storage = StorageConfig::new(&config.data_directory, context.clone(), membership.index);
    let mut findings = vec![
        match check_directory(&storage) {
            Err(error) => {
                Severity::Error.create_finding("identity", format!("{identity}, but {error}"))
            }
            Ok(()) => Severity::Ok.create_finding("identity", identity),
        },
        check_listener("peer_listen_address", config.peer_listen_address, bind_udp_socket),
        check_listener("client_listen_address", config.client_listen_address, bind_tcp_listener),
    ];
    findings.extend(check_peers(config, &membership));
    findings.push(check_clock_source());
    let mut endpoints = list_endpoints(config, &membership.linked_context);
    let own_endpoints = endpoints.iter().filter(|endpoint| endpoint.validator == membership.index);
    let mut public_addresses = Vec::from_iter(own_endpoints.map(|it| it.address.clone()));
    public_addresses.dedup();
    findings.extend(check_client_port(config, &membership, public_addresses, tls.clone()).await?);
    // A client takes one address per validator, and the ledger's come first.
    let mut listed = HashSet::from([membership.index]);
    endpoints.retain(|endpoint| listed.insert(endpoint.validator));
    let client_config =
        ClientConfig { lookup_timeout: STATUS_TIMEOUT, tls, ..ClientConfig::new(endpoints) };
    findings.push(check_clock_offset(&membership.linked_context, client_config).await);
    let latest_context = &membership.linked_context;
    findings.push(check_cpu_capacity(latest_context, config.limits.verification_thread_count));
    findings.extend(check_disk(config, latest_context).unwrap_or_else(|error| {
        let message = format!("cannot use {}: {error}", config.data_directory.display());
        vec![Severity::Error.create_finding("disk", message)]
    }));
    Ok(findings)
}

async fn check_client_port(
    config: &NodeConfig,
    membership: &Membership,
    public_addresses: Vec<String>,
    roots: Option<ClientTls>,
) -> Result<Vec<Finding>, NodeError> {
    let local_address = get_local_address(config.client_listen_address);
    let create_check =
        |files| CertificateCheck::new(files, roots, public_addresses, local_address.to_string());
    let (tls, mut findings) = (config.tls.as_ref().map(create_check).transpose()?, Vec::new());
    if let Some((check, files)) = tls.as_ref().zip(config.tls.as_ref()) {
        findings = check.check_file(files)?;
        findings.extend(check.check_listener().await);
    }
    let hello = Hello::new(membership.linked_context.chain_id, membership.index);
    let query = async {
        match &tls {
            Some(check) => fetch_status(check.connect_to_listener().await?.0, hello).await,
            None => {
                let socket = TcpStream::connect(local_address).await?;
                fetch_status(dalton_client::tls::start_node_key_session(socket).await?.0, hello)
                    .await
            }
        }
    };
    findings.push(
        match timeout(STATUS_TIMEOUT, query).await.unwrap_or_else(|error| Err(error.into())) {
            Ok(replication) => {
                let state = replication.get_state();
                let message = format!("{}: {}", state.get_name(), state.get_description());
                Severity::Warning
                    .unless(replication.status.is_ready())
                    .create_finding("state", message)
            }
            Err(error) => {
                Severity::Warning.create_finding("state", format!("unreachable: {error}"))
            }
        },
    );
    Ok(findings)
}

/// A [`Client`] would need the addresses of other validators too.
async fn fetch_status(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    hello: Hello,
) -> Result<ReplicationStatus, Box<dyn std::error::Error + Send + Sync>> {
    let request = Request::Query { request_id: 0, query: Query::ReplicationStatus };
    stream.write_all(&[encode_frame(&hello), encode_frame(&request)].concat()).await?;
    stream.flush().await?;
    let mut frames = FrameReader::new(stream, MAX_RESPONSE_BYTES);
    frames.read_hello(&hello).await?;
    match frames.read_frame().await? {
        Response::Reply { reply: Reply::ReplicationStatus(status), .. } => Ok(status),
        _ => Err("the reply is not a status".into()),
    }
}

fn check_listener<T>(
    name: &str,
    address: SocketAddr,
    bind_socket: fn(SocketAddr) -> io::Result<T>,
) -> Finding {
    let (severity, state) = match bind_socket(address) {
        Err(error) if error.kind() != ErrorKind::AddrInUse => (Severity::Error, error.to_string()),
        _ if address.ip().is_loopback() => {
            (Severity::Warning, "only this machine can connect".into())
        }
        Err(_) => (Severity::Ok, "in use, as expected if the validator runs".into()),
        Ok(_) => (Severity::Ok, "free".into()),
    };
    severity.create_finding(name, format!("{address}: {state}"))
}

fn check_peers(config: &NodeConfig, membership: &Membership) -> Vec<Finding> {
    let context = &membership.linked_context;
    let peers = context.validators.iter_entries().map(|(index, entry)| (index, entry.public_key));
    let own_address = get_local_address(config.peer_listen_address).to_string();
    let get_address = |index: ValidatorIndex| match index == membership.index {
        true => &own_address,
        false => &membership.peer_addresses[index.to_usize()],
    };
    let mut results: Vec<_> = std::thread::scope(|scope| {
        let start_probe = |(index, public_key)| {
            let address = get_address(index);
            scope.spawn(move || {
                (index, dalton_network::probe_peer(address, context.chain_id, index, public_key))
            })
        };
        let probes: Vec<_> = peers.map(start_probe).collect();
        probes.into_iter().map(|probe| probe.join().expect("a probe does not panic")).collect()
    });
    let own_result = results.extract_if(.., |(index, _)| *index == membership.index).next();
    let own_error = own_result.and_then(|(_, result)| result.err());
    let reachable = results
        .iter()
        .filter(|(_, result)| is_reachable(result, own_error.as_ref()))
        .map(|(index, _)| *index);
    let stake = context.validators.sum_stake(reachable.chain([membership.index]));
    let required = context.validators.get_quorum_stake();
    let message =
        format!("stake {stake} is reachable, its own included; a quorum needs {required}");
    let quorum = Severity::Error.unless(stake >= required).create_finding("quorum", message);
    let describe_result = |(index, result): (ValidatorIndex, Result<Duration, _>)| {
        let is_ok = result.as_ref().is_ok_and(|&round_trip| round_trip <= MAX_ASSUMED_ROUND_TRIP);
        let state = match result {
            Ok(round_trip) => format!("round trip {round_trip:.1?}"),
            Err(_) if is_reachable(&result, own_error.as_ref()) => {
                "it runs the protocol of the running validator, which this binary lacks".into()
            }
            Err(error) => format!("{error}"),
        };
        let message = format!("{}: {state}", get_address(index));
        Severity::Warning.unless(is_ok).create_finding(format_args!("peer {index}"), message)
    };
    results.into_iter().map(describe_result).chain([quorum]).collect()
}

/// `own_error` is that of probing the running validator. Until a switch, that and its peers can run
/// another release than this binary.
fn is_reachable(result: &Result<Duration, ProbeError>, own_error: Option<&ProbeError>) -> bool {
    use IdentityMismatch::{LocalVersionTooOld, RemoteVersionTooOld};
    match (result, own_error) {
        (Err(ProbeError::Mismatch(mismatch)), Some(ProbeError::Mismatch(own_mismatch))) => {
            mismatch == own_mismatch
                && matches!(mismatch, RemoteVersionTooOld(_) | LocalVersionTooOld(_))
        }
        _ => result.is_ok(),
    }
}

/// Checks the kernel's error bound, whichever daemon disciplines the system clock.
pub fn check_clock_source() -> Finding {
    check_error_bound(read_error_bound())
}

fn check_error_bound(bound: io::Result<Duration>) -> Finding {
    let is_ok = bound.as_ref().is_ok_and(|&bound| bound <= MAX_SOURCE_ERROR);
    let advice =
        if is_ok { "" } else { "; run an NTP or PTP daemon that polls at least every 16 s" };
    let message = match bound {
        Ok(bound) => format!(
            "the system clock's error bound is {bound:.1?}; the limit is {MAX_SOURCE_ERROR:?}{advice}"
        ),
        Err(error) => format!("adjtimex cannot read the system clock's error bound: {error}"),
    };
    Severity::Error.unless(is_ok).create_finding("clock_source", message)
}

async fn check_clock_offset(context: &Arc<ChainContext>, config: ClientConfig) -> Finding {
    let validators: Vec<_> = config.endpoints.iter().map(|endpoint| endpoint.validator).collect();
    let mut samples = Vec::new();
    if let Ok(client) = Client::new(context.clone(), config) {
        let measurements =
            validators.into_iter().map(|index| measure_offset(client.clone(), index));
        samples.extend(measurements.collect::<JoinSet<_>>().join_all().await.into_iter().flatten());
    }
    samples.sort_by(|left, right| left.0.total_cmp(&right.0));
    let Some(&(offset_ms, error_ms)) = samples.get(samples.len() / 2) else {
        let message = "unknown: too few validators in the config key endpoints are available";
        return Severity::Warning.create_finding("clock_offset", message);
    };
    let message = format!(
        "the system clock is {offset_ms:+.1} ms (±{error_ms:.1}) from the median of {} validators; \
         the limit is {MAX_SOURCE_ERROR:?}",
        samples.len()
    );
    let is_ok = offset_ms.abs() - error_ms <= MAX_SOURCE_ERROR.as_secs_f64() * 1e3;
    Severity::Error.unless(is_ok).create_finding("clock_offset", message)
}

/// Returns the system clock minus the validator's corrected clock, and the error bound, in ms.
async fn measure_offset(client: Client, validator: ValidatorIndex) -> Option<(f64, f64)> {
    let read_system_ms = || Some(SystemTime::UNIX_EPOCH.elapsed().ok()?.as_secs_f64() * 1e3);
    // The first request opens the connection.
    client.get_status(validator).await.ok()?;
    let sent_ms = read_system_ms()?;
    let status = client.get_status(validator).await.ok().filter(|status| status.is_available)?;
    // The status has whole milliseconds.
    let error_ms = (read_system_ms()? - sent_ms) / 2.0 + 1.0;
    Some((sent_ms + error_ms - 1.0 - status.cluster_time_ms.0 as f64, error_ms))
}

fn check_disk(config: &NodeConfig, context: &ChainContext) -> io::Result<Vec<Finding>> {
    let path = std::path::absolute(&config.data_directory)?;
    let directory = path.ancestors().find(|path| path.exists()).unwrap_or(Path::new("/"));
    let free_mib = dalton_storage::read_free_bytes(directory).map_err(io::Error::other)? >> 20;
    let min_free_mib = u64::from(config.limits.min_free_disk_mib);
    let space = format!("{free_mib} MiB free; submissions are refused below {min_free_mib} MiB");

    // The file has no name, so a running validator never sees it.
    let file = tempfile::tempfile_in(directory)?;
    let median = measure_median_duration(SYNC_SAMPLE_COUNT, || {
        file.write_all_at(&[1; 4096], 0).and_then(|()| file.sync_data())
    })?;
    // The sample must not fill the disk of a running validator.
    let has_space = free_mib >= min_free_mib + WRITTEN_MIB;
    let capacity = has_space.then(|| check_disk_capacity(context, &file)).transpose()?;
    rustix::fs::fcntl_setfl(&file, OFlags::DIRECT)
        .map_err(|error| io::Error::other(format!("O_DIRECT is not supported: {error}")))?;
    let sync =
        format!("the median sync takes {median:.1?}; expected at most {MAX_SYNC_DURATION:?}");
    let findings = [
        Severity::Error.unless(free_mib >= min_free_mib).create_finding("disk_space", space),
        Severity::Warning.unless(median <= MAX_SYNC_DURATION).create_finding("disk_sync", sync),
    ];
    Ok(findings.into_iter().chain(capacity).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clock_source_is_ok_only_with_an_error_bound_within_20_ms() {
        for (bound_ms, expected) in [
            (1, Severity::Ok),
            (20, Severity::Ok),
            (21, Severity::Error),
            (15_999, Severity::Error),
        ] {
            let finding = check_error_bound(Ok(Duration::from_millis(bound_ms)));
            assert_eq!(finding.severity, expected, "{}", finding.message);
        }
        let finding = check_error_bound(Err(ErrorKind::PermissionDenied.into()));
        assert_eq!(finding.severity, Severity::Error);
    }

    #[test]
    fn a_peer_of_another_protocol_is_reachable_only_if_the_running_validator_has_that_protocol() {
        use IdentityMismatch::{RemoteVersionTooOld, WrongKey};
        for (mismatch, own_mismatch, expected) in [
            (RemoteVersionTooOld(6), Some(RemoteVersionTooOld(6)), true),
            (RemoteVersionTooOld(5), Some(RemoteVersionTooOld(6)), false),
            (RemoteVersionTooOld(6), None, false),
            (WrongKey, Some(WrongKey), false),
        ] {
            let own_error = own_mismatch.map(ProbeError::from);
            assert_eq!(is_reachable(&Err(mismatch.into()), own_error.as_ref()), expected);
        }
    }
}
