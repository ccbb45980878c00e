//! Measures block execution, commit and snapshots under Zipf 1.0 load. See `docs/ledger.md`.

use std::collections::VecDeque;
use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use dalton_ledger::{Ledger, LedgerMirror};
use dalton_sealing::BidSealer;
use dalton_sealing::testing::TestSealingKey;
use dalton_types::testing::{TestChain, create_auction_terms, derive_key};
use dalton_types::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCH_COUNT: usize = 64;
const EVICTION_BYTES: usize = 96 << 20;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1_000_000)]
    accounts: u64,
    /// Transactions per block.
    #[arg(long, default_value_t = 6016)]
    transactions: usize,
    /// Uncommitted ancestors of each block.
    #[arg(long, default_value_t = 3)]
    ancestors: usize,
    /// The first half is a warm-up that fills the replay protection.
    #[arg(long, default_value_t = 500)]
    blocks: u64,
    /// Also apply each block to a mirror, as a validator does for its clients' reads.
    #[arg(long)]
    mirror: bool,
    /// Send bids instead of transfers.
    #[arg(long)]
    bids: bool,
    /// Put one account in arrears, so that every sender and changed balance is checked.
    #[arg(long)]
    arrears: bool,
    /// Do not evict the caches before each measured call.
    #[arg(long)]
    warm: bool,
}

struct Workload {
    arguments: Arguments,
    keys: Vec<PublicKey>,
    chain_id: ChainId,
    auction_id: AuctionId,
    rng: StdRng,
}

/// Returns a curve point, because the ledger refuses transfers to any other key.
fn derive_public_key(rank: u64) -> PublicKey {
    let mut keys = (0..u64::MAX).map(|attempt| PublicKey(Digest::hash_value(&(rank, attempt)).0));
    keys.find(|key| key.check_usable().is_ok()).unwrap()
}

impl Workload {
    /// A log-uniform rank approximates Zipf 1.0. The multiplier scatters busy accounts in memory.
    fn draw_account(&mut self) -> PublicKey {
        let rank = (self.arguments.accounts as f64).powf(self.rng.random()) as u64;
        self.keys[(rank * 2_654_435_761 % self.arguments.accounts) as usize]
    }

    fn create_transaction(&mut self, time_ms: Timestamp) -> Transaction {
        let operation = if self.arguments.bids {
            let (bid_id, version) = (self.rng.random_range(0..4), (time_ms.0 % (1 << 32)) as u32);
            Operation::Bid { auction_id: self.auction_id, bid_id, version, payload: vec![0; 52] }
        } else {
            let amount_cents = self.rng.random_range(1..100);
            Operation::Transfer { recipient: self.draw_account(), amount_cents, memo: vec![0; 52] }
        };
        let body = TransactionBody {
            version: TRANSACTION_VERSION,
            chain_id: self.chain_id,
            sender: self.draw_account(),
            nonce: Nonce(self.rng.random()),
            expiry_ms: time_ms.add_ms(DEFAULT_EXPIRY_MS - self.rng.random_range(0..300)),
            operation,
        };
        Transaction::from_parts(body, Signature::ZERO)
    }

    fn create_batches(&mut self, time_ms: Timestamp) -> Vec<CheckedBatch> {
        let batch_length = self.arguments.transactions / BATCH_COUNT;
        let create_batch = |_| {
            wrap_transactions((0..batch_length).map(|_| self.create_transaction(time_ms)).collect())
        };
        (0..BATCH_COUNT).map(create_batch).collect()
    }
}

fn wrap_transactions(transactions: Arc<[Transaction]>) -> CheckedBatch {
    let (owner, flush_ms) = (ValidatorIndex(0), Timestamp(0));
    let id = BatchId { owner, flush_ms, size_bytes: 0, digest: Digest::ZERO };
    CheckedBatch { id, transactions: Some(transactions) }
}

