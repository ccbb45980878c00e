//! A ledger on a test chain, driven with unsigned transactions: the ledger checks no signature.

use std::sync::Arc;

use dalton_ledger::{Ledger, Overlay};
use dalton_types::testing::{TestChain, derive_key};
use dalton_types::*;

/// Accounts from this index on are not in the genesis file. Account 0 has every role.
pub const GENESIS_ACCOUNT_COUNT: usize = 4;
pub const SNAPSHOT_INTERVAL_BLOCKS: u64 = 8;
pub const RECOVERY_DELAY_MS: u64 = 3000;

pub fn get_key(account: usize) -> PublicKey {
    derive_key("account", account).get_public_key()
}

pub fn create_signatures(signers: impl IntoIterator<Item = PublicKey>) -> Arc<[KeySignature]> {
    signers
        .into_iter()
        .map(|public_key| KeySignature { public_key, signature: Signature::ZERO })
        .collect()
}

/// Returns `body` as a transaction that names the keys with the indexes `signers`.
pub fn name_signers(body: &TransactionBody, signers: &[usize]) -> Transaction {
    let body = TransactionBody { version: KEYED_TRANSACTION_VERSION, ..body.clone() };
    Transaction::new(
        body,
        Authorization::Keys(create_signatures(signers.iter().copied().map(get_key))),
    )
}

pub fn create_transfer(recipient: usize, amount_cents: u64) -> Operation {
    Operation::Transfer { recipient: get_key(recipient), amount_cents, memo: Vec::new() }
}

pub fn create_registration(account: usize, roles: Roles) -> Operation {
    Operation::RegisterAccount { public_key: get_key(account), roles }
}

pub fn create_bid(auction_id: AuctionId, bid_id: u32, version: u32) -> Operation {
    Operation::Bid { auction_id, bid_id, version, payload: Vec::new() }
}

pub fn create_withdrawal(auction_id: AuctionId, bid_id: u32, version: u32) -> Operation {
    Operation::WithdrawBid { auction_id, bid_id, version }
}

#[derive(Clone, Debug)]
pub struct TestBlock {
    pub height: Height,
    pub time_ms: Timestamp,
    pub time_votes: TimeVoteSet,
    pub batches: Vec<CheckedBatch>,
    pub rules_version: RulesVersion,
    pub cutoff_close: Option<CutoffClose>,
    pub recovery: Option<ChainRecovery>,
}

impl TestBlock {
    pub fn new(height: Height, time_ms: Timestamp, transactions: &[Transaction]) -> Self {
        let (owner, flush_ms) = (ValidatorIndex(0), time_ms);
        let id = BatchId { owner, flush_ms, size_bytes: 0, digest: Digest::ZERO };
        let (first, second) = transactions.split_at(transactions.len() / 2);
        let batches = [Some(first.into()), None, Some(second.into())]
            .map(|transactions| CheckedBatch { id, transactions });
        Self {
            height,
            time_ms,
            time_votes: TimeVoteSet::default(),
            batches: batches.into(),
            rules_version: RulesVersion::CURRENT,
            cutoff_close: None,
            recovery: None,
        }
    }

    /// Adds one time vote per element of `closes_ms`, from validator 0 on.
    pub fn with_closes(mut self, closes_ms: &[Timestamp]) -> Self {
        let create_vote = |(&close_ms, index)| {
            let (validator, previous_close_ms) = (ValidatorIndex(index), Timestamp(0));
            let reading =
                TimeReading { validator, previous_close_ms, close_ms, timestamp_ms: close_ms };
            PackedTimeVote { reading, bitmap: Vec::new(), signature: Signature::ZERO }
        };
        self.time_votes.votes = closes_ms.iter().zip(0..).map(create_vote).collect();
        self
    }

    /// Certifies the close at the block's time, unless the rules have no cutoff certificates.
    pub fn with_close_status(mut self, status: CloseStatus) -> Self {
        let unconfirmed_validators =
            ValidatorMask::from_count((status == CloseStatus::Partial).into());
        let close = CutoffClose {
            close_ms: self.time_ms,
            status,
            unconfirmed_validators,
            overloaded_validators: ValidatorMask::EMPTY,
        };
        self.cutoff_close = (self.rules_version >= RulesVersion::V2).then_some(close);
        self
    }

    pub fn execute_on(
        &self,
        ledger: &Ledger,
        ancestors: &[&Arc<Overlay>],
    ) -> (BlockOutput, Arc<Overlay>) {
        let Self {
            height, time_ms, ref time_votes, ref batches, rules_version, cutoff_close, ..
        } = *self;
        let input = BlockInput::new(height, time_ms, time_votes, batches);
        let recovery = self.recovery.as_ref();
        ledger.execute_block(
            ancestors,
            &BlockInput { rules_version, cutoff_close, recovery, ..input },
        )
    }

    pub fn commit_to(&self, ledger: &mut Ledger) -> BlockOutput {
        let (output, overlay) = self.execute_on(ledger, &[]);
        ledger.commit_block(overlay);
        output
    }
}

