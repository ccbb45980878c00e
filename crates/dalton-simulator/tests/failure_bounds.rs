//! A guarantee that a scenario marks as failing must have a bound, so that its bug cannot grow unnoticed.

use std::fs;

use dalton_simulator::scenario::Scenario;

/// Returns the report fields of which a maximum bounds the failure `name`, if that is a guarantee.
fn list_bounding_fields(scenario: &Scenario, name: &str) -> Option<&'static [&'static str]> {
    match name {
        "recovery" => Some(&["recovery_max_ms", "recovery_net_max_ms", "max_commit_gap_ms"]),
        "fair_capacity" => Some(&["max_commit_gap_ms"]),
        "timely_inclusion" => Some(&["violation_count", "missed_bid_count"]),
        "median_accuracy" => Some(&["violation_count", "time_error_max_ms"]),
        _ if scenario.expect.contains_key(name) || name.contains(' ') => None,
        _ => Some(&["violation_count"]),
    }
}

fn list_unbounded_guarantees(scenario: &Scenario) -> Vec<&String> {
    let marks = || scenario.expected_failures.union(&scenario.intermittent_failures);
    let has_maximum = |field: &&str| {
        let unmarked = scenario.expect.get(*field).filter(|_| marks().all(|name| name != field));
        scenario.failure_bounds.get(*field).or(unmarked).is_some_and(|bounds| bounds.max.is_some())
    };
    let is_unbounded = |name: &&String| {
        list_bounding_fields(scenario, name).is_some_and(|fields| !fields.iter().any(has_maximum))
    };
    marks().filter(is_unbounded).collect()
}

#[test]
fn each_marked_guarantee_has_a_bound() {
    let mut errors = Vec::new();
    for entry in
        ["../../scenarios/tests/small", "../../scenarios"].iter().flat_map(fs::read_dir).flatten()
    {
        let path = entry.unwrap().path();
        if path.is_dir() {
            continue;
        }
        let text = fs::read_to_string(&path).unwrap();
        let original = Scenario::parse(&text).unwrap();
        let short_blocks = Scenario::parse_with_short_blocks(&text).unwrap();
        let resized =
            (!original.resized.is_empty()).then(|| Scenario::parse_resized(&text, 64).unwrap());
        for (variant, scenario) in [
            ("as written", Some(original)),
            ("with short blocks", Some(short_blocks)),
            ("resized", resized),
        ] {
            for name in scenario.iter().flat_map(list_unbounded_guarantees) {
                errors.push(format!("{} {variant}: {name}", path.display()));
            }
        }
    }
    assert!(errors.is_empty(), "[failure_bounds] lacks a maximum for:\n{}", errors.join("\n"));
}
