//! A ledger with a sealing key. It checks after every block that money is conserved and booked,
//! and audits every auction that finishes.

use std::collections::BTreeMap;
use std::ops::Range;

use dalton_auction::{RecordedEvent, audit_auction};
use dalton_ledger::CLOSED_BIDDERS_PER_BLOCK;
use dalton_sealing::BidSealer;
use dalton_sealing::testing::TestSealingKey;
use dalton_types::testing::{INITIAL_BALANCE_CENTS, create_auction_terms, derive_key};
use dalton_types::*;

use crate::fixture::*;

pub const DAY_MS: u64 = 86_400_000;
pub const INTERVAL_MS: u64 = 150;
/// The account that creates every auction.
pub const AUCTIONEER: usize = 0;
pub const AUCTIONEER_ROLES: Roles = Roles { auctioneer: true, ..Roles::NONE };

pub struct Harness {
    pub fixture: Fixture,
    pub account_count: usize,
    /// Every block with its output.
    pub blocks: Vec<(TestBlock, BlockOutput)>,
    pub recorded_events: BTreeMap<AuctionId, Vec<RecordedEvent>>,
    pub sealing_key: TestSealingKey,
    /// The status of the next cutoff closes.
    pub close_status: CloseStatus,
    pending: Vec<Transaction>,
    /// The genesis balances plus the applied issues, less the applied redemptions.
    supply_cents: u64,
    /// The booked balances that the transactions and events through a height give.
    booked_cents: (Height, BTreeMap<PublicKey, i128>),
    sealers: BTreeMap<(AuctionId, usize), BidSealer>,
}

impl Harness {
    pub fn new() -> Self {
        Self::with_rules(RulesVersion::CURRENT)
    }

    pub fn with_rules(rules_version: RulesVersion) -> Self {
        let mut harness = Self::without_sealing_key();
        if rules_version >= RulesVersion::V4 {
            harness.fixture = Fixture::with_controls();
        }
        harness.fixture.rules_version = rules_version;
        harness.generate_sealing_key()
    }

    /// For states that are too large to hash every few blocks.
    pub fn with_snapshot_interval(interval_blocks: u64) -> Self {
        let fixture = Fixture::with_snapshot_interval(&[1; 6], interval_blocks);
        Self { fixture, ..Self::without_sealing_key() }.generate_sealing_key()
    }

    pub fn with_controls() -> Self {
        Self { fixture: Fixture::with_controls(), ..Self::without_sealing_key() }
            .generate_sealing_key()
    }

    pub fn generate_sealing_key(mut self) -> Self {
        for (validator, operation) in self.sealing_key.list_operations(6) {
            self.queue_from_validator(validator, operation);
        }
        self.commit_after(1);
        self
    }

    pub fn without_sealing_key() -> Self {
        Self {
            fixture: Fixture::new(),
            account_count: GENESIS_ACCOUNT_COUNT,
            blocks: Vec::new(),
            recorded_events: BTreeMap::new(),
            sealing_key: TestSealingKey::new(1),
            close_status: CloseStatus::Complete,
            pending: Vec::new(),
            supply_cents: GENESIS_ACCOUNT_COUNT as u64 * INITIAL_BALANCE_CENTS,
            booked_cents: Default::default(),
            sealers: BTreeMap::new(),
        }
    }

    pub fn get_chain_id(&self) -> ChainId {
        self.fixture.chain.context.chain_id
    }

    /// The auctioneer borrows 600,000 cents for 10 days, with a cutoff in 5 s.
    pub fn create_terms(&self) -> AuctionTerms {
        let cutoff_ms = self.fixture.get_time_after(5000);
        let defaults = create_auction_terms(cutoff_ms);
        AuctionTerms {
            clearing: ClearingTerms {
                offering_cents: 600_000,
                lot_cents: 1000,
                rate_tick_ppm: 50,
                open_ms: Timestamp(0),
                ..defaults.clearing
            },
            maturity_ms: cutoff_ms.add_ms(10 * DAY_MS),
            opening_timeout_ms: MIN_OPENING_TIMEOUT_MS,
            ..defaults
        }
    }

