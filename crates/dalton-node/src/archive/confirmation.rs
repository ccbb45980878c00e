//! Checking that the store still holds what validators may prune, and confirming it on the ledger.
//!
//! A confirmation permits pruning until its transaction's expiry, which counts from the start of the
//! check. So a node that is stopped, blocked or cut off from its store stops pruning by default.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::error::Error;
use std::time::Duration;

use dalton_archive::{Archive, ArchiveError, Inventory, WindowNumber};
use dalton_client::{Outcome, Undetermined, UndeterminedCause};
use dalton_types::{Height, Operation, Timestamp, Transaction, ValidatorIndex, ValidatorSet};
use futures_util::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep, timeout};

use super::Context;
use crate::pruning::{CHECKED_BLOCK_COUNT, HISTORY_START_LIFETIME};

const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(60);
pub const RENEWAL_INTERVAL: Duration = Duration::from_secs(20);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the validators' answers are reused for further checks.
const STATUS_LIFETIME: Duration =
    HISTORY_START_LIFETIME.saturating_sub(CONFIRMATION_LIFETIME).saturating_sub(STATUS_TIMEOUT);
/// The newest windows that are checked whatever the validators report: a day by default.
const MIN_CHECKED_WINDOW_COUNT: u64 = 720;

/// At some time after `checked_at`, the store held the unpruned blocks through `height`.
#[derive(Clone, Copy)]
pub struct CheckedHeight {
    pub height: Height,
    pub checked_at: Instant,
}

pub struct StoreChecker {
    inventory: Inventory,
    /// The first height that the validators have not pruned.
    retained_height: Height,
    /// Each validator's last reported `history_start`, and the inventory of the blocks from there.
    history_starts: BTreeMap<ValidatorIndex, (Height, Inventory)>,
    asked_at: Option<Instant>,
}

impl StoreChecker {
    pub fn new(archive: &Archive) -> Self {
        Self {
            inventory: Inventory::new(archive.clone()),
            retained_height: Height(1),
            history_starts: BTreeMap::new(),
            asked_at: None,
        }
    }

    /// Returns the first damaged window among those on which a confirmation of `last_height`
    /// depends. `end_window` follows the window of that height.
    pub async fn find_damaged_window(
        &mut self,
        context: &Context,
        last_height: Height,
        end_window: WindowNumber,
    ) -> Result<Option<WindowNumber>, ArchiveError> {
        if end_window > context.archive.list_all_windows().start + MIN_CHECKED_WINDOW_COUNT
            && self.asked_at.is_none_or(|asked_at| asked_at.elapsed() > STATUS_LIFETIME)
        {
            let configurations = context.client.get_known_configurations();
            let validators = &configurations.get_latest().validators;
            let get_history_start = async |index| {
                let status = timeout(STATUS_TIMEOUT, context.client.get_status(index)).await;
                Some((index, status.ok()?.ok()?.history_start))
            };
            let answers = join_all(validators.iter_indexes().map(get_history_start)).await;
            self.record_answers(&context.archive, validators, answers.into_iter().flatten());
        }
        self.check_windows(&context.archive, last_height, end_window).await
    }

    fn record_answers(
        &mut self,
        archive: &Archive,
        validators: &ValidatorSet,
        history_starts: impl Iterator<Item = (ValidatorIndex, Height)> + Clone,
    ) {
        let height = find_retained_height(validators, history_starts.clone());
        self.retained_height = height.unwrap_or(Height(1));
        self.asked_at = height.map(|_| Instant::now());
        self.history_starts.retain(|index, _| usize::from(index.0) < validators.get_count());
        for (index, height) in history_starts {
            let create_entry = || (height, Inventory::new(archive.clone()));
            self.history_starts.entry(index).or_insert_with(create_entry).0 = height;
        }
    }

    async fn check_windows(
        &mut self,
        archive: &Archive,
        last_height: Height,
        end_window: WindowNumber,
    ) -> Result<Option<WindowNumber>, ArchiveError> {
        let oldest_window = archive.list_all_windows().start;
        let mut first_window =
            end_window.saturating_sub(MIN_CHECKED_WINDOW_COUNT).max(oldest_window);
        if first_window > oldest_window {
            // A lifecycle rule or a clean-up by age deletes the oldest objects first.
            let oldest = self.inventory.find_damaged_window(oldest_window..oldest_window + 1);
            if let Some(number) = oldest.await? {
                return Ok(Some(number));
            }
            let find_window =
                |height: Height| archive.find_window_number(height.clamp(Height(1), last_height));
            let number = find_window(self.retained_height).await?;
            first_window = first_window.min(number.unwrap_or(oldest_window));
            self.inventory.forget_windows(oldest_window + 1..first_window);

            // These checks are bounded and concurrent, so false answers cannot add up to a timeout.
            let mut checks = Vec::new();
            for (height, inventory) in self.history_starts.values_mut() {
                if *height < self.retained_height.min(last_height) {
                    checks.push(async move {
                        let start = find_window(*height).await?.unwrap_or(oldest_window);
                        let last = find_window(height.add_blocks(CHECKED_BLOCK_COUNT)).await?;
                        let end = last.map_or(first_window, |last| first_window.min(last + 1));
                        inventory.forget_windows(0..start);
                        inventory.forget_windows(end..WindowNumber::MAX);
                        inventory.find_damaged_window(start..end).await
                    });
                }
            }
            if let Some(number) = try_join_all(checks).await?.into_iter().flatten().min() {
                return Ok(Some(number));
            }
        }
        self.inventory.find_damaged_window(first_window..end_window).await
    }
}

