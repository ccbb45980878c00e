//! Reed-Solomon parity over groups of chunks, to compare with near repair and regional relays.
//!
//! A shard is a whole encoded chunk, so a recovered one is checked by its own signature. Parity is
//! not signed: a corrupt shard spoils its group, whose chunks are then repaired on request.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{MonotonicTime, ValidatorIndex, ValidatorMask, encode};

use super::message::MAX_PAYLOAD_BYTES;
use super::{Chunk, ChunkId, Dissemination, StreamMessage, send_message};
use crate::environment::Environment;

/// How much larger a parity message is than a chunk's, rounded up.
pub const PARITY_OVERHEAD_BYTES: usize = 20;
const MAX_GROUPS_PER_OWNER: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Parity {
    pub first_id: ChunkId,
    pub chunk_count: u8,
    pub parity_count: u8,
    pub index: u8,
    pub shard: Vec<u8>,
}

/// By owner and first sequence number.
pub type ParityStore = BTreeMap<ValidatorIndex, BTreeMap<u64, BTreeMap<u8, Arc<Parity>>>>;

fn create_shard(chunk: &Chunk, size_bytes: usize) -> Vec<u8> {
    let mut shard = encode(chunk);
    shard.resize(size_bytes, 0);
    shard
}

/// `chunks` are consecutive, and from 1 to 100.
pub fn encode_group(chunks: &[Arc<Chunk>], parity_percent: u8) -> Vec<Arc<Parity>> {
    let parity_count = (chunks.len() * usize::from(parity_percent)).div_ceil(100);
    let size_bytes = chunks.iter().map(dalton_types::get_encoded_size).max().unwrap_or(0);
    let shards = chunks.iter().map(|chunk| create_shard(chunk, size_bytes.next_multiple_of(2)));
    let shards = reed_solomon_simd::encode(chunks.len(), parity_count, shards)
        .expect("the shard counts and sizes are supported");
    let (first_id, chunk_count, parity_count) =
        (chunks[0].id, chunks.len() as u8, parity_count as u8);
    let create_parity =
        |(shard, index)| Arc::new(Parity { first_id, chunk_count, parity_count, index, shard });
    shards.into_iter().zip(0..=u8::MAX).map(create_parity).collect()
}

impl Dissemination {
    pub(super) fn handle_parity(
        &mut self,
        env: &mut Environment,
        sender: ValidatorIndex,
        parity: Arc<Parity>,
        targets: ValidatorMask,
    ) {
        let (id, size_bytes) = (parity.first_id, parity.shard.len());
        if self.config.parity_percent == 0
            || !self.is_owner_accepted(env, id.owner)
            || size_bytes > MAX_PAYLOAD_BYTES
        {
            return;
        }
        let limits = &mut self.limits[id.owner.to_usize()];
        if sender == id.owner
            && !targets.is_empty()
            && limits.try_charge_relay(env.now.monotonic, size_bytes, targets.get_count())
        {
            for target in targets.iter_indexes() {
                let (parity, relay_targets) = (Arc::clone(&parity), ValidatorMask::EMPTY);
                send_message(env, target, StreamMessage::Parity { parity, relay_targets });
            }
        }
        let groups = self.parity.entry(id.owner).or_default();
        groups.entry(id.sequence).or_default().insert(parity.index, parity);
        if groups.len() > MAX_GROUPS_PER_OWNER {
            groups.pop_first();
        }
        self.decode_group(env, id, env.now.monotonic);
    }

    /// Recovers the absent chunks of the group that holds `id`, once enough shards have arrived.
    pub(super) fn decode_group(
        &mut self,
        env: &mut Environment,
        id: ChunkId,
        received_at: MonotonicTime,
    ) -> Option<()> {
        let groups = self.parity.get_mut(&id.owner)?;
        let (&first_sequence, shards) = groups.range(..=id.sequence).next_back()?;
        let first = Arc::clone(shards.values().next().filter(|it| it.first_id.kind == id.kind)?);
        let range = first_sequence..first_sequence.checked_add(first.chunk_count.into())?;
        let stored = self.store.get_stream(id).chunks.range(range);
        let absent_count = usize::from(first.chunk_count) - stored.clone().count();
        if absent_count > shards.len() {
            return None;
        }
        let shards = groups.remove(&first_sequence).filter(|_| absent_count > 0)?;
        let recovered = reed_solomon_simd::decode(
            first.chunk_count.into(),
            first.parity_count.into(),
            stored.map(|(sequence, stored)| {
                (
                    (sequence - first_sequence) as usize,
                    create_shard(&stored.chunk, first.shard.len()),
                )
            }),
            shards.iter().map(|(&index, parity)| (usize::from(index), &parity.shard)),
        );
        for shard in BTreeMap::from_iter(recovered.ok()?).into_values() {
            let chunk = Chunk::deserialize(&mut &shard[..]).ok()?;
            if chunk.id.owner == id.owner && chunk.is_authentic(&env.identity.context) {
                self.accept_chunk(env, id.owner, &Arc::new(chunk), received_at);
            }
        }
        Some(())
    }
}
