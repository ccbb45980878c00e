//! Refuses an update that would halt the chain, or lose blocks or the key of an open auction.
//!
//! The ledger cannot check this, because it does not know what a validator stores or whether it runs.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Context, Result, anyhow, bail, ensure};
use dalton_client::Client;
use dalton_client::protocol::{ArchiveStatus, PAGE_LENGTH};
use dalton_types::ConfigurationChange::{
    AddValidator, RemoveArchive, RemoveValidator, RotateKey, ScheduleRelease, SetStake,
};
use dalton_types::{
    ArchiveConfirmation, ArchiveEntry, ChainContext, ConfigurationUpdate, Height, PublicKey,
    Release, ReplicationStatus, ShareAllocation, Timestamp, UpgradeState, ValidatorIndex,
    ValidatorMask, ValidatorSet, find_archived_height,
};

use super::read_back::ReadBack;
use super::validator::fetch_statuses;

const UNAVAILABLE: &str = "nothing was submitted, because the cluster is unavailable";

/// The blocks that one validator reports to hold.
struct StoredHistory {
    gaps: Vec<Range<u64>>,
    history_start: Height,
}

struct HistoryCopies {
    /// Only of validators that are reachable and current. One that is behind knows of no gap yet.
    histories: BTreeMap<ValidatorIndex, StoredHistory>,
    archives: Vec<ArchiveEntry>,
    /// The archives that answer and report no failure, so that they hold every confirmed block.
    complete_archives: Vec<PublicKey>,
    now_ms: Timestamp,
}

/// Every command calls this just before it sends `update`. `force` overrides each refusal that a
/// machine which is lost for good can make permanent.
pub async fn check_update(
    client: &Client,
    update: &ConfigurationUpdate,
    force: bool,
) -> Result<()> {
    let read_back = check_cluster(client, update, force).await?;
    if force || read_back.heights.is_empty() {
        return Ok(());
    }
    read_back.check_archives(client).await?;
    // The read-back can take days.
    check_cluster(client, update, force).await.map(drop)
}

async fn check_cluster(
    client: &Client,
    update: &ConfigurationUpdate,
    force: bool,
) -> Result<ReadBack> {
    let handle_risk = |error| match force {
        true => Ok(()),
        false => Err(anyhow!("{error}. To accept that risk, add --force")),
    };
    let changes_validators =
        |change| matches!(change, &SetStake { .. } | &AddValidator { .. } | &RotateKey { .. });
    let has_removal = update
        .changes
        .iter()
        .any(|change| matches!(change, RemoveValidator { .. } | RemoveArchive { .. }));
    let release = update.changes.iter().find_map(|change| match *change {
        ScheduleRelease { release } => Some(release),
        _ => None,
    });
    if !has_removal && release.is_none() && !update.changes.iter().any(changes_validators) {
        return Ok(ReadBack::default());
    }
    // Added validators have their addresses only on the ledger.
    let configurations = client.get_current_configurations().await.context(UNAVAILABLE)?;
    let context = &**configurations.get_latest();
    // The ledger applies no update of another configuration.
    if context.configuration_hash != update.configuration_hash {
        return Ok(ReadBack::default());
    }
    if let Some(release) = release {
        let state = client.get_upgrade_state().await.context(UNAVAILABLE)?;
        check_staging(context, update, &state, release).or_else(handle_risk)?;
    }
    let statuses = fetch_statuses(client, context).await;
    let is_voter = |replication: &ReplicationStatus| !replication.is_unable_to_vote;
    let list_validators = |expected| {
        let matching = statuses
            .iter()
            .filter(|(_, replication)| replication.as_ref().map(is_voter) == expected);
        matching.map(|(&index, _)| index).collect()
    };
    let voters = list_validators(Some(true));
    check_voters(context, update, voters, list_validators(None), handle_risk)?;
    check_rotations(context, update, voters).or_else(handle_risk)?;
    if !has_removal {
        return Ok(ReadBack::default());
    }
    let current = statuses
        .into_iter()
        .filter_map(|(index, replication)| {
            Some((index, replication.filter(|replication| replication.status.is_current)?))
        })
        .collect::<Vec<_>>();
    let archives = client.list_archives().await.context(UNAVAILABLE)?;
    let get_history = |(index, replication): &(_, ReplicationStatus)| {
        let gaps = replication.history_gaps.clone();
        (*index, StoredHistory { gaps, history_start: replication.status.history_start })
    };
    let copies = HistoryCopies {
        histories: current.iter().map(get_history).collect(),
        complete_archives: list_complete_archives(client, &archives, update).await,
        archives,
        now_ms: client.get_cluster_time().await.context(UNAVAILABLE)?,
    };
    let read_back = copies
        .check_update(context, update)
        .or_else(|error| handle_risk(error).map(|()| ReadBack::default()))?;
    if has_unopened_auction(client).await? {
        let dealers = current.iter().filter(|(_, replication)| !replication.lacks_shares);
        // A validator that has yet to commit the last update does not know of its reshare.
        let finished = current.iter().filter(|(_, replication)| {
            !replication.has_pending_reshare
                && replication.status.configuration_number == context.configuration_number
        });
        let is_reshared = context.validators.sum_stake(finished.map(|(index, _)| *index))
            >= context.validators.get_witness_stake();
        check_shares(context, update, dealers.map(|(index, _)| *index).collect(), is_reshared)?;
    }
    Ok(read_back)
}

