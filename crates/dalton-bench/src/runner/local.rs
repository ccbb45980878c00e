//! `dalton-bench run`: all validators and clients on this machine.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use dalton_client::{Client, ClientConfig, SubmitterStatistics};
use dalton_node::{Limits, PruningConfig};
use dalton_simulator::faults::FaultSchedule;
use dalton_simulator::history::ReferenceTime;
use dalton_simulator::plan::Plan;
use dalton_simulator::report::Report;
use dalton_simulator::workload::{Accounts, Workload};
use dalton_testnet::{Launcher, Lifetime, Testnet};
use dalton_types::PrivateKey;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;

use super::archives::register_archives;
use super::directory::{RunFile, ScenarioSource};
use super::evaluation::FinishedRun;
use super::generator::{Generator, create_runtime};
use super::injector::Injector;
use super::upgrade::Upgrade;
use super::usage::{Usage, measure_host, measure_validators};
use super::{get_duration_until, read_reference_clock};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(120);
/// Lets the sender threads start before the first request is due.
const START_DELAY_MS: f64 = 100.0;

/// Runs the scenario in a temporary directory under `data_directory`, and deletes that directory
/// at the end, also on SIGINT, SIGTERM or SIGHUP. `keep_logs` keeps all but the validators' data.
pub fn run_scenario(
    source: &ScenarioSource,
    data_directory: &Path,
    keep_logs: bool,
) -> Result<Report> {
    let plan = source.create_plan()?;
    check_free_disk(&plan, data_directory)?;
    create_runtime(&plan)?.block_on(async {
        let [mut interrupt, mut terminate, mut hangup] = [
            signal(SignalKind::interrupt())?,
            signal(SignalKind::terminate())?,
            signal(SignalKind::hangup())?,
        ];
        let mut directory = tempfile::Builder::new()
            .prefix("dalton-bench-")
            .tempdir_in(data_directory)
            .context("cannot create the run's directory")?;
        let accounts = Accounts::derive(&plan, PrivateKey::from_seed);
        let genesis_accounts = accounts.list_genesis_accounts();
        let run_file = RunFile::new(source);
        let layout = run_file.create_layout(
            directory.path(),
            &plan,
            genesis_accounts,
            |_, _| {},
            |_, _, _| {},
        )?;
        let stores = (0..layout.get_archive_count())
            .map(|archive| layout.get_archive_directory(archive).join("store"));
        let data_directories: Vec<_> = layout
            .iter_validators()
            .map(|index| layout.get_data_directory(index))
            .chain(stores)
            .collect();
        let testnet = Testnet::new(layout, Lifetime::Attached)?;
        // Dropping the future drops the testnet, which kills the validators.
        let report = tokio::select! {
            report = run_testnet(plan.clone(), testnet, accounts) => Some(report),
            _ = interrupt.recv() => None,
            _ = terminate.recv() => None,
            _ = hangup.recv() => None,
        };
        if keep_logs {
            data_directories
                .iter()
                .filter(|path| path.exists())
                .try_for_each(fs::remove_dir_all)?;
            directory.disable_cleanup(true);
            tracing::info!(directory = %directory.path().display(), "keeping the logs");
        }
        let Some(report) = report else { bail!("the run was interrupted") };
        report
    })
}

