//! `dalton-bench node`: the production node, with recording and fault injection around it.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use dalton_client::files;
use dalton_network::{LinkConditions, LinkEmulator};
use dalton_node::{HookContext, Node, NodeClock, NodeConfig, NodeOptions};
use dalton_node_runtime::{ReleaseStore, Successor};
use dalton_simulator::byzantine::{Coalition, apply_behaviours};
use dalton_simulator::faults::{FaultEvent, FaultState};
use dalton_simulator::history::{Observation, ReferenceTime};
use dalton_simulator::plan::Plan;
use dalton_simulator::recorder::{ObservationSink, Recorder};
use dalton_simulator::scenario::{ByzantineConfig, FaultKind};
use dalton_simulator::workload::derive_account_seed;
use dalton_testnet::Layout;
use dalton_types::{MonotonicTime, PrivateKey, Signer, ValidatorIndex};
use dalton_validator::{StateMachine, Validator};

use super::directory::RunFile;
use super::evaluation::{LoggedObservation, OBSERVATIONS_EXTENSION};
use super::record_file::RecordWriter;
use super::uplinks::RegionUplinks;
use super::usage::{USAGE_EXTENSION, Usage};
use super::{control, read_reference_clock};

/// Real clients have machines of their own. With an equal priority, the generator's few threads
/// fall behind their schedule whenever the validators' hundreds saturate the host.
pub(super) const NICE_INCREMENT: i32 = 5;
const USAGE_INTERVAL: Duration = Duration::from_millis(250);

/// Runs the validator of `config_file`, which must be in the directory of a run.
pub fn run_node(config_file: &Path) -> Result<()> {
    // The node's threads inherit this, and so does the edited copy of the binary after an upgrade.
    if dalton_node_runtime::get_running_release().to_string() == env!("CARGO_PKG_VERSION") {
        rustix::process::nice(NICE_INCREMENT).context("cannot lower the process's priority")?;
    }
    dalton_testnet::exit_with_owner();
    let config = NodeConfig::load(config_file)?;
    let directory = std::path::absolute(config_file)?.with_file_name("");
    let run_file = RunFile::load(&directory.join(".."))?;
    let plan = run_file.source.create_plan()?;
    plan.scenario.validators.cpu_count.map_or(Ok(()), restrict_cpus)?;
    let coalition = Arc::new(load_coalition(&plan, &directory.join(".."))?);
    if plan.scenario.byzantine.iter().any(ByzantineConfig::has_period) {
        follow_origin(Arc::clone(&coalition), directory.join(".."));
    }
    let stem = directory.join(read_reference_clock().0.to_string());
    let log = RecordWriter::create(&stem.with_extension(OBSERVATIONS_EXTENSION))?;
    let mut usage_log = RecordWriter::create(&stem.with_extension(USAGE_EXTENSION))?;
    let data_directory = config.data_directory.clone();

    let wrap_validator = move |validator: Validator, hook: HookContext| -> Box<dyn StateMachine> {
        let HookContext { identity, clock, link_emulator, traffic } = hook;
        let (index, usage_plan) = (identity.index, plan.clone());
        spawn_poller(USAGE_INTERVAL, move || {
            let usage = Usage::read_validator(&usage_plan, index, &data_directory, &traffic);
            Ok(usage_log.append_record(&usage)?)
        });
        if let Some(links) = link_emulator {
            links.set_shared_bandwidth(plan.scenario.validators.bandwidth_mbit_per_s);
            if !plan.scenario.network.uplink_mbit_per_s.is_empty() {
                let uplinks = RegionUplinks::open(&directory.join(".."), plan.clone(), index);
                let result = uplinks.map(|uplinks| links.set_upstream_queue(uplinks));
                exit_on_error(result.context("cannot open the file of the regions' uplinks"));
            }
            let (plan, clock) = (plan.clone(), clock.clone());
            FaultFollower { plan, index, directory, links, clock, applied_count: None }.start();
        }
        let now = clock.read_clocks();
        let sink = FileSink { log, clock, recorded_at: ReferenceTime(0) };
        Box::new(Recorder::new(apply_behaviours(validator, &coalition), sink, now))
    };
    let options =
        NodeOptions { wrap_validator: Some(Box::new(wrap_validator)), ..NodeOptions::default() };
    let releases = ReleaseStore::in_data_directory(&config.data_directory);
    let successor = releases.run_release(|| Node::start(&config, options)?.run_until_signal())?;
    Ok(successor.map_or(Ok(()), Successor::replace_process)?)
}

