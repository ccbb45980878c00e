//! `prepare`, `load` and `check`: validators on other machines, which the user starts and stops.

use std::fs;
use std::net::{IpAddr, Ipv4Addr};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use dalton_client::{Client, Endpoint, SubmitterStatistics, files};
use dalton_simulator::history::{ReferenceTime, TransactionRecord};
use dalton_simulator::report::Report;
use dalton_simulator::workload::Accounts;
use dalton_testnet::{Layout, raise_descriptor_limit};
use dalton_types::{PrivateKey, Timestamp, ValidatorIndex};

use super::archives::register_archives;
use super::directory::{RunFile, ScenarioSource, list_files};
use super::evaluation::FinishedRun;
use super::generator::{Generator, create_runtime};
use super::read_reference_clock;
use super::record_file::{RecordReader, RecordWriter};
use super::usage::measure_validators;

const LOAD_EXTENSION: &str = "load";
const RECORDS_PER_CHUNK: usize = 1 << 16;
/// The start of the measured period, and some of the transactions.
type LoadChunk = (ReferenceTime, Vec<TransactionRecord>);

/// Writes a layout in which validator N runs on host N modulo the number of `hosts`.
pub fn prepare_hosts(
    source: &ScenarioSource,
    hosts: &[String],
    archive_hosts: &[String],
    first_port: u16,
    directory: &Path,
) -> Result<()> {
    let plan = source.create_plan()?;
    ensure!(plan.scenario.faults.is_empty(), "only `run` and `simulate` can inject [[faults]]");
    ensure!(
        !plan.scenario.byzantine.iter().any(|config| config.has_period()),
        "only `run` and `simulate` have byzantine.start_s and byzantine.end_s"
    );
    ensure!(
        plan.scenario.archives.count == 0 || !archive_hosts.is_empty(),
        "the scenario has archives, so --archive-hosts is required"
    );
    let port_count = 2 * plan.validators.len().div_ceil(hosts.len()) as u16;
    ensure!(
        first_port > 0 && first_port.checked_add(port_count - 1).is_some(),
        "--first-port is {first_port}; it must be from 1 to {}",
        u16::MAX - (port_count - 1)
    );
    let get_host = |index: ValidatorIndex| &hosts[index.to_usize() % hosts.len()];
    let get_port = |index: ValidatorIndex| first_port + 2 * (index.to_usize() / hosts.len()) as u16;
    let format_address = |index, port| join_address(get_host(index), port);
    let create_endpoint = |validator| Endpoint {
        validator,
        address: format_address(validator, get_port(validator) + 1),
    };
    let endpoints: Vec<_> = plan.get_all().iter_indexes().map(create_endpoint).collect();
    let accounts = Accounts::derive(&plan, PrivateKey::from_seed).list_genesis_accounts();
    let run_file = RunFile::new(source);
    let adjust_validator = |index, config: &mut dalton_node::NodeConfig| {
        let ip = find_listen_ip(get_host(index));
        config.peer_listen_address = (ip, get_port(index)).into();
        config.client_listen_address = (ip, get_port(index) + 1).into();
        (config.http_listen_address, config.operator_listen_address) = (None, None);
        for (peer, entry) in plan.get_all().iter_indexes().zip(&mut config.peers) {
            entry.address = format_address(peer, get_port(peer));
        }
        config.endpoints.clone_from(&endpoints);
        config.emulation.get_or_insert_default().network = None;
        config.limits = dalton_node::Limits::default();
    };
    let layout = run_file.create_layout(
        directory,
        &plan,
        accounts,
        adjust_validator,
        |archive, config, address| {
            let (host, port) = (
                &archive_hosts[archive % archive_hosts.len()],
                dalton_node_archive::DEFAULT_ARCHIVE_PORT + archive as u16,
            );
            (config.client_listen_address, config.http_listen_address) =
                ((find_listen_ip(host), port).into(), None);
            config.endpoints.clone_from(&endpoints);
            *address = join_address(host, port);
        },
    )?;
    fs::remove_file(layout.get_endpoints_file())?;
    Ok(files::save_endpoints(&layout.get_endpoints_file(), &endpoints)?)
}

