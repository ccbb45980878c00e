use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use dalton_client::{Client, ClientConfig, files};
use dalton_node::ReadAccess;
use dalton_testnet::{Launcher, Layout, Lifetime, Testnet, TestnetSpec, Topology, query_statuses};
use dalton_types::{GenesisAccount, MAX_VALIDATOR_COUNT, PrivateKey, Roles, Signer};
use serde_json::{Value, json};

use crate::format::{format_amount, format_path, format_roles, quote_path};
use crate::input::time::parse_timeout;
use crate::input::topology::load_topology;
use crate::output::{ExitStatus, Output, Report};

const DEFAULT_VALIDATOR_COUNT: u16 = 4;
/// Short, so that a statement shows a transfer within seconds.
const ARCHIVE_WINDOW_MS: u64 = 2000;
/// Short, so that `account recover` can be tried.
const RECOVERY_DELAY_MS: u64 = 5000;
const BALANCE_CENTS: u64 = 100_000_000;
/// The funded accounts, in the order of the genesis file.
const ACCOUNTS: [(&str, Roles); 3] = [
    (
        "operator",
        Roles { operator: true, auctioneer: true, issuer: true, recovery: true, ..Roles::NONE },
    ),
    ("alice", Roles::NONE),
    ("bob", Roles::NONE),
];

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create or resume a testnet, and leave it running in the background once it commits
    ///
    /// On an existing directory this starts the validators that are not running, with their data
    /// and settings.
    Start(StartArguments),
    /// Show each validator's state; the exit status is 1 unless a quorum is available
    Status(DirectoryArgument),
    /// Stop the validators and keep their data
    Stop(DirectoryArgument),
}

#[derive(clap::Args)]
pub struct DirectoryArgument {
    /// The testnet's directory
    #[arg(long, short, visible_alias = "dir", default_value = "testnet")]
    directory: PathBuf,
}

#[derive(clap::Args)]
pub struct StartArguments {
    #[command(flatten)]
    location: DirectoryArgument,
    #[command(flatten)]
    settings: Settings,
    /// How long to wait for every validator to commit a block
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_timeout)]
    timeout: Duration,
}

#[derive(Default, PartialEq, clap::Args, serde::Serialize, serde::Deserialize)]
struct Settings {
    /// The number of validators, from 1 to 128 [default: 4]
    #[arg(long, short = 'n', value_name = "COUNT")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=MAX_VALIDATOR_COUNT as i64))]
    validators: Option<u16>,
    /// Emulated delays: `local` (none), `reference` (six regions), or a CSV file of round-trip
    /// milliseconds with region names in its header row and first column [default: local]
    #[arg(long, value_name = "NAME|FILE")]
    topology: Option<PathBuf>,
    /// Offsets of the validators' source clocks; a shorter list repeats
    #[arg(long, value_name = "MS,...", value_delimiter = ',', allow_hyphen_values = true)]
    clock_offset_ms: Vec<f64>,
    /// Drift rates of the validators' clocks; a shorter list repeats
    #[arg(long, value_name = "PPM,...", value_delimiter = ',', allow_hyphen_values = true)]
    clock_drift_ppm: Vec<f64>,
    /// The number of archive nodes, each with its own store; pruning needs 2 [default: 0]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(0..=dalton_types::MAX_ARCHIVE_COUNT as i64))]
    archives: Option<u8>,
}

impl Command {
    pub async fn run(self, output: Output) -> Result<Report> {
        match self {
            Self::Start(arguments) => arguments.run(output).await,
            Self::Status(location) => describe_status(&Layout::open(&location.directory)?).await,
            Self::Stop(location) => {
                let layout = Layout::open(&location.directory)?;
                let stopped_count = Testnet::new(layout, Lifetime::Detached)?.stop_all()?;
                let directory = location.directory.display();
                let text = format!("Stopped {stopped_count} validators. {directory} is kept.");
                Ok(Report::new(text, json!({ "stopped_count": stopped_count })))
            }
        }
    }
}

/// Runs validators with this program.
pub fn create_launcher() -> Result<Launcher> {
    let program = std::env::current_exe().context("cannot find the path of this program")?;
    Ok(Launcher::new(program, ["node", "start", "--config"]))
}