/// Confines this thread, and those that it starts, to the last `cpu_count` of its CPUs.
#[cfg(target_os = "linux")]
fn restrict_cpus(cpu_count: usize) -> Result<()> {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    let (allowed, mut selected) = (sched_getaffinity(None)?, CpuSet::new());
    let indexes = (0..CpuSet::MAX_CPU).rev().filter(|&index| allowed.is_set(index));
    indexes.take(cpu_count).for_each(|index| selected.set(index));
    sched_setaffinity(None, &selected).context("cannot apply validators.cpu_count")
}

#[cfg(not(target_os = "linux"))]
fn restrict_cpus(_: usize) -> Result<()> {
    anyhow::bail!("validators.cpu_count requires Linux")
}

fn load_coalition(plan: &Arc<Plan>, run_directory: &Path) -> Result<Coalition> {
    let layout = Layout::open(run_directory)?;
    let load_key = |index| {
        let config = NodeConfig::load(&layout.get_config_file(index))?;
        Ok((index, Arc::new(files::load_private_key(&config.key_file)?) as Arc<dyn Signer>))
    };
    Ok(Coalition {
        plan: Arc::clone(plan),
        validator_keys: plan.byzantine.iter_indexes().map(load_key).collect::<Result<_>>()?,
        client_key: Arc::new(PrivateKey::from_seed(&derive_account_seed(plan, 0))),
        origin: OnceLock::new(),
    })
}

fn follow_origin(coalition: Arc<Coalition>, run_directory: PathBuf) {
    spawn_poller(control::POLL_INTERVAL, move || {
        if coalition.origin.get().is_none()
            && let Some(origin) = control::read_origin(&run_directory)?
        {
            coalition.origin.get_or_init(|| origin);
        }
        Ok(())
    });
}

/// A run with a gap in its records or its faults proves nothing.
fn exit_on_error(result: Result<()>) {
    if let Err(error) = result {
        tracing::error!("{error:#}");
        std::process::exit(2);
    }
}

fn spawn_poller(interval: Duration, mut poll: impl FnMut() -> Result<()> + Send + 'static) {
    std::thread::spawn(move || {
        loop {
            exit_on_error(poll());
            std::thread::sleep(interval);
        }
    });
}

struct FileSink {
    log: RecordWriter<LoggedObservation>,
    clock: NodeClock,
    /// Keeps the log in order: each conversion reads the clocks again, with its own error.
    recorded_at: ReferenceTime,
}

impl ObservationSink for FileSink {
    fn convert_to_reference(&self, time: MonotonicTime) -> ReferenceTime {
        let since_epoch = self.clock.convert_to_system_time(time).duration_since(UNIX_EPOCH);
        ReferenceTime(since_epoch.unwrap_or_default().as_nanos() as i64)
    }

    fn record_observation(&mut self, at: ReferenceTime, observation: Observation) {
        self.recorded_at = self.recorded_at.max(at);
        let result = self.log.append_record(&(self.recorded_at, observation));
        exit_on_error(result.context("cannot write the observation log"));
    }
}

/// Applies the runner's faults to one validator's inbound links and source clock.
struct FaultFollower {
    plan: Arc<Plan>,
    index: ValidatorIndex,
    directory: PathBuf,
    links: LinkEmulator,
    clock: NodeClock,
    applied_count: Option<usize>,
}

impl FaultFollower {
    /// Applies the current state before it returns, and so before the node has any connection.
    fn start(mut self) {
        exit_on_error(self.apply_faults());
        let needs_polling = self.plan.scenario.faults.iter().any(|fault| {
            use FaultKind::{Kill, Pause, Restart, RollingRestart};
            !matches!(fault.kind, Kill { .. } | Restart { .. } | Pause { .. } | RollingRestart {})
        });
        if needs_polling {
            spawn_poller(control::POLL_INTERVAL, move || self.apply_faults());
        }
    }

    fn apply_faults(&mut self) -> Result<()> {
        let events = control::read_faults(&self.directory.join(".."))?;
        if self.applied_count.replace(events.len()) == Some(events.len()) {
            return Ok(());
        }
        let (mut state, mut total_step_ns) = (FaultState::default(), 0_i64);
        for &event in &events {
            state.apply_event(event);
            if let FaultEvent::StepClock { validators, step_ns } = event
                && validators.contains(self.index)
            {
                total_step_ns = total_step_ns.saturating_add(step_ns);
            }
        }
        self.clock.set_source_step_ns(total_step_ns);
        for peer in (self.plan.get_all() - self.index.into()).iter_indexes() {
            self.links.set_conditions(LinkConditions {
                peer,
                ..self.plan.describe_link(&state, peer, self.index)
            })?;
        }
        Ok(control::write_applied_count(&self.directory, events.len())?)
    }
}
