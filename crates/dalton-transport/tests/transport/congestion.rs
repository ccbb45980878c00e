//! What the congestion controller carries, and when it backs off.

use std::time::Duration;

use dalton_emulation::LinkConditions;
use dalton_types::Priority::{self, Bulk, Control, Datagram, UrgentDatagram};

use crate::mesh::*;

const CHUNK_BYTES: usize = 1250;

/// Sends the chunks of one millisecond.
fn send_chunks(mesh: &mut Mesh, peer: usize, time_ms: u64, bytes_per_s: u64) {
    let count_chunks = |time_ms| (time_ms + peer as u64) * bytes_per_s / 1000 / CHUNK_BYTES as u64;
    for _ in count_chunks(time_ms)..count_chunks(time_ms + 1) {
        mesh.send_frame(0, peer, Datagram, CHUNK_BYTES);
    }
}

fn refill_bulk_queue(mesh: &mut Mesh, peer: usize) {
    if mesh.get_status(0, peer).queued_bytes < 1 << 20 {
        mesh.send_frame(0, peer, Bulk, 100_000);
    }
}

/// Returns node 0 with eight peers, at one-way delays from 1 to 141 ms.
fn connect_with_shared_uplink(uplink_mbit_per_s: f64) -> Mesh {
    let mut mesh = Mesh::new(9, 1, 1);
    for peer in 1..9 {
        for (sender, recipient) in [(0, peer), (peer, 0)] {
            mesh.update_link(sender, recipient, |link| link.delay_ms = get_delay_ms(peer) as f64);
        }
    }
    mesh.nodes[0].uplink_mbit_per_s = Some(uplink_mbit_per_s);
    mesh.start_all();
    mesh
}

fn get_delay_ms(peer: usize) -> u64 {
    20 * peer as u64 - 19
}

fn subtract_propagation_delays(mesh: &mut Mesh) {
    for delivery in &mut mesh.deliveries {
        delivery.received_at -= from_ms(get_delay_ms(delivery.recipient));
    }
}

#[test]
fn a_fivefold_step_to_10_mb_per_s_is_not_delayed_by_loss_or_reordering() {
    let cases: [fn(&mut LinkConditions); _] = [
        |_| {},
        |link| link.loss_percent = 5.0,
        |link| (link.loss_percent, link.loss_burst_ms) = (2.0, 20.0),
        |link| (link.reorder_percent, link.jitter_ms) = (25.0, 2.0),
    ];
    for (case_index, update) in cases.into_iter().enumerate() {
        let mut mesh = Mesh::connect(2, 100);
        mesh.update_links(update);
        let start = mesh.now;
        mesh.run_steps(5000, |mesh, time_ms| send_chunks(mesh, 1, time_ms, 2_000_000));
        mesh.run_steps(2000, |mesh, time_ms| send_chunks(mesh, 1, time_ms, 10_000_000));
        mesh.run_for(from_ms(1000));
        let latencies = mesh.list_latencies_ms(Datagram, start);
        let max_ms = get_percentile(&latencies, 100.0);
        println!("case {case_index}: {} of 24000 chunks, at most {max_ms} ms", latencies.len());
        assert!(latencies.len() > 22_500 && max_ms <= 115);
    }
}

#[test]
fn copies_of_a_light_control_load_fit_a_slow_link_under_heavy_loss() {
    // A policer drops without queueing, so copies above its rate would sustain the loss.
    let mut mesh = Mesh::connect(2, 20);
    mesh.update_link(0, 1, |link| link.loss_percent = 40.0);
    let initial_bytes = mesh.nodes[0].sent_bytes;
    for _ in 0..400 {
        mesh.send_frame(0, 1, Control, 200);
        mesh.run_for(from_ms(50));
    }
    let bytes_per_s = (mesh.nodes[0].sent_bytes - initial_bytes) / 20;
    println!("4000 bytes/s of Control frames take {bytes_per_s} bytes/s");
    assert!(mesh.deliveries.len() > 350 && bytes_per_s < 30_000);
}

/// Sends 200 bytes of `priority` every 50 ms over a round trip of 200 ms, and returns their latencies
/// once the link has measured its loss.
fn measure_lossy_latencies_ms(priority: Priority, loss_percent: f64, burst_ms: f64) -> Vec<u64> {
    let mut mesh = Mesh::connect(2, 100);
    mesh.update_link(0, 1, |link| {
        (link.loss_percent, link.loss_burst_ms) = (loss_percent, burst_ms)
    });
    let start = mesh.now + from_ms(10_000);
    mesh.run_steps(120_000, |mesh, time_ms| {
        if time_ms.is_multiple_of(50) {
            mesh.send_frame(0, 1, priority, 200);
        }
    });
    mesh.list_latencies_ms(priority, start)
}

