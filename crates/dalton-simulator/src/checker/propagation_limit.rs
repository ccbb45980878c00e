//! The least time that the protocol's messages need on a topology, with no work and no queues.

use dalton_types::{ValidatorIndex, ValidatorMask};

use super::stages::PHASE_COUNT;
use crate::plan::Plan;
use crate::report::Samples;

pub(super) struct PropagationLimit {
    /// From a block's time to the end of each phase, with one sample per validator.
    pub(super) phases_ms: [Samples; PHASE_COUNT],
    /// From a submission to its certificate, with the load spread evenly over validators and time.
    pub(super) latencies_ms: Samples,
}

/// Returns the validators whose messages arrive first until `is_enough`, and the last arrival.
fn collect_earliest(
    validators: ValidatorMask,
    get_arrival_ms: impl Fn(ValidatorIndex) -> f64,
    is_enough: impl Fn(ValidatorMask) -> bool,
) -> Option<(ValidatorMask, f64)> {
    let mut arrivals: Vec<_> =
        validators.iter_indexes().map(|index| (get_arrival_ms(index), index)).collect();
    arrivals.sort_by(|left, right| left.0.total_cmp(&right.0));
    let mut collected = ValidatorMask::EMPTY;
    arrivals.into_iter().find_map(|(arrival_ms, index)| {
        collected |= index.into();
        is_enough(collected).then_some((collected, arrival_ms))
    })
}

/// Returns `None` unless `running` is a quorum.
pub(super) fn compute_propagation_limit(
    plan: &Plan,
    running: ValidatorMask,
    leader: ValidatorIndex,
) -> Option<PropagationLimit> {
    let get_delay_ms =
        |from, to| if from == to { 0.0 } else { plan.get_one_way_delay_ms(from, to) };
    let is_quorum = |validators| plan.is_quorum(validators);
    let (voters, proposed_ms) =
        collect_earliest(running, |voter| get_delay_ms(voter, leader), is_quorum)?;
    // Each validator votes at `sent_ms`, and then waits for the votes of a quorum.
    let exchange_votes = |sent_ms: &[f64]| -> Option<Vec<f64>> {
        let find_quorum_ms = |receiver: ValidatorIndex| {
            let get_arrival_ms =
                |voter: ValidatorIndex| sent_ms[voter.to_usize()] + get_delay_ms(voter, receiver);
            let (_, quorum_ms) = collect_earliest(running, get_arrival_ms, is_quorum)?;
            Some(quorum_ms.max(sent_ms[receiver.to_usize()]))
        };
        plan.get_all().iter_indexes().map(find_quorum_ms).collect()
    };
    let indexes = plan.get_all().iter_indexes();
    let proposal_ms: Vec<_> =
        indexes.map(|index| proposed_ms + get_delay_ms(leader, index)).collect();
    let prepared_ms = exchange_votes(&proposal_ms)?;
    let committed_ms = exchange_votes(&prepared_ms)?;

    let (mut phases_ms, mut latencies_ms) =
        (<[Samples; PHASE_COUNT]>::default(), Samples::default());
    let ends_ms =
        [&proposal_ms, &proposal_ms, &proposal_ms, &prepared_ms, &prepared_ms, &committed_ms];
    for entry in running.iter_indexes() {
        for (samples, end_ms) in phases_ms.iter_mut().zip(ends_ms) {
            samples.add_value(end_ms[entry.to_usize()]);
        }
        // A block holds a batch that more than `f` stake of its voters had at the close.
        let (_, supported_ms) = collect_earliest(
            voters,
            |voter| get_delay_ms(entry, voter),
            |holders| plan.exceeds_faulty_stake(holders),
        )?;
        let client_round_trip_ms = 2.0 * plan.get_one_way_delay_ms(entry, entry);
        let fixed_ms = client_round_trip_ms + supported_ms + committed_ms[entry.to_usize()];
        for wait_ms in 0..plan.scenario.block_interval_ms {
            latencies_ms.add_value(fixed_ms + wait_ms as f64 + 0.5);
        }
    }
    Some(PropagationLimit { phases_ms, latencies_ms })
}
