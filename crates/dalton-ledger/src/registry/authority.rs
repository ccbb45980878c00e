//! Decides whether a transaction's signers may act for its sender.

use dalton_types::{
    AuctionId, AuthorityError, Operation, PublicKey, Roles, RulesVersion, Scopes,
    TRANSACTION_VERSION, Timestamp, Transaction, TransactionResult,
};

use super::proposals::ProposalId;
use super::{DailyTotal, Registry, RegistryExecution};
use crate::auctions::Auctions;
use crate::market::{Market, Party};

/// What an authorized transaction executes with.
pub(crate) struct Authority {
    pub roles: Roles,
    proposal: Option<ProposalId>,
    /// For a scoped key's transfer, the key and its total if the transfer succeeds. The total is
    /// `None` if it would exceed the limit, which only rules version 4 executes.
    transfer: Option<(PublicKey, Option<DailyTotal>)>,
}

impl Registry {
    /// Returns whether the first key has signed for an account that is as it was registered. The
    /// transaction then needs no [`Authority`].
    #[inline]
    pub fn has_initial_authority(&self, transaction: &Transaction, index: u32) -> bool {
        transaction.get_body().version == TRANSACTION_VERSION
            && !self.customized_indexes.contains(index)
    }

    pub fn has_executed_proposal(&self, transaction: &Transaction) -> bool {
        transaction.find_proposal().is_some_and(|id| self.proposals.contains_proposal(id))
    }

    /// `index` and `registered_roles` are those of the sender.
    pub fn check_authority(
        &self,
        transaction: &Transaction,
        (index, registered_roles): (u32, Roles),
        rules_version: RulesVersion,
        time_ms: Timestamp,
        announced: &Auctions,
        market: &Market,
    ) -> Result<Authority, AuthorityError> {
        let body = transaction.get_body();
        let mut authority = Authority {
            roles: registered_roles,
            proposal: transaction.find_proposal(),
            transfer: None,
        };
        if let Some(record) = self.find_customized(index) {
            let scopes = record.profile.find_scopes(transaction.iter_signers())?;
            if record.profile.is_frozen && !matches!(body.operation, Operation::RepayLoan { .. }) {
                return Err(AuthorityError::Frozen);
            }
            authority.roles = record.roles.unwrap_or(registered_roles);
            if let Some((scopes, key)) = scopes.zip(transaction.iter_signers().next()) {
                let sender = Party { key: body.sender, index };
                // A stolen key could use up the proposals that the owners need to remove it.
                if authority.proposal.is_some()
                    || !is_in_scope(
                        scopes,
                        sender,
                        &body.operation,
                        rules_version,
                        announced,
                        market,
                    )
                {
                    return Err(AuthorityError::OutOfScope);
                }
                if let Operation::Transfer { amount_cents, .. } = body.operation
                    && let Some(limit_cents) = scopes.daily_transfer_limit_cents
                {
                    let total = record.transferred_cents.get(&key).copied().unwrap_or_default();
                    let total = total.add_within_limit(amount_cents, limit_cents, time_ms);
                    // A result would also be that of a copy with other signers.
                    if total.is_none() && rules_version >= RulesVersion::V5 {
                        return Err(AuthorityError::TransferLimitExceeded);
                    }
                    authority.transfer = Some((key, total));
                }
            }
            if let Operation::CreateAuction { terms } = &body.operation
                && rules_version >= RulesVersion::V6
                && let [key] = Vec::from_iter(transaction.iter_signers())[..]
                && (market.member_limits.find_key_limits(index, &key, scopes.is_none()))
                    .is_some_and(|limits| !limits.permits_auction(terms))
            {
                return Err(AuthorityError::KeyLimitExceeded);
            }
        } else if !transaction.iter_signers().eq([body.sender]) {
            return Err(AuthorityError::UnknownKey);
        }
        if let Some(proposal) = authority.proposal {
            for key in transaction.iter_signers() {
                self.removed_keys.check_approver(index, key, proposal.0)?;
            }
            self.proposals.check_room(proposal, index, time_ms)?;
        }
        Ok(authority)
    }
}

impl RegistryExecution<'_> {
    /// Must precede the operation, which executes only if this succeeds. It uses up a proposal even
    /// if the operation fails, so that nobody can retry it at a time of their choice.
    pub fn use_authority(
        &mut self,
        sender: Party,
        authority: &Authority,
    ) -> Result<(), TransactionResult> {
        if authority
            .proposal
            .is_some_and(|id| !self.registry.proposals.insert_proposal(id, sender.index))
        {
            return Err(TransactionResult::ProposalAlreadyExecuted);
        }
        match authority.transfer {
            Some((_, None)) => Err(TransactionResult::TransferLimitExceeded),
            _ => Ok(()),
        }
    }

    pub fn record_success(&mut self, sender: Party, authority: &Authority) {
        if let Some((key, Some(total))) = authority.transfer {
            self.edit_record(sender).transferred_cents.insert(key, total);
        }
    }
}

/// An operation that is not listed here needs the owners.
fn is_in_scope(
    scopes: &Scopes,
    sender: Party,
    operation: &Operation,
    rules_version: RulesVersion,
    announced: &Auctions,
    market: &Market,
) -> bool {
    let find_auctioneer = |id: &AuctionId| {
        let sealed = market.get_auction(id).map(|auction| &auction.summary);
        sealed.or_else(|| announced.get_summary(id)).map(|summary| summary.auctioneer)
    };
    let permits_all = scopes.counterparties.is_empty();
    let permits_terms =
        |terms| permits_all || market.admits_only(sender, terms, &scopes.counterparties);
    let limits_only_creation = rules_version < RulesVersion::V5;
    match operation {
        Operation::Transfer { recipient, .. } => {
            scopes.daily_transfer_limit_cents.is_some() && scopes.permits_counterparty(recipient)
        }
        _ if operation.is_bid() => {
            let is_listed =
                |id| find_auctioneer(&id).is_some_and(|it| scopes.permits_counterparty(&it));
            scopes.bid && (permits_all || operation.iter_bid_auctions().all(is_listed))
        }
        Operation::RepayLoan { .. } => scopes.repay,
        // Every account can bid in an announced auction.
        Operation::AnnounceAuction { .. } => {
            scopes.auction && (permits_all || limits_only_creation)
        }
        Operation::CreateAuction { terms, .. } => scopes.auction && permits_terms(terms),
        // An operator's power over the auctions of others stays with its owners.
        Operation::CancelAuction { auction_id } | Operation::PostponeAuction { auction_id, .. } => {
            scopes.auction
                && find_auctioneer(auction_id).is_none_or(|key| key == sender.key)
                && (limits_only_creation
                    || market.get_auction(auction_id).is_none_or(|it| permits_terms(&it.terms)))
        }
        _ => false,
    }
}
