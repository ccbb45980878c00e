//! Streams chunks of a batch that never ends, with gaps that nobody can repair. One honest validator
//! gets another version of each, and is asked to relay that to everyone.

use std::sync::Arc;
use std::time::Duration;

use dalton_consensus::Message;
use dalton_consensus::dissemination::{Chunk, ChunkId, StreamKind, StreamMessage};
use dalton_types::{MonotonicTime, Signature, ValidatorMask};
use dalton_validator::Event;
use serde::Deserialize;

use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;
use crate::scenario::{ScenarioError, check_range};

const PAYLOAD_BYTES: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FloodingChunks {
    chunks_per_s: u32,
    /// The sequence numbers that it skips after each chunk.
    #[serde(default)]
    gap_count: u16,
}

impl BehaviourConfig for FloodingChunks {
    fn validate(&self) -> Result<(), ScenarioError> {
        check_range("byzantine.chunks_per_s", self.chunks_per_s.into(), 1.0, 10_000.0)
    }

    fn needs_whole_batches(&self) -> bool {
        true
    }

    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(ChunkFloodInterceptor { config: *self, sequence: 0, deadline: None })
    }
}

struct ChunkFloodInterceptor {
    config: FloodingChunks,
    sequence: u64,
    deadline: Option<MonotonicTime>,
}

impl Interceptor for ChunkFloodInterceptor {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event) {
        context.deliver_event(event);
        if self.deadline > Some(context.now.monotonic) {
            return;
        }
        let interval = Duration::from_secs(1) / self.config.chunks_per_s;
        self.deadline = Some(context.now.monotonic + interval);
        self.sequence += 1 + u64::from(self.config.gap_count);
        let honest = context.coalition.plan.get_honest();
        let [relayed, direct] = [0, 1].map(|version| self.sign_chunk(context, version));
        for (rank, recipient) in honest.iter_indexes().enumerate() {
            let (chunk, relay_targets) =
                if rank == 0 { (&relayed, honest) } else { (&direct, ValidatorMask::EMPTY) };
            let message = StreamMessage::Chunk { chunk: Arc::clone(chunk), relay_targets };
            context.send_message(recipient, Message::Stream(message));
        }
        context.record_attack(Attack::FloodChunk);
    }

    fn get_deadline(&self) -> Option<MonotonicTime> {
        self.deadline
    }
}

impl ChunkFloodInterceptor {
    fn sign_chunk(&self, context: &Context<'_>, version: u8) -> Arc<Chunk> {
        let owner = context.get_index();
        let mut chunk = Chunk {
            id: ChunkId { owner, kind: StreamKind::Regular, sequence: self.sequence },
            uses_relays: true,
            end: None,
            payload: vec![version; PAYLOAD_BYTES],
            signature: Signature::ZERO,
        };
        chunk.sign_content(context.get_chain(), context.get_key(owner));
        Arc::new(chunk)
    }
}
