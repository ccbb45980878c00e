use std::ffi::OsStr;
use std::io::{BufRead, BufReader, Read};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use dalton_client::{Client, ClientConfig, Outcome, files};
use dalton_node::NodeConfig;
use dalton_testnet::{Launcher, Layout, Lifetime, Testnet, TestnetSpec, Topology};
use dalton_types::{BlockEntry, GenesisAccount, Operation, PrivateKey, Roles, Signer};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_dalton");
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// A temporary working directory in which commands run.
pub struct Workspace(TempDir);

impl Workspace {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn read_file(&self, name: &str) -> String {
        std::fs::read_to_string(self.get_path(name)).unwrap()
    }

    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        std::fs::write(self.get_path(name), content).unwrap();
    }

    pub fn create_command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new(program);
        command.current_dir(self.0.path()).env("TMPDIR", self.0.path());
        command.env("DALTON_GENESIS", "testnet/genesis.json");
        command.env("XDG_STATE_HOME", self.get_path("state"));
        command.env_remove("DALTON_ENDPOINTS").env_remove("DALTON_KEY").env_remove("RUST_LOG");
        command.env("SOFTHSM2_CONF", "softhsm2.conf").env_remove("DALTON_ACCOUNT");
        // The default of everything but `testnet start`.
        command.env("DALTON_READ_ACCESS", "private");
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    /// `arguments` is split as by a shell.
    pub fn spawn_command(&self, arguments: &str) -> Process {
        Process(
            self.create_command(PROGRAM).args(shlex::split(arguments).unwrap()).spawn().unwrap(),
        )
    }

    /// Returns standard output followed by standard error.
    #[track_caller]
    pub fn run_text(&self, expected_code: i32, arguments: &str) -> String {
        let (stdout, stderr) = self.spawn_command(arguments).wait_for_exit(expected_code);
        stdout + &stderr
    }

    #[track_caller]
    pub fn run_json(&self, expected_code: i32, arguments: &str) -> Value {
        let (stdout, _) =
            self.spawn_command(&format!("{arguments} --json")).wait_for_exit(expected_code);
        serde_json::from_str(&stdout).unwrap()
    }

    #[track_caller]
    pub fn assert_error(&self, expected_code: i32, arguments: &str, expected_cause: &str) {
        let json = self.run_json(expected_code, arguments);
        let message = json["error"]["message"].as_str().unwrap();
        assert!(message.contains(expected_cause), "{message:?} lacks {expected_cause:?}");
    }

    pub fn generate_key(&self, name: &str) -> String {
        get_text(&self.run_json(0, &format!("key generate --output {name}"))["public_key"])
    }

    pub fn generate_address(&self, name: &str) -> String {
        get_text(&self.run_json(0, &format!("key generate --output {name}"))["address"])
    }

    /// Submits `operation` through the client library, and returns its certified entry.
    pub fn execute_operation(&self, key_file: &str, operation: Operation) -> BlockEntry {
        let key = files::load_private_key(&self.get_path(key_file)).unwrap();
        let (_, context) = files::load_genesis(&self.get_path("testnet/genesis.json")).unwrap();
        let endpoints = files::load_endpoints(&self.get_path("testnet/endpoints.json")).unwrap();
        let outcome = tokio::runtime::Runtime::new().unwrap().block_on(async {
            let client = Client::new(context.into(), ClientConfig::new(endpoints)).unwrap();
            let transaction = client.create_transaction(&key, operation).await.unwrap();
            tokio::time::timeout(TIMEOUT, client.submit(transaction)).await
        });
        let Ok(Ok(Outcome::Committed(certificate))) = outcome else { panic!("{outcome:?}") };
        certificate.inclusion.entry
    }

    /// Stops a detached testnet. Unlike after `testnet stop`, no other test can take its ports until
    /// the result is dropped.
    #[must_use]
    pub fn stop_testnet_and_keep_ports(&self) -> Testnet {
        let layout = Layout::open(&self.get_path("testnet")).unwrap();
        let mut testnet = Testnet::new(layout, Lifetime::Detached).unwrap();
        testnet.stop_all().unwrap();
        testnet
    }

    /// Starts attached validators in `testnet`, with the accounts `operator.key` and `alice.key`.
    pub fn start_testnet(&self, validator_count: usize) -> Testnet {
        self.start_testnet_with(validator_count, |_| {}, |_| {})
    }

    pub fn start_testnet_with(
        &self,
        validator_count: usize,
        adjust_spec: impl FnOnce(&mut TestnetSpec),
        adjust_config: impl Fn(&mut NodeConfig),
    ) -> Testnet {
        let mut spec = TestnetSpec::new(validator_count, Topology::create_local());
        adjust_spec(&mut spec);
        for (name, has_roles) in [("operator.key", true), ("alice.key", false)] {
            let key = PrivateKey::generate();
            files::save_private_key(&self.get_path(name), &key).unwrap();
            let roles = Roles { operator: has_roles, auctioneer: has_roles, ..Roles::NONE };
            let public_key = key.get_public_key();
            spec.accounts.push(GenesisAccount { public_key, balance_cents: 10_000, roles });
        }
        let layout = Layout::create(&self.get_path("testnet"), &spec, |_, config| {
            config.limits.min_free_disk_mib = 0;
            adjust_config(config)
        })
        .unwrap();
        let mut testnet = Testnet::new(layout, Lifetime::Attached).unwrap();
        start_validators(&mut testnet);
        testnet
    }
}

