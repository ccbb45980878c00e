//! Outages, restarts and simultaneous dials.

use std::time::Duration;

use dalton_transport::{Route, Transport};
use dalton_types::Priority::{self, Bulk, Control, Datagram};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::mesh::*;

const DELAY_MS: u64 = 100;
/// One ping interval, one one-way delay, and the timers' granularity.
const RESUME_MS: u64 = 50 + DELAY_MS + 2;

fn send_load(mesh: &mut Mesh, time_ms: u64) {
    if time_ms.is_multiple_of(10) {
        for priority in [Control, Datagram, Bulk] {
            mesh.send_frame(0, 1, priority, 200);
            mesh.send_frame(1, 0, priority, 200);
        }
    }
}

fn list_session_counts(mesh: &Mesh) -> Vec<u32> {
    mesh.nodes.iter().map(|node| node.session_count).collect()
}

#[track_caller]
fn assert_prompt_delivery(mesh: &mut Mesh) {
    let start = mesh.now;
    mesh.run_steps(1000, send_load);
    mesh.run_for(from_ms(DELAY_MS));
    for priority in [Control, Datagram, Bulk] {
        let latencies = mesh.list_latencies_ms(priority, start);
        assert_eq!((latencies.len(), latencies.last()), (200, Some(&DELAY_MS)), "{priority:?}");
    }
}

#[test]
fn sessions_resume_within_a_one_way_delay_and_a_ping_interval() {
    for outage_ms in [1700, 2025, 4600, 10_010, 120_040] {
        let mut mesh = Mesh::connect(2, DELAY_MS);
        mesh.run_steps(500, send_load);
        mesh.update_links(|link| link.is_cut = true);
        mesh.run_steps(outage_ms, send_load);
        assert!(mesh.nodes.iter().all(|node| node.sessions.is_empty()));
        mesh.update_links(|link| link.is_cut = false);
        mesh.run_for(from_ms(RESUME_MS));
        assert_prompt_delivery(&mut mesh);
        assert_eq!(list_session_counts(&mesh), [2, 2]);

        // A loss right afterwards is repaired as fast as ever.
        mesh.update_links(|link| link.is_cut = true);
        let start = mesh.now;
        mesh.send_frame(0, 1, Bulk, 100);
        mesh.update_links(|link| link.is_cut = false);
        mesh.run_for(from_ms(6 * DELAY_MS));
        assert_eq!(mesh.list_latencies_ms(Bulk, start).len(), 1, "after {outage_ms} ms");
    }
}

#[test]
fn an_outage_that_outlasts_the_connection_ends_with_one_handshake() {
    let mut mesh = Mesh::connect(2, DELAY_MS);
    mesh.update_links(|link| link.is_cut = true);
    mesh.run_for(Duration::from_secs(605));
    mesh.update_links(|link| link.is_cut = false);
    mesh.run_for(from_ms(100 + 3 * DELAY_MS));
    assert_prompt_delivery(&mut mesh);
}

#[test]
fn a_short_outage_loses_no_reliable_frame_and_needs_no_backoff() {
    for outage_ms in [450, 800, 1100] {
        let mut mesh = Mesh::connect(2, DELAY_MS);
        mesh.run_steps(500, send_load);
        mesh.update_links(|link| link.is_cut = true);
        let start = mesh.now;
        mesh.run_steps(outage_ms, send_load);
        mesh.update_links(|link| link.is_cut = false);
        mesh.run_for(from_ms(RESUME_MS + DELAY_MS));
        assert_eq!(mesh.list_latencies_ms(Control, start).len() as u64, outage_ms / 5);
        mesh.run_for(from_ms(2 * DELAY_MS));
        assert_eq!(mesh.list_latencies_ms(Bulk, start).len() as u64, outage_ms / 5);
        assert_eq!(list_session_counts(&mesh), [1, 1]);
    }
}

#[test]
fn a_cut_in_one_direction_ends_the_session_once_at_both_ends() {
    for (sender, recipient) in [(0, 1), (1, 0)] {
        let mut mesh = Mesh::connect(2, DELAY_MS);
        mesh.update_link(sender, recipient, |link| link.is_cut = true);
        mesh.run_steps(1800, send_load);
        assert!(mesh.nodes.iter().all(|node| node.sessions.is_empty()));
        mesh.run_steps(10_000, send_load);
        mesh.update_links(|link| link.is_cut = false);
        mesh.run_for(from_ms(RESUME_MS + DELAY_MS));
        assert_prompt_delivery(&mut mesh);
        assert_eq!(list_session_counts(&mesh), [2, 2]);
    }
}

