//! Prometheus metrics. Gauges are read from the validator at each scrape, so they cost nothing between.

use std::sync::atomic::AtomicU64;

use dalton_node_server::encode_registry;
use dalton_node_setup::NodeConfig;
use dalton_types::{
    BlockHeader, ReplicationStatus, StandingState, Timestamp, ValidatorIndex, find_archived_height,
};
use dalton_validator::Validator;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

const COMMIT_LAG_BUCKETS_S: [f64; 12] =
    [0.025, 0.05, 0.1, 0.2, 0.3, 0.4, 0.5, 0.75, 1.0, 2.0, 5.0, 20.0];

/// What the protocol thread records at each commit.
#[derive(Clone)]
pub struct CommitMetrics {
    transaction_count: Counter,
    lag: Histogram,
}

impl Default for CommitMetrics {
    fn default() -> Self {
        Self { transaction_count: Counter::default(), lag: Histogram::new(COMMIT_LAG_BUCKETS_S) }
    }
}

impl CommitMetrics {
    pub fn record_commit(&self, header: &BlockHeader, now_ms: Timestamp) {
        self.transaction_count.inc_by(header.transaction_count.into());
        self.lag.observe(now_ms.get_ms_since(header.time_ms) as f64 / 1e3);
    }
}

/// Returns the metrics that only the protocol thread can read.
pub fn create_registry(
    validator: &Validator,
    replication: ReplicationStatus,
    required_archive_count: u32,
    prunable_block_count: u64,
) -> Registry {
    let status = replication.status;
    let mut registry = Registry::with_prefix("dalton");
    let context = &validator.get_identity().context;
    let labels = [
        ("version", env!("CARGO_PKG_VERSION").to_owned()),
        ("chain_id", context.chain_id.to_string()),
        ("validator", status.validator.to_string()),
    ];
    // A gauge, because parsers of the older Prometheus text format reject the type `info`.
    let info = Family::<_, Gauge>::default();
    info.get_or_create(&labels).set(1);
    registry.register("node_info", "The release, chain and validator index", info);
    let (validators, is_leader) = (&context.validators, status.leader == Some(status.validator));
    let is_limited = validator.get_admission_allowance_bytes().is_some();
    let has_key = validator.get_ledger().get_sealing_state().get_current_key(context).is_some();
    let lost_key_count = validator.count_keys_without_shares() as u64;
    let archives = validator.get_ledger().list_archives();
    let archived_height =
        find_archived_height(archives, required_archive_count as usize, status.cluster_time_ms).0;
    let archive_lag_blocks =
        status.committed_height.0.saturating_sub(archived_height) + prunable_block_count;
    for (name, help, value) in [
        ("archived_height", "The last block that enough archives hold", archived_height),
        ("archive_lag_blocks", "Blocks that are unarchived or await pruning", archive_lag_blocks),
        ("sealing_key_ready", "1 if a new auction can get a sealing key", has_key.into()),
        ("sealing_keys_without_shares", "Keys for which it lacks its shares", lost_key_count),
        ("committed_height", "The last committed block", status.committed_height.0),
        ("history_start_height", "The first block after the last gap", status.history_start.0),
        ("epoch", "The current epoch", status.epoch.0),
        ("view", "The current view, within the epoch", status.view.0),
        ("leading", "1 if this validator leads", is_leader.into()),
        ("ready", "1 if /ready succeeds", status.is_ready().into()),
        ("serving", "1 if /serving succeeds", status.is_serving().into()),
        ("voting", "1 if this validator has stake and may vote", status.is_voting.into()),
        (
            "rejoining",
            "1 while it lacks its log, its sealing shares or blocks, or a key is being reshared",
            status.is_rejoining.into(),
        ),
        (
            "disk_stalled",
            "1 if the write-ahead log does not sync",
            validator.is_log_stalled().into(),
        ),
        ("admission_limited", "1 if it refuses submissions because of overload", is_limited.into()),
        ("connected_stake", "The reachable stake, its own included", status.connected_stake.0),
        ("quorum_stake", "The stake that a commit needs", validators.get_quorum_stake().0),
        ("validator_set_stake", "The stake of all validators", validators.get_total_stake().0),
    ] {
        registry.register(name, help, ConstGauge::new(value as f64));
    }
    let age_s = validator.get_block_age_ms(validator.get_clock().get_last_reading()) as f64 / 1e3;
    let help = "The age of the last block, and at least the time since its commit";
    registry.register("last_block_age_seconds", help, ConstGauge::new(age_s));
    register_clock_metrics(&mut registry, validator);
    registry
}

