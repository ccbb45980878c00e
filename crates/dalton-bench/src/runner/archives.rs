//! A scenario's archive nodes: running one, registering all, and their figures.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use dalton_client::protocol::ArchiveStatus;
use dalton_client::{Client, ClientConfig, Endpoint, files};
use dalton_node_archive::{ArchiveConfig, ArchiveNode};
use dalton_simulator::history::ReferenceTime;
use dalton_simulator::plan::Plan;
use dalton_simulator::report::{Resources, update_maximum};
use dalton_simulator::workload::{AUCTIONEER, derive_account_seed};
use dalton_testnet::Layout;
use dalton_types::PrivateKey;

use super::directory::list_files;
use super::read_reference_clock;
use super::record_file::{RecordReader, RecordWriter};
use super::usage::{Usage, compute_cpu_cores};

const SAMPLES_EXTENSION: &str = "samples";
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// An archive has caught up once its last block is at most this old.
const CAUGHT_UP_LAG_MS: f64 = 2000.0;

#[derive(BorshSerialize, BorshDeserialize)]
struct Sample {
    usage: Usage,
    status: ArchiveStatus,
}

impl Sample {
    fn get_lag_ms(&self) -> f64 {
        self.usage.at.get_ms_since(ReferenceTime::from_timestamp(self.status.followed_time_ms))
    }
}

/// Runs an archive node of a run's directory, and records its status there.
pub fn run_archive(config_file: &Path) -> Result<()> {
    rustix::process::nice(super::node::NICE_INCREMENT)?;
    dalton_testnet::exit_with_owner();
    let config = ArchiveConfig::load(config_file)?;
    let node = ArchiveNode::start(&config, None)?;
    let context = Arc::new(files::load_genesis(&config.resolve_path(&config.genesis_file))?.1);
    let name = format!("{}.{SAMPLES_EXTENSION}", read_reference_clock().0);
    let mut writer = RecordWriter::create(&config_file.with_file_name(name))?;
    let record_samples = async move {
        let client = Client::new(context, ClientConfig::new(config.endpoints))?;
        loop {
            let address = config.client_listen_address.to_string();
            if let Ok(status) = client.get_archive_status(&address).await {
                writer.append_record(&Sample { usage: Usage::read(), status })?;
            }
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    std::thread::spawn(move || {
        let Err(error): Result<std::convert::Infallible> = runtime.block_on(record_samples);
        tracing::error!(%error, "cannot record the archive's status");
    });
    Ok(node.run_until_signal()?)
}

pub(super) async fn register_archives(
    plan: &Plan,
    layout: &Layout,
    endpoints: &[Endpoint],
) -> Result<()> {
    if plan.scenario.archives.count > 0 {
        let client =
            Client::new(layout.get_context().clone(), ClientConfig::new(endpoints.to_vec()))?;
        let operator = PrivateKey::from_seed(&derive_account_seed(plan, AUCTIONEER as usize));
        layout.register_archives(&client, &operator).await?;
    }
    Ok(())
}

pub(super) fn measure_archives(
    resources: &mut Resources,
    layout: &Layout,
    measured: &Range<ReferenceTime>,
) -> Result<()> {
    let mut spans = Vec::new();
    for archive in 0..layout.get_archive_count() {
        for path in list_files(&layout.get_archive_directory(archive), SAMPLES_EXTENSION)? {
            let mut samples: Vec<Sample> = RecordReader::open(&path)?.collect::<Result<_>>()?;
            let is_late = samples.first().is_some_and(|first| first.usage.at > measured.start);
            samples.retain(|sample| measured.contains(&sample.usage.at));
            let caught_up =
                samples.iter().position(|sample| sample.get_lag_ms() < CAUGHT_UP_LAG_MS);
            if is_late && let Some(last) = caught_up.filter(|&last| last > 0) {
                let (first, last) = (&samples[0], &samples[last]);
                let count = last.status.followed_transaction_count
                    - first.status.followed_transaction_count;
                let rate = count as f64 * 1e3 / last.usage.at.get_ms_since(first.usage.at);
                let slowest = &mut resources.archive_catch_up_tx_per_s;
                *slowest = Some(slowest.map_or(rate, |slowest| slowest.min(rate)));
            }
            let following = &samples[caught_up.filter(|_| is_late).unwrap_or(0)..];
            for sample @ Sample { status, .. } in following {
                update_maximum(&mut resources.archive_lag_max_ms, sample.get_lag_ms());
                let block_count =
                    status.followed_height.0.saturating_sub(status.confirmed_height.0);
                update_maximum(&mut resources.archive_unconfirmed_max_blocks, block_count as f64);
            }
            spans.extend(
                following
                    .first()
                    .zip(following.last())
                    .map(|(first, last)| [first.usage, last.usage]),
            );
        }
    }
    resources.archive_cpu_cores = compute_cpu_cores(&spans);
    Ok(())
}
