//! Live validators, with a Byzantine one that the input controls.
//!
//! It replays, changes and signs any message. No honest validator may panic, halt or disagree, and
//! once the Byzantine one is gone the others must commit again.

mod driver;
#[cfg(test)]
mod later_senders;
mod mutation;

use std::sync::Arc;

use arbitrary::{Arbitrary, Unstructured};
use borsh::BorshDeserialize;
use dalton_consensus::dissemination::StreamMessage;
use dalton_consensus::{Message, StoredBlock};
use dalton_types::{
    CUTOFF_GUARD_MS, CommitProof, MIN_CUTOFF_NOTICE_MS, Nonce, Operation, Transaction, decode,
    encode,
};
use dalton_validator::PeerMessage;

pub use self::driver::{BYZANTINE, Cluster};
pub(crate) use self::mutation::Mutation;
use self::mutation::{KIND_COUNT, get_kind};
use crate::decode_canonical;
use crate::samples::{CHAIN, create_transactions, sign_operation};

const MAX_STEP_COUNT: usize = 48;

#[derive(Arbitrary, Debug)]
enum Step {
    Run {
        duration_ms: u8,
    },
    /// Sends a changed copy of an observed message to every honest validator in `recipient_mask`.
    Replay {
        kind: u8,
        age: u8,
        recipient_mask: u8,
        mutation: Mutation,
    },
    /// Changes the messages of one kind from now on.
    Tamper {
        kind: u8,
        mutation: Mutation,
    },
    /// Sends a committed block with the valid votes for a descendant.
    ServeBlock {
        recipient: u8,
        block_index: u8,
        descendant_count: u8,
    },
    Submit {
        recipient: u8,
        sample_index: u8,
        mutation: Mutation,
    },
    EndEpoch,
    /// Announces an auction, and runs until just before its close.
    ApproachCutoff,
    /// Sends any cutoff message about that close to every honest validator.
    SendCutoffMessage(Vec<u8>),
    /// Sends any stream message. With `is_signed`, its chunk becomes one of the Byzantine validator.
    SendStreamMessage {
        recipient: u8,
        is_signed: bool,
        bytes: Vec<u8>,
    },
    SetConnected {
        index: u8,
        is_connected: bool,
    },
}

pub(crate) fn check_steps(input: &[u8]) {
    let (mut input, mut cluster) = (Unstructured::new(input), Cluster::start());
    let transactions = create_transactions();
    // The last one is an update that the honest validators have approved.
    let transactions = &transactions[..transactions.len() - 1];
    for _ in 0..MAX_STEP_COUNT {
        if !input.is_empty() {
            cluster.apply_step(Step::arbitrary(&mut input).unwrap(), transactions);
        }
    }
    cluster.run_for(500);
    cluster.set_connected(BYZANTINE, false);
    (0..BYZANTINE).for_each(|index| cluster.set_connected(index, true));
    cluster.run_until_honest_commit();
}

impl Cluster {
    /// Submits a `Rejoin` of the Byzantine validator.
    pub fn request_epoch_end(&mut self) {
        let sender = CHAIN.genesis.validators[BYZANTINE].public_key;
        let (nonce, incarnation) = (self.get_chain().len() as u8, Nonce::ZERO);
        let transaction = sign_operation(sender, nonce, Operation::Rejoin { incarnation });
        self.submit_transaction(BYZANTINE, transaction);
    }

    fn approach_cutoff(&mut self) {
        const NOTICE_MS: u64 = MIN_CUTOFF_NOTICE_MS + 1000;
        if self.cutoff_close_ms.is_none() {
            let (open_ms, sender) = (self.get_time_ms(), CHAIN.genesis.accounts[0].public_key);
            let cutoff_ms = open_ms.add_ms(NOTICE_MS);
            let announcement = Operation::AnnounceAuction { open_ms, cutoff_ms };
            self.submit_transaction(1, sign_operation(sender, 1, announcement));
            self.cutoff_close_ms = Some(cutoff_ms.subtract_ms(CUTOFF_GUARD_MS));
            self.run_for(NOTICE_MS - 4 * CUTOFF_GUARD_MS);
        }
    }

    /// Sends the committed block at `block_index` with the proof of the one at `proven_index`.
    pub fn serve_block(&mut self, recipient: usize, block_index: usize, proven_index: usize) {
        let chain = &self.get_chain()[block_index..=proven_index];
        let (record, proof) = (&chain[0].record, &chain[chain.len() - 1].record.proof);
        let headers = chain[1..].iter().map(|block| &block.record.header);
        let descendants = headers.chain(&proof.descendants).cloned().collect();
        let block = StoredBlock {
            header: record.header.clone(),
            time_votes: record.time_votes.clone(),
            proof: Some(CommitProof { descendants, votes: proof.votes.clone() }),
        };
        self.inject_message(recipient, PeerMessage::Consensus(Message::Block(Box::new(block))));
    }

