//! An empty validator, index 0, synchronizes in virtual time from three peers, of which 1 may lie.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use dalton_sync::{Host, Progress, SyncMessage, SyncRequest, Synchronizer};
use dalton_types::testing::TestChain;
use dalton_types::*;

const LAST_HEIGHT: Height = Height(200);
const SNAPSHOT_HEIGHT: Height = Height(64);
const CHUNK_COUNT: usize = 40;
const BYZANTINE_VALIDATOR: usize = 1;
const STEP: Duration = Duration::from_millis(5);

static CHAIN: LazyLock<TestChain> = LazyLock::new(|| {
    TestChain::with_genesis_change(&[1; 4], 2, |genesis| {
        genesis.parameters.snapshot_interval_blocks = 64
    })
});
static CHUNKS: LazyLock<Vec<Bytes>> = LazyLock::new(|| {
    (0..CHUNK_COUNT as u8).map(|index| vec![index; SNAPSHOT_CHUNK_BYTES].into()).collect()
});
static BLOCKS: LazyLock<Vec<Arc<CommittedBlock>>> = LazyLock::new(|| {
    let mut parent = CHAIN.context.genesis_header.clone();
    let create_block = |height| {
        let transfer = CHAIN.sign_transfer(1, parent.time_ms.add_ms(1000));
        let mut block =
            CHAIN.commit_block(&parent, vec![CHAIN.create_batch(0, parent.time_ms, &[transfer])]);
        if height == LAST_HEIGHT.0 {
            let digests: Vec<_> = CHUNKS.iter().map(|chunk| Digest::hash_bulk(chunk)).collect();
            let digest = SnapshotId::compute_digest(&digests);
            block.record.header.snapshot = SnapshotId { height: SNAPSHOT_HEIGHT, digest };
            block.record.proof = certify_header(&block.record.header, 4);
        }
        parent = block.record.header.clone();
        Arc::new(block)
    };
    (1..=LAST_HEIGHT.0).map(create_block).collect()
});

/// The child of the last of `BLOCKS`, with about 1 MB.
static LARGE_BLOCK: LazyLock<Arc<CommittedBlock>> = LazyLock::new(|| {
    let parent = &BLOCKS.last().unwrap().record.header;
    let transfers =
        Vec::from_iter((0..6000).map(|_| CHAIN.sign_transfer(1, parent.time_ms.add_ms(1000))));
    let create_batch = |(owner, transfers)| CHAIN.create_batch(owner, parent.time_ms, transfers);
    CHAIN.commit_block(parent, (0..).zip(transfers.chunks(2000)).map(create_batch).collect()).into()
});

fn certify_header(header: &BlockHeader, signer_count: u16) -> CommitProof {
    let votes =
        CHAIN.sign_quorum(Phase::Commit, header, View(1), (0..signer_count).map(ValidatorIndex));
    CommitProof { descendants: Vec::new(), votes: Arc::new(votes) }
}

#[derive(Default)]
struct MemoryHost {
    blocks: BTreeMap<Height, Arc<CommittedBlock>>,
    snapshot: Option<Vec<Bytes>>,
    committed_height: Height,
    /// `None` is the genesis configuration alone.
    configurations: Option<Arc<ConfigurationChain>>,
    is_disk_full: bool,
    outbox: Vec<(ValidatorIndex, SyncMessage)>,
}

impl Host for MemoryHost {
    fn send_message(&mut self, recipient: ValidatorIndex, message: SyncMessage) {
        self.outbox.push((recipient, message));
    }

    fn get_configurations(&self) -> Arc<ConfigurationChain> {
        let create_chain = || Arc::new(ConfigurationChain::new(CHAIN.context.clone()));
        self.configurations.clone().unwrap_or_else(create_chain)
    }

    fn append_configurations(&mut self, proofs: &[ConfigurationProof]) {
        let mut chain = self.get_configurations();
        Arc::make_mut(&mut chain).append_proofs(proofs).unwrap();
        self.configurations = Some(chain);
    }

    fn get_last_height(&self) -> Height {
        self.blocks.keys().next_back().copied().unwrap_or_default()
    }

