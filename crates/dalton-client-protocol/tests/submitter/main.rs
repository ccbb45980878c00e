mod bids;
mod network;
mod refusals;

use dalton_client_protocol::submitter::{Health, SubmitterStatistics};
use dalton_types::{Refusal, ValidatorIndex};

use self::network::{Behaviour, COMMIT_LATENCY_MS, Network};

/// Through a validator in the client's region.
const NORMAL_LATENCY_MS: u64 = COMMIT_LATENCY_MS + 2;

fn create_warm_network() -> Network {
    let mut network = Network::new(0);
    network.run_load(3000);
    network
}

fn get_max_latency(network: &Network, start_ms: u64) -> u64 {
    *network.list_latencies(start_ms).last().unwrap()
}

fn list_recipients(network: &Network) -> Vec<usize> {
    network.sends.iter().map(|send| send.1).collect()
}

#[test]
fn healthy_cluster_gets_one_copy_at_the_first_near_validator_and_no_query() {
    for (first_listed, expected_entry) in [(2, 2), (9, 0)] {
        let mut network = Network::new(first_listed);
        network.run_load(5000);
        network.wait_until_idle();
        assert_eq!(list_recipients(&network), [expected_entry; 5000]);
        assert_eq!(network.status_query_count, 0);
    }
}

#[test]
fn late_acknowledgement_of_a_responsive_validator_causes_no_resend() {
    let mut network = create_warm_network();
    network.behaviours[0] = Behaviour::OmitAcknowledgements;
    network.stall_chain(600);
    network.run_load(2000);
    assert_eq!(network.submitter.get_statistics(), SubmitterStatistics::default());
}

#[test]
fn frozen_entry_costs_a_response_timeout_and_a_probe() {
    let mut network = create_warm_network();
    network.behaviours[0] = Behaviour::Freeze;
    network.run_load(3000);
    network.wait_until_idle();
    assert!(get_max_latency(&network, 3000) <= NORMAL_LATENCY_MS + 310);
    assert_eq!(get_max_latency(&network, 3160), NORMAL_LATENCY_MS);

    let mut network = Network::new(0);
    network.behaviours[0] = Behaviour::Freeze;
    network.submit_transaction(false);
    network.wait_until_idle();
    assert!(get_max_latency(&network, 0) <= NORMAL_LATENCY_MS + 110);
}

#[test]
fn discarding_neighbours_that_claim_a_stall_are_found_and_then_get_only_trials() {
    let mut network = create_warm_network();
    network.behaviours[..5].fill(Behaviour::Discard);
    network.run_load(60_000);
    network.wait_until_idle();
    assert!(get_max_latency(&network, 0) <= 3000, "{}", get_max_latency(&network, 0));
    let late_sends = network.sends.iter().filter(|send| send.0 > 6000 && send.1 < 5);
    assert!((5..=20).contains(&late_sends.count()));
}

#[test]
fn dropped_transactions_do_not_wait_for_an_exhausted_hedge_budget() {
    for later_load_ms in [500, 3000] {
        let mut network = create_warm_network();
        // Each period of queueing at every validator spends hedges in vain.
        for _ in 0..8 {
            for (queue_delay_ms, duration_ms) in [(1000, 1000), (0, 6000)] {
                network.queue_delay_ms = queue_delay_ms;
                network.run_load(duration_ms);
            }
        }
        let start_ms = network.now_ms;
        network.behaviours[..4].fill(Behaviour::Discard);
        network.run_load(later_load_ms);
        network.wait_until_idle();
        let latency_ms = get_max_latency(&network, start_ms);
        assert!(latency_ms <= 3000, "latency_ms is {latency_ms} with {later_load_ms} ms of load");
    }
}

#[test]
fn discarding_entry_costs_one_proof_timeout_after_slow_blocks() {
    for max_queue_delay_ms in [1000, 1400, 2000] {
        let mut network = create_warm_network();
        // Each step is within the proof timeout's margin, so the timeout rises without a resend.
        while network.queue_delay_ms < max_queue_delay_ms {
            network.queue_delay_ms += 20;
            network.run_load(500);
        }
        network.wait_until_idle();
        assert_eq!(network.submitter.get_statistics(), SubmitterStatistics::default());

        let start_ms = network.now_ms;
        network.queue_delay_ms = 0;
        network.behaviours[0] = Behaviour::Discard;
        network.run_load(500);
        network.wait_until_idle();
        let proof_timeout_ms = (COMMIT_LATENCY_MS + max_queue_delay_ms) * 11 / 10;
        let latency_ms = get_max_latency(&network, start_ms);
        assert!(
            latency_ms <= proof_timeout_ms + NORMAL_LATENCY_MS + 200,
            "latency_ms is {latency_ms} with proof_timeout_ms {proof_timeout_ms}"
        );
    }
}

#[test]
fn an_overtaken_transaction_does_not_wait_for_a_proof_timeout_that_slow_blocks_have_raised() {
    let mut network = create_warm_network();
    while network.queue_delay_ms < 2000 {
        network.queue_delay_ms += 20;
        network.run_load(500);
    }
    network.wait_until_idle();
    let start_ms = network.now_ms;
    (network.queue_delay_ms, network.behaviours[0]) = (0, Behaviour::Discard);
    network.run_load(20);
    network.behaviours[0] = Behaviour::Honest;
    network.run_load(1000);
    network.wait_until_idle();
    let latency_ms = get_max_latency(&network, start_ms);
    assert!(latency_ms <= 1000 + NORMAL_LATENCY_MS + 200, "latency_ms is {latency_ms}");
}

