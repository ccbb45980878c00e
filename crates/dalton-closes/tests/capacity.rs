//! The block rule with committed budgets: 64 equal stakes, 150 ms blocks and the default capacity.

use dalton_closes::block_rule::Derivation;
use dalton_types::testing::{GENESIS_TIME_MS, TestChain};
use dalton_types::*;

const INTERVAL_MS: u64 = 150;
const STAKE_SHARE_BYTES_PER_S: u64 = 72_000_000 / 64;
const UNLIMITED_BYTES_PER_S: u64 = 40_000_000;
const BATCH_BYTES: u32 = 7500;

struct Chain {
    context: std::sync::Arc<ChainContext>,
    budgets: OwnerBudgets,
    rules_version: RulesVersion,
}

fn create_batches(owner: u16, kind: SlotKind, size_bytes: u64) -> impl Iterator<Item = BatchId> {
    let (owner, digest) = (ValidatorIndex(owner), Digest::ZERO);
    let slots = kind.iter_slots(GENESIS_TIME_MS, Timestamp(u64::MAX));
    let count = (size_bytes / u64::from(BATCH_BYTES)) as usize;
    slots.take(count).map(move |flush_ms| BatchId {
        owner,
        flush_ms,
        size_bytes: BATCH_BYTES,
        digest,
    })
}

impl Chain {
    fn new() -> Self {
        Self {
            context: TestChain::new(&[1; 64], 1).context,
            budgets: OwnerBudgets::IDLE,
            rules_version: RulesVersion::CURRENT,
        }
    }

    fn commit_block(&mut self, mut supported_batches: Vec<BatchId>) -> Vec<BatchId> {
        supported_batches.sort();
        let (rules_version, time_ms) = (self.rules_version, GENESIS_TIME_MS.add_ms(INTERVAL_MS));
        let batches = Derivation { rules_version, time_ms, supported_batches }.select_batches(
            &self.context,
            Height(1),
            GENESIS_TIME_MS,
            &self.budgets,
            |_| false,
        );
        self.budgets =
            self.budgets.apply_block(&self.context, rules_version, INTERVAL_MS, &batches);
        assert_eq!(decode::<OwnerBudgets>(&encode(&self.budgets)).unwrap(), self.budgets);
        batches
    }

    /// Returns each owner's committed rate over `block_count` blocks.
    fn measure_rates(&mut self, block_count: u64, get_demand: impl Fn(u16) -> u64) -> Vec<u64> {
        let offer = |owner| {
            create_batches(owner, SlotKind::Regular, get_demand(owner) * INTERVAL_MS / 1000)
        };
        let (offered, mut sizes_bytes): (Vec<_>, _) = ((0..64).flat_map(offer).collect(), [0; 64]);
        for id in (0..block_count).flat_map(|_| self.commit_block(offered.clone())) {
            sizes_bytes[id.owner.to_usize()] += u64::from(id.size_bytes);
        }
        sizes_bytes.map(|size_bytes| size_bytes * 1000 / (block_count * INTERVAL_MS)).into()
    }
}

#[test]
fn one_owner_gets_the_sustained_capacity_until_others_compete() {
    let mut chain = Chain::new();
    for (owner_count, expected) in [(1, 20_000_000), (4, 5_000_000), (64, STAKE_SHARE_BYTES_PER_S)]
    {
        let get_demand = |owner| UNLIMITED_BYTES_PER_S * u64::from(owner < owner_count);
        chain.measure_rates(20, get_demand);
        for rate in chain.measure_rates(20, get_demand).into_iter().take(owner_count.into()) {
            assert!(rate.abs_diff(expected) < expected / 100, "{owner_count} owners: {rate}");
        }
    }
}

