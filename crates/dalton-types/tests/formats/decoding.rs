//! Decoders on arbitrary input, and JSON round trips.

use std::fmt::Debug;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::*;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::samples::*;

/// Decodes arbitrary bytes, and `sample` with some bytes replaced. Whatever decodes must encode to
/// the same bytes, and `inspect` must not panic on it.
fn check_decoder<T: BorshSerialize + BorshDeserialize, R>(sample: &T, inspect: impl Fn(T) -> R) {
    let bytes = encode(sample);
    let replacement = prop_oneof![Just(0), Just(1), Just(0xff), any::<u8>()];
    proptest!(|(arbitrary in vec(any::<u8>(), 0..400), edits in vec((any::<Index>(), replacement), 0..4))| {
        let mut edited = bytes.clone();
        edits.iter().for_each(|(index, byte)| *index.get_mut(&mut edited) = *byte);
        prop_assert!(!edits.is_empty() || decode::<T>(&edited).is_ok());
        for input in [arbitrary, edited] {
            if let Ok(value) = decode::<T>(&input) {
                prop_assert_eq!(encode(&value), input);
                inspect(value);
            }
        }
    });
}

#[test]
fn decoding_is_canonical_and_verification_never_panics() {
    let chain = create_chain();
    let (context, block) = (&chain.context, create_block(&chain));
    for transaction in create_transactions(&chain) {
        check_decoder(&transaction, |transaction| transaction.verify(context));
    }
    let certificate = create_certificate(&chain, 1, Phase::Commit, &[0, 1, 2]);
    check_decoder(&certificate, |certificate| certificate.verify(context));
    let vote = certificate.block.proof.votes.iter_votes().next().unwrap();
    check_decoder(&vote, |vote| vote.is_authentic(context));
    check_decoder(&block.batches[0], |batch| {
        (batch.matches_id(), check_batches(context, vec![batch.decode(context.chain_id)]))
    });
    check_decoder(&block.record.time_votes, |votes| {
        (votes.verify(context), votes.find_time_ms(context))
    });
    check_decoder(&block.record, |record| {
        CommittedBlock::assemble(context.chain_id, record, block.batches.clone())
    });
    check_decoder(&chain.genesis, |genesis| genesis.create_context());
}

fn check_json_round_trip<T: Serialize + DeserializeOwned + PartialEq + Debug>(value: &T) {
    let mut json = serde_json::to_value(value).unwrap();
    assert_eq!(&serde_json::from_str::<T>(&json.to_string()).unwrap(), value);
    json["unknown_field"] = 1.into();
    assert!(serde_json::from_value::<T>(json).is_err(), "{value:?}");
}

#[test]
fn json_round_trips_and_rejects_unknown_fields() {
    let chain = create_chain();
    check_json_round_trip(&chain.genesis);
    check_json_round_trip(&create_certificate(&chain, 2, Phase::Commit, &[0, 1, 3]));
    check_json_round_trip(&Account { balance_cents: u64::MAX, roles: Roles::default() });
    for transaction in create_transactions(&chain) {
        check_json_round_trip(&transaction);
        check_json_round_trip(&transaction.get_body().operation);
    }
}

#[test]
fn hexadecimal_accepts_either_case_and_names_the_expected_length() {
    assert_eq!(format!(" {}\n", "aB".repeat(32)).parse(), Ok(Digest([0xab; 32])));
    for text in [String::new(), "ab".repeat(31), "é".repeat(32), "zz".repeat(32)] {
        let message = text.parse::<PublicKey>().unwrap_err().to_string();
        assert!(message.starts_with("PublicKey must be 64 hexadecimal digits"), "{message}");
    }
}

#[test]
fn only_a_transfer_is_recognized_as_one_before_decoding() {
    let chain = create_chain();
    let bid =
        Operation::Bid { auction_id: AuctionId::ZERO, bid_id: 0, version: 0, payload: Vec::new() };
    for (transaction, expected) in [
        (chain.sign_transfer(0, Timestamp(u64::MAX)), true),
        (chain.sign_operation(0, Timestamp(0), bid), false),
    ] {
        assert_eq!(is_encoded_transfer(&encode(&transaction)), expected);
    }
    assert!(!is_encoded_transfer(&[]));
}