#[test]
fn entry_that_freezes_at_its_proof_timeout_keeps_no_canary() {
    let mut network = create_warm_network();
    let proof_timeout_ms = COMMIT_LATENCY_MS * 11 / 10;
    network.behaviours[0] = Behaviour::Discard;
    network.run_load(proof_timeout_ms - 20);
    network.behaviours[0] = Behaviour::Freeze;
    network.run_load(1000);
    network.wait_until_idle();
    let latency_ms = get_max_latency(&network, 3000);
    assert!(latency_ms <= proof_timeout_ms + NORMAL_LATENCY_MS + 200, "latency_ms is {latency_ms}");
}

#[test]
fn entry_is_used_again_after_a_successful_trial() {
    for behaviour in [Behaviour::Discard, Behaviour::Refuse(Refusal::Unavailable)] {
        let mut network = create_warm_network();
        network.behaviours[0] = behaviour;
        network.run_load(1000);
        let health = network.submitter.selector.get_health(network.get_time(), ValidatorIndex(0));
        assert!(health > Health::Probation);
        network.behaviours[0] = Behaviour::Honest;
        network.run_load(7000);
        assert!(list_recipients(&network).ends_with(&[0; 1000]));
    }
}

#[test]
fn proof_of_a_bid_that_others_also_held_ends_no_probation() {
    let mut network = create_warm_network();
    network.behaviours[0] = Behaviour::Discard;
    network.run_load(1000);
    while network.now_ms < 15_000 {
        network.submit_transaction(true);
        network.wait_until_idle();
    }
    let health = network.submitter.selector.get_health(network.get_time(), ValidatorIndex(0));
    assert_ne!(health, Health::Normal);
}

#[test]
fn sends_leave_a_validator_that_finds_itself_cut_off_during_a_stall() {
    for has_later_load in [false, true] {
        let mut network = create_warm_network();
        network.behaviours[0] = Behaviour::Discard;
        network.stall_chain(600);
        network.run_load(400);
        network.behaviours[0] = Behaviour::Refuse(Refusal::Unavailable);
        network.run_load(if has_later_load { 1000 } else { 0 });
        network.wait_until_idle();
        assert!(get_max_latency(&network, 3000) <= 500 + NORMAL_LATENCY_MS);
    }
}

#[test]
fn stall_causes_no_resend_and_few_queries() {
    for duration_ms in [300, 600, 1200, 5000] {
        let mut network = create_warm_network();
        network.stall_chain(duration_ms);
        network.run_load(7000);
        network.wait_until_idle();
        assert_eq!(network.submitter.get_statistics(), SubmitterStatistics::default());
        assert!((1..=75).contains(&network.status_query_count));
    }
}

#[test]
fn load_above_the_capacity_of_the_entry_spreads_over_its_region() {
    let mut network = Network::new(0);
    network.behaviours.fill(Behaviour::LimitRate(3));
    network.run_load(20_000);
    network.wait_until_idle();
    let resend_count = network.submitter.get_statistics().resend_count;
    assert!(resend_count <= 200, "resend_count is {resend_count}");
    let remote_count = list_recipients(&network).into_iter().filter(|&index| index >= 4).count();
    assert!(remote_count <= 1000, "remote_count is {remote_count}");
}

#[test]
fn entry_regains_all_of_the_load_after_a_brief_overload() {
    let mut network = create_warm_network();
    network.behaviours[0] = Behaviour::Refuse(Refusal::Overloaded);
    network.run_load(100);
    network.behaviours[0] = Behaviour::Honest;
    network.run_load(5000);
    assert!(list_recipients(&network).ends_with(&[0; 1000]));
    assert!(list_recipients(&network).into_iter().all(|index| index < 4));
}

#[test]
fn queueing_at_every_validator_causes_one_burst_of_hedges() {
    for (queue_delay_ms, max_resend_count) in [(300, 1300), (1000, 1300), (3000, 2800)] {
        let mut network = create_warm_network();
        network.queue_delay_ms = queue_delay_ms;
        network.run_load(30_000);
        let resend_count = network.submitter.get_statistics().resend_count;
        assert!(resend_count <= max_resend_count, "{queue_delay_ms} ms: {resend_count} resends");
    }
}

#[test]
fn overloaded_cluster_gets_few_resends() {
    let mut network = create_warm_network();
    network.behaviours.fill(Behaviour::LimitRate(32));
    network.run_load(10_000);
    let resend_count = network.submitter.get_statistics().resend_count;
    assert!(resend_count <= 2000, "resend_count is {resend_count}");
}

#[test]
fn backlog_of_an_outage_adds_at_most_half_of_the_load() {
    let mut network = create_warm_network();
    network.behaviours.fill(Behaviour::Refuse(Refusal::Unavailable));
    network.run_load(10_000);
    // What was in flight twice, until a third of the stake has refused; the burst; 100 per second.
    let resend_count = network.submitter.get_statistics().resend_count;
    assert!(resend_count <= 1000 + 256 + 1000, "resend_count is {resend_count}");
    network.behaviours.fill(Behaviour::Honest);
    network.run_load(20_000);
    for second in 16..33 {
        let send_count = network.sends.iter().filter(|send| send.0 / 1000 == second).count();
        assert!(send_count <= 1520, "second {second} has {send_count} sends");
    }
    network.wait_until_idle();
    assert_eq!(get_max_latency(&network, 15_000), NORMAL_LATENCY_MS);
    assert!(get_max_latency(&network, 0) < 25_000);
}
