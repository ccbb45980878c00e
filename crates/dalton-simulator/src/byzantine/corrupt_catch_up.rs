//! Answers requests for blocks and batches at once, with data that it has changed.

use std::collections::VecDeque;
use std::sync::Arc;

use dalton_consensus::{Message, StoredBlock};
use dalton_types::{Batch, CommittedBlock, Digest, Height};
use dalton_validator::Action;
use rand::RngExt;
use serde::Deserialize;

use super::actions::get_message;
use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;

/// Requests for older blocks get no answer.
const MAX_BLOCK_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CorruptCatchUp {}

impl BehaviourConfig for CorruptCatchUp {
    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(CatchUpInterceptor::default())
    }
}

#[derive(Default)]
struct CatchUpInterceptor {
    blocks: VecDeque<Arc<CommittedBlock>>,
}

impl CatchUpInterceptor {
    fn iter_blocks_from(&self, height: Height) -> impl Iterator<Item = &Arc<CommittedBlock>> {
        self.blocks.iter().skip_while(move |block| block.record.header.height != height)
    }
}

impl Interceptor for CatchUpInterceptor {
    fn handle_action(&mut self, context: &mut Context<'_>, mut action: Action) {
        let (recipient, messages): (_, Vec<_>) = match &action {
            Action::ServeBlocks { recipient, first_height, block_count } => {
                let blocks = self.iter_blocks_from(*first_height).take(*block_count as usize);
                let create_message = |block: &Arc<CommittedBlock>| {
                    Message::Block(Box::new(StoredBlock {
                        header: block.record.header.clone(),
                        time_votes: Arc::clone(&block.record.time_votes),
                        proof: Some(block.record.proof.clone()),
                    }))
                };
                (*recipient, blocks.map(create_message).collect())
            }
            Action::ServeBatches { recipient, height, ids } => {
                let blocks = self.iter_blocks_from(*height).take(1);
                let batches = blocks.flat_map(|block| &block.batches);
                let requested = batches.filter(|batch| ids.contains(&batch.id));
                (*recipient, requested.cloned().map(Message::FetchedBatch).collect())
            }
            _ => {
                if let Action::Commit(block) = &action {
                    self.blocks.push_back(Arc::clone(block));
                    if self.blocks.len() > MAX_BLOCK_COUNT {
                        self.blocks.pop_front();
                    }
                }
                get_message(&mut action).into_iter().for_each(|sent| corrupt_answer(context, sent));
                return context.emit_action(action);
            }
        };
        for mut message in messages {
            corrupt_answer(context, &mut message);
            context.send_message(recipient, message);
        }
    }
}

fn corrupt_answer(context: &mut Context<'_>, message: &mut Message) {
    match message {
        Message::Block(block) => match context.rng.random_range(0..5) {
            0 => block.header.transactions_root = Digest(context.rng.random()),
            1 => drop(Arc::make_mut(&mut block.time_votes).quorum.votes.pop()),
            2 => {
                // A consistent block that no quorum has signed.
                Arc::make_mut(&mut block.time_votes).quorum.votes.clear();
                block.header.time_votes_hash = block.time_votes.get_hash();
            }
            3 => block.proof.iter_mut().for_each(|proof| {
                let signers = &mut Arc::make_mut(&mut proof.votes).signers;
                *signers = vec![signers[0]; signers.len()];
            }),
            _ => block.proof = None,
        },
        Message::FetchedBatch(batch) => {
            let Batch { payload, .. } = Arc::make_mut(batch);
            match context.rng.random() {
                true => *payload = payload.iter().map(|byte| !byte).collect(),
                false => payload.truncate(payload.len() / 2),
            }
        }
        _ => return,
    }
    context.record_attack(Attack::CorruptAnswer);
}
