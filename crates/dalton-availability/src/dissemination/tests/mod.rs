mod bids;
mod byzantine;
mod cluster;

use dalton_types::get_encoded_size;

use self::cluster::{Cluster, OWNER, WIDE_AREA_DELAY_MS, to_index};
use super::*;

const DIRECT: DisseminationConfig = DisseminationConfig {
    stream_batches: true,
    repair_from_peers: true,
    egress_budget_mbit_per_s: u32::MAX,
    egress_limit_mbit_per_s: 0,
    burst_chunk_count: 1,
    batch_end_count: 4,
};
const RELAYED: DisseminationConfig = DisseminationConfig { egress_budget_mbit_per_s: 0, ..DIRECT };

#[test]
fn a_batch_of_any_size_arrives_in_one_delay_and_in_messages_of_one_packet() {
    let mut cluster = Cluster::new(2, 2, DIRECT);
    for size_bytes in [0, 1, 913, 914, 1042, 1043, 1044, 2086, 40_000] {
        assert_eq!(cluster.measure_delivery_ms(size_bytes), WIDE_AREA_DELAY_MS, "{size_bytes}");
    }
    assert_eq!(cluster.count_packets(|packet| packet.is_request()), 0);
    // A peer message adds two bytes of tags.
    let sizes = cluster.packets.iter().map(|packet| get_encoded_size(&packet.message) + 2);
    assert_eq!(sizes.max(), Some(LinkStatus::MIN_DATAGRAM_BYTES));
}

#[test]
fn full_chunks_leave_before_the_batch_ends_and_follow_the_smallest_path() {
    for (smallest_bytes, burst_chunk_count, early_count, expected_count) in
        [(1150, 1, 19, 20), (1150, 8, 16, 20), (10_100, 1, 2, 3), (60_000, 1, 0, 1)]
    {
        let mut cluster = Cluster::new(1, 3, DisseminationConfig { burst_chunk_count, ..DIRECT });
        let links =
            [(1, 60_000), (2, smallest_bytes)].map(|(peer, max_datagram_bytes)| LinkStatus {
                peer: to_index(peer),
                max_datagram_bytes,
                round_trip: Duration::ZERO,
                queue_delay: Duration::ZERO,
                bulk_queue_delay: Duration::ZERO,
                has_overflow: false,
                queued_bytes: 0,
            });
        let owner = &mut cluster.nodes[OWNER];
        for _ in 0..60 {
            owner.dissemination.burst.record_payload(8000);
            owner.dissemination.handle_link_statuses(&owner.env, &links);
        }
        let batch = cluster.stream_batch(20_000);
        assert_eq!(cluster.count_packets(|packet| packet.recipient == 1), early_count);
        cluster.wait_for_batch(&batch);
        assert_eq!(cluster.count_packets(|packet| packet.recipient == 1), expected_count);
    }
}

#[test]
fn a_lost_chunk_comes_from_a_near_peer_or_else_from_the_owner() {
    let owner_only = DisseminationConfig { repair_from_peers: false, ..DIRECT };
    for (config, recipients, expected_ms) in
        [(DIRECT, 5..6, 55), (DIRECT, 3..6, 173), (owner_only, 5..6, 153)]
    {
        let mut cluster = Cluster::new(2, 3, config);
        cluster.set_filter(move |packet| {
            let is_first = packet.get_chunk().is_some_and(|chunk| chunk.end.is_none());
            !(is_first && packet.is_original() && recipients.contains(&packet.recipient))
        });
        let batch = cluster.create_batch(1500);
        cluster.end_batch(&batch, StreamKind::Regular);
        assert_eq!(cluster.wait_for_batch(&batch), expected_ms);
        // A batch counts for a close only from the arrival of its last missing chunk.
        assert_eq!(cluster.nodes[5].batches[0].0, cluster.now_ms);
    }
}

#[test]
fn a_lost_end_is_revealed_by_the_next_chunk_or_by_an_announcement() {
    for (kind, is_followed, expected_ms) in [
        (StreamKind::Regular, true, 55),
        (StreamKind::Regular, false, 215),
        (StreamKind::Bids, false, 66),
    ] {
        let mut cluster = Cluster::new(2, 3, DIRECT);
        let batch = cluster.create_batch(1500);
        let id = batch.id;
        cluster.set_filter(move |packet| {
            let end = packet.get_chunk().and_then(|chunk| chunk.end);
            !(packet.is_original()
                && packet.recipient == 5
                && end.is_some_and(|end| end.signed_id.id == id))
        });
        cluster.end_batch(&batch, kind);
        if is_followed {
            cluster.end_batch(&cluster.create_batch(10), kind);
        }
        assert_eq!(cluster.wait_for_batch(&batch), expected_ms);
    }
}

#[test]
fn every_batch_arrives_despite_loss_and_reordering() {
    for config in [DIRECT, RELAYED] {
        let (mut cluster, mut packet_count) = (Cluster::new(3, 4, config), 0_u64);
        cluster.set_filter(move |packet| {
            packet_count += 1;
            let random = dalton_types::Digest::hash_value(&packet_count).0;
            packet.extra_delay_ms = u64::from(random[0] % 10);
            random[1] >= 40 || packet.message.get_priority().is_reliable()
        });
        let batches = [9000, 100, 20_000, 3000, 1].map(|size| cluster.stream_batch(size));
        batches.iter().for_each(|batch| _ = cluster.wait_for_batch(batch));
    }
}