#[test]
fn flooders_that_start_together_stay_near_their_stake_share_and_take_nothing_from_others() {
    let mut chain = Chain::new();
    chain.measure_rates(20, |owner| if owner < 21 { 0 } else { 250_000 });
    let get_demand = |owner| if owner < 21 { UNLIMITED_BYTES_PER_S } else { 250_000 };
    let first_block = chain.measure_rates(1, get_demand);
    assert!(first_block[0] * INTERVAL_MS <= STAKE_SHARE_BYTES_PER_S * 500);
    let rates = chain.measure_rates(40, get_demand);
    assert!(rates[..21].iter().all(|&rate| rate <= STAKE_SHARE_BYTES_PER_S * 101 / 100));
    assert_eq!(rates[21..], [250_000; 43]);
}

#[test]
fn bids_up_to_the_overdraft_enter_a_block_behind_any_backlog_of_transfers() {
    let mut chain = Chain::new();
    chain.measure_rates(5, |_| UNLIMITED_BYTES_PER_S);
    let overdraft_bytes = chain.budgets.list_rates(&chain.context)[0].bid_overdraft_bytes;
    let bids: Vec<_> = create_batches(0, SlotKind::Bid, 2 * overdraft_bytes).collect();
    let transfers = create_batches(0, SlotKind::Regular, 10_000_000);
    let mut committed = chain.commit_block(transfers.chain(bids.clone()).collect());
    committed.retain(BatchId::is_in_bid_slot);
    let covered_count = (overdraft_bytes / u64::from(BATCH_BYTES)) as usize;
    assert!(committed.starts_with(&bids[..covered_count]) && committed.len() <= covered_count + 1);
}

#[test]
fn the_default_capacity_of_a_block_follows_its_rules_version() {
    let mut chain = Chain::new();
    for (rules_version, total_bytes_per_s, total_overdraft_bytes) in [
        (RulesVersion::V2, 25_000_000, 30_000_000),
        (RulesVersion::V3, 25_000_000, 30_000_000),
        (RulesVersion::V4, 72_000_000, 86_400_000),
    ] {
        chain.rules_version = rules_version;
        chain.measure_rates(5, |_| 2_000_000);
        let rate = chain.measure_rates(20, |_| 2_000_000)[0];
        assert!((64 * rate).abs_diff(total_bytes_per_s) < total_bytes_per_s / 100, "{rate}");
        let rate = chain.budgets.list_rates_under(&chain.context, rules_version)[0];
        assert_eq!(64 * rate.bid_overdraft_bytes, total_overdraft_bytes);
    }
}

#[test]
fn the_debt_of_bids_limits_transfers_only_before_rules_version_4() {
    for (rules_version, is_limited) in [(RulesVersion::V3, true), (RulesVersion::V4, false)] {
        let mut chain = Chain { rules_version, ..Chain::new() };
        chain.commit_block(create_batches(0, SlotKind::Bid, 1_000_000).collect());
        assert_eq!(chain.measure_rates(1, |_| 1_000_000)[0] < 1_000_000, is_limited);
    }
}

#[test]
fn one_refill_pays_for_both_kinds_of_slots_and_lasting_bids_come_first() {
    for transfer_bytes in [1_000_000, 0] {
        let (mut chain, mut sizes_bytes) = (Chain::new(), [0, 0]);
        for block_index in 0..120 {
            let transfers = create_batches(0, SlotKind::Regular, transfer_bytes);
            let bids = create_batches(0, SlotKind::Bid, 300_000);
            // The other owners leave no fair share above the stake share.
            let others = (1..64).flat_map(|owner| create_batches(owner, SlotKind::Regular, 60_000));
            for id in chain.commit_block(transfers.chain(bids).chain(others).collect()) {
                if id.owner == ValidatorIndex(0) && block_index >= 20 {
                    sizes_bytes[usize::from(id.is_in_bid_slot())] += u64::from(id.size_bytes);
                }
            }
        }
        let block_bytes = STAKE_SHARE_BYTES_PER_S * INTERVAL_MS / 1000;
        let percents = sizes_bytes.map(|size_bytes| (size_bytes + block_bytes / 2) / block_bytes);
        assert_eq!(percents, [0, 100]);
    }
}
