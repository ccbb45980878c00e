//! An account's statement, past balance and stream.

use std::sync::Arc;

use axum::body::Body;
use axum::http::HeaderMap;
use bytes::Bytes;
use dalton_admission::Resource;
use dalton_client_protocol::{
    MAX_STATEMENT_ENTRIES_PER_PAGE, Query, Reply, Request, StatementCursor, StatementEntry,
    StatementLine, StatementPage, encode_frame,
};
use dalton_types::{BookedBalance, PublicKey, Timestamp, get_encoded_size};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::blocks::{KEEPALIVE_INTERVAL, create_event_body, encode_event, parse_last_event_id};
use super::transactions::KnownConfiguration;
use crate::Adapter;
use crate::error::{ApiError, ErrorCode};
use crate::session::{Session, describe_unexpected_response};

/// In JSON, each certificate repeats its header and votes.
const MAX_CERTIFICATES_PER_PAGE: u32 = 256;
/// Each also repeats the configuration proofs. A page ends with the entry whose proofs reach this sum.
const PAGE_PROOF_BYTES: usize = 4 << 20;
/// One write of a stream ends with the event that reaches this size.
const CHUNK_BYTES: usize = 48 << 10;

impl Adapter {
    async fn read_page(
        &self,
        account: PublicKey,
        start: StatementCursor,
        end_ms: Timestamp,
        max_entry_count: u32,
    ) -> Result<StatementPage, ApiError> {
        let query = Query::AccountStatement { account, start, end_ms, max_entry_count };
        match self.send_query(query).await? {
            Reply::AccountStatement(page) => Ok(page),
            _ => Err(describe_unexpected_response()),
        }
    }

