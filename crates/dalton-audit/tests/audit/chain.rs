//! A ledger that runs one sealed auction in certified blocks. Every byte is deterministic.

use std::io::Cursor;
use std::sync::Arc;

use dalton_audit::{AuditFile, AuditSpool};
use dalton_ledger::Ledger;
use dalton_sealing::BidSealer;
use dalton_sealing::testing::TestSealingKey;
use dalton_types::testing::{TestChain, create_auction_terms};
use dalton_types::*;

pub const LOT_CENTS: u64 = 100;

pub struct AuctionChain {
    pub chain: TestChain,
    pub auction_id: AuctionId,
    pub blocks: Vec<CommittedBlock>,
    cutoff_ms: Timestamp,
    ledger: Ledger,
    sealing_key: TestSealingKey,
    pending: Vec<Transaction>,
    transaction_count: u128,
}

impl AuctionChain {
    /// Account 0 borrows `lot_count` lots. The bidders are accounts 1 to `bidder_count`.
    pub fn new(
        validator_count: usize,
        bidder_count: usize,
        lot_count: u64,
        notice_ms: u64,
    ) -> Self {
        let chain = TestChain::new(&vec![1; validator_count], bidder_count + 1);
        let ledger = Ledger::from_genesis(chain.context.clone(), &chain.genesis, None).unwrap();
        let cutoff_ms = ledger.get_time_ms().add_ms(notice_ms);
        let mut this = Self {
            chain,
            auction_id: AuctionId::ZERO,
            blocks: Vec::new(),
            cutoff_ms,
            ledger,
            sealing_key: TestSealingKey::new(1),
            pending: Vec::new(),
            transaction_count: 0,
        };
        for (index, operation) in this.sealing_key.list_operations(validator_count) {
            this.add_transaction(|chain| &chain.validator_keys[index], operation);
        }
        this.commit_block();
        let mut terms = create_auction_terms(cutoff_ms);
        terms.opening_timeout_ms = MIN_OPENING_TIMEOUT_MS;
        terms.clearing = ClearingTerms {
            offering_cents: lot_count * LOT_CENTS,
            lot_cents: LOT_CENTS,
            ..terms.clearing
        };
        this.auction_id =
            this.add_operation(0, Operation::CreateAuction { terms: terms.into() }).into();
        this.commit_block();
        this
    }

    pub fn add_operation(&mut self, account: usize, operation: Operation) -> TransactionId {
        self.add_transaction(|chain| &chain.account_keys[account], operation)
    }

    /// Adds two transactions that execute one proposal.
    pub fn add_repeated_proposal(&mut self, account: usize, operation: Operation) {
        let (key, time_ms) = (&self.chain.account_keys[account], self.ledger.get_time_ms());
        let (chain_id, expiry_ms) = (self.chain.context.chain_id, time_ms.add_ms(600_000));
        let (account, nonce) = (key.get_public_key(), Nonce([7; 16]));
        let proposal = OperationProposal { chain_id, account, nonce, expiry_ms, operation };
        for time_ms in [time_ms, time_ms.add_ms(PROPOSAL_EXPIRY_STEP_MS)] {
            self.pending.push(proposal.create_transaction(&[proposal.sign_approval(key)], time_ms));
        }
    }

    /// Each bid is its id, version, lot count and rate.
    pub fn add_bids(&mut self, bidder: usize, bids: &[(u32, u32, u64, i32)]) {
        let (key, auction_id) = (&self.chain.account_keys[bidder], self.auction_id);
        let chain_id = self.chain.context.chain_id;
        let sealer = BidSealer::new(key, chain_id, auction_id, &self.sealing_key.key).unwrap();
        for &(bid_id, version, lot_count, rate_ppm) in bids {
            let content =
                BidContent { amount_cents: lot_count * LOT_CENTS, rate_ppm: Some(rate_ppm) };
            let nonce = *Digest::hash_value(&self.transaction_count).0.first_chunk().unwrap();
            let payload =
                sealer.seal_bid_with_nonce(bid_id, version, &content.to_plaintext(), nonce);
            self.add_operation(bidder, Operation::Bid { auction_id, bid_id, version, payload });
        }
    }