    fn list_gaps(&self, last_height: Height) -> Vec<Range<u64>> {
        let missing: Vec<_> = (1..=last_height.0)
            .filter(|&height| !self.blocks.contains_key(&Height(height)))
            .collect();
        let runs = missing.chunk_by(|lower, higher| lower + 1 == *higher);
        runs.map(|run| run[0]..run[0] + run.len() as u64).collect()
    }

    fn read_record(&self, height: Height) -> Option<BlockRecord> {
        Some(self.blocks.get(&height)?.record.clone())
    }

    fn read_batches(&self, height: Height) -> Option<Vec<Arc<Batch>>> {
        Some(self.blocks.get(&height)?.batches.clone())
    }

    fn store_block(&mut self, block: Arc<CommittedBlock>) {
        let expected = BLOCKS.get(block.record.header.height.0 as usize - 1);
        let expected = expected.unwrap_or_else(|| &LARGE_BLOCK);
        assert!(
            block.record == expected.record && block.batches == expected.batches,
            "a false block"
        );
        self.blocks.insert(block.record.header.height, block);
    }

    fn get_snapshot_height(&self) -> Height {
        self.snapshot.as_ref().map_or(Height(0), |_| SNAPSHOT_HEIGHT)
    }

    fn read_chunk(&self, height: Height, index: u32) -> Option<Bytes> {
        let chunks = self.snapshot.as_ref().filter(|_| height == SNAPSHOT_HEIGHT)?;
        Some(chunks.get(index as usize).cloned().unwrap_or_default())
    }

    fn store_snapshot(&mut self, height: Height, chunks: Vec<Bytes>) {
        assert!(height == SNAPSHOT_HEIGHT && chunks == *CHUNKS, "a false snapshot");
        self.snapshot = Some(chunks);
    }

    fn restore_ledger(&mut self) {
        let recent_count = CHAIN.context.parameters.get_recent_window_ms() / 150 + 1;
        let gaps = self.list_gaps(SNAPSHOT_HEIGHT);
        assert!(gaps.iter().all(|gap| gap.end <= SNAPSHOT_HEIGHT.0 - recent_count), "{gaps:?}");
        self.committed_height = SNAPSHOT_HEIGHT;
    }
}

struct Cluster {
    now: MonotonicTime,
    nodes: Vec<(Synchronizer, MemoryHost)>,
    /// Every delivered or dropped message, with its sender.
    log: Vec<(usize, SyncMessage)>,
}

impl Cluster {
    fn new() -> Self {
        let create_full_host = |_| MemoryHost {
            blocks: BLOCKS
                .iter()
                .map(|block| (block.record.header.height, block.clone()))
                .collect(),
            snapshot: Some(CHUNKS.clone()),
            committed_height: LAST_HEIGHT,
            ..MemoryHost::default()
        };
        let hosts = [MemoryHost::default()].into_iter().chain((1..4).map(create_full_host));
        let nodes =
            hosts.map(|host| (Synchronizer::new(host.committed_height, &host), host)).collect();
        Self { now: MonotonicTime(1 << 40), nodes, log: Vec::new() }
    }

    /// Runs for `duration`. `tamper` changes the Byzantine validator's messages, or drops them by
    /// returning `false`.
    fn run_for(&mut self, duration: Duration, tamper: impl Fn(&mut SyncMessage) -> bool) {
        for step in 0..duration.as_millis() / STEP.as_millis() {
            self.now = self.now + STEP;
            for index in 0..4 {
                let (synchronizer, host) = &mut self.nodes[index];
                if step % 100 == 0 {
                    // The other validators neither need nor get anything from index 0.
                    let peers = (1..4).filter(|_| index == 0);
                    synchronizer.set_progress(Progress {
                        committed_height: host.committed_height,
                        witnessed_height: LAST_HEIGHT,
                        peer_heights: peers
                            .map(|peer| (ValidatorIndex(peer), LAST_HEIGHT))
                            .collect(),
                        is_disk_full: host.is_disk_full,
                        ..Progress::default()
                    });
                }
                synchronizer.make_progress(self.now, host);
                for (recipient, mut message) in std::mem::take(&mut host.outbox) {
                    self.log.push((index, message.clone()));
                    if index != BYZANTINE_VALIDATOR || tamper(&mut message) {
                        let (synchronizer, host) = &mut self.nodes[recipient.to_usize()];
                        synchronizer.handle_message(
                            self.now,
                            ValidatorIndex(index as u16),
                            message,
                            host,
                        );
                    }
                }
            }
        }
    }

