//! Whole blocks and snapshots for archives.

use std::convert::Infallible;

use dalton_client_protocol::{DataPart, DataSelection, QueryError};
use dalton_node_server::{DataSender, StreamSender};
use dalton_types::{Height, MAX_ARCHIVE_COUNT, Timestamp};

use super::Server;
use super::blocks::DiskLane;

/// An archive has one stream of blocks, one of a snapshot, and one for a repair or a survey.
pub const MAX_DATA_STREAMS: usize = 3 * MAX_ARCHIVE_COUNT;
impl Server {
    pub(super) async fn send_data(
        &self,
        stream: &StreamSender<'_, Self>,
        selection: DataSelection,
    ) -> Result<Infallible, QueryError> {
        let _slot = self.data_slots.try_acquire().map_err(|_| QueryError::Overloaded)?;
        let mut sender = DataSender::new(stream);
        match selection {
            DataSelection::Blocks { first_height } => self.send_blocks(sender, first_height).await,
            DataSelection::Snapshot { height } => self.send_snapshot(sender, height).await,
            DataSelection::FirstRecord => self.send_first_record(sender).await,
            DataSelection::IntactBlocks { start_ms, end_ms } => {
                self.send_intact_blocks(sender, start_ms, end_ms).await
            }
            DataSelection::PrunableRanges => {
                let ranges = self.backend.prunable_ranges.list_ranges();
                sender.send_part(DataPart::PrunableRanges(ranges), 0).await?;
                Err(QueryError::NotRetained)
            }
        }
    }

    async fn send_blocks(
        &self,
        mut sender: DataSender<'_, Self>,
        mut height: Height,
    ) -> Result<Infallible, QueryError> {
        loop {
            self.wait_for_block(sender.stream.connection, height).await?;
            let (record, batches) = match self.backend.recent_blocks.find_block(height) {
                Some(block) => (block.record.clone(), block.batches.clone()),
                // The archive checks the block, so the transactions are not decoded here.
                None => {
                    let read = self.blocks.read_disk(DiskLane::Archives, move |reader| {
                        Ok(reader.read_record(height)?.zip(reader.read_batches(height, |_| true)?))
                    });
                    read.await?.ok_or(QueryError::NotRetained)?
                }
            };
            sender.send_block(record, &batches).await?;
            height = height.add_blocks(1);
        }
    }

    async fn send_intact_blocks(
        &self,
        mut sender: DataSender<'_, Self>,
        mut start_ms: Timestamp,
        end_ms: Timestamp,
    ) -> Result<Infallible, QueryError> {
        loop {
            let read = self.blocks.read_disk(DiskLane::Archives, move |reader| {
                // A read that meets damage turns the height into a gap, which the search skips.
                while let Some(height) = reader.find_height_at_or_after(start_ms)? {
                    let Some(record) = reader.read_record(height)? else { continue };
                    if record.header.time_ms >= end_ms {
                        break;
                    }
                    if let Some(batches) = reader.read_batches(height, |_| true)? {
                        return Ok(Some((record, batches)));
                    }
                }
                Ok(None)
            });
            let (record, batches) = read.await?.ok_or(QueryError::NotRetained)?;
            start_ms = record.header.time_ms.add_ms(1);
            sender.send_block(record, &batches).await?;
        }
    }

    async fn send_first_record(
        &self,
        mut sender: DataSender<'_, Self>,
    ) -> Result<Infallible, QueryError> {
        let read = self.blocks.read_disk(DiskLane::Archives, |reader| {
            let gaps = reader.list_gaps(reader.get_last_height());
            let leading_gap = gaps.first().filter(|gap| gap.start == 1);
            reader.read_record(Height(leading_gap.map_or(1, |gap| gap.end)))
        });
        sender.send_block(read.await?.ok_or(QueryError::NotRetained)?, &[]).await?;
        Err(QueryError::NotRetained)
    }

    /// Like every stream, it ends with a failure: there is no chunk after the last.
    async fn send_snapshot(
        &self,
        mut sender: DataSender<'_, Self>,
        height: Height,
    ) -> Result<Infallible, QueryError> {
        for index in 0..u32::MAX {
            let snapshots = self.backend.snapshots.clone();
            let read = self.blocks.read_disk(DiskLane::Archives, move |_| {
                Ok(snapshots.read_chunk(height, index).ok())
            });
            let Some(chunk) = read.await? else { break };
            if !sender.send_chunk(chunk.into()).await? {
                break;
            }
        }
        Err(QueryError::NotRetained)
    }
}