    fn apply_step(&mut self, step: Step, transactions: &[Transaction]) {
        match step {
            Step::Run { duration_ms } => self.run_for(2 * u64::from(duration_ms)),
            Step::Replay { kind, age, recipient_mask, mutation } => {
                let mut messages = self.observed_messages.iter().rev();
                let has_kind = |message: &&PeerMessage| get_kind(message) == kind % KIND_COUNT;
                let message = messages.by_ref().filter(has_kind).take(usize::from(age) + 1).last();
                let Some(message) = message.and_then(|message| mutation.apply_to_message(message))
                else {
                    return;
                };
                for recipient in (0..BYZANTINE).filter(|index| recipient_mask >> index & 1 == 1) {
                    self.inject_message(recipient, message.clone());
                }
            }
            Step::Tamper { kind, mutation } => self.tampering = Some((kind % KIND_COUNT, mutation)),
            Step::ServeBlock { recipient, block_index, descendant_count } => {
                let chain_length = self.get_chain().len();
                let block_index = usize::from(block_index) % chain_length;
                let proven_index =
                    (block_index + usize::from(descendant_count)).min(chain_length - 1);
                self.serve_block(usize::from(recipient) % BYZANTINE, block_index, proven_index);
            }
            Step::Submit { recipient, sample_index, mutation } => {
                let sample = &transactions[usize::from(sample_index) % transactions.len()];
                let recipient = usize::from(recipient) % (BYZANTINE + 1);
                if let Ok(transaction) =
                    decode::<Transaction>(&mutation.apply_to_bytes(encode(sample)))
                    && transaction
                        .verify(&self.get_validator(recipient).get_identity().context)
                        .is_ok()
                {
                    self.submit_transaction(recipient, transaction);
                }
            }
            Step::ApproachCutoff => self.approach_cutoff(),
            Step::SendCutoffMessage(bytes) => {
                let Some((close_ms, content)) = self.cutoff_close_ms.zip(decode(&bytes).ok())
                else {
                    return;
                };
                let message = PeerMessage::Consensus(Message::Cutoff { close_ms, content });
                (0..BYZANTINE)
                    .for_each(|recipient| self.inject_message(recipient, message.clone()));
            }
            Step::SendStreamMessage { recipient, is_signed, bytes } => {
                let Ok(mut message) = StreamMessage::deserialize(&mut &bytes[..]) else { return };
                if let StreamMessage::Chunk { chunk, .. } | StreamMessage::ForwardedChunk(chunk) =
                    &mut message
                    && is_signed
                {
                    let (chunk, identity) =
                        (Arc::make_mut(chunk), self.get_validator(BYZANTINE).get_identity());
                    chunk.id.owner = identity.index;
                    chunk.end.iter_mut().for_each(|end| end.signed_id.id.owner = identity.index);
                    chunk.sign_content(&identity.context, identity.signer.as_ref());
                }
                let message = PeerMessage::Consensus(Message::Stream(message));
                self.inject_message(usize::from(recipient) % BYZANTINE, message);
            }
            Step::EndEpoch => self.request_epoch_end(),
            Step::SetConnected { index, is_connected } => {
                self.set_connected(usize::from(index) % (BYZANTINE + 1), is_connected)
            }
        }
    }
}

/// Returns the last message of each kind in a run with a transaction, a cutoff and a catch-up.
pub(crate) fn list_sample_messages() -> Vec<PeerMessage> {
    let mut cluster = Cluster::start();
    cluster.set_connected(0, false);
    cluster.submit_transaction(1, create_transactions().remove(0));
    cluster.approach_cutoff();
    cluster.run_for(500);
    cluster.set_connected(0, true);
    cluster.run_until_honest_commit();
    let has_certificate = |sent: &&PeerMessage| {
        matches!(sent, PeerMessage::Consensus(Message::Proposal { proposal, .. })
            if !proposal.time_votes.cutoff_certificates.is_empty())
    };
    let messages = || cluster.observed_messages.iter().rev();
    (0..KIND_COUNT)
        .filter_map(|kind| messages().find(|sent| get_kind(sent) == kind))
        .chain([messages().find(has_certificate).expect("the cutoff has a block")])
        .cloned()
        .collect()
}

pub(crate) fn create_calibrations() -> Vec<Vec<u8>> {
    let mut cluster = Cluster::start();
    cluster.run_for(30_000);
    vec![encode(&cluster.last_calibration.expect("a calibration is stored within 30 s"))]
}

/// A validator with any calibration must run, and must not stop the others.
pub(crate) fn check_calibration(input: &[u8]) {
    if let Some(calibration) = decode_canonical(input) {
        Cluster::start_with_calibration(Some(calibration)).run_for(1500);
    }
}
