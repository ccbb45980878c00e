//! The runbook's chain recovery from seeded states. The seed selects the history, the disks and the
//! store. `DALTON_RECOVERY_SEED` adds an offset to every seed.

use std::sync::Arc;

use dalton_archive::ArchiveWriter;
use dalton_client::{Bid, SharedConfigurations, seal_bids};
use dalton_node_recovery::RecoveryEvidence;
use dalton_types::testing::create_auction_terms;
use dalton_types::{AuctionId, BidContent, BlockEntry, BlockHeader};
use rand::prelude::*;

use super::*;

const HOUR_MS: u64 = 3_600_000;
/// The validator that can stop early, or miss the recovery.
const LAST_INDEX: usize = VALIDATOR_COUNT - 1;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disk {
    Intact,
    WithoutLog,
    Empty,
}

#[derive(Debug)]
struct Case {
    window_ms: u64,
    /// Each step commits a transfer, an update or an auction, and waits for that many blocks.
    steps: Vec<(u8, u64)>,
    /// The last validator stops before this step.
    stop_index: usize,
    disks: [Disk; VALIDATOR_COUNT],
    is_last_absent: bool,
    /// The store ends at most this many blocks below the chain's end.
    store_lag_blocks: u64,
    /// The proofs of this many of the store's last blocks are votes for the block after them.
    indirect_proof_count: u64,
    has_tail: bool,
    has_damaged_tail: bool,
    has_snapshots: bool,
}

impl Case {
    fn from_seed(seed: u64) -> Self {
        let rng = &mut StdRng::seed_from_u64(seed);
        let step_count = rng.random_range(1..6);
        let steps = (0..step_count).map(|_| (rng.random_range(0..3), rng.random_range(0..100)));
        let steps = steps.collect();
        let mut disks = [(); VALIDATOR_COUNT].map(|()| match rng.random_range(0..8) {
            0 => Disk::Intact,
            1 => Disk::WithoutLog,
            _ => Disk::Empty,
        });
        let is_last_absent = rng.random_bool(0.5);
        if is_last_absent || rng.random_bool(0.3) {
            disks[LAST_INDEX] = Disk::Intact;
        }
        // A quorum of logs needs no recovery.
        for disk in disks[..2].iter_mut().filter(|disk| **disk == Disk::Intact) {
            *disk = Disk::WithoutLog;
        }
        Self {
            window_ms: *[500, 2000, MAX_WINDOW_MS].choose(rng).unwrap(),
            steps,
            stop_index: rng.random_range(0..2 * step_count),
            disks,
            is_last_absent,
            store_lag_blocks: *[1, 5, 40, 150].choose(rng).unwrap(),
            indirect_proof_count: rng.random_range(0..3),
            has_tail: rng.random_bool(0.75),
            has_damaged_tail: rng.random_bool(0.2),
            has_snapshots: rng.random_bool(0.6),
        }
    }

    fn list_participants(&self) -> Range<usize> {
        0..VALIDATOR_COUNT - usize::from(self.is_last_absent)
    }
}

impl Fixture {
    async fn submit_operation(&self, sender: usize, operation: Operation) -> BlockEntry {
        let key = &self.cluster.chain.account_keys[sender];
        let transaction = self.client.create_transaction(key, operation).await.unwrap();
        commit_transaction(&self.client, transaction).await.inclusion.entry
    }

    async fn apply_operation(&self, sender: usize, operation: Operation) {
        let entry = self.submit_operation(sender, operation).await;
        assert!(entry.result.is_success(), "{entry:?}");
    }

    /// Returns an auction with one bid, once the validators have a sealing key.
    pub(super) async fn create_auction(&self) -> AuctionId {
        let mut auction = None;
        wait_until(async || {
            let terms = create_auction_terms(get_unix_time_ms().add_ms(HOUR_MS)).into();
            let entry = self.submit_operation(0, Operation::CreateAuction { terms }).await;
            auction = self.client.get_sealed_auction(entry.id.into()).await.unwrap().value;
            auction.is_some()
        })
        .await;
        let (auction, chain) = (auction.unwrap(), &self.cluster.chain);
        let content = BidContent { amount_cents: 500, rate_ppm: Some(42_150) };
        let bids = [Bid { bid_id: 0, version: 1, content }];
        let operations = seal_bids(&chain.account_keys[1], chain.context.chain_id, &auction, &bids);
        self.apply_operation(1, operations.unwrap().remove(0)).await;
        auction.summary.id
    }

