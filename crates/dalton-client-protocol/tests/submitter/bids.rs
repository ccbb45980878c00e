//! The recipients and the retries of bids.

use dalton_client_protocol::submitter::DisconnectCause;

use super::network::VALIDATOR_COUNT;
use super::*;

/// Submits `bid_count` bids at once, and returns the copies that each validator receives.
fn count_copies(network: &mut Network, bid_count: usize) -> [usize; VALIDATOR_COUNT] {
    (0..bid_count).for_each(|_| network.submit_transaction(true));
    network.wait_until_idle();
    std::array::from_fn(|index| network.sends.iter().filter(|send| send.1 == index).count())
}

#[test]
fn bid_goes_to_the_first_listed_and_to_random_near_validators_in_two_regions() {
    let cases = [
        (2, [400, 400, 1200, 400, 300, 300, 300, 300, 0, 0, 0, 0, 0, 0, 0, 0]),
        (9, [600, 600, 600, 600, 0, 0, 0, 0, 0, 1200, 0, 0, 0, 0, 0, 0]),
    ];
    for (first_listed, expected_counts) in cases {
        let counts = count_copies(&mut Network::new(first_listed), 1200);
        assert_eq!((counts[first_listed], counts.iter().sum()), (1200, 3600));
        for (count, expected) in counts.into_iter().zip(expected_counts) {
            assert!(count.abs_diff(expected) <= expected / 5, "counts are {counts:?}");
        }
    }
}

#[test]
fn further_copies_of_bids_are_proportional_to_stake() {
    let mut stakes = [2; VALIDATOR_COUNT];
    stakes[1..4].copy_from_slice(&[0, 1, 9]);
    let counts = count_copies(&mut Network::with_stakes(0, stakes), 1000);
    assert!(counts[1] == 0 && (70..130).contains(&counts[2]), "counts are {counts:?}");
}

#[test]
fn bids_go_only_to_validators_to_which_an_idle_client_stays_connected() {
    // The first region holds more than `f` stake, so the client keeps two connections to the second.
    let mut stakes = [1; VALIDATOR_COUNT];
    stakes[3] = 4;
    let mut network = Network::with_stakes(0, stakes);
    let standby = network.submitter.selector.list_standby_validators(network.get_time());
    for (index, count) in (0..).zip(count_copies(&mut network, 100)) {
        assert_eq!(count > 0, standby.contains(ValidatorIndex(index)), "validator {index}");
    }
}

#[test]
fn refused_bids_do_not_wait_for_the_resend_budget() {
    let mut network = Network::new(0);
    network.behaviours[..8].fill(Behaviour::Refuse(Refusal::Overloaded));
    count_copies(&mut network, 2000);
    let latency_ms = get_max_latency(&network, 0);
    assert!(latency_ms <= NORMAL_LATENCY_MS + 400, "latency_ms is {latency_ms}");
}

#[test]
fn bids_that_every_validator_refuses_have_bounded_retries() {
    for refusal in [Refusal::Overloaded, Refusal::Unavailable] {
        let mut network = Network::new(0);
        network.behaviours.fill(Behaviour::Refuse(refusal));
        (0..1000).for_each(|_| network.submit_transaction(true));
        (0..20_000).for_each(|_| network.advance_time());
        // Eight retries of three copies each, and then the burst and 100 per second.
        let resend_count = network.submitter.get_statistics().resend_count;
        assert!(resend_count <= 24_000 + 256 + 2000, "resend_count is {resend_count}");
    }
}

#[test]
fn bid_without_recipients_goes_to_a_reconnected_validator_at_once() {
    let mut network = Network::new(0);
    for validator in (0..VALIDATOR_COUNT as u16).map(ValidatorIndex) {
        network.submitter.handle_disconnect(network.get_time(), validator, DisconnectCause::Failed);
    }
    network.submit_transaction(true);
    (0..3000).for_each(|_| network.advance_time());
    network.submitter.handle_handshake(network.get_time(), ValidatorIndex(5));
    network.advance_time();
    assert_eq!(network.sends, [(3001, 5)]);
}

#[test]
fn bid_goes_to_witness_stake_if_the_first_listed_validator_is_unavailable() {
    let mut network = Network::new(0);
    network.behaviours[0] = Behaviour::Refuse(Refusal::Unavailable);
    network.behaviours[1..=5].fill(Behaviour::Discard);
    let counts = count_copies(&mut network, 1);
    assert_eq!(counts[..8].iter().filter(|&&count| count == 1).count(), 7, "counts are {counts:?}");
    assert_eq!(network.sends.len(), 7);
    assert!(network.sends.iter().all(|&(sent_ms, _)| sent_ms <= 3), "{:?}", network.sends);
}

#[test]
fn each_refused_bid_goes_to_witness_stake_once() {
    let mut network = Network::new(0);
    network.behaviours[0] = Behaviour::Refuse(Refusal::Unavailable);
    let bid_count = 50;
    (0..bid_count).for_each(|_| network.submit_transaction(true));
    network.wait_until_idle();
    // Each bid has 1 refused copy, and 6 copies for the witness stake.
    assert_eq!(network.sends.len(), 7 * bid_count);
}

#[test]
fn a_burst_of_bids_is_not_delayed_if_the_first_listed_validator_is_unavailable() {
    let mut network = Network::new(0);
    network.behaviours[0] = Behaviour::Refuse(Refusal::Unavailable);
    network.behaviours[1..=5].fill(Behaviour::Discard);
    (0..50).for_each(|_| network.submit_transaction(true));
    network.wait_until_idle();
    let latency_ms = get_max_latency(&network, 0);
    assert!(
        latency_ms <= NORMAL_LATENCY_MS + 100,
        "a bid waited for the proof timeout: latency_ms is {latency_ms}"
    );
}

#[test]
fn bid_gets_six_other_recipients_if_only_the_first_listed_validator_is_overloaded() {
    let mut network = Network::new(0);
    network.behaviours[0] = Behaviour::Refuse(Refusal::Overloaded);
    count_copies(&mut network, 1);
    assert_eq!(network.sends.len(), 1 + 6);
}

#[test]
fn further_copies_avoid_the_validators_that_have_just_refused_a_bid() {
    let mut network = Network::new(0);
    network.behaviours[1..3].fill(Behaviour::Refuse(Refusal::Overloaded));
    for (delay_ms, is_refusal_expected) in [(0, true), (20, false), (200, true)] {
        (0..delay_ms).for_each(|_| network.advance_time());
        network.sends.clear();
        (0..50).for_each(|_| network.submit_transaction(true));
        network.advance_time();
        let is_refused = network.sends.iter().any(|send| (1..3).contains(&send.1));
        assert_eq!(is_refused, is_refusal_expected, "delay_ms is {delay_ms}");
    }
}
