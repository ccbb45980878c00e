//! The bytes from a peer: frames, messages, and the checks that need no validator.

use dalton_consensus::Message;
use dalton_transport::testing::{decode_stream, encode_stream};
use dalton_types::{Batch, Priority, check_batches, encode};
use dalton_validator::{CompactMessage, PeerMessage};

use crate::cluster::list_sample_messages;
use crate::decode_canonical;
use crate::samples::CHAIN;

pub fn create_streams() -> Vec<Vec<u8>> {
    let create_stream =
        |message: &PeerMessage| encode_stream(Priority::Bulk, vec![encode(message).into(); 2]);
    let mut samples = list_sample_messages();
    for sample in samples.clone() {
        if let PeerMessage::Consensus(
            message @ (Message::TimeVotes(_) | Message::Proposal { .. }),
        ) = sample
        {
            let compact =
                [false, true].map(|is_referenced| CompactMessage::new(&message, |_| is_referenced));
            samples.extend(compact.into_iter().flatten().map(|it| PeerMessage::Compact(it.into())));
        }
    }
    samples.iter().map(create_stream).collect()
}

pub fn check_stream(input: &[u8]) {
    let payloads = decode_stream(input, usize::MAX);
    assert_eq!(payloads, decode_stream(input, 7));
    for message in payloads.iter().filter_map(|payload| decode_canonical(payload)) {
        match message {
            PeerMessage::Consensus(message) => verify_message(message),
            PeerMessage::Compact(compact) => {
                let find_id = |(owner, flush_ms)| Some(Batch::new(owner, flush_ms, &[]).id);
                compact.expand_message(find_id).into_iter().for_each(verify_message);
            }
            _ => {}
        }
    }
}

fn verify_message(message: Message) {
    let context = &CHAIN.context;
    match message {
        Message::Batch { batch, .. } => {
            drop(check_batches(context, vec![batch.decode(context.chain_id)]))
        }
        Message::TimeVotes(votes) if votes.check_structure(context).is_ok() => {
            let unpacked: Vec<_> = votes.votes.iter().map(|vote| votes.unpack_vote(vote)).collect();
            assert_eq!(dalton_types::TimeVoteSet::pack(&unpacked), *votes);
        }
        Message::Proposal { proposal, .. } if proposal.time_votes.verify(context).is_ok() => {
            proposal.time_votes.find_cutoff_close(context);
            dalton_consensus::block_rule::Derivation::from_block_votes(
                context,
                &proposal.time_votes,
            );
        }
        Message::Certificate(certificate) => _ = certificate.verify(context),
        Message::StartView(start_view) => _ = start_view.is_justified(context),
        Message::Block(block) => _ = block.proof.map(|proof| proof.verify(context, &block.header)),
        _ => {}
    }
}
