//! A member's own limits, auctioneers' credit limits, and what they leave for one auction.

use dalton_auction::{FinalBid, KeyCheck, clear_bids};
use dalton_types::{
    AccountLimits, BidContent, BidderLimits, CreditCursor, CreditUsage, EventStatus, KeyLimits,
    PublicKey, SealedAuction,
};
use serde::{Deserialize, Serialize};

use crate::protocol::{PAGE_LENGTH, StateAnswer, StateQuery};
use crate::{Client, LookupError, StateAtHeight};

/// The limits of one key's bids in one auction, at the time of a lookup. The opening applies those
/// of the cutoff. The default has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BidLimits {
    pub key: Option<KeyLimits>,
    /// The rest of the auctioneer's credit limit for the bidder.
    pub credit_cents: Option<u64>,
    /// The rest of the bidder's own limit for the auctioneer.
    pub exposure_cents: Option<u64>,
}

impl BidLimits {
    /// `signing_key` is `None` if several keys sign. `credit` is the bidder's entry in the auction's
    /// bidder list.
    pub fn new(
        auction: &SealedAuction,
        signing_key: Option<PublicKey>,
        own_limits: &AccountLimits,
        credit: Option<&CreditUsage>,
    ) -> Self {
        // A refinancing can replace all of the outstanding principal.
        let compute_rest = |limit_cents: u64, outstanding_cents| match auction.terms.refinances {
            Some(_) => limit_cents,
            None => limit_cents.saturating_sub(outstanding_cents),
        };
        let credit_cents = credit.map(|it| compute_rest(it.limit_cents, it.outstanding_cents));
        if !auction.has_rules_version_6 {
            return Self { credit_cents, ..Self::default() };
        }
        let exposure =
            own_limits.exposures.iter().find(|it| it.auctioneer == auction.summary.auctioneer);
        Self {
            key: signing_key.and_then(|key| own_limits.find_key_limits(&key)),
            credit_cents,
            exposure_cents: exposure.map(|it| compute_rest(it.limit_cents, it.outstanding_cents)),
        }
    }

    /// Returns the status that the opening would give each of `bids`, if they are the bidder's
    /// only ones, funds aside.
    pub fn list_statuses(&self, auction: &SealedAuction, bids: &[BidContent]) -> Vec<EventStatus> {
        let Self { key, credit_cents, exposure_cents } = *self;
        let key_check = KeyCheck::new(0, key, &auction.terms);
        let create_bid = |(bid_id, &content)| FinalBid {
            bid_id,
            content: Some(content),
            key_check,
            ..FinalBid::default()
        };
        let bids = Vec::from_iter((0..).zip(bids).map(create_bid));
        let limits = BidderLimits { funds_cents: None, credit_cents, exposure_cents };
        clear_bids(&auction.terms, auction.into(), &bids, &[limits]).statuses
    }
}

impl Client {
    /// Returns the limits that the account's owners have set, those of its scoped keys, and their use.
    pub async fn get_account_limits(
        &self,
        account: PublicKey,
    ) -> Result<StateAtHeight<AccountLimits>, LookupError> {
        self.require_rules_version_6("members' limits").await?;
        let page = self.query_state(StateQuery::AccountLimits(account), |answer| match answer {
            StateAnswer::AccountLimits(limits) => Some(limits),
            _ => None,
        });
        Ok(page.await?.into_state())
    }

    /// Returns one entry of an auctioneer's bidder list, which the bidder may read too.
    pub async fn get_credit_line(
        &self,
        auctioneer: PublicKey,
        bidder_list: u32,
        bidder: PublicKey,
    ) -> Result<Option<CreditUsage>, LookupError> {
        let query = StateQuery::CreditLine { auctioneer, bidder_list, bidder };
        Ok(self.query_credit_lines(query).await?.pop())
    }

    /// Returns the entries of one or all of the auctioneer's bidder lists, by list and bidder. Each
    /// page of them has its own height.
    pub async fn list_credit_lines(
        &self,
        auctioneer: PublicKey,
        bidder_list: Option<u32>,
    ) -> Result<Vec<CreditUsage>, LookupError> {
        let start = |bidder_list| CreditCursor { bidder_list, bidder: PublicKey::ZERO };
        let (mut after, mut lines) = (bidder_list.map(start), Vec::new());
        loop {
            let mut page =
                self.query_credit_lines(StateQuery::CreditLines { auctioneer, after }).await?;
            page.retain(|line| bidder_list.is_none_or(|number| line.bidder_list == number));
            lines.extend(&page);
            if page.len() < PAGE_LENGTH {
                return Ok(lines);
            }
            after = page.last().map(Into::into);
        }
    }

    async fn query_credit_lines(&self, query: StateQuery) -> Result<Vec<CreditUsage>, LookupError> {
        self.require_rules_version_6("lookups of credit limits").await?;
        let page = self.query_state(query, |answer| match answer {
            StateAnswer::CreditLines(lines) => Some(lines),
            _ => None,
        });
        Ok(page.await?.items)
    }
}
