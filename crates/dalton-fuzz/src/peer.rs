//! The bytes from a peer: preamble, frames, messages, and the checks that need no validator.

use dalton_consensus::Message;
use dalton_network::Priority;
use dalton_network::testing::{decode_stream, encode_stream};
use dalton_types::{
    ClockReading, MonotonicTime, SourceTime, ValidatorIndex, check_batches, encode,
};
use dalton_validator::{DictionaryCodec, Event, PeerMessage};

use crate::cluster::list_sample_messages;
use crate::decode_canonical;
use crate::samples::CHAIN;

pub fn create_streams() -> Vec<Vec<u8>> {
    let create_stream = |message: &PeerMessage| {
        encode_stream(CHAIN.context.chain_id, Priority::Bulk, vec![encode(message).into(); 2])
    };
    list_sample_messages().iter().map(create_stream).collect()
}

pub fn check_stream(input: &[u8]) {
    let payloads = decode_stream(CHAIN.context.chain_id, input, usize::MAX);
    assert_eq!(payloads, decode_stream(CHAIN.context.chain_id, input, 7));
    let (mut codec, sender) = (DictionaryCodec::default(), ValidatorIndex(0));
    codec.decode_event(&mut Event::PeerConnected(sender));
    for message in payloads.iter().filter_map(|payload| decode_canonical(payload)) {
        let received_at = ClockReading::without_error_bound(MonotonicTime(0), SourceTime(0));
        let mut event = Event::Message { sender, message, received_at };
        codec.decode_event(&mut event);
        if let Event::Message { message: PeerMessage::Consensus(message), .. } = event {
            verify_message(message);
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