async fn has_unopened_auction(client: &Client) -> Result<bool> {
    let mut after = None;
    loop {
        let auctions = client.list_sealed_auctions(after).await.context(UNAVAILABLE)?.items;
        let is_found = auctions.iter().any(|it| it.opening_key.is_none() && !it.is_finished());
        if is_found || auctions.len() < PAGE_LENGTH {
            return Ok(is_found);
        }
        after = auctions.last().map(Into::into);
    }
}

/// Returns the archives that `update` keeps, and whose status supports their confirmation.
async fn list_complete_archives(
    client: &Client,
    archives: &[ArchiveEntry],
    update: &ConfigurationUpdate,
) -> Vec<PublicKey> {
    let is_kept = |&&ArchiveEntry { public_key, .. }: &_| {
        !update.changes.contains(&RemoveArchive { public_key })
    };
    let check_archive = |archive: ArchiveEntry| {
        let client = client.clone();
        async move {
            let confirmation = archive.confirmation?;
            let status = client.get_archive_status(&archive.address).await.ok()?;
            supports_confirmation(&status, &confirmation).then_some(archive.public_key)
        }
    };
    let checks: tokio::task::JoinSet<_> =
        archives.iter().filter(is_kept).cloned().map(check_archive).collect();
    checks.join_all().await.into_iter().flatten().collect()
}

/// A confirmed height passes lost and unreadable blocks, which only the failures show.
fn supports_confirmation(status: &ArchiveStatus, confirmation: &ArchiveConfirmation) -> bool {
    status.store_id == confirmation.store_id
        && status.verified_height >= confirmation.height
        && status.failures.is_empty()
}

fn has_quorum(validators: &ValidatorSet, voters: ValidatorMask) -> bool {
    validators.sum_stake(voters.iter_indexes()) >= validators.get_quorum_stake()
}

fn check_voters(
    context: &ChainContext,
    update: &ConfigurationUpdate,
    voters: ValidatorMask,
    unreachable: ValidatorMask,
    handle_risk: impl Fn(anyhow::Error) -> Result<()>,
) -> Result<()> {
    if has_quorum(&context.validators, voters) {
        return check_quorum(context, update, voters);
    }
    // The chain commits without a quorum of `voters`, so some of the `unreachable` validators vote.
    check_quorum(
        context,
        update,
        voters.iter_indexes().chain(unreachable.iter_indexes()).collect(),
    )?;
    check_quorum(context, update, voters).or_else(handle_risk)
}