/// Returns the time from the end of an outage until both nodes have received a new `Control` frame
/// that fills a packet. Each sends one every `interval_ms`, and a `Bulk` frame of `bulk_bytes`.
fn measure_recovery_ms(
    mesh: &mut Mesh,
    outage_ms: u64,
    (interval_ms, bulk_bytes): (u64, usize),
    change_path: impl FnOnce(&mut Mesh),
) -> u64 {
    let send_frames = |mesh: &mut Mesh, time_ms: u64| {
        for node in (0..2).filter(|_| time_ms.is_multiple_of(interval_ms)) {
            mesh.send_frame(node, 1 - node, Control, 2000);
            mesh.send_frame(node, 1 - node, Bulk, bulk_bytes);
        }
    };
    mesh.run_steps(1000, send_frames);
    mesh.update_links(|link| link.is_cut = true);
    mesh.run_steps(outage_ms, send_frames);
    mesh.update_links(|link| link.is_cut = false);
    change_path(mesh);
    let start = mesh.now;
    mesh.run_steps(4000, send_frames);
    let find_arrival = |node| {
        let mut deliveries = mesh.deliveries.iter().filter(|delivery| delivery.sent_at >= start);
        let first = deliveries.find(|it| (it.recipient, it.priority) == (node, Control));
        first.map_or(mesh.now, |delivery| delivery.received_at)
    };
    (find_arrival(0).max(find_arrival(1)) - start).as_millis() as u64
}

/// The one-way delay and the outage in ms, and the load of [`measure_recovery_ms`].
type RecoveryCase = (u64, u64, (u64, usize));
/// Large packets carry the acknowledgements of the old path's packets, which therefore arrive late
/// and restart the detection.
const LATE_DETECTION_CASE: RecoveryCase = (175, 200, (10, 20_000));

fn list_recovery_cases() -> Vec<RecoveryCase> {
    let mut cases = Vec::new();
    for delay_ms in [1, 40, 100, 175] {
        for outage_ms in [0, 200, 1000, 3000, 5130] {
            cases.extend(
                [(150, 100), (10, 1000), (10, 20_000)].map(|load| (delay_ms, outage_ms, load)),
            );
        }
    }
    cases
}

/// Asserts a recovery within 800 ms and `max_delay_count` one-way delays.
#[track_caller]
fn assert_recovery(cases: &[RecoveryCase], max_delay_count: u64, change_path: impl Fn(&mut Mesh)) {
    for &(delay_ms, outage_ms, load) in cases {
        let mut mesh = Mesh::new(2, delay_ms, 1);
        mesh.nat_generation = 1;
        mesh.start_all();
        let recovery_ms = measure_recovery_ms(&mut mesh, outage_ms, load, &change_path);
        assert!(
            recovery_ms <= 800 + max_delay_count * delay_ms,
            "slow recovery: {recovery_ms} ms for delay_ms={delay_ms}, outage_ms={outage_ms}, load={load:?}"
        );
    }
}

fn shrink_mtu(mesh: &mut Mesh) {
    mesh.update_links(|link| link.mtu_bytes = Some(1400));
}

#[test]
fn a_connection_is_replaced_promptly_after_a_nat_changes_its_address() {
    assert_recovery(&list_recovery_cases(), 5, |mesh| mesh.nat_generation += 1);
}

#[test]
fn a_connection_is_replaced_promptly_after_the_path_mtu_shrinks() {
    let mut cases = list_recovery_cases();
    cases.retain(|&case| case != LATE_DETECTION_CASE);
    assert_recovery(&cases, 7, shrink_mtu);
}

#[test]
fn late_acknowledgements_do_not_delay_the_detection_of_a_smaller_mtu() {
    assert_recovery(&[LATE_DETECTION_CASE], 7, shrink_mtu);
}

#[test]
fn a_connection_is_replaced_promptly_after_the_mtu_of_one_direction_shrinks() {
    for node in 0..2 {
        assert_recovery(&list_recovery_cases(), 7, |mesh| {
            mesh.update_link(node, 1 - node, |link| link.mtu_bytes = Some(1400))
        });
    }
}

#[test]
fn an_mtu_that_still_carries_padded_pings_is_detected() {
    for (mtu_bytes, load) in [(1492, (150, 100)), (1492, (10, 20_000)), (1499, (10, 1000))] {
        let shrink_mtu =
            |mesh: &mut Mesh| mesh.update_links(|link| link.mtu_bytes = Some(mtu_bytes));
        assert_recovery(&[(40, 3000, load)], 15, shrink_mtu);
    }
}

#[test]
fn peers_with_an_outdated_second_route_connect_on_a_small_mtu() {
    const STOPPED_NODE: usize = 2;
    for (delay_ms, outdated_position) in [(10, 0), (10, 1), (40, 0), (40, 1)] {
        let mut mesh = Mesh::new(3, delay_ms, 1);
        shrink_mtu(&mut mesh);
        for (node, peer) in [(0, 1), (1, 0)] {
            let create_route = |node| Route { address: get_address(node), max_packet_bytes: 1472 };
            let mut routes = vec![create_route(peer)];
            routes.insert(outdated_position, create_route(STOPPED_NODE));
            mesh.start_node(node);
            mesh.call_transport(node, |transport, _| transport.set_routes(get_index(peer), routes));
        }
        mesh.run_for(from_ms(1000));
        assert_eq!(list_session_counts(&mesh), [1, 1, 0], "{delay_ms} ms, {outdated_position}");
    }
}