impl StartArguments {
    async fn run(self, output: Output) -> Result<Report> {
        let directory = &self.location.directory;
        let is_resumed = Layout::exists(directory);
        let layout = if is_resumed {
            self.settings.check_unchanged(directory)?;
            Layout::open(directory)?
        } else {
            self.settings.create_layout(directory)?
        };
        let verb = if is_resumed { "Resuming" } else { "Starting" };
        output.print_text(&format!("{verb} the testnet in {}\n\n", directory.display()));
        let mut testnet = Testnet::new(layout, Lifetime::Detached)?;
        testnet.start_all(&create_launcher()?)?;
        testnet.wait_until_committing(self.timeout).await?;
        let layout = testnet.get_layout();
        if layout.get_archive_count() > 0 {
            let client = Client::new(
                layout.get_context().clone(),
                ClientConfig::new(layout.get_endpoints()),
            )?;
            let operator = files::load_private_key(&get_key_file(layout, ACCOUNTS[0].0))?;
            layout.register_archives(&client, &operator).await?;
            testnet.start_archives(&Launcher::new(
                create_launcher()?.program,
                ["archive", "start", "--config"],
            ))?;
        }
        let mut report = describe_status(testnet.get_layout()).await?;
        report.text += &list_next_commands(testnet.get_layout());
        report.json["is_resumed"] = is_resumed.into();
        testnet.detach();
        Ok(Report { status: ExitStatus::Success, ..report })
    }
}

impl Settings {
    const FILE_NAME: &str = "settings.json";

    fn create_layout(&self, directory: &Path) -> Result<Layout> {
        let validator_count = self.validators.unwrap_or(DEFAULT_VALIDATOR_COUNT).into();
        let topology = self.topology.as_deref().map_or(Ok(Topology::create_local()), load_topology);
        let mut spec = TestnetSpec::new(validator_count, topology?);
        let (offsets_ms, drifts_ppm) = (&self.clock_offset_ms, &self.clock_drift_ppm);
        ensure!(
            offsets_ms.len().max(drifts_ppm.len()) <= validator_count,
            "--clock-offset-ms and --clock-drift-ppm take at most {validator_count} values"
        );
        for (validator, &offset_ms) in spec.validators.iter_mut().zip(offsets_ms.iter().cycle()) {
            validator.source_clock.offset_ms = offset_ms;
        }
        for (validator, &drift_ppm) in spec.validators.iter_mut().zip(drifts_ppm.iter().cycle()) {
            validator.source_clock.drift_ppm = drift_ppm;
        }
        // No block can close before the genesis time, even if every clock is behind.
        let lowest_offset_ms = offsets_ms.iter().copied().fold(0.0, f64::min);
        spec.genesis_time_ms = spec.genesis_time_ms.subtract_ms(-lowest_offset_ms as u64);
        spec.parameters.operator_controls =
            Some(dalton_types::OperatorControls { recovery_delay_ms: RECOVERY_DELAY_MS });
        let keys = ACCOUNTS.map(|(name, roles)| {
            let key = PrivateKey::generate();
            let public_key = key.get_public_key();
            spec.accounts.push(GenesisAccount { public_key, balance_cents: BALANCE_CENTS, roles });
            (name, key)
        });
        let default =
            std::env::var_os("DALTON_READ_ACCESS").is_none().then_some(ReadAccess::Public);
        let read_access = Some(ReadAccess::resolve_setting(default)?);
        let layout =
            Layout::create(directory, &spec, |_, config| config.read_access = read_access)?;
        for (name, key) in keys {
            files::save_private_key(&get_key_file(&layout, name), &key)?;
        }
        for _ in 0..self.archives.unwrap_or(0) {
            layout.add_archive(|config, _| config.window_ms = ARCHIVE_WINDOW_MS)?;
        }
        let path = directory.join(Self::FILE_NAME);
        std::fs::write(&path, serde_json::to_vec(self)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(layout)
    }

    /// A resumed testnet keeps its settings, so different ones would be ignored.
    fn check_unchanged(&self, directory: &Path) -> Result<()> {
        let saved = std::fs::read(directory.join(Self::FILE_NAME)).unwrap_or_default();
        let saved: Self = serde_json::from_slice(&saved).unwrap_or_default();
        let saved_count = saved.validators.unwrap_or(DEFAULT_VALIDATOR_COUNT);
        ensure!(
            self.validators.is_none_or(|count| count == saved_count)
                && self.archives.is_none_or(|count| count == saved.archives.unwrap_or(0))
                && (self.topology.is_none() || self.topology == saved.topology)
                && (self.clock_offset_ms.is_empty()
                    || self.clock_offset_ms == saved.clock_offset_ms)
                && (self.clock_drift_ppm.is_empty()
                    || self.clock_drift_ppm == saved.clock_drift_ppm),
            "{} holds a testnet with another size, topology or clocks; omit those options to \
             resume it, or choose another --directory",
            directory.display()
        );
        Ok(())
    }
}

fn get_key_file(layout: &Layout, account_name: &str) -> PathBuf {
    layout.get_directory().join(format!("{account_name}.key"))
}

async fn describe_status(layout: &Layout) -> Result<Report> {
    let statuses = query_statuses(layout).await;
    let format_row = |[validator, region, state, pid, height, leader, address, url]: [&str; 8]| {
        format!(
            "{validator:<9}  {region:<12}  {state:<12}  {pid:>7}  {height:>8}  {leader:>6}  {address:<15}  {url}\n"
        )
    };
    let mut text = format_row([
        "Validator",
        "Region",
        "State",
        "Pid",
        "Height",
        "Leader",
        "Client address",
        "Web page and HTTP API",
    ]);
    let mut validators = Vec::new();
    for (endpoint, status) in layout.get_endpoints().iter().zip(&statuses) {
        let index = endpoint.validator;
        let (region, pid) = (layout.get_region_name(index), layout.find_detached_pid(index)?);
        let http_url = layout.find_http_url(index);
        let state = match (status, pid) {
            (Some(status), _) if status.is_available => "available",
            (Some(_), _) => "unavailable",
            (None, Some(_)) => "unresponsive",
            (None, None) => "stopped",
        };
        text += &format_row([
            &index.to_string(),
            region,
            state,
            &format_optional(pid),
            &format_optional(status.map(|status| status.committed_height)),
            &format_optional(status.and_then(|status| status.leader)),
            &endpoint.address,
            &format_optional(http_url.as_ref()),
        ]);
        validators.push(json!({
            "index": index,
            "region": region,
            "state": state,
            "pid": pid,
            "client_address": endpoint.address,
            "http_url": http_url,
            "config_file": format_path(&layout.get_config_file(index)),
            "log_file": format_path(&layout.get_log_file(index)),
            "status": status,
        }));
    }
    let mut archives = Vec::new();
    for archive in 0..layout.get_archive_count() {
        let (pid, address) =
            (layout.find_archive_pid(archive)?, layout.read_archive_address(archive)?);
        let state = if pid.is_some() { "running" } else { "stopped" };
        text += &format_row([
            &format!("archive {archive}"),
            "-",
            state,
            &format_optional(pid),
            "-",
            "-",
            &address,
            "-",
        ]);
        archives.push(
            json!({ "index": archive, "state": state, "pid": pid, "client_address": address }),
        );
    }
    let validator_set = &layout.get_context().validators;
    let available = layout.iter_validators().zip(&statuses).filter_map(|(index, status)| {
        status.is_some_and(|status| status.is_available).then_some(index)
    });
    let has_quorum = validator_set.sum_stake(available) >= validator_set.get_quorum_stake();
    if !has_quorum {
        text += "\nNo quorum is available, so nothing commits.\n";
    }
    let json = json!({
        "directory": format_path(layout.get_directory()),
        "chain_id": layout.get_context().chain_id,
        "genesis_file": format_path(&layout.get_genesis_file()),
        "endpoints_file": format_path(&layout.get_endpoints_file()),
        "has_quorum": has_quorum,
        "validators": validators,
        "archives": archives,
        "accounts": list_accounts(layout),
    });
    let status = if has_quorum { ExitStatus::Success } else { ExitStatus::Failure };
    Ok(Report { text, json, status })
}

fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or("-".to_owned(), |value| value.to_string())
}

