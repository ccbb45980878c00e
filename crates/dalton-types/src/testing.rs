//! Deterministic keys, chains and certificates for tests.

use std::sync::Arc;

use crate::{
    Application, Approval, AuctionTerms, Batch, BatchId, BlockBody, BlockEvents, BlockHeader,
    BlockOutput, BlockRecord, BlockVotes, ChainContext, CheckedBatch, ClearingTerms, CommitProof,
    CommittedBlock, ConfigurationUpdate, DEFAULT_OPENING_TIMEOUT_MS, DayCountBasis, Digest,
    Direction, GENESIS_VERSION, Genesis, GenesisAccount, GenesisValidator, LedgerEvent, Operation,
    OutageRule, OwnerBudgets, Parameters, Phase, Pricing, PrivateKey, Proration, PublicKey,
    QuorumCertificate, Roles, SignedBatchId, Signer, Stake, TimeReading, TimeVote, TimeVoteSet,
    Timestamp, Transaction, TransactionResult, ValidatorIndex, View, Vote, VoteContent, VoteTarget,
    iter_transactions,
};

/// A multiple of the default block interval.
pub const GENESIS_TIME_MS: Timestamp = Timestamp(1_500_000_000_000);
pub const OFF_CURVE_KEY: PublicKey = PublicKey([2; 32]);
pub const INITIAL_BALANCE_CENTS: u64 = 1_000_000;

/// A chain whose private keys are all known. Account 0 has every role.
#[derive(Clone, Debug)]
pub struct TestChain {
    pub genesis: Genesis,
    pub context: Arc<ChainContext>,
    pub validator_keys: Vec<PrivateKey>,
    pub account_keys: Vec<PrivateKey>,
}

pub fn derive_key(label: &str, index: usize) -> PrivateKey {
    PrivateKey::from_seed(&Digest::hash_value(&(label, index)).0)
}

impl TestChain {
    pub fn new(stakes: &[u64], account_count: usize) -> Self {
        Self::with_genesis_change(stakes, account_count, |_| {})
    }

    pub fn with_genesis_change(
        stakes: &[u64],
        account_count: usize,
        change_genesis: impl FnOnce(&mut Genesis),
    ) -> Self {
        let validator_keys: Vec<_> =
            (0..stakes.len()).map(|index| derive_key("validator", index)).collect();
        let account_keys: Vec<_> =
            (0..account_count).map(|index| derive_key("account", index)).collect();
        let validators = validator_keys.iter().enumerate().map(|(index, key)| GenesisValidator {
            name: format!("validator-{index}"),
            public_key: key.get_public_key(),
            stake: Stake(stakes[index]),
            bond_cents: INITIAL_BALANCE_CENTS,
        });
        let accounts = account_keys.iter().enumerate().map(|(index, key)| GenesisAccount {
            public_key: key.get_public_key(),
            balance_cents: INITIAL_BALANCE_CENTS,
            roles: Roles { operator: index == 0, auctioneer: index == 0, ..Roles::NONE },
        });
        let mut genesis = Genesis {
            checkpoint: Vec::new(),
            version: GENESIS_VERSION,
            chain_name: "test".to_owned(),
            time_ms: GENESIS_TIME_MS,
            parameters: Parameters::new(stakes.len()),
            validators: validators.collect(),
            accounts: accounts.collect(),
            account_table: None,
        };
        change_genesis(&mut genesis);
        let context = Arc::new(genesis.create_context().expect("the test genesis is valid"));
        Self { genesis, context, validator_keys, account_keys }
    }

    pub fn sign_operation(
        &self,
        sender: usize,
        expiry_ms: Timestamp,
        operation: Operation,
    ) -> Transaction {
        Transaction::create(&self.account_keys[sender], self.context.chain_id, expiry_ms, operation)
    }

    /// Signs a transfer of one cent to account 0.
    pub fn sign_transfer(&self, sender: usize, expiry_ms: Timestamp) -> Transaction {
        let recipient = self.account_keys[0].get_public_key();
        let operation = Operation::Transfer { recipient, amount_cents: 1, memo: Vec::new() };
        self.sign_operation(sender, expiry_ms, operation)
    }

    /// Signs `update` with the keys of `validators`.
    pub fn approve_update(
        &self,
        update: &ConfigurationUpdate,
        validators: impl IntoIterator<Item = u16>,
    ) -> Vec<Approval> {
        let approve = |index: u16| Approval {
            validator: ValidatorIndex(index),
            signature: self.context.sign_message(&self.validator_keys[usize::from(index)], &update),
        };
        validators.into_iter().map(approve).collect()
    }

    pub fn create_batch(
        &self,
        owner: u16,
        flush_ms: Timestamp,
        transactions: &[Transaction],
    ) -> Arc<Batch> {
        Arc::new(Batch::new(ValidatorIndex(owner), flush_ms, transactions))
    }

    pub fn sign_batch_id(&self, id: BatchId) -> SignedBatchId {
        let key = &self.validator_keys[id.owner.to_usize()];
        SignedBatchId { id, signature: self.context.sign_message(key, &id) }
    }