    /// Each step is a lot count and a rate.
    pub fn seal_ladder(&self, bidder: usize, version: u32, steps: &[(u64, i32)]) -> Ladder {
        let (key, chain_id) = (&self.chain.account_keys[bidder], self.chain.context.chain_id);
        let sealer = BidSealer::new(key, chain_id, self.auction_id, &self.sealing_key.key).unwrap();
        let steps = Vec::from_iter(steps.iter().map(|&(lot_count, rate_ppm)| BidContent {
            amount_cents: lot_count * LOT_CENTS,
            rate_ppm: Some(rate_ppm),
        }));
        sealer.seal_ladder_with_nonce(version, &steps, [version as u8; 24]).unwrap()
    }

    pub fn commit_block(&mut self) {
        let parent = self.blocks.last().map(|block| &block.record.header);
        let parent = parent.unwrap_or(&self.chain.context.genesis_header);
        let batch = self.chain.create_batch(0, parent.time_ms, &std::mem::take(&mut self.pending));
        let mut block = self.chain.commit_block(parent, vec![batch]);
        let BlockRecord { header, time_votes, .. } = &block.record;
        let (height, time_ms, batches) = (header.height, header.time_ms, &block.body.batches);
        let (output, overlay) = self
            .ledger
            .execute_block(&[], &BlockInput::new(height, time_ms, &time_votes.quorum, batches));
        self.ledger.commit_block(overlay);
        block.body = BlockBody::new(block.body.batches, &output.results);
        let record = &mut block.record;
        record.header.transactions_root = block.body.tree.get_root();
        record.header.state_changes_hash = output.state_changes_hash;
        (record.results, record.events) = (output.results, output.events);
        record.proof = self.certify_header(record.header.clone()).proof.clone();
        self.blocks.push(block);
    }

    pub fn certify_header(&self, header: BlockHeader) -> Arc<CertifiedHeader> {
        let signers = self.chain.context.validators.iter_indexes();
        let votes = Arc::new(self.chain.sign_quorum(Phase::Commit, &header, View(1), signers));
        Arc::new(CertifiedHeader { header, proof: CommitProof { descendants: Vec::new(), votes } })
    }

    pub fn pass_cutoff(&mut self) {
        while self.ledger.get_time_ms() < self.cutoff_ms {
            self.commit_block();
        }
    }

    pub fn add_opening_key(&mut self) {
        let (chain_id, auction_id) = (self.chain.context.chain_id, self.auction_id);
        let opening_key = self.sealing_key.create_opening_key(chain_id, auction_id).into();
        let operation = Operation::SubmitOpeningKey { auction_id, opening_key };
        self.add_transaction(|chain| &chain.validator_keys[0], operation);
    }

    /// Commits blocks until the auction is settled or voided.
    pub fn export_audit_file(&mut self) -> AuditFile {
        let id = self.auction_id;
        let is_final = |block: &CommittedBlock| {
            block.record.get_events().iter().any(|event| event.is_result_of(id))
        };
        while !self.blocks.last().is_some_and(is_final) {
            for job in self.ledger.list_opening_jobs().iter().filter(|job| job.reporters.is_some())
            {
                for index in 0..self.chain.validator_keys.len() {
                    self.add_transaction(
                        |chain| &chain.validator_keys[index],
                        job.compute_report(),
                    );
                }
            }
            self.commit_block();
        }
        let contents = self.blocks.iter().map(|block| BlockContent::from_auction(block, id));
        let blocks: Vec<_> =
            contents.filter(|content| content.check_auction_selection(id).is_ok()).collect();
        let chain = ConfigurationChain::new(self.chain.context.clone());
        let (mut spool, mut bytes) = (AuditSpool::new(Cursor::new(Vec::new())), Vec::new());
        blocks.iter().rev().for_each(|block| spool.prepend_block(block.clone()).unwrap());
        spool.write_file(&chain, id, &mut bytes).unwrap();
        let file = AuditFile::new(&chain, id, blocks).unwrap();
        assert!(file.to_bytes() == bytes, "AuditSpool and AuditFile encode differently");
        file
    }

    fn add_transaction(
        &mut self,
        get_key: impl FnOnce(&TestChain) -> &PrivateKey,
        operation: Operation,
    ) -> TransactionId {
        self.transaction_count += 1;
        let key = get_key(&self.chain);
        let body = TransactionBody {
            version: TRANSACTION_VERSION,
            chain_id: self.chain.context.chain_id,
            sender: key.get_public_key(),
            nonce: Nonce(self.transaction_count.to_le_bytes()),
            expiry_ms: self.ledger.get_time_ms().add_ms(DEFAULT_EXPIRY_MS),
            operation,
        };
        let transaction = Transaction::sign(key, body);
        let id = transaction.get_id();
        self.pending.push(transaction);
        id
    }
}