impl Drop for Workspace {
    /// Stops a detached testnet that a failing test left running.
    fn drop(&mut self) {
        if let Ok(layout) = Layout::open(&self.get_path("testnet")) {
            let _ =
                Testnet::new(layout, Lifetime::Detached).and_then(|mut testnet| testnet.stop_all());
        }
    }
}

/// Returns the configuration of a client that reads everything, with the key of validator 0.
pub fn create_client_config(layout: &Layout) -> ClientConfig {
    let config =
        NodeConfig::load(&layout.get_config_file(dalton_types::ValidatorIndex(0))).unwrap();
    let reader = Some(std::sync::Arc::new(files::load_private_key(&config.key_file).unwrap()) as _);
    ClientConfig { reader, ..ClientConfig::new(layout.get_endpoints()) }
}

pub fn restart_with_clock_offset(testnet: &mut Testnet, offset: Duration) {
    testnet.stop_all().unwrap();
    for validator in testnet.get_layout().iter_validators() {
        let path = testnet.get_layout().get_config_file(validator);
        let mut config = NodeConfig::load(&path).unwrap();
        config.emulation.get_or_insert_default().source_clock.offset_ms = offset.as_millis() as f64;
        std::fs::remove_file(&path).unwrap();
        config.save(&path).unwrap();
    }
    start_validators(testnet);
}

fn start_validators(testnet: &mut Testnet) {
    testnet.start_all(&Launcher::new(PROGRAM, ["node", "start", "--config"])).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime
        .block_on(testnet.wait_until_committing(TIMEOUT))
        .unwrap_or_else(|error| panic!("{error}"));
}

/// A child process that is killed when dropped.
pub struct Process(pub Child);

impl Process {
    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    /// Returns what is left of standard output and standard error.
    #[track_caller]
    pub fn wait_for_exit(mut self, expected_code: i32) -> (String, String) {
        fn read_all(stream: Option<impl Read>) -> String {
            stream.map(|stream| std::io::read_to_string(stream).unwrap()).unwrap_or_default()
        }
        let (stdout, stderr) = (self.0.stdout.take(), self.0.stderr.take());
        let (stdout, stderr) =
            (std::thread::spawn(|| read_all(stdout)), std::thread::spawn(|| read_all(stderr)));
        wait_until("the command exits", || self.0.try_wait().unwrap().is_some());
        let (stdout, stderr) = (stdout.join().unwrap(), stderr.join().unwrap());
        assert_eq!(self.0.wait().unwrap().code(), Some(expected_code), "{stdout}\n{stderr}");
        (stdout, stderr)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Returns the lines up to and including the first that contains `marker`.
pub fn read_lines_until(stream: impl Read, marker: &str) -> Vec<String> {
    let mut lines = Vec::new();
    for line in BufReader::with_capacity(1, stream).lines() {
        lines.push(line.unwrap());
        if lines[lines.len() - 1].contains(marker) {
            return lines;
        }
    }
    panic!("no line contains {marker:?}: {lines:?}");
}

#[track_caller]
pub fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_done() {
        assert!(Instant::now() < deadline, "timeout while waiting until {description}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

pub fn get_text(value: &Value) -> String {
    value.as_str().unwrap().to_owned()
}

pub fn convert_pid(pid: u64) -> Pid {
    Pid::from_raw(pid.try_into().unwrap()).unwrap()
}

/// An orphan that has exited stays a zombie until init reaps it, which a container's may never do.
pub fn is_running(pid: Pid) -> bool {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    rustix::process::test_kill_process(pid).is_ok() && !stat.contains(") Z ")
}
