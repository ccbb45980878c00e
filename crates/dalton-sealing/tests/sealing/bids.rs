use dalton_sealing::testing::TestSealingKey;
use dalton_sealing::*;
use dalton_types::testing::derive_key;
use dalton_types::{AuctionId, ChainId, OpeningKey, SealingKey, Signer};

const CHAIN: ChainId = ChainId([1; 32]);
const AUCTION: AuctionId = AuctionId([2; 32]);
const OTHER_AUCTION: AuctionId = AuctionId([3; 32]);
const PLAINTEXT: BidPlaintext = [7; BID_PLAINTEXT_BYTES];

fn seal_bid(bidder: usize, bid_id: u32) -> Vec<u8> {
    let key = TestSealingKey::new(0).key;
    let sealer = BidSealer::new(&derive_key("bidder", bidder), CHAIN, AUCTION, &key).unwrap();
    sealer.seal_bid(bid_id, 1, &PLAINTEXT)
}

fn list_bids(payloads: &[Vec<u8>]) -> Vec<SealedBid<'_>> {
    (0..)
        .zip(payloads)
        .map(|(bid_id, payload)| SealedBid { bid_id: Some(bid_id), version: 1, payload })
        .collect()
}

fn open_as(bidder: usize, auction_id: AuctionId, bids: &[SealedBid]) -> Vec<Option<BidPlaintext>> {
    let opening_key = TestSealingKey::new(0).create_opening_key(CHAIN, auction_id);
    let bidder = derive_key("bidder", bidder).get_public_key();
    let plaintexts = open_bids(&opening_key, CHAIN, AUCTION, &bidder, bids);
    plaintexts.into_iter().map(|it| Some(it?.try_into().unwrap())).collect()
}

#[test]
fn bids_from_separate_commands_share_one_pairing_and_no_nonce() {
    let payloads = [seal_bid(0, 0), seal_bid(0, 1), seal_bid(0, 2)];
    assert!(payloads.iter().all(|payload| payload.len() == SEALED_BID_BYTES));
    assert_eq!(count_pairings(&list_bids(&payloads)), 1);
    assert_eq!(open_as(0, AUCTION, &list_bids(&payloads)), [Some(PLAINTEXT); 3]);
    assert_ne!(seal_bid(0, 0), payloads[0]);
}

#[test]
fn payload_is_bound_to_its_auction_bidder_bid_and_version() {
    let payload = &seal_bid(0, 0);
    let bid = SealedBid { bid_id: Some(0), version: 1, payload };
    assert_eq!(open_as(1, AUCTION, &[bid]), [None]);
    assert_eq!(open_as(0, OTHER_AUCTION, &[bid]), [None]);
    let copies = [SealedBid { bid_id: Some(1), ..bid }, SealedBid { version: 2, ..bid }, bid];
    assert_eq!(open_as(0, AUCTION, &copies), [None, None, Some(PLAINTEXT)]);
}

#[test]
fn changed_or_resized_payload_is_malformed_and_spares_the_other_bids() {
    let (original, other) = (seal_bid(0, 0), seal_bid(0, 1));
    let flip_bit = |index: usize| {
        let mut payload = original.clone();
        payload[index] ^= 1;
        payload
    };
    let resized = [Vec::new(), original[1..].to_vec(), [&original[..], &[0]].concat()];
    for payload in (0..SEALED_BID_BYTES).map(flip_bit).chain(resized) {
        let payloads = [payload, other.clone()];
        assert_eq!(open_as(0, AUCTION, &list_bids(&payloads)), [None, Some(PLAINTEXT)]);
    }
}

#[test]
fn bids_beyond_the_limit_of_timelocked_keys_are_malformed() {
    let mut payloads: Vec<_> = (1..=50).map(|other_bidder| seal_bid(other_bidder, 0)).collect();
    payloads.push(seal_bid(0, 50));
    assert_eq!(count_pairings(&list_bids(&payloads)), MAX_TIMELOCKED_KEYS_PER_BIDDER);
    assert_eq!(open_as(0, AUCTION, &list_bids(&payloads)), [None; 51]);
}

#[test]
fn only_the_auctions_own_opening_key_verifies() {
    let (key, other_key) = (TestSealingKey::new(0), TestSealingKey::new(1));
    let is_valid = |opening_key| verify_opening_key(&key.key, CHAIN, AUCTION, &opening_key);
    assert!(is_valid(key.create_opening_key(CHAIN, AUCTION)));
    assert!(!is_valid(key.create_opening_key(CHAIN, OTHER_AUCTION)));
    assert!(!is_valid(key.create_opening_key(ChainId::ZERO, AUCTION)));
    assert!(!is_valid(other_key.create_opening_key(CHAIN, AUCTION)));
    assert!(!is_valid(OpeningKey::ZERO));
    assert!(BidSealer::new(&derive_key("bidder", 0), CHAIN, AUCTION, &SealingKey::ZERO).is_err());
}