#[test]
fn an_idle_session_lasts() {
    let mut mesh = Mesh::connect(2, 160);
    mesh.update_links(|link| link.loss_percent = 20.0);
    mesh.run_for(Duration::from_secs(700));
    assert!(mesh.is_connected());
    assert_eq!(list_session_counts(&mesh), [1, 1]);
}

#[test]
fn a_restarted_node_connects_in_one_round_trip() {
    for (node, downtime_ms) in [(0, 0), (1, 0), (0, 2500), (1, 2500)] {
        let mut mesh = Mesh::connect(2, DELAY_MS);
        mesh.kill_node(node);
        mesh.run_steps(downtime_ms, send_load);
        mesh.start_node(node);
        let start = mesh.now;
        mesh.run_steps(3 * DELAY_MS, send_load);
        assert_eq!(
            mesh.nodes[node].sessions[&(1 - node)].started_at - start,
            from_ms(2 * DELAY_MS)
        );
        assert_prompt_delivery(&mut mesh);
        assert_eq!(list_session_counts(&mesh), [2, 2]);
    }
}

#[test]
fn simultaneous_dials_give_one_session() {
    for (first, offset_ms) in (0..60).map(|index| (index % 2, index as u64 / 2 * 10)) {
        let mut mesh = Mesh::new(2, DELAY_MS, 1);
        mesh.start_node(first);
        mesh.run_for(from_ms(offset_ms));
        mesh.start_node(1 - first);
        mesh.run_for(from_ms(4 * DELAY_MS));
        assert!(mesh.is_connected(), "node {first} started {offset_ms} ms earlier");
        mesh.run_for(from_ms(3000));
        assert_eq!(list_session_counts(&mesh), [1, 1]);
    }
}

#[test]
fn a_stop_or_a_genuine_icmp_error_ends_the_session_at_once() {
    let mut mesh = Mesh::connect(3, DELAY_MS);
    mesh.call_transport(2, Transport::close_connections);
    (1..3).for_each(|node| mesh.kill_node(node));
    mesh.run_for(from_ms(DELAY_MS));
    mesh.send_frame(0, 1, Control, 100);
    let mut quoted = mesh.nodes[0].last_packet.clone();
    for expected_session_count in [1, 0] {
        quoted[1] ^= 1;
        mesh.call_transport(0, |transport, _| {
            transport.handle_unreachable(get_address(1), &quoted)
        });
        mesh.run_for(from_ms(200));
        assert_eq!(mesh.nodes[0].sessions.len(), expected_session_count);
    }
}

fn run_random_faults(seed: u64) -> Vec<Delivery> {
    let (mut mesh, mut rng) =
        (Mesh::new(2, DELAY_MS, seed), Xoshiro256PlusPlus::seed_from_u64(seed));
    mesh.start_all();
    for _ in 0..20 {
        let node = rng.random_range(0..2);
        let conditions = dalton_emulation::LinkConditions {
            peer: get_index(1 - node),
            delay_ms: rng.random_range(0.1..300.0),
            loss_percent: rng.random_range(0.0..40.0),
            reorder_percent: rng.random_range(0.0..30.0),
            mtu_bytes: Some(rng.random_range(1280..2500)),
            is_cut: rng.random_bool(0.25),
            ..Default::default()
        };
        match rng.random_range(0..6) {
            0 => mesh.start_node(node),
            1 => mesh.call_transport(node, |transport, now| {
                transport.disconnect_peer(now, conditions.peer)
            }),
            _ => mesh.update_link(node, 1 - node, |link| *link = conditions),
        }
        for _ in 0..1 << rng.random_range(0..8) {
            let (node, priority) = (rng.random_range(0..2), Priority::ALL[rng.random_range(0..4)]);
            mesh.send_frame(node, 1 - node, priority, 20 << rng.random_range(0..9));
            mesh.run_for(from_ms(rng.random_range(0..40)));
        }
    }
    mesh.update_links(|link| {
        *link = dalton_emulation::LinkConditions {
            peer: link.peer,
            delay_ms: DELAY_MS as f64,
            ..Default::default()
        };
    });
    mesh.run_for(from_ms(1200));
    let session_counts = list_session_counts(&mesh);
    assert!(mesh.is_connected());
    mesh.run_steps(4000, send_load);
    assert_prompt_delivery(&mut mesh);
    assert_eq!(list_session_counts(&mesh), session_counts);
    mesh.deliveries
}

/// `DALTON_SEED_COUNT` sets the number of runs.
#[test]
fn random_faults_keep_the_contract_and_heal() {
    let seed_count = std::env::var("DALTON_SEED_COUNT").map_or(50, |count| count.parse().unwrap());
    let has_failed = |&seed: &u64| std::panic::catch_unwind(|| run_random_faults(seed)).is_err();
    assert_eq!(Vec::from_iter((0..seed_count).filter(has_failed)), [0; 0]);
}

#[test]
fn a_seed_fixes_the_run() {
    assert_eq!(run_random_faults(1), run_random_faults(1));
}
