//! The comparison of simulated runs with their expected failures.

use std::collections::BTreeSet;

use dalton_simulator::report::Report;

/// Returns the violated guarantees and the missed `[expect]` fields. Any other failure is listed
/// by its whole message.
pub fn list_failed_checks(report: &Report) -> BTreeSet<String> {
    let guarantees = report.violations.iter().map(|violation| violation.guarantee.get_name());
    let fields = report.failures.iter().map(|failure| match failure.split_once(" is ") {
        Some((field, _)) if !field.contains(' ') => field,
        _ => failure,
    });
    guarantees.chain(fields).map(str::to_owned).collect()
}

/// Returns an error unless each of `expected` fails in at least one of `reports`, and nothing else
/// fails in any.
pub fn check_failures(reports: &[Report], expected: &BTreeSet<String>) -> Result<(), String> {
    let (mut errors, mut passed) = (Vec::new(), expected.clone());
    for report in reports {
        let failed = list_failed_checks(report);
        passed = &passed - &failed;
        if !failed.is_subset(expected) {
            let (seed, unexpected) = (report.seed, &failed - expected);
            errors
                .push(format!("seed {seed} has the unexpected failures {unexpected:?}\n{report}"));
        }
    }
    if !passed.is_empty() {
        errors.push(format!("{passed:?} passed; update expected_failures and the known issues"));
    }
    if errors.is_empty() { Ok(()) } else { Err(errors.join("\n")) }
}