    async fn commit_change(&mut self, change: ConfigurationChange) {
        self.cluster.configurations = SharedConfigurations::new(self.cluster.chain.context.clone());
        let cluster = &self.cluster;
        let chain = self.client.get_current_configurations().await.unwrap();
        cluster.configurations.append_proofs(chain.get_proofs()).unwrap();
        cluster.commit_update(&self.client, vec![change]).await;
    }

    /// Runs the steps, and stops every node. Returns the auctions and the blocks of store `a`.
    async fn create_history(&mut self, case: &Case) -> (Vec<AuctionId>, Vec<Arc<CommittedBlock>>) {
        let mut auction_ids = Vec::new();
        self.start_archive(0);
        for (index, &(kind, block_count)) in case.steps.iter().enumerate() {
            if index == case.stop_index {
                self.cluster.stop_node(LAST_INDEX);
            }
            match kind {
                0 => {
                    // Without leaders, the next configuration can differ only in its number.
                    let indexes = (0..block_count as u16 % 2).map(ValidatorIndex).collect();
                    self.commit_change(ConfigurationChange::SetRecoveryLeaders { indexes }).await
                }
                1 => auction_ids.push(self.create_auction().await),
                _ => {}
            }
            self.cluster.wait_for_height(0, self.get_tip().await.add_blocks(block_count)).await;
            self.old_transfers.extend(self.cluster.commit_transfers(2).await);
        }
        let height = self.get_tip().await.add_blocks(2);
        self.wait_for_archive(0, |status| status.followed_height >= height).await;
        self.cluster.stop_running_nodes();
        wait_until(async || {
            let tail = self.open_store(0).await.read_tail().await.unwrap();
            tail.get_last_header().height >= height
        })
        .await;
        self.stop_archive(0);
        let (tail, mut blocks) = (self.open_store(0).await.read_tail().await.unwrap(), Vec::new());
        for height in 1..=height.0 {
            blocks.push(tail.read_block(Height(height)).await.unwrap());
        }
        (auction_ids, blocks)
    }