    fn count_chunks_from(&self, peer: usize) -> usize {
        let sent = self.log.iter().filter(|(sender, _)| *sender == peer);
        sent.filter(|(_, message)| matches!(message, SyncMessage::Chunk { .. })).count()
    }
}

/// Asserts that index 0 gets the snapshot, its ledger and all blocks below it.
#[track_caller]
fn synchronize_despite(tamper: impl Fn(&mut SyncMessage) -> bool) -> Cluster {
    let mut cluster = Cluster::new();
    cluster.run_for(Duration::from_secs(15), tamper);
    let host = &cluster.nodes[0].1;
    assert_eq!(
        (host.committed_height, host.list_gaps(SNAPSHOT_HEIGHT)),
        (SNAPSHOT_HEIGHT, Vec::new())
    );
    cluster
}

#[test]
fn each_chunk_is_fetched_once_and_every_peer_contributes() {
    let cluster = synchronize_despite(|_| true);
    let counts = [1, 2, 3].map(|peer| cluster.count_chunks_from(peer));
    assert!(counts.iter().sum::<usize>() == CHUNK_COUNT && !counts.contains(&0), "{counts:?}");
}

#[test]
fn a_corrupt_or_withheld_chunk_costs_one_chunk() {
    for is_delivered in [true, false] {
        let cluster = synchronize_despite(|message| match message {
            SyncMessage::Chunk { bytes, .. } => {
                *bytes = vec![0xff; SNAPSHOT_CHUNK_BYTES].into();
                is_delivered
            }
            _ => true,
        });
        let honest_count = cluster.count_chunks_from(2) + cluster.count_chunks_from(3);
        assert_eq!(
            (cluster.count_chunks_from(BYZANTINE_VALIDATOR), honest_count),
            (1, CHUNK_COUNT)
        );
    }
}

#[test]
fn a_silent_peer_only_delays() {
    synchronize_despite(|_| false);
}

#[test]
fn an_offer_is_not_awaited_from_a_peer_that_has_stopped() {
    let mut host = MemoryHost::default();
    let mut synchronizer = Synchronizer::new(Height(0), &host);
    for peer in (1..3).map(ValidatorIndex) {
        synchronizer.set_progress(Progress {
            witnessed_height: LAST_HEIGHT,
            peer_heights: vec![(peer, LAST_HEIGHT)],
            ..Progress::default()
        });
        synchronizer
            .make_progress(MonotonicTime(0) + Duration::from_secs(peer.0.into()), &mut host);
        let is_asked = host.outbox.iter().any(|(recipient, message)| {
            *recipient == peer && matches!(message, SyncMessage::Request(SyncRequest::Offer { .. }))
        });
        assert!(is_asked, "no request for an offer went to validator {peer}");
    }
}

#[test]
fn an_offer_needs_a_quorum_and_the_certified_digest() {
    for is_header_changed in [false, true] {
        let false_chunk = Bytes::from_static(b"false state");
        synchronize_despite(|message| {
            match message {
                SyncMessage::Offer(Some(offer)) => {
                    offer.chunk_digests = vec![Digest::hash_bulk(&false_chunk)];
                    if is_header_changed {
                        offer.block.header.snapshot.digest =
                            SnapshotId::compute_digest(&offer.chunk_digests);
                        offer.block.proof = certify_header(&offer.block.header, 2);
                    }
                }
                SyncMessage::Chunk { bytes, .. } => *bytes = false_chunk.clone(),
                _ => {}
            }
            true
        });
    }
}

