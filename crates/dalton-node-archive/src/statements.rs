//! An account's entries and past balances, from the store.
//!
//! An archive does not execute. It takes a balance from a snapshot or the genesis file, and adds the
//! entries between that and the requested time.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dalton_archive::{Archive, ArchiveError};
use dalton_client_protocol::{
    MIN_EMPTY_PAGE_SPAN_MS, PageBuilder, StatementCursor, StatementPage, iter_block_items,
};
use dalton_ledger::Ledger;
use dalton_types::{BookedBalance, ChainContext, Genesis, Height, PublicKey, Timestamp};
use futures_util::TryStreamExt;
use tokio::sync::Mutex;

use crate::read_ahead::ReadAhead;

/// A page ends after this many windows, or after [`MIN_EMPTY_PAGE_SPAN_MS`] if that is later.
const PAGE_WINDOW_COUNT: u64 = 256;
/// A page or a sum ends with the block at which this time is up.
const READ_DURATION: Duration = Duration::from_secs(2);
/// One for each end of a statement.
const CACHED_SNAPSHOT_COUNT: usize = 2;

pub struct Statements {
    archive: Archive,
    genesis_context: Arc<ChainContext>,
    genesis_cents: HashMap<PublicKey, u64>,
    /// An archive node does not have that table.
    has_account_table: bool,
    /// Locked while a snapshot loads, so that one loads at a time.
    snapshots: Arc<Mutex<VecDeque<Ledger>>>,
}

impl Statements {
    pub fn new(archive: Archive, genesis: &Genesis, genesis_context: Arc<ChainContext>) -> Self {
        let balances = genesis.accounts.iter().map(|it| (it.public_key, it.balance_cents));
        Self {
            archive,
            genesis_context,
            genesis_cents: balances.collect(),
            has_account_table: genesis.account_table.is_some(),
            snapshots: Arc::default(),
        }
    }

    pub async fn read_page(
        &self,
        memory: &mut ReadAhead<'_>,
        account: PublicKey,
        start: StatementCursor,
        end_ms: Timestamp,
        max_entry_count: u32,
    ) -> Result<StatementPage, ArchiveError> {
        let (archive, started_at) = (&self.archive, Instant::now());
        let end_ms = archive.limit_to_proven_end(end_ms).await?;
        let first_window =
            archive.get_window_number(start.time_ms).max(archive.list_all_windows().start);
        let first_ms = start.time_ms.max(self.genesis_context.genesis_header.time_ms);
        let mut page_end_ms = archive
            .get_window_start(first_window.saturating_add(PAGE_WINDOW_COUNT))
            .max(first_ms.add_ms(MIN_EMPTY_PAGE_SPAN_MS))
            .min(end_ms);
        let mut blocks = memory
            .count_blocks(archive.stream_account_blocks(account, start.time_ms..page_end_ms)?);
        let mut page = PageBuilder::new(start, max_entry_count);
        while let Some(block) = blocks.try_next().await? {
            page.add_block(&block, account);
            if page.has_overflowed() || !page.is_empty() && started_at.elapsed() > READ_DURATION {
                page_end_ms = block.record.header.time_ms.add_ms(1);
                break;
            }
        }
        Ok(page.finish_page(page_end_ms, page_end_ms == end_ms))
    }

    /// Returns a stored balance from which that at `time_ms` follows. It prefers the last snapshot
    /// before `time_ms`, then the genesis file, then a later snapshot.
    pub async fn find_start_balance(
        &self,
        account: PublicKey,
        time_ms: Timestamp,
    ) -> Result<Option<BookedBalance>, ArchiveError> {
        if self.archive.limit_to_proven_end(time_ms).await? < time_ms {
            return Ok(None);
        }
        let (archive, last_header) = (&self.archive, self.archive.get_last_header());
        let next_height = match time_ms > last_header.time_ms || last_header.height == Height(0) {
            true => last_header.height.add_blocks(1),
            false => archive.find_height_at_time(time_ms).await?,
        };
        let mut height = next_height;
        while let Some(earlier) = archive.find_snapshot(height.subtract_blocks(1)).await?
            && earlier < height
        {
            height = earlier;
            if let found @ Some(_) = self.read_snapshot_balance(account, height).await? {
                return Ok(found);
            }
        }
        let genesis_cents = self.genesis_cents.get(&account).copied();
        if let Some(cents) = genesis_cents.or((!self.has_account_table).then_some(0)) {
            let time_ms = time_ms.min(self.genesis_context.genesis_header.time_ms);
            return Ok(Some(BookedBalance { time_ms, balance_cents: cents.into() }));
        }
        for height in archive.list_snapshots(next_height..=last_header.height).await? {
            if let found @ Some(_) = self.read_snapshot_balance(account, height).await? {
                return Ok(found);
            }
        }
        Ok(None)
    }

    /// Returns `None` if the snapshot is damaged, or has no booked balance for the account.
    async fn read_snapshot_balance(
        &self,
        account: PublicKey,
        height: Height,
    ) -> Result<Option<BookedBalance>, ArchiveError> {
        let mut ledgers = self.snapshots.clone().lock_owned().await;
        let (archive, context) = (self.archive.clone(), self.genesis_context.clone());
        // The task outlasts a query that times out, so that its retry finds the snapshot loaded.
        let task = tokio::spawn(async move {
            if ledgers.iter().all(|ledger| ledger.get_height() != height) {
                let bytes = match archive.read_snapshot(height).await {
                    Err(error) if error.is_damage() => return Ok(None),
                    result => result?.bytes,
                };
                ledgers.truncate(CACHED_SNAPSHOT_COUNT - 1);
                let load_ledger = move || Ledger::from_snapshot(context, &bytes[..]);
                if let Ok(Ok(ledger)) = tokio::task::spawn_blocking(load_ledger).await {
                    ledgers.push_front(ledger);
                }
            }
            Ok(ledgers.iter().find_map(|it| it.get_booked_balance_at(&account, height).ok()?))
        });
        task.await.unwrap_or(Ok(None))
    }

    pub async fn add_entries(
        &self,
        memory: &mut ReadAhead<'_>,
        account: PublicKey,
        mut balance_cents: i128,
        period: Range<Timestamp>,
    ) -> Result<BookedBalance, ArchiveError> {
        let (started_at, mut time_ms) = (Instant::now(), period.end);
        let mut blocks = memory.count_blocks(self.archive.stream_account_blocks(account, period)?);
        while let Some(block) = blocks.try_next().await? {
            let amounts = iter_block_items(&block).map(|(_, item)| item.get_booked_cents(account));
            balance_cents += amounts.sum::<i128>();
            if started_at.elapsed() > READ_DURATION {
                time_ms = block.record.header.time_ms.add_ms(1);
                break;
            }
        }
        Ok(BookedBalance { time_ms, balance_cents })
    }
}