#[test]
fn later_copies_outlast_a_burst_of_loss() {
    let latency_ms = get_percentile(&measure_lossy_latencies_ms(Control, 5.0, 100.0), 98.0);
    assert!(latency_ms < 300, "{latency_ms} ms at p98 includes a retransmission");
}

#[test]
fn copies_carry_light_streams_through_loss_of_half_the_packets() {
    for priority in [Control, Bulk] {
        let latency_ms = get_percentile(&measure_lossy_latencies_ms(priority, 50.0, 0.0), 50.0);
        assert!(latency_ms < 300, "{priority:?}: {latency_ms} ms at p50 includes a retransmission");
    }
}

#[test]
fn only_severe_loss_counts_as_a_queue() {
    for (loss_percent, is_severe) in [(10.0, false), (50.0, true)] {
        let mut mesh = Mesh::connect(2, 100);
        mesh.update_link(0, 1, |link| link.loss_percent = loss_percent);
        mesh.run_steps(5000, |mesh, time_ms| {
            if time_ms.is_multiple_of(50) {
                mesh.send_frame(0, 1, Control, 200);
            }
        });
        let queue_delay = mesh.get_status(0, 1).queue_delay;
        assert_eq!(queue_delay >= from_ms(200), is_severe, "{loss_percent}%: {queue_delay:?}");
    }
}

#[test]
fn a_longer_route_is_not_taken_for_congestion() {
    let mut mesh = Mesh::connect(2, 20);
    mesh.update_links(|link| link.delay_ms = 120.0);
    let start = mesh.now;
    mesh.run_steps(6000, |mesh, time_ms| send_chunks(mesh, 1, time_ms, 2_000_000));
    assert_eq!(mesh.list_latencies_ms(Datagram, start).last(), Some(&120));
    assert!(mesh.get_status(0, 1).round_trip > from_ms(239));
}

#[test]
fn random_loss_on_a_longer_route_is_not_taken_for_an_overflow() {
    let mut mesh = Mesh::connect(2, 100);
    mesh.update_links(|link| link.loss_percent = 4.0);
    let send_votes = |mesh: &mut Mesh, time_ms: u64| {
        if time_ms.is_multiple_of(10) {
            mesh.send_frame(0, 1, Control, 400);
        }
    };
    mesh.run_steps(5000, send_votes);
    mesh.update_links(|link| link.delay_ms = 150.0);
    let start = mesh.now;
    mesh.run_steps(4000, send_votes);
    let latencies_ms = mesh.list_latencies_ms(Control, start);
    assert!(get_percentile(&latencies_ms, 80.0) <= 165, "{latencies_ms:?}");
}

#[test]
fn bulk_fills_a_link_without_a_long_queue() {
    for (delay_ms, mbit_per_s, loss_percent, min_bytes_per_s) in [
        (1, 20.0, 0.0, 2.2e6),
        (100, 2.0, 0.0, 0.17e6),
        (100, 100.0, 0.0, 10e6),
        (100, 100.0, 1.0, 8e6),
        (100, 100.0, 5.0, 2e6),
    ] {
        let mut mesh = Mesh::connect(2, delay_ms);
        mesh.update_links(|link| {
            (link.bandwidth_mbit_per_s, link.loss_percent) = (Some(mbit_per_s), loss_percent)
        });
        let start = mesh.now + from_ms(4000);
        mesh.run_steps(10_000, |mesh, time_ms| {
            refill_bulk_queue(mesh, 1);
            if time_ms % 20 == 0 {
                mesh.send_frame(0, 1, UrgentDatagram, 100);
            }
        });
        let bytes_per_s = mesh.get_throughput(Bulk, start);
        let queue_ms =
            get_percentile(&mesh.list_latencies_ms(UrgentDatagram, start), 90.0) - delay_ms;
        println!(
            "{delay_ms} ms, {mbit_per_s} Mbit/s, {loss_percent}%: {bytes_per_s:.0} B/s, {queue_ms} ms"
        );
        assert!(bytes_per_s > min_bytes_per_s && queue_ms < 80);
    }
}

