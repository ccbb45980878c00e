//! Confirming on the ledger what the last check has found in the store.
//!
//! A confirmation permits pruning until its transaction's expiry, which counts from the start of the
//! check. So a node that is stopped, blocked or cut off from its store stops pruning by default.

use std::convert::Infallible;
use std::error::Error;
use std::time::Duration;

use dalton_client::{Outcome, Undetermined, UndeterminedCause};
use dalton_client_protocol::CommittedTransaction;
use dalton_types::{Digest, Height, HeightRange, Operation, Timestamp, Transaction};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::Context;

pub const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(60);
pub const RENEWAL_INTERVAL: Duration = Duration::from_secs(20);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// At some time after `checked_at`, the store held the unpruned blocks through `height`.
#[derive(Clone)]
pub struct CheckedHeight {
    pub height: Height,
    /// The blocks that the check has read.
    pub ranges: Vec<HeightRange>,
    pub checked_at: Instant,
}

/// Submits the result of each check. The first one replaces whatever an earlier process confirmed,
/// possibly for another store.
pub async fn confirm_heights(context: &Context) -> Infallible {
    let (mut checks, mut last_expiry_ms) = (context.checked_height.subscribe(), Timestamp(0));
    // A slow store must not delay the next confirmation, which can be a lower one.
    let mut proof_writes = JoinSet::<dalton_archive::Result<()>>::new();
    loop {
        let checked = checks.borrow_and_update().clone();
        if let Some(checked) = checked {
            if let Some(Ok(Err(error))) = proof_writes.try_join_next() {
                tracing::warn!(%error, "cannot store index proofs; confirming their roots again");
            }
            let is_writer_idle = proof_writes.is_empty();
            let roots =
                if is_writer_idle { context.archive.list_unconfirmed_roots() } else { Vec::new() };
            let result =
                submit_confirmation(context, checked.clone(), roots, &mut last_expiry_ms).await;
            let Some(confirmation) = context.record_result("confirm", result) else {
                sleep(RETRY_DELAY).await;
                continue;
            };
            if is_writer_idle {
                let archive = context.archive.clone();
                proof_writes.spawn(async move { archive.store_index_proofs(confirmation).await });
            }
            context.state.lock().confirmed_height = checked.height;
        }
        checks.changed().await.expect("the context holds the sender");
    }
}

async fn submit_confirmation(
    context: &Context,
    CheckedHeight { height, ranges, checked_at }: CheckedHeight,
    index_roots: Vec<Digest>,
    last_expiry_ms: &mut Timestamp,
) -> Result<CommittedTransaction, Box<dyn Error>> {
    let Context { client, key, .. } = context;
    let expiry_ms = client
        .get_cluster_time()
        .await?
        .add_ms(CONFIRMATION_LIFETIME.as_millis() as u64)
        .subtract_ms(checked_at.elapsed().as_millis() as u64);
    // The ledger orders confirmations by expiry.
    *last_expiry_ms = expiry_ms.max(last_expiry_ms.add_ms(1));
    let store_id = context.get_store_id();
    let operation = Operation::ConfirmArchiveIndexes { store_id, height, ranges, index_roots };
    let chain_id = client.get_context().chain_id;
    let transaction = Transaction::create(key, chain_id, *last_expiry_ms, operation);
    let result = client.submit(transaction.clone()).await;
    if let Err(Undetermined { cause: UndeterminedCause::NotAccepted(refusal), .. }) = &result {
        return Err(format!("{refusal}; is this archive registered?").into());
    }
    match result? {
        Outcome::Committed(certificate) => match certificate.inclusion.entry.result {
            result if result.is_success() => Ok(CommittedTransaction { certificate, transaction }),
            result => Err(format!("the transaction's result is {result:?}").into()),
        },
        Outcome::Refused(refusal) => Err(refusal.into()),
        Outcome::Expired => Err("the transaction has expired".into()),
    }
}
