//! Verification of the client signatures in peers' batches.

mod cache;

use dalton_types::{
    CheckedBatch, SignatureScheme, Transaction, iter_transactions, void_invalid_batches,
};
use foldhash::HashMap;
use parking_lot::Mutex;

pub use self::cache::SignatureCache;

pub type SharedSignatureCache = Mutex<SignatureCache>;

/// Voids each of the decoded `batches` that holds an invalid signature.
pub fn verify_batches(
    scheme: &dyn SignatureScheme,
    bid_cache: &SharedSignatureCache,
    batches: Vec<CheckedBatch>,
) -> Vec<CheckedBatch> {
    void_invalid_batches(batches, |batches| verify_signatures(scheme, bid_cache, batches))
}

/// A bid is in the batches of three validators, and often twice in each. Only its first copy is
/// verified. Other transactions have one copy, so a lookup would only add to their cost.
fn verify_signatures(
    scheme: &dyn SignatureScheme,
    bid_cache: &SharedSignatureCache,
    batches: &[CheckedBatch],
) -> bool {
    let (bids, others): (Vec<_>, Vec<_>) =
        iter_transactions(batches).partition(|it| it.get_body().operation.is_bid());
    let mut new_bids: HashMap<_, _> =
        bids.into_iter().map(|bid| (bid.hash_with_signatures(), bid)).collect();
    new_bids.retain(|key, _| bid_cache.lock().find_validity(key) != Some(true));
    let transactions = others.into_iter().chain(new_bids.values().copied());
    let checks = Vec::from_iter(transactions.flat_map(Transaction::iter_signature_checks));
    let are_valid = scheme.verify_all(&checks);
    if are_valid {
        new_bids.into_keys().for_each(|key| bid_cache.lock().record_validity(key, true));
    }
    are_valid
}

#[cfg(test)]
pub mod tests {
    use dalton_types::testing::{GENESIS_TIME_MS, TestChain};
    use dalton_types::{AuctionId, Ed25519, Operation, Signature, SignatureCheck};

    use super::*;

    /// Records the size of each verification.
    #[derive(Default)]
    pub struct RecordingScheme(pub Mutex<Vec<usize>>);

    impl SignatureScheme for RecordingScheme {
        fn verify_all(&self, checks: &[SignatureCheck]) -> bool {
            self.0.lock().extend((!checks.is_empty()).then_some(checks.len()));
            Ed25519.verify_all(checks)
        }
    }

    #[test]
    fn a_copy_of_a_bid_is_verified_only_if_its_signature_differs() {
        let (chain, scheme, cache) =
            (TestChain::new(&[1], 1), RecordingScheme::default(), Mutex::default());
        let operation =
            Operation::Bid { auction_id: AuctionId::ZERO, bid_id: 0, version: 1, payload: vec![] };
        let bid = chain.sign_operation(0, GENESIS_TIME_MS, operation);
        let forgery = Transaction::from_parts(bid.get_body().clone(), Signature([1; 64]));
        let transfer = chain.sign_transfer(0, GENESIS_TIME_MS);
        for (transactions, expected) in [
            ([&forgery, &bid], (false, 2)),
            ([&bid, &bid], (true, 1)),
            ([&bid, &bid], (true, 0)),
            ([&bid, &transfer], (true, 1)),
            ([&bid, &forgery], (false, 1)),
        ] {
            let batch = chain.create_batch(0, GENESIS_TIME_MS, &transactions.map(Clone::clone));
            let is_valid =
                verify_signatures(&scheme, &cache, &[batch.decode(chain.context.chain_id)]);
            assert_eq!((is_valid, scheme.0.lock().drain(..).sum()), expected);
        }
    }
}
