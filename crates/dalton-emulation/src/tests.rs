use std::time::Duration;

use dalton_types::ValidatorIndex;

use crate::{EmulationConfig, LinkConditions, Links, MAX_QUEUE_DELAY, PACKET_HEADER_BYTES};

const PACKET_COUNT: u32 = 200_000;
const SEND_INTERVAL: Duration = Duration::from_millis(1);
/// With the interval, 10 Mbit/s.
const SIZE_BYTES: usize = 1250 - PACKET_HEADER_BYTES;

fn list_arrivals(conditions: LinkConditions) -> Vec<Option<Duration>> {
    let mut links = Links::new(&EmulationConfig { links: vec![conditions] }, 1).unwrap();
    (0..PACKET_COUNT)
        .map(|index| links.schedule_packet(conditions.peer, index * SEND_INTERVAL, SIZE_BYTES))
        .collect()
}

fn iter_delays(arrivals: &[Option<Duration>]) -> impl Iterator<Item = Duration> {
    (0..).zip(arrivals).filter_map(|(index, arrival)| Some((*arrival)? - index * SEND_INTERVAL))
}

#[track_caller]
fn assert_near(value: f64, expected: f64) {
    assert!((value / expected - 1.0).abs() < 0.15, "{value} is not near {expected}");
}

#[test]
fn loss_has_the_configured_rate_and_burst_length() {
    for (loss_burst_ms, expected_burst_length) in [(0.0, 1.05), (20.0, 20.0)] {
        let arrivals = list_arrivals(LinkConditions {
            loss_percent: 5.0,
            loss_burst_ms,
            ..Default::default()
        });
        let lost_count = arrivals.iter().filter(|arrival| arrival.is_none()).count() as f64;
        let bursts = arrivals.split(Option::is_some).filter(|burst| !burst.is_empty());
        assert_near(lost_count / f64::from(PACKET_COUNT), 0.05);
        assert_near(lost_count / bursts.count() as f64, expected_burst_length);
    }
}

#[test]
fn jitter_is_bounded_and_keeps_the_order() {
    let arrivals =
        list_arrivals(LinkConditions { delay_ms: 30.0, jitter_ms: 5.0, ..Default::default() });
    assert!(arrivals.is_sorted());
    assert_eq!(iter_delays(&arrivals).min().unwrap().as_millis(), 30);
    assert_eq!(iter_delays(&arrivals).max().unwrap().as_millis(), 34);
}

#[test]
fn reordering_affects_the_configured_share() {
    let arrivals = list_arrivals(LinkConditions { reorder_percent: 2.0, ..Default::default() });
    let passed_count = arrivals.windows(2).filter(|pair| pair[0] > pair[1]).count();
    assert_near(passed_count as f64 / f64::from(PACKET_COUNT), 0.02);
}

#[test]
fn an_overloaded_link_delivers_its_bandwidth_and_drops_the_rest() {
    let arrivals =
        list_arrivals(LinkConditions { bandwidth_mbit_per_s: Some(5.0), ..Default::default() });
    assert_near(arrivals.iter().flatten().count() as f64 / f64::from(PACKET_COUNT), 0.5);
    assert_eq!(iter_delays(&arrivals).max(), Some(MAX_QUEUE_DELAY + 2 * SEND_INTERVAL));
}

#[test]
fn a_packet_over_the_mtu_or_on_a_cut_link_is_dropped() {
    let (peer, now) = (ValidatorIndex(3), Duration::from_secs(1));
    let conditions = LinkConditions { peer, mtu_bytes: Some(1500), ..Default::default() };
    let mut links = Links::new(&EmulationConfig { links: vec![conditions] }, 1).unwrap();
    assert_eq!(links.schedule_packet(peer, now, 1472), Some(now));
    assert_eq!(links.schedule_packet(peer, now, 1473), None);
    links.set_conditions(LinkConditions { is_cut: true, ..conditions }).unwrap();
    assert_eq!(links.schedule_packet(peer, now, 1), None);
    assert_eq!(links.schedule_packet(ValidatorIndex(4), now, 9000), Some(now));
    assert!(links.set_conditions(LinkConditions { mtu_bytes: Some(576), ..conditions }).is_err());
}