async fn run_testnet(
    plan: Arc<Plan>,
    mut testnet: Testnet,
    accounts: Accounts<PrivateKey>,
) -> Result<Report> {
    tracing::info!(validator_count = plan.validators.len(), "starting the validators");
    let launcher = Launcher::new(std::env::current_exe()?, ["node"]);
    testnet.start_all(&launcher)?;
    testnet.wait_until_committing(STARTUP_TIMEOUT).await?;
    let context = testnet.get_layout().get_context().clone();
    let endpoints = testnet.get_layout().get_endpoints();
    let client = Client::new(context.clone(), ClientConfig::new(endpoints.clone()))?;
    register_archives(&plan, testnet.get_layout(), &endpoints).await?;
    let archive_launcher = Launcher::new(&launcher.program, ["archive"]);
    if plan.scenario.archives.start_s.is_none() {
        testnet.start_archives(&archive_launcher)?;
    }
    let upgrade = Upgrade::stage_next_build(&plan, testnet.get_layout())?;
    let generator = Generator::connect(plan.clone(), context, &endpoints, None, true).await?;

    tracing::info!("sending the load");
    let origin = read_reference_clock().add_ms(START_DELAY_MS).add_seconds(plan.scenario.warm_up_s);
    super::control::write_origin(testnet.get_layout().get_directory(), origin)?;
    let measured = origin..origin.add_seconds(plan.scenario.duration_s);
    let host_usage = tokio::spawn(async move {
        [read_usage_at(measured.start).await, read_usage_at(measured.end).await]
    });
    let upgrade =
        upgrade.map(|upgrade| tokio::spawn(upgrade.switch_release(client.clone(), origin)));
    let mut injector = Injector {
        plan: &plan,
        testnet: &mut testnet,
        launcher: &launcher,
        client: &client,
        schedule: FaultSchedule::new(plan.clone(), origin),
        applied: Vec::new(),
    };
    let load_clients = generator.list_clients();
    let load = tokio::spawn(generator.send_workload(origin, accounts));
    injector.apply_schedule().await?;
    if let Some(start_s) = plan.scenario.archives.start_s {
        sleep(get_duration_until(origin.add_seconds(start_s.into()))).await;
        injector.testnet.start_archives(&archive_launcher)?;
    }
    let (transactions, host_usage) = tokio::select! {
        results = async { tokio::try_join!(load, host_usage) } => results?,
        error = injector.watch_processes() => return Err(error),
    };
    if let Some(upgrade) = upgrade {
        ensure!(
            upgrade.is_finished(),
            "the switch of upgrade_s has not happened by the load's end"
        );
        upgrade.await??;
    }
    let faults = injector.applied;
    let statistics: SubmitterStatistics =
        load_clients.into_iter().map(|client| client.get_statistics()).sum();

    tracing::info!("reading the chain back");
    let run = FinishedRun {
        plan: plan.clone(),
        layout: testnet.get_layout(),
        endpoints: &endpoints,
        origin,
        faults: &faults,
    };
    // Serving the whole chain at once is no part of the scenario.
    let end = read_reference_clock();
    let mut checker = run.read_chain(transactions?).await?;
    run.replay_logs(&mut checker, end)?;
    let mut resources = measure_validators(run.layout, &measured)?;
    measure_host(&mut resources, host_usage);
    resources.set_client_statistics(statistics);
    let report = run.create_report(checker, end, resources)?;
    testnet.check_processes()?;
    Ok(report)
}

async fn read_usage_at(time: ReferenceTime) -> Usage {
    sleep(get_duration_until(time)).await;
    Usage::read()
}

/// Returns the longest span of blocks that a validator holds.
fn estimate_retained_s(plan: &Plan) -> f64 {
    /// The retained snapshots, and the time for an archive's default window.
    const SNAPSHOT_COUNT: f64 = 3.0;
    const CONFIRMATION_S: f64 = 130.0;
    let (archives, defaults, parameters) =
        (&plan.scenario.archives, PruningConfig::default(), plan.get_parameters());
    if u32::from(archives.count) < defaults.required_archive_count {
        return f64::INFINITY;
    }
    let snapshot_interval_s =
        (parameters.snapshot_interval_blocks * parameters.block_interval_ms) as f64 / 1e3;
    let retained_s = archives.retained_history_seconds.unwrap_or(defaults.retained_history_seconds);
    (SNAPSHOT_COUNT * snapshot_interval_s)
        .max(retained_s.into())
        .max(f64::from(archives.start_s.unwrap_or(0)) + CONFIRMATION_S)
}

/// Every validator stores every transaction until it is archived, and refuses more when the disk is nearly full.
fn check_free_disk(plan: &Plan, data_directory: &Path) -> Result<()> {
    const OVERHEAD_FACTOR: f64 = 1.1;
    /// Two snapshots.
    const BYTES_PER_ACCOUNT: f64 = 100.0;
    const FIXED_BYTES: f64 = 64e6;
    let statistics = rustix::fs::statvfs(data_directory)
        .with_context(|| format!("cannot use data directory {}", data_directory.display()))?;
    let free_bytes = statistics.f_bavail as f64 * statistics.f_frsize as f64;
    let (scenario, history_bytes) =
        (&plan.scenario, Workload::estimate_total_bytes(plan) * OVERHEAD_FACTOR);
    let retained_share =
        (estimate_retained_s(plan) / (scenario.warm_up_s + scenario.duration_s)).min(1.0);
    let validator_bytes = history_bytes * retained_share
        + plan.scenario.load.account_count as f64 * BYTES_PER_ACCOUNT
        + FIXED_BYTES;
    let reserved_bytes = f64::from(Limits::default().min_free_disk_mib) * f64::from(1 << 20);
    let required_bytes = validator_bytes * plan.validators.len() as f64
        + history_bytes * f64::from(scenario.archives.count)
        + reserved_bytes;
    ensure!(
        required_bytes <= free_bytes,
        "the scenario needs about {:.1} GB of disk, but {} has {:.1} GB free; \
         choose another --data-directory",
        required_bytes / 1e9,
        data_directory.display(),
        free_bytes / 1e9
    );
    Ok(())
}