    /// Replaces the archive's store by that of a node that was killed earlier. Returns the height of
    /// its last intact block.
    async fn create_killed_store(&mut self, case: &Case, blocks: &[Arc<CommittedBlock>]) -> Height {
        let configurations = self.open_store(0).await.get_configurations();
        let count = blocks.len().saturating_sub(case.store_lag_blocks as usize).max(1);
        let (child, mut blocks) = (&blocks[count].record, blocks[..count].to_vec());
        let mut proof = child.proof.clone();
        proof.descendants.insert(0, child.header.clone());
        let last_blocks = blocks.iter_mut().rev().take(case.indirect_proof_count as usize);
        for block in last_blocks.take_while(|block| !block.record.header.ends_epoch) {
            Arc::make_mut(block).record.proof = proof.clone();
            proof.descendants.insert(0, block.record.header.clone());
        }

        self.archives[0].config.store = "b".to_owned().into();
        let store = self.archives[0].config.store.create_store(self.directory.path()).unwrap();
        let context = self.cluster.chain.context.clone();
        let archive = dalton_archive::Archive::open_or_create(store, context, case.window_ms);
        let archive = archive.await.unwrap();
        let get_window = |block: &CommittedBlock| block.record.header.time_ms.0 / case.window_ms;
        let last_window = get_window(&blocks[count - 1]);
        let window_end = blocks.partition_point(|block| get_window(block) < last_window);
        let has_intact_tail = case.has_tail && !case.has_damaged_tail;
        let height = Height(if has_intact_tail { count } else { window_end } as u64);
        let proofs = configurations.get_proofs();
        let count_proofs = |height| proofs.partition_point(|it| it.block.header.height <= height);
        archive.store_configurations(&proofs[..count_proofs(Height(count as u64))]).await.unwrap();
        let mut writer = ArchiveWriter::new(archive);
        for block in blocks {
            writer.append_block(block).await.unwrap();
        }
        if case.has_tail {
            writer.store_tail().await.unwrap();
        }
        for prefix in ["snapshots", "snapshot-markers"].map(|it| format!("{it}/000000000")) {
            let [source, target] = ["a", "b"].map(|name| self.get_path(name).join(&prefix));
            for path in fs::read_dir(source).into_iter().flatten().filter(|_| case.has_snapshots) {
                let path = path.unwrap().path();
                fs::create_dir_all(&target).unwrap();
                fs::copy(&path, target.join(path.file_name().unwrap())).unwrap();
            }
        }

        if case.has_tail && case.has_damaged_tail {
            let path = list_files(&self.get_path("b/tails")).remove(0);
            let mut bytes = fs::read(&path).unwrap();
            let offset = bytes.len() / 2;
            bytes[offset..][..32].fill(0xaa);
            fs::write(&path, bytes).unwrap();
            let (mut evidence, context) =
                (RecoveryEvidence::default(), &self.cluster.chain.context);
            let error = evidence.add_archive(context.clone(), self.get_store()).await.unwrap_err();
            assert!(error.to_string().contains("tails/"), "{error}");
            fs::remove_file(path).unwrap();
        }
        // A proof is stored only after its block.
        let directory = self.get_path("b/configurations/000000000");
        for number in count_proofs(height) + 1..=count_proofs(Height(count as u64)) {
            fs::remove_file(directory.join(format!("{number:012}"))).unwrap();
        }
        height
    }

    /// Follows the runbook. Returns the recovery block, and the height that the proposal names as lost.
    async fn follow_runbook(
        &mut self,
        case: &Case,
        disk_height: Height,
        store_height: Height,
    ) -> (BlockHeader, Option<Height>) {
        let (indexes, mut height) = (case.list_participants(), disk_height);
        if store_height > disk_height.max(Height(case.indirect_proof_count))
            && let Some(index) = indexes.clone().find(|&index| case.disks[index] == Disk::Empty)
        {
            let config = &self.cluster.configs[index];
            let range = restore_validator(config, self.get_store(), false).await.unwrap();
            assert!(
                range.errors.is_empty() && range.unstored_update_heights.is_empty(),
                "{range:?}"
            );
            height = height.max(range.last_height);
        }
        let (store, cluster) = (self.get_store(), &mut self.cluster);
        indexes.clone().for_each(|index| cluster.start_node(index, None));
        for index in indexes.clone() {
            cluster.wait_for_height(index, height).await;
        }
        cluster.stop_running_nodes();

        let mut evidence = cluster.export_reports(indexes.clone());
        let lost_height = evidence.add_archive(cluster.chain.context.clone(), store).await.unwrap();
        let (proposal, plan) = propose_recovery(&cluster.configs[0], evidence).unwrap();
        let approve_at = |index| cluster.approve_recovery(index, &proposal).unwrap();
        let approvals = Vec::from_iter(indexes.clone().map(approve_at));
        for index in indexes.clone() {
            assert!(cluster.install_proposal(index, &proposal, &approvals).unwrap().can_vote);
        }
        cluster.start_installed_nodes(indexes);
        (plan.get_recovery_header().clone(), lost_height)
    }
}

