//! An account's transactions and ledger events in a period, from the archives.
//!
//! A certificate proves an entry, but nothing proves that an archive has listed all. So the client
//! asks every archive and merges their entries.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use dalton_types::{PublicKey, Timestamp};
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use crate::archives::ArchiveAnswer;
use crate::link::lock_mutex;
use crate::lookup::{Attempt, UNEXPECTED_REPLY};
use crate::protocol::{
    MAX_STATEMENT_ENTRIES_PER_PAGE, Query, Reply, StatementCursor, StatementEntry, StatementPage,
};
use crate::validators::Validators;
use crate::verifier::{Verifier, VerifyError, require_condition};
use crate::{Client, Endpoint, LookupError};

/// For one archive to supply one page. Each full reply's worth of entries adds as much again.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(15);

/// What one archive has supplied of a page. It outlasts an attempt, because a block can have more
/// entries than any timeout allows for.
#[derive(Default)]
struct PartialPage {
    entries: Vec<StatementEntry>,
    next: Option<StatementCursor>,
    deadline: Option<Instant>,
}

/// By the archive's address.
type PartialPages = Mutex<BTreeMap<String, Arc<Mutex<PartialPage>>>>;

impl Client {
    /// Returns the next entries of `account` from `start` on, in blocks before `end_ms`. Repeat it
    /// from the page's `next` until [`StatementPage::is_last`].
    ///
    /// Each entry is verified, and none is repeated. None is omitted if one of the archives that
    /// answer is honest and holds the page's blocks. `next` is never before `start`. The lookup
    /// timeout ends it only after a whole period without a new entry.
    pub async fn get_statement_page(
        &self,
        account: PublicKey,
        start: StatementCursor,
        end_ms: Timestamp,
    ) -> Result<StatementPage, LookupError> {
        let (partial_pages, mut previous_count) = (PartialPages::default(), 0);
        let look_up =
            || self.0.validators.look_up_statement(account, start, end_ms, &partial_pages);
        loop {
            let (result, mut entry_count) = (self.retry_lookup(look_up).await, 0);
            for page in partial_pages.lock().await.values() {
                entry_count += page.lock().await.entries.len();
            }
            match result {
                Err(LookupError::TimedOut { .. }) if entry_count > previous_count => {
                    previous_count = entry_count
                }
                result => return result,
            }
        }
    }
}

impl Validators {
    async fn look_up_statement(
        self: &Arc<Self>,
        account: PublicKey,
        start: StatementCursor,
        end_ms: Timestamp,
        partial_pages: &PartialPages,
    ) -> Attempt<StatementPage> {
        let mut reads = JoinSet::new();
        for endpoint in self.list_archive_endpoints().await? {
            let page =
                partial_pages.lock().await.entry(endpoint.address.clone()).or_default().clone();
            let validators = self.clone();
            reads.spawn(async move {
                let (mut page, period) = (page.lock().await, start.time_ms..end_ms);
                let answer =
                    validators.read_whole_blocks(&endpoint, account, period, &mut page).await;
                page.deadline = None;
                answer
            });
        }
        let (mut pages, mut has_failure, mut error) = (Vec::new(), false, LookupError::NotRetained);
        for answer in reads.join_all().await {
            match answer {
                ArchiveAnswer::Verified(page) => pages.push(page),
                ArchiveAnswer::NotHeld => {}
                ArchiveAnswer::Denied(denial) => error = LookupError::Denied(denial),
                ArchiveAnswer::Unknown => has_failure = true,
            }
        }
        // Archives that end at or before `start` say nothing about the blocks after it.
        let page = merge_pages(pages, start).ok_or(error);
        let has_advanced =
            page.as_ref().is_ok_and(|page| page.next > start || start.time_ms >= end_ms);
        (has_advanced || !has_failure).then_some(page)
    }

