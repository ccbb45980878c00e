//! Block headers, proposals and committed blocks.

use std::io::{Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::macros::define_integer;
use crate::{
    Batch, BatchId, BlockEvents, BlockOutput, BlockVotes, ChainContext, ChainId, CheckedBatch,
    CommitProof, Digest, Epoch, InclusionProof, LedgerEvent, MerkleTree, Timestamp, Transaction,
    TransactionId, TransactionResult,
};

pub const HEADER_VERSION: u8 = 1;
/// A header carries the id of the newest snapshot at least this far below it. So a block must
/// have fewer uncommitted ancestors than this.
pub const SNAPSHOT_DISTANCE_BLOCKS: u64 = 128;
/// The unit in which a snapshot is hashed and transferred. Only its last chunk is shorter.
pub const SNAPSHOT_CHUNK_BYTES: usize = 256 << 10;

define_integer! {
    /// A block's distance from the genesis block.
    Height(u64)
}

impl Height {
    pub const fn add_blocks(self, block_count: u64) -> Self {
        Self(self.0.saturating_add(block_count))
    }

    pub const fn subtract_blocks(self, block_count: u64) -> Self {
        Self(self.0.saturating_sub(block_count))
    }
}

/// Identifies the ledger state after the block at `height`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct SnapshotId {
    pub height: Height,
    pub digest: Digest,
}

impl SnapshotId {
    /// The state that the genesis file describes, which the chain id already authenticates.
    pub const GENESIS: Self = Self { height: Height(0), digest: Digest::ZERO };

    /// `chunk_digests` holds [`Digest::hash_bulk`] of each chunk of the snapshot's encoding.
    pub fn compute_digest(chunk_digests: &[Digest]) -> Digest {
        Digest::hash_value(chunk_digests)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct BlockHeader {
    pub version: u8,
    pub epoch: Epoch,
    pub height: Height,
    pub parent_hash: Digest,
    /// See [`BlockVotes::find_time_ms`].
    pub time_ms: Timestamp,
    pub time_votes_hash: Digest,
    /// The hash of the list of [`BlockBatch`].
    pub batches_hash: Digest,
    pub transaction_count: u32,
    /// The Merkle root of the list of [`BlockEntry`].
    pub transactions_root: Digest,
    /// Also commits to the block's ledger events: see [`BlockEvents`].
    pub state_changes_hash: Digest,
    /// A snapshot far enough back that computing its hash delays no block.
    pub snapshot: SnapshotId,
    /// The hash of the [`crate::Configuration`] whose validators certify this block.
    pub configuration_hash: Digest,
    /// The same for its child. It differs only if the block ends its epoch.
    pub next_configuration_hash: Digest,
    pub ends_epoch: bool,
}

impl BlockHeader {
    /// Returns the header of a block that was executed in `context`.
    pub fn from_execution(
        context: &ChainContext,
        (height, parent_hash): (Height, Digest),
        (time_ms, time_votes_hash): (Timestamp, Digest),
        body: &BlockBody,
        output: &BlockOutput,
    ) -> Self {
        let next_context = output.next_context.as_deref().unwrap_or(context);
        Self {
            version: HEADER_VERSION,
            epoch: context.epoch,
            height,
            parent_hash,
            time_ms,
            time_votes_hash,
            batches_hash: Digest::hash_value(&body.list_batches()),
            transaction_count: u32::try_from(body.entries.len())
                .expect("the capacity bounds a block's size"),
            transactions_root: body.tree.get_root(),
            state_changes_hash: output.state_changes_hash,
            snapshot: output.snapshot,
            configuration_hash: context.configuration_hash,
            next_configuration_hash: next_context.configuration_hash,
            ends_epoch: output.next_context.is_some(),
        }
    }

    pub fn get_hash(&self) -> Digest {
        Digest::hash_value(self)
    }
}

/// All that a leader chooses. The block is a function of it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub height: Height,
    pub parent_hash: Digest,
    pub time_votes: Arc<BlockVotes>,
}

/// A batch of a block. An invalid batch contributes no transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct BlockBatch {
    pub id: BatchId,
    pub is_valid: bool,
}

/// A transaction that has a position, and its result.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct BlockEntry {
    pub id: TransactionId,
    pub result: TransactionResult,
}

impl From<&CheckedBatch> for BlockBatch {
    fn from(batch: &CheckedBatch) -> Self {
        Self { id: batch.id, is_valid: batch.transactions.is_some() }
    }
}

/// A committed block without its batches' payloads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockRecord {
    pub header: BlockHeader,
    pub time_votes: Arc<BlockVotes>,
    pub batches: Vec<BlockBatch>,
    /// One element per transaction of the valid batches, `None` if it was dropped.
    pub results: Vec<Option<TransactionResult>>,
    pub proof: CommitProof,
    /// `None` if the header commits to no events.
    pub events: Option<Arc<BlockEvents>>,
}