#[test]
fn links_that_overload_a_shared_uplink_back_off() {
    let mut mesh = connect_with_shared_uplink(20.0);
    let send_load = |mesh: &mut Mesh, time_ms| {
        (1..9).for_each(|peer| send_chunks(mesh, peer, time_ms, 1_000_000))
    };
    mesh.run_steps(3000, send_load);
    let start = mesh.now;
    (mesh.nodes[0].sent_packet_count, mesh.nodes[0].dropped_packet_count) = (0, 0);
    mesh.deliveries.clear();
    mesh.run_steps(20_000, send_load);
    let Node { sent_packet_count, dropped_packet_count, .. } = mesh.nodes[0];
    let count_chunks =
        |peer| mesh.deliveries.iter().filter(|chunk| chunk.recipient == peer).count();
    let chunk_counts: Vec<_> = (1..9).map(count_chunks).collect();
    let bytes_per_s = mesh.get_throughput(Datagram, start);
    println!(
        "{dropped_packet_count} of {sent_packet_count} dropped, {bytes_per_s:.0} B/s, {chunk_counts:?}"
    );
    // Without backoff, 70% of the packets would be dropped.
    assert!(dropped_packet_count * 15 < sent_packet_count && bytes_per_s > 2.1e6);
    assert!(chunk_counts.iter().all(|count| count * 64 > mesh.deliveries.len()));
}

#[test]
fn catch_up_uses_the_spare_part_of_a_shared_uplink() {
    let mut mesh = connect_with_shared_uplink(25.0);
    let start = mesh.now + from_ms(3000);
    mesh.run_steps(13_000, |mesh, time_ms| {
        (1..9).for_each(|peer| send_chunks(mesh, peer, time_ms, 250_000));
        refill_bulk_queue(mesh, 4);
    });
    let bytes_per_s = mesh.get_throughput(Bulk, start);
    mesh.run_for(from_ms(1000));
    subtract_propagation_delays(&mut mesh);
    let delays = mesh.list_latencies_ms(Datagram, start);
    let [median_ms, tail_ms] = [50.0, 99.0].map(|percent| get_percentile(&delays, percent));
    println!("{bytes_per_s:.0} B/s; {} chunks wait {median_ms} ms, p99 {tail_ms} ms", delays.len());
    assert!(bytes_per_s > 700e3 && delays.len() == 16_000 && tail_ms < 60);
}

#[test]
fn control_frames_that_overload_a_slow_link_back_off() {
    for delay_ms in [1, 40, 150] {
        let mut mesh = Mesh::connect(2, delay_ms);
        mesh.update_links(|link| link.bandwidth_mbit_per_s = Some(1.0));
        let send_load = |mesh: &mut Mesh, _| {
            [Control, Datagram, Bulk]
                .into_iter()
                .for_each(|priority| mesh.send_frame(0, 1, priority, 200))
        };
        mesh.run_steps(3000, send_load);
        (mesh.nodes[0].sent_packet_count, mesh.nodes[0].dropped_packet_count) = (0, 0);
        for step_count in [20_000, 15_000] {
            mesh.run_steps(step_count, send_load);
            let Node { sent_packet_count, dropped_packet_count, .. } = mesh.nodes[0];
            println!("{delay_ms} ms: {dropped_packet_count} of {sent_packet_count} dropped");
            assert!(dropped_packet_count * 10 < sent_packet_count);
        }
        assert_eq!(mesh.nodes[0].session_count, 1);
    }
}

#[test]
fn bulk_recovers_from_a_longer_route_with_jitter() {
    let mut mesh = Mesh::connect(2, 5);
    mesh.run_steps(500, |mesh, _| refill_bulk_queue(mesh, 1));
    mesh.update_links(|link| (link.delay_ms, link.jitter_ms) = (130.0, 10.0));
    let rates = [(); 6].map(|()| {
        let start = mesh.now;
        mesh.run_steps(1000, |mesh, _| refill_bulk_queue(mesh, 1));
        mesh.get_throughput(Bulk, start)
    });
    println!("{rates:.0?} B/s");
    assert!(rates.iter().all(|&rate| rate >= 200e3) && rates[5] > 1e6);
}