    /// Returns a page that starts and ends between blocks. A cursor inside a block counts entries,
    /// so it means nothing to an archive that lists other ones.
    async fn read_whole_blocks(
        &self,
        endpoint: &Endpoint,
        account: PublicKey,
        period: Range<Timestamp>,
        partial: &mut PartialPage,
    ) -> ArchiveAnswer<StatementPage> {
        let deadline = partial.deadline.get_or_insert_with(|| Instant::now() + ARCHIVE_TIMEOUT);
        loop {
            let start = partial.next.unwrap_or(period.start.into());
            let verify_reply = |reply| {
                let Reply::AccountStatement(mut page) = reply else { return Err(UNEXPECTED_REPLY) };
                let is_final = page.is_last || page.next.time_ms > period.start;
                let has_advanced = page.next > start && !page.entries.is_empty();
                require_condition(is_final || has_advanced, "the page does not advance")?;
                let mut last_position = partial.entries.last().map(get_position);
                for entry in &mut page.entries {
                    verify_entry(&self.verifier, account, entry)?;
                    let is_in_order = period.contains(&entry.get_block().header.time_ms)
                        && last_position < Some(get_position(entry));
                    require_condition(
                        is_in_order,
                        "an entry is out of order or outside the period",
                    )?;
                    last_position = Some(get_position(entry));
                }
                Ok(Some((page, is_final)))
            };
            let query = Query::AccountStatement { account, start, end_ms: period.end };
            match timeout_at(*deadline, self.ask_archive(endpoint, query, verify_reply)).await {
                Ok(ArchiveAnswer::Verified((page, false))) => {
                    *deadline += ARCHIVE_TIMEOUT * page.entries.len() as u32
                        / MAX_STATEMENT_ENTRIES_PER_PAGE as u32;
                    partial.entries.extend(page.entries);
                    partial.next = Some(page.next);
                }
                Ok(ArchiveAnswer::Verified((StatementPage { entries, next, is_last }, true))) => {
                    let entries = partial.entries.iter().cloned().chain(entries).collect();
                    let next = next.time_ms.min(period.end).into();
                    return ArchiveAnswer::Verified(StatementPage { entries, next, is_last });
                }
                Ok(ArchiveAnswer::Denied(denial)) => return ArchiveAnswer::Denied(denial),
                Ok(ArchiveAnswer::NotHeld) => return ArchiveAnswer::NotHeld,
                Ok(ArchiveAnswer::Unknown) => return ArchiveAnswer::Unknown,
                Err(_) => {
                    *lock_mutex(&self.archives.last_failure) = Some(format!(
                        "archive at {}: fewer than {MAX_STATEMENT_ENTRIES_PER_PAGE} entries per \
                         {ARCHIVE_TIMEOUT:?}",
                        endpoint.redact_address()
                    ));
                    return ArchiveAnswer::Unknown;
                }
            }
        }
    }
}

/// The result ends where the first archive has more to list, or else with the longest archive.
fn merge_pages(pages: Vec<StatementPage>, start: StatementCursor) -> Option<StatementPage> {
    let continuation = pages.iter().filter(|page| !page.is_last).map(|page| page.next).min();
    let next = continuation.or(pages.iter().map(|page| page.next).max())?.max(start);
    let mut entries: BTreeMap<_, _> = (pages.into_iter().flat_map(|page| page.entries))
        .map(|entry| (get_position(&entry), entry))
        .collect();
    let mut index = 0;
    entries.retain(|&(time_ms, ..), _| {
        index += 1;
        time_ms < next.time_ms && (time_ms > start.time_ms || index > start.skipped_count)
    });
    let entries = entries.into_values().collect();
    Some(StatementPage { entries, next, is_last: continuation.is_none() })
}

/// In a block, transactions precede events.
fn get_position(entry: &StatementEntry) -> (Timestamp, bool, u32) {
    let time_ms = entry.get_block().header.time_ms;
    match entry {
        StatementEntry::Transaction(found) => (time_ms, false, found.certificate.inclusion.index),
        StatementEntry::Event(certificate) => (time_ms, true, certificate.event_proof.index),
    }
}

fn verify_entry(
    verifier: &Verifier,
    account: PublicKey,
    entry: &mut StatementEntry,
) -> Result<(), VerifyError> {
    let accounts = match entry {
        StatementEntry::Transaction(found) => {
            *found = verifier.verify_transaction(found.transaction.get_id(), found.clone())?;
            found.transaction.list_accounts(found.certificate.inclusion.entry.result)
        }
        StatementEntry::Event(certificate) => {
            let block = verifier.verify_header(Arc::clone(&certificate.block))?;
            certificate.event_proof.verify(&block.header)?;
            let (proofs, event_proof) =
                (verifier.find_proofs(&block)?, certificate.event_proof.clone());
            **certificate = dalton_types::EventCertificate::new(proofs, block, event_proof);
            certificate.get_event().list_accounts()
        }
    };
    require_condition(accounts.contains(&Some(account)), "an entry concerns another account")
}
