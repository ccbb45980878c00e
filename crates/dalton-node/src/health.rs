//! The periodic check of free disk space and of the chain's progress.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use dalton_storage::BlockReader;
use dalton_types::ValidatorState::Rejoining;
use dalton_types::{Height, ReplicationStatus, Stake, ValidatorStatus, find_archived_height};
use dalton_validator::Validator;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The time without a commit, beyond one block interval, that counts as a stall.
const STALL_THRESHOLD: Duration = Duration::from_secs(2);
/// The interval at which an unchanged stall is logged again.
const STALL_LOG_INTERVAL: Duration = Duration::from_secs(10);
const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(60);

pub struct HealthMonitor {
    pub next_check_at: Instant,
    pub is_disk_full: bool,
    min_free_bytes: u64,
    committed_height: Height,
    committed_at: Instant,
    /// The cause of the current stall and when it was logged.
    stall: Option<(Diagnosis, Instant)>,
    next_progress_log_at: Instant,
    is_history_complete: bool,
    is_log_stalled: bool,
}

impl HealthMonitor {
    pub fn new(min_free_disk_mib: u32, committed_height: Height) -> Self {
        let now = Instant::now();
        Self {
            next_check_at: now,
            is_disk_full: false,
            min_free_bytes: u64::from(min_free_disk_mib) << 20,
            committed_height,
            committed_at: now,
            stall: None,
            next_progress_log_at: now,
            is_history_complete: true,
            is_log_stalled: false,
        }
    }

    /// Returns the bytes that are left until submissions are refused.
    pub fn check_disk(&mut self, free_bytes: u64) -> u64 {
        let is_disk_full = free_bytes < self.min_free_bytes;
        let (free_mib, min_free_disk_mib) = (free_bytes >> 20, self.min_free_bytes >> 20);
        match (std::mem::replace(&mut self.is_disk_full, is_disk_full), is_disk_full) {
            (false, true) => {
                tracing::error!(
                    free_mib,
                    min_free_disk_mib,
                    "the disk is nearly full; refusing submissions"
                );
            }
            (true, false) => tracing::info!(free_mib, "the disk has space; accepting submissions"),
            _ => {}
        }
        free_bytes.saturating_sub(self.min_free_bytes)
    }

    pub fn check_history(&mut self, history_start: Height, pruned_height: Height) {
        let is_complete = is_history_complete(history_start, pruned_height);
        match (std::mem::replace(&mut self.is_history_complete, is_complete), is_complete) {
            (true, false) => tracing::warn!(%history_start, "fetching missing blocks from peers"),
            (false, true) => tracing::info!("the stored history is complete"),
            _ => {}
        }
    }

    pub fn check_progress(&mut self, validator: &Validator, status: &ValidatorStatus) {
        let context = &validator.get_identity().context;
        let now = Instant::now();
        self.next_check_at = now + CHECK_INTERVAL;
        let is_log_stalled = validator.is_log_stalled();
        match (std::mem::replace(&mut self.is_log_stalled, is_log_stalled), is_log_stalled) {
            (false, true) => {
                tracing::error!(cause = "disk_stalled", "the write-ahead log does not sync")
            }
            (true, false) => tracing::info!("the write-ahead log syncs again"),
            _ => {}
        }
        let (height, view, elapsed) =
            (status.committed_height, status.view, now - self.committed_at);
        if height != self.committed_height {
            (self.committed_height, self.committed_at) = (height, now);
            if self.stall.take().is_some() || now >= self.next_progress_log_at {
                self.next_progress_log_at = now + PROGRESS_LOG_INTERVAL;
                let lag_ms = status.cluster_time_ms.get_ms_since(status.committed_time_ms);
                tracing::info!(%height, %view, lag_ms, "committing blocks");
            }
        } else if elapsed
            >= STALL_THRESHOLD + Duration::from_millis(context.parameters.block_interval_ms)
        {
            let cause = diagnose_stall(validator, status);
            let is_logged = self.stall.as_ref().is_some_and(|(logged_cause, logged_at)| {
                *logged_cause == cause && now - *logged_at < STALL_LOG_INTERVAL
            });
            if !is_logged {
                let stalled_s = elapsed.as_secs();
                tracing::warn!(
                    cause = cause.code,
                    stalled_s,
                    height = height.0,
                    view = view.0,
                    leader = status.leader.map(|leader| leader.0),
                    "no commit for {stalled_s} s: {}",
                    cause.message
                );
                self.stall = Some((cause, now));
            }
        }
    }
}

pub fn get_history_start(gaps: &[std::ops::Range<u64>]) -> Height {
    Height(gaps.last().map_or(1, |gap| gap.end))
}

fn is_history_complete(history_start: Height, pruned_height: Height) -> bool {
    history_start <= pruned_height.add_blocks(1)
}

