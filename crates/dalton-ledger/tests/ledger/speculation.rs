//! Random chains give the model's results, however much is committed and across restarts.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use dalton_ledger::{HISTORY_BLOCKS, Ledger};
use dalton_types::testing::INITIAL_BALANCE_CENTS;
use dalton_types::*;
use proptest::prelude::{ProptestConfig, any, proptest};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::fixture::*;
use crate::model::Model;

const BLOCK_COUNT: u64 = SNAPSHOT_DISTANCE_BLOCKS + 40;
const KEY_COUNT: usize = 24;

struct RandomChain {
    fixture: Fixture,
    rng: StdRng,
    keys: Vec<PublicKey>,
    transactions: Vec<Transaction>,
    blocks: Vec<TestBlock>,
    expected_results: Vec<Vec<Option<TransactionResult>>>,
    /// By height, from genesis on.
    models: Vec<Model>,
}

impl RandomChain {
    fn generate(seed: u64) -> Self {
        let fixture = Fixture::new();
        let mut chain = Self {
            models: vec![Model::from_genesis(&fixture.chain.genesis)],
            fixture,
            rng: StdRng::seed_from_u64(seed),
            keys: (0..KEY_COUNT).map(get_key).collect(),
            transactions: Vec::new(),
            blocks: Vec::new(),
            expected_results: Vec::new(),
        };
        for height in (1..=BLOCK_COUNT).map(Height) {
            let mut model = chain.models.last().unwrap().clone();
            let block = chain.draw_block(height, &model);
            chain.expected_results.push(model.execute_block(&block));
            chain.blocks.push(block);
            chain.models.push(model);
        }
        chain
    }

    fn draw_block(&mut self, height: Height, parent: &Model) -> TestBlock {
        let cutoffs = parent.auctions.values().map(|auction| auction.cutoff_ms);
        let next_cutoff_ms = cutoffs.filter(|&cutoff_ms| cutoff_ms > parent.time_ms).min();
        let time_ms = match (self.rng.random_range(0..100), next_cutoff_ms) {
            (0, _) => parent.time_ms.add_ms(60_000),
            (1..15, Some(cutoff_ms)) => cutoff_ms.subtract_ms(self.rng.random_range(0..30)),
            _ => parent.time_ms.add_ms(self.rng.random_range(1..200)),
        };
        let time_ms = time_ms.max(parent.time_ms.add_ms(1));
        let start = self.transactions.len();
        for _ in 0..self.rng.random_range(0..16) {
            let transaction = self.draw_transaction(time_ms, parent);
            self.transactions.push(transaction);
        }
        let closes_ms = [(); 6].map(|()| Timestamp(time_ms.0 + 5 - self.rng.random_range(0..20)));
        let cutoff_close =
            next_cutoff_ms.filter(|&cutoff_ms| time_ms < cutoff_ms).and_then(|cutoff_ms| {
                let close_ms = cutoff_ms.subtract_ms(CUTOFF_GUARD_MS);
                let votes =
                    closes_ms.iter().filter(|vote_ms| (close_ms..=time_ms).contains(vote_ms));
                let status = match votes.count() {
                    0..=2 => return None,
                    3..=4 => CloseStatus::Degraded,
                    _ => CloseStatus::Complete,
                };
                Some(CutoffClose {
                    close_ms,
                    status,
                    unconfirmed_validators: ValidatorMask::EMPTY,
                    overloaded_validators: ValidatorMask::EMPTY,
                })
            });
        TestBlock { cutoff_close, ..TestBlock::new(height, time_ms, &self.transactions[start..]) }
    }

