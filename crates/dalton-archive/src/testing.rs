//! Executed and certified chains for tests and benchmarks, and the decoders for the fuzz targets.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use dalton_ledger::Ledger;
use dalton_types::testing::TestChain;
use dalton_types::*;

use crate::index::{encode_buckets, list_entries, search_bucket};
use crate::layout::{encode_envelope, get_index_path};
use crate::segment::{compress_bytes, concatenate_block, decode_block};
use crate::window::{BucketEntry, FrameEntry, SegmentEntry, Window, WindowTable};
use crate::writer::WindowBuilder;
use crate::{Archive, ArchiveWriter, Result, WindowNumber};

/// A time vote lists the batches of its block and of the uncommitted blocks before it.
const LISTED_BLOCK_COUNT: usize = 4;

/// Builds blocks as a cluster does: a bare quorum votes, with differing timestamps and lists. The
/// validators must have equal stake, and keep their keys.
pub struct ChainBuilder {
    pub chain: TestChain,
    pub ledger: Ledger,
    pub last_header: BlockHeader,
    pub proofs: Vec<ConfigurationProof>,
    listed_batches: VecDeque<Vec<BatchId>>,
}

impl ChainBuilder {
    pub fn new(chain: TestChain, account_table: Option<&[u8]>) -> Self {
        let ledger = Ledger::from_genesis(chain.context.clone(), &chain.genesis, account_table);
        Self {
            ledger: ledger.expect("the test genesis is valid"),
            last_header: chain.context.genesis_header.clone(),
            chain,
            proofs: Vec::new(),
            listed_batches: VecDeque::new(),
        }
    }

    /// Commits a block that closes at `close_ms`, and has a time up to 2 ms later.
    pub fn commit_block(
        &mut self,
        close_ms: Timestamp,
        batches: Vec<Arc<Batch>>,
    ) -> Arc<CommittedBlock> {
        let (context, parent) = (self.ledger.get_context().clone(), self.last_header.clone());
        let height = parent.height.add_blocks(1);
        self.listed_batches.truncate(LISTED_BLOCK_COUNT - 1);
        self.listed_batches.push_front(batches.iter().map(|batch| batch.id).collect());
        let time_votes = Arc::new(BlockVotes::from(self.sign_time_votes(close_ms)));
        let time_ms = time_votes.find_time_ms(&context).expect("a quorum is not empty");
        let checked: Vec<_> = batches.iter().map(|batch| batch.decode(context.chain_id)).collect();
        let input = BlockInput::new(height, time_ms, &time_votes.quorum, &checked);
        let (output, overlay) = self.ledger.execute_block(&[], &input);
        self.ledger.commit_block(overlay);
        let (body, next) = (BlockBody::new(checked, &output.results), self.ledger.get_context());
        let header = BlockHeader {
            version: HEADER_VERSION,
            epoch: context.epoch,
            height,
            parent_hash: parent.get_hash(),
            time_ms,
            time_votes_hash: time_votes.get_hash(),
            batches_hash: Digest::hash_value(&body.list_batches()),
            transaction_count: body.entries.len() as u32,
            transactions_root: body.tree.get_root(),
            state_changes_hash: output.state_changes_hash,
            snapshot: output.snapshot,
            configuration_hash: context.configuration_hash,
            next_configuration_hash: next.configuration_hash,
            ends_epoch: output.next_context.is_some(),
        };
        let proof = self.sign_commit_proof(&header);
        if next.configuration_hash != context.configuration_hash {
            let block = CertifiedHeader { header: header.clone(), proof: proof.clone() };
            self.proofs.push(ConfigurationProof { block, configuration: next.get_configuration() });
        }
        self.last_header = header.clone();
        let (results, events) = (output.results, output.events);
        let record = BlockRecord {
            header,
            time_votes,
            batches: body.list_batches(),
            results,
            proof,
            events,
        };
        Arc::new(CommittedBlock { record, batches, body })
    }

    /// Returns a different valid proof on each call.
    pub fn sign_commit_proof(&self, header: &BlockHeader) -> CommitProof {
        let signers = self.select_quorum().into_iter();
        let mut votes = self.chain.sign_quorum(Phase::Commit, header, View(1), []);
        let sign_vote = |validator: ValidatorIndex| {
            let timestamp_ms = header.time_ms.add_ms(rand::random_range(200..400));
            let content = VoteContent { phase: Phase::Commit, target: votes.target, timestamp_ms };
            let key = &self.chain.validator_keys[validator.to_usize()];
            Vote::sign(&self.chain.context, key, validator, content).signer
        };
        votes.signers = signers.map(sign_vote).collect();
        CommitProof { descendants: Vec::new(), votes: Arc::new(votes) }
    }