/// A validator without its log rejoins only through a quorum of the others. So a quorum that needs
/// one never forms, and no later update can undo that.
fn check_quorum(
    context: &ChainContext,
    update: &ConfigurationUpdate,
    voters: ValidatorMask,
) -> Result<()> {
    let next = context.apply_update(update)?.validators;
    let absent =
        next.iter_entries().filter(|(index, entry)| entry.stake.0 > 0 && !voters.contains(*index));
    let mut indexes = next.iter_indexes().chain(context.validators.iter_indexes());
    let keeps_stakes =
        indexes.all(|index| next.get_stake(index) == context.validators.get_stake(index));
    ensure!(
        keeps_stakes || has_quorum(&next, voters),
        "nothing was submitted: after the update a quorum would need some of validators {:?}, which \
         are unreachable, rejoining, unable to vote or not in the endpoints",
        absent.map(|(index, _)| index.0).collect::<Vec<_>>()
    );
    Ok(())
}

/// A validator that has not staged exits at the switch. If `f` stake has only claimed to have staged,
/// the quorum needs every other validator.
fn check_staging(
    context: &ChainContext,
    update: &ConfigurationUpdate,
    state: &UpgradeState,
    release: Release,
) -> Result<()> {
    let next = context.apply_update(update)?.validators;
    let unstaged = next.iter_entries().filter(|(_, entry)| {
        let staged = state.find_staged(&entry.public_key);
        entry.stake.0 > 0 && staged.is_none_or(|staged| staged.release != release)
    });
    let indexes = Vec::from_iter(unstaged.map(|(index, _)| index.0));
    ensure!(
        indexes.is_empty(),
        "nothing was submitted: validators {indexes:?} have not staged release {release}, so they \
         would exit at the switch, and faulty validators could then halt the chain"
    );
    Ok(())
}

/// A validator is down from the rotation of its key until it restarts with the new one.
fn check_rotations(
    context: &ChainContext,
    update: &ConfigurationUpdate,
    voters: ValidatorMask,
) -> Result<()> {
    let next = context.apply_update(update)?.validators;
    let (remaining, rotated): (Vec<_>, Vec<_>) = (voters.iter_indexes())
        .filter(|&index| next.get_stake(index).0 > 0)
        .partition(|&index| next.get_public_key(index) == context.validators.get_public_key(index));
    ensure!(
        rotated.is_empty() || has_quorum(&next, remaining.into_iter().collect()),
        "nothing was submitted: the other validators that are reachable and can vote are no quorum, \
         so nothing would commit until validators {:?} restart with their new keys",
        rotated.iter().map(|index| index.0).collect::<Vec<_>>()
    );
    Ok(())
}

/// A removed validator takes no part in the reshare, so the remaining `dealers` must suffice.
fn check_shares(
    context: &ChainContext,
    update: &ConfigurationUpdate,
    dealers: ValidatorMask,
    is_reshared: bool,
) -> Result<()> {
    let next = context.apply_update(update)?.validators;
    ensure!(
        is_reshared
            || context.validators.iter_entries().all(|(index, _)| next.get_entry(index).is_some()),
        "nothing was submitted: the key of an open auction is being reshared, and the removed \
         validator may hold shares of it. Repeat the command in a few seconds"
    );
    let holders = ShareAllocation::new(&context.validators).holders;
    let is_removed = |holder: &&ValidatorIndex| next.get_entry(**holder).is_none();
    let lost_count =
        holders.iter().filter(|holder| is_removed(holder) || !dealers.contains(**holder)).count();
    if let Some(removed) = holders.iter().find(is_removed) {
        ensure!(
            3 * lost_count < holders.len(),
            "nothing was submitted: {lost_count} of the {} shares of an open auction's key would be \
             removed or unavailable. First commit --set-stake {removed} 0, so that it hands them over",
            holders.len()
        );
    }
    Ok(())
}

impl StoredHistory {
    /// Returns `None` for a height in the part that a truncated list of gaps omits.
    fn contains_block(&self, height: u64) -> Option<bool> {
        match self.gaps.get(self.gaps.partition_point(|gap| gap.end <= height)) {
            Some(gap) => Some(height < gap.start),
            None => (height >= self.history_start.0).then_some(true),
        }
    }

