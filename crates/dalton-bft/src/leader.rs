//! The leader order.
//!
//! If the chain has recovery leaders, the even views belong to them in turn. Validators request those
//! views only after a failure, and skip them otherwise. The first of them also starts each later
//! configuration, which can commit in the middle of a recovery.

use dalton_types::{ChainContext, Digest, Stake, ValidatorIndex, View};

/// Returns the recovery leader to which `view` belongs, if any. One without stake gets no view.
pub(crate) fn find_recovery_leader(context: &ChainContext, view: View) -> Option<ValidatorIndex> {
    let leaders = &context.parameters.recovery_leaders;
    let position = (view.0 / 2).checked_sub(1)?.checked_rem(leaders.len() as u64)?;
    let leader = leaders[position as usize];
    (view.0.is_multiple_of(2) && context.validators.get_stake(leader) > Stake(0)).then_some(leader)
}

/// Returns the leader of `view`: a recovery leader, or else one drawn pseudo-randomly in proportion to
/// stake. View 0 has none.
///
/// The order depends on the configuration and not on the epoch, which any validator can end.
pub fn get_leader(context: &ChainContext, view: View) -> Option<ValidatorIndex> {
    if view == View(0) {
        return None;
    }
    let starts_configuration = view == View(1) && context.configuration_number > 0;
    if let Some(leader) =
        find_recovery_leader(context, if starts_configuration { View(2) } else { view })
    {
        return Some(leader);
    }
    let digest =
        Digest::hash_value(&("leader", context.chain_id, context.configuration_number, view));
    let draw = u128::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"));
    let validators = &context.validators;
    let threshold = Stake((draw % u128::from(validators.get_total_stake().0)) as u64 + 1);
    validators
        .find_weighted_quantile(validators.iter_indexes().map(|index| (index, index)), threshold)
}

#[cfg(test)]
mod tests {
    use dalton_types::testing::TestChain;

    use super::*;

    #[test]
    fn leadership_is_proportional_to_stake() {
        let chain = TestChain::new(&[1, 3, 6], 1);
        let mut counts = [0_i32; 3];
        for view in 1..=10_000 {
            counts[get_leader(&chain.context, View(view)).unwrap().to_usize()] += 1;
        }
        for (count, expected) in counts.into_iter().zip([1000, 3000, 6000]) {
            assert!((count - expected).abs() < 200, "{counts:?}");
        }
    }
}