    /// Like [`Self::create_terms`], but the auctioneer lends to list 0.
    pub fn create_lending_terms(&self) -> AuctionTerms {
        let mut terms = AuctionTerms { bidder_list: Some(0), ..self.create_terms() };
        terms.clearing.direction = Direction::HighestRateFirst;
        terms
    }

    pub fn queue_operation(&mut self, sender: usize, operation: Operation) {
        self.queue_from_key(get_key(sender), operation);
    }

    pub fn queue_with_signers(&mut self, sender: usize, signers: &[usize], operation: Operation) {
        let transaction = self.fixture.create_transaction(get_key(sender), Timestamp(0), operation);
        self.pending.push(name_signers(transaction.get_body(), signers));
    }

    pub fn queue_from_validator(&mut self, validator: usize, operation: Operation) {
        self.queue_from_key(self.fixture.chain.genesis.validators[validator].public_key, operation);
    }

    fn queue_from_key(&mut self, sender: PublicKey, operation: Operation) {
        self.pending.push(self.fixture.create_transaction(sender, Timestamp(0), operation));
    }

    pub fn shuffle_queue(&mut self, rng: &mut impl rand::Rng) {
        rand::seq::SliceRandom::shuffle(&mut self.pending[..], rng);
    }

    pub fn get_sealer(&mut self, auction_id: AuctionId, bidder: usize) -> &BidSealer {
        let (chain_id, key) = (self.get_chain_id(), self.sealing_key.key);
        self.sealers.entry((auction_id, bidder)).or_insert_with(|| {
            BidSealer::new(&derive_key("account", bidder), chain_id, auction_id, &key).unwrap()
        })
    }

    pub fn seal_bid(
        &mut self,
        auction_id: AuctionId,
        bidder: usize,
        (bid_id, version): (u32, u32),
        content: BidContent,
    ) -> Operation {
        let payload = self.get_sealer(auction_id, bidder).seal_bid_with_nonce(
            bid_id,
            version,
            &content.to_plaintext(),
            Default::default(),
        );
        Operation::Bid { auction_id, bid_id, version, payload }
    }

    /// Queues version 0 of a competitive bid.
    pub fn queue_bid(&mut self, id: AuctionId, bidder: usize, bid_id: u32, cents: u64, ppm: i32) {
        let content = BidContent { amount_cents: cents, rate_ppm: Some(ppm) };
        let operation = self.seal_bid(id, bidder, (bid_id, 0), content);
        self.queue_operation(bidder, operation);
    }

    pub fn queue_opening_key(&mut self, auction_id: AuctionId) {
        let key = self.sealing_key.create_opening_key(self.get_chain_id(), auction_id);
        let operation = Operation::SubmitOpeningKey { auction_id, opening_key: Box::new(key) };
        self.queue_from_validator(0, operation);
    }

    /// Queues the reports of `validator` for every segment that is not confirmed.
    pub fn queue_key_reports(&mut self, validator: usize) {
        let jobs = self.fixture.ledger.list_opening_jobs();
        for job in jobs.iter().filter(|job| job.reporters.is_some()) {
            self.queue_from_validator(validator, job.compute_report());
        }
    }

