//! The limits that an account's owners set on its keys and on its principal with each auctioneer.
//!
//! They apply to auctions of rules version 6, with the values that they had at the cutoff. Closing
//! copies nothing, so a deferred book needs no special case. Instead, the first change after a cutoff
//! logs the previous limits, and each repayment from the cutoff on is logged.
//!
//! One auctioneer's auctions are cleared in order, and after the earlier payments of their pending
//! bidders. So the principal at clearing plus the logged repayments is that of the cutoff plus the
//! earlier auctions' awards.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_auction::KeyCheck;
use dalton_types::{
    AccountLimits, AccountProfile, Exposure, ExposureLimitChange, KeyLimits, KeyLimitsChange,
    LimitedKey, MAX_EXPOSURE_LIMITS_PER_ACCOUNT, PublicKey, RulesVersion, SealedAuction, Timestamp,
    TransactionResult,
};

use super::closing::{ClosedAuction, Participant};
use super::cutoff_log::CutoffLog;
use super::loans::AccruedLoan;
use super::{Market, MarketExecution, Party};
use crate::collections::PersistentMap;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct MemberLimits {
    /// By account index. No value is empty.
    accounts: PersistentMap<u32, Arc<OwnLimits>>,
    /// By account index.
    replaced: CutoffLog<u32, ReplacedLimits>,
    /// The repaid principal, by the indexes of the bidder and the auctioneer.
    repayments: CutoffLog<(u32, u32), u128>,
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct OwnLimits {
    /// The keys that a recovery has replaced stay until the next change, because it can spare their bids.
    keys: BTreeMap<PublicKey, KeyLimits>,
    /// By auctioneer.
    exposures_cents: BTreeMap<PublicKey, u64>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct ReplacedLimits {
    owner_keys: Vec<PublicKey>,
    limits: Option<Arc<OwnLimits>>,
}

fn find_key_limits(own: Option<&OwnLimits>, key: &PublicKey, is_owner: bool) -> Option<KeyLimits> {
    own.and_then(|own| own.keys.get(key).copied()).or((!is_owner).then(KeyLimits::default))
}

impl MemberLimits {
    pub fn find_key_limits(
        &self,
        account: u32,
        key: &PublicKey,
        is_owner: bool,
    ) -> Option<KeyLimits> {
        find_key_limits(self.accounts.get(&account).map(Arc::as_ref), key, is_owner)
    }

    /// `profile` is that of `account`. The changes apply in order, and all or none of them.
    pub fn set_limits(
        &mut self,
        account: u32,
        profile: &AccountProfile,
        keys: &[KeyLimitsChange],
        exposures: &[ExposureLimitChange],
    ) -> Result<(), TransactionResult> {
        let mut own =
            self.accounts.get(&account).map(|own| OwnLimits::clone(own)).unwrap_or_default();
        own.keys.retain(|key, _| profile.find_key(key).is_some());
        for &KeyLimitsChange { public_key, limits } in keys {
            profile.find_key(&public_key).ok_or(TransactionResult::UnknownKey)?;
            own.keys.remove(&public_key);
            own.keys.extend(limits.map(|limits| (public_key, limits)));
        }
        for &ExposureLimitChange { auctioneer, limit_cents } in exposures {
            own.exposures_cents.remove(&auctioneer);
            own.exposures_cents.extend(limit_cents.map(|cents| (auctioneer, cents)));
        }
        if own.exposures_cents.len() > MAX_EXPOSURE_LIMITS_PER_ACCOUNT {
            return Err(TransactionResult::LimitExceeded);
        }
        self.store_limits(account, own);
        Ok(())
    }

    /// Gives `key` the limits of `predecessor`. Without one it has the default.
    pub fn reset_key(&mut self, account: u32, key: PublicKey, predecessor: Option<PublicKey>) {
        let Some(mut own) = self.accounts.get(&account).map(|own| OwnLimits::clone(own)) else {
            return;
        };
        let inherited = predecessor.and_then(|old_key| own.keys.remove(&old_key));
        own.keys.remove(&key);
        own.keys.extend(inherited.map(|limits| (key, limits)));
        self.store_limits(account, own);
    }

    fn store_limits(&mut self, account: u32, own: OwnLimits) {
        self.accounts.remove(&account);
        self.accounts.extend((own != OwnLimits::default()).then(|| (account, Arc::new(own))));
    }

    fn find_replaced(&self, account: u32, cutoff_ms: Timestamp) -> Option<&ReplacedLimits> {
        self.replaced.iter_values(account, cutoff_ms).next()
    }

    fn find_limits_at(&self, account: u32, cutoff_ms: Timestamp) -> Option<&OwnLimits> {
        match self.find_replaced(account, cutoff_ms) {
            Some(replaced) => replaced.limits.as_deref(),
            None => self.accounts.get(&account).map(Arc::as_ref),
        }
    }

    /// `auction` must be queued.
    pub(super) fn find_exposure_limit_cents(
        &self,
        account: u32,
        auction: &SealedAuction,
    ) -> Option<u64> {
        let own = self.find_limits_at(account, auction.summary.cutoff_ms);
        let own = own.filter(|_| auction.has_rules_version_6)?;
        own.exposures_cents.get(&auction.summary.auctioneer).copied()
    }
}

impl Market {
    /// `profile` is that of `account`, and `find_index` returns an account's index.
    pub fn get_account_limits(
        &self,
        account: u32,
        profile: &AccountProfile,
        find_index: impl Fn(&PublicKey) -> Option<u32>,
    ) -> AccountLimits {
        let own = self.member_limits.accounts.get(&account).map(Arc::as_ref);
        let keys = profile.keys.iter().filter_map(|key| {
            let public_key = key.public_key;
            let limits = find_key_limits(own, &public_key, key.scopes.is_none())?;
            let is_default = own.is_none_or(|own| !own.keys.contains_key(&public_key));
            Some(LimitedKey { public_key, limits, is_default })
        });
        let limits_cents = own.into_iter().flat_map(|own| &own.exposures_cents);
        let exposures = limits_cents.map(|(&auctioneer, &limit_cents)| {
            let get_cents = |index| self.loans.get_outstanding_cents(account, index);
            let outstanding_cents = find_index(&auctioneer).map_or(0, get_cents);
            let outstanding_cents = outstanding_cents.try_into().unwrap_or(u64::MAX);
            Exposure { auctioneer, limit_cents, outstanding_cents }
        });
        AccountLimits { keys: keys.collect(), exposures: exposures.collect() }
    }

    /// Returns how much the account's limit lets it win in `closed`, which is being cleared.
    /// `replaceable_cents` is the principal that its awards would replace.
    pub(super) fn find_unused_exposure_cents(
        &self,
        closed: &ClosedAuction,
        account: u32,
        replaceable_cents: u64,
    ) -> Option<u64> {
        let (limits, auction) = (&self.member_limits, &self.auctions[&closed.id]);
        let limit_cents = limits.find_exposure_limit_cents(account, auction)?;
        let auctioneer = closed.auctioneer.index;
        let repayments =
            limits.repayments.iter_values((account, auctioneer), auction.summary.cutoff_ms);
        let used_cents = self.loans.get_outstanding_cents(account, auctioneer)
            + repayments.sum::<u128>()
            - u128::from(replaceable_cents);
        Some(limit_cents.saturating_sub(used_cents.try_into().unwrap_or(u64::MAX)))
    }

    /// Must be called for each payment of principal, but for one that a refinancing replaces.
    pub(super) fn log_repaid_exposure(
        &mut self,
        loan: &AccruedLoan,
        cents: u64,
        time_ms: Timestamp,
    ) {
        let (limits, bidder) = (&self.member_limits, loan.record.bidder.index);
        let may_have_limit = limits.accounts.contains_key(&bidder)
            || limits.find_replaced(bidder, Timestamp(0)).is_some();
        if may_have_limit && let Some(cutoff_ms) = self.find_queued_cutoff(bidder, time_ms) {
            let key = (bidder, loan.terms.auctioneer.index);
            *self.member_limits.repayments.insert_value(key, cutoff_ms, || 0) += u128::from(cents);
        }
    }

    /// Returns the last cutoff up to `last_ms` in the queue, unless the account bids in no auction.
    fn find_queued_cutoff(&self, account: u32, last_ms: Timestamp) -> Option<Timestamp> {
        let get_cutoff = |closed: &ClosedAuction| self.auctions[&closed.id].summary.cutoff_ms;
        let count = self.queue.partition_point(|closed| get_cutoff(closed) <= last_ms);
        Some(get_cutoff(&self.queue[count.checked_sub(1)?]))
            .filter(|_| self.usage.has_bids(account))
    }

    pub(super) fn remove_obsolete_limits(&mut self) {
        let first = self.queue.front().map(|closed| self.auctions[&closed.id].summary.cutoff_ms);
        let first_ms = first.unwrap_or(Timestamp(u64::MAX));
        self.member_limits.replaced.remove_obsolete_entries(first_ms);
        self.member_limits.repayments.remove_obsolete_entries(first_ms);
    }
}

impl MarketExecution<'_> {
    /// Must precede each change of the account's keys or limits.
    pub fn retain_member_limits(&mut self, account: Party) {
        if self.rules_version >= RulesVersion::V6
            && let Some(cutoff_ms) = self.market.find_queued_cutoff(account.index, self.time_ms)
            && self.market.member_limits.find_replaced(account.index, cutoff_ms).is_none()
        {
            // This is the first change since the cutoff, so the parent has the keys of the cutoff.
            let keys = self.parent_registry.get_profile(account).keys.into_iter();
            let owner_keys = keys.filter(|key| key.scopes.is_none()).map(|key| key.public_key);
            let MemberLimits { accounts, replaced, .. } = &mut self.market.member_limits;
            replaced.insert_value(account.index, cutoff_ms, || ReplacedLimits {
                owner_keys: owner_keys.collect(),
                limits: accounts.get(&account.index).cloned(),
            });
        }
    }

    /// Returns the position and the check of each of the participant's bids that a key's limits bind.
    pub(super) fn list_key_checks(
        &self,
        auction: &SealedAuction,
        participant: &Participant,
    ) -> Vec<(u64, KeyCheck)> {
        let (limits, bidder) = (&self.market.member_limits, &participant.bidder);
        let (index, cutoff_ms) = (participant.account_index, auction.summary.cutoff_ms);
        let (account, own) =
            (Party { key: bidder.key, index }, limits.find_limits_at(index, cutoff_ms));
        let is_owner = |key: &PublicKey| match limits.find_replaced(index, cutoff_ms) {
            Some(replaced) => replaced.owner_keys.contains(key),
            None => self.parent_registry.is_owner_key(account, key),
        };
        let mut limited_keys = Vec::new();
        let versions = bidder.versions.iter().filter(|_| auction.has_rules_version_6);
        let checks = versions.filter_map(|version| {
            let key = match self.market.bid_signers.find_signers(auction.summary.id, index, version)
            {
                None => bidder.key,
                Some(&[key]) => key,
                Some(_) => return None,
            };
            let limits = find_key_limits(own, &key, is_owner(&key))?;
            if !limited_keys.contains(&key) {
                limited_keys.push(key);
            }
            // A bidder has fewer than 256 versions.
            let key_index = limited_keys.iter().position(|other| *other == key)? as u8;
            Some((version.position, KeyCheck::new(key_index, Some(limits), &auction.terms)))
        });
        checks.collect()
    }
}
