//! Transactions that name their signers, and proposals.

use dalton_types::testing::TestChain;
use dalton_types::*;

use crate::samples::create_body;

const OPERATION: Operation =
    Operation::Transfer { recipient: PublicKey::ZERO, amount_cents: 1, memo: Vec::new() };

#[test]
fn signers_change_the_cache_key_but_not_the_id() {
    let chain = TestChain::new(&[1], 2);
    let [first, second]: [&dyn Signer; 2] = [&chain.account_keys[0], &chain.account_keys[1]];
    let body = create_body(&chain, OPERATION);
    let copies = [&[first][..], &[first, second], &[second, first]]
        .map(|signers| Transaction::sign_jointly(signers, body.clone()));
    for [left, right] in copies.array_windows() {
        assert_eq!(left.get_id(), right.get_id());
        assert_ne!(left.hash_with_signatures(), right.hash_with_signatures());
        assert_eq!(right.verify(&chain.context), Ok(()));
    }
    let mut signatures = Vec::from_iter(copies[1].iter_signatures());
    signatures[1].signature = signatures[0].signature;
    let forged =
        Transaction::new(copies[1].get_body().clone(), Authorization::Keys(signatures.into()));
    assert_eq!(forged.verify(&chain.context), Err(Refusal::InvalidSignature));
    let batch = Batch::new(ValidatorIndex(0), Timestamp(0), &[forged]);
    assert_eq!(decode_and_check_batches(&chain.context, &[batch.into()])[0].transactions, None);

    let confirmation = Operation::ConfirmArchive { store_id: StoreId::ZERO, height: Height(1) };
    for (signers, operation) in [
        (&[][..], OPERATION),
        (&[first, second, first], OPERATION),
        (&[second], Operation::Rejoin { incarnation: Nonce::ZERO }),
        (&[second], confirmation),
    ] {
        let transaction = Transaction::sign_jointly(signers, create_body(&chain, operation));
        assert!(matches!(transaction.verify(&chain.context), Err(Refusal::Malformed { .. })));
    }
}

#[test]
fn a_submitter_can_change_only_the_step_of_a_proposals_expiry() {
    let chain = TestChain::new(&[1], 1);
    let (owner, chain_id) = (&chain.account_keys[0], chain.context.chain_id);
    let proposal =
        OperationProposal::new(chain_id, owner.get_public_key(), Timestamp(900_007), OPERATION);
    let transaction =
        proposal.create_transaction(&[proposal.sign_approval(owner)], Timestamp(100_000));
    assert_eq!(transaction.get_body().expiry_ms, Timestamp(150_007));
    for (pointer, value, is_valid) in [
        ("/body/expiry_ms", 900_007.into(), true),
        ("/body/expiry_ms", 930_007.into(), false),
        ("/body/expiry_ms", 150_008.into(), false),
        ("/proposal_expiry_ms", 930_007.into(), false),
        ("/body/nonce", "00".repeat(16).into(), false),
        ("/body/sender", "11".repeat(32).into(), false),
        ("/body/operation/amount_cents", 2.into(), false),
    ] {
        let mut json = serde_json::json!(transaction);
        *json.pointer_mut(pointer).unwrap() = value;
        let changed: Transaction = serde_json::from_value(json).unwrap();
        assert_eq!(changed.verify(&chain.context).is_ok(), is_valid, "{pointer}");
    }

    let keyed = Transaction::sign_jointly(&[owner], create_body(&chain, OPERATION));
    for transaction in [transaction, keyed] {
        assert_eq!(decode(&encode(&transaction)), Ok(transaction.clone()));
        let transactions = [transaction, chain.sign_transfer(0, Timestamp(1))];
        let batch = Batch::new(ValidatorIndex(0), Timestamp(0), &transactions).decode(chain_id);
        assert_eq!(batch.transactions.as_deref(), Some(&transactions[..]));
        assert_eq!(restrict_batches([batch], RulesVersion::V3, None)[0].transactions, None);
    }
}