    /// Commits the queued transactions in a block whose time is its close.
    pub fn commit_at(&mut self, time_ms: Timestamp) -> Vec<BlockEntry> {
        let set_expiry = |transaction: Transaction| {
            let body =
                TransactionBody { expiry_ms: time_ms.add_ms(1), ..transaction.get_body().clone() };
            match body.version {
                TRANSACTION_VERSION => Transaction::from_parts(body, Signature::ZERO),
                _ => Transaction::new(
                    body,
                    Authorization::Keys(create_signatures(transaction.iter_signers())),
                ),
            }
        };
        let transactions: Vec<_> = self.pending.drain(..).map(set_expiry).collect();
        let block = self.fixture.create_child(time_ms, &transactions).with_closes(&[time_ms; 6]);
        let block = match self.close_status {
            CloseStatus::Missed => block,
            status => block.with_close_status(status),
        };
        let output = block.commit_to(&mut self.fixture.ledger);
        self.blocks.push((block, output.clone()));
        self.check_booked_balances(&transactions, &output);
        self.audit_finished_auctions(&output);
        let mut entries = Vec::new();
        for (transaction, result) in transactions.into_iter().zip(output.results) {
            let result = result.expect("the transaction has a position");
            let entry = BlockEntry { id: transaction.get_id(), result };
            entries.push(entry);
            match transaction.get_body().operation {
                _ if result != TransactionResult::Applied => {}
                Operation::IssueMoney { amount_cents, .. } => self.supply_cents += amount_cents,
                Operation::RedeemMoney { amount_cents, .. } => self.supply_cents -= amount_cents,
                _ => {}
            }
            let operation = &transaction.get_body().operation;
            for auction_id in operation.iter_bid_auctions() {
                let is_skipped = |event: &LedgerEvent| {
                    matches!(event, LedgerEvent::LaddersSkipped { skipped }
                        if skipped.transaction_id == entry.id
                            && skipped.ladders.iter().any(|it| it.auction_id == auction_id))
                };
                let mut events = output.events.iter().flat_map(|events| events.get_events());
                if operation.has_ladders() && (!result.is_success() || events.any(is_skipped)) {
                    continue;
                }
                let excerpt = transaction.extract_ladders(|id| id == auction_id);
                let transaction = Some(excerpt.unwrap_or_else(|| transaction.clone()));
                let event = RecordedEvent { entry, transaction, block_time_ms: time_ms };
                self.recorded_events.entry(auction_id).or_default().push(event);
            }
        }
        let accounts = (0..self.account_count).filter_map(|index| self.fixture.get_account(index));
        let balances_cents: u128 = accounts.map(|account| u128::from(account.balance_cents)).sum();
        assert_eq!(
            balances_cents + self.fixture.ledger.sum_auction_held_cents(),
            self.supply_cents.into()
        );
        entries
    }

    pub fn commit_recovery(&mut self, lost_sealing_keys: Vec<SealingKey>) {
        self.commit_recovery_at(self.fixture.get_time_after(1), lost_sealing_keys);
    }

    pub fn commit_recovery_at(&mut self, time_ms: Timestamp, lost_sealing_keys: Vec<SealingKey>) {
        let (reporters, discarded_height) = (Vec::new(), None);
        let recovery = ChainRecovery { time_ms, reporters, discarded_height, lost_sealing_keys };
        let block = self.fixture.create_child(time_ms, &[]);
        let block = TestBlock { recovery: Some(recovery), batches: Vec::new(), ..block };
        let output = block.commit_to(&mut self.fixture.ledger);
        self.check_booked_balances(&[], &output);
        self.blocks.push((block, output.clone()));
        self.audit_finished_auctions(&output);
    }

    fn audit_finished_auctions(&self, output: &BlockOutput) {
        for event in output.events.iter().flat_map(|events| events.get_events()) {
            if let LedgerEvent::AuctionFinished { auction } = event {
                let id = auction.summary.id;
                let events = self.recorded_events.get(&id).map_or(&[][..], Vec::as_slice);
                audit_auction(
                    self.get_chain_id(),
                    auction,
                    events,
                    &self.list_settlements(id),
                    &self.list_revocations(id),
                )
                .unwrap();
            }
        }
    }