    fn select_quorum(&self) -> Vec<ValidatorIndex> {
        let count = self.chain.validator_keys.len();
        let sample = rand::seq::index::sample(&mut rand::rng(), count, count - (count - 1) / 3);
        let mut indexes: Vec<_> = sample.iter().map(|index| ValidatorIndex(index as u16)).collect();
        indexes.sort();
        indexes
    }

    fn sign_time_votes(&self, close_ms: Timestamp) -> TimeVoteSet {
        let sign_vote = |validator: ValidatorIndex| {
            let block_count = rand::random_range(LISTED_BLOCK_COUNT - 1..=LISTED_BLOCK_COUNT);
            let mut ids: Vec<_> =
                self.listed_batches.iter().take(block_count).flatten().copied().collect();
            ids.sort();
            let reading = TimeReading {
                validator,
                previous_close_ms: self.last_header.time_ms,
                close_ms,
                timestamp_ms: close_ms.add_ms(rand::random_range(0..=2)),
            };
            let key = &self.chain.validator_keys[validator.to_usize()];
            TimeVote::sign(&self.chain.context, key, reading, ids)
        };
        TimeVoteSet::pack(&self.select_quorum().into_iter().map(sign_vote).collect::<Vec<_>>())
    }
}

/// Appends `blocks` with a new writer. Their last window stays uncommitted.
pub async fn append_blocks(archive: &Archive, blocks: &[Arc<CommittedBlock>]) -> Result<()> {
    let mut writer = ArchiveWriter::new(archive.clone());
    for block in blocks {
        writer.append_block(block.clone()).await?;
    }
    Ok(())
}

/// Replaces the index of the window of `blocks` by a well-formed one with only those.
pub async fn forge_index(
    archive: &Archive,
    parent: &BlockHeader,
    blocks: &[Arc<CommittedBlock>],
) -> Result<()> {
    let number = archive.get_window_number(blocks[0].record.header.time_ms);
    let mut builder = WindowBuilder::new(archive, number, parent.clone(), true);
    for block in blocks {
        builder.add_block(block.clone()).await?;
    }
    let (path, bytes) = builder.finish_index(number + 1).await?;
    archive.store.write_object(&path, bytes).await
}

/// Replaces an index by a well-formed one that lists no transaction or account.
pub async fn remove_index_entries(archive: &Archive, number: WindowNumber) -> Result<()> {
    let Window { path, mut table, .. } = archive.read_window(number).await?;
    table.buckets.clear();
    archive.store.write_value(&path, &table).await
}

/// Rewrites the root so that the archive seems to start with the window `number`.
pub async fn forge_first_window(archive: &Archive, number: WindowNumber) -> Result<()> {
    archive.set_first_window(number).await
}

/// Returns the name of a window's index.
pub fn get_index_name(number: WindowNumber) -> String {
    get_index_path(number).to_string()
}

/// Passes `bytes` to each decoder, behind a valid checksum.
pub fn run_decoders(chain_id: ChainId, bytes: &[u8]) {
    search_bucket(bytes, 1 << 40);
    let _ = decode_block(chain_id, &compress_bytes(bytes));
    let _ = Window::decode(0, get_index_path(0), Bytes::copy_from_slice(bytes));
    if let Ok(table) = decode::<WindowTable>(bytes) {
        let number = table.last_header.time_ms.0.checked_div(table.window_ms).unwrap_or(0);
        let _ = Window::decode(
            number,
            get_index_path(number),
            encode_envelope(&get_index_path(number), &table).into(),
        );
    }
}

/// Returns one input for each decoder of [`run_decoders`].
pub fn create_decoder_inputs(parent: &BlockHeader, block: &CommittedBlock) -> Vec<Vec<u8>> {
    let mut inputs = encode_buckets(list_entries(block, 0));
    let header = &block.record.header;
    let frames = vec![FrameEntry { size_bytes: 1, time_ms: header.time_ms }];
    let table = WindowTable {
        chain_id: ChainId::ZERO,
        store_id: Nonce::ZERO,
        window_ms: 1000,
        parent: parent.clone(),
        last_header: header.clone(),
        next_window: header.time_ms.0,
        is_repaired: false,
        segments: vec![SegmentEntry { digest: Digest::ZERO, frames }],
        buckets: inputs.iter().map(|bucket| BucketEntry::new(bucket)).collect(),
    };
    inputs.extend([encode(&table), concatenate_block(block)]);
    inputs.push(encode_envelope(&get_index_path(0), &table));
    inputs
}
