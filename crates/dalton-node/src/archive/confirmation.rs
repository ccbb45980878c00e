//! Checking that the store still holds what validators may prune, and confirming it on the ledger.
//!
//! A confirmation permits pruning until its transaction's expiry, which counts from the start of the
//! check. So a node that is stopped, blocked or cut off from its store stops pruning by default.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::error::Error;
use std::time::Duration;

use dalton_archive::{ArchiveError, Inventory, WindowNumber};
use dalton_client::Outcome;
use dalton_types::{Height, Operation, Timestamp, Transaction, ValidatorIndex, ValidatorSet};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use super::Context;

const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(60);
pub const RENEWAL_INTERVAL: Duration = Duration::from_secs(20);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// Validators only prune further, so an older answer selects more windows than necessary.
const STATUS_LIFETIME: Duration = Duration::from_secs(60);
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
    /// The first height that the validators have not pruned, and when they were asked.
    retained_height: Option<(Height, Instant)>,
}

impl StoreChecker {
    pub fn new(context: &Context) -> Self {
        Self { inventory: Inventory::new(context.archive.clone()), retained_height: None }
    }

    /// Returns the first damaged window among those on which a confirmation of `last_height`
    /// depends. `end_window` follows the window of that height.
    pub async fn find_damaged_window(
        &mut self,
        context: &Context,
        last_height: Height,
        end_window: WindowNumber,
    ) -> Result<Option<WindowNumber>, ArchiveError> {
        let oldest_window = context.archive.list_all_windows().start;
        let mut first_window =
            end_window.saturating_sub(MIN_CHECKED_WINDOW_COUNT).max(oldest_window);
        if first_window > oldest_window {
            // A lifecycle rule or a clean-up by age deletes the oldest objects first.
            let oldest = self.inventory.find_damaged_window(oldest_window..oldest_window + 1);
            if let Some(number) = oldest.await? {
                return Ok(Some(number));
            }
            let height = self.get_retained_height(context).await.clamp(Height(1), last_height);
            let number = context.archive.find_window_number(height).await?;
            first_window = first_window.min(number.unwrap_or(oldest_window));
            self.inventory.forget_windows(oldest_window + 1..first_window);
        }
        self.inventory.find_damaged_window(first_window..end_window).await
    }

    async fn get_retained_height(&mut self, context: &Context) -> Height {
        self.retained_height.take_if(|(_, asked_at)| asked_at.elapsed() > STATUS_LIFETIME);
        if self.retained_height.is_none() {
            let configurations = context.client.get_known_configurations();
            let validators = &configurations.get_latest().validators;
            let get_history_start = async |index| {
                let status = timeout(STATUS_TIMEOUT, context.client.get_status(index)).await;
                Some((index, status.ok()?.ok()?.history_start))
            };
            let answers = join_all(validators.iter_indexes().map(get_history_start)).await;
            let height = find_retained_height(validators, answers.into_iter().flatten());
            self.retained_height = height.map(|height| (height, Instant::now()));
        }
        self.retained_height.map_or(Height(1), |(height, _)| height)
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
    match client.submit(Transaction::create(key, chain_id, *last_expiry_ms, operation)).await? {
        Outcome::Committed(certificate) => match certificate.inclusion.entry.result {
            result if result.is_success() => Ok(()),
            result => Err(format!("the transaction's result is {result:?}").into()),
        },
        Outcome::Refused(refusal) => Err(format!("{refusal}; is this archive registered?").into()),
        Outcome::Expired => Err("the transaction has expired".into()),
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::testing::TestChain;

    use super::*;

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
