//! Sealed ladders, and the published vectors of sealing.

use std::collections::BTreeMap;

use dalton_sealing::testing::TestSealingKey;
use dalton_sealing::*;
use dalton_types::testing::derive_key;
use dalton_types::*;

const CHAIN: ChainId = ChainId([1; 32]);
const AUCTION: AuctionId = AuctionId([2; 32]);

fn create_sealer(bidder: usize) -> BidSealer {
    BidSealer::new(&derive_key("account", bidder), CHAIN, AUCTION, &TestSealingKey::new(0).key)
        .unwrap()
}

fn create_steps(step_count: usize) -> Vec<BidContent> {
    let create_step = |index: i32| BidContent {
        amount_cents: 500 * (index as u64 + 1),
        rate_ppm: (index != 1).then_some(50 * (index - 1)),
    };
    (0..).take(step_count).map(create_step).collect()
}

#[test]
fn ladder_is_padded_and_opens_with_the_opening_key_or_for_its_own_sealer() {
    let (sealer, bidder) = (create_sealer(0), derive_key("account", 0).get_public_key());
    let opening_key = TestSealingKey::new(0).create_opening_key(CHAIN, AUCTION);
    for (step_count, size) in [(1, 16), (16, 16), (17, 32), (33, 64), (65, 100), (100, 100)] {
        let steps = create_steps(step_count);
        let ladder = sealer.seal_ladder(3, &steps).unwrap();
        let bid = SealedBid::from(&ladder);
        assert_eq!((bid.get_size(), bid.payload.len()), (size, 156 + 13 * size));
        let plaintext = open_bids(&opening_key, CHAIN, AUCTION, &bidder, &[bid]).remove(0).unwrap();
        assert_eq!(bid.decode_steps(&plaintext).as_ref(), Some(&steps));
        assert_eq!(create_sealer(0).open_steps(bid), Some(steps));
        assert_eq!(create_sealer(1).open_steps(bid), None);
    }
    assert!(sealer.seal_ladder(3, &[]).unwrap().payload.is_empty());
    assert!(matches!(
        sealer.seal_ladder(3, &create_steps(101)),
        Err(SealingError::TooManySteps(101))
    ));
}

#[test]
fn ladder_is_bound_to_its_chain_auction_bidder_and_version() {
    let ladder = create_sealer(0).seal_ladder(3, &create_steps(2)).unwrap();
    let bid = SealedBid::from(&ladder);
    let opening_key = TestSealingKey::new(0).create_opening_key(CHAIN, AUCTION);
    let bid_keys = unlock_bid_keys(&opening_key, [[bid]]);
    let can_open = |chain_id, auction_id, bidder, bid| {
        let bidder = derive_key("account", bidder).get_public_key();
        decrypt_bids(&bid_keys, chain_id, auction_id, &bidder, &[bid])[0].is_some()
    };
    assert!(can_open(CHAIN, AUCTION, 0, bid));
    assert!(!can_open(ChainId::ZERO, AUCTION, 0, bid));
    assert!(!can_open(CHAIN, AuctionId::ZERO, 0, bid));
    assert!(!can_open(CHAIN, AUCTION, 1, bid));
    assert!(!can_open(CHAIN, AUCTION, 0, SealedBid { version: 4, ..bid }));
    assert!(!can_open(CHAIN, AUCTION, 0, SealedBid { bid_id: Some(0), ..bid }));
}

/// A failure here means that a format changed, which needs a new rules version.
#[test]
fn sealing_matches_the_vectors() {
    let (key, sealing_key, steps) =
        (derive_key("account", 0), TestSealingKey::new(0), create_steps(3));
    let (sealer, opening_key) = (create_sealer(0), sealing_key.create_opening_key(CHAIN, AUCTION));
    let ladder = sealer.seal_ladder_with_nonce(3, &steps, [4; 24]).unwrap();
    let empty = Ladder { auction_id: AuctionId([5; 32]), version: 1, payload: Vec::new() };
    let ladders = vec![ladder.clone(), empty];
    let operation = Operation::ReplaceLadders { salt_seed: Digest([6; 32]), ladders };
    let expiry_ms = Timestamp(1_800_000_000_000);
    let body = TransactionBody::new(&key, CHAIN, Nonce([7; 16]), expiry_ms, operation.clone());
    let transaction = Transaction::sign(&key, body);
    let entry = transaction.create_event_entry(AUCTION, TransactionResult::BidInTime);
    let vectors = [
        ("chain_id", encode(&CHAIN)),
        ("auction_id", encode(&AUCTION)),
        ("bidder", encode(&key.get_public_key())),
        ("sealing_key", encode(&sealing_key.key)),
        ("opening_key", encode(&opening_key)),
        ("bid_key", encode(&unlock_bid_keys(&opening_key, [[(&ladder).into()]])[0].unwrap())),
        ("bid_plaintext", steps[0].to_plaintext().into()),
        ("bid_payload", sealer.seal_bid_with_nonce(1, 2, &steps[0].to_plaintext(), [3; 24])),
        ("ladder_plaintext", encode_ladder_steps(&steps).unwrap()),
        ("ladder_payload", ladder.payload),
        ("replace_ladders", encode(&transaction)),
        ("ladder_root", encode(&operation.compute_ladder_root().unwrap())),
        ("transaction_id", encode(&transaction.get_id())),
        ("ladder_excerpt", encode(&transaction.extract_ladders(|id| id == AUCTION).unwrap())),
        ("event_id", encode(&entry.id)),
    ];
    let vectors = BTreeMap::from(vectors.map(|(name, bytes)| (name, hex::encode(bytes))));
    assert_eq!(vectors, serde_json::from_str(include_str!("../vectors.json")).unwrap());
}
