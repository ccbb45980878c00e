//! Control over the processes of a testnet.

use std::collections::BTreeMap;
use std::fs::{File, TryLockError};
use std::io;
use std::process::Child;
use std::time::{Duration, Instant};

use dalton_storage::read_configuration_proofs;
use dalton_types::{ConfigurationProof, ValidatorIndex};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};

use crate::error::describe_io;
use crate::process::{LOG_FILE, read_log_tail, spawn_node};
use crate::{Launcher, Layout, Lifetime, TestnetError, query_statuses, raise_descriptor_limit};

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(2);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The time from SIGTERM to SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
/// After SIGKILL each thread must still be scheduled, and a node has threads with a nice value of 19.
const KILL_TIMEOUT: Duration = Duration::from_secs(120);

/// Exclusive control of a testnet. Dropping it kills the processes that it started.
#[derive(Debug)]
pub struct Testnet {
    layout: Layout,
    lifetime: Lifetime,
    /// A child is reaped only on removal or by `check_processes`, so its pid cannot be reused.
    children: BTreeMap<ValidatorIndex, Child>,
    archive_children: BTreeMap<usize, Child>,
    directory_lock: File,
}

impl Testnet {
    /// Takes control of `layout` without starting a process, and keeps other testnets out of its
    /// ports. If another program took those of a stopped testnet, it moves to other ports.
    pub fn new(mut layout: Layout, lifetime: Lifetime) -> Result<Self, TestnetError> {
        raise_descriptor_limit();
        let directory = layout.get_directory();
        let directory_lock = File::open(directory).map_err(describe_io("open", directory))?;
        directory_lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => TestnetError::DirectoryLocked(directory.to_owned()),
            TryLockError::Error(cause) => describe_io("lock", directory)(cause),
        })?;
        layout.reserve_ports()?;
        Ok(Self {
            layout,
            lifetime,
            children: BTreeMap::new(),
            archive_children: BTreeMap::new(),
            directory_lock,
        })
    }

    pub fn get_layout(&self) -> &Layout {
        &self.layout
    }

    /// Returns the pid of a child of this process, or of a validator that was detached earlier.
    pub fn find_pid(&self, validator: ValidatorIndex) -> Result<Option<u32>, TestnetError> {
        if self.layout.get_context().validators.get_entry(validator).is_none() {
            return Err(TestnetError::UnknownValidator(validator));
        }
        match self.children.get(&validator) {
            Some(child) => Ok(Some(child.id())),
            None => self.layout.find_detached_pid(validator),
        }
    }

    /// Starts or restarts one validator, and appends its output to its log file.
    pub fn start_validator(
        &mut self,
        validator: ValidatorIndex,
        launcher: &Launcher,
    ) -> Result<(), TestnetError> {
        if self.find_pid(validator)?.is_some() {
            return Err(TestnetError::AlreadyRunning(validator));
        }
        let child =
            spawn_node(&self.layout.get_validator_directory(validator), launcher, self.lifetime)?;
        self.children.insert(validator, child);
        Ok(())
    }

    /// Starts every validator that is not running, except those that the chain has removed.
    pub fn start_all(&mut self, launcher: &Launcher) -> Result<(), TestnetError> {
        let read_proofs =
            |validator| read_configuration_proofs(&self.layout.get_data_directory(validator));
        let proofs =
            self.layout.iter_validators().map(read_proofs).max_by_key(Vec::len).unwrap_or_default();
        for validator in self.layout.iter_validators() {
            let find_key = |proof: &ConfigurationProof| {
                Some(proof.configuration.validators.get(validator.to_usize())?.as_ref()?.public_key)
            };
            let is_removed = proofs.iter().any(|proof| find_key(proof).is_none())
                && proofs.last().and_then(find_key)
                    != self.layout.get_context().validators.get_public_key(validator);
            if !is_removed && self.find_pid(validator)?.is_none() {
                self.start_validator(validator, launcher)?;
            }
        }
        Ok(())
    }

    /// Starts every archive node that is not running.
    pub fn start_archives(&mut self, launcher: &Launcher) -> Result<(), TestnetError> {
        for archive in 0..self.layout.get_archive_count() {
            if !self.archive_children.contains_key(&archive)
                && self.layout.find_archive_pid(archive)?.is_none()
            {
                let child = spawn_node(
                    &self.layout.get_archive_directory(archive),
                    launcher,
                    self.lifetime,
                )?;
                self.archive_children.insert(archive, child);
            }
        }
        Ok(())
    }

    /// Sends SIGKILL, which costs an archive node nothing that it has confirmed, and blocks until it has exited.
    pub fn kill_archive(&mut self, archive: usize) -> Result<(), TestnetError> {
        let directory = self.layout.get_archive_directory(archive);
        if let Some(mut child) = self.archive_children.remove(&archive) {
            child.kill().and_then(|()| child.wait()).map_err(describe_io("stop", &directory))?;
        }
        let deadline = Instant::now() + KILL_TIMEOUT;
        while let Some(pid) = self.layout.find_archive_pid(archive)?.and_then(convert_pid) {
            match kill_process(pid, Signal::KILL) {
                Ok(()) | Err(Errno::SRCH) if Instant::now() < deadline => {
                    std::thread::sleep(EXIT_POLL_INTERVAL)
                }
                result => {
                    return Err(describe_io("stop", &directory)(
                        result.err().unwrap_or(Errno::TIMEDOUT),
                    ));
                }
            }
        }
        Ok(())
    }

    pub fn pause_validator(&self, validator: ValidatorIndex) -> Result<(), TestnetError> {
        self.signal_validator(validator, Signal::STOP)
    }

    pub fn resume_validator(&self, validator: ValidatorIndex) -> Result<(), TestnetError> {
        self.signal_validator(validator, Signal::CONT)
    }

    /// Sends SIGKILL to all of `validators`, and then blocks until they have exited.
    pub fn kill_validators(&mut self, validators: &[ValidatorIndex]) -> Result<(), TestnetError> {
        for &validator in validators {
            self.signal_validator(validator, Signal::KILL)?;
        }
        let Some(&validator) = self.wait_for_exits(validators, KILL_TIMEOUT)?.first() else {
            return Ok(());
        };
        Err(TestnetError::Signal { validator, cause: io::ErrorKind::TimedOut.into() })
    }

    /// Sends SIGTERM to every validator, and SIGKILL to those that have not exited after 10 s.
    /// Blocks until all have exited, and returns how many were running. Kills the archives.
    pub fn stop_all(&mut self) -> Result<usize, TestnetError> {
        (0..self.layout.get_archive_count()).try_for_each(|archive| self.kill_archive(archive))?;
        let running = self.list_running()?;
        self.stop_validators(&running)?;
        Ok(running.len())
    }

    /// Like [`Self::stop_all`], for `validators` only.
    pub fn stop_validators(&mut self, validators: &[ValidatorIndex]) -> Result<(), TestnetError> {
        for signal in [Signal::TERM, Signal::CONT] {
            for &validator in validators {
                match self.signal_validator(validator, signal) {
                    Err(TestnetError::NotRunning(_)) => {}
                    result => result?,
                }
            }
        }
        let remaining = self.wait_for_exits(validators, STOP_TIMEOUT)?;
        self.kill_validators(&remaining)
    }

    /// Leaves the processes running. Attached ones exit nevertheless.
    pub fn detach(mut self) {
        self.children.clear();
        self.archive_children.clear();
    }

    /// Fails, quoting the log, if a child has exited by itself. It then counts as not running.
    pub fn check_processes(&mut self) -> Result<(), TestnetError> {
        let exited = self
            .archive_children
            .iter_mut()
            .find_map(|(&archive, child)| Some((archive, child.try_wait().ok()??)));
        if let Some((archive, status)) = exited {
            self.archive_children.remove(&archive);
            let log_file = self.layout.get_archive_directory(archive).join(LOG_FILE);
            let log_tail = read_log_tail(&log_file);
            return Err(TestnetError::ArchiveExited { archive, status, log_file, log_tail });
        }
        let exited = self
            .children
            .iter_mut()
            .find_map(|(&validator, child)| Some((validator, child.try_wait().ok()??)));
        let Some((validator, status)) = exited else { return Ok(()) };
        self.children.remove(&validator);
        let log_file = self.layout.get_log_file(validator);
        Err(TestnetError::Exited {
            validator,
            status,
            log_tail: read_log_tail(&log_file),
            log_file,
        })
    }

    /// Waits until every running validator accepts transactions and has committed a new block.
    pub async fn wait_until_committing(&mut self, timeout: Duration) -> Result<(), TestnetError> {
        let start_time = Instant::now();
        let mut waiting = self.list_running()?;
        let mut first_heights = BTreeMap::new();
        loop {
            let statuses = query_statuses(&self.layout).await;
            self.check_processes()?;
            waiting.retain(|&validator| {
                statuses[validator.to_usize()].is_none_or(|status| {
                    let height = status.committed_height;
                    *first_heights.entry(validator).or_insert(height) >= height
                        || !status.is_available
                })
            });
            let Some(&validator) = waiting.first() else { return Ok(()) };
            if start_time.elapsed() > timeout {
                let log_file = self.layout.get_log_file(validator);
                let log_tail = read_log_tail(&log_file);
                return Err(TestnetError::CommitTimeout { validator, timeout, log_file, log_tail });
            }
            tokio::time::sleep(STATUS_POLL_INTERVAL).await;
        }
    }

    fn list_running(&self) -> Result<Vec<ValidatorIndex>, TestnetError> {
        let find_running =
            |validator| self.find_pid(validator).map(|pid| pid.map(|_| validator)).transpose();
        self.layout.iter_validators().filter_map(find_running).collect()
    }

    fn signal_validator(
        &self,
        validator: ValidatorIndex,
        signal: Signal,
    ) -> Result<(), TestnetError> {
        let pid = self.find_pid(validator)?.and_then(convert_pid);
        match pid.map(|pid| kill_process(pid, signal)) {
            None | Some(Err(Errno::SRCH)) => Err(TestnetError::NotRunning(validator)),
            Some(Err(cause)) => Err(TestnetError::Signal { validator, cause: cause.into() }),
            Some(Ok(())) => Ok(()),
        }
    }

    /// Returns those of `validators` that still run after `timeout`.
    fn wait_for_exits(
        &mut self,
        validators: &[ValidatorIndex],
        timeout: Duration,
    ) -> Result<Vec<ValidatorIndex>, TestnetError> {
        let deadline = Instant::now() + timeout;
        loop {
            self.children.retain(|validator, child| {
                !validators.contains(validator) || matches!(child.try_wait(), Ok(None))
            });
            let mut remaining = self.list_running()?;
            remaining.retain(|validator| validators.contains(validator));
            if remaining.is_empty() || Instant::now() > deadline {
                return Ok(remaining);
            }
            std::thread::sleep(EXIT_POLL_INTERVAL);
        }
    }
}

fn convert_pid(pid: u32) -> Option<Pid> {
    Pid::from_raw(pid.try_into().ok()?)
}

impl Drop for Testnet {
    fn drop(&mut self) {
        for child in self.children.values_mut().chain(self.archive_children.values_mut()) {
            let _ = child.kill();
        }
        for child in self.children.values_mut().chain(self.archive_children.values_mut()) {
            let _ = child.wait();
        }
        // Closing is not enough: a concurrent fork holds a copy of the descriptor until its exec.
        let _ = self.directory_lock.unlock();
    }
}
