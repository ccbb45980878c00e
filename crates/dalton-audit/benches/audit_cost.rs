//! Measures the size of an audit file, and the time to decode and verify it on one thread.

#[path = "../tests/audit/chain.rs"]
#[expect(dead_code, reason = "the tests use more of the module")]
mod chain;

use std::time::Instant;

use dalton_audit::AuditFile;

const VALIDATOR_COUNT: usize = 64;
const BIDDERS_PER_BLOCK: usize = 10;
const RUN_COUNT: usize = 3;

fn main() {
    for bidder_count in [800, 8000] {
        let notice_ms = 150 * (bidder_count / BIDDERS_PER_BLOCK) as u64 + 3000;
        let lot_count = 10 * bidder_count as u64;
        let mut chain =
            chain::AuctionChain::new(VALIDATOR_COUNT, bidder_count, lot_count, notice_ms);
        for bidder in 1..=bidder_count {
            let get_rate =
                |bid_id| 40_000 + 50 * ((bidder * 7 + bid_id as usize * 13) % 100) as i32;
            chain.add_bids(bidder, &[0, 1, 2, 3].map(|bid_id| (bid_id, 1, 5, get_rate(bid_id))));
            if bidder % BIDDERS_PER_BLOCK == 0 {
                chain.commit_block();
            }
        }
        chain.pass_cutoff();
        chain.add_opening_key();
        let bytes = chain.export_audit_file().to_bytes();
        for _ in 0..RUN_COUNT {
            let started_at = Instant::now();
            let file = AuditFile::from_bytes(&bytes).unwrap();
            let audit = file.verify(chain.chain.context.clone()).unwrap();
            assert_eq!(
                audit.auction.get_result().unwrap().valid_bid_count as usize,
                4 * bidder_count
            );
            let (block_count, size_bytes, elapsed) =
                (audit.block_count, bytes.len(), started_at.elapsed());
            println!(
                "{bidder_count} bidders, {block_count} blocks, {size_bytes} bytes: {elapsed:.2?}"
            );
        }
    }
}
