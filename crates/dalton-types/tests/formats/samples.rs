//! Values that are the same in every run.

use std::sync::Arc;

use dalton_types::testing::{GENESIS_TIME_MS, TestChain};
use dalton_types::*;

/// Four validators of equal stake, and two accounts.
pub fn create_chain() -> TestChain {
    TestChain::with_genesis_change(&[1; 4], 2, |genesis| {
        // Fixed, so that the golden vectors do not depend on the defaults.
        genesis.parameters = Parameters {
            block_interval_ms: 150,
            batch_quota_bytes: 1 << 20,
            snapshot_interval_blocks: 1024,
            capacity: None,
            recovery_leaders: Vec::new(),
            operator_controls: None,
            release: None,
            extension: None,
        };
    })
}

pub fn create_body(chain: &TestChain, operation: Operation) -> TransactionBody {
    TransactionBody {
        version: TRANSACTION_VERSION,
        chain_id: chain.context.chain_id,
        sender: chain.account_keys[0].get_public_key(),
        nonce: Nonce([7; 16]),
        expiry_ms: GENESIS_TIME_MS.add_ms(DEFAULT_EXPIRY_MS),
        operation,
    }
}

/// Returns one transaction per operation that an account can send.
pub fn create_transactions(chain: &TestChain) -> [Transaction; 4] {
    let other = chain.account_keys[1].get_public_key();
    let roles = Roles { auctioneer: true, ..Roles::NONE };
    let (open_ms, cutoff_ms) = (GENESIS_TIME_MS, GENESIS_TIME_MS.add_ms(5000));
    [
        Operation::Transfer { recipient: other, amount_cents: 250, memo: b"rent".to_vec() },
        Operation::RegisterAccount { public_key: other, roles },
        Operation::AnnounceAuction { open_ms, cutoff_ms },
        Operation::Bid { auction_id: AuctionId([9; 32]), bid_id: 1, version: 2, payload: vec![3] },
    ]
    .map(|operation| Transaction::sign(&chain.account_keys[0], create_body(chain, operation)))
}

pub fn create_terms() -> AuctionTerms {
    AuctionTerms {
        clearing: ClearingTerms {
            offering_cents: 10_000,
            lot_cents: 100,
            rate_tick_ppm: 50,
            direction: Direction::HighestRateFirst,
            pricing: Pricing::Uniform,
            proration: Proration::NearestLot,
            reserve_rate_ppm: Some(-100),
            accepts_any_rate: false,
            award_cap_cents: None,
            noncompetitive_limit_cents: Some(500),
            noncompetitive_total_cents: None,
            max_bids_per_bidder: 4,
            open_ms: GENESIS_TIME_MS,
            cutoff_ms: GENESIS_TIME_MS.add_ms(5000),
        },
        maturity_ms: GENESIS_TIME_MS.add_ms(86_400_000),
        day_count_basis: DayCountBasis::Days365,
        bidder_list: Some(2),
        outage_rule: OutageRule::Extend { extension_ms: 3000 },
        opening_timeout_ms: 60_000,
        overallotment_limit_cents: 300,
        refinances: None,
        reference: None,
    }
}

/// The golden vectors are of blocks under rules version 1.
fn convert_to_version_1(chain: &TestChain, mut block: CommittedBlock) -> CommittedBlock {
    let BlockRecord { header, time_votes, proof, .. } = &mut block.record;
    Arc::make_mut(time_votes).rules_version = RulesVersion::V1;
    header.time_votes_hash = time_votes.get_hash();
    let signers = chain.context.validators.iter_indexes();
    proof.votes = Arc::new(chain.sign_quorum(Phase::Commit, header, View(1), signers));
    block
}

pub fn create_block(chain: &TestChain) -> CommittedBlock {
    let batch = chain.create_batch(1, GENESIS_TIME_MS, &create_transactions(chain));
    convert_to_version_1(chain, chain.commit_block(&chain.context.genesis_header, vec![batch]))
}

/// Certifies transaction 2 of [`create_block`] with votes for its last of `descendant_count`.
pub fn create_certificate(
    chain: &TestChain,
    descendant_count: usize,
    phase: Phase,
    signers: &[u16],
) -> TransactionCertificate {
    let CommittedBlock { record: BlockRecord { header, .. }, body, .. } = create_block(chain);
    let mut descendants = Vec::new();
    for _ in 0..descendant_count {
        let parent = descendants.last().unwrap_or(&header);
        descendants.push(
            convert_to_version_1(chain, chain.commit_block(parent, Vec::new())).record.header,
        );
    }
    let signers = signers.iter().copied().map(ValidatorIndex);
    let votes = chain.sign_quorum(phase, descendants.last().unwrap_or(&header), View(3), signers);
    let proof = CommitProof { descendants, votes: Arc::new(votes) };
    let block = Arc::new(CertifiedHeader { header, proof });
    TransactionCertificate::new(block, body.prove_entry(2).unwrap())
}
