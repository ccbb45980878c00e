//! Delivery, order and limits within one session.

use std::time::Duration;

use dalton_transport::{FrameLimits, FrameTooLarge};
use dalton_types::LinkStatus;
use dalton_types::Priority::{self, Bulk, Control, Datagram, UrgentDatagram};

use crate::mesh::*;

#[test]
fn largest_frame_is_delivered_and_larger_one_is_refused() {
    let mut mesh = Mesh::connect(2, 1);
    for priority in Priority::ALL {
        let length = FrameLimits::from_priority(priority).frame_bytes + 1;
        mesh.call_transport(0, |transport, now| {
            let result = transport.send_frame(now, get_index(1), priority, vec![0; length].into());
            assert_eq!(result, Err(FrameTooLarge { priority, length }));
        });
        mesh.send_frame(0, 1, priority, length - 1);
    }
    mesh.run_for(from_ms(3000));
    assert_eq!(mesh.deliveries.len(), Priority::COUNT);
}

#[test]
fn advertised_datagram_size_follows_the_path_and_takes_one_packet() {
    for (max_packet_bytes, mtu_bytes, expected_sizes) in [
        (1200, 1500, LinkStatus::MIN_DATAGRAM_BYTES..=LinkStatus::MIN_DATAGRAM_BYTES),
        (1472, 1500, 1400..=1415),
        (1472, 1400, 1295..=1315),
        (8973, 1500, 1390..=1415),
        (u16::MAX, 60_000, 15_900..=16_000),
    ] {
        let mut mesh = Mesh::new(2, 10, 1);
        mesh.max_packet_bytes = max_packet_bytes;
        mesh.update_links(|link| link.mtu_bytes = Some(mtu_bytes));
        mesh.start_all();
        let size_bytes = mesh.get_status(0, 1).max_datagram_bytes;
        assert!(expected_sizes.contains(&size_bytes), "{size_bytes} for {max_packet_bytes}");
        let packet_count = mesh.nodes[0].sent_packet_count;
        mesh.send_frame(0, 1, Datagram, size_bytes);
        assert_eq!(mesh.nodes[0].sent_packet_count, packet_count + 1);
        mesh.run_for(from_ms(10));
        assert_eq!(mesh.list_latencies_ms(Datagram, Duration::ZERO), [10]);
        assert_eq!(mesh.get_status(0, 1).round_trip, from_ms(20));
    }
}

#[test]
fn frames_of_the_old_size_arrive_after_the_path_mtu_has_shrunk() {
    for priority in [Datagram, Bulk] {
        let mut mesh = Mesh::connect(2, 40);
        mesh.update_links(|link| link.mtu_bytes = Some(1300));
        let start = mesh.now + from_ms(6000);
        mesh.run_steps(7000, |mesh, _| mesh.send_frame(0, 1, priority, 1400));
        mesh.run_for(from_ms(5000));
        assert_eq!(mesh.list_latencies_ms(priority, start).len(), 1000, "{priority:?}");
        assert!(mesh.get_status(0, 1).max_datagram_bytes < 1250);
    }
}

/// Sends a chunk every 8 ms and a vote every 50 ms in both directions, for 60 s.
fn run_reference_traffic(mesh: &mut Mesh) {
    mesh.run_steps(60_000, |mesh, time_ms| {
        for (node, peer) in [(0, 1), (1, 0)] {
            for (priority, interval_ms, size_bytes) in [(Datagram, 8, 1300), (Control, 50, 300)] {
                if time_ms % interval_ms == 3 * node as u64 {
                    mesh.send_frame(node, peer, priority, size_bytes);
                }
            }
        }
    });
    mesh.run_for(from_ms(3000));
}

#[test]
fn control_frames_do_not_wait_for_retransmissions() {
    for (loss_percent, percentile) in [(1.0, 99.0), (5.0, 97.0)] {
        let mut mesh = Mesh::connect(2, 100);
        mesh.update_links(|link| link.loss_percent = loss_percent);
        run_reference_traffic(&mut mesh);
        let [votes, chunks] =
            [Control, Datagram].map(|priority| mesh.list_latencies_ms(priority, Duration::ZERO));
        let late_count = votes.iter().filter(|&&latency_ms| latency_ms > 111).count();
        println!(
            "{loss_percent}% loss: {late_count} of {} votes late, p99 {} ms, {} packets",
            votes.len(),
            get_percentile(&votes, 99.0),
            mesh.nodes[0].sent_packet_count
        );
        assert_eq!(votes.len(), 2400);
        assert!(get_percentile(&votes, percentile) <= 111);
        assert_eq!(chunks.last(), Some(&100));
        assert!(chunks.len() as f64 > 150.0 * (99.0 - loss_percent));
    }
}

