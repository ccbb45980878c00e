//! Archives, and history by time.

use std::sync::Arc;

use dalton_client_protocol::{Query, Reply, StatementCursor, StatementEntry, StatementPage};
use dalton_types::{ArchiveEntry, BlockHeader, PublicKey, Timestamp};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::NoParameters;
use super::blocks::BlockAnswer;
use crate::Gateway;
use crate::error::ApiError;
use crate::session::describe_unexpected_response;

#[derive(Serialize, JsonSchema)]
pub struct ArchivesAnswer {
    archives: Vec<ArchiveEntry>,
}

pub async fn list_archives(
    gateway: Arc<Gateway>,
    _: NoParameters,
) -> Result<ArchivesAnswer, ApiError> {
    match gateway.send_query(Query::Archives).await? {
        Reply::Archives(archives) => Ok(ArchivesAnswer { archives }),
        _ => Err(describe_unexpected_response()),
    }
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct BlockAtParameters {
    time_ms: Timestamp,
}

#[derive(Serialize, JsonSchema)]
pub struct BlockAtAnswer {
    /// Its time proves that no earlier block is at or after `time_ms`.
    parent: Box<BlockHeader>,
    #[serde(flatten)]
    block: BlockAnswer,
}

pub async fn find_block_at(
    gateway: Arc<Gateway>,
    BlockAtParameters { time_ms }: BlockAtParameters,
) -> Result<BlockAtAnswer, ApiError> {
    let Reply::BlockAt { parent, block } = gateway.send_query(Query::BlockAt { time_ms }).await?
    else {
        return Err(describe_unexpected_response());
    };
    Ok(BlockAtAnswer { parent, block: gateway.describe_block(Reply::Block(block), false).await? })
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct EntriesParameters {
    public_key: PublicKey,
    /// The first block time, inclusive.
    start_ms: Timestamp,
    /// The account's entries to skip in the block at exactly `start_ms`.
    #[serde(default)]
    skipped_count: u32,
    /// Exclusive.
    end_ms: Timestamp,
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
    gateway: Arc<Gateway>,
    EntriesParameters { public_key, start_ms, skipped_count, end_ms }: EntriesParameters,
) -> Result<EntriesAnswer, ApiError> {
    let start = StatementCursor { time_ms: start_ms, skipped_count };
    let reply = gateway.send_query(Query::AccountStatement { account: public_key, start, end_ms });
    let Reply::AccountStatement(StatementPage { mut entries, next, is_last }) = reply.await? else {
        return Err(describe_unexpected_response());
    };
    for entry in &mut entries {
        let proofs = gateway.find_proofs(entry.get_block())?;
        match entry {
            StatementEntry::Transaction(committed) => committed.certificate.configurations = proofs,
            StatementEntry::Event(certificate) => certificate.configurations = proofs,
        }
    }
    Ok(EntriesAnswer {
        entries,
        next_start_ms: next.time_ms,
        next_skipped_count: next.skipped_count,
        is_last,
    })
}
