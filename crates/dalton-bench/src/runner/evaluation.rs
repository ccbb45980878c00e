//! Passes the records of a finished run, and the chain as the validators store it, to the checker.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use dalton_client::{Client, Endpoint};
use dalton_simulator::checker::Checker;
use dalton_simulator::faults::{FaultEvent, FaultState};
use dalton_simulator::history::{Observation, Outcome, ReferenceTime, TransactionRecord};
use dalton_simulator::plan::Plan;
use dalton_simulator::report::{Report, Resources};
use dalton_simulator::workload::derive_account_seed;
use dalton_testnet::Layout;
use dalton_types::{Height, PrivateKey, Signer, ValidatorIndex, ValidatorMask};
use tokio::time::{sleep, timeout};

use super::directory::{create_reader_config, list_files};
use super::record_file::RecordReader;
use super::usage_table::add_usage_rows;

pub(super) const OBSERVATIONS_EXTENSION: &str = "observations";
pub(super) type LoggedObservation = (ReferenceTime, Observation);

/// The limit on the wait for one block, and for a validator whose height does not advance.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The first accounts are the busiest.
const CHECKED_ACCOUNT_COUNT: usize = 16;

pub(super) struct FinishedRun<'a> {
    pub(super) plan: Arc<Plan>,
    pub(super) layout: &'a Layout,
    pub(super) endpoints: &'a [Endpoint],
    pub(super) origin: ReferenceTime,
    pub(super) faults: &'a [(ReferenceTime, FaultEvent)],
}

impl FinishedRun<'_> {
    /// Returns a checker that holds the clients' records and the chain of the running validators.
    pub(super) async fn read_chain(&self, transactions: Vec<TransactionRecord>) -> Result<Checker> {
        let genesis_time_ms = self.layout.get_genesis().time_ms;
        let mut checker = Checker::new(self.plan.clone(), self.origin, genesis_time_ms);
        let mut last_height = Height(0);
        for record in transactions {
            if let Outcome::Certified(position) = record.outcome {
                last_height = last_height.max(position.height);
            }
            checker.add_transaction(record);
        }
        let (mut state, mut restarted) = (FaultState::default(), ValidatorMask::EMPTY);
        for &(_, event) in self.faults {
            state.apply_event(event);
            if let FaultEvent::Restart(validators) = event {
                restarted |= validators;
            }
        }
        let connected = state.find_connected_quorum(&self.plan, self.plan.get_all());
        let connected = connected.context("the faults leave no quorum to read the chain from")?;
        let honest = connected - self.plan.byzantine;
        // A restarted validator has had to recover the chain from its disk.
        let mut config = create_reader_config(self.layout, self.endpoints)?;
        config.endpoints.retain(|endpoint| honest.contains(endpoint.validator));
        config.endpoints.sort_by_key(|endpoint| !restarted.contains(endpoint.validator));
        let client = Client::new(self.layout.get_context().clone(), config)?;

        // Blocks after the last certified one can hold transactions that were answered as expired.
        last_height = last_height.max(client.get_block(None, false).await?.certified.header.height);
        let client = Arc::new(client);
        let mut waits = tokio::task::JoinSet::new();
        for validator in honest.iter_indexes() {
            let client = Arc::clone(&client);
            waits.spawn(async move { wait_for_height(&client, validator, last_height).await });
        }
        for result in waits.join_all().await {
            if let Err(error) = result {
                checker.add_failure(error.to_string());
            }
        }
        let mut blocks = client.stream_blocks(Height(1), true);
        for height in 1..=last_height.0 {
            let Ok(Ok(block)) = timeout(PROGRESS_TIMEOUT, blocks.read_block()).await else {
                checker.add_failure(format!("no validator serves committed block {height}"));
                break;
            };
            checker.add_stored_block(&block.certified.header, &block.entries.unwrap_or_default());
        }
        let scenario = &self.plan.scenario;
        let account_count = scenario
            .get_sealed_auctioneer()
            .map_or(scenario.load.account_count, |first| first as usize);
        for account in (0..account_count).take(CHECKED_ACCOUNT_COUNT) {
            let key = PrivateKey::from_seed(&derive_account_seed(&self.plan, account));
            let state = client.get_account(key.get_public_key()).await?.value;
            checker.add_balance(account as u32, state.map_or(0, |state| state.balance_cents));
        }
        Ok(checker)
    }

    pub(super) fn create_report(
        &self,
        checker: Checker,
        end: ReferenceTime,
        resources: Resources,
    ) -> Result<Report> {
        let mut report = checker.finish(end, resources);
        add_usage_rows(&mut report.time_tables, self.layout)?;
        Ok(report)
    }

    /// Passes the faults and all observations until `end` to `checker`, in time order.
    pub(super) fn replay_logs(&self, checker: &mut Checker, end: ReferenceTime) -> Result<()> {
        let mut logs = Vec::new();
        for validator in self.layout.iter_validators() {
            let directory = self.layout.get_validator_directory(validator);
            let paths = list_files(&directory, OBSERVATIONS_EXTENSION)?;
            ensure!(!paths.is_empty(), "{} holds no observation log", directory.display());
            for path in paths {
                logs.push((validator, RecordReader::<LoggedObservation>::open(&path)?));
            }
        }
        // The next observation of each log, by time and log index.
        let (mut heads, log_count) = (BTreeMap::new(), logs.len());
        let mut advance_log = |heads: &mut BTreeMap<_, _>, index: usize| -> Result<()> {
            let (validator, log) = &mut logs[index];
            if let Some((at, observation)) = log.next().transpose()?.filter(|(at, _)| *at <= end) {
                heads.insert((at, index), (*validator, observation));
            }
            Ok(())
        };
        for index in 0..log_count {
            advance_log(&mut heads, index)?;
        }
        let mut faults = self.faults.iter().peekable();
        while let Some(((at, index), (validator, observation))) = heads.pop_first() {
            while let Some(&(fault_at, event)) = faults.next_if(|(fault_at, _)| *fault_at <= at) {
                checker.add_fault(fault_at, event);
            }
            checker.add_observation(at, validator, &observation);
            advance_log(&mut heads, index)?;
        }
        faults.for_each(|&(at, event)| checker.add_fault(at, event));
        Ok(())
    }
}

/// Fails if the committed height of `validator` stops short of `height`.
async fn wait_for_height(client: &Client, validator: ValidatorIndex, height: Height) -> Result<()> {
    let (mut reached, mut advanced_at) = (Height(0), Instant::now());
    loop {
        if let Ok(status) = client.get_status(validator).await
            && status.committed_height > reached
        {
            (reached, advanced_at) = (status.committed_height, Instant::now());
        }
        if reached >= height {
            return Ok(());
        }
        ensure!(
            advanced_at.elapsed() < PROGRESS_TIMEOUT,
            "validator {validator} has stopped at height {reached}, before height {height}"
        );
        sleep(STATUS_POLL_INTERVAL).await;
    }
}