    /// Returns the encoded size of the proofs that it adds.
    fn add_configurations(
        &self,
        entry: &mut StatementEntry,
        known: KnownConfiguration,
    ) -> Result<usize, ApiError> {
        let proofs = known.omit_proofs(self.find_proofs(entry.get_block())?);
        let size_bytes = get_encoded_size(&proofs);
        entry.set_block(entry.get_block().clone(), proofs);
        Ok(size_bytes)
    }
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct EntriesParameters {
    public_key: PublicKey,
    /// The first block time, inclusive.
    start_ms: Timestamp,
    /// The transactions and events of all accounts to skip in the block at exactly `start_ms`.
    #[serde(default)]
    skipped_count: u32,
    /// Exclusive.
    end_ms: Timestamp,
    #[serde(default)]
    known_configuration: KnownConfiguration,
}

#[derive(Serialize, JsonSchema)]
pub struct EntriesAnswer {
    /// In block order. A page that is not the last can be empty.
    entries: Vec<StatementEntry>,
    /// The `start_ms` of the next page. Everything before it has been listed.
    next_start_ms: Timestamp,
    next_skipped_count: u32,
    /// Whether the page reaches `end_ms` or, if that is earlier, the end of the archive.
    is_last: bool,
}

pub async fn list_account_entries(
    adapter: Arc<Adapter>,
    EntriesParameters { public_key, start_ms, skipped_count, end_ms, known_configuration }: EntriesParameters,
) -> Result<EntriesAnswer, ApiError> {
    let start = StatementCursor { time_ms: start_ms, skipped_count };
    let StatementPage { mut entries, mut next, mut is_last } =
        adapter.read_page(public_key, start, end_ms, MAX_CERTIFICATES_PER_PAGE).await?;
    let mut proof_bytes = 0;
    for index in 0..entries.len() {
        if proof_bytes >= PAGE_PROOF_BYTES {
            (next, is_last) = (entries[index].get_position(), false);
            entries.truncate(index);
            break;
        }
        proof_bytes += adapter.add_configurations(&mut entries[index], known_configuration)?;
    }
    Ok(EntriesAnswer {
        entries,
        next_start_ms: next.time_ms,
        next_skipped_count: next.skipped_count,
        is_last,
    })
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct BalanceParameters {
    public_key: PublicKey,
    time_ms: Timestamp,
}

pub async fn get_past_balance(
    adapter: Arc<Adapter>,
    BalanceParameters { public_key: account, time_ms }: BalanceParameters,
) -> Result<BookedBalance, ApiError> {
    let reply = adapter.send_query(Query::BookedBalance { account, time_ms }).await?;
    let Reply::BookedBalance(known) = reply else { return Err(describe_unexpected_response()) };
    let (mut balance_cents, sign) =
        (known.balance_cents, if time_ms < known.time_ms { -1 } else { 1 });
    let (mut start, end_ms) =
        (StatementCursor::from(known.time_ms.min(time_ms)), known.time_ms.max(time_ms));
    while start.time_ms < end_ms {
        let page =
            adapter.read_page(account, start, end_ms, MAX_STATEMENT_ENTRIES_PER_PAGE).await?;
        let amounts = page.entries.iter().map(|entry| entry.get_item().get_booked_cents(account));
        (balance_cents, start) = (balance_cents + sign * amounts.sum::<i128>(), page.next);
    }
    Ok(BookedBalance { time_ms, balance_cents })
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct LinesParameters {
    public_key: PublicKey,
    /// The first block time, or the `next_cursor` of the previous page.
    cursor: StatementCursor,
    /// Exclusive. The default is the end of the archive.
    end_ms: Option<Timestamp>,
    /// The `closing_balance_cents` of the previous page, if there is one.
    #[schemars(pattern("^-?[0-9]{1,30}$"))]
    opening_balance_cents: Option<String>,
}

#[derive(Serialize, JsonSchema)]
pub struct LinesAnswer {
    opening_balance_cents: i128,
    /// A page that is not the last can be empty.
    lines: Vec<StatementLine>,
    closing_balance_cents: i128,
    next_cursor: StatementCursor,
    /// Whether the page reaches `end_ms` or, if that is earlier, the end of the archive.
    is_last: bool,
}

pub async fn list_statement_lines(
    adapter: Arc<Adapter>,
    LinesParameters { public_key, cursor, end_ms, opening_balance_cents }: LinesParameters,
) -> Result<LinesAnswer, ApiError> {
    let opening_balance_cents = match opening_balance_cents {
        None if cursor.skipped_count == 0 => {
            let parameters = BalanceParameters { public_key, time_ms: cursor.time_ms };
            get_past_balance(adapter.clone(), parameters).await?.balance_cents
        }
        text => text.and_then(|text| text.parse().ok()).ok_or_else(|| {
            ErrorCode::InvalidRequest.with_message(
                "opening_balance_cents must be the closing_balance_cents of the previous page",
            )
        })?,
    };
    let end_ms = end_ms.unwrap_or(Timestamp(u64::MAX));
    let page =
        adapter.read_page(public_key, cursor, end_ms, MAX_STATEMENT_ENTRIES_PER_PAGE).await?;
    let mut balance_cents = opening_balance_cents;
    let create_line = |entry| StatementLine::with_balance(public_key, entry, &mut balance_cents);
    Ok(LinesAnswer {
        opening_balance_cents,
        lines: page.entries.iter().map(create_line).collect(),
        closing_balance_cents: balance_cents,
        next_cursor: page.next,
        is_last: page.is_last,
    })
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AccountStreamParameters {
    public_key: PublicKey,
    /// The default is the next block. A `Last-Event-ID` header takes precedence.
    cursor: Option<StatementCursor>,
    #[serde(default)]
    known_configuration: KnownConfiguration,
}

#[derive(Serialize, JsonSchema)]
pub struct EntryAnswer {
    line: StatementLine,
    entry: StatementEntry,
}

struct EntryReader {
    session: Session,
    account: PublicKey,
    known_configuration: KnownConfiguration,
    /// What is left of the last page.
    entries: std::vec::IntoIter<StatementEntry>,
    next: StatementCursor,
}

pub async fn stream_account(
    adapter: Arc<Adapter>,
    AccountStreamParameters { public_key: account, cursor, known_configuration }: AccountStreamParameters,
    headers: HeaderMap,
) -> Result<Body, ApiError> {
    let start = match parse_last_event_id(&headers, "a cursor")?.or(cursor) {
        Some(start) => start,
        None => adapter.get_current_status().await?.committed_time_ms.add_ms(1).into(),
    };
    let mut session = adapter.open_session().await?;
    let request = Request::StreamAccount { request_id: 0, account, start, end_ms: None };
    session.writer.write_frames(&encode_frame(&request)).await?;
    let reader = EntryReader {
        session,
        account,
        known_configuration,
        entries: Default::default(),
        next: start,
    };
    create_event_body(reader, move |reader| {
        let adapter = adapter.clone();
        async move { adapter.run_on_worker(reader.read_events(adapter.clone())).await }
    })
    .await
}

impl EntryReader {
    async fn read_events(mut self, adapter: Arc<Adapter>) -> Result<(Bytes, Self), ApiError> {
        if self.entries.len() == 0 {
            let Ok(reply) = timeout(KEEPALIVE_INTERVAL, self.session.reader.read_reply()).await
            else {
                return Ok((Bytes::from_static(b":\n\n"), self));
            };
            let Reply::AccountStatement(page) = reply? else {
                return Err(describe_unexpected_response());
            };
            (self.entries, self.next) = (page.entries.into_iter(), page.next);
        }
        adapter.origin.yield_thread(Resource::HttpWorker).await;
        let mut events = Vec::new();
        while events.len() < CHUNK_BYTES
            && let Some(mut entry) = self.entries.next()
        {
            adapter.add_configurations(&mut entry, self.known_configuration)?;
            let line = StatementLine::new(self.account, &entry);
            let fields = format!("event: entry\nid: {}", line.cursor);
            events.extend(encode_event(&fields, &EntryAnswer { line, entry }));
        }
        if events.is_empty() {
            events = encode_event(&format!("event: cursor\nid: {}", self.next), &self.next);
        }
        Ok((adapter.memory.count_bytes(events)?, self))
    }
}
