//! Valid values, the same in every run, from which the seeds are built.

use std::sync::{Arc, LazyLock};

use dalton_types::testing::{GENESIS_TIME_MS, TestChain, derive_key};
use dalton_types::*;

use crate::signatures::{CheapKey, ForgeableScheme};

pub const VALIDATOR_COUNT: usize = 4;
pub const SNAPSHOT_INTERVAL_BLOCKS: u64 = 8;

/// Its context accepts forged signatures.
pub static CHAIN: LazyLock<TestChain> = LazyLock::new(|| {
    let mut chain = TestChain::with_genesis_change(&[1; VALIDATOR_COUNT], 3, |genesis| {
        genesis.parameters.snapshot_interval_blocks = SNAPSHOT_INTERVAL_BLOCKS;
        genesis.parameters.operator_controls = Some(OperatorControls::default());
    });
    Arc::make_mut(&mut chain.context).scheme = Arc::new(ForgeableScheme::default());
    chain
});

/// Three blocks, of which the first holds one transaction per operation.
pub static BLOCKS: LazyLock<Vec<Arc<CommittedBlock>>> = LazyLock::new(|| {
    let batch = CHAIN.create_batch(1, GENESIS_TIME_MS, &create_transactions());
    let first = CHAIN.commit_block(&CHAIN.context.genesis_header, vec![batch]);
    let batch = CHAIN.create_batch(2, first.record.header.time_ms, &create_transactions()[..2]);
    let second = CHAIN.commit_block(&first.record.header, vec![batch]);
    let third = CHAIN.commit_block(&second.record.header, Vec::new());
    [first, second, third].map(Arc::new).into()
});

pub fn sign_operation(sender: PublicKey, nonce: u8, operation: Operation) -> Transaction {
    let body = TransactionBody {
        version: TRANSACTION_VERSION,
        chain_id: CHAIN.context.chain_id,
        sender,
        nonce: Nonce([nonce; 16]),
        expiry_ms: GENESIS_TIME_MS.add_ms(MAX_EXPIRY_MS),
        operation,
    };
    Transaction::sign(&CheapKey(sender), body)
}

pub fn create_update() -> ConfigurationUpdate {
    let addresses = ValidatorAddresses { peer: "[::1]:1".into(), client: "localhost:2".into() };
    let get_key = |index| derive_key("added", index).get_public_key();
    let validator = ValidatorEntry {
        public_key: get_key(0),
        stake: Stake(1),
        addresses: Some(addresses.clone()),
    };
    let bond_recipient = CHAIN.genesis.accounts[1].public_key;
    let changes = vec![
        ConfigurationChange::AddValidator { validator, bond_cents: 5 },
        ConfigurationChange::RemoveValidator { index: ValidatorIndex(3), bond_recipient },
        ConfigurationChange::SetStake { index: ValidatorIndex(0), stake: Stake(2) },
        ConfigurationChange::RotateKey { index: ValidatorIndex(1), public_key: get_key(1) },
        ConfigurationChange::SetAddresses { index: ValidatorIndex(2), addresses },
        ConfigurationChange::SetBlockInterval { block_interval_ms: 100 },
        ConfigurationChange::SetBatchQuota { batch_quota_bytes: 1 << 20 },
    ];
    ConfigurationUpdate { configuration_hash: CHAIN.context.configuration_hash, changes }
}

/// Returns operations that need no sealing key and no earlier block. The configuration update is last.
pub fn create_transactions() -> Vec<Transaction> {
    let get_account = |index: usize| CHAIN.genesis.accounts[index].public_key;
    let from_operator = |operation| sign_operation(get_account(0), 0, operation);
    let from_validator = |index: usize, operation| {
        sign_operation(CHAIN.genesis.validators[index].public_key, 0, operation)
    };
    let announcement = from_operator(Operation::AnnounceAuction {
        open_ms: GENESIS_TIME_MS,
        cutoff_ms: GENESIS_TIME_MS.add_ms(4000),
    });
    let auction_id = announcement.get_id().into();
    let bid = |version| Operation::Bid { auction_id, bid_id: 1, version, payload: vec![3] };
    let public_key = derive_key("registered", 0).get_public_key();
    let mut transactions = vec![
        announcement,
        sign_operation(get_account(1), 0, bid(1)),
        sign_operation(get_account(1), 0, bid(2)),
        from_operator(Operation::RegisterAccount { public_key, roles: Roles::default() }),
        from_operator(Operation::Transfer {
            recipient: public_key,
            amount_cents: 9,
            memo: vec![1],
        }),
    ];

    let mut skews = vec![Skew::default(); VALIDATOR_COUNT];
    skews[3] = Skew { estimate_ms: 300, proven_ms: 200 };
    let report = ClockReport { source_offset_ns: 1000, is_source_disputed: false, skews };
    transactions.extend(
        (0..3)
            .map(|index| from_validator(index, Operation::ReportClock { report: report.clone() })),
    );
    let header = CHAIN.commit_block(&CHAIN.context.genesis_header, Vec::new()).record.header;
    let sign_quorum = |header: &BlockHeader| {
        CHAIN.sign_quorum(Phase::Commit, header, View(1), CHAIN.context.validators.iter_indexes())
    };
    let certificates = [&header, &BlockHeader { transaction_count: 1, ..header.clone() }];
    let certificates = certificates.map(sign_quorum);
    let votes = certificates.each_ref().map(|votes| votes.iter_votes().next().expect("4 votes"));
    let [commit_votes, _] = certificates;
    let batches = [0, 1].map(|size_bytes| {
        CHAIN.sign_batch_id(BatchId {
            size_bytes,
            ..Batch::new(ValidatorIndex(3), header.time_ms, &[]).id
        })
    });
    for evidence in [
        Evidence::ConflictingBatches(Box::new(batches)),
        Evidence::ConflictingVotes(Box::new(votes)),
        Evidence::CommitVotes(commit_votes.into()),
    ] {
        transactions.push(from_validator(1, Operation::SubmitEvidence { evidence }));
    }
    transactions.push(from_validator(2, Operation::Rejoin { incarnation: Nonce::ZERO }));
    let update = create_update();
    let approvals = CHAIN.approve_update(&update, 0..3);
    transactions.push(from_operator(Operation::UpdateConfiguration { update, approvals }));
    transactions
}

/// Returns the proof of the configuration that follows from [`create_update`].
pub fn create_configuration_proof() -> ConfigurationProof {
    let next = CHAIN.context.apply_update(&create_update()).expect("the update is valid");
    let header = BlockHeader {
        next_configuration_hash: next.configuration_hash,
        ends_epoch: true,
        ..BLOCKS[0].record.header.clone()
    };
    let signers = CHAIN.context.validators.iter_indexes();
    let votes = Arc::new(CHAIN.sign_quorum(Phase::Commit, &header, View(1), signers));
    let block = CertifiedHeader { header, proof: CommitProof { descendants: Vec::new(), votes } };
    ConfigurationProof { block, configuration: next.get_configuration() }
}

/// Certifies transaction 2 of the first block with the votes for its child.
pub fn create_certificate() -> TransactionCertificate {
    let child = &BLOCKS[1].record;
    let proof = CommitProof { descendants: vec![child.header.clone()], ..child.proof.clone() };
    let block = CertifiedHeader { header: BLOCKS[0].record.header.clone(), proof };
    TransactionCertificate::new(block.into(), BLOCKS[0].body.prove_entry(2).expect("it exists"))
}
