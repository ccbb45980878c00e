//! Refuses an update that would halt the chain, or lose blocks or the key of an open auction.
//!
//! The ledger cannot check this, because it does not know what a validator stores or whether it runs.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use dalton_client::Client;
use dalton_types::ConfigurationChange::{AddValidator, RemoveArchive, RemoveValidator, SetStake};
use dalton_types::{
    ArchiveEntry, ChainContext, ConfigurationUpdate, Height, PublicKey, ReplicationStatus,
    ShareAllocation, Timestamp, ValidatorIndex, ValidatorMask, ValidatorSet, find_archived_height,
};

use super::validator::fetch_statuses;
use crate::submission::Session;

struct HistoryCopies {
    /// Only of validators that are reachable and current. One that is behind knows of no gap yet.
    history_starts: BTreeMap<ValidatorIndex, Height>,
    archives: Vec<ArchiveEntry>,
    /// The archives that answer and report no loss. A confirmed height passes lost blocks, so only
    /// theirs implies that the store holds every earlier block.
    complete_archives: Vec<PublicKey>,
    now_ms: Timestamp,
}

/// Passes to `handle_risk` each refusal that a machine which is lost for good can make permanent.
pub async fn check_update(
    session: &mut Session,
    context: &ChainContext,
    update: &ConfigurationUpdate,
    handle_risk: impl Fn(anyhow::Error) -> Result<()>,
) -> Result<()> {
    let changes_validators = |change| matches!(change, &SetStake { .. } | &AddValidator { .. });
    let has_removal = update
        .changes
        .iter()
        .any(|change| matches!(change, RemoveValidator { .. } | RemoveArchive { .. }));
    if !has_removal && !update.changes.iter().any(changes_validators) {
        return Ok(());
    }
    let client = session.client.clone();
    // Added validators have their addresses only on the ledger.
    session.run_lookup(client.get_current_configurations()).await?;
    let statuses =
        session.run_lookup(async { anyhow::Ok(fetch_statuses(&client, context).await) }).await?;
    let has_log = |(&index, replication): (_, &Option<ReplicationStatus>)| {
        (!replication.as_ref()?.status.is_rejoining).then_some(index)
    };
    let voters: ValidatorMask = statuses.iter().filter_map(has_log).collect();
    match check_quorum(context, update, voters) {
        // The chain commits without a quorum of `voters`, so the command cannot see all that vote.
        Err(error) if !has_quorum(&context.validators, voters) => handle_risk(error)?,
        result => result?,
    }
    if !has_removal {
        return Ok(());
    }
    let current = statuses
        .into_iter()
        .filter_map(|(index, replication)| {
            Some((index, replication.filter(|replication| replication.status.is_current)?))
        })
        .collect::<Vec<_>>();
    let archives = session.run_lookup(client.list_archives()).await?;
    let copies = HistoryCopies {
        history_starts: current
            .iter()
            .map(|(index, replication)| (*index, replication.status.history_start))
            .collect(),
        complete_archives: list_complete_archives(&client, &archives, update).await,
        archives,
        now_ms: session.get_cluster_time().await?,
    };
    copies.check_update(context, update).or_else(handle_risk)?;
    // The first page has the latest cutoffs.
    let auctions = session.run_lookup(client.list_sealed_auctions(None)).await?.items;
    if auctions.iter().any(|auction| auction.opening_key.is_none() && !auction.is_finished()) {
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
    Ok(())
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
            let is_complete = status.store_id == confirmation.store_id
                && status.verified_height >= confirmation.height
                && !status.has_lost_blocks();
            is_complete.then_some(archive.public_key)
        }
    };
    let checks: tokio::task::JoinSet<_> =
        archives.iter().filter(is_kept).cloned().map(check_archive).collect();
    checks.join_all().await.into_iter().flatten().collect()
}

fn has_quorum(validators: &ValidatorSet, voters: ValidatorMask) -> bool {
    validators.sum_stake(voters.iter_indexes()) >= validators.get_quorum_stake()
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
         are unreachable, rejoining or not in the endpoints",
        absent.map(|(index, _)| index.0).collect::<Vec<_>>()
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

impl HistoryCopies {
    fn check_update(&self, context: &ChainContext, update: &ConfigurationUpdate) -> Result<()> {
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
        let claims = self.history_starts.iter().map(|(&index, &height)| (index, height));
        let Some(history_start) = next.find_weighted_quantile(claims, next.get_witness_stake())
        else {
            bail!(
                "nothing was submitted: validators with a third of the remaining stake must report \
                 which blocks they hold, and too few are reachable and current"
            );
        };
        let first_missing = archived_height.add_blocks(1);
        let may_hold_more =
            |index| self.history_starts.get(&index).is_none_or(|&start| start < history_start);
        let removes_holder = context
            .validators
            .iter_entries()
            .any(|(index, _)| next.get_entry(index).is_none() && may_hold_more(index))
            || removed_archives.iter().any(|archive| archive.confirmation.is_some());
        if first_missing < history_start && removes_holder {
            bail!(
                "nothing was submitted: the update may remove the last copies of blocks \
                 {first_missing} to {}, which neither a remaining archive nor a third of the \
                 remaining stake holds. Wait until `dalton validator list` shows no \
                 missing_history, or `dalton archive status` shows them in another archive \
                 that answers and reports no lost blocks",
                history_start.subtract_blocks(1)
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::testing::{TestChain, derive_key};
    use dalton_types::{ArchiveConfirmation, ConfigurationChange, Signer, StoreId};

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

    /// The validators beyond `history_starts`, of five, are unreachable.
    fn is_permitted(
        history_starts: &[u64],
        archives: &[ArchiveEntry],
        change: &ConfigurationChange,
    ) -> bool {
        let context = TestChain::new(&[1; 5], 0).context;
        let history_starts =
            (0..).map(ValidatorIndex).zip(history_starts.iter().copied().map(Height)).collect();
        let complete_archives = archives.iter().map(|archive| archive.public_key).collect();
        let copies = HistoryCopies {
            history_starts,
            archives: archives.to_vec(),
            complete_archives,
            now_ms: Timestamp(0),
        };
        let update = ConfigurationUpdate {
            configuration_hash: context.configuration_hash,
            changes: vec![change.clone()],
        };
        copies.check_update(&context, &update).is_ok()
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
            history_starts: (0..4).map(|index| (ValidatorIndex(index), Height(500))).collect(),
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
