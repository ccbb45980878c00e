//! The union of several nodes' pages of one account. Each entry is verified once.
//!
//! A certificate proves an entry, but nothing proves that a node has listed all.

use std::collections::BTreeMap;
use std::sync::Arc;

use dalton_types::PublicKey;
use futures_util::future::join_all;

use crate::protocol::{StatementCursor, StatementEntry, StatementPage};
use crate::validators::Validators;
use crate::verifier::{VerifyError, require_condition};

/// More entries are verified on other threads, this many on each.
const CHUNK_ENTRY_COUNT: usize = 512;

pub(crate) struct EntryMerger {
    account: PublicKey,
    entries: BTreeMap<StatementCursor, StatementEntry>,
}

impl EntryMerger {
    pub fn new(account: PublicKey) -> Self {
        Self { account, entries: BTreeMap::new() }
    }

    /// Takes the entries of `page`, which must continue from `start`.
    pub async fn add_page(
        &mut self,
        validators: &Arc<Validators>,
        start: StatementCursor,
        page: &mut StatementPage,
    ) -> Result<(), VerifyError> {
        let positions = || page.entries.iter().map(StatementEntry::get_position);
        let is_in_order = positions().is_sorted_by(|left, right| left < right)
            && positions().all(|position| (start..page.next).contains(&position));
        require_condition(is_in_order, "an entry is out of order or outside its page")?;
        let mut entries = std::mem::take(&mut page.entries);
        entries.retain(|entry| !self.entries.contains_key(&entry.get_position()));
        let (account, mut tasks) = (self.account, Vec::new());
        while entries.len() > CHUNK_ENTRY_COUNT {
            let (chunk, validators) =
                (entries.split_off(entries.len() - CHUNK_ENTRY_COUNT), validators.clone());
            tasks.push(tokio::task::spawn_blocking(move || {
                verify_entries(&validators, account, chunk)
            }));
        }
        let mut entries = verify_entries(validators, account, entries)?;
        for result in join_all(tasks).await {
            entries
                .extend(result.or(Err(VerifyError::Response("its verification was cancelled")))??);
        }
        self.entries.extend(entries.into_iter().map(|entry| (entry.get_position(), entry)));
        Ok(())
    }

    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_last_position(&self) -> Option<StatementCursor> {
        self.entries.keys().next_back().copied()
    }

    pub fn take_entries_before(&mut self, end: StatementCursor) -> Vec<StatementEntry> {
        let later_entries = self.entries.split_off(&end);
        std::mem::replace(&mut self.entries, later_entries).into_values().collect()
    }
}

/// Returns `entries` with certificates that verify from the genesis file.
fn verify_entries(
    validators: &Validators,
    account: PublicKey,
    mut entries: Vec<StatementEntry>,
) -> Result<Vec<StatementEntry>, VerifyError> {
    let (context, mut checks) = (&validators.genesis_context, Vec::new());
    for group in
        entries.chunk_by_mut(|left, right| Arc::ptr_eq(left.get_block(), right.get_block()))
    {
        let block = validators.verifier.verify_header(group[0].get_block().clone())?;
        let configurations = validators.verifier.find_proofs(&block)?;
        for entry in group {
            let is_own = entry.get_item().has_account(account);
            require_condition(is_own, "an entry concerns another account")?;
            match entry {
                StatementEntry::Transaction(found) => {
                    let (transaction, inclusion) =
                        (&found.transaction, &found.certificate.inclusion);
                    let is_certified = transaction.get_id() == inclusion.entry.id
                        && transaction.check_format(context.chain_id).is_ok();
                    require_condition(is_certified, "a transaction is not the certified one")?;
                    inclusion.verify(&block.header)?;
                    // The id does not cover the signatures.
                    checks.extend(transaction.iter_signature_checks());
                }
                StatementEntry::Event(found) => found.event_proof.verify(&block.header)?,
            }
            entry.set_block(block.clone(), configurations.clone());
        }
    }
    let are_signed = checks.is_empty() || context.scheme.verify_all(&checks);
    require_condition(are_signed, "a transaction's signature is invalid").map(|()| entries)
}