#[test]
fn a_block_with_any_false_part_is_not_stored() {
    let changes: [fn(&mut BlockRecord); 5] = [
        |record| record.proof = certify_header(&record.header, 2),
        |record| record.results[0] = None,
        |record| record.batches.clear(),
        |record| record.time_votes = BLOCKS[199].record.time_votes.clone(),
        // A retired validator set could sign this. The block above it exposes it.
        |record| {
            if record.header.height < SNAPSHOT_HEIGHT {
                record.header.state_changes_hash = Digest::hash_bytes(b"false");
                record.proof = certify_header(&record.header, 4);
            }
        },
    ];
    for change_record in changes {
        synchronize_despite(|message| {
            if let SyncMessage::HistoryRecord(record) = message {
                change_record(record);
            }
            true
        });
    }
    synchronize_despite(|message| {
        if let SyncMessage::HistoryBatch(batch) = message {
            // This is in the signature, which the transaction's id does not cover.
            let mut payload = batch.payload.to_vec();
            *payload.last_mut().unwrap() ^= 1;
            Arc::make_mut(batch).payload = payload.into();
        }
        true
    });
}

#[test]
fn a_block_that_no_peer_has_does_not_hide_lower_gaps() {
    let mut cluster = Cluster::new();
    cluster.nodes[0].1.blocks = cluster.nodes[1].1.blocks.clone();
    cluster.nodes[0].1.committed_height = LAST_HEIGHT;
    cluster.nodes[0].1.blocks.remove(&Height(10));
    cluster.nodes.iter_mut().for_each(|(_, host)| drop(host.blocks.remove(&Height(150))));
    cluster.run_for(Duration::from_secs(5), |_| true);
    assert_eq!(cluster.nodes[0].1.list_gaps(Height(201)), [150..151, 201..202]);
}

#[test]
fn a_new_disk_fetches_the_history_below_blocks_that_no_peer_has() {
    let mut cluster = Cluster::new();
    for (_, host) in &mut cluster.nodes {
        host.blocks.retain(|height, _| ![5, 20, 21, 22].contains(&height.0));
    }
    cluster.run_for(Duration::from_secs(15), |_| true);
    assert_eq!(cluster.nodes[0].1.list_gaps(SNAPSHOT_HEIGHT), [5..6, 20..23]);
}

/// The lower lost blocks end the answers, as `HISTORY_RESPONSE_BYTES` does in a longer chain.
#[test]
fn a_lost_block_is_not_requested_again_after_each_answer_below_it() {
    let mut cluster = Cluster::new();
    for (_, host) in &mut cluster.nodes {
        host.blocks.retain(|height, _| ![5, 10, 15, 20].contains(&height.0));
    }
    let deadline = cluster.now + Duration::from_secs(15);
    while !cluster.nodes[0].1.blocks.contains_key(&Height(1)) {
        assert!(cluster.now < deadline, "block 1 was not fetched");
        cluster.run_for(STEP, |_| true);
    }
    let requests = cluster.log.iter().filter(|(_, message)| {
        matches!(
            message,
            SyncMessage::Request(SyncRequest::History { last_height: Height(20), .. })
        )
    });
    // Each of the three peers may be asked once with `skips_gap` and once without it.
    let request_count = requests.count();
    assert!(
        request_count <= 6,
        "{request_count} requests for the lost block 20; expected at most 6"
    );
}

/// Makes the peers' last block the end of the genesis configuration.
fn end_configuration(cluster: &mut Cluster) {
    let configuration = Configuration { number: 1, ..CHAIN.context.get_configuration() };
    let CommittedBlock { record, batches, .. } = &**BLOCKS.last().unwrap();
    let next_configuration_hash = configuration.get_hash();
    let header = BlockHeader { next_configuration_hash, ends_epoch: true, ..record.header.clone() };
    let proof = certify_header(&header, 4);
    let record = BlockRecord { header: header.clone(), proof: proof.clone(), ..record.clone() };
    let block = CommittedBlock::assemble(CHAIN.context.chain_id, record, batches.clone());
    let block = Arc::new(block.unwrap());
    let proofs = [ConfigurationProof { block: CertifiedHeader { header, proof }, configuration }];
    for (_, host) in &mut cluster.nodes[1..] {
        host.blocks.insert(LAST_HEIGHT, block.clone());
        host.append_configurations(&proofs);
    }
}