    /// Returns the heights at which the result of `contains_block` can change.
    fn list_boundaries(&self) -> impl Iterator<Item = u64> {
        self.gaps.iter().flat_map(|gap| [gap.start, gap.end]).chain([self.history_start.0])
    }
}

impl HistoryCopies {
    /// Returns the blocks of which `update` leaves only the archives' copies.
    fn check_update(
        &self,
        context: &ChainContext,
        update: &ConfigurationUpdate,
    ) -> Result<ReadBack> {
        let next = context.apply_update(update)?.validators;
        let (removed_archives, mut remaining_archives): (Vec<_>, Vec<_>) =
            self.archives.iter().cloned().partition(|archive| {
                update.changes.contains(&RemoveArchive { public_key: archive.public_key })
            });
        // As if expired, such a confirmation only limits other archives of its store.
        for ArchiveEntry { public_key, confirmation, .. } in &mut remaining_archives {
            if let Some(confirmation) = confirmation
                && !self.complete_archives.contains(public_key)
            {
                confirmation.expiry_ms = Timestamp(0);
            }
        }
        let archived_height = find_archived_height(&remaining_archives, 1, self.now_ms);
        // A claim of more than `f` stake includes an honest one.
        ensure!(
            next.sum_stake(self.histories.keys().copied()) >= next.get_witness_stake(),
            "nothing was submitted: validators with a third of the remaining stake must report \
             which blocks they hold, and too few are reachable and current"
        );
        let removes_archive = removed_archives.iter().any(|archive| archive.confirmation.is_some());
        // `default` applies to a removed validator that has not reported whether it holds the block.
        let loses_copy = |height: u64, default: bool| {
            let contains_block = |index| self.histories.get(&index)?.contains_block(height);
            let holders = next.iter_indexes().filter(|&index| contains_block(index) == Some(true));
            let removes_holder = context.validators.iter_indexes().any(|index| {
                next.get_entry(index).is_none() && contains_block(index).unwrap_or(default)
            });
            (removes_archive || removes_holder)
                && next.sum_stake(holders) < next.get_witness_stake()
        };
        let may_lose_block = |&height: &u64| loses_copy(height, true);
        let first_unarchived = archived_height.add_blocks(1).0;
        let boundaries = self.histories.values().flat_map(StoredHistory::list_boundaries);
        let boundaries: BTreeSet<_> = boundaries.chain([1, first_unarchived]).collect();
        let mut heights = boundaries.range(first_unarchived..).copied();
        if let Some(first_missing) = heights.find(may_lose_block) {
            let end_height = heights.find(|height| !may_lose_block(height)).unwrap_or(u64::MAX);
            bail!(
                "nothing was submitted: the update may remove the last copies of blocks \
                 {first_missing} to {}, which neither a remaining archive nor a third of the \
                 remaining stake holds. Wait until `dalton validator list` shows no \
                 missing_history, or `dalton archive status` shows them in another archive \
                 that answers and reports no failure",
                end_height - 1
            );
        }
        let starts = boundaries.range(1..=first_unarchived).copied();
        let spans = starts.clone().zip(starts.skip(1)).map(|(start, end)| start..end);
        remaining_archives.retain(|archive| self.complete_archives.contains(&archive.public_key));
        Ok(ReadBack {
            heights: spans.filter(|span| loses_copy(span.start, false)).collect(),
            addresses: remaining_archives.into_iter().map(|archive| archive.address).collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::testing::{TestChain, derive_key};
    use dalton_types::{ConfigurationChange, Signer, StoreId};

    use super::*;

    fn create_archive(index: u8, height: u64) -> ArchiveEntry {
        let confirmation = ArchiveConfirmation {
            store_id: StoreId([index; 16]),
            height: Height(height),
            expiry_ms: Timestamp(1),
        };
        let public_key = derive_key("archive", index.into()).get_public_key();
        ArchiveEntry { public_key, address: String::new(), confirmation: Some(confirmation) }
    }

    fn create_history(gaps: &[(u64, u64)]) -> StoredHistory {
        let history_start = Height(gaps.last().map_or(1, |gap| gap.1));
        StoredHistory { gaps: gaps.iter().map(|&(start, end)| start..end).collect(), history_start }
    }

    fn is_permitted(
        history_starts: &[u64],
        archives: &[ArchiveEntry],
        change: &ConfigurationChange,
    ) -> bool {
        let histories = history_starts.iter().map(|&start| create_history(&[(1, start)]));
        check_change(histories, archives, change).is_ok()
    }

    /// The validators beyond `histories`, of five, are unreachable.
    fn check_change(
        histories: impl IntoIterator<Item = StoredHistory>,
        archives: &[ArchiveEntry],
        change: &ConfigurationChange,
    ) -> Result<()> {
        let context = TestChain::new(&[1; 5], 0).context;
        let histories = (0..).map(ValidatorIndex).zip(histories).collect();
        let complete_archives = archives.iter().map(|archive| archive.public_key).collect();
        let copies = HistoryCopies {
            histories,
            archives: archives.to_vec(),
            complete_archives,
            now_ms: Timestamp(0),
        };
        let update = ConfigurationUpdate {
            configuration_hash: context.configuration_hash,
            changes: vec![change.clone()],
        };
        copies.check_update(&context, &update).map(drop)
    }

    #[test]
    fn blocks_before_a_gap_count_as_copies() {
        let bond_recipient = derive_key("account", 0).get_public_key();
        let removal = RemoveValidator { index: ValidatorIndex(4), bond_recipient };
        let check_gaps = |gaps: [&[_]; 5]| check_change(gaps.map(create_history), &[], &removal);
        let (late, gapped) = (&[(1, 500)][..], &[(1, 100), (499, 500)][..]);
        let error = check_gaps([late, late, late, gapped, gapped]).unwrap_err();
        assert!(error.to_string().contains("last copies of blocks 100 to 498"), "{error}");
        let error = check_gaps([late, late, late, late, &[(900, 901)]]).unwrap_err();
        assert!(error.to_string().contains("last copies of blocks 1 to 499"), "{error}");
        check_gaps([late, late, gapped, gapped, gapped]).unwrap();
        check_gaps([&[(1, 9)], &[(9, 20)], &[(20, 30)], late, &[]]).unwrap();
    }

    #[test]
    fn blocks_in_the_unreported_part_of_a_history_are_neither_held_nor_absent() {
        let bond_recipient = derive_key("account", 0).get_public_key();
        let removal = RemoveValidator { index: ValidatorIndex(4), bond_recipient };
        let create_truncated =
            |_| StoredHistory { history_start: Height(500), ..create_history(&[(1, 100)]) };
        let error = check_change((0..5).map(create_truncated), &[], &removal).unwrap_err();
        assert!(error.to_string().contains("last copies of blocks 100 to 499"), "{error}");
    }

    #[test]
    fn an_archive_with_a_read_error_is_incomplete() {
        let ArchiveEntry { public_key, confirmation, .. } = create_archive(0, 600);
        let confirmation @ ArchiveConfirmation { store_id, height, .. } = confirmation.unwrap();
        let mut status = ArchiveStatus {
            public_key,
            store_id,
            followed_height: height,
            followed_time_ms: Timestamp(0),
            stored_height: height,
            verified_height: height,
            confirmed_height: height,
            followed_transaction_count: 0,
            repaired_window_count: 0,
            failures: Vec::new(),
        };
        assert!(supports_confirmation(&status, &confirmation));
        status.failures.push("cannot scrub: Input/output error".into());
        assert!(!supports_confirmation(&status, &confirmation));
    }

    #[test]
    fn force_permits_no_quorum_that_needs_a_rejoining_validator() {
        let context = TestChain::new(&[1; 4], 0).context;
        let check_forced_demotion = |index| {
            let changes =
                vec![SetStake { index: ValidatorIndex(index), stake: dalton_types::Stake(0) }];
            let update =
                ConfigurationUpdate { configuration_hash: context.configuration_hash, changes };
            let [voters, unreachable] =
                [0..2, 2..3].map(|indexes| indexes.map(ValidatorIndex).collect());
            check_voters(&context, &update, voters, unreachable, |_| Ok(()))
        };
        let error = check_forced_demotion(0).unwrap_err();
        assert!(error.to_string().contains("some of validators [3]"), "{error}");
        check_forced_demotion(3).unwrap();
    }

    #[test]
    fn a_validator_is_removed_only_if_others_hold_its_blocks() {
        let bond_recipient = derive_key("account", 0).get_public_key();
        let removal = RemoveValidator { index: ValidatorIndex(4), bond_recipient };
        for (history_starts, archived_height, expected) in [
            (&[1, 1, 500, 500, 1][..], 0, true),
            (&[1, 1], 0, true),
            (&[1], 0, false),
            (&[1, 500, 500, 500, 1], 0, false),
            (&[500; 4], 0, false),
            (&[500, 500, 500, 500, 1], 498, false),
            (&[500, 500, 500, 500, 1], 499, true),
            (&[500; 5], 0, true),
        ] {
            let archives = [create_archive(0, archived_height)];
            assert_eq!(
                is_permitted(history_starts, &archives, &removal),
                expected,
                "{history_starts:?}, {archived_height}"
            );
        }
    }

    #[test]
    fn an_incomplete_archive_permits_no_removal_of_a_stopped_validator_or_archive() {
        let context = TestChain::new(&[1; 5], 0).context;
        let archives = vec![create_archive(0, 600), create_archive(1, 900)];
        let public_key = archives[0].public_key;
        let copies = HistoryCopies {
            histories: (0..4)
                .map(|index| (ValidatorIndex(index), create_history(&[(1, 500)])))
                .collect(),
            archives,
            complete_archives: Vec::new(),
            now_ms: Timestamp(0),
        };
        for change in [
            RemoveArchive { public_key },
            RemoveValidator { index: ValidatorIndex(4), bond_recipient: public_key },
        ] {
            let configuration_hash = context.configuration_hash;
            let update = ConfigurationUpdate { configuration_hash, changes: vec![change] };
            let error = copies.check_update(&context, &update).unwrap_err();
            assert!(error.to_string().contains("last copies of blocks 1 to 499"), "{error}");
        }
    }

    #[test]
    fn a_holder_of_shares_is_removed_only_if_the_others_can_reshare() {
        let bond_recipient = derive_key("account", 0).get_public_key();
        for (removed_stake, first_dealer, expected) in [(1, 0, true), (1, 1, false), (0, 1, true)] {
            let context = TestChain::new(&[1; 5], 0).context;
            let create_update = |context: &ChainContext, change| ConfigurationUpdate {
                configuration_hash: context.configuration_hash,
                changes: vec![change],
            };
            let (index, stake) = (ValidatorIndex(4), dalton_types::Stake(removed_stake));
            let context =
                context.apply_update(&create_update(&context, SetStake { index, stake })).unwrap();
            let update = create_update(&context, RemoveValidator { index, bond_recipient });
            let dealers = (first_dealer..5).map(ValidatorIndex).collect();
            assert_eq!(check_shares(&context, &update, dealers, true).is_ok(), expected);
            assert!(check_shares(&context, &update, dealers, false).is_err());
        }
    }

    #[test]
    fn an_archive_is_removed_only_if_others_hold_the_pruned_blocks() {
        let removal = RemoveArchive { public_key: create_archive(0, 0).public_key };
        assert!(is_permitted(&[1; 4], &[create_archive(0, 900)], &removal));
        // An archive whose store is unreachable confirms height 0.
        for (heights, expected) in [([900, 499], true), ([900, 498], false), ([0, 0], false)] {
            let archives = [create_archive(0, heights[0]), create_archive(1, heights[1])];
            assert_eq!(is_permitted(&[500; 4], &archives, &removal), expected, "{heights:?}");
        }
    }
}