    fn draw_transaction(&mut self, time_ms: Timestamp, parent: &Model) -> Transaction {
        let rng = &mut self.rng;
        let recent = &self.transactions[self.transactions.len().saturating_sub(100)..];
        if let Some(copy) = recent.choose(rng).filter(|_| rng.random_bool(0.2)) {
            return copy.clone();
        }
        // Keys come into use gradually, so that registrations occur throughout the chain.
        let keys = &self.keys[..KEY_COUNT.min(6 + self.blocks.len() / 8)];
        let (sender, target) = (*keys.choose(rng).unwrap(), *keys.choose(rng).unwrap());
        let recent_auctions = parent.auctions.values();
        let recent_auctions: Vec<_> =
            recent_auctions.filter(|auction| auction.cutoff_ms.add_ms(500) > time_ms).collect();
        let operation = match rng.random_range(0..10) {
            0 => Operation::RegisterAccount {
                public_key: target,
                roles: Roles { operator: rng.random(), auctioneer: rng.random(), ..Roles::NONE },
            },
            1 => Operation::AnnounceAuction {
                open_ms: time_ms.add_ms(rng.random_range(0..1000)),
                cutoff_ms: time_ms.add_ms(rng.random_range(1950..2300)),
            },
            2..6 => {
                let auction = recent_auctions.choose(rng);
                let auction_id = auction.map_or(AuctionId::ZERO, |auction| auction.id);
                create_bid(auction_id, rng.random_range(0..2), rng.random_range(0..3))
            }
            _ => {
                let amount_cents = rng.random_range(0..INITIAL_BALANCE_CENTS / 2);
                Operation::Transfer { recipient: target, amount_cents, memo: Vec::new() }
            }
        };
        let lifetimes_ms = [0, 1, 300, 700, 3000, 30_000, MAX_EXPIRY_MS, MAX_EXPIRY_MS + 1];
        let expiry_ms = time_ms.add_ms(*lifetimes_ms.choose(rng).unwrap());
        self.fixture.create_transaction(sender, expiry_ms, operation)
    }

    /// Executes every block with up to `max_ancestors` uncommitted, restarting from random snapshots.
    fn execute_speculatively(&mut self, max_ancestors: usize) -> Vec<BlockOutput> {
        let mut ledger = Fixture::new().ledger;
        let mut overlays = VecDeque::new();
        let mut outputs = Vec::new();
        let mut oldest_height = Height(0);
        for block in &self.blocks {
            let (output, overlay) = block.execute_on(&ledger, &overlays.iter().collect::<Vec<_>>());
            outputs.push(output);
            overlays.push_back(overlay);
            let is_drained = self.rng.random_bool(0.02);
            let kept_count = if is_drained { 0 } else { max_ancestors };
            while overlays.len() > kept_count {
                ledger.commit_block(overlays.pop_front().unwrap());
                if let Some(snapshot) = ledger.take_pending_snapshot()
                    && self.rng.random_bool(0.2)
                {
                    let mut bytes = Vec::new();
                    oldest_height = snapshot.write_to(&mut bytes).unwrap().height;
                    let context = Arc::clone(&self.fixture.chain.context);
                    ledger = Ledger::from_snapshot(context, &bytes[..]).unwrap();
                }
                let tip = ledger.get_height();
                oldest_height = oldest_height.max(tip.subtract_blocks(HISTORY_BLOCKS as u64));
                self.check_tip(&ledger);
                let height = Height(self.rng.random_range(oldest_height.0..=tip.0));
                self.check_state_at(&ledger, height);
            }
        }
        outputs
    }

    fn check_tip(&self, ledger: &Ledger) {
        let model = &self.models[ledger.get_height().0 as usize];
        assert_eq!(ledger.get_time_ms(), model.time_ms);
        self.check_state_at(ledger, ledger.get_height());
        let cutoffs = model.auctions.values().map(|auction| auction.cutoff_ms);
        let next_cutoff_ms = cutoffs.filter(|&cutoff_ms| cutoff_ms > model.time_ms).min();
        assert_eq!(ledger.find_next_cutoff(model.time_ms), next_cutoff_ms);
        let ids = self.transactions.iter().map(Transaction::get_id);
        for id in ids.filter(|id| !id.is_expired_at(model.time_ms)) {
            assert_eq!(ledger.find_position(&id), model.positions.get(&id).copied());
        }
    }