#[test]
fn the_block_that_starts_the_latest_configuration_is_a_valid_offer() {
    let mut cluster = Cluster::new();
    end_configuration(&mut cluster);
    // The retired set's quorum certifies another header, which must not count.
    let false_chunk = Bytes::from_static(b"false state");
    cluster.run_for(Duration::from_secs(15), |message| {
        match message {
            SyncMessage::Offer(Some(offer)) => {
                offer.chunk_digests = vec![Digest::hash_bulk(&false_chunk)];
                offer.block.header.snapshot.digest =
                    SnapshotId::compute_digest(&offer.chunk_digests);
                offer.block.proof = certify_header(&offer.block.header, 4);
            }
            SyncMessage::Chunk { bytes, .. } => *bytes = false_chunk.clone(),
            _ => {}
        }
        true
    });
    assert_eq!(cluster.nodes[0].1.committed_height, SNAPSHOT_HEIGHT);
}

#[test]
fn a_snapshot_that_was_unreadable_is_offered_later_although_the_chain_is_halted() {
    let mut cluster = Cluster::new();
    for snapshot in [None, Some(CHUNKS.clone())] {
        cluster.nodes[1..].iter_mut().for_each(|(_, host)| host.snapshot = snapshot.clone());
        cluster.run_for(Duration::from_secs(15), |_| true);
    }
    assert_eq!(cluster.nodes[0].1.committed_height, SNAPSHOT_HEIGHT);
}

#[test]
fn a_nearly_full_disk_fetches_only_what_it_needs_to_become_current_and_prune() {
    let mut cluster = Cluster::new();
    cluster.nodes[0].1.is_disk_full = true;
    cluster.run_for(Duration::from_secs(15), |_| true);
    assert_eq!(cluster.nodes[0].1.committed_height, SNAPSHOT_HEIGHT);
    cluster.nodes[0].1.blocks.remove(&Height(1));
    cluster.run_for(Duration::from_secs(5), |_| true);
    assert!(!cluster.nodes[0].1.blocks.contains_key(&Height(1)));
}

#[test]
fn serving_stays_within_its_rate_however_much_is_requested() {
    let mut cluster = Cluster::new();
    for _ in 0..200 {
        let (synchronizer, host) = &mut cluster.nodes[2];
        let (first_height, last_height) = (Height(0), Height(u64::MAX));
        let extremes = [
            SyncRequest::Offer { configuration_number: u64::MAX },
            SyncRequest::Chunk { height: last_height, index: u32::MAX },
            SyncRequest::History {
                configuration_number: u64::MAX,
                first_height,
                last_height,
                skips_gap: true,
            },
        ];
        let flood = [SyncRequest::Chunk { height: SNAPSHOT_HEIGHT, index: 0 }; 100];
        let requests = extremes
            .map(|request| (3, request))
            .into_iter()
            .chain(flood.map(|request| (1, request)));
        for (peer, request) in requests {
            synchronizer.handle_message(
                cluster.now,
                ValidatorIndex(peer),
                SyncMessage::Request(request),
                host,
            );
        }
        cluster.run_for(STEP, |_| true);
    }
    let sent = cluster.log.iter().filter(|(sender, _)| *sender == 2);
    let sent_mib = sent.map(|(_, message)| get_encoded_size(message)).sum::<usize>() >> 20;
    assert!((24..=32).contains(&sent_mib), "{sent_mib} MiB in one second");
    assert!(cluster.nodes[0].1.snapshot.is_some(), "a flooding peer starves no other");
}