/// Precedes the events of a record that has some. A record without events starts with its header's
/// version, which is never this value.
const RECORD_EVENTS_TAG: u8 = 0;

impl BlockRecord {
    pub fn get_events(&self) -> &[LedgerEvent] {
        self.events.as_deref().map_or(&[], BlockEvents::get_events)
    }
}

impl BorshSerialize for BlockRecord {
    fn serialize<W: Write>(&self, writer: &mut W) -> std::io::Result<()> {
        let Self { header, time_votes, batches, results, proof, events } = self;
        if let Some(events) = events {
            BorshSerialize::serialize(&(RECORD_EVENTS_TAG, events), writer)?;
        }
        BorshSerialize::serialize(&(header, time_votes, batches, results, proof), writer)
    }
}

impl BorshDeserialize for BlockRecord {
    fn deserialize_reader<R: Read>(reader: &mut R) -> std::io::Result<Self> {
        let (events, header) = match u8::deserialize_reader(reader)? {
            RECORD_EVENTS_TAG => {
                let (events, header) = BorshDeserialize::deserialize_reader(reader)?;
                (Some(events), header)
            }
            version => (None, BlockHeader::deserialize_reader(&mut [version].chain(&mut *reader))?),
        };
        let (time_votes, batches, results, proof) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { header, time_votes, batches, results, proof, events })
    }
}

/// The transactions of an executed block.
#[derive(Clone, Debug)]
pub struct BlockBody {
    /// In block order.
    pub batches: Vec<CheckedBatch>,
    /// In block order: a transaction's position is its index here.
    pub entries: Vec<BlockEntry>,
    pub tree: MerkleTree,
}

impl BlockBody {
    /// `results` has one element per transaction of the valid batches.
    pub fn new(batches: Vec<CheckedBatch>, results: &[Option<TransactionResult>]) -> Self {
        let mut entries = Vec::with_capacity(results.len());
        entries.extend(iter_transactions(&batches).zip(results).filter_map(
            |(transaction, result)| {
                Some(BlockEntry { id: transaction.get_id(), result: (*result)? })
            },
        ));
        Self { tree: MerkleTree::new(&entries), batches, entries }
    }

    pub fn list_batches(&self) -> Vec<BlockBatch> {
        self.batches.iter().map(BlockBatch::from).collect()
    }

    /// Returns `None` if the block has no transaction at `index`.
    pub fn prove_entry(&self, index: u32) -> Option<InclusionProof> {
        let entry = *self.entries.get(index as usize)?;
        Some(InclusionProof { index, entry, path: self.tree.get_path(index) })
    }
}

/// Returns the transactions of the valid batches, in order.
pub fn iter_transactions(batches: &[CheckedBatch]) -> impl Iterator<Item = &Transaction> {
    batches.iter().filter_map(|batch| batch.transactions.as_deref()).flatten()
}

#[derive(Clone, Debug)]
pub struct CommittedBlock {
    pub record: BlockRecord,
    /// The batches that `record` lists, in its order.
    pub batches: Vec<Arc<Batch>>,
    pub body: BlockBody,
}

impl CommittedBlock {
    /// Covers the batches, their decoded transactions and the Merkle trees.
    pub fn estimate_memory_bytes(&self) -> usize {
        let payload_bytes: usize = self.batches.iter().map(|batch| batch.payload.len()).sum();
        3 * (payload_bytes + crate::get_encoded_size(&self.record))
    }

    /// Rebuilds a block from storage, without verifying client signatures again.
    ///
    /// Returns `None` if the batches, results, events and time votes do not give the record's header.
    pub fn assemble(
        chain_id: ChainId,
        record: BlockRecord,
        batches: Vec<Arc<Batch>>,
    ) -> Option<Self> {
        let decode_batch = |(listed, batch): (&BlockBatch, &Arc<Batch>)| CheckedBatch {
            id: batch.id,
            transactions: listed.is_valid.then(|| batch.decode_transactions(chain_id)).flatten(),
        };
        let checked = record.batches.iter().zip(&batches).map(decode_batch).collect();
        let body = BlockBody::new(checked, &record.results);
        let matches_header = batches.len() == record.batches.len()
            && body.list_batches() == record.batches
            && iter_transactions(&body.batches).count() == record.results.len()
            && Digest::hash_value(&record.batches) == record.header.batches_hash
            && record.time_votes.get_hash() == record.header.time_votes_hash
            && BlockEvents::matches_header(record.events.as_deref(), &record.header)
            && body.tree.get_root() == record.header.transactions_root;
        matches_header.then_some(Self { record, batches, body })
    }

    /// Returns the transactions that have a position, in the order of `body.entries`.
    pub fn iter_positioned_transactions(&self) -> impl Iterator<Item = &Transaction> {
        let transactions = iter_transactions(&self.body.batches).zip(&self.record.results);
        transactions.filter_map(|(transaction, result)| result.map(|_| transaction))
    }
}
