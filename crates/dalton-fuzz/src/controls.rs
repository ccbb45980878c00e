//! A seed chain with the operations on keys, roles, money and archives, and the market's controls.

use dalton_types::testing::{GENESIS_TIME_MS, derive_key};
use dalton_types::*;

use crate::samples::{CHAIN, sign_operation};
use crate::signatures::CheapKey;

fn get_account(index: usize) -> PublicKey {
    CHAIN.genesis.accounts[index].public_key
}

fn get_added_key(index: usize) -> PublicKey {
    derive_key("account key", index).get_public_key()
}

fn sign_as_operator(operation: Operation) -> Transaction {
    sign_operation(get_account(0), 0, operation)
}

fn sign_update(nonce: u8, changes: Vec<ConfigurationChange>) -> Transaction {
    let update =
        ConfigurationUpdate { configuration_hash: CHAIN.context.configuration_hash, changes };
    let approvals = CHAIN.approve_update(&update, 0..3);
    sign_operation(get_account(0), nonce, Operation::UpdateConfiguration { update, approvals })
}

/// Returns a transfer of account 2 for each version of transaction that names its signers.
fn sign_joint_transfers(signers: &[PublicKey]) -> [Transaction; 2] {
    let transfer =
        Operation::Transfer { recipient: get_account(1), amount_cents: 5, memo: Vec::new() };
    let body = sign_operation(get_account(2), 0, transfer).get_body().clone();
    let keys = Vec::from_iter(signers.iter().copied().map(CheapKey));
    let joint = Transaction::sign_jointly(
        &Vec::from_iter(keys.iter().map(|key| key as &dyn Signer)),
        body.clone(),
    );
    let approvals = Authorization::Approvals {
        proposal_expiry_ms: body.expiry_ms,
        signatures: joint.iter_signatures().collect(),
    };
    let body = TransactionBody { version: APPROVED_TRANSACTION_VERSION, ..body };
    [joint, Transaction::new(body, approvals)]
}

fn create_key_operations() -> Vec<Transaction> {
    let scopes = Scopes { bid: true, daily_transfer_limit_cents: Some(100), ..Scopes::default() };
    let add_key = |index, scopes| Operation::AddKey {
        key: AccountKey { public_key: get_added_key(index), scopes },
    };
    let operations = [
        add_key(0, None),
        add_key(1, Some(scopes)),
        Operation::SetLimits {
            keys: vec![KeyLimitsChange {
                public_key: get_added_key(1),
                limits: Some(KeyLimits::default()),
            }],
            exposures: vec![ExposureLimitChange {
                auctioneer: get_account(0),
                limit_cents: Some(100),
            }],
        },
        Operation::RotateKey { old_key: get_added_key(1), new_key: get_added_key(2) },
        Operation::RemoveKey { public_key: get_added_key(2) },
        Operation::SetThreshold { threshold: 2 },
    ];
    operations.map(|operation| sign_operation(get_account(2), 0, operation)).into()
}

fn create_archive_operations(archive: PublicKey) -> Vec<Transaction> {
    let (store_id, height) = (StoreId([1; 16]), Height(1));
    let ranges = vec![HeightRange { first_height: height, last_height: height }];
    let index_roots = vec![Digest::ZERO];
    let operations = [
        Operation::ConfirmArchive { store_id, height },
        Operation::ConfirmArchiveRanges { store_id, height, ranges: ranges.clone() },
        Operation::ConfirmArchiveIndexes { store_id, height, ranges, index_roots },
    ];
    // Each confirmation must expire later than the previous one.
    let sign_confirmation = |(operation, lifetime_ms)| {
        let body = sign_operation(archive, 0, operation).get_body().clone();
        let expiry_ms = GENESIS_TIME_MS.add_ms(lifetime_ms);
        Transaction::sign(&CheapKey(archive), TransactionBody { expiry_ms, ..body })
    };
    operations.into_iter().zip(60_000..).map(sign_confirmation).collect()
}

/// Returns the transactions of blocks that are 1 s apart. They begin with the two auctions of
/// [`crate::auctions::create_blocks`], of which one is postponed and the other cancelled.
pub fn create_blocks() -> Vec<Vec<Transaction>> {
    let mut blocks = crate::auctions::create_blocks();
    blocks.truncate(2);
    let is_creation =
        |it: &&Transaction| matches!(it.get_body().operation, Operation::CreateAuction { .. });
    let ids: Vec<AuctionId> =
        blocks[0].iter().filter(is_creation).map(|it| it.get_id().into()).collect();
    let (account, archive) = (get_account(1), derive_key("archive", 0).get_public_key());
    let roles = Roles { operator: true, auctioneer: true, issuer: true, ..Roles::NONE };
    let cutoff_ms = GENESIS_TIME_MS.add_ms(6000);
    blocks[0].extend(create_key_operations());
    blocks[0].extend(
        [
            Operation::SetRoles { account: get_account(0), roles },
            Operation::SetAccountName { account, name: "bank".into() },
            Operation::IssueMoney { recipient: account, amount_cents: 700, reference: "a".into() },
            Operation::RedeemMoney { amount_cents: 300, reference: "b".into() },
            Operation::PostponeAuction { auction_id: ids[0], cutoff_ms },
            Operation::CancelAuction { auction_id: ids[1] },
        ]
        .map(sign_as_operator),
    );
    let release = Some(Release([9, 0, 0]));
    let validator = CHAIN.genesis.validators[0].public_key;
    blocks[1].push(sign_operation(validator, 0, Operation::ReportStagedRelease { release }));
    blocks[1].extend(sign_joint_transfers(&[get_account(2), get_added_key(0)]));
    let controls = OperatorControls { recovery_delay_ms: 1000 };
    blocks[1].push(sign_update(
        0,
        vec![
            ConfigurationChange::SetArchive { public_key: archive, address: "[::1]:3".into() },
            ConfigurationChange::SetOperatorControls { controls },
            ConfigurationChange::SetRecoveryRole { account: get_account(0), is_granted: true },
            ConfigurationChange::SetRecoveryLeaders { indexes: vec![ValidatorIndex(1)] },
            ConfigurationChange::SetCapacity { capacity: Capacity::default() },
        ],
    ));
    blocks.push(create_archive_operations(archive));
    blocks.push(Vec::from(
        [
            Operation::HaltMarket {},
            Operation::FreezeAccount { account },
            Operation::RecoverAccount { account, public_key: get_added_key(3) },
        ]
        .map(sign_as_operator),
    ));
    blocks.extend([Vec::new(), Vec::new()]);
    let unfreeze = Operation::UnfreezeAccount { account, cancels_recovery: false };
    blocks.push([Operation::ResumeMarket {}, unfreeze].map(sign_as_operator).into());
    // These fail, because their premises do not hold. A mutation can supply them.
    let bid_keys = vec![Some(BidKey([1; 32])), None];
    let report = Operation::ReportBidKeys { auction_id: ids[0], segment_index: 0, bid_keys };
    blocks.push(vec![
        sign_operation(validator, 0, report),
        sign_update(1, vec![ConfigurationChange::RemoveArchive { public_key: archive }]),
        sign_update(2, vec![ConfigurationChange::ScheduleRelease { release: Release([9, 0, 0]) }]),
    ]);
    blocks
}