pub struct Fixture {
    pub chain: TestChain,
    pub ledger: Ledger,
    /// The rules of the next blocks.
    pub rules_version: RulesVersion,
    transaction_count: u128,
}

impl Fixture {
    /// The chain has six validators of equal stake.
    pub fn new() -> Self {
        Self::with_stakes(&[1; 6])
    }

    pub fn with_stakes(stakes: &[u64]) -> Self {
        Self::with_snapshot_interval(stakes, SNAPSHOT_INTERVAL_BLOCKS)
    }

    pub fn with_snapshot_interval(stakes: &[u64], interval_blocks: u64) -> Self {
        Self::with_genesis_change(stakes, |genesis| {
            genesis.parameters.snapshot_interval_blocks = interval_blocks
        })
    }

    /// The chain has operator controls, and account 0 also has the roles issuer and recovery.
    pub fn with_controls() -> Self {
        Self::with_genesis_change(&[1; 6], |genesis| {
            genesis.parameters.snapshot_interval_blocks = SNAPSHOT_INTERVAL_BLOCKS;
            genesis.parameters.operator_controls =
                Some(OperatorControls { recovery_delay_ms: RECOVERY_DELAY_MS });
            let roles = &mut genesis.accounts[0].roles;
            (roles.issuer, roles.recovery) = (true, true);
        })
    }

    pub fn with_genesis_change(stakes: &[u64], change_genesis: impl FnOnce(&mut Genesis)) -> Self {
        let chain = TestChain::with_genesis_change(stakes, GENESIS_ACCOUNT_COUNT, change_genesis);
        let ledger =
            Ledger::from_genesis(Arc::clone(&chain.context), &chain.genesis, None).unwrap();
        Self { chain, ledger, rules_version: RulesVersion::CURRENT, transaction_count: 0 }
    }

    /// Continues from the snapshot of the last block, if it has one.
    pub fn reload_from_snapshot(&mut self) {
        let height = self.ledger.get_height();
        if let Some(snapshot) =
            self.ledger.take_pending_snapshot().filter(|it| it.get_height() == height)
        {
            let mut bytes = Vec::new();
            snapshot.write_to(&mut bytes).unwrap();
            self.ledger =
                Ledger::from_snapshot(Arc::clone(&self.chain.context), &bytes[..]).unwrap();
        }
    }

    pub fn get_time_after(&self, duration_ms: u64) -> Timestamp {
        self.ledger.get_time_ms().add_ms(duration_ms)
    }

    pub fn create_transaction(
        &mut self,
        sender: PublicKey,
        expiry_ms: Timestamp,
        operation: Operation,
    ) -> Transaction {
        self.transaction_count += 1;
        let (version, chain_id) = (TRANSACTION_VERSION, self.chain.context.chain_id);
        let nonce = Nonce(self.transaction_count.to_le_bytes());
        let body = TransactionBody { version, chain_id, sender, nonce, expiry_ms, operation };
        Transaction::from_parts(body, Signature::ZERO)
    }

    pub fn create_child(&self, time_ms: Timestamp, transactions: &[Transaction]) -> TestBlock {
        let block = TestBlock::new(self.ledger.get_height().add_blocks(1), time_ms, transactions);
        TestBlock { rules_version: self.rules_version, ..block }
    }

    pub fn commit_transactions(
        &mut self,
        time_ms: Timestamp,
        transactions: &[Transaction],
    ) -> Vec<Option<TransactionResult>> {
        self.create_child(time_ms, transactions).commit_to(&mut self.ledger).results
    }

    /// Commits a block in which `sender` requests `operations`, and returns their entries.
    pub fn commit_operations(
        &mut self,
        time_ms: Timestamp,
        sender: usize,
        operations: impl IntoIterator<Item = Operation>,
    ) -> Vec<BlockEntry> {
        let (sender, expiry_ms) = (get_key(sender), time_ms.add_ms(1000));
        let create = |operation| self.create_transaction(sender, expiry_ms, operation);
        let transactions: Vec<_> = operations.into_iter().map(create).collect();
        let results = self.commit_transactions(time_ms, &transactions);
        let create_entry = |(transaction, result): (&Transaction, Option<_>)| BlockEntry {
            id: transaction.get_id(),
            result: result.expect("the transaction has a position"),
        };
        transactions.iter().zip(results).map(create_entry).collect()
    }

    /// Commits one operation in a block 1 ms after the last.
    pub fn commit_operation(&mut self, sender: usize, operation: Operation) -> BlockEntry {
        self.commit_operations(self.get_time_after(1), sender, [operation])[0]
    }

    pub fn get_account(&self, account: usize) -> Option<Account> {
        self.ledger.get_account_at(&get_key(account), self.ledger.get_height()).unwrap()
    }

    pub fn get_auction(&self, id: AuctionId) -> Option<AuctionSummary> {
        self.ledger.get_auction_at(&id, self.ledger.get_height()).unwrap()
    }
}
