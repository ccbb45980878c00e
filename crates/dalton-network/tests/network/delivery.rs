//! Delivery, order and limits within one session.

use std::time::Duration;

use bytes::Bytes;
use dalton_network::{FrameLimits, FrameTooLarge, Priority};
use dalton_types::ValidatorIndex;

use crate::cluster::*;

#[test]
fn broadcast_reaches_every_peer_in_order() {
    const LENGTHS: [usize; 9] = [0, 1, 100, 16_380, 65_528, 65_532, 65_533, 300_000, 7];
    let cluster = Cluster::new(5);
    let endpoints: Vec<_> = (0..5).map(|i| cluster.start_endpoint(ValidatorIndex(i))).collect();
    for endpoint in &endpoints {
        (0..4).for_each(|_| _ = endpoint.expect_connected());
    }
    let get_payload = |sender: usize, priority: Priority, sequence: usize| {
        create_payload(sender * 50 + priority as usize * 25 + sequence, LENGTHS[sequence % 9])
    };
    for sequence in 0..20 {
        for (index, endpoint) in endpoints.iter().enumerate() {
            for priority in [Priority::Control, Priority::Bulk] {
                let payload = get_payload(index, priority, sequence);
                endpoint.sender.broadcast_frame(priority, payload).unwrap();
            }
        }
    }
    for (index, endpoint) in endpoints.iter().enumerate() {
        let mut frame_counts = [[0; 2]; 5];
        for _ in 0..4 * 2 * 20 {
            let frame = endpoint.expect_frame();
            let count = &mut frame_counts[frame.sender.to_usize()][frame.priority as usize];
            assert!(frame.payload == get_payload(frame.sender.to_usize(), frame.priority, *count));
            *count += 1;
        }
        assert_eq!(frame_counts[index], [0; 2]);
    }
}

#[test]
fn largest_frame_is_delivered_and_larger_one_is_refused() {
    let (dialer, acceptor) = Cluster::new(2).start_pair();
    for priority in Priority::ALL {
        let length = FrameLimits::from_priority(priority).frame_bytes + 1;
        let payload = create_payload(0, length);
        let result = dialer.sender.send_frame(ACCEPTOR, priority, payload.clone());
        assert_eq!(result, Err(FrameTooLarge { priority, length }));
        dialer.sender.send_frame(ACCEPTOR, priority, payload.slice(1..)).unwrap();
        assert!(acceptor.expect_frame().payload == payload.slice(1..));
    }
}

#[test]
fn frames_sent_without_a_session_are_dropped() {
    let cluster = Cluster::new(2);
    let dialer = cluster.start_endpoint(DIALER);
    for peer in [DIALER, ACCEPTOR, ValidatorIndex(500)] {
        dialer.sender.send_frame(peer, Priority::Control, "dropped".into()).unwrap();
        assert_eq!(dialer.sender.get_queued_bytes(peer, Priority::Control), None);
        assert!(!dialer.sender.wait_for_queue_space(peer, Priority::Control, 0, TIMEOUT));
    }
    let acceptor = cluster.start_endpoint(ACCEPTOR);
    expect_session(&dialer, &acceptor);
    exchange_frames(&dialer, &acceptor);
}

#[test]
fn single_validator_has_no_events() {
    let endpoint = Cluster::new(1).start_endpoint(DIALER);
    endpoint.sender.broadcast_frame(Priority::Control, "vote".into()).unwrap();
    assert!(endpoint.events.recv_timeout(Duration::from_millis(300)).is_err());
}

#[test]
fn full_inbound_window_blocks_only_its_peer_and_priority() {
    const FRAME_BYTES: usize = 1 << 20;
    const FRAME_COUNT: usize = 30;
    let cluster = Cluster::new(3);
    let [flooder, receiver, third] = [0, 1, 2].map(|i| cluster.start_endpoint(ValidatorIndex(i)));
    for endpoint in [&flooder, &receiver, &third] {
        (0..2).for_each(|_| _ = endpoint.expect_connected());
    }
    let send_frame = |source: &Endpoint, priority, payload: Bytes| {
        source.sender.send_frame(ValidatorIndex(1), priority, payload).unwrap();
    };
    let buffer = create_payload(0, FRAME_BYTES + FRAME_COUNT);
    let get_payload = |sequence: usize| buffer.slice(sequence..sequence + FRAME_BYTES);
    (0..FRAME_COUNT).for_each(|i| send_frame(&flooder, Priority::Bulk, get_payload(i)));
    let window_frame_count =
        FrameLimits::from_priority(Priority::Bulk).inbound_window_bytes / FRAME_BYTES;
    let held_frames: Vec<_> = (0..window_frame_count).map(|_| receiver.expect_frame()).collect();
    assert!(receiver.events.recv_timeout(Duration::from_millis(300)).is_err());

    send_frame(&flooder, Priority::Control, "vote".into());
    assert_eq!(receiver.expect_frame().payload, "vote");
    send_frame(&third, Priority::Bulk, "batch".into());
    assert_eq!(receiver.expect_frame().payload, "batch");

    drop(held_frames);
    for sequence in window_frame_count..FRAME_COUNT {
        assert!(receiver.expect_frame().payload == get_payload(sequence));
    }
}

#[test]
fn a_pause_delays_only_its_priority_and_outlives_the_session() {
    const PAUSE: Duration = Duration::from_secs(2);
    let (dialer, acceptor) = Cluster::new(2).start_pair();
    let send_frame = |priority, payload: &'static str| {
        dialer.sender.send_frame(ValidatorIndex(1), priority, payload.into()).unwrap();
    };
    send_frame(Priority::Bulk, "discarded");
    let paused_at = std::time::Instant::now();
    acceptor.expect_frame().permit.pause_reads(PAUSE);
    dialer.sender.disconnect_peer(ValidatorIndex(1));
    for endpoint in [&dialer, &acceptor] {
        endpoint.expect_disconnected();
        endpoint.expect_connected();
    }

    send_frame(Priority::Bulk, "batch");
    send_frame(Priority::Control, "vote");
    assert_eq!(acceptor.expect_frame().payload, "vote");
    assert_eq!(acceptor.expect_frame().payload, "batch");
    assert!(paused_at.elapsed() >= PAUSE);
}

#[test]
fn sender_that_waits_for_queue_space_never_overflows() {
    let (dialer, acceptor) = Cluster::new(2).start_pair();
    let payload = create_payload(0, 1 << 20);
    let frame_count =
        3 * FrameLimits::from_priority(Priority::Bulk).send_queue_bytes / payload.len();
    let sender = dialer.sender.clone();
    let producer = std::thread::spawn(move || {
        for _ in 0..frame_count {
            assert!(sender.wait_for_queue_space(ACCEPTOR, Priority::Bulk, 1 << 20, TIMEOUT));
            sender.send_frame(ACCEPTOR, Priority::Bulk, payload.clone()).unwrap();
        }
    });
    (0..frame_count).for_each(|_| assert_eq!(acceptor.expect_frame().payload.len(), 1 << 20));
    producer.join().unwrap();
}
