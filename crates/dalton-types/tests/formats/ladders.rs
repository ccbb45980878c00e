//! The id, the signatures and the excerpts of `replace_ladders`.

use std::collections::BTreeSet;

use dalton_types::*;

use crate::samples::*;

fn create_ladder(index: u8) -> Ladder {
    let payload = vec![0xa0 + index; get_ladder_payload_bytes(16)];
    Ladder { auction_id: AuctionId([index; 32]), version: 1, payload }
}

fn sign_ladders(seed: u8, ladders: impl IntoIterator<Item = Ladder>) -> Transaction {
    let (chain, ladders) = (create_chain(), Vec::from_iter(ladders));
    let operation = Operation::ReplaceLadders { salt_seed: Digest([seed; 32]), ladders };
    Transaction::sign(&chain.account_keys[0], create_body(&chain, operation))
}

fn is_signed(transaction: &Transaction) -> bool {
    create_chain().context.scheme.verify_all(&Vec::from_iter(transaction.iter_signature_checks()))
}

fn extract_ladder(transaction: &Transaction, index: u8) -> Transaction {
    transaction.extract_ladders(|id| id == AuctionId([index; 32])).unwrap()
}

#[test]
fn excerpt_has_the_id_and_signatures_of_every_transaction_version_and_cannot_be_submitted() {
    let (chain, first) = (create_chain(), sign_ladders(9, (0..3).map(create_ladder)));
    let (key, body) = (&chain.account_keys[0], first.get_body().clone());
    let proposal =
        OperationProposal::new(body.chain_id, body.sender, body.expiry_ms, body.operation.clone());
    let approved = proposal.create_transaction(&[proposal.sign_approval(key)], Timestamp(0));
    for whole in [first, Transaction::sign_jointly(&[key], body), approved] {
        assert_eq!(whole.verify(&chain.context), Ok(()));
        let batch = Batch::new(ValidatorIndex(0), Timestamp(0), std::slice::from_ref(&whole));
        assert_eq!(batch.decode_transactions(chain.context.chain_id).unwrap()[0], whole);

        let pair = whole.extract_ladders(|id| id != AuctionId::ZERO).unwrap();
        let excerpt: Transaction = decode(&encode(&extract_ladder(&pair, 1))).unwrap();
        assert_eq!(excerpt, extract_ladder(&whole, 1));
        assert!(excerpt.get_body().operation.iter_ladders().eq([&create_ladder(1)]));
        for excerpt in [pair, excerpt] {
            assert!(excerpt.get_id() == whole.get_id() && is_signed(&excerpt));
            assert!(matches!(excerpt.verify(&chain.context), Err(Refusal::Malformed { .. })));
            let batch = Batch::new(ValidatorIndex(0), Timestamp(0), &[excerpt]);
            assert_eq!(batch.decode_transactions(chain.context.chain_id), None);
        }
    }
}

#[test]
fn every_changed_byte_of_ladders_or_of_an_excerpt_changes_the_id() {
    let whole = sign_ladders(9, (0..2).map(create_ladder));
    for transaction in [whole.extract_ladders(|_| true).unwrap(), extract_ladder(&whole, 1), whole]
    {
        let bytes = encode(transaction.get_body());
        for index in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[index] ^= 1;
            if let Ok(body) = decode::<TransactionBody>(&changed) {
                assert_ne!(
                    body.compute_hash(),
                    transaction.get_id().get_body_hash(),
                    "byte {index}"
                );
            }
        }
    }
}

#[test]
fn excerpt_shows_neither_the_number_nor_the_order_of_the_ladders() {
    let mut sizes = BTreeSet::new();
    for ladder_count in [1, 2, 16] {
        let mut indexes = BTreeSet::new();
        for seed in 0..=u8::MAX {
            let whole = sign_ladders(seed, (0..ladder_count).map(create_ladder));
            let excerpt = extract_ladder(&whole, ladder_count - 1);
            let Operation::LadderExcerpt { leaves } = &excerpt.get_body().operation else {
                panic!()
            };
            indexes.insert(leaves[0].index);
            sizes.insert(excerpt.get_size_bytes());
        }
        assert_eq!(indexes.len(), MAX_LADDERS_PER_TRANSACTION);
    }
    assert_eq!(sizes.len(), 1);
}

#[test]
fn each_auction_records_another_id_which_only_its_leaf_gives() {
    let whole = sign_ladders(9, (0..2).map(create_ladder));
    let get_entry = |transaction: &Transaction, index| {
        transaction.create_event_entry(AuctionId([index; 32]), TransactionResult::BidInTime)
    };
    let ids = BTreeSet::from([get_entry(&whole, 0).id, get_entry(&whole, 1).id, whole.get_id()]);
    assert_eq!(ids.len(), 3);
    assert_eq!(get_entry(&extract_ladder(&whole, 1), 1), get_entry(&whole, 1));
}

#[test]
fn malformed_or_oversized_ladders_are_refused_with_their_cause() {
    let resize =
        |index, size_bytes| Ladder { payload: vec![0; size_bytes], ..create_ladder(index) };
    let longest = |count| (0..count).map(|it| resize(it, get_ladder_payload_bytes(100))).collect();
    let check_ladders =
        |ladders: Vec<Ladder>| sign_ladders(9, ladders).verify(&create_chain().context);
    for (ladders, expected) in [
        (Vec::new(), "ladders has 0 entries"),
        ((0..17).map(create_ladder).collect(), "ladders has 17 entries"),
        (vec![create_ladder(1), resize(1, 0)], "has more than one ladder"),
        (vec![resize(0, 0), resize(1, 184)], "ladder 1 has 184 bytes"),
        (longest(11), "the limit is 16384"),
    ] {
        let message = check_ladders(ladders).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    assert_eq!(check_ladders(longest(10)), Ok(()));
    assert_eq!(
        check_ladders((0..16).map(|it| resize(it, get_ladder_payload_bytes(32))).collect()),
        Ok(())
    );
}

#[test]
fn ladders_void_their_batch_before_rules_version_6() {
    let transactions = [sign_ladders(9, [create_ladder(0)])];
    let batch = Batch::new(ValidatorIndex(0), Timestamp(0), &transactions);
    for (rules_version, expected) in [(RulesVersion::V5, false), (RulesVersion::V6, true)] {
        let batches =
            restrict_batches([batch.decode(create_chain().context.chain_id)], rules_version, None);
        assert_eq!(batches[0].transactions.is_some(), expected);
    }
}

#[test]
fn earliest_future_cutoff_is_the_one_that_ladders_race() {
    let transaction = sign_ladders(9, [3, 1, 0, 2].map(create_ladder));
    let find_cutoff = |id: &AuctionId| (id.0[0] > 0).then_some(Timestamp(id.0[0].into()));
    let cutoffs = [0, 1, 3].map(|after_ms| {
        transaction.get_body().operation.find_bid_cutoff(Timestamp(after_ms), find_cutoff)
    });
    assert_eq!(cutoffs, [Some(Timestamp(1)), Some(Timestamp(2)), None]);
}
