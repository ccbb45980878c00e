//! Copying what the sources still hold of a window that cannot be completed.

use std::ops::Range;

use dalton_archive::{FragmentWriter, WindowNumber};
use dalton_client::Endpoint;
use futures_util::future::{join_all, try_join};
use rand::seq::SliceRandom;

use crate::Context;
use crate::repair::RepairError;
use crate::source::{IntactBlockReader, SourceFailure};

pub struct Salvage {
    /// The next window of which a source can hold a block.
    pub next_window: WindowNumber,
    /// The failure of an active archive. That of a validator does not count,
    /// because it prunes no block that the stores lack.
    pub archive_failure: Option<SourceFailure>,
    pub writer: FragmentWriter,
}

/// Stores the blocks of the first of `numbers` that any source holds. The end of `numbers` limits
/// [`Salvage::next_window`].
pub async fn salvage_window(
    context: &Context,
    numbers: Range<WindowNumber>,
) -> Result<Salvage, RepairError> {
    let (archive, number) = (&context.archive, numbers.start);
    archive.check_store_id().await?;
    let mut writer = FragmentWriter::open(archive, number).await?;
    let mut next_window = archive.skip_windows_without_objects(number + 1..numbers.end).await?;

    let mut endpoints = context.client.list_validator_endpoints();
    endpoints.shuffle(&mut rand::rng());
    endpoints.extend(context.list_archives().await.ok_or(RepairError::NoRegistry)?);
    let [start_ms, end_ms, next_ms] =
        [number, number + 1, next_window].map(|number| archive.get_window_start(number));
    // All sources are probed at once, so that the unreachable ones cost one timeout together.
    let probe_source = |endpoint: &Endpoint| {
        let find_header =
            |period| IntactBlockReader::new(context, endpoint.clone()).find_first_header(period);
        try_join(find_header(start_ms..end_ms), find_header(end_ms..next_ms))
    };
    let probes = join_all(endpoints.iter().map(probe_source)).await;

    let mut archive_failure = None;
    for (endpoint, probe) in endpoints.iter().zip(probes) {
        let copy_blocks = async {
            let (first_header, later_header) = probe?;
            if let Some(header) = later_header {
                next_window = next_window.min(archive.get_window_number(header.time_ms));
            }
            let Some(first_header) = first_header else { return Ok(()) };
            let mut reader = IntactBlockReader::new(context, endpoint.clone());
            for gap in writer.list_gaps().into_iter().filter(|gap| gap.end > first_header.time_ms) {
                reader.select_period(gap);
                while let Some(block) = reader.read_block().await? {
                    context.store_configurations(block.record.header.height).await?;
                    writer.add_block(block).await?;
                }
            }
            Ok(())
        };
        match copy_blocks.await {
            Err(RepairError::SourceFailure(failure)) if context.is_active_archive(endpoint) => {
                archive_failure = Some(failure)
            }
            Err(RepairError::SourceFailure(_)) => {}
            result => result?,
        }
        // After a failure, the next attempt requests only the remaining gaps.
        writer.flush_blocks().await?;
    }
    Ok(Salvage { next_window, archive_failure, writer })
}