    fn check_booked_balances(&mut self, transactions: &[Transaction], output: &BlockOutput) {
        let (height, (booked_height, balances)) =
            (self.fixture.ledger.get_height(), &mut self.booked_cents);
        if std::mem::replace(booked_height, height).add_blocks(1) != height {
            balances.clear();
        }
        let mut book_amounts =
            |[first, second]: [Option<PublicKey>; 2], get_cents: &dyn Fn(PublicKey) -> i128| {
                for account in first.into_iter().chain(second.filter(|_| second != first)) {
                    balances.entry(account).and_modify(|cents| *cents += get_cents(account));
                }
            };
        for (transaction, result) in transactions.iter().zip(output.results.iter().flatten()) {
            let get_cents = |account| transaction.get_body().get_booked_cents(account, *result);
            book_amounts(transaction.list_accounts(*result), &get_cents);
        }
        for event in output.events.iter().flat_map(|events| events.get_events()) {
            book_amounts(event.list_accounts(), &|account| event.get_booked_cents(account));
        }
        for (index, account) in (0..self.account_count).map(get_key).enumerate() {
            if let Some(found) =
                self.fixture.ledger.get_booked_balance_at(&account, height).unwrap()
            {
                let expected_cents = *balances.entry(account).or_insert(found.balance_cents);
                assert_eq!(found.balance_cents, expected_cents, "account {index}, height {height}");
            }
        }
    }

    pub fn commit_after(&mut self, duration_ms: u64) -> Vec<TransactionResult> {
        let entries = self.commit_at(self.fixture.get_time_after(duration_ms));
        entries.iter().map(|entry| entry.result).collect()
    }

    pub fn commit_operation(&mut self, sender: usize, operation: Operation) -> TransactionResult {
        self.queue_operation(sender, operation);
        self.commit_after(1).pop().unwrap()
    }

    pub fn submit_terms(&mut self, terms: AuctionTerms) -> BlockEntry {
        self.queue_operation(AUCTIONEER, Operation::CreateAuction { terms: Box::new(terms) });
        self.commit_at(self.fixture.get_time_after(1)).pop().unwrap()
    }

    pub fn create_auction(&mut self, terms: AuctionTerms) -> AuctionId {
        self.create_auction_as(AUCTIONEER, terms)
    }

    pub fn create_auction_as(&mut self, auctioneer: usize, terms: AuctionTerms) -> AuctionId {
        self.queue_operation(auctioneer, Operation::CreateAuction { terms: Box::new(terms) });
        let entry = self.commit_at(self.fixture.get_time_after(1)).pop().unwrap();
        assert_eq!(entry.result, TransactionResult::Applied);
        entry.id.into()
    }

    /// Commits a block that is neither checked, audited nor kept for a replay.
    pub fn commit_unrecorded(
        &mut self,
        sender: usize,
        operations: impl IntoIterator<Item = Operation>,
    ) -> Vec<TransactionResult> {
        let entries =
            self.fixture.commit_operations(self.fixture.get_time_after(1), sender, operations);
        entries.iter().map(|entry| entry.result).collect()
    }

    /// Registers accounts without funds in an unrecorded block, and returns their indexes.
    pub fn register_accounts(&mut self, account_count: usize, roles: Roles) -> Range<usize> {
        let indexes = self.account_count..self.account_count + account_count;
        self.commit_unrecorded(0, indexes.clone().map(|index| create_registration(index, roles)));
        self.account_count = indexes.end;
        indexes
    }

    /// Registers enough accounts without funds to use up the closing budget of a block.
    pub fn register_idle_bidders(&mut self) -> Vec<PublicKey> {
        let keys = Vec::from_iter((1000..).take(CLOSED_BIDDERS_PER_BLOCK).map(get_key));
        for &public_key in &keys {
            self.queue_operation(
                0,
                Operation::RegisterAccount { public_key, roles: Roles::default() },
            );
        }
        self.commit_after(1);
        keys
    }