#[test]
fn acknowledgements_and_copies_add_few_packets_without_loss() {
    let mut mesh = Mesh::connect(2, 100);
    mesh.nodes[0].sent_packet_count = 0;
    run_reference_traffic(&mut mesh);
    let (packet_count, frame_count) = (mesh.nodes[0].sent_packet_count, mesh.deliveries.len() / 2);
    println!("{packet_count} packets for {frame_count} frames");
    assert!(packet_count * 100 < frame_count * 102);
}

#[test]
fn urgent_frames_overtake_a_backlog_and_bulk_does_not_starve() {
    let mut mesh = Mesh::connect(2, 20);
    mesh.update_links(|link| link.bandwidth_mbit_per_s = Some(8.0));
    let start = mesh.now + from_ms(3000);
    mesh.run_steps(10_000, |mesh, time_ms| {
        [Datagram, Datagram, Bulk]
            .into_iter()
            .for_each(|priority| mesh.send_frame(0, 1, priority, 1000));
        if time_ms % 20 == 0 {
            [Control, UrgentDatagram]
                .into_iter()
                .for_each(|priority| mesh.send_frame(0, 1, priority, 500));
        }
    });
    let [control_ms, urgent_ms, datagram_ms] = [Control, UrgentDatagram, Datagram]
        .map(|priority| get_percentile(&mesh.list_latencies_ms(priority, start), 90.0));
    let [datagram_rate, bulk_rate] =
        [Datagram, Bulk].map(|priority| mesh.get_throughput(priority, start));
    println!(
        "p90 {control_ms}, {urgent_ms}, {datagram_ms} ms; {datagram_rate:.0} and {bulk_rate:.0} B/s"
    );
    assert!(control_ms.max(urgent_ms) < 100 && (500..600).contains(&datagram_ms));
    assert!(datagram_rate > 600e3 && bulk_rate > 130e3);
    let status = mesh.get_status(0, 1);
    assert!(status.queue_delay > from_ms(450) && status.bulk_queue_delay > from_ms(5000));
}

#[test]
fn a_pause_stops_only_its_priority_and_outlives_the_session() {
    let mut mesh = Mesh::connect(2, 1);
    let pause_end = mesh.now + from_ms(4000);
    mesh.call_transport(1, |transport, now| {
        for priority in [Bulk, Datagram] {
            transport.pause_reads(get_index(0), priority, now + from_ms(4000));
        }
    });
    mesh.start_node(0);
    mesh.run_for(from_ms(100));
    (0..20).for_each(|_| mesh.send_frame(0, 1, Bulk, 1 << 20));
    mesh.run_for(from_ms(3000));
    assert!(mesh.nodes[0].sent_bytes < 9 << 20, "flow control has not stopped the sender");
    Priority::ALL.into_iter().for_each(|priority| mesh.send_frame(0, 1, priority, 100));
    mesh.run_for(from_ms(6000));
    let counts =
        Priority::ALL.map(|priority| mesh.list_latencies_ms(priority, Duration::ZERO).len());
    assert_eq!(counts, [1, 21, 0, 1]);
    for delivery in &mesh.deliveries {
        assert_eq!(delivery.received_at >= pause_end, delivery.priority == Bulk);
    }
}

#[test]
fn overflow_delivers_a_prefix_and_starts_a_new_session() {
    let mut mesh = Mesh::connect(2, 20);
    (0..33).for_each(|_| mesh.send_frame(0, 1, Bulk, 1 << 20));
    mesh.run_for(from_ms(200));
    assert_eq!([0, 1].map(|node| mesh.nodes[node].session_count), [2, 2]);
    mesh.send_frame(0, 1, Bulk, 100);
    mesh.run_for(from_ms(20));
    assert_eq!(mesh.list_latencies_ms(Bulk, Duration::ZERO), [20]);
}

#[test]
fn copies_of_a_tiny_urgent_frame_leave_at_once_in_separate_packets_despite_a_full_window() {
    let mut mesh = Mesh::connect(2, 20);
    mesh.update_links(|link| link.is_cut = true);
    mesh.run_steps(100, |mesh, _| (0..20).for_each(|_| mesh.send_frame(0, 1, Datagram, 1000)));
    assert!(mesh.get_status(0, 1).queued_bytes > 0);
    mesh.nodes[0].sent_packet_count = 0;
    mesh.call_transport(0, |transport, now| {
        for _ in 0..3 {
            transport.send_frame(now, get_index(1), UrgentDatagram, vec![7; 16].into()).unwrap();
        }
    });
    assert_eq!(mesh.nodes[0].sent_packet_count, 3);
}
