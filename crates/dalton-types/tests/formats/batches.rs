//! Checks of transactions, batches and stored blocks.

use std::sync::Arc;

use dalton_types::testing::GENESIS_TIME_MS;
use dalton_types::*;

use crate::samples::*;

#[test]
fn changing_any_byte_of_a_transaction_or_batch_is_rejected() {
    let chain = create_chain();
    let change_each_byte = |bytes: Vec<u8>| {
        (0..bytes.len()).map(move |index| {
            let mut changed = bytes.clone();
            changed[index] ^= 1;
            changed
        })
    };
    for transaction in create_transactions(&chain) {
        assert_eq!(transaction.verify(&chain.context), Ok(()));
        let changed = change_each_byte(encode(&transaction));
        let mut decoded = changed.filter_map(|bytes| decode::<Transaction>(&bytes).ok());
        assert!(decoded.all(|changed| changed.verify(&chain.context).is_err()));
    }
    let batch = &create_block(&chain).batches[0];
    assert!(batch.matches_id());
    let mut decoded =
        change_each_byte(encode(batch)).filter_map(|bytes| decode::<Batch>(&bytes).ok());
    assert!(decoded.all(|changed| changed.id != batch.id || !changed.matches_id()));
}

#[test]
fn format_check_names_the_cause() {
    let chain = create_chain();
    let chain_id = chain.context.chain_id;
    let check = |body| Transaction::from_parts(body, Signature::ZERO).check_format(chain_id);
    let create_transfer = |size_bytes| {
        let (recipient, memo) = (PublicKey::ZERO, vec![0; size_bytes]);
        create_body(&chain, Operation::Transfer { recipient, amount_cents: 1, memo })
    };
    let create_bid = |size_bytes| {
        let (auction_id, payload) = (AuctionId::ZERO, vec![0; size_bytes]);
        create_body(&chain, Operation::Bid { auction_id, bid_id: 0, version: 0, payload })
    };
    assert_eq!(check(create_transfer(MAX_MEMO_BYTES)), Ok(()));
    assert_eq!(check(create_bid(MAX_BID_PAYLOAD_BYTES)), Ok(()));
    for (body, expected) in [
        (create_transfer(MAX_MEMO_BYTES + 1), "memo has 4097 bytes; the limit is 4096"),
        (create_bid(MAX_BID_PAYLOAD_BYTES + 1), "payload has 8193 bytes; the limit is 8192"),
        (create_transfer(MAX_TRANSACTION_BYTES), "has 16582 bytes; the limit is 16384"),
        (TransactionBody { version: 4, ..create_bid(0) }, "has version 4"),
        (TransactionBody { chain_id: ChainId::ZERO, ..create_bid(0) }, "another chain"),
    ] {
        let message = check(body).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn bad_batch_does_not_invalidate_the_batches_checked_with_it() {
    let chain = create_chain();
    let valid = create_transactions(&chain);
    let seal_with = |extra: &[Transaction]| {
        chain.create_batch(0, GENESIS_TIME_MS, &[&valid[..2], extra, &valid[2..]].concat())
    };
    let body = valid[0].get_body().clone();
    let wrongly_signed = Transaction::sign(&chain.account_keys[1], body.clone());
    let other_chain = TransactionBody { chain_id: ChainId::ZERO, ..body };
    let good = seal_with(&[]);
    for bad in [
        seal_with(&[wrongly_signed]),
        seal_with(&[Transaction::sign(&chain.account_keys[0], other_chain)]),
        Arc::new(Batch {
            payload: good.payload.slice(..good.payload.len() - 1),
            ..(*good).clone()
        }),
    ] {
        for bad_index in 0..3 {
            let mut batches = vec![Arc::clone(&good); 3];
            batches[bad_index] = Arc::clone(&bad);
            let decoded = batches.iter().map(|batch| batch.decode(chain.context.chain_id));
            let checked = check_batches(&chain.context, decoded.collect());
            assert_eq!(checked.len(), 3);
            for (index, batch) in checked.iter().enumerate() {
                assert_eq!(batch.id, batches[index].id);
                assert_eq!(
                    batch.transactions.as_deref(),
                    (index != bad_index).then_some(&valid[..])
                );
            }
        }
    }
}

#[test]
fn stored_block_is_assembled_only_from_its_own_parts() {
    let chain = create_chain();
    let block = create_block(&chain);
    type Change = fn(&mut BlockRecord, &mut Vec<Arc<Batch>>);
    let assemble = |change: Change| {
        let (mut record, mut batches) = (block.record.clone(), block.batches.clone());
        change(&mut record, &mut batches);
        CommittedBlock::assemble(chain.context.chain_id, record, batches)
    };
    assert_eq!(assemble(|_, _| {}).unwrap().body.entries, block.body.entries);
    let changes: [Change; 9] = [
        |record, _| record.results[1] = Some(TransactionResult::BidLate),
        |record, _| record.results[1] = None,
        |record, _| record.results.push(None),
        |record, _| record.batches[0].is_valid = false,
        |record, _| record.batches[0].id.flush_ms = Timestamp(0),
        |record, _| record.batches.push(record.batches[0]),
        |record, _| record.time_votes = Arc::default(),
        |_, batches| batches.clear(),
        |_, batches| batches.push(Arc::clone(&batches[0])),
    ];
    let accepted: Vec<_> = (0..changes.len()).filter(|&i| assemble(changes[i]).is_some()).collect();
    assert_eq!(accepted, [0_usize; 0]);
}