    pub fn sign_quorum(
        &self,
        phase: Phase,
        header: &BlockHeader,
        view: View,
        signers: impl IntoIterator<Item = ValidatorIndex>,
    ) -> QuorumCertificate {
        let target = VoteTarget {
            epoch: header.epoch,
            view,
            height: header.height,
            header_hash: header.get_hash(),
        };
        let content = VoteContent { phase, target, timestamp_ms: header.time_ms };
        let sign_vote = |index: ValidatorIndex| {
            Vote::sign(&self.context, &self.validator_keys[index.to_usize()], index, content).signer
        };
        QuorumCertificate { phase, target, signers: signers.into_iter().map(sign_vote).collect() }
    }

    /// Returns one vote per validator for `close_ms`, each listing all of `batches`.
    pub fn sign_time_votes(
        &self,
        previous_close_ms: Timestamp,
        close_ms: Timestamp,
        batches: &[Arc<Batch>],
    ) -> Vec<TimeVote> {
        let mut ids: Vec<_> = batches.iter().map(|batch| batch.id).collect();
        ids.sort();
        let sign_vote = |(validator, key): (ValidatorIndex, &PrivateKey)| {
            let reading =
                TimeReading { validator, previous_close_ms, close_ms, timestamp_ms: close_ms };
            TimeVote::sign(&self.context, key, reading, ids.clone())
        };
        self.context.validators.iter_indexes().zip(&self.validator_keys).map(sign_vote).collect()
    }

    /// Certifies a child of `parent`, one interval later, in which every transaction is applied.
    pub fn commit_block(&self, parent: &BlockHeader, batches: Vec<Arc<Batch>>) -> CommittedBlock {
        self.commit_block_with_events(parent, batches, Vec::new())
    }

    pub fn commit_block_with_events(
        &self,
        parent: &BlockHeader,
        batches: Vec<Arc<Batch>>,
        events: Vec<LedgerEvent>,
    ) -> CommittedBlock {
        let (state_changes_hash, events) = BlockEvents::commit_events(Digest::ZERO, events, None);
        let time_ms = parent.time_ms.add_ms(self.context.parameters.block_interval_ms);
        let time_votes = BlockVotes::from(TimeVoteSet::pack(&self.sign_time_votes(
            parent.time_ms,
            time_ms,
            &batches,
        )));
        let decoded = batches.iter().map(|batch| batch.decode(self.context.chain_id));
        let checked: Vec<CheckedBatch> = crate::check_batches(&self.context, decoded.collect());
        let results = vec![Some(TransactionResult::Applied); iter_transactions(&checked).count()];
        let body = BlockBody::new(checked, &results);
        let header = BlockHeader {
            height: parent.height.add_blocks(1),
            parent_hash: parent.get_hash(),
            time_ms,
            time_votes_hash: time_votes.get_hash(),
            batches_hash: Digest::hash_value(&body.list_batches()),
            transaction_count: body.entries.len() as u32,
            transactions_root: body.tree.get_root(),
            state_changes_hash,
            ..parent.clone()
        };
        let votes = self.sign_quorum(
            Phase::Commit,
            &header,
            View(1),
            self.context.validators.iter_indexes(),
        );
        let record = BlockRecord {
            header,
            time_votes: Arc::new(time_votes),
            batches: body.list_batches(),
            results,
            proof: CommitProof { descendants: Vec::new(), votes: Arc::new(votes) },
            events,
        };
        CommittedBlock { record, batches, body }
    }

    /// Certifies a first block of `rules_version` whose only batch has an operation of version 2.
    pub fn commit_version_2_operation(
        &self,
        rules_version: crate::RulesVersion,
        is_valid: bool,
    ) -> CommittedBlock {
        let terms = Box::new(create_auction_terms(GENESIS_TIME_MS.add_ms(5000)));
        self.commit_first_operation(Operation::CreateAuction { terms }, rules_version, is_valid)
    }

    /// Certifies a first block of `rules_version` whose only batch has `operation`.
    pub fn commit_first_operation(
        &self,
        operation: Operation,
        rules_version: crate::RulesVersion,
        is_valid: bool,
    ) -> CommittedBlock {
        let signed = self.sign_operation(0, GENESIS_TIME_MS.add_ms(5000), operation);
        let batch = Arc::new(Batch::new(ValidatorIndex(1), GENESIS_TIME_MS.add_ms(1), &[signed]));
        let CommittedBlock { mut record, batches, mut body } =
            self.commit_block(&self.context.genesis_header, vec![batch]);
        if !is_valid {
            body =
                BlockBody::new(vec![CheckedBatch { id: batches[0].id, transactions: None }], &[]);
            (record.batches, record.results) = (body.list_batches(), Vec::new());
        }
        Arc::make_mut(&mut record.time_votes).rules_version = rules_version;
        record.header = BlockHeader {
            time_votes_hash: record.time_votes.get_hash(),
            batches_hash: Digest::hash_value(&record.batches),
            transaction_count: body.entries.len() as u32,
            transactions_root: body.tree.get_root(),
            ..record.header
        };
        let signers = self.context.validators.iter_indexes();
        record.proof.votes =
            Arc::new(self.sign_quorum(Phase::Commit, &record.header, View(1), signers));
        CommittedBlock { record, batches, body }
    }
}