/// The only source of the status that any interface shows.
pub fn get_replication_status(
    validator: &Validator,
    mut status: ValidatorStatus,
    reader: &BlockReader,
) -> ReplicationStatus {
    const MAX_REPORTED_GAPS: usize = 1024;
    let mut history_gaps = reader.list_gaps(status.committed_height);
    status.history_start = get_history_start(&history_gaps);
    history_gaps.truncate(MAX_REPORTED_GAPS);
    // Its peers have pruned what it lacks, although it may not prune that itself at present.
    let archived_height =
        find_archived_height(validator.get_ledger().list_archives(), 1, status.cluster_time_ms);
    let peer_pruned_height = validator
        .find_peer_history_start()
        .unwrap_or_default()
        .subtract_blocks(1)
        .min(archived_height);
    let quorum_stake = validator.get_identity().context.validators.get_quorum_stake();
    let lacks_shares = validator.count_keys_without_shares() > 0;
    let has_pending_reshare =
        validator.get_ledger().get_sealing_state().keys.iter().any(|key| key.reshare.is_some());
    let pruned_height = reader.get_pruned_height().max(peer_pruned_height);
    let lacks_history = !is_history_complete(status.history_start, pruned_height);
    status.is_rejoining |= lacks_shares || has_pending_reshare || lacks_history;
    ReplicationStatus {
        status,
        is_unable_to_vote: validator.is_awaiting_epoch()
            || validator.is_log_stalled()
            || status.connected_stake < quorum_stake,
        lacks_shares,
        has_pending_reshare,
        lacks_history,
        history_gaps,
    }
}

/// Names the connected validators that cannot vote, if the others are no quorum.
fn describe_missing_voters(validator: &Validator) -> Option<String> {
    let (mut voters, mut by_cause) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for (index, status) in validator.list_statuses() {
        let cause = if validator.get_identity().context.validators.get_stake(index) == Stake(0) {
            continue;
        } else if !status.is_voter {
            "rejoining"
        } else if Duration::from_millis(status.sync_delay_ms.into()) >= STALL_THRESHOLD {
            "disk stalled"
        } else if !status.is_ready {
            "hearing no quorum or without the time"
        } else {
            voters.push(index);
            continue;
        };
        by_cause.entry(cause).or_default().push(index.0);
    }
    let validators = &validator.get_identity().context.validators;
    let (stake, required) = (validators.sum_stake(voters), validators.get_quorum_stake());
    let causes: String =
        by_cause.iter().map(|(cause, indexes)| format!("; {cause}: {indexes:?}")).collect();
    (stake < required).then(|| {
        format!(
            "the validators that can vote hold stake {stake}; a quorum needs {required}{causes}"
        )
    })
}

/// Why a validator does not commit.
#[derive(PartialEq, Eq)]
pub struct Diagnosis {
    /// Stable, for programs that read the log.
    pub code: &'static str,
    pub message: String,
}

pub fn diagnose_stall(validator: &Validator, status: &ValidatorStatus) -> Diagnosis {
    let required = validator.get_identity().context.validators.get_quorum_stake();
    let (connected, time_ms) = (status.connected_stake, status.committed_time_ms);
    // A validator that was added later is no member of the configurations that it replays.
    let (code, message) = if !validator.get_identity().is_member()
        && !validator.is_awaiting_epoch()
        && connected < required
    {
        let message = "the validator's key is not in its last configuration; after a removal it \
                       exits once the new validators have committed a block";
        ("not_a_member", message.into())
    } else if connected < required {
        let indexes = validator.list_unreachable_validators();
        let unreachable: Vec<_> = indexes.iter().map(|index| index.0).collect();
        let stakes = format!("hold stake {connected}; a quorum needs {required}");
        ("no_quorum", format!("the connected validators {stakes}; unreachable: {unreachable:?}"))
    } else if !validator.get_clock().is_synchronized() {
        ("clock_unsynchronized", "the validator is synchronizing its clock with a quorum".into())
    } else if status.cluster_time_ms <= time_ms {
        ("clock_behind", format!("the clock has not reached {time_ms}, the time of the last block"))
    } else if validator.get_progress(false).witnessed_height > status.committed_height {
        ("catching_up", "peers have later blocks, which the validator is fetching".into())
    } else if let Some(message) = describe_missing_voters(validator) {
        ("no_voting_quorum", message)
    } else if validator.is_awaiting_epoch() {
        (Rejoining.get_name(), Rejoining.get_description().into())
    } else if let Some(leader) = status.leader {
        let message =
            format!("a quorum is connected, but leader {leader} has not completed a block");
        ("leader_stalled", message)
    } else {
        ("no_leader", "a quorum is connected, but no view with a leader has started".into())
    };
    Diagnosis { code, message }
}