fn join_address(host: &str, port: u16) -> String {
    match host.parse::<IpAddr>() {
        Ok(ip) => std::net::SocketAddr::new(ip, port).to_string(),
        Err(_) => format!("{host}:{port}"),
    }
}

fn find_listen_ip(host: &str) -> IpAddr {
    host.parse().unwrap_or(IpAddr::V4(Ipv4Addr::UNSPECIFIED))
}

/// Runs the clients of `region`, or all, and saves their records in `directory`.
pub fn send_load(directory: &Path, region: Option<&str>, start_unix_s: Option<u32>) -> Result<()> {
    let plan = RunFile::load(directory)?.source.create_plan()?;
    let layout = Layout::open(directory)?;
    let endpoints = files::load_endpoints(&layout.get_endpoints_file())?;
    let region_index = region.map(|name| plan.find_region(name)).transpose()?;
    let name = region_index.map_or("all".to_owned(), |index| format!("region-{index}"));
    let path = directory.join(name).with_extension(LOAD_EXTENSION);
    ensure!(!path.exists(), "{} exists: a prepared directory serves one run", path.display());
    raise_descriptor_limit();
    let accounts = Accounts::derive(&plan, PrivateKey::from_seed);
    let (origin, records) = create_runtime(&plan)?.block_on(async {
        if region_index.is_none_or(|region| region == plan.get_region(ValidatorIndex(0))) {
            register_archives(&plan, &layout, &endpoints).await?;
        }
        let context = layout.get_context().clone();
        let generator =
            Generator::connect(plan.clone(), context, &endpoints, region_index, false).await?;
        let now = read_reference_clock();
        let start = start_unix_s.map_or(now.add_seconds(1.0), |start_s| {
            ReferenceTime::from_timestamp(Timestamp(u64::from(start_s) * 1000))
        });
        let late_ms = now.get_ms_since(start);
        ensure!(late_ms <= 0.0, "--start-unix-s passed {late_ms:.0} ms before the load was ready");
        let origin = start.add_seconds(plan.scenario.warm_up_s);
        let clients = generator.list_clients();
        let records = generator.send_workload(origin, accounts).await?;
        let statistics: SubmitterStatistics = clients.iter().map(Client::get_statistics).sum();
        tracing::info!(?statistics, "the load has ended");
        Ok((origin, records))
    })?;
    let mut writer = RecordWriter::<LoadChunk>::create(&path)?;
    // The empty chunk carries the origin even if there is no transaction.
    for chunk in records.chunks(RECORDS_PER_CHUNK).chain([&[][..]]) {
        writer.append_record(&(origin, chunk.to_vec()))?;
    }
    Ok(())
}

/// Checks the load records and observation logs that the user has gathered in `directory`.
pub fn check_directory(directory: &Path) -> Result<Report> {
    let plan = RunFile::load(directory)?.source.create_plan()?;
    let layout = Layout::open(directory)?;
    let endpoints = files::load_endpoints(&layout.get_endpoints_file())?;
    let (mut origin, mut transactions) = (None, Vec::new());
    for path in list_files(directory, LOAD_EXTENSION)? {
        for chunk in RecordReader::<LoadChunk>::open(&path)? {
            let (chunk_origin, records) = chunk?;
            ensure!(
                *origin.get_or_insert(chunk_origin) == chunk_origin,
                "{} has another start time than the other load files",
                path.display()
            );
            transactions.extend(records);
        }
    }
    let origin = origin.with_context(|| format!("{} holds no load file", directory.display()))?;
    let measured = origin..origin.add_seconds(plan.scenario.duration_s);
    let end = transactions.iter().map(|record| record.finished_at).fold(measured.end, Ord::max);
    let run = FinishedRun { plan, layout: &layout, endpoints: &endpoints, origin, faults: &[] };
    let mut checker = create_runtime(&run.plan)?.block_on(run.read_chain(transactions))?;
    run.replay_logs(&mut checker, end)?;
    run.create_report(checker, end, measure_validators(&layout, &measured)?)
}
