//! Archives, and history by time.

use std::sync::Arc;

use dalton_client_protocol::{Query, Reply};
use dalton_types::{ArchiveEntry, BlockHeader, Timestamp};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::NoParameters;
use super::blocks::BlockAnswer;
use crate::Adapter;
use crate::error::ApiError;
use crate::session::describe_unexpected_response;

#[derive(Serialize, JsonSchema)]
pub struct ArchivesAnswer {
    archives: Vec<ArchiveEntry>,
}

pub async fn list_archives(
    adapter: Arc<Adapter>,
    _: NoParameters,
) -> Result<ArchivesAnswer, ApiError> {
    match adapter.send_query(Query::Archives).await? {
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
    adapter: Arc<Adapter>,
    BlockAtParameters { time_ms }: BlockAtParameters,
) -> Result<BlockAtAnswer, ApiError> {
    let Reply::BlockAt { parent, block } = adapter.send_query(Query::BlockAt { time_ms }).await?
    else {
        return Err(describe_unexpected_response());
    };
    Ok(BlockAtAnswer { parent, block: adapter.describe_block(Reply::Block(block), false).await? })
}