fn register_clock_metrics(registry: &mut Registry, validator: &Validator) {
    let status = validator.get_clock_status();
    let help = "The corrected clock minus the source clock";
    registry.register(
        "clock_correction_seconds",
        help,
        ConstGauge::new(status.correction_ns as f64 / 1e9),
    );
    let bound_ns = validator.get_clock().get_last_reading().source_error_bound_ns;
    let help = "The largest error that the source clock states for itself";
    registry.register("clock_error_bound_seconds", help, ConstGauge::new(bound_ns as f64 / 1e9));
    let limit_ms = validator.get_ledger().get_skew_limit_ms();
    let help = "The proven skew beyond which any clock is penalized";
    registry.register("clock_skew_limit_seconds", help, ConstGauge::new(limit_ms as f64 / 1e3));
    if let Some(own) = status.validators.iter().find(|entry| entry.validator == status.observer) {
        let standing = &own.standing;
        let is_suspected = standing.state == StandingState::Suspected;
        let is_penalized = standing.state == StandingState::Penalized;
        for (name, help, value) in [
            (
                "clock_suspected",
                "1 if peers estimate this clock over 25 ms off",
                is_suspected.into(),
            ),
            ("penalized", "1 while this validator is penalized", is_penalized.into()),
            ("bond_cents", "This validator's remaining bond", standing.bond_cents),
        ] {
            registry.register(name, help, ConstGauge::new(value as f64));
        }
        let help = "The penalties of this validator";
        registry.register("penalties", help, ConstCounter::new(standing.penalty_count));
    }
    let peers = status.validators.iter().filter(|entry| entry.validator != status.observer);
    let clocks = peers.clone().filter_map(|entry| Some((entry.validator, entry.clock.as_ref()?)));
    let offsets = clocks.clone().map(|(peer, clock)| (peer, clock.offset_ns as f64 / 1e9));
    let help = "The peer's corrected clock minus this one";
    registry.register("peer_clock_offset_seconds", help, create_peer_gauges(offsets));
    let round_trips = clocks.map(|(peer, clock)| (peer, clock.round_trip_ns as f64 / 1e9));
    let help = "The round trip of clock probes";
    registry.register("peer_round_trip_seconds", help, create_peer_gauges(round_trips));
    let unreachable = validator.list_unreachable_validators();
    let states =
        peers.map(|entry| (entry.validator, f64::from(!unreachable.contains(&entry.validator))));
    registry.register("peer_reachable", "1 if the peer is heard", create_peer_gauges(states));
}

fn create_peer_gauges(
    values: impl Iterator<Item = (ValidatorIndex, f64)>,
) -> Family<[(&'static str, u16); 1], Gauge<f64, AtomicU64>> {
    let family = Family::<_, Gauge<_, _>>::default();
    for (peer, value) in values {
        family.get_or_create(&[("peer", peer.0)]).set(value);
    }
    family
}

/// Adds the remaining metrics to `registry`, and returns all as OpenMetrics text.
pub fn encode_metrics(
    mut registry: Registry,
    commits: &CommitMetrics,
    config: &NodeConfig,
) -> String {
    let help = "Transactions in the blocks that this process has committed";
    registry.register("committed_transactions", help, commits.transaction_count.clone());
    registry.register(
        "commit_lag_seconds",
        "From a block's time to its commit",
        commits.lag.clone(),
    );
    // The protocol thread makes the same call, and stops the node if it fails.
    if let Ok(free_bytes) = dalton_storage::read_free_bytes(&config.data_directory) {
        let help = "Free space on the data directory's file system";
        registry.register("disk_free_bytes", help, ConstGauge::new(free_bytes as f64));
    }
    let min_free_bytes = f64::from(config.limits.min_free_disk_mib) * f64::from(1 << 20);
    let help = "The free space below which submissions are refused";
    registry.register("disk_min_free_bytes", help, ConstGauge::new(min_free_bytes));
    encode_registry(&registry)
}