/// Registers an account that borrows from account 0, transfers the funds back and defaults.
fn create_defaulter(chain: &TestChain, ledger: &mut Ledger) {
    let (chain_id, start_ms) = (chain.context.chain_id, ledger.get_time_ms());
    let mut commit_operation = |interval_ms, sender: &PrivateKey, operation| {
        let (height, time_ms) =
            (ledger.get_height().add_blocks(1), ledger.get_time_ms().add_ms(interval_ms));
        let body = chain.sign_operation(0, time_ms.add_ms(1), operation).get_body().clone();
        let body = TransactionBody { sender: sender.get_public_key(), ..body };
        let transaction = Transaction::from_parts(body, Signature::ZERO);
        let (id, batches) = (transaction.get_id(), [wrap_transactions([transaction].into())]);
        let (_, overlay) = ledger.execute_block(
            &[],
            &BlockInput::new(height, time_ms, &TimeVoteSet::default(), &batches),
        );
        ledger.commit_block(overlay);
        id
    };
    let (lender, borrower) = (&chain.account_keys[0], &derive_key("borrower", 0));
    let (validators, sealing_key) = (&chain.validator_keys, TestSealingKey::new(1));
    for (index, operation) in sealing_key.list_operations(4) {
        commit_operation(1, &validators[index], operation);
    }
    let roles = Roles { auctioneer: true, ..Roles::NONE };
    commit_operation(
        1,
        lender,
        Operation::RegisterAccount { public_key: borrower.get_public_key(), roles },
    );
    let terms = AuctionTerms {
        maturity_ms: start_ms.add_ms(9000),
        ..create_auction_terms(start_ms.add_ms(5000))
    };
    let auction_id =
        commit_operation(1, borrower, Operation::CreateAuction { terms: Box::new(terms) }).into();
    let amount_cents = terms.clearing.lot_cents;
    let sealer = BidSealer::new(lender, chain_id, auction_id, &sealing_key.key).unwrap();
    let payload =
        sealer.seal_bid(0, 0, &BidContent { amount_cents, rate_ppm: Some(0) }.to_plaintext());
    commit_operation(1, lender, Operation::Bid { auction_id, bid_id: 0, version: 0, payload });
    let opening_key = Box::new(sealing_key.create_opening_key(chain_id, auction_id));
    commit_operation(5000, &validators[0], Operation::SubmitOpeningKey { auction_id, opening_key });
    for interval_ms in [1, 5000] {
        let recipient = lender.get_public_key();
        commit_operation(
            interval_ms,
            borrower,
            Operation::Transfer { recipient, amount_cents, memo: Vec::new() },
        );
    }
    let loan = ledger.get_loan_at(LoanId { auction_id, index: 0 }, ledger.get_height());
    assert_eq!(loan.unwrap().unwrap().status, LoanStatus::Defaulted);
}

fn measure_call<T>(call: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (call(), start.elapsed())
}

fn print_durations(name: &str, mut durations: Vec<Duration>, transaction_count: usize) {
    durations.sort();
    let mean = durations.iter().sum::<Duration>() / durations.len() as u32;
    let (median, maximum) = (durations[durations.len() / 2], durations[durations.len() - 1]);
    let mean_ns = mean.as_nanos() / transaction_count as u128;
    println!("{name}: {mean_ns} ns per transaction; per block p50 {median:.2?}, max {maximum:.2?}");
}

