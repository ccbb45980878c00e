//! Detecting owners that send their batches to few validators.
//!
//! `f` Byzantine votes and one honest holder support a batch, and everyone else must then fetch it
//! from that holder. A leader cannot tell such a batch from one that is still in flight, but it sees
//! the requests that follow its proposals.

use std::collections::BTreeMap;

use dalton_types::{
    BatchId, MonotonicTime, TimeVoteSet, ValidatorIndex, ValidatorMask, ValidatorSet,
};

use crate::timing::{WITHHOLDING_SUSPICION, WITHHOLDING_WINDOW};

#[derive(Debug, Default)]
struct OwnerRecord {
    requesters: ValidatorMask,
    window_end: MonotonicTime,
    suspected_until: MonotonicTime,
}

#[derive(Debug, Default)]
pub(super) struct WithholdingDetector {
    owners: BTreeMap<ValidatorIndex, OwnerRecord>,
}

impl WithholdingDetector {
    /// It takes requests from a majority, so that Byzantine validators and a slow one frame nobody.
    pub fn record_request(
        &mut self,
        now: MonotonicTime,
        validators: &ValidatorSet,
        requester: ValidatorIndex,
        owner: ValidatorIndex,
    ) {
        let record = self.owners.entry(owner).or_default();
        if record.window_end <= now {
            (record.requesters, record.window_end) =
                (ValidatorMask::EMPTY, now + WITHHOLDING_WINDOW);
        }
        record.requesters |= requester.into();
        if validators.sum_stake(record.requesters.iter_indexes()) >= validators.get_majority_stake()
        {
            record.suspected_until = now + WITHHOLDING_SUSPICION;
        }
    }

    /// Returns those of `ids` that have a suspected owner, and that less than a quorum lists in `votes`.
    pub fn list_withheld_batches(
        &self,
        now: MonotonicTime,
        validators: &ValidatorSet,
        votes: &TimeVoteSet,
        ids: &[BatchId],
    ) -> Vec<BatchId> {
        let is_withheld = |id: &&BatchId| {
            let voters = votes.iter_readings().map(|reading| reading.validator);
            self.owners.get(&id.owner).is_some_and(|record| now < record.suspected_until)
                && validators.sum_stake(voters.filter(|&voter| votes.has_listing(voter, id)))
                    < validators.get_quorum_stake()
        };
        ids.iter().filter(is_withheld).copied().collect()
    }
}