#[test]
fn a_reduced_bulk_window_recovers_beside_live_traffic() {
    let mut mesh = Mesh::connect(2, 100);
    mesh.update_links(|link| link.bandwidth_mbit_per_s = Some(1.0));
    mesh.send_frame(0, 1, Bulk, 500_000);
    mesh.run_for(from_ms(4000));
    mesh.update_links(|link| link.bandwidth_mbit_per_s = None);
    let start = mesh.now + from_ms(3000);
    mesh.run_steps(6000, |mesh, time_ms| {
        mesh.send_frame(0, 1, UrgentDatagram, 200);
        if time_ms % 200 == 0 {
            mesh.send_frame(0, 1, Bulk, 7000);
        }
    });
    mesh.run_for(from_ms(5000));
    let latencies = mesh.list_latencies_ms(Bulk, start);
    println!("fetches take up to {:?} ms", latencies.last());
    assert!(latencies.len() == 15 && latencies[14] < 200);
}

#[test]
fn a_burst_into_a_slow_link_stops_losing_packets_after_the_first_loss_reports() {
    for (delay_ms, mbit_per_s) in [(35, 1), (100, 1), (35, 20), (100, 20)] {
        let mut mesh = Mesh::connect(2, delay_ms);
        mesh.update_links(|link| link.bandwidth_mbit_per_s = Some(mbit_per_s as f64));
        let send_load =
            |mesh: &mut Mesh, time_ms| send_chunks(mesh, 1, time_ms, mbit_per_s * 375_000);
        mesh.run_steps(2 * delay_ms + 350, send_load);
        (mesh.nodes[0].sent_packet_count, mesh.nodes[0].dropped_packet_count) = (0, 0);
        mesh.run_steps(1000, send_load);
        let Node { sent_packet_count, dropped_packet_count, .. } = mesh.nodes[0];
        assert!(
            dropped_packet_count * 20 < sent_packet_count
                && sent_packet_count > 60 * mbit_per_s as usize,
            "{dropped_packet_count} of {sent_packet_count} dropped at {delay_ms} ms, {mbit_per_s} Mbit/s"
        );
    }
}

/// Asserts that 2 MB of `Bulk` arrive within 1.5 s after a link has had these conditions for 15 s.
fn assert_bulk_recovery(delay_ms: u64, mbit_per_s: Option<f64>, loss_percent: f64) {
    let mut mesh = Mesh::connect(2, delay_ms);
    mesh.update_link(0, 1, |link| {
        (link.bandwidth_mbit_per_s, link.loss_percent) = (mbit_per_s, loss_percent)
    });
    let duration = measure_bulk_recovery(mesh);
    assert!(duration < from_ms(1500), "slow recovery: {duration:?} for delay_ms={delay_ms}");
}

/// Loads the link for 15 s and repairs it. Returns how long the next 2 MB take.
fn measure_bulk_recovery(mut mesh: Mesh) -> Duration {
    mesh.run_steps(15_000, |mesh, _| refill_bulk_queue(mesh, 1));
    mesh.nodes[0].uplink_mbit_per_s = None;
    mesh.update_links(|link| (link.bandwidth_mbit_per_s, link.loss_percent) = (None, 0.0));
    mesh.deliveries.clear();
    let start = mesh.now;
    while mesh.deliveries.len() < 20 {
        mesh.run_steps(10, |mesh, _| refill_bulk_queue(mesh, 1));
    }
    mesh.now - start
}

#[test]
fn bulk_recovers_once_the_queue_of_a_link_below_the_lowest_rate_ends() {
    let mut mesh = Mesh::connect(2, 100);
    mesh.nodes[0].uplink_mbit_per_s = Some(0.24);
    let duration = measure_bulk_recovery(mesh);
    assert!(duration < from_ms(900), "slow recovery: {duration:?}");
}

#[test]
fn bulk_recovers_promptly_after_heavy_loss() {
    for delay_ms in [5, 40, 100] {
        assert_bulk_recovery(delay_ms, None, 30.0);
    }
}

#[test]
fn bulk_recovers_promptly_after_a_slow_link_is_repaired() {
    for delay_ms in [5, 40, 100] {
        assert_bulk_recovery(delay_ms, Some(1.0), 0.0);
    }
}

#[test]
fn the_queue_of_a_long_bulk_transfer_does_not_become_part_of_the_round_trip() {
    let measure_error = |delay_ms| {
        let mut mesh = Mesh::connect(2, delay_ms);
        mesh.update_links(|link| link.bandwidth_mbit_per_s = Some(4.0));
        let mut max_round_trip = from_ms(0);
        mesh.run_steps(150_000, |mesh, _| {
            refill_bulk_queue(mesh, 1);
            max_round_trip = max_round_trip.max(mesh.get_status(0, 1).round_trip);
        });
        max_round_trip - from_ms(2 * delay_ms)
    };
    let errors = [5, 40, 100].map(measure_error);
    println!("the round trip is too long by up to {errors:?}");
    assert!(errors.iter().all(|&error| error < from_ms(30)));
}

