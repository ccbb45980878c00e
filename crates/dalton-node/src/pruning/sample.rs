//! Reading blocks back from the archives, immediately before they are pruned.
//!
//! A confirmation is up to 60 s old, and only a claim. To answer a lookup, an archive must read the
//! block's index and all of the block, although the reply is only a certificate.
//!
//! Each validator looks up random blocks, which no faulty peer can skip for it, and then its
//! [`Partition`]. It prunes only up to the first block of that partition that it has not looked up.

use std::collections::HashMap;
use std::error::Error;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use dalton_client::tls::ClientTls;
use dalton_client::{Endpoint, NodeConnection};
use dalton_client_protocol::{Query, Reply};
use dalton_node_runtime::{LogThrottle, StopSignal, build_runtime};
use dalton_node_setup::NodeConfig;
use dalton_storage::{BlockReader, StorageError};
use dalton_types::{ArchiveEntry, BlockHeader, Height, PublicKey, Transaction};
use dalton_validator::Identity;
use futures_util::future::{join_all, try_join, try_join_all};
use rand::seq::IteratorRandom;
use tokio::runtime::{Builder, Runtime};
use tokio::time::{Instant, timeout};

const SAMPLE_BLOCK_COUNT: usize = 8;
/// It bounds the blocks that a validator reads from its own disk for one sample.
const MAX_PARTITION_BLOCK_COUNT: usize = 128;
/// The concurrent lookups of all partitions at one archive, if there are fewer partitions.
const PARTITION_CONNECTION_COUNT: usize = 16;
/// No further lookup starts on a connection after this long.
const SAMPLE_DURATION: Duration = Duration::from_secs(5);
/// The same for a partition. It outweighs the connection's set-up, within a confirmation's lifetime.
const PARTITION_DURATION: Duration = Duration::from_secs(15);
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(30);

/// The heights whose remainder by `count` is `index`.
#[derive(Clone, Copy)]
pub struct Partition {
    pub index: u64,
    pub count: u64,
}

/// What a lookup must return. A block without transactions is looked up by its height.
struct SampledBlock {
    header: BlockHeader,
    transaction: Option<Transaction>,
}

struct Failure {
    /// The block of the failed lookup.
    height: Option<Height>,
    error: Box<dyn Error>,
}

pub struct Sampler {
    runtime: Runtime,
    stop_signal: Arc<StopSignal>,
    connector: Connector,
    /// By archive, the block that it must return first. Otherwise some later sample would miss it.
    failed_heights: HashMap<PublicKey, Height>,
    throttle: LogThrottle,
}

pub struct Connector {
    identity: Identity,
    tls_ca_file: Option<PathBuf>,
}

impl Sampler {
    pub fn new(connector: Connector, stop_signal: Arc<StopSignal>) -> io::Result<Self> {
        let runtime = build_runtime(&mut Builder::new_current_thread())?;
        let (failed_heights, throttle) = Default::default();
        Ok(Self { runtime, stop_signal, connector, failed_heights, throttle })
    }

    /// Looks up blocks of `heights` at each of `archives`. Returns for each the height through which
    /// it counts, which is 0 after a failure.
    pub fn find_checked_heights(
        &mut self,
        archives: &[ArchiveEntry],
        reader: &BlockReader,
        heights: &[Range<u64>],
        partition: Partition,
    ) -> Result<Vec<Height>, StorageError> {
        self.failed_heights.retain(|_, height| heights.iter().any(|span| span.contains(&height.0)));
        let sample = select_heights(heights).chain(self.failed_heights.values().copied());
        let sample = read_blocks(reader, sample)?;
        let (own_heights, last_height) = select_partition_prefix(heights, partition);
        let own_blocks = read_blocks(reader, own_heights)?;
        let connection_count = (PARTITION_CONNECTION_COUNT / partition.count as usize).max(1);
        let check_archive = async |archive: &ArchiveEntry| {
            let height = self.failed_heights.get(&archive.public_key).copied();
            let mut sample = Vec::from_iter(&sample);
            sample.sort_by_key(|block| Some(block.header.height) != height);
            let check_sample = self.check_blocks(archive, sample, SAMPLE_DURATION);
            let checks = (0..connection_count.min(own_blocks.len())).map(|index| {
                let blocks = own_blocks[index..].iter().step_by(connection_count);
                self.check_blocks(archive, blocks.collect(), PARTITION_DURATION)
            });
            // One connection of each validator already fills a large set's lookup slots.
            let (_, skipped_heights) = match connection_count {
                1 => (check_sample.await?, try_join_all(checks).await?),
                _ => try_join(check_sample, try_join_all(checks)).await?,
            };
            let skipped_heights = skipped_heights.into_iter().flatten();
            Ok(skipped_heights.min().map_or(last_height, |height| height.subtract_blocks(1)))
        };
        let results = self.runtime.block_on(join_all(archives.iter().map(check_archive)));
        let record_result = |(archive, result): (&ArchiveEntry, Result<Height, Failure>)| {
            result.unwrap_or_else(|Failure { height, error }| {
                if self.throttle.record_occurrence().is_some() {
                    tracing::warn!(
                        address = archive.address,
                        %error,
                        "cannot read confirmed blocks back from an archive, so it does not count for pruning"
                    );
                }
                self.failed_heights.extend(height.map(|height| (archive.public_key, height)));
                Height(0)
            })
        };
        Ok(archives.iter().zip(results).map(record_result).collect())
    }

