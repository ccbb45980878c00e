//! Faulty relays, forged chunks, and owners or peers that try to cause work.

use std::sync::Arc;

use dalton_types::{Signature, ValidatorMask};
use proptest::prelude::*;

use super::cluster::{Cluster, OWNER, OWNER_BYTES_PER_S, Packet, WIDE_AREA_DELAY_MS, to_index};
use super::{DIRECT, RELAYED};
use crate::dissemination::sender::MIN_COPY_LIMIT;
use crate::dissemination::*;

/// Returns a chunk of the owner's regular stream with the signature of `signer`.
fn create_chunk(cluster: &Cluster, signer: usize, sequence: u64, size_bytes: usize) -> Arc<Chunk> {
    let id = ChunkId { owner: to_index(OWNER), kind: StreamKind::Regular, sequence };
    let payload = vec![7; size_bytes];
    let mut chunk =
        Chunk { id, uses_relays: false, end: None, payload, signature: Signature::ZERO };
    chunk.sign_content(&cluster.keys.context, &cluster.keys.validator_keys[signer]);
    Arc::new(chunk)
}

fn list_ignored_peers(cluster: &Cluster, index: usize) -> Vec<usize> {
    let relays = &cluster.nodes[index].dissemination.relays;
    (0..cluster.nodes.len()).filter(|&peer| relays.is_ignored(to_index(peer))).collect()
}

#[test]
fn relays_that_drop_delay_or_corrupt_chunks_cost_a_repair_and_are_then_avoided() {
    let faults: [fn(&mut Packet) -> bool; 3] = [
        |_| false,
        |packet| {
            packet.extra_delay_ms = 200;
            true
        },
        |packet| {
            if let StreamMessage::ForwardedChunk(chunk) = &mut packet.message {
                Arc::make_mut(chunk).payload.fill(0);
            }
            true
        },
    ];
    for apply_fault in faults {
        let mut cluster = Cluster::new(2, 6, RELAYED);
        let is_faulty = |packet: &Packet| packet.sender % 3 == 2 && packet.is_forwarded();
        cluster.set_filter(move |packet| !is_faulty(packet) || apply_fault(packet));
        assert!((55..=250).contains(&cluster.measure_delivery_ms(300_000)));
        cluster.measure_delivery_ms(300_000);
        cluster.run_for(100);
        cluster.packets.clear();
        assert!(cluster.measure_delivery_ms(100_000) <= WIDE_AREA_DELAY_MS + 1);
        assert_eq!(cluster.count_packets(|packet| is_faulty(packet) || packet.is_request()), 0);
        assert_ne!(cluster.count_packets(Packet::is_forwarded), 0);
    }
}

#[test]
fn forged_chunks_cause_no_request_and_do_not_displace_the_real_ones() {
    for leads in [1..=60, 40..=40, 4000..=4000] {
        let mut cluster = Cluster::new(2, 3, DIRECT);
        cluster.measure_delivery_ms(100);
        let last_sequence = cluster.packets[0].get_chunk().unwrap().id.sequence;
        for lead in leads {
            let forged = create_chunk(&cluster, 4, last_sequence + lead, 64_000);
            cluster.deliver_message(4, 5, StreamMessage::ForwardedChunk(forged));
        }
        assert_eq!(cluster.measure_delivery_ms(100_000), WIDE_AREA_DELAY_MS);
        assert_eq!(cluster.count_packets(Packet::is_request), 0);
        assert_eq!(list_ignored_peers(&cluster, 5), [4]);
    }
}

#[test]
fn forged_chunks_on_an_idle_stream_do_not_block_the_next_batch() {
    // Each step is a pause in ms, and the leads of the chunks that are forged after it.
    let attacks: [&[_]; 3] = [
        &[(0, 1..65), (2100, 0..0)],
        &[(0, 1..33), (1000, 33..65), (1100, 0..0)],
        &[(2100, 48..65)],
    ];
    for (config, steps) in attacks.into_iter().flat_map(|it| [(DIRECT, it), (RELAYED, it)]) {
        let mut cluster = Cluster::new(2, 3, config);
        cluster.measure_delivery_ms(100);
        let last_sequence = cluster.packets[0].get_chunk().unwrap().id.sequence;
        for (pause_ms, leads) in steps {
            cluster.run_for(*pause_ms);
            for lead in leads.clone().rev() {
                let forged = create_chunk(&cluster, 4, last_sequence + lead, 1);
                cluster.deliver_message(4, 5, StreamMessage::ForwardedChunk(forged));
            }
        }
        assert_eq!(cluster.measure_delivery_ms(200), WIDE_AREA_DELAY_MS);
    }
}

