//! Measures what each stage of a sealed auction costs the thread that executes blocks. See
//! `docs/ledger.md`.

use std::sync::Arc;
use std::time::Duration;

use clap::Parser;
use dalton_ledger::{CLOSED_BIDDERS_PER_BLOCK, Ledger};
use dalton_sealing::BidSealer;
use dalton_sealing::testing::TestSealingKey;
use dalton_types::testing::{TestChain, create_auction_terms};
use dalton_types::*;
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BIDS_PER_BLOCK: usize = 3200;
const LOT_CENTS: u64 = 100;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 800)]
    bidders: usize,
    /// Auctions with one cutoff and the same bidders.
    #[arg(long, default_value_t = 1)]
    auctions: usize,
    /// In each auction.
    #[arg(long, default_value_t = 4)]
    bids_per_bidder: u32,
    /// Sends each bidder's bids as the ladders of one transaction.
    #[arg(long)]
    ladders: bool,
}

struct Runner {
    chain: TestChain,
    ledger: Ledger,
}

impl Runner {
    fn create_transaction(&self, sender: &PrivateKey, operation: Operation) -> Transaction {
        let body = TransactionBody {
            version: TRANSACTION_VERSION,
            chain_id: self.chain.context.chain_id,
            sender: sender.get_public_key(),
            nonce: Nonce(rand::random()),
            expiry_ms: self.ledger.get_time_ms().add_ms(MAX_EXPIRY_MS),
            operation,
        };
        Transaction::from_parts(body, Signature::ZERO)
    }

    /// Returns the CPU time to execute and commit a block `interval_ms` after the last.
    fn commit_block(&mut self, interval_ms: u64, transactions: &[Transaction]) -> Duration {
        let time_ms = self.ledger.get_time_ms().add_ms(interval_ms);
        let id = BatchId {
            owner: ValidatorIndex(0),
            flush_ms: time_ms,
            size_bytes: 0,
            digest: Digest::ZERO,
        };
        let batches = &[CheckedBatch { id, transactions: Some(transactions.into()) }];
        let (height, time_votes) =
            (self.ledger.get_height().add_blocks(1), &TimeVoteSet::default());
        let start = read_cpu_time();
        let (output, overlay) =
            self.ledger.execute_block(&[], &BlockInput::new(height, time_ms, time_votes, batches));
        self.ledger.commit_block(overlay);
        let duration = read_cpu_time() - start;
        assert!(
            output.results.iter().all(|result| result.is_some_and(TransactionResult::is_success))
        );
        duration
    }

    fn seal_bids(
        &self,
        arguments: &Arguments,
        ids: &[AuctionId],
        bidder: &PrivateKey,
        key: &SealingKey,
    ) -> Vec<Transaction> {
        let (mut operations, mut ladders) = (Vec::new(), Vec::new());
        for &auction_id in ids {
            let sealer =
                BidSealer::new(bidder, self.chain.context.chain_id, auction_id, key).unwrap();
            let steps = (0..arguments.bids_per_bidder).map(|_| BidContent {
                amount_cents: LOT_CENTS * rand::random_range(1..20),
                rate_ppm: Some(rand::random_range(0..200)),
            });
            if arguments.ladders {
                ladders.push(sealer.seal_ladder(0, &Vec::from_iter(steps)).unwrap());
            } else {
                operations.extend((0..).zip(steps).map(|(bid_id, content)| {
                    let payload = sealer.seal_bid(bid_id, 0, &content.to_plaintext());
                    Operation::Bid { auction_id, bid_id, version: 0, payload }
                }));
            }
        }
        operations.extend(arguments.ladders.then(|| Operation::from_ladders(ladders)));
        operations.into_iter().map(|operation| self.create_transaction(bidder, operation)).collect()
    }
}

