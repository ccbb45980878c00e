//! Copying what the sources still hold of a window that cannot be completed.

use std::collections::BTreeSet;
use std::ops::Range;

use dalton_archive::{FragmentWriter, WindowNumber};

use super::Context;
use super::repair::{RepairError, find_parent};
use super::source::{BlockSource, IntactBlockReader};

/// Stores the blocks of the first of `numbers` that any source holds. Returns the next of `numbers`
/// of which one can hold a block, or else their end. Fails unless every other archive has answered.
pub async fn salvage_window(
    context: &Context,
    numbers: Range<WindowNumber>,
) -> Result<WindowNumber, RepairError> {
    let (archive, number) = (&context.archive, numbers.start);
    archive.check_store_id().await?;
    let mut writer = FragmentWriter::open(archive, number).await?;
    let mut next_window = archive.skip_windows_without_objects(number + 1..numbers.end).await?;

    let mut first_heights = BTreeSet::new();
    for block in context.list_first_blocks().await.into_values() {
        let first_window = archive.get_window_number(block.time_ms);
        next_window = next_window.min(first_window.max(number + 1));
        first_heights.extend((first_window == number).then_some(block.height));
    }
    let parent = find_parent(context, number).await;
    first_heights.extend(parent.map(|parent| parent.height.add_blocks(1)));
    let mut source = BlockSource::new(context);
    for mut height in first_heights {
        while let Ok(block) = source.read_certified_block(writer.skip_stored_blocks(height)).await
            && archive.get_window_number(block.record.header.time_ms) == number
        {
            height = block.record.header.height;
            context.store_configurations().await?;
            writer.add_block(block).await?;
        }
    }
    writer.flush_blocks().await?;

    let mut result = Ok(());
    for endpoint in context.list_archives().await.ok_or(RepairError::NoRegistry)? {
        let mut reader = IntactBlockReader::new(context, endpoint);
        let copy_blocks = async {
            for gap in writer.list_gaps() {
                reader.select_period(gap);
                while let Some(block) = reader.read_block().await? {
                    context.store_configurations().await?;
                    writer.add_block(block).await?;
                }
            }
            let [start_ms, end_ms] =
                [number + 1, next_window].map(|number| archive.get_window_start(number));
            reader.select_period(start_ms..end_ms);
            if let Some(block) = reader.read_block().await? {
                next_window = archive.get_window_number(block.record.header.time_ms);
            }
            Ok(())
        };
        result = copy_blocks.await.and(result);
        // After a failure, the next attempt requests only the remaining gaps.
        writer.flush_blocks().await?;
    }
    result.map(|()| next_window)
}
