use dalton_types::testing::TestChain;
use dalton_types::{MAX_SHARE_COUNT, RulesVersion, ShareAllocation, Stake};
use proptest::prelude::*;

fn allocate_shares(stakes: &[u64]) -> ShareAllocation {
    ShareAllocation::new(&TestChain::new(stakes, 0).context.validators)
}

#[test]
fn equal_stakes_get_one_share_each_and_tolerate_f() {
    for count in [1, 4, 5, 64, 128] {
        let allocation = allocate_shares(&vec![1000; count]);
        assert!(allocation.holders.iter().map(|holder| holder.to_usize()).eq(0..count));
        assert_eq!(allocation.tolerated_stake, Stake((1000 * count as u64 - 1) / 3));
    }
}

#[test]
fn stakes_that_do_not_map_exactly_tolerate_less_than_f() {
    let stakes: Vec<u64> = (0..64).map(|index| 1000 + 37 * index).collect();
    let (allocation, total) = (allocate_shares(&stakes), stakes.iter().sum::<u64>());
    assert!(allocation.holders.len() <= MAX_SHARE_COUNT);
    assert!((total / 4..(total - 1) / 3).contains(&allocation.tolerated_stake.0), "{allocation:?}");
}

#[test]
fn rules_version_3_rebalances_shares_that_rounding_gives_to_a_tolerated_coalition() {
    let uneven_stakes = [870, 836, 836, 798, 552, 511, 470, 418, 347, 312, 219];
    for (stakes, expected) in [
        (&uneven_stakes[..], [(124, false), (103, true)]),
        (&[160, 160, 160, 1], [(121, true), (4, true)]),
    ] {
        let validators = &TestChain::new(stakes, 0).context.validators;
        let actual = [RulesVersion::V2, RulesVersion::V3].map(|rules_version| {
            let ShareAllocation { holders, tolerated_stake } =
                ShareAllocation::with_rules(validators, rules_version);
            assert!(holders.iter().all(|holder| stakes[holder.to_usize()] > 0));
            (holders.len(), tolerated_stake == validators.get_max_faulty_stake())
        });
        assert_eq!(actual, expected);
    }
}

/// No allocation of up to 128 shares exists for these stakes: see journal/bug-uneven-stake-tolerance.md.
#[test]
fn stakes_that_need_more_than_the_maximum_of_shares_are_refused() {
    let stakes = [&[1; 100][..], &[2; 15]].concat();
    assert_eq!(suggest_stakes(&stakes, 16), Some([&[1; 100][..], &[2; 13], &[1; 2]].concat()));
}

/// A chain that had such stakes before release 0.5.0 keeps them.
#[test]
#[should_panic(expected = "sealing tolerates less than f")]
fn known_issue_some_stakes_need_more_than_the_maximum_of_shares() {
    let tolerated_stake = allocate_shares(&[&[1; 100][..], &[2; 15]].concat()).tolerated_stake;
    assert_eq!(tolerated_stake, Stake(43), "sealing tolerates less than f");
}

fn suggest_stakes(stakes: &[u64], max_change_count: usize) -> Option<Vec<u64>> {
    let validators = &TestChain::new(stakes, 0).context.validators;
    ShareAllocation::check_tolerance(validators, max_change_count)
        .err()
        .map(|error| error.nearest_stakes)
}

#[test]
fn the_suggestion_for_a_few_uneven_stakes_leaves_the_others() {
    let stakes = [&[1000; 60][..], &[1310, 1720, 2430, 2890, 1130, 1270, 1410, 1190]].concat();
    let suggestion = suggest_stakes(&stakes, 8).unwrap();
    assert_eq!(suggestion, [&[1000; 61][..], &[2000, 2000, 3000], &[1000; 4]].concat());
}

proptest! {
    #[test]
    fn suggested_stakes_are_accepted_and_keep_the_voters(
        stakes in prop::collection::vec(prop_oneof![0..10_u64, 1..1000_u64, 1..=1_u64 << 45], 10..=128)
    ) {
        if let Some(suggestion) = suggest_stakes(&stakes, usize::MAX) {
            prop_assert_eq!(suggest_stakes(&suggestion, usize::MAX), None);
            prop_assert!(stakes.iter().zip(suggestion).all(|(&old, new)| (old == 0) == (new == 0)));
        }
    }

    #[test]
    fn tolerated_stake_matches_a_search_of_all_coalitions(
        stakes in prop::collection::vec(prop_oneof![1..10_u64, 1..1_u64 << 45], 1..10)
    ) {
        let ShareAllocation { holders, tolerated_stake } = allocate_shares(&stakes);
        let is_breaking = |mask: &u32| {
            3 * holders.iter().filter(|holder| mask >> holder.0 & 1 == 1).count() >= holders.len()
        };
        let sum_stake = |mask: u32| -> u64 {
            (0..stakes.len()).filter(|index| mask >> index & 1 == 1).map(|index| stakes[index]).sum()
        };
        let least_stake = (0..1 << stakes.len()).filter(is_breaking).map(sum_stake).min().unwrap();
        let total = stakes.iter().sum::<u64>();
        prop_assert_eq!(tolerated_stake.0, (least_stake - 1).min((total - 1) / 3));
        prop_assert!(total > MAX_SHARE_COUNT as u64 || tolerated_stake.0 == (total - 1) / 3);
    }
}
