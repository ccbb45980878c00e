//! A seed chain that runs sealed auctions, and the offline files of auctions and loans.

use dalton_auction::{AuctionFile, LoanFile, clear_auction, compute_interest};
use dalton_sealing::BidSealer;
use dalton_sealing::testing::TestSealingKey;
use dalton_types::testing::GENESIS_TIME_MS;
use dalton_types::*;

use crate::samples::{CHAIN, VALIDATOR_COUNT, sign_operation};

const AUCTION_FILE: &str = include_str!("../../dalton-auction/tests/data/auction.json");
const LOAN_FILE: &str = include_str!("../../dalton-auction/tests/data/loan.json");

pub fn create_files() -> Vec<Vec<u8>> {
    vec![AUCTION_FILE.into(), LOAN_FILE.into()]
}

pub fn check_file(input: &[u8]) {
    if let Ok(file) = serde_json::from_slice::<AuctionFile>(input)
        && let Ok(output) = clear_auction(&file)
    {
        assert_eq!(output.event_statuses.len(), file.events.len());
        assert!(output.awards.iter().all(|award| award.amount_cents % file.terms.lot_cents == 0));
    }
    if let Ok(file) = serde_json::from_slice::<LoanFile>(input) {
        _ = compute_interest(&file);
    }
}

/// Returns the transactions of blocks that are 1 s apart. One auction of each direction closes in
/// the third and settles in the fourth, and its loans mature in the fifth.
pub fn create_blocks() -> Vec<Vec<Transaction>> {
    let (chain_id, sealing_key) = (CHAIN.context.chain_id, TestSealingKey::new(0));
    let get_account = |index: usize| CHAIN.genesis.accounts[index].public_key;
    let from_account = |index, operation| sign_operation(get_account(index), 0, operation);
    let from_validator = |(index, operation): (usize, Operation)| {
        sign_operation(CHAIN.genesis.validators[index].public_key, 0, operation)
    };
    let mut blocks = vec![Vec::new(); 5];
    blocks[0].extend(sealing_key.list_operations(VALIDATOR_COUNT).into_iter().map(from_validator));
    let limits = vec![CreditLimit { bidder: get_account(1), limit_cents: 9000 }];
    blocks[0].push(from_account(0, Operation::SetCreditLimits { bidder_list: 0, limits }));
    // The ladder for an unknown auction is skipped.
    let mut ladders = vec![Ladder { auction_id: AuctionId::ZERO, version: 0, payload: Vec::new() }];
    for (borrower, direction) in
        [Direction::LowestRateFirst, Direction::HighestRateFirst].into_iter().enumerate()
    {
        let creation =
            from_account(0, Operation::CreateAuction { terms: Box::new(create_terms(direction)) });
        let auction_id = creation.get_id().into();
        blocks[0].push(creation);
        let sealer =
            BidSealer::new(&CHAIN.account_keys[1], chain_id, auction_id, &sealing_key.key).unwrap();
        let content = BidContent { amount_cents: 700, rate_ppm: Some(50) };
        // It supersedes bid 0.
        ladders.push(sealer.seal_ladder_with_nonce(0, &[content], [9; 24]).unwrap());
        for (bid_id, version) in [(0, 0), (1, 1), (2, 0)] {
            let (plaintext, nonce) = (content.to_plaintext(), [bid_id as u8; 24]);
            let payload = sealer.seal_bid_with_nonce(bid_id, version, &plaintext, nonce);
            blocks[1]
                .push(from_account(1, Operation::Bid { auction_id, bid_id, version, payload }));
        }
        blocks[1]
            .push(from_account(1, Operation::WithdrawBid { auction_id, bid_id: 2, version: 1 }));
        let opening_key = Box::new(sealing_key.create_opening_key(chain_id, auction_id));
        blocks[2]
            .push(from_validator((0, Operation::SubmitOpeningKey { auction_id, opening_key })));
        let loan_id = LoanId { auction_id, index: 0 };
        blocks[3].push(from_account(
            borrower,
            Operation::RepayLoan { loan_id, principal_cents: Some(100) },
        ));
    }
    blocks[1].push(from_account(1, Operation::ReplaceLadders { salt_seed: Digest::ZERO, ladders }));
    blocks
}

/// Returns a transaction that voids its batch.
pub fn create_excerpt() -> Transaction {
    create_blocks()[1].iter().find_map(|it| it.extract_ladders(|_| true)).unwrap()
}

fn create_terms(direction: Direction) -> AuctionTerms {
    let example: AuctionFile = serde_json::from_str(AUCTION_FILE).unwrap();
    let (open_ms, cutoff_ms) = (GENESIS_TIME_MS, GENESIS_TIME_MS.add_ms(3000));
    AuctionTerms {
        clearing: ClearingTerms {
            offering_cents: 1000,
            lot_cents: 100,
            direction,
            open_ms,
            accepts_any_rate: true,
            cutoff_ms,
            ..example.terms
        },
        maturity_ms: cutoff_ms.add_ms(2000),
        day_count_basis: DayCountBasis::Days360,
        bidder_list: Some(0),
        outage_rule: OutageRule::Close,
        opening_timeout_ms: MIN_OPENING_TIMEOUT_MS,
        overallotment_limit_cents: 0,
        refinances: None,
        reference: None,
    }
}