fn main() {
    let arguments = Arguments::parse();
    let keys: Vec<_> = (0..arguments.accounts).into_par_iter().map(derive_public_key).collect();
    let create_account = |&public_key| GenesisAccount {
        public_key,
        balance_cents: 1 << 30,
        roles: Roles::default(),
    };
    let table = encode(&keys.iter().map(create_account).collect::<Vec<_>>());
    let chain = TestChain::with_genesis_change(&[1; 4], 1, |genesis| {
        genesis.account_table = Some(AccountTableId { digest: Digest::hash_bulk(&table) });
        genesis.parameters.snapshot_interval_blocks = arguments.blocks * 3 / 4;
    });
    let (mut ledger, duration) = measure_call(|| {
        Ledger::from_genesis(Arc::clone(&chain.context), &chain.genesis, Some(&table)).unwrap()
    });
    println!("from_genesis: {duration:.2?}");
    drop(table);

    if arguments.arrears {
        create_defaulter(&chain, &mut ledger);
    }
    let (first_height, mut time_ms) = (ledger.get_height().add_blocks(1), ledger.get_time_ms());
    let cutoff_ms = time_ms.add_ms(MAX_CUTOFF_NOTICE_MS);
    let announce = Operation::AnnounceAuction { open_ms: time_ms, cutoff_ms };
    let announcement = chain.sign_operation(0, time_ms.add_ms(DEFAULT_EXPIRY_MS), announce);
    let Arguments { transactions, ancestors, blocks, warm, mirror: has_mirror, .. } = arguments;
    let (mut mirror, mut mirror_durations) = (LedgerMirror::default(), Vec::new());
    let mut workload = Workload {
        arguments,
        keys,
        chain_id: chain.context.chain_id,
        auction_id: announcement.get_id().into(),
        rng: StdRng::seed_from_u64(1),
    };
    let mut eviction_buffer = vec![0_u8; EVICTION_BYTES];
    let mut overlays = VecDeque::new();
    let (mut execute_durations, mut commit_durations) = (Vec::new(), Vec::new());
    for height in (first_height.0..=blocks).map(Height) {
        let is_measured = height.0 > blocks / 2;
        let mut evict_caches = || {
            if is_measured && !warm {
                black_box(&mut eviction_buffer).iter_mut().step_by(64).for_each(|byte| *byte ^= 1);
            }
        };
        time_ms = time_ms.add_ms(chain.context.parameters.block_interval_ms);
        let mut batches = workload.create_batches(time_ms);
        if height == first_height {
            batches.push(wrap_transactions([announcement.clone()].into()));
        }
        let time_votes = &TimeVoteSet::default();
        let input = BlockInput::new(height, time_ms, time_votes, &batches);
        evict_caches();
        let ((output, overlay), execute_duration) =
            measure_call(|| ledger.execute_block(&overlays.iter().collect::<Vec<_>>(), &input));
        assert!(output.results.iter().all(Option::is_some));
        overlays.push_back(overlay);
        if overlays.len() > ancestors {
            evict_caches();
            let ((), duration) =
                measure_call(|| ledger.commit_block(overlays.pop_front().unwrap()));
            if is_measured {
                execute_durations.push(execute_duration);
                commit_durations.push(duration);
            }
            if has_mirror {
                evict_caches();
                let updates = ledger.take_mirror_updates().into_iter();
                let ((), duration) =
                    measure_call(|| updates.for_each(|it| mirror.apply_update(it)));
                mirror_durations.extend(is_measured.then_some(duration));
            }
        }
    }
    print_durations("execute_block", execute_durations, transactions);
    print_durations("commit_block", commit_durations, transactions);
    if has_mirror {
        print_durations("apply_update", mirror_durations, transactions);
        println!("create_mirror_copy: {:.2?}", measure_call(|| ledger.create_mirror_copy()).1);
    }

    // The snapshot stayed unwritten, so the commits after it paid for every copy on write.
    let snapshot = ledger.take_pending_snapshot().unwrap();
    let mut bytes = Vec::new();
    let (_, write_duration) = measure_call(|| snapshot.write_to(&mut bytes).unwrap());
    let (_, read_duration) =
        measure_call(|| Ledger::from_snapshot(chain.context, &bytes[..]).unwrap());
    let size_mb = bytes.len() / 1_000_000;
    println!("snapshot: {size_mb} MB, write {write_duration:.2?}, read {read_duration:.2?}");
}
