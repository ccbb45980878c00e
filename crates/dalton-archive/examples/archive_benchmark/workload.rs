//! The chains that the benchmark archives.

use std::sync::Arc;

use dalton_archive::DEFAULT_WINDOW_MS;
use dalton_archive::testing::ChainBuilder;
use dalton_types::testing::{GENESIS_TIME_MS, TestChain, derive_key};
use dalton_types::*;
use rand::RngExt;
use rand_distr::Zipf;
use rayon::prelude::*;

const BLOCK_INTERVAL_MS: u64 = 150;
const TRANSACTIONS_PER_BLOCK: usize = 6000;
/// It makes a transfer 250 bytes long.
const MEMO_BYTES: usize = 52;
/// A validator seals twice before each close.
const BATCHES_PER_OWNER: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Load {
    /// 64 validators, and 6,000 transfers per block among 1,000,000 accounts, with Zipf 1.0
    Full,
    /// 64 validators, and only their clock reports
    Idle,
    /// 4 validators, and one block with one transfer per window
    Sparse,
}

pub struct Workload {
    load: Load,
    pub builder: ChainBuilder,
    pub account_table: Vec<u8>,
    accounts: Vec<(PrivateKey, PublicKey)>,
}

impl Workload {
    pub fn new(load: Load) -> Self {
        let account_count = if load == Load::Full { 1_000_000 } else { 100 };
        let create_account = |index| {
            let key = derive_key("benchmark", index);
            let public_key = key.get_public_key();
            (key, public_key)
        };
        let accounts: Vec<_> = (0..account_count).into_par_iter().map(create_account).collect();
        let create_row = |&(_, public_key): &(_, PublicKey)| GenesisAccount {
            public_key,
            balance_cents: 1 << 40,
            roles: Roles::default(),
        };
        let account_table = encode(&accounts.iter().map(create_row).collect::<Vec<_>>());
        let stakes = vec![1; if load == Load::Sparse { 4 } else { 64 }];
        let chain = TestChain::with_genesis_change(&stakes, 1, |genesis| {
            let digest = Digest::hash_bulk(&account_table);
            genesis.account_table = Some(AccountTableId { digest });
        });
        let builder = ChainBuilder::new(chain, Some(&account_table));
        Self { load, builder, account_table, accounts }
    }

    pub fn get_block_interval_ms(&self) -> u64 {
        if self.load == Load::Sparse { DEFAULT_WINDOW_MS } else { BLOCK_INTERVAL_MS }
    }

    /// The first block is the first of a window.
    pub fn commit_next_block(&mut self) -> Arc<CommittedBlock> {
        let ordinal = self.builder.last_header.height.0;
        let close_ms =
            GENESIS_TIME_MS.add_ms(DEFAULT_WINDOW_MS + ordinal * self.get_block_interval_ms());
        let owner_count = self.builder.chain.validator_keys.len();
        let seal_batch = |index: usize| {
            let owner = index / BATCHES_PER_OWNER;
            let batch_count = owner_count * BATCHES_PER_OWNER;
            let transfer_count = match self.load {
                Load::Full => (index..TRANSACTIONS_PER_BLOCK).step_by(batch_count).count(),
                Load::Idle => 0,
                Load::Sparse => usize::from(index == 0),
            };
            let mut transactions: Vec<_> =
                (0..transfer_count).map(|_| self.sign_transfer(close_ms)).collect();
            let report_period = CLOCK_REPORT_INTERVAL_MS / BLOCK_INTERVAL_MS;
            if self.load != Load::Sparse
                && index.is_multiple_of(BATCHES_PER_OWNER)
                && (ordinal + owner as u64).is_multiple_of(report_period)
            {
                transactions.push(self.sign_report(owner, close_ms));
            }
            let flush_ms = close_ms.subtract_ms(rand::random_range(20..120));
            (!transactions.is_empty())
                .then(|| self.builder.chain.create_batch(owner as u16, flush_ms, &transactions))
        };
        let indexes = (0..owner_count * BATCHES_PER_OWNER).into_par_iter();
        let batches = indexes.filter_map(seal_batch).collect();
        self.builder.commit_block(close_ms, batches)
    }

    fn sign_transfer(&self, close_ms: Timestamp) -> Transaction {
        let rng = &mut rand::rng();
        let zipf = Zipf::new(self.accounts.len() as f64, 1.0).expect("the parameters are valid");
        let [sender, recipient] = [(); 2].map(|()| &self.accounts[rng.sample(zipf) as usize - 1]);
        let (amount_cents, memo) =
            (rng.random_range(1..1_000_000), rng.random::<[u8; MEMO_BYTES]>().to_vec());
        let operation = Operation::Transfer { recipient: recipient.1, amount_cents, memo };
        let expiry_ms = close_ms.add_ms(rng.random_range(10..MAX_EXPIRY_MS));
        Transaction::create(&sender.0, self.builder.chain.context.chain_id, expiry_ms, operation)
    }

    fn sign_report(&self, validator: usize, close_ms: Timestamp) -> Transaction {
        let chain = &self.builder.chain;
        let create_skew = |_| Skew { estimate_ms: rand::random_range(-5..=5), proven_ms: 0 };
        let report = ClockReport {
            source_offset_ns: rand::random_range(-5_000_000..5_000_000),
            is_source_disputed: false,
            skews: chain.validator_keys.iter().map(create_skew).collect(),
        };
        let (key, expiry_ms) = (&chain.validator_keys[validator], close_ms.add_ms(10_000));
        Transaction::create(
            key,
            chain.context.chain_id,
            expiry_ms,
            Operation::ReportClock { report },
        )
    }
}