/// Returns a height below which an honest validator has pruned, and at most `f` of the answering
/// stake has not. Faulty validators can thus neither skip the check nor extend it to all history.
fn find_retained_height(
    validators: &ValidatorSet,
    history_starts: impl Iterator<Item = (ValidatorIndex, Height)> + Clone,
) -> Option<Height> {
    let stake = validators.get_witness_stake();
    let descending = history_starts.clone().map(|(index, height)| (index, Reverse(height)));
    let Reverse(pruned_height) = validators.find_weighted_quantile(descending, stake)?;
    Some(pruned_height.min(validators.find_weighted_quantile(history_starts, stake)?))
}

/// Submits the result of each check. The first one replaces whatever an earlier process confirmed,
/// possibly for another store.
pub async fn confirm_heights(context: &Context) -> Infallible {
    let (mut checks, mut last_expiry_ms) = (context.checked_height.subscribe(), Timestamp(0));
    loop {
        let checked = *checks.borrow_and_update();
        if let Some(checked) = checked {
            let result = submit_confirmation(context, checked, &mut last_expiry_ms).await;
            if context.record_result("confirm", result).is_none() {
                sleep(RETRY_DELAY).await;
                continue;
            }
            context.state.lock().confirmed_height = checked.height;
        }
        checks.changed().await.expect("the context holds the sender");
    }
}

async fn submit_confirmation(
    context: &Context,
    CheckedHeight { height, checked_at }: CheckedHeight,
    last_expiry_ms: &mut Timestamp,
) -> Result<(), Box<dyn Error>> {
    let Context { client, key, .. } = context;
    let expiry_ms = client
        .get_cluster_time()
        .await?
        .add_ms(CONFIRMATION_LIFETIME.as_millis() as u64)
        .subtract_ms(checked_at.elapsed().as_millis() as u64);
    // The ledger orders confirmations by expiry.
    *last_expiry_ms = expiry_ms.max(last_expiry_ms.add_ms(1));
    let operation = Operation::ConfirmArchive { store_id: context.get_store_id(), height };
    let chain_id = client.get_context().chain_id;
    let result =
        client.submit(Transaction::create(key, chain_id, *last_expiry_ms, operation)).await;
    if let Err(Undetermined { cause: UndeterminedCause::NotAccepted(refusal), .. }) = &result {
        return Err(format!("{refusal}; is this archive registered?").into());
    }
    match result? {
        Outcome::Committed(certificate) => match certificate.inclusion.entry.result {
            result if result.is_success() => Ok(()),
            result => Err(format!("the transaction's result is {result:?}").into()),
        },
        Outcome::Refused(refusal) => Err(refusal.into()),
        Outcome::Expired => Err("the transaction has expired".into()),
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use dalton_archive::StoreLocation;
    use dalton_archive::testing::{ChainBuilder, append_blocks, get_index_name};
    use dalton_types::testing::{GENESIS_TIME_MS, TestChain};

    use super::*;

    #[tokio::test]
    async fn old_blocks_that_only_one_validator_retains_are_checked() {
        const WINDOW_MS: u64 = 120_000;
        let mut builder = ChainBuilder::new(TestChain::new(&[1; 4], 1), None);
        let blocks = [1, 2, 3, 4, MIN_CHECKED_WINDOW_COUNT + 9, MIN_CHECKED_WINDOW_COUNT + 10]
            .map(|offset| builder.commit_block(GENESIS_TIME_MS.add_ms(offset * WINDOW_MS), vec![]));
        let (directory, context) = (tempfile::tempdir().unwrap(), builder.chain.context);
        let location = StoreLocation::from(directory.path().to_str().unwrap().to_owned());
        let store = location.create_store(Path::new("")).unwrap();
        let archive = Archive::open_or_create(store, context.clone(), WINDOW_MS).await.unwrap();
        append_blocks(&archive, &blocks).await.unwrap();
        let mut checker = StoreChecker::new(&archive);
        let mut find_damage = async |history_starts: &[u64]| {
            let answers = (0..).map(ValidatorIndex).zip(history_starts.iter().copied().map(Height));
            checker.record_answers(&archive, &context.validators, answers);
            checker
                .check_windows(&archive, Height(5), archive.list_all_windows().end)
                .await
                .unwrap()
        };
        assert_eq!(find_damage(&[5, 5, u64::MAX, 0]).await, None);

        let number = archive.find_window_number(Height(3)).await.unwrap().unwrap();
        std::fs::remove_file(directory.path().join(get_index_name(number))).unwrap();
        assert_eq!(find_damage(&[5, 5, 5, 4]).await, None);
        assert_eq!(find_damage(&[5, 5, 5, 2]).await, Some(number));
        // The last answer of a validator applies until it answers again.
        assert_eq!(find_damage(&[5, 5, 5]).await, Some(number));
    }

    #[test]
    fn faulty_stake_does_not_move_the_retained_height() {
        let chain = TestChain::new(&[1; 4], 1);
        let find_height = |history_starts: &[u64]| {
            let answers = (0..).map(ValidatorIndex).zip(history_starts.iter().copied().map(Height));
            find_retained_height(&chain.context.validators, answers).map(|height| height.0)
        };
        assert_eq!(find_height(&[1, 50, 60, 70]), Some(50));
        assert_eq!(find_height(&[1, 1, 60, 70]), Some(1));
        assert_eq!(find_height(&[50, 50, 50, u64::MAX]), Some(50));
        assert_eq!(find_height(&[50, u64::MAX]), Some(50));
        assert_eq!(find_height(&[u64::MAX]), None);
    }
}