async fn check_recovery(seed: u64) {
    let offset = std::env::var("DALTON_RECOVERY_SEED").map_or(0, |text| text.parse().unwrap());
    let case = Case::from_seed(seed + offset);
    println!("{case:?}");
    let mut fixture = Fixture::start(&["a"], case.window_ms, false).await;
    let (auction_ids, blocks) = fixture.create_history(&case).await;
    let store_height = fixture.create_killed_store(&case, &blocks).await;
    let mut disk_heights = [Height(0); VALIDATOR_COUNT];
    for (index, config) in fixture.cluster.configs.iter().enumerate() {
        // The check lowers its thread's priority.
        let check_data = || dalton_node::check_validator_data(config).unwrap().height;
        disk_heights[index] = std::thread::scope(|scope| scope.spawn(check_data).join().unwrap());
        match case.disks[index] {
            Disk::Intact => {}
            Disk::WithoutLog => fs::remove_dir_all(config.data_directory.join("wal")).unwrap(),
            Disk::Empty => {
                fixture.cluster.delete_data_directory(index);
                disk_heights[index] = Height(0);
            }
        }
    }
    let disk_height = *disk_heights[case.list_participants()].iter().max().unwrap();
    let (recovery, lost_height) = fixture.follow_runbook(&case, disk_height, store_height).await;
    assert!(recovery.height > disk_height.max(store_height), "{recovery:?}");
    if store_height > Height(0) {
        let tail = fixture.open_store(0).await.read_tail().await.unwrap();
        let target = tail.read_block(store_height).await.unwrap().record.proof.votes.target;
        assert!(target.height == store_height || lost_height == Some(store_height.add_blocks(1)));
    }

    if case.is_last_absent {
        if disk_heights[LAST_INDEX] >= recovery.height {
            let error = fixture.cluster.run_until_failure(LAST_INDEX).await.to_string();
            assert!(error.contains("recovery has discarded it"), "{error}");
            fixture.cluster.delete_data_directory(LAST_INDEX);
        }
        fixture.cluster.start_node(LAST_INDEX, None);
    }
    fixture.client = fixture.cluster.create_client();
    for index in 0..VALIDATOR_COUNT {
        let is_recovered = |status: &dalton_types::ValidatorStatus| {
            status.is_voting && status.committed_height > recovery.height
        };
        fixture.cluster.wait_for_status(index, is_recovered).await;
    }
    // The recovery can discard the archive's registration.
    let (public_key, address) = (fixture.archives[0].key.get_public_key(), fixture.get_address(0));
    fixture.commit_change(ConfigurationChange::SetArchive { public_key, address }).await;
    fixture.start_archive(0);
    let height = fixture.get_tip().await;
    fixture.wait_for_archive(0, |status| status.followed_height >= height).await;
    if case.window_ms < MAX_WINDOW_MS {
        fixture.wait_for_copies(1).await;
    }
    let is_kept = |header: &BlockHeader| header.height < recovery.height;
    for transfer in fixture.old_transfers.iter().rev().step_by(7) {
        if is_kept(&transfer.1.block.header) {
            fixture.assert_found(transfer).await;
        }
    }

    for auction_id in auction_ids {
        let auction = fixture.client.get_sealed_auction(auction_id).await.unwrap().value;
        let entry = fixture.submit_operation(0, Operation::CancelAuction { auction_id }).await;
        assert_eq!(entry.result.is_success(), auction.is_some_and(|it| !it.is_finished()));
    }
    let auction_id = fixture.create_auction().await;
    fixture.apply_operation(1, Operation::WithdrawBid { auction_id, bid_id: 0, version: 2 }).await;
    let cutoff_ms = get_unix_time_ms().add_ms(2 * HOUR_MS);
    fixture.apply_operation(0, Operation::PostponeAuction { auction_id, cutoff_ms }).await;
    let indexes = vec![ValidatorIndex(2)];
    fixture.commit_change(ConfigurationChange::SetRecoveryLeaders { indexes }).await;
    fixture.apply_operation(0, Operation::CancelAuction { auction_id }).await;
    // The quorum then needs the last validator.
    fixture.cluster.stop_node(0);
    fixture.cluster.commit_transfers(1).await;
    fixture.wait_for_archive(0, |status| status.failures.is_empty()).await;
}

macro_rules! define_seed_tests {
    ($($name:ident: $seed:literal),*) => {$(
        #[tokio::test(flavor = "multi_thread")]
        async fn $name() {
            check_recovery($seed).await;
        }
    )*};
}

define_seed_tests!(seed_0: 0, seed_1: 1, seed_2: 2, seed_3: 3, seed_4: 4, seed_5: 5);
