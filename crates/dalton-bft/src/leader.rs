//! The leader order.

use dalton_types::{ChainContext, Digest, Stake, ValidatorIndex, View};

/// Returns the leader of `view`, drawn pseudo-randomly in proportion to stake. View 0 has none.
///
/// The order depends on the configuration and not on the epoch, which any validator can end.
pub fn get_leader(context: &ChainContext, view: View) -> Option<ValidatorIndex> {
    if view == View(0) {
        return None;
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