/// The auctioneer borrows half of what is bid from the bidders of its list.
fn create_terms(arguments: &Arguments, cutoff_ms: Timestamp) -> AuctionTerms {
    let defaults = create_auction_terms(cutoff_ms);
    let clearing = ClearingTerms {
        offering_cents: 5
            * LOT_CENTS
            * u64::from(arguments.bids_per_bidder)
            * arguments.bidders as u64,
        lot_cents: LOT_CENTS,
        rate_tick_ppm: 1,
        max_bids_per_bidder: arguments.bids_per_bidder,
        ..defaults.clearing
    };
    AuctionTerms {
        clearing,
        maturity_ms: cutoff_ms.add_ms(86_400_000),
        bidder_list: Some(0),
        ..defaults
    }
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn print_stage(name: &str, mut durations: Vec<Duration>) {
    if durations.is_empty() {
        return;
    }
    durations.sort();
    let (count, median) = (durations.len(), durations[durations.len() / 2]);
    println!("{name}: {count} blocks, median {median:.2?}, longest {:.2?}", durations[count - 1]);
}

fn main() {
    let arguments = Arguments::parse();
    // Hashing a snapshot is the work of another thread.
    let chain = TestChain::with_genesis_change(&[1], 1 + arguments.bidders, |genesis| {
        genesis.parameters.snapshot_interval_blocks = 10_000;
    });
    let ledger = Ledger::from_genesis(Arc::clone(&chain.context), &chain.genesis, None).unwrap();
    let mut runner = Runner { chain: chain.clone(), ledger };
    let (auctioneer, bidders) = chain.account_keys.split_first().unwrap();
    let (validator, sealing_key) = (&chain.validator_keys[0], TestSealingKey::new(0));

    let key_steps = sealing_key.list_operations(1).into_iter().map(|(_, step)| (validator, step));
    let lists = bidders.chunks(MAX_CREDIT_LIMITS_PER_TRANSACTION).map(|keys| {
        let create_limit =
            |key: &PrivateKey| CreditLimit { bidder: key.get_public_key(), limit_cents: u64::MAX };
        (
            auctioneer,
            Operation::SetCreditLimits {
                bidder_list: 0,
                limits: keys.iter().map(create_limit).collect(),
            },
        )
    });
    let terms = create_terms(&arguments, runner.ledger.get_time_ms().add_ms(60_000));
    let creation = (auctioneer, Operation::CreateAuction { terms: Box::new(terms) });
    let setup: Vec<_> = (key_steps.chain(lists).chain(vec![creation; arguments.auctions]))
        .map(|(sender, operation)| runner.create_transaction(sender, operation))
        .collect();
    runner.commit_block(1, &setup);
    let ids: Vec<AuctionId> = setup
        .iter()
        .rev()
        .take(arguments.auctions)
        .map(|creation| creation.get_id().into())
        .collect();

    let bids: Vec<_> = (bidders.par_iter())
        .flat_map_iter(|bidder| runner.seal_bids(&arguments, &ids, bidder, &sealing_key.key))
        .collect();
    let bid_count = ids.len() * bidders.len() * arguments.bids_per_bidder as usize;
    let size_bytes: usize = bids.iter().map(Transaction::get_size_bytes).sum();
    println!("{:.1} bytes per bid", size_bytes as f64 / bid_count as f64);
    let block_length = (BIDS_PER_BLOCK * bids.len()).div_ceil(bid_count);
    print_stage(
        "bids",
        bids.chunks(block_length).map(|bids| runner.commit_block(150, bids)).collect(),
    );
    let block_count = (ids.len() * bidders.len()).div_ceil(CLOSED_BIDDERS_PER_BLOCK);
    let intervals_ms = std::iter::once(60_000).chain(std::iter::repeat(150)).take(block_count);
    print_stage(
        "close",
        intervals_ms.map(|interval_ms| runner.commit_block(interval_ms, &[])).collect(),
    );

    let submit_key = |&auction_id: &AuctionId| {
        let key = sealing_key.create_opening_key(chain.context.chain_id, auction_id);
        runner.ledger.cache_opening_key(auction_id, key);
        runner.create_transaction(
            validator,
            Operation::SubmitOpeningKey { auction_id, opening_key: Box::new(key) },
        )
    };
    let mut submissions: Vec<_> = ids.iter().map(submit_key).collect();
    submissions.par_extend(runner.ledger.list_opening_jobs().par_iter().filter_map(|job| {
        let report = runner.create_transaction(validator, job.compute_report());
        job.reporters.map(|_| report)
    }));
    print_stage("keys", vec![runner.commit_block(150, &submissions)]);

    let (mut opening, mut settlement) = (Vec::new(), Vec::new());
    let list_auctions = |ledger: &Ledger| -> Vec<SealedAuction> {
        ledger.iter_sealed_auctions_at(ledger.get_height()).unwrap().copied().collect()
    };
    while !list_auctions(&runner.ledger).iter().all(SealedAuction::is_finished) {
        let (duration, height) = (runner.commit_block(150, &[]), runner.ledger.get_height());
        let is_settling = list_auctions(&runner.ledger)
            .iter()
            .any(|auction| auction.last_activity_height == height);
        if is_settling { &mut settlement } else { &mut opening }.push(duration);
    }
    print_stage("opening", opening);
    print_stage("settlement", settlement);
    print_stage("idle", (0..100).map(|_| runner.commit_block(150, &[])).collect());
    let mut maturity = vec![runner.commit_block(86_400_000, &[])];
    let is_collecting = |ledger: &Ledger| {
        let loans =
            ledger.list_loans_at(&auctioneer.get_public_key(), None, 1, ledger.get_height());
        loans.unwrap()[0].status == LoanStatus::Active || ledger.sum_auction_held_cents() > 0
    };
    while is_collecting(&runner.ledger) {
        maturity.push(runner.commit_block(150, &[]));
    }
    print_stage("maturity", maturity);
}