#[test]
fn chunks_and_bulk_regain_their_rate_after_a_brief_congestion_despite_jitter() {
    let mut mesh = Mesh::connect(2, 75);
    mesh.update_links(|link| link.jitter_ms = 15.0);
    let send_load = |mesh: &mut Mesh, time_ms| send_chunks(mesh, 1, time_ms, 500_000);
    for (duration_ms, mbit_per_s) in [(3000, None), (1300, Some(1.0)), (1500, None)] {
        mesh.update_links(|link| link.bandwidth_mbit_per_s = mbit_per_s);
        mesh.run_steps(duration_ms, send_load);
    }
    let start = mesh.now;
    mesh.send_frame(0, 1, Bulk, 2_000_000);
    mesh.run_steps(1500, send_load);
    let chunks_ms = mesh.list_latencies_ms(Datagram, start);
    assert!(chunks_ms.len() > 550 && chunks_ms.last() < Some(&100), "{chunks_ms:?}");
    assert_eq!(mesh.list_latencies_ms(Bulk, start).len(), 1);
}

#[test]
fn a_fetch_from_a_near_peer_overflows_no_shared_uplink() {
    let mut mesh = connect_with_shared_uplink(20.0);
    let start = mesh.now;
    mesh.send_frame(0, 1, Bulk, 1_000_000);
    mesh.run_steps(1000, |mesh, time_ms| send_chunks(mesh, 2, time_ms, 500_000));
    let max_ms = get_percentile(&mesh.list_latencies_ms(Datagram, start), 100.0);
    assert!(max_ms < get_delay_ms(2) + 62, "a chunk took {max_ms} ms");
}

#[test]
fn few_control_frames_wait_for_a_retransmission_if_half_of_the_packets_are_lost() {
    let mut mesh = Mesh::connect(2, 100);
    mesh.update_links(|link| link.loss_percent = 50.0);
    let start = mesh.now + from_ms(2000);
    for _ in 0..600 {
        (0..2).for_each(|node| mesh.send_frame(node, 1 - node, Control, 150));
        mesh.run_for(from_ms(50));
    }
    let latency_ms = get_percentile(&mesh.list_latencies_ms(Control, start), 70.0);
    assert!(latency_ms <= 160, "the 70th percentile is {latency_ms} ms");
}

#[test]
fn a_peak_of_urgent_datagrams_does_not_wait_for_the_window_of_a_new_link() {
    let mut mesh = Mesh::connect(2, 150);
    let start = mesh.now;
    // 30 MB/s, in bursts at the interval of the bid slots.
    mesh.run_steps(500, |mesh, time_ms| {
        if time_ms.is_multiple_of(10) {
            (0..240).for_each(|_| mesh.send_frame(0, 1, UrgentDatagram, CHUNK_BYTES));
        }
    });
    mesh.run_for(from_ms(1000));
    let latencies_ms = mesh.list_latencies_ms(UrgentDatagram, start);
    let (count, max_ms) = (latencies_ms.len(), get_percentile(&latencies_ms, 100.0));
    assert!(count == 12_000 && max_ms <= 175, "the peak waited: count={count}, max_ms={max_ms}");
}

#[test]
fn broadcasts_of_urgent_datagrams_fit_a_short_queue_of_the_interface() {
    let mut mesh = Mesh::connect(7, 30);
    mesh.nodes[0].uplink_mbit_per_s = Some(200.0);
    mesh.nodes[0].uplink.max_queue_delay = from_ms(2);
    let start = mesh.now;
    // About 70% of the uplink, in bursts at the interval of the bid slots.
    mesh.run_steps(500, |mesh, time_ms| {
        for _ in 0..22 * u64::from(time_ms.is_multiple_of(10)) {
            (1..7).for_each(|peer| mesh.send_frame(0, peer, UrgentDatagram, CHUNK_BYTES));
        }
    });
    mesh.run_for(from_ms(1000));
    let latencies_ms = mesh.list_latencies_ms(UrgentDatagram, start);
    assert_eq!(latencies_ms.len(), 50 * 22 * 6);
    assert!(get_percentile(&latencies_ms, 100.0) <= 30 + 10, "{:?}", latencies_ms.last());
}