fn list_accounts(layout: &Layout) -> Vec<Value> {
    let describe_account = |((name, roles), account): (&(&str, Roles), &GenesisAccount)| {
        let key_file = format_path(&get_key_file(layout, name));
        json!({ "name": name, "public_key": account.public_key, "key_file": key_file, "roles": roles })
    };
    ACCOUNTS.iter().zip(&layout.get_genesis().accounts).map(describe_account).collect()
}

fn list_next_commands(layout: &Layout) -> String {
    let program = quote_path(Path::new(&std::env::args_os().next().unwrap_or("dalton".into())));
    let genesis = format!("--genesis {}", quote_path(&layout.get_genesis_file()));
    let directory = quote_path(layout.get_directory());
    let [operator, alice, bob] = ACCOUNTS.map(|(name, _)| quote_path(&get_key_file(layout, name)));
    let (balance, roles) = (format_amount(BALANCE_CENTS), format_roles(ACCOUNTS[0].1));
    format!(
        "
Accounts, each funded with {balance} at genesis:
  {operator} ({roles})
  {alice}
  {bob}

Next:
  {program} transfer {genesis} --key {alice} --to {bob} --amount 25,000.00 --certificate transfer.json
  {program} verify transfer.json {genesis}
  {program} account get {bob} {genesis}
  {program} auction create {genesis} --key {operator} --direction borrow --offering 500,000.00 --reserve-rate 5% --cutoff +5m --maturity +28d
  {program} block get {genesis}
  {program} testnet stop --directory {directory}
"
    )
}