#[test]
fn steady_reordering_stops_causing_requests() {
    let mut cluster = Cluster::new(2, 2, DIRECT);
    cluster.set_filter(|packet| {
        let is_late = packet.get_chunk().is_some_and(|chunk| chunk.id.sequence % 4 == 1);
        packet.extra_delay_ms = if is_late && packet.is_original() { 10 } else { 0 };
        true
    });
    cluster.stream_batch(200_000);
    cluster.packets.clear();
    cluster.measure_delivery_ms(200_000);
    let request_count = cluster.count_packets(|packet| packet.is_request() && packet.sender == 3);
    assert!(request_count <= 3, "{request_count} requests for about 50 late chunks");
}

#[test]
fn an_owner_above_its_budget_sends_two_copies_per_region() {
    // 1 MB/s to 19 peers is about 170 Mbit/s.
    for (egress_budget_mbit_per_s, expected_copy_count, expected_ms) in [(200, 19, 50), (20, 8, 51)]
    {
        let config = DisseminationConfig { egress_budget_mbit_per_s, ..DIRECT };
        let mut cluster = Cluster::new(4, 5, config);
        cluster.stream_batch(100_000);
        cluster.run_for(1);
        cluster.packets.clear();
        let batch = cluster.create_batch(21_000);
        cluster.end_batch(&batch, StreamKind::Regular);
        assert_eq!(cluster.wait_for_batch(&batch), expected_ms);
        let sent_count = cluster.count_packets(|packet| packet.sender == OWNER);
        assert_eq!(sent_count, 20 * expected_copy_count + 19);
        assert_eq!(cluster.count_packets(|packet| packet.is_request()), 0);
    }
}

#[test]
fn bids_overtake_the_open_batch_and_use_no_relay() {
    let mut cluster = Cluster::new(2, 5, RELAYED);
    let (transfers, bids) = (cluster.create_batch(10_000), cluster.create_batch(5000));
    cluster.append_payload(&transfers.payload[..6000]);
    cluster.end_batch(&bids, StreamKind::Bids);
    assert_eq!(cluster.wait_for_batch(&bids), WIDE_AREA_DELAY_MS);
    let is_bid = |chunk: &std::sync::Arc<Chunk>| chunk.id.kind == StreamKind::Bids;
    assert_eq!(
        cluster.count_packets(|it| it.is_forwarded() && it.get_chunk().is_some_and(is_bid)),
        0
    );
    cluster.end_batch(&transfers, StreamKind::Regular);
    cluster.wait_for_batch(&transfers);
}

#[test]
fn a_batch_that_was_cut_short_or_stayed_open_too_long_is_sent_again() {
    for (size_bytes, pause_ms) in [(3000, 0), (10_000, 2500)] {
        let mut cluster = Cluster::new(2, 2, DIRECT);
        let (open, ended) = (cluster.create_batch(10_000), cluster.create_batch(size_bytes));
        cluster.append_payload(&open.payload);
        cluster.run_for(pause_ms);
        cluster.end_batch(&ended, StreamKind::Regular);
        assert_eq!(cluster.wait_for_batch(&ended), WIDE_AREA_DELAY_MS);
    }
}

#[test]
fn a_stream_survives_a_restart_of_its_owner_or_of_a_recipient() {
    let mut cluster = Cluster::new(2, 3, DIRECT);
    cluster.measure_delivery_ms(5000);
    cluster.nodes[OWNER] = cluster.create_node(OWNER, DIRECT);
    let batch = cluster.create_batch(5000);
    cluster.append_payload(&batch.payload);
    cluster.run_for(100);
    cluster.nodes[5] = cluster.create_node(5, DIRECT);
    cluster.run_for(50);
    cluster.end_batch(&batch, StreamKind::Regular);
    assert_eq!(cluster.wait_for_batch(&batch), 55);
}

#[test]
fn chunks_that_are_only_late_cause_requests_for_at_most_a_tenth_of_the_stream() {
    let mut cluster = Cluster::new(1, 6, RELAYED);
    cluster.set_filter(|packet| {
        packet.extra_delay_ms = if packet.is_forwarded() { 300 } else { 0 };
        true
    });
    cluster.stream_batch(1_000_000);
    cluster.packets.clear();
    // About 1,900 chunks.
    (0..4).for_each(|_| _ = cluster.stream_batch(500_000));
    let count_ids = |packet: &cluster::Packet| match &packet.message {
        StreamMessage::RepairRequest(ids) if packet.sender == 5 => ids.len(),
        _ => 0,
    };
    let request_count: usize = cluster.packets.iter().map(count_ids).sum();
    assert!((1..=230).contains(&request_count), "{request_count}");
}

#[test]
fn an_owner_uses_no_relay_while_most_others_send_as_much() {
    let mut cluster =
        Cluster::new(2, 3, DisseminationConfig { egress_budget_mbit_per_s: 1, ..DIRECT });
    for (busy_count, expects_relays) in [(6, false), (2, true)] {
        for elapsed_ms in 0..800 {
            for node in &mut cluster.nodes[..busy_count] {
                node.dissemination.append_payload(&mut node.env, &[0; 100]);
            }
            cluster.run_for(1);
            cluster.packets.retain(|_| elapsed_ms > 600);
        }
        assert_eq!(cluster.count_packets(|packet| packet.is_forwarded()) > 0, expects_relays);
    }
}
