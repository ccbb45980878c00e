//! Replay protection for proposals, which outlive the transactions that execute them.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{AuthorityError, Digest, MAX_EXPIRY_MS, MAX_PROPOSAL_LIFETIME_MS, Timestamp};

use crate::collections::PersistentMap;

/// An account can always have this many executed proposals that have not expired.
const RESERVED_COUNT: u32 = 64;
/// It can have this many while all accounts together have fewer than [`MAX_SHARED_COUNT`].
const MAX_COUNT_PER_ACCOUNT: u32 = 1 << 16;
const MAX_SHARED_COUNT: usize = 1 << 20;
const REMOVALS_PER_BLOCK: usize = 1024;

/// A proposal's expiry and digest.
pub(super) type ProposalId = (Timestamp, Digest);

/// Returns the latest expiry of a proposal that is valid at `time_ms`. The margin covers a proposer's
/// clock that is ahead of the last block's time.
pub(super) fn get_last_expiry_ms(time_ms: Timestamp) -> Timestamp {
    time_ms.add_ms(MAX_PROPOSAL_LIFETIME_MS + MAX_EXPIRY_MS)
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct ExecutedProposals {
    account_indexes: PersistentMap<ProposalId, u32>,
    /// By account index. No value is 0.
    counts: PersistentMap<u32, u32>,
}

impl ExecutedProposals {
    pub fn check_room(
        &self,
        id: ProposalId,
        account: u32,
        time_ms: Timestamp,
    ) -> Result<(), AuthorityError> {
        if id.0 > get_last_expiry_ms(time_ms) {
            return Err(AuthorityError::ProposalExpiryTooFar);
        }
        let has_shared_room = self.account_indexes.len() < MAX_SHARED_COUNT;
        let limit = if has_shared_room { MAX_COUNT_PER_ACCOUNT } else { RESERVED_COUNT };
        let has_room = self.counts.get(&account).is_none_or(|&count| count < limit);
        (has_room || self.contains_proposal(id))
            .then_some(())
            .ok_or(AuthorityError::TooManyProposals)
    }

    pub fn contains_proposal(&self, id: ProposalId) -> bool {
        self.account_indexes.contains_key(&id)
    }

    /// Returns `false` if the proposal was executed before.
    pub fn insert_proposal(&mut self, id: ProposalId, account: u32) -> bool {
        let is_new = self.account_indexes.insert(id, account).is_none();
        *self.counts.entry(account).or_default() += u32::from(is_new);
        is_new
    }

    /// No transaction outlives its proposal, so an expired one cannot be replayed.
    pub fn remove_expired(&mut self, time_ms: Timestamp) {
        for _ in 0..REMOVALS_PER_BLOCK {
            let expired = self.account_indexes.get_min().filter(|(id, _)| id.0 <= time_ms);
            let Some(&(id, account)) = expired else { return };
            self.account_indexes.remove(&id);
            let count = self.counts.remove(&account).unwrap_or(0);
            self.counts.extend((count > 1).then(|| (account, count - 1)));
        }
    }
}
