//! Fixed vectors. A failure here means that a format changed, which needs a new version number.

use std::collections::BTreeMap;

use dalton_types::TransactionResult::*;
use dalton_types::*;

use crate::samples::*;

#[test]
fn encodings_match_the_vectors() {
    let chain = create_chain();
    let CommittedBlock { record, batches, .. } = create_block(&chain);
    let [transfer, registration, announcement, bid] = create_transactions(&chain);
    let sign_vote = |phase| {
        let votes = chain.sign_quorum(phase, &record.header, View(3), [ValidatorIndex(2)]);
        votes.iter_votes().next().unwrap()
    };
    let votes = [Phase::Prepare, Phase::Commit].map(sign_vote);
    let sign_as_validator = |operation| {
        let key = &chain.validator_keys[0];
        let body =
            TransactionBody { sender: key.get_public_key(), ..create_body(&chain, operation) };
        encode(&Transaction::sign(key, body))
    };
    let skews = vec![Skew { estimate_ms: -3, proven_ms: 1 }; 4];
    let report = ClockReport { source_offset_ns: -5, is_source_disputed: true, skews };
    let evidence = Evidence::ConflictingVotes(Box::new(votes));
    let (index, public_key) = (ValidatorIndex(1), PublicKey([5; 32]));
    let addresses = ValidatorAddresses { peer: "a:1".to_owned(), client: "a:2".to_owned() };
    let validator =
        ValidatorEntry { public_key, stake: Stake(0), addresses: Some(addresses.clone()) };
    let changes = vec![
        ConfigurationChange::AddValidator { validator, bond_cents: 9 },
        ConfigurationChange::RemoveValidator { index, bond_recipient: public_key },
        ConfigurationChange::SetStake { index, stake: Stake(2) },
        ConfigurationChange::RotateKey { index, public_key },
        ConfigurationChange::SetAddresses { index, addresses },
        ConfigurationChange::SetBlockInterval { block_interval_ms: 100 },
        ConfigurationChange::SetBatchQuota { batch_quota_bytes: 1 << 16 },
    ];
    let update =
        ConfigurationUpdate { configuration_hash: chain.context.configuration_hash, changes };
    let approvals = chain.approve_update(&update, [1]);
    let sign_as_account = |operation| {
        encode(&Transaction::sign(&chain.account_keys[0], create_body(&chain, operation)))
    };
    let auction_id = AuctionId([9; 32]);
    let limits = vec![CreditLimit { bidder: public_key, limit_cents: 1000 }];
    let (loan_id, opening_key) = (LoanId { auction_id, index: 3 }, Box::new(OpeningKey([6; 96])));
    let capacity =
        Some(Capacity { sustained_bytes_per_s: 1_000_000, burst_bytes_per_s: 2_000_000 });
    let parameters = Parameters { capacity, ..chain.genesis.parameters.clone() };
    assert_eq!(decode(&encode(&parameters)), Ok(parameters.clone()));
    let vectors = [
        (
            "create_auction",
            sign_as_account(Operation::CreateAuction { terms: Box::new(create_terms()) }),
        ),
        (
            "withdraw_bid",
            sign_as_account(Operation::WithdrawBid { auction_id, bid_id: 1, version: 3 }),
        ),
        (
            "set_credit_limits",
            sign_as_account(Operation::SetCreditLimits { bidder_list: 2, limits }),
        ),
        (
            "repay_loan",
            sign_as_account(Operation::RepayLoan { loan_id, principal_cents: Some(250) }),
        ),
        (
            "submit_opening_key",
            sign_as_validator(Operation::SubmitOpeningKey { auction_id, opening_key }),
        ),
        (
            "bid_plaintext",
            BidContent { amount_cents: 500, rate_ppm: Some(-50) }.to_plaintext().into(),
        ),
        ("configuration", encode(&chain.context.get_configuration())),
        ("rejoin", sign_as_validator(Operation::Rejoin { incarnation: Nonce([8; 16]) })),
        (
            "update_configuration",
            sign_as_validator(Operation::UpdateConfiguration { update, approvals }),
        ),
        ("parameters_with_capacity", encode(&parameters)),
        ("genesis", encode(&chain.genesis)),
        ("chain_id", encode(&chain.context.chain_id)),
        ("genesis_header", encode(&chain.context.genesis_header)),
        ("transfer", encode(&transfer)),
        ("transfer_id", encode(&transfer.get_id())),
        ("register_account", encode(&registration)),
        ("announce_auction", encode(&announcement)),
        ("bid", encode(&bid)),
        ("report_clock", sign_as_validator(Operation::ReportClock { report })),
        ("submit_evidence", sign_as_validator(Operation::SubmitEvidence { evidence })),
        ("batch", encode(&batches[0])),
        ("time_vote_set", encode(&record.time_votes.quorum)),
        ("header", encode(&record.header)),
        ("header_hash", encode(&record.header.get_hash())),
        ("prepare_vote", encode(&votes[0])),
        ("commit_vote", encode(&votes[1])),
        ("certificate", encode(&create_certificate(&chain, 1, Phase::Commit, &[0, 1, 3]))),
    ];
    let expected: BTreeMap<String, String> =
        serde_json::from_str(include_str!("../vectors.json")).unwrap();
    assert_eq!(vectors.len(), expected.len());
    for (name, bytes) in vectors {
        assert_eq!(hex::encode(bytes), expected[name], "{name}");
    }
}

#[test]
fn result_codes_are_fixed() {
    let results = [
        Applied,
        BidInTime,
        BidLate,
        BidBeforeOpen,
        StaleBidVersion,
        UnknownAuction,
        InsufficientFunds,
        UnknownRecipient,
        MissingRole,
        AccountExists,
        InvalidPublicKey,
        InvalidAuctionTimes,
        CutoffConflict,
        LimitExceeded,
        InvalidReport,
        InvalidEvidence,
        NoNewOffence,
        StaleConfiguration,
        InvalidApprovals,
        InvalidConfiguration,
        StaleKeyGenerationStep,
        WithdrawalApplied,
        InvalidAuctionAmounts,
        AuctionTermOutOfRange,
        UnknownBidderList,
        SealingKeyUnavailable,
        BidderNotEligible,
        OpeningKeyRejected,
        UnknownLoan,
        LoanAlreadyRepaid,
        InvalidRepayment,
        InvalidConfirmation,
        SealingSharesInUse,
        MissingReserveRate,
        WithdrawalBeforeBid,
        LoanInCollection,
    ];
    assert_eq!(encode(&results), (0..results.len() as u8).collect::<Vec<_>>());
}

#[test]
fn domain_names_are_fixed() {
    let domains = [
        Domain::Transaction,
        Domain::TimeVote,
        Domain::Vote,
        Domain::NewView,
        Domain::Reply,
        Domain::Approval,
    ];
    let expected = ["tx", "time", "vote", "view", "reply", "admin"];
    for (domain, suffix) in domains.into_iter().zip(expected) {
        assert_eq!(domain.get_name(), format!("dalton/1/{suffix}").as_bytes());
    }
}