    /// Puts `bidders` into the auction's book with withdrawals, which need no settlement.
    pub fn enlarge_book(&mut self, id: AuctionId, bidders: &[PublicKey]) {
        let SealedAuction { summary, terms, .. } = self.get_auction(id);
        for (bidder_list, keys) in terms.bidder_list.into_iter().cycle().zip(bidders.chunks(400)) {
            let limits =
                keys.iter().map(|&bidder| CreditLimit { bidder, limit_cents: 1 }).collect();
            self.queue_from_key(
                summary.auctioneer,
                Operation::SetCreditLimits { bidder_list, limits },
            );
        }
        bidders.iter().for_each(|&key| self.queue_from_key(key, create_withdrawal(id, 0, 0)));
        assert_eq!(self.commit_after(1).pop(), Some(TransactionResult::WithdrawalBeforeBid));
    }

    pub fn register_auctioneer(&mut self) -> usize {
        self.register_accounts(1, AUCTIONEER_ROLES).start
    }

    pub fn set_credit_limit(&mut self, bidder: usize, limit_cents: u64) {
        let limits = vec![CreditLimit { bidder: get_key(bidder), limit_cents }];
        let operation = Operation::SetCreditLimits { bidder_list: 0, limits };
        assert_eq!(self.commit_operation(AUCTIONEER, operation), TransactionResult::Applied);
    }

    /// Commits the queued transactions at the cutoff close, then the closing block.
    pub fn close_auction(&mut self, id: AuctionId) {
        let cutoff_ms = self.get_auction(id).summary.cutoff_ms;
        self.commit_at(cutoff_ms.subtract_ms(CUTOFF_GUARD_MS));
        self.commit_at(cutoff_ms);
    }

    /// Submits the opening key, and commits blocks until the auction is settled.
    pub fn settle_auction(&mut self, id: AuctionId) -> AuctionResult {
        self.queue_opening_key(id);
        for _ in 0..100 {
            self.commit_after(INTERVAL_MS);
            if let AuctionPhase::Settled { result, .. } = self.get_auction(id).phase {
                return result;
            }
            (0..6).for_each(|validator| self.queue_key_reports(validator));
        }
        panic!("auction {id} is not settled after 100 blocks");
    }

    pub fn get_auction(&self, id: AuctionId) -> SealedAuction {
        let ledger = &self.fixture.ledger;
        ledger.get_sealed_auction_at(&id, ledger.get_height()).unwrap().unwrap()
    }

    pub fn get_loan(&self, id: LoanId) -> Option<Loan> {
        self.fixture.ledger.get_loan_at(id, self.fixture.ledger.get_height()).unwrap()
    }

    pub fn list_balances(&self) -> [u64; GENESIS_ACCOUNT_COUNT] {
        std::array::from_fn(|index| self.fixture.get_account(index).unwrap().balance_cents)
    }

    pub fn iter_events(&self) -> impl Iterator<Item = (Height, &LedgerEvent)> {
        self.blocks.iter().flat_map(|(block, output)| {
            let events = output.events.iter().flat_map(|events| events.get_events());
            events.map(|event| (block.height, event))
        })
    }

    pub fn list_settlements(&self, id: AuctionId) -> Vec<BidderSettlement> {
        let settlements = self.iter_events().filter_map(|(_, event)| match event {
            LedgerEvent::BidderSettled { settlement } => Some(settlement),
            _ => None,
        });
        settlements.filter(|settlement| settlement.auction_id == id).cloned().collect()
    }

    pub fn list_revocations(&self, id: AuctionId) -> Vec<(BidRevocation, RulesVersion)> {
        let revocations = self.blocks.iter().flat_map(|(block, output)| {
            let events = output.events.iter().flat_map(|events| events.get_events());
            events.filter_map(|event| Some((event.get_revocation()?.clone(), block.rules_version)))
        });
        revocations.filter(|(revocation, _)| revocation.auction_id == id).collect()
    }

    /// Returns the status and awarded cents of each final bid, bidder by bidder.
    pub fn list_outcomes(&self, id: AuctionId) -> Vec<(EventStatus, u64)> {
        let bids = self.list_settlements(id).into_iter().flat_map(|settlement| settlement.bids);
        bids.map(|bid| (bid.status, bid.award.map_or(0, |award| award.amount_cents))).collect()
    }
}