#[test]
fn a_forged_chunk_does_not_hide_the_loss_of_a_batch_end() {
    for config in [DIRECT, RELAYED] {
        let mut cluster = Cluster::new(2, 3, config);
        cluster.measure_delivery_ms(100);
        let last_sequence = cluster.packets[0].get_chunk().unwrap().id.sequence;
        let forged = create_chunk(&cluster, 4, last_sequence + 1, 1);
        cluster.deliver_message(4, 5, StreamMessage::ForwardedChunk(forged));
        cluster.set_filter(|packet| !(packet.is_original() && packet.recipient == 5));
        assert!(cluster.measure_delivery_ms(200) <= 500);
        assert_eq!(list_ignored_peers(&cluster, 5), [4]);
    }
}

#[test]
fn an_owner_cannot_make_an_honest_relay_appear_to_forge() {
    for is_signed in [false, true] {
        let mut cluster = Cluster::new(2, 4, RELAYED);
        let (context, key) =
            (cluster.keys.context.clone(), cluster.keys.validator_keys[OWNER].clone());
        cluster.measure_delivery_ms(1);
        // Each recipient gets another payload.
        cluster.set_filter(move |packet| {
            if let StreamMessage::Chunk { chunk, .. } = &mut packet.message {
                let chunk = Arc::make_mut(chunk);
                chunk.payload.fill(packet.recipient as u8);
                if is_signed {
                    chunk.sign_content(&context, &key);
                }
            }
            true
        });
        cluster.stream_batch(20_000);
        cluster.run_for(500);
        assert_eq!(
            cluster.count_packets(|it| it.sender != OWNER && it.is_forwarded()) > 0,
            is_signed
        );
        for index in 1..8 {
            assert_eq!(cluster.nodes[index].batches.len(), 1);
            assert!(list_ignored_peers(&cluster, index).is_empty());
        }
    }
}

#[test]
fn an_owner_that_never_ends_a_batch_is_held_to_its_bucket_and_its_chunks_expire() {
    // The bucket holds 2 s of the owner's rate, and a missing chunk costs 1,024 bytes.
    for (step, size_bytes, entry_bytes) in [(1, 50_000, 50_000), (1000, 0, 1024)] {
        let mut cluster = Cluster::new(1, 4, DIRECT);
        for index in 1..200 {
            let chunk = create_chunk(&cluster, OWNER, index * step, size_bytes);
            let relay_targets = ValidatorMask::EMPTY;
            cluster.deliver_message(OWNER, 1, StreamMessage::Chunk { chunk, relay_targets });
        }
        let total_bytes = cluster.nodes[1].dissemination.store.count_entries() as u64 * entry_bytes;
        assert!(
            (OWNER_BYTES_PER_S..=2 * OWNER_BYTES_PER_S).contains(&total_bytes),
            "{total_bytes}"
        );
        cluster.run_for(2050);
        assert_eq!(cluster.nodes[1].dissemination.store.count_entries(), 0);
        cluster.run_for(2500);
        assert!(cluster.nodes[1].dissemination.repair_queue.is_empty());
    }
}

#[test]
fn a_relay_forwards_at_most_three_buckets_of_one_owner() {
    let mut cluster = Cluster::new(4, 5, DIRECT);
    for sequence in 1..100 {
        let chunk = create_chunk(&cluster, OWNER, sequence, 10_000);
        let relay_targets = ValidatorMask::from_count(20) - to_index(1).into();
        cluster.deliver_message(OWNER, 1, StreamMessage::Chunk { chunk, relay_targets });
    }
    cluster.run_for(1);
    // The 16th chunk takes the last of 3 MB.
    assert_eq!(cluster.count_packets(Packet::is_forwarded), 16 * 19);
}

