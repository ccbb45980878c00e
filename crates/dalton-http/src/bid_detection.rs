//! Detects bids, withdrawals and ladders in a JSON body as it arrives, without parsing it.

use std::io::BufRead;

/// The hexadecimal digits of a transaction, up to and including the tag of its operation.
const PREFIX_LENGTH: usize = 180;
const BID_TAGS: [&[u8]; 4] = [b"03", b"0a", b"0A", b"22"];

/// Returns whether a string in `body` starts like one of those. Skips what an earlier call
/// with the first `scanned_bytes` of `body` has covered.
pub fn contains_bid(body: &[u8], scanned_bytes: usize) -> bool {
    let mut remaining = &body[scanned_bytes.saturating_sub(PREFIX_LENGTH)..];
    // An escape sequence can shift the tag.
    if remaining.contains(&b'\\') {
        return true;
    }
    loop {
        remaining.skip_until(b'"').expect("reading a slice does not fail");
        let Some(prefix) = remaining.get(..PREFIX_LENGTH) else { return false };
        let has_bid_tag = BID_TAGS.iter().any(|tag| prefix.ends_with(tag));
        if has_bid_tag && prefix.iter().all(u8::is_ascii_hexdigit) {
            return true;
        }
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::testing::TestChain;
    use dalton_types::{AuctionId, Operation, Timestamp, encode};

    use super::*;

    #[test]
    fn bids_and_withdrawals_are_detected_across_any_chunk_boundary() {
        let (chain, auction_id) = (TestChain::new(&[1], 2), AuctionId::ZERO);
        let transfer = chain.sign_transfer(1, Timestamp(1));
        for operation in [
            transfer.get_body().operation.clone(),
            Operation::Bid { auction_id, bid_id: 0, version: 0, payload: vec![0] },
            Operation::WithdrawBid { auction_id, bid_id: 0, version: 0 },
            Operation::from_ladders(Vec::new()),
        ] {
            let expected = operation.is_bid();
            let last = chain.sign_operation(1, Timestamp(1), operation);
            let encodings = [&transfer, &last].map(|transaction| hex::encode(encode(transaction)));
            let json = serde_json::json!({ "transactions": encodings }).to_string();
            for body in [json.to_uppercase(), json].map(String::into_bytes) {
                for index in 0..=body.len() {
                    let has_bid = contains_bid(&body[..index], 0) || contains_bid(&body, index);
                    assert_eq!(has_bid, expected, "boundary at index {index}");
                }
            }
        }
    }
}
