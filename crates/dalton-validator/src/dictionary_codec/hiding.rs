//! Which owners keep batches from this validator.
//!
//! An id that a third validator shows is unsigned and may be invented. So an owner counts as hiding
//! only once validators with more than `f` stake have shown such ids of it.

use std::collections::BTreeMap;

use dalton_types::{
    BatchId, MonotonicTime, TimeVoteSet, ValidatorIndex, ValidatorMask, ValidatorSet,
};

use super::FULL_ID_PERIOD;

#[derive(Default)]
struct Suspect {
    /// When each witness stops counting.
    witnesses: BTreeMap<ValidatorIndex, MonotonicTime>,
    /// An unknown id of the owner in a proposal, until the block commits.
    proposed_id: Option<BatchId>,
}

#[derive(Default)]
pub(super) struct HidingDetector {
    /// By owner.
    suspects: BTreeMap<ValidatorIndex, Suspect>,
}

impl HidingDetector {
    pub fn record_unknown_id(
        &mut self,
        now: MonotonicTime,
        sender: ValidatorIndex,
        id: BatchId,
        is_leader: bool,
    ) {
        let suspect = self.suspects.entry(id.owner).or_default();
        suspect.witnesses.insert(sender, now + FULL_ID_PERIOD);
        if is_leader {
            suspect.proposed_id = Some(id);
        }
    }

    /// A follower gets ids only from the leader. The committed `votes` prove who listed them.
    pub fn handle_commit(&mut self, now: MonotonicTime, votes: &TimeVoteSet) {
        for suspect in self.suspects.values_mut() {
            let is_listed = |id: &mut BatchId| votes.dictionary.binary_search(id).is_ok();
            let Some(id) = suspect.proposed_id.take_if(is_listed) else { continue };
            let voters = votes.iter_readings().map(|reading| reading.validator);
            let listers = voters.filter(|&voter| votes.has_listing(voter, &id));
            suspect.witnesses.extend(listers.map(|lister| (lister, now + FULL_ID_PERIOD)));
        }
    }

    pub fn list_hiding_owners(
        &mut self,
        now: MonotonicTime,
        validators: &ValidatorSet,
    ) -> ValidatorMask {
        self.suspects.retain(|_, suspect| {
            suspect.witnesses.retain(|_, until| now < *until);
            !suspect.witnesses.is_empty()
        });
        let proven = self.suspects.iter().filter(|(_, suspect)| {
            validators.sum_stake(suspect.witnesses.keys().copied())
                >= validators.get_witness_stake()
        });
        proven.map(|(&owner, _)| owner).collect()
    }
}