    /// Returns the first of `blocks` that was skipped after `duration`.
    async fn check_blocks(
        &self,
        archive: &ArchiveEntry,
        blocks: Vec<&SampledBlock>,
        duration: Duration,
    ) -> Result<Option<Height>, Failure> {
        let mut height = None;
        let check = self.connector.check_archive(archive, &blocks, duration, &mut height);
        let result = tokio::select! {
            result = timeout(SAMPLE_TIMEOUT, check) => result
                .unwrap_or_else(|_| Err(format!("no answer within {SAMPLE_TIMEOUT:?}").into())),
            () = self.stop_signal.wait_for_stop() => Err("the validator is stopping".into()),
        };
        result.map_err(|error| Failure { height, error })
    }
}

fn read_blocks(
    reader: &BlockReader,
    heights: impl IntoIterator<Item = Height>,
) -> Result<Vec<SampledBlock>, StorageError> {
    let mut blocks = Vec::new();
    for height in heights {
        blocks.extend(reader.read_block(height)?.map(|block| SampledBlock {
            header: block.record.header.clone(),
            transaction: block.iter_positioned_transactions().choose(&mut rand::rng()).cloned(),
        }));
    }
    Ok(blocks)
}

/// Returns distinct heights of `spans`, uniformly and in random order.
fn select_heights(spans: &[Range<u64>]) -> impl Iterator<Item = Height> {
    let heights = spans.iter().cloned().flatten();
    let count = heights.clone().count();
    let indexes = rand::seq::index::sample(&mut rand::rng(), count, count.min(SAMPLE_BLOCK_COUNT));
    indexes.into_iter().filter_map(move |index| heights.clone().nth(index).map(Height))
}

/// Returns the first heights of `partition` in `spans`, and the height through which they are all.
fn select_partition_prefix(spans: &[Range<u64>], partition: Partition) -> (Vec<Height>, Height) {
    let heights = spans.iter().cloned().flatten();
    let mut own_heights = heights.filter(|height| height % partition.count == partition.index);
    let prefix = own_heights.by_ref().take(MAX_PARTITION_BLOCK_COUNT).map(Height).collect();
    let end = own_heights.next().or(spans.last().map(|span| span.end));
    (prefix, Height(end.unwrap_or_default()).subtract_blocks(1))
}

impl Connector {
    pub fn new(config: &NodeConfig, identity: &Identity) -> Self {
        let tls_ca_file = config.archive_tls_ca_file.clone();
        Self { identity: identity.clone(), tls_ca_file }
    }

    /// Sets `current_height` before each lookup. Returns the first block that it has skipped.
    async fn check_archive(
        &self,
        archive: &ArchiveEntry,
        blocks: &[&SampledBlock],
        duration: Duration,
        current_height: &mut Option<Height>,
    ) -> Result<Option<Height>, Box<dyn Error>> {
        let tls = self.tls_ca_file.as_deref().map(ClientTls::load_roots).transpose()?;
        let Identity { context, signer, .. } = self.identity.clone();
        let endpoint = Endpoint::from_archive_address(archive.address.clone());
        let mut connection =
            NodeConnection::open(context, &endpoint, Some(archive.public_key), tls, Some(signer))
                .await?;
        let store_id = archive.confirmation.map(|confirmation| confirmation.store_id);
        let reply = connection.send_query(Query::ArchiveStatus).await?;
        if !matches!(reply, Reply::ArchiveStatus(status) if Some(status.store_id) == store_id) {
            return Err("the address does not serve the confirmed store".into());
        }
        let deadline = Instant::now() + duration;
        let mut blocks = blocks.iter();
        for block in blocks.by_ref() {
            let height = *current_height.insert(block.header.height);
            let result = block.check_reply(connection.send_query(block.create_query()).await?);
            result.map_err(|cause| format!("block {height}: {cause}"))?;
            if Instant::now() >= deadline {
                break;
            }
        }
        Ok(blocks.next().map(|block| block.header.height))
    }
}

