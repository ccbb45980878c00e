//! The parts of the ledger state that clients can query.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AuctionId, BidRevocation, BlockEntry, CloseStatus, Digest, Height, PublicKey, Roles,
    RulesVersion, Timestamp, ValidatorMask,
};

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Account {
    pub balance_cents: u64,
    pub roles: Roles,
}

/// An auction without its bids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct AuctionSummary {
    pub id: AuctionId,
    pub auctioneer: PublicKey,
    pub open_ms: Timestamp,
    pub cutoff_ms: Timestamp,
    /// The number of distinct `(bidder, bid_id)` pairs that were in time and that no ladder has
    /// superseded, plus the padded size of each ladder in force.
    pub bid_count: u32,
    /// The number of bid transactions that named the auction, whatever their result, up to
    /// [`crate::MAX_RECORDED_REFUSALS`].
    pub event_count: u64,
    /// The running hash of those transactions: see [`AuctionSummary::record_event`].
    pub events_hash: Digest,
    /// Whether the cutoff close has a block. If this is false for a closed auction, the close was
    /// missed, and timely bids may have been left out.
    pub is_cutoff_close_observed: bool,
    /// `None` until the cutoff close has a block or the auction closes, and for a close under rules
    /// version 1, which cannot tell a complete close from a degraded one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub close_status: Option<CloseStatus>,
    /// `None` until a block's time reaches the cutoff.
    pub closing: Option<AuctionClosing>,
    /// The validators whose timely bids the cutoff close's block may lack, if there is any. It is
    /// final once that block exists, and means nothing if the close is missed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unconfirmed_validators: Option<ValidatorMask>,
    /// The validators whose cutoff votes say that they refused timely bids for overload, if there is
    /// any. It affects neither `close_status` nor the outage rule.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub overloaded_validators: Option<ValidatorMask>,
}

crate::implement_borsh! {
    AuctionSummary {
        id, auctioneer, open_ms, cutoff_ms, bid_count, event_count, events_hash,
        is_cutoff_close_observed | close_status,
        closing | unconfirmed_validators | overloaded_validators,
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct AuctionClosing {
    /// The first block at or after the cutoff.
    pub height: Height,
    /// The time of the last block before the cutoff.
    pub last_close_ms: Timestamp,
}

impl AuctionSummary {
    /// Returns an open auction with no event.
    pub fn new(
        id: AuctionId,
        auctioneer: PublicKey,
        open_ms: Timestamp,
        cutoff_ms: Timestamp,
    ) -> Self {
        Self {
            id,
            auctioneer,
            open_ms,
            cutoff_ms,
            bid_count: 0,
            event_count: 0,
            events_hash: Digest(id.0),
            is_cutoff_close_observed: false,
            close_status: None,
            closing: None,
            unconfirmed_validators: None,
            overloaded_validators: None,
        }
    }

    /// Returns whether `events`, each with its block's time, and `revocations`, each with its block's
    /// rules version, are exactly the recorded ones. Both are in ledger order.
    pub fn matches_events(
        &self,
        mut events: impl Iterator<Item = (BlockEntry, Timestamp)>,
        revocations: &[(BidRevocation, RulesVersion)],
    ) -> bool {
        let mut replayed = Self { event_count: 0, events_hash: Digest(self.id.0), ..*self };
        for (revocation, rules_version) in revocations {
            while replayed.event_count < revocation.event_count
                && let Some((entry, block_time_ms)) = events.next()
            {
                replayed.record_event(entry, block_time_ms);
            }
            replayed.record_revocation(*rules_version);
        }
        events.for_each(|(entry, block_time_ms)| replayed.record_event(entry, block_time_ms));
        replayed == *self
    }

    /// Marks a revocation in the running hash, except under rules version 4. The hash is public and a
    /// revocation can be guessed, so only its event has its content.
    pub fn record_revocation(&mut self, rules_version: RulesVersion) {
        if rules_version >= RulesVersion::V5 {
            self.events_hash = Digest::hash_value(&self.events_hash);
        }
    }

    /// Appends a bid transaction of a block with time `block_time_ms` to the running hash, which
    /// starts as the auction's id.
    pub fn record_event(&mut self, entry: BlockEntry, block_time_ms: Timestamp) {
        self.events_hash = Digest::hash_value(&(self.events_hash, entry, block_time_ms));
        self.event_count = self.event_count.saturating_add(1);
    }
}