#[test]
fn a_large_block_arrives_over_links_of_one_megabit() {
    let (height, mut host) = (LARGE_BLOCK.record.header.height, Cluster::new().nodes.remove(1).1);
    let (mut synchronizer, mut now) = (Synchronizer::new(height, &host), MonotonicTime(1 << 40));
    synchronizer.set_progress(Progress {
        committed_height: height,
        witnessed_height: height,
        peer_heights: (1..4).map(|peer| (ValidatorIndex(peer), height)).collect(),
        ..Progress::default()
    });
    let (deadline, mut in_flight) = (now + Duration::from_secs(60), Vec::new());
    while !host.blocks.contains_key(&height) {
        assert!(now < deadline, "the block was not fetched");
        now = now + STEP;
        synchronizer.make_progress(now, &mut host);
        for (peer, request) in std::mem::take(&mut host.outbox) {
            let SyncMessage::Request(SyncRequest::History { .. }) = request else { continue };
            let record = SyncMessage::HistoryRecord(LARGE_BLOCK.record.clone().into());
            let batches = LARGE_BLOCK.batches.iter().cloned().map(SyncMessage::HistoryBatch);
            let mut arrival_at = now;
            for message in [record].into_iter().chain(batches) {
                arrival_at =
                    arrival_at + Duration::from_micros(8 * get_encoded_size(&message) as u64);
                in_flight.push((arrival_at, peer, message));
            }
        }
        for (_, peer, message) in in_flight.extract_if(.., |(arrival_at, ..)| *arrival_at <= now) {
            synchronizer.handle_message(now, peer, message, &mut host);
        }
    }
}

/// All peers share one link of `link_kbit_s`, on which each record has `record_padding_bytes` more.
/// Returns the number of requests until the large block is stored.
fn count_requests_on_shared_link(link_kbit_s: usize, record_padding_bytes: usize) -> usize {
    let (height, mut host) = (LARGE_BLOCK.record.header.height, Cluster::new().nodes.remove(1).1);
    let (mut synchronizer, mut now) = (Synchronizer::new(height, &host), MonotonicTime(1 << 40));
    synchronizer.set_progress(Progress {
        committed_height: height,
        witnessed_height: height,
        peer_heights: (1..4).map(|peer| (ValidatorIndex(peer), height)).collect(),
        ..Progress::default()
    });
    let (deadline, mut request_count) =
        (now + Duration::from_secs(120_000) / link_kbit_s as u32, 0);
    let mut queues = BTreeMap::<_, VecDeque<_>>::new();
    while !host.blocks.contains_key(&height) {
        assert!(now < deadline, "the block was not fetched");
        now = now + STEP;
        synchronizer.make_progress(now, &mut host);
        for (peer, request) in std::mem::take(&mut host.outbox) {
            let SyncMessage::Request(SyncRequest::History { .. }) = request else { continue };
            request_count += 1;
            let record = SyncMessage::HistoryRecord(LARGE_BLOCK.record.clone().into());
            let queue = queues.entry(peer).or_default();
            queue.push_back((get_encoded_size(&record) + record_padding_bytes, record));
            let batches = LARGE_BLOCK.batches.iter().cloned().map(SyncMessage::HistoryBatch);
            queue.extend(batches.map(|message| (get_encoded_size(&message), message)));
        }
        queues.retain(|_, queue| !queue.is_empty());
        let share_bytes = STEP.as_micros() as usize * link_kbit_s / 8000 / queues.len().max(1);
        for (&peer, queue) in &mut queues {
            queue[0].0 = queue[0].0.saturating_sub(share_bytes);
            if let Some((_, message)) = queue.pop_front_if(|(size_bytes, _)| *size_bytes == 0) {
                synchronizer.handle_message(now, peer, message, &mut host);
            }
        }
    }
    request_count
}

#[test]
fn a_large_block_crosses_a_slow_shared_link_once() {
    assert_eq!(count_requests_on_shared_link(1000, 0), 1);
}

#[test]
#[should_panic(expected = "several copies share the link")]
fn known_issue_a_large_block_crosses_a_link_below_64_kib_per_second_once() {
    assert_eq!(count_requests_on_shared_link(400, 0), 1, "several copies share the link");
}

#[test]
fn a_record_that_takes_longer_than_its_request_is_accepted() {
    assert!(count_requests_on_shared_link(1000, 500_000) <= 3);
}
