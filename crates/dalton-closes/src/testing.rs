//! Helpers of the unit tests.

use dalton_bft::testing::get_time;
use dalton_replica::ChainView;
use dalton_types::{Skip, SkippedCloses, ValidatorIndex};

use crate::{SkipList, TimeVoter};

pub type Harness = dalton_bft::testing::Harness<crate::Message>;

/// Returns a voter that has read its clock at these times after genesis.
pub fn create_voter(harness: &Harness, readings_ms: &[u64]) -> TimeVoter {
    let (mut voter, schedule) = (TimeVoter::new(get_time(0)), harness.chain.get_schedule());
    for &time_ms in readings_ms {
        let [close_ms, time_ms] = [time_ms - time_ms % schedule.interval_ms, time_ms].map(get_time);
        voter.cast_vote(&harness.env.identity, &schedule, close_ms, time_ms, Vec::new());
    }
    voter
}

pub fn sign_list(harness: &Harness, signer: u16, ranges_ms: &[[u64; 2]]) -> SkipList {
    let sign_skip = |range_ms: &[u64; 2]| {
        let [first_ms, last_ms] = range_ms.map(get_time);
        let key = &harness.keys.validator_keys[usize::from(signer)];
        Skip::sign(
            &harness.keys.context,
            key,
            ValidatorIndex(signer),
            SkippedCloses { first_ms, last_ms },
        )
    };
    SkipList { skips: ranges_ms.iter().map(sign_skip).collect(), ..SkipList::default() }
}