    fn check_state_at(&self, ledger: &Ledger, height: Height) {
        let model = &self.models[height.0 as usize];
        let mut supply_cents = 0;
        for key in &self.keys {
            let account = ledger.get_account_at(key, height).unwrap();
            assert_eq!(account, model.accounts.get(key).copied());
            supply_cents += account.map_or(0, |account| account.balance_cents);
        }
        assert_eq!(supply_cents, GENESIS_ACCOUNT_COUNT as u64 * INITIAL_BALANCE_CENTS);
        for id in self.models.last().unwrap().auctions.keys() {
            assert_eq!(ledger.get_auction_at(id, height), Ok(model.auctions.get(id).copied()));
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn output_matches_the_model_with_any_number_of_uncommitted_ancestors(
        seed in any::<u64>(),
        few_ancestors in 1..5_usize,
    ) {
        let mut chain = RandomChain::generate(seed);
        let mut ledger = Fixture::new().ledger;
        let outputs: Vec<_> = chain.blocks.iter().map(|block| block.commit_to(&mut ledger)).collect();
        for (output, expected) in outputs.iter().zip(&chain.expected_results) {
            assert_eq!(&output.results, expected);
        }
        for max_ancestors in [few_ancestors, SNAPSHOT_DISTANCE_BLOCKS as usize - 1] {
            assert_eq!(chain.execute_speculatively(max_ancestors), outputs);
        }
    }
}

#[test]
fn random_chains_reach_every_outcome_of_the_model() {
    let chains: Vec<_> = (0..4).map(RandomChain::generate).collect();
    let results = chains.iter().flat_map(|chain| chain.expected_results.iter().flatten());
    // A drop, and every result of the model: all but `InvalidPublicKey` and `LimitExceeded`.
    assert_eq!(results.collect::<HashSet<_>>().len(), 13);
    let auctions = chains.iter().flat_map(|chain| chain.models.last().unwrap().auctions.values());
    let closed = auctions.filter(|auction| auction.closing.is_some());
    let observations = closed.map(|auction| auction.is_cutoff_close_observed);
    assert_eq!(observations.collect::<HashSet<_>>().len(), 2);
}

#[test]
fn discarded_sibling_has_no_effect() {
    let mut fixture = Fixture::new();
    let (time_ms, expiry_ms) = (fixture.get_time_after(1), fixture.get_time_after(1000));
    let transfer = create_transfer(2, INITIAL_BALANCE_CENTS);
    let transfer = fixture.create_transaction(get_key(1), expiry_ms, transfer);
    let block = fixture.create_child(time_ms, &[transfer]);
    let (discarded_output, _) = block.execute_on(&fixture.ledger, &[]);
    assert_eq!(discarded_output.results, [Some(TransactionResult::Applied)]);
    assert_eq!(block.commit_to(&mut fixture.ledger), discarded_output);
}

#[test]
fn a_mirror_answers_as_its_ledger_from_any_copy_on() {
    let (chain, mut ledger) = (RandomChain::generate(1), Fixture::new().ledger);
    let mut mirror = dalton_ledger::LedgerMirror::default();
    let read_state = |ledger: &Ledger| {
        let heights =
            [0, 1, 64, 65].map(|age_blocks| ledger.get_height().subtract_blocks(age_blocks));
        let read_accounts = |height| {
            Vec::from_iter(chain.keys.iter().map(|key| ledger.get_account_at(key, height)))
        };
        let positions = chain.transactions.iter().map(|it| ledger.find_position(&it.get_id()));
        (ledger.get_time_ms(), heights.map(read_accounts), Vec::from_iter(positions))
    };
    for blocks in chain.blocks.chunks(3) {
        let previous = mirror.get_ledger().map(read_state);
        blocks.iter().for_each(|block| drop(block.commit_to(&mut ledger)));
        assert_eq!(mirror.get_ledger().map(read_state), previous);
        let mut updates = ledger.take_mirror_updates();
        if ledger.get_height() == Height(30) {
            updates = vec![ledger.create_mirror_copy()];
        } else {
            assert_eq!(updates[0].is_copy(), previous.is_none());
        }
        updates.into_iter().for_each(|update| mirror.apply_update(update));
        assert_eq!(mirror.get_ledger().map(read_state), Some(read_state(&ledger)));
    }
}