/// Returns the terms of an auction that is open from genesis and borrows 1,000 cents.
pub fn create_auction_terms(cutoff_ms: Timestamp) -> AuctionTerms {
    let clearing = ClearingTerms {
        offering_cents: 1000,
        lot_cents: 100,
        rate_tick_ppm: 10,
        direction: Direction::LowestRateFirst,
        pricing: Pricing::Uniform,
        proration: Proration::LargestRemainder,
        reserve_rate_ppm: None,
        accepts_any_rate: true,
        award_cap_cents: None,
        noncompetitive_limit_cents: None,
        noncompetitive_total_cents: None,
        max_bids_per_bidder: 4,
        open_ms: GENESIS_TIME_MS,
        cutoff_ms,
    };
    AuctionTerms {
        clearing,
        maturity_ms: cutoff_ms.add_ms(30 * 86_400_000),
        day_count_basis: DayCountBasis::Days360,
        bidder_list: None,
        outage_rule: OutageRule::Close,
        opening_timeout_ms: DEFAULT_OPENING_TIMEOUT_MS,
        overallotment_limit_cents: 0,
        refinances: None,
        reference: None,
    }
}

/// An application without state, for tests of consensus.
pub struct StubApplication {
    pub context: Arc<ChainContext>,
    /// Each overlay is a reference to this, so that the executed blocks can be counted.
    pub overlay: Arc<()>,
    pub cutoff_ms: Option<Timestamp>,
    /// The open auctions, all with `cutoff_ms`.
    pub auction_ids: Vec<crate::AuctionId>,
    pub owner_budgets: OwnerBudgets,
    pub batch_equivocator: Option<ValidatorIndex>,
}

impl StubApplication {
    pub fn new(context: Arc<ChainContext>) -> Self {
        Self {
            context,
            overlay: Arc::default(),
            cutoff_ms: None,
            auction_ids: Vec::new(),
            owner_budgets: OwnerBudgets::IDLE,
            batch_equivocator: None,
        }
    }
}

impl Application for StubApplication {
    type Overlay = Arc<()>;

    fn create_executor(&self, _: crate::Height) -> crate::Executor<Arc<()>> {
        let (snapshot, overlay) = (self.context.genesis_header.snapshot, Arc::clone(&self.overlay));
        Box::new(move |_, input| {
            let output = BlockOutput {
                results: vec![
                    Some(TransactionResult::Applied);
                    iter_transactions(input.batches).count()
                ],
                state_changes_hash: Digest::ZERO,
                events: None,
                snapshot,
                next_context: None,
            };
            (output, overlay)
        })
    }

    fn commit_block(&mut self, _: Arc<()>) {}

    fn get_context(&self) -> &Arc<ChainContext> {
        &self.context
    }

    fn find_next_cutoff(&self, after_ms: Timestamp) -> Option<Timestamp> {
        self.cutoff_ms.filter(|&cutoff_ms| cutoff_ms > after_ms)
    }

    fn find_next_cutoff_in(_: &Arc<()>, _: Timestamp) -> Option<Timestamp> {
        None
    }

    fn get_owner_budgets<'a>(&'a self, _: Option<&'a Self::Overlay>) -> &'a OwnerBudgets {
        &self.owner_budgets
    }

    fn find_auction_cutoff(&self, id: &crate::AuctionId) -> Option<Timestamp> {
        self.cutoff_ms.filter(|_| self.auction_ids.contains(id))
    }

    fn is_cutoff_extendable(&self, _: Timestamp) -> bool {
        false
    }

    fn is_cutoff_final(&self, _: Timestamp) -> bool {
        true
    }

    fn is_cutoff_final_in(_: &Self::Overlay, _: Timestamp) -> bool {
        true
    }

    fn find_requested_cutoff(&self, transaction: &Transaction) -> Option<crate::RequestedCutoff> {
        let (cutoff_ms, is_final) = match &transaction.get_body().operation {
            &Operation::AnnounceAuction { cutoff_ms, .. } => (cutoff_ms, true),
            Operation::CreateAuction { terms } => (terms.clearing.cutoff_ms, false),
            _ => return None,
        };
        Some(crate::RequestedCutoff { cutoff_ms, is_final })
    }

    fn is_auction_extendable(&self, _: &crate::AuctionId) -> bool {
        false
    }

    fn list_open_auctions(&self) -> Vec<crate::AuctionId> {
        self.auction_ids.clone()
    }

    fn is_penalized(&self, _: ValidatorIndex) -> bool {
        false
    }

    fn is_batch_equivocator(&self, validator: ValidatorIndex) -> bool {
        self.batch_equivocator == Some(validator)
    }
}
