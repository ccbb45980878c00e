//! What a scenario leaves to its defaults and its seed stays as in release 0.6.0, which gave the
//! expected values. New behaviour needs a key whose default changes none of them.

use dalton_simulator::plan::Plan;
use dalton_simulator::scenario::{FaultConfig, Scenario};
use dalton_types::{Capacity, Digest, encode};

#[test]
fn omitted_keys_keep_their_values() {
    let plan = Plan::new(Scenario::parse("").unwrap()).unwrap();
    let (parameters, Scenario { validators, load, .. }) = (plan.get_parameters(), &plan.scenario);
    assert_eq!(
        parameters.get_capacity(),
        Capacity { sustained_bytes_per_s: 20_000_000, burst_bytes_per_s: 72_000_000 }
    );
    // The chain id, and so the order of the leaders, depends on these bytes.
    assert_eq!(encode(&parameters), encode(&(150_u64, 4_u32 << 20, 1024_u64)));
    assert!(validators.verify_all_signatures && !load.private_reads);
    assert_eq!((validators.max_execution_ms, validators.fsync_latency_ms), (0.0, 0.0));
    assert_eq!((validators.bandwidth_mbit_per_s, validators.egress_queue_ms), (None, 100.0));
    assert_eq!((validators.cpu_slowdown, validators.packets_per_s), (0.0, None));
    assert_eq!((load.expiry_ms, load.account_count, load.zipf_skew), (30_000, 1000, 1.0));
    let text =
        "[[sealed_auctions]]\ncutoff_s = 5\n[operations]\ntx_per_s = 1\nupdate_interval_s = 1";
    let Scenario { sealed_auctions, operations, .. } = Scenario::parse(text).unwrap();
    assert_eq!([sealed_auctions[0].ladder_percent, operations.unwrap().ladder_percent], [0.0; 2]);
    assert_eq!(operations.unwrap().set_limits_percent, 0.0);
}

/// Names the fields that a seed draws, so that a new key does not change the text.
fn describe_draws(plan: &Plan) -> String {
    let Scenario { validators, network, faults, byzantine, sealed_auctions, .. } = &plan.scenario;
    let machines = plan.validators.iter().map(|it| (it.stake, it.region, it.clock.offset_ms));
    let faults = faults.iter().map(|FaultConfig { at_s, duration_s, kind, .. }| {
        format!("{at_s} {duration_s:?} {kind:?}")
    });
    let behaviours = byzantine.iter().map(|config| {
        let text = format!("{:?}", config.behaviour);
        text.split(|character: char| !character.is_alphanumeric()).next().unwrap().to_owned()
    });
    format!(
        "{:?}",
        (
            Vec::from_iter(machines),
            (validators.fsync_latency_ms, validators.verify_all_signatures),
            (network.jitter_ms, network.loss_percent, network.loss_burst_ms),
            (network.reorder_percent, network.mtu_bytes),
            Vec::from_iter(faults),
            Vec::from_iter(behaviours),
            (plan.byzantine, validators.byzantine_leader_count, sealed_auctions.len()),
            encode(&plan.get_parameters()),
        )
    )
}

#[test]
fn chaos_seeds_draw_the_same_clusters_and_faults() {
    let compute_digest = |name: &str| {
        let path = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
        let scenario = Scenario::parse(&std::fs::read_to_string(path).unwrap()).unwrap();
        let plans = (1..=200).map(|seed| Plan::new(Scenario { seed, ..scenario.clone() }).unwrap());
        let digest = Digest::hash_value(&Vec::from_iter(plans.map(|plan| describe_draws(&plan))));
        digest.to_string()[..16].to_owned()
    };
    let names = ["chaos", "chaos-operations", "chaos-recovery-leaders", "chaos-sealing"];
    assert_eq!(
        names.map(compute_digest),
        ["79b4b9f2563a8587", "f28f72c409c377c3", "675570c328613bca", "6dc1570ffb6d6183"]
    );
}
