//! Applies a fault schedule to local validator processes.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use dalton_client::Client;
use dalton_simulator::faults::{FaultEvent, FaultSchedule, SimulatedFault};
use dalton_simulator::history::ReferenceTime;
use dalton_simulator::plan::Plan;
use dalton_testnet::{Launcher, Testnet};
use dalton_types::{ValidatorIndex, ValidatorMask};
use tokio::time::{sleep, timeout};

use super::{control, get_duration_until, read_reference_clock};

const PROCESS_CHECK_INTERVAL: Duration = Duration::from_millis(200);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct Injector<'a> {
    pub(super) plan: &'a Plan,
    pub(super) testnet: &'a mut Testnet,
    pub(super) launcher: &'a Launcher,
    pub(super) client: &'a Client,
    pub(super) schedule: FaultSchedule,
    pub(super) applied: Vec<(ReferenceTime, FaultEvent)>,
}

impl Injector<'_> {
    /// Applies every event at its time. Fails if a validator exits by itself.
    pub(super) async fn apply_schedule(&mut self) -> Result<()> {
        let mut leader = ValidatorIndex(0);
        while let Some(time) = self.schedule.get_next_time() {
            while !get_duration_until(time).is_zero() {
                self.testnet.check_processes()?;
                sleep(get_duration_until(time).min(PROCESS_CHECK_INTERVAL)).await;
            }
            leader = self.find_leader().await.unwrap_or(leader);
            let Some(event) = self.schedule.pop_event(leader) else { break };
            tracing::info!(?event, "injecting a fault");
            self.applied.push((read_reference_clock(), event));
            self.apply_event(event).await?;
            if let Some((at, _)) = self.applied.last_mut().filter(|_| !event.is_repair()) {
                *at = read_reference_clock();
            }
        }
        Ok(())
    }

    /// Returns only if a validator exits by itself.
    pub(super) async fn watch_processes(&mut self) -> anyhow::Error {
        loop {
            if let Err(error) = self.testnet.check_processes() {
                return error.into();
            }
            sleep(PROCESS_CHECK_INTERVAL).await;
        }
    }

    /// Returns `None` if no validator of a connected quorum names a leader.
    async fn find_leader(&self) -> Option<ValidatorIndex> {
        let state = self.schedule.get_state();
        let connected = state.find_connected_quorum(self.plan, self.plan.get_all())?;
        for validator in (connected - self.plan.byzantine).iter_indexes() {
            // A validator that is catching up may name the leader of an old view.
            match timeout(STATUS_TIMEOUT, self.client.get_status(validator)).await {
                Ok(Ok(status)) if status.is_available => return status.leader,
                Ok(_) => {}
                Err(_) => break,
            }
        }
        None
    }

    async fn apply_event(&mut self, event: FaultEvent) -> Result<()> {
        let testnet = &mut *self.testnet;
        match event {
            FaultEvent::Kill(validators) => {
                // One that was stopped has exited already.
                let is_running = |&index: &_| !matches!(testnet.find_pid(index), Ok(None));
                let running: Vec<_> = validators.iter_indexes().filter(is_running).collect();
                testnet.kill_validators(&running)?;
            }
            FaultEvent::Stop { validators, duration_ns } => {
                testnet.stop_validators(&validators.iter_indexes().collect::<Vec<_>>())?;
                let duration_s = duration_ns.map(|duration_ns| duration_ns as f64 / 1e9);
                let exit = FaultEvent::Kill(validators);
                self.schedule.insert_event(read_reference_clock(), exit, duration_s);
            }
            FaultEvent::Restart(validators) => {
                let mut indexes = validators.iter_indexes();
                indexes.try_for_each(|index| testnet.start_validator(index, self.launcher))?;
            }
            FaultEvent::Pause(validators) => {
                validators.iter_indexes().try_for_each(|index| testnet.pause_validator(index))?;
            }
            FaultEvent::Suspend(_) => bail!("only `simulate` has faults of kind \"suspend\""),
            FaultEvent::Simulated(
                fault @ (SimulatedFault::WipeDisk(validators)
                | SimulatedFault::BackUpDisk(validators)
                | SimulatedFault::RestoreDisk(validators)),
            ) => {
                let is_down =
                    (validators - self.schedule.get_state().down).iter_indexes().next().is_none();
                ensure!(is_down, "`run` applies {fault:?} only to validators that are down");
                for index in validators.iter_indexes() {
                    apply_disk_fault(fault, &testnet.get_layout().get_data_directory(index))?;
                }
            }
            FaultEvent::Simulated(fault) => bail!("only `simulate` has the fault {fault:?}"),
            FaultEvent::Resume(validators) => {
                validators.iter_indexes().try_for_each(|index| testnet.resume_validator(index))?;
            }
            FaultEvent::AddLinkFault(_)
            | FaultEvent::RemoveLinkFault(_)
            | FaultEvent::Heal
            | FaultEvent::StepClock { .. } => {
                let events: Vec<_> = self.applied.iter().map(|&(_, event)| event).collect();
                control::write_faults(testnet.get_layout().get_directory(), &events)?;
                let state = self.schedule.get_state();
                let running = self.plan.get_all() - state.down - state.paused;
                self.wait_for_acknowledgements(running).await?;
            }
        }
        Ok(())
    }

    async fn wait_for_acknowledgements(&mut self, validators: ValidatorMask) -> Result<()> {
        let started_at = Instant::now();
        for validator in validators.iter_indexes() {
            let directory = self.testnet.get_layout().get_validator_directory(validator);
            while control::read_applied_count(&directory)? < self.applied.len() {
                self.testnet.check_processes()?;
                ensure!(
                    started_at.elapsed() < ACKNOWLEDGEMENT_TIMEOUT,
                    "validator {validator} has not applied a fault in {ACKNOWLEDGEMENT_TIMEOUT:?}"
                );
                sleep(control::POLL_INTERVAL / 4).await;
            }
        }
        Ok(())
    }
}

fn apply_disk_fault(fault: SimulatedFault, data_directory: &Path) -> Result<()> {
    let backup_directory = data_directory.with_extension("backup");
    let replace_directory = |source: &Path, target: &Path| {
        if target.exists() {
            fs::remove_dir_all(target)?;
        }
        let status = Command::new("cp").arg("-r").args([source, target]).status()?;
        ensure!(status.success(), "cannot copy {} to {}", source.display(), target.display());
        Ok(())
    };
    match fault {
        SimulatedFault::BackUpDisk(_) => replace_directory(data_directory, &backup_directory),
        SimulatedFault::RestoreDisk(_) => replace_directory(&backup_directory, data_directory),
        _ => Ok(fs::remove_dir_all(data_directory)?),
    }
}
