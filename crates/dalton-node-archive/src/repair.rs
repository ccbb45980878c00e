//! Rewriting a damaged window from its own segments, the validators and the other archives.

use dalton_archive::{ArchiveError, WindowNumber, WindowRepair, rebuild_through_window};
use dalton_types::BlockHeader;

use crate::Context;
use crate::source::{BlockSource, NoSource, SourceFailure};

#[derive(Debug, thiserror::Error)]
pub enum RepairError {
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error(transparent)]
    NoSource(#[from] NoSource),
    #[error("no index or source has the last header before the window")]
    NoParent,
    #[error("the validators have not listed the other archives")]
    NoRegistry,
    #[error(transparent)]
    SourceFailure(#[from] SourceFailure),
}

/// Returns the last header before a window.
pub async fn find_parent(
    context: &Context,
    number: WindowNumber,
) -> Result<BlockHeader, RepairError> {
    let Context { archive, client, .. } = context;
    match archive.find_window_parent(number).await {
        Err(error) if error.is_damage() => {
            let header = client.find_header_before(archive.get_window_start(number)).await;
            header.ok_or(RepairError::NoParent)
        }
        result => Ok(result?),
    }
}

pub async fn repair_window(context: &Context, number: WindowNumber) -> Result<(), RepairError> {
    let find_damaged_window = |error: &RepairError| match error {
        RepairError::Archive(error) => error.find_damaged_window(),
        _ => None,
    };
    rebuild_through_window(number, |number| rebuild_window(context, number), find_damaged_window)
        .await
}

async fn rebuild_window(context: &Context, number: WindowNumber) -> Result<(), RepairError> {
    context.archive.restore_locked_objects(number).await?;
    let parent = find_parent(context, number).await?;
    let mut repair = WindowRepair::new(context.archive.clone(), number, parent);
    let mut source = BlockSource::new(context);
    while let Some(height) = repair.add_stored_blocks().await? {
        match source.read_certified_block(height).await {
            Ok(block) => {
                context.store_configurations(block.record.header.height).await?;
                repair.add_block(block).await?;
            }
            Err(_) if repair.infer_end().await? => {}
            Err(error) => return Err(error.into()),
        }
    }
    context.archive.repair_metadata().await?;
    Ok(repair.finish().await.map(drop)?)
}