#[test]
fn peers_that_accept_no_relay_cannot_raise_the_copies_above_the_limit() {
    let mut cluster = Cluster::new(6, 9, RELAYED);
    for peer in (2..54).step_by(3) {
        cluster.deliver_message(peer, OWNER, StreamMessage::AcceptedRelays(ValidatorMask::EMPTY));
    }
    cluster.measure_delivery_ms(1);
    cluster.packets.clear();
    let batch = cluster.stream_batch(21_000);
    let expected_ms = cluster.now_ms + WIDE_AREA_DELAY_MS + 1;
    cluster.wait_for_batch(&batch);
    for index in (1..54).filter(|index| index % 3 != 2) {
        assert!(cluster.nodes[index].batches[1].0 <= expected_ms);
    }
    assert_eq!(cluster.count_packets(|packet| packet.sender == OWNER), 20 * MIN_COPY_LIMIT + 53);
}

#[test]
fn repairs_are_metered_per_peer_and_not_repeated() {
    let mut cluster = Cluster::new(2, 3, DIRECT);
    cluster.measure_delivery_ms(1_000_000);
    let sent = cluster.packets.iter().filter(|packet| packet.recipient == 5);
    let ids: Vec<_> = sent.filter_map(|packet| Some(packet.get_chunk()?.id)).collect();
    let repeated = vec![ids[0]; 100];
    // Half a second of 1/16 and 1/64 of the sustained capacity, at 1,043 bytes per chunk.
    for (peer, source, ids, expected_count) in
        [(4, 5, &ids, 600), (1, 5, &ids, 150), (3, 5, &repeated, 1), (3, OWNER, &repeated, 1)]
    {
        for ids in ids.chunks(96) {
            cluster.deliver_message(peer, source, StreamMessage::RepairRequest(ids.to_vec()));
        }
        cluster.packets.clear();
        cluster.run_for(1);
        assert_eq!(cluster.count_packets(|packet| packet.get_chunk().is_some()), expected_count);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn no_messages_of_an_owner_and_an_accomplice_yield_a_wrong_batch_or_implicate_an_honest_peer(
        first_sequence in prop::sample::select(&[0, 5000, u64::MAX - 8][..]),
        steps in prop::collection::vec(
            (0..6_u8, 0..12_u64, any::<[bool; 3]>(), prop::option::of(0..4_u32), 0..5_u32),
            1..60,
        ),
    ) {
        let mut cluster = Cluster::new(1, 4, DIRECT);
        for (kind, offset, [is_direct, is_signed, is_empty], earlier_count, exponent) in steps {
            let sequence = first_sequence.wrapping_add(offset);
            let mut chunk = create_chunk(&cluster, 1, sequence, usize::from(!is_empty));
            let signed_id = cluster.keys.sign_batch_id(cluster.create_batch(0).id);
            let all = ValidatorMask::from_count(128);
            let content = Arc::make_mut(&mut chunk);
            content.end = earlier_count
                .map(|earlier_chunk_count| BatchEnd { signed_id, verifiers: all, earlier_chunk_count });
            if is_signed || kind == 0 {
                content.sign_content(&cluster.keys.context, &cluster.keys.validator_keys[OWNER]);
            }
            let message = match kind {
                0 | 1 => StreamMessage::Chunk { chunk, relay_targets: all },
                2 | 3 => StreamMessage::ForwardedChunk(chunk),
                4 => StreamMessage::LastChunk { id: chunk.id, is_reliable: false },
                _ => StreamMessage::RepairRequest(vec![chunk.id, ChunkId { owner: to_index(999), ..chunk.id }]),
            };
            cluster.deliver_message(if is_direct { OWNER } else { 1 }, 2, message);
            cluster.run_for(6_u64.pow(exponent) - 1);
        }
        cluster.run_for(4200);
        for index in [2, 3] {
            let node = &cluster.nodes[index];
            prop_assert!(node.batches.iter().all(|(_, batch)| batch.matches_id()));
            prop_assert!(list_ignored_peers(&cluster, index).iter().all(|&peer| peer == 1));
            prop_assert_eq!(node.dissemination.store.count_entries(), 0);
        }
    }
}
