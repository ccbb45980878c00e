//! Inputs that once broke a live validator.

use std::sync::Arc;

use dalton_consensus::Message;
use dalton_fuzz::cluster::{BYZANTINE, Cluster};
use dalton_types::*;
use dalton_validator::{Event, PeerMessage};

/// The lagging validator must catch up and commit, with the Byzantine one gone.
fn assert_recovery(mut cluster: Cluster) {
    cluster.set_connected(BYZANTINE, false);
    cluster.set_connected(0, true);
    cluster.run_until_honest_commit();
}

#[test]
fn a_proof_from_the_next_epoch_does_not_stop_catch_up() {
    let mut cluster = Cluster::start();
    cluster.set_connected(0, false);
    cluster.request_epoch_end();
    cluster.run_for(5000);
    let last_index = cluster.get_chain().len() - 1;
    assert_eq!(cluster.get_chain()[last_index].record.header.epoch.0, 1);
    (0..last_index).for_each(|index| cluster.serve_block(0, index, last_index));
    assert_recovery(cluster);
}

#[test]
fn a_proof_from_beyond_the_execution_depth_does_not_stop_catch_up() {
    let mut cluster = Cluster::start();
    cluster.set_connected(0, false);
    cluster.run_for(30_000);
    let last_index = cluster.get_chain().len() - 1;
    assert!(last_index > 150, "only {last_index} blocks committed");
    (0..last_index).for_each(|index| cluster.serve_block(0, index, last_index));
    assert_recovery(cluster);
}

/// Returns a cluster in which validator 0 is cut off, and the height that the others have reached.
fn start_with_lag(lag_blocks: u64) -> (Cluster, Height) {
    let mut cluster = Cluster::start();
    cluster.set_connected(0, false);
    let height = cluster.get_status(0).committed_height.add_blocks(lag_blocks);
    while cluster.get_status(1).committed_height < height {
        cluster.run_for(10);
    }
    (cluster, height)
}

/// Reconnects validator 0, which must receive the block at `height` before a fetch could time out.
#[track_caller]
fn assert_block_is_served(mut cluster: Cluster, height: Height) {
    cluster.set_connected(0, true);
    // In simulated time. The links have no delay, and the shortest fetch timeout is 150 ms.
    cluster.run_for(140);
    let get_served_height = |sent: &PeerMessage| match sent {
        PeerMessage::Consensus(Message::Block(block)) => Some(block.header.height),
        _ => None,
    };
    let served_height = cluster.iter_observed_messages().filter_map(get_served_height).max();
    assert!(served_height >= Some(height), "served up to {served_height:?} of {height}");
}

#[test]
fn catch_up_waits_for_no_timeout_between_requests() {
    // One answer holds 32 blocks, and a certified block is requested from up to 64 blocks behind.
    let (cluster, height) = start_with_lag(50);
    assert_block_is_served(cluster, height);
}

#[test]
fn the_answer_to_a_batch_request_is_bounded() {
    let mut cluster = Cluster::start();
    let payload = bytes::Bytes::from(vec![0; 1 << 20]);
    let now_ms = cluster.get_status(0).cluster_time_ms;
    let id = BatchId {
        owner: ValidatorIndex(BYZANTINE as u16),
        flush_ms: SlotKind::Regular.iter_slots(now_ms, now_ms.add_ms(150)).next().unwrap(),
        size_bytes: payload.len() as u32,
        digest: Digest::hash_bulk(&payload),
    };
    for message in [
        Message::Batch {
            batch: Arc::new(Batch { id, payload }),
            signature: Signature::ZERO,
            verifiers: ValidatorMask::EMPTY,
        },
        Message::BatchRequest { height: Height(1), ids: vec![id; 1024] },
    ] {
        cluster.inject_message(0, PeerMessage::Consensus(message));
    }
    let is_answer = |sent: &&_| matches!(sent, PeerMessage::Consensus(Message::FetchedBatch(_)));
    // The requester's own bucket covers one batch, and the shared one of 2.5 MB three.
    assert_eq!(cluster.iter_observed_messages().filter(is_answer).count(), 4);
}

/// The other validators stand for a retired set that goes on certifying blocks.
#[test]
fn catch_up_commits_no_block_of_a_retired_set_beyond_its_term() {
    let (mut cluster, height) = start_with_lag(20);
    let record = &cluster.get_chain()[height.0 as usize - 10].record;
    let block = CertifiedHeader { header: record.header.clone(), proof: record.proof.clone() };
    let last_height = block.header.height;
    let configuration = cluster.get_validator(0).get_identity().context.get_configuration();
    let proofs = [ConfigurationProof { block, configuration }];
    cluster.inject_event(0, Event::Configurations(proofs.into()));
    cluster.set_connected(0, true);
    cluster.run_for(5000);
    assert_eq!(cluster.get_status(0).committed_height, last_height);
}