impl SampledBlock {
    fn create_query(&self) -> Query {
        match &self.transaction {
            Some(transaction) => Query::Transaction(transaction.get_id()),
            None => Query::Block { height: Some(self.header.height), include_entries: false },
        }
    }

    fn check_reply(&self, reply: Reply) -> Result<(), String> {
        let (certified, transaction) = match reply {
            Reply::Committed(found) => (found.certificate.block, Some(found.transaction)),
            Reply::Block(block) => (block.certified, None),
            Reply::Failed(error) => return Err(error.describe_for_archive()),
            _ => return Err("the reply does not match the query".to_owned()),
        };
        // A header does not show which copy of a repeated transaction has the position, and copies
        // can differ in their signatures. The id covers the rest.
        let [found_id, expected_id] =
            [&transaction, &self.transaction].map(|it| it.as_ref().map(Transaction::get_id));
        let is_equal = certified.header == self.header && found_id == expected_id;
        is_equal.then_some(()).ok_or("the reply differs from the validator's copy".to_owned())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use dalton_types::Signature;
    use dalton_types::testing::{GENESIS_TIME_MS, TestChain};

    use super::*;

    #[test]
    fn the_partitions_hold_each_stored_height_once() {
        let spans = [5..150, 1 << 40..(1 << 40) + 100];
        for count in [4, 7, 64] {
            let list_heights =
                |index| select_partition_prefix(&spans, Partition { index, count }).0;
            let mut heights: Vec<_> = (0..count).flat_map(list_heights).collect();
            heights.sort_unstable();
            assert!(heights.into_iter().eq(spans.iter().cloned().flatten().map(Height)), "{count}");
        }
    }

    /// That many become prunable at once after a pause of five minutes.
    #[test]
    fn the_partitions_hold_each_pruned_height_after_a_pause_of_pruning() {
        let mut heights = BTreeSet::new();
        for index in 0..4 {
            let mut first_height = 1;
            while first_height < 2000 {
                let spans = [first_height..1000, first_height.max(1001)..2000];
                let (prefix, last) = select_partition_prefix(&spans, Partition { index, count: 4 });
                heights.extend(prefix);
                first_height = last.0 + 1;
            }
        }
        assert!(heights.into_iter().eq((1..1000).chain(1001..2000).map(Height)));
    }

    #[test]
    #[should_panic(expected = "only the faulty validator looks up")]
    fn known_issue_an_honest_validator_looks_up_each_block() {
        let spans = [1..100, 101..200];
        let list_heights = |index| select_partition_prefix(&spans, Partition { index, count: 4 }).0;
        let heights = BTreeSet::from_iter((1..4).flat_map(list_heights));
        for height in spans.iter().cloned().flatten().map(Height) {
            assert!(heights.contains(&height), "only the faulty validator looks up block {height}");
        }
    }

    #[test]
    fn a_reply_can_have_another_copy_of_the_transaction() {
        let chain = TestChain::new(&[1; 4], 2);
        let [transfer, other] =
            [0, 1].map(|it| chain.sign_transfer(it, GENESIS_TIME_MS.add_ms(9000)));
        let batch = chain.create_batch(0, GENESIS_TIME_MS, std::slice::from_ref(&transfer));
        let block = chain.commit_block(&chain.context.genesis_header, vec![batch]);
        let copy = Transaction::from_parts(transfer.get_body().clone(), Signature::ZERO);
        for (transaction, is_accepted) in [(copy, true), (other, false)] {
            let sampled = SampledBlock {
                header: block.record.header.clone(),
                transaction: Some(transaction),
            };
            let reply =
                Reply::Committed(dalton_node_server::create_committed_transaction(&block, 0));
            assert_eq!(sampled.check_reply(reply).is_ok(), is_accepted);
        }
    }

    #[test]
    fn samples_cover_exactly_the_stored_heights() {
        let spans = [5..15, 1 << 40..(1 << 40) + 10];
        let samples: Vec<BTreeSet<_>> =
            (0..200).map(|_| select_heights(&spans).collect()).collect();
        assert!(samples.iter().all(|sample| sample.len() == SAMPLE_BLOCK_COUNT));
        let sampled: BTreeSet<_> = samples.into_iter().flatten().collect();
        assert_eq!(sampled, spans.into_iter().flatten().map(Height).collect());
    }
}
