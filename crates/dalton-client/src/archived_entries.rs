//! An account's entries from the archives. The client asks all of them, and merges their pages.

use std::sync::Arc;

use dalton_types::{PublicKey, RulesVersion, Timestamp};
use futures_util::future::join_all;
use tokio::time::Instant;

use crate::archives::ArchiveAnswer;
use crate::entry_merger::EntryMerger;
use crate::lookup::{Attempt, UNEXPECTED_REPLY};
use crate::protocol::{
    Block, MAX_STATEMENT_ENTRIES_PER_PAGE, MIN_EMPTY_PAGE_SPAN_MS, Query, Reply, StatementCursor,
    StatementPage,
};
use crate::validators::Validators;
use crate::{Client, Endpoint, LookupError};

/// Which of the archives that answer must hold the blocks of a page.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Coverage {
    AnyArchive,
    /// For blocks that validators may still hold. One archive then cannot hide entries by claiming
    /// blocks that the others have yet to store.
    EveryArchive,
}

impl Client {
    /// Returns the archives' next entries of `account` from `start` on, in blocks before `end_ms`.
    /// Repeat it from the page's `next` until [`StatementPage::is_last`].
    ///
    /// Each entry is verified, and none is repeated. None is omitted if one of the archives that
    /// answer is honest and holds the page's blocks. `next` is never before `start`.
    pub async fn get_statement_page(
        &self,
        account: PublicKey,
        start: StatementCursor,
        end_ms: Timestamp,
    ) -> Result<StatementPage, LookupError> {
        let validators = &self.0.validators;
        let look_up_page = || validators.look_up_page(account, start, end_ms, Coverage::AnyArchive);
        Ok(self.retry_lookup(look_up_page).await?.0)
    }
}

impl Validators {
    /// The page ends where the first archive's does. With [`Coverage::AnyArchive`], it passes the
    /// end of an archive's blocks. Also returns whether it ends at such an end.
    pub(crate) async fn look_up_page(
        self: &Arc<Self>,
        account: PublicKey,
        start: StatementCursor,
        end_ms: Timestamp,
        coverage: Coverage,
    ) -> Attempt<(StatementPage, bool)> {
        let responsive = self.list_responsive_archives().await?;
        let attempt = self.merge_pages(&responsive, account, start, end_ms, coverage).await;
        if coverage == Coverage::EveryArchive
            || matches!(&attempt, Some(Ok((page, _))) if page.next > start)
        {
            return attempt;
        }
        match self.list_archive_endpoints().await? {
            all if all.len() == responsive.len() => attempt,
            all => self.merge_pages(&all, account, start, end_ms, coverage).await,
        }
    }

    pub(crate) async fn find_newest_archived_block(&self, endpoints: &[Endpoint]) -> Option<Block> {
        let query = Query::Block { height: None, include_entries: false };
        let verify_reply = |reply| {
            let Reply::Block(block) = reply else { return Err(UNEXPECTED_REPLY) };
            self.verifier.verify_block(block, false).map(Some)
        };
        let answers = endpoints.iter().map(|it| self.ask_archive(it, query, verify_reply));
        let blocks = join_all(answers).await.into_iter().filter_map(|answer| match answer {
            ArchiveAnswer::Verified(block) => Some(block),
            _ => None,
        });
        blocks.max_by_key(|block| block.certified.header.height)
    }

    async fn merge_pages(
        self: &Arc<Self>,
        endpoints: &[Endpoint],
        account: PublicKey,
        start: StatementCursor,
        end_ms: Timestamp,
        coverage: Coverage,
    ) -> Attempt<(StatementPage, bool)> {
        let max_entry_count = MAX_STATEMENT_ENTRIES_PER_PAGE;
        let query = Query::AccountStatement { account, start, end_ms, max_entry_count };
        let first_ms = start.time_ms.max(self.genesis_context.genesis_header.time_ms);
        let extract_page = |reply| {
            let Reply::AccountStatement(page) = reply else { return Err(UNEXPECTED_REPLY) };
            Ok(Some(page))
        };
        let request_page = |endpoint| async move {
            let started_at = Instant::now();
            (self.ask_archive(endpoint, query, extract_page).await, started_at.elapsed())
        };
        let answers = join_all(endpoints.iter().map(request_page)).await;
        let is_short = |answer: &ArchiveAnswer<StatementPage>| {
            let ArchiveAnswer::Verified(page) = answer else { return false };
            let span_ms = page.next.time_ms.get_ms_since(first_ms);
            !page.is_last && page.entries.is_empty() && span_ms < MIN_EMPTY_PAGE_SPAN_MS
        };
        // Honest archives of release 0.5.0 send short pages, and hold no block of rules version 5.
        let newest_block = match answers.iter().any(|(answer, _)| is_short(answer)) {
            true => self.find_newest_archived_block(endpoints).await,
            false => None,
        };
        let accepts_short_pages = (newest_block.as_ref())
            .is_some_and(|block| block.time_votes.rules_version < RulesVersion::V5);
        let (mut merger, mut page_ends) = (EntryMerger::new(account), Vec::new());
        let (mut has_failure, mut error) = (false, LookupError::NotRetained);
        for (endpoint, (answer, request_duration)) in endpoints.iter().zip(answers) {
            match answer {
                _ if is_short(&answer) && !accepts_short_pages => {
                    self.record_archive_failure(endpoint, "the page is empty and too short");
                    // Its sender can have delayed the newest block instead. Without one, it may be honest.
                    match newest_block {
                        Some(_) => self.stalls.record_stall(endpoint),
                        None => self.stalls.record_failure_after(endpoint, request_duration),
                    }
                    has_failure = true;
                }
                ArchiveAnswer::Verified(mut page) => {
                    match merger.add_page(self, start, &mut page).await {
                        Ok(()) => {
                            page_ends.push((page.next.min(end_ms.into()).max(start), page.is_last))
                        }
                        Err(error) => {
                            self.record_archive_failure(endpoint, &error.to_string());
                            self.stalls.record_failure_after(endpoint, request_duration);
                            has_failure = true;
                        }
                    }
                }
                ArchiveAnswer::NotHeld => {}
                ArchiveAnswer::Denied(denial) => error = LookupError::Denied(denial),
                ArchiveAnswer::Unknown => has_failure = true,
            }
        }
        let is_required =
            |&&(_, is_last): &&(_, bool)| !is_last || coverage == Coverage::EveryArchive;
        let next = page_ends.iter().filter(is_required).min().or(page_ends.iter().max());
        let (next, is_archive_end) = next.copied().unwrap_or((start, true));
        // Archives that end at or before `start` say nothing about the blocks after it.
        if has_failure && (page_ends.is_empty() || next == start && start.time_ms < end_ms) {
            return None;
        }
        let is_last = page_ends.iter().all(|&(end, is_last)| is_last && end <= next);
        let page = StatementPage { entries: merger.take_entries_before(next), next, is_last };
        Some(if page_ends.is_empty() { Err(error) } else { Ok((page, is_archive_end)) })
    }
}
