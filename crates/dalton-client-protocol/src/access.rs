//! Who may read what. Every kind of node applies these rules, on every port.
//!
//! [`Request::get_requirement`] decides before a request runs, and [`View::restrict_reply`] decides
//! what depends on the answer. Neither has a wildcard arm, so a new variant needs a decision here.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    AuctionId, Height, LedgerEvent, PublicKey, Transaction, TransactionId, TransactionResult,
    iter_reached_auctions,
};

use crate::{
    NO_TRANSACTION_INDEX, Query, Reply, Request, StateAnswer, StateQuery, Statement,
    compute_possession_proof,
};

/// What the ledger permits a reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Clearance {
    Anonymous,
    /// A key that may read for this account.
    Account(PublicKey),
    Auditor,
    /// The key of a validator or of a registered archive.
    Node,
    /// A key of an account whose scopes permit no reading. Unlike an unknown or removed key, it is
    /// missing nothing in a public selection of events.
    WriteOnly,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Requirement {
    /// Everyone gets the same answer.
    Public,
    /// Anyone may ask, and the answer depends on the reader.
    AnyReader,
    /// Any key of an account or a node.
    AnyKey,
    AnyAccount,
    Account(PublicKey),
    EitherAccount([PublicKey; 2]),
    /// The auctioneer, or else `bidder`.
    Book {
        auction_id: AuctionId,
        bidder: Option<PublicKey>,
    },
    /// An account with the role `issuer`.
    Issuer,
    /// Whole blocks and snapshots: an auditor at an archive, but only a node at a validator.
    Follower,
    Node,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Denial {
    #[error("this data is private, and the request proves no key")]
    KeyRequired,
    #[error("the key may not read for the account, or the account is not registered")]
    UnknownKey,
    #[error("the data does not belong to the reader's account, or does not exist")]
    Forbidden,
    #[error("the read token has expired")]
    TokenExpired,
    /// A client's explanation of [`Self::KeyRequired`]. No node sends it.
    #[error(
        "a key is proved to an archive's URL only if that ends in #ARCHIVE_KEY, in hexadecimal"
    )]
    ArchiveKeyRequired,
}

impl Request {
    pub fn get_requirement(&self) -> Requirement {
        match *self {
            // The bytes of a transaction prove the right to its certificate.
            Self::Submit { .. } | Self::SubmitAcknowledged { .. } | Self::Authenticate(_) => {
                Requirement::Public
            }
            Self::Query { query, .. } => query.get_requirement(),
            Self::StreamBlocks { .. } => Requirement::Public,
            Self::StreamData { .. } => Requirement::Follower,
            Self::StreamAccount { account, .. } => Requirement::Account(account),
        }
    }
}

impl Query {
    pub fn get_requirement(self) -> Requirement {
        match self {
            Self::Status
            | Self::ClockStatus
            | Self::ReplicationStatus
            | Self::Configurations { .. }
            | Self::Archives
            | Self::ArchiveStatus
            | Self::BlockAt { .. }
            | Self::Auction { .. }
            | Self::HeldTransaction { .. }
            | Self::AuctionOutcome { bidder: None, .. } => Requirement::Public,
            // Entries name no account, and they prove an expiry after pruning.
            Self::Block { .. } => Requirement::Public,
            // A sender needs `Pending` and `Expired` without a key.
            Self::Transaction(_) | Self::BlockContent { first_index: None, .. } => {
                Requirement::AnyReader
            }
            Self::BlockContent { first_index: Some(NO_TRANSACTION_INDEX), .. } => {
                Requirement::AnyKey
            }
            Self::BlockContent { first_index: Some(_), .. } => Requirement::AnyAccount,
            Self::Account { public_key: account, .. }
            | Self::AccountStatement { account, .. }
            | Self::BookedBalance { account, .. } => Requirement::Account(account),
            Self::AuctionHistory { auction_id, .. } => {
                Requirement::Book { auction_id, bidder: None }
            }
            Self::AuctionOutcome { auction_id, bidder: bidder @ Some(_), .. } => {
                Requirement::Book { auction_id, bidder }
            }
            Self::Clearance { .. } => Requirement::Node,
            Self::State { query, .. } => match query {
                StateQuery::SealedAuction(_)
                | StateQuery::SealedAuctions { .. }
                | StateQuery::HeldCutoffs
                | StateQuery::Upgrade => Requirement::Public,
                // The difference between two heights is the amount of an issue or a redemption.
                StateQuery::MoneySupply => Requirement::Issuer,
                StateQuery::Loan(_) => Requirement::AnyAccount,
                StateQuery::Loans { account, .. }
                | StateQuery::AccountProfile(account)
                | StateQuery::AccountLimits(account)
                | StateQuery::CreditLines { auctioneer: account, .. }
                | StateQuery::BookedBalance(account) => Requirement::Account(account),
                StateQuery::CreditLine { auctioneer, bidder, .. } => {
                    Requirement::EitherAccount([auctioneer, bidder])
                }
                StateQuery::OpenBids { auction_id, bidder }
                | StateQuery::StoredBids { auction_id, bidder } => {
                    Requirement::Book { auction_id, bidder: Some(bidder) }
                }
            },
        }
    }
}

impl Clearance {
    pub fn sees_everything(self) -> bool {
        matches!(self, Self::Auditor | Self::Node)
    }
}

/// The part of the ledger that one reader sees.
pub struct View {
    pub clearance: Clearance,
    /// Of the auctions that the request or reply concerns, those whose auctioneer is the reader.
    pub own_auctions: BTreeSet<AuctionId>,
    /// Set only for [`Requirement::Issuer`].
    pub is_issuer: bool,
    /// Those of the block that [`Self::find_ladder_height`] returns.
    pub skipped_ladders: SkippedLadderKeys,
}

impl View {
    pub fn check_requirement(
        &self,
        requirement: Requirement,
        is_validator: bool,
    ) -> Result<(), Denial> {
        let sees_everything = self.clearance.sees_everything();
        self.permit_if(match requirement {
            Requirement::Public | Requirement::AnyReader => true,
            Requirement::AnyKey => self.clearance != Clearance::Anonymous,
            Requirement::AnyAccount => {
                sees_everything || matches!(self.clearance, Clearance::Account(_))
            }
            Requirement::Account(account) => sees_everything || self.is_among([Some(account)]),
            Requirement::EitherAccount(accounts) => {
                sees_everything || self.is_among(accounts.map(Some))
            }
            Requirement::Book { auction_id, bidder } => {
                sees_everything || self.is_among([bidder]) || self.owns_book(Some(auction_id))
            }
            Requirement::Issuer => sees_everything || self.is_issuer,
            Requirement::Follower if !is_validator => sees_everything,
            Requirement::Follower | Requirement::Node => self.clearance == Clearance::Node,
        })
    }

    /// Removes from `reply` what belongs to others, or denies it. `query` has met its requirement.
    pub fn restrict_reply(&self, query: Query, reply: &mut Reply) -> Result<(), Denial> {
        if self.clearance.sees_everything() {
            return Ok(());
        }
        self.permit_if(match reply {
            Reply::Committed(found) => {
                let result = found.certificate.inclusion.entry.result;
                matches!(query, Query::HeldTransaction { proof, .. }
                    if proof == compute_possession_proof(&found.transaction))
                    || self.restrict_transaction(
                        &mut found.transaction,
                        result,
                        &self.skipped_ladders,
                    )
            }
            Reply::BlockContents(contents) => {
                for content in contents {
                    let skipped = content.list_skipped_ladders();
                    content.retain_events(|event| self.sees_event(event));
                    content.transactions.retain_mut(|proven| {
                        let result = proven.inclusion.entry.result;
                        self.restrict_transaction(&mut proven.transaction, result, &skipped)
                    });
                }
                true
            }
            // An absent loan is denied too: only a loan in default stays after its maturity.
            Reply::Signed(signed) => match &signed.statement {
                Statement::State {
                    query: StateQuery::Loan(_),
                    answer: StateAnswer::Loans(loans),
                    ..
                } => loans.iter().any(|loan| self.is_among([loan.lender, loan.borrower].map(Some))),
                Statement::Expired(_)
                | Statement::Account { .. }
                | Statement::Auction { .. }
                | Statement::State { .. } => true,
            },
            Reply::Status(_)
            | Reply::Pending
            | Reply::Block(_)
            | Reply::Failed(_)
            | Reply::ClockStatus(_)
            | Reply::Configurations(_)
            | Reply::Archives(_)
            | Reply::BlockAt { .. }
            | Reply::ArchiveStatus(_)
            | Reply::Data(_)
            | Reply::AccountStatement(_)
            | Reply::BookedBalance(_)
            | Reply::ReplicationStatus(_)
            | Reply::Clearance(_) => true,
        })
    }

    /// Returns the height of `reply` if it is another account's transaction with applied ladders. Only
    /// the events of that block show which of them an auctioneer may read.
    pub fn find_ladder_height(&self, reply: &Reply) -> Option<Height> {
        let Reply::Committed(found) = reply else { return None };
        let (body, certificate) = (found.transaction.get_body(), &found.certificate);
        let is_applied =
            body.operation.has_ladders() && certificate.inclusion.entry.result.is_success();
        (is_applied && !self.is_among([Some(body.sender)]))
            .then_some(certificate.block.header.height)
    }

    /// Returns the auctions whose auctioneer sees a part of `reply` that this view does not, each
    /// with its auctioneer if `reply` states it.
    pub fn list_hidden_books(&self, reply: &Reply) -> BTreeMap<AuctionId, Option<PublicKey>> {
        let mut books = BTreeMap::new();
        let mut add_books = |transaction: &Transaction, result, skipped: &SkippedLadderKeys| {
            if !self.is_among(transaction.list_accounts(result)) {
                let ids = iter_books(transaction, result, skipped);
                books.extend(ids.filter(|&id| !self.owns_book(Some(id))).map(|id| (id, None)));
            }
        };
        if let Reply::Committed(found) = reply {
            let result = found.certificate.inclusion.entry.result;
            add_books(&found.transaction, result, &self.skipped_ladders);
        } else if let Reply::BlockContents(contents) = reply {
            for content in contents {
                let skipped = content.list_skipped_ladders();
                for proven in &content.transactions {
                    add_books(&proven.transaction, proven.inclusion.entry.result, &skipped);
                }
            }
            let events = contents.iter().flat_map(|content| content.get_events());
            let hidden_events = events.clone().filter(|event| {
                event.get_settlement().is_some() || event.get_revocation().is_some()
            });
            let hidden_events = hidden_events.filter(|event| !self.sees_event(event));
            books.extend(hidden_events.filter_map(|event| Some((event.get_auction_id()?, None))));
            for auction in events.filter_map(LedgerEvent::get_auction) {
                let summary = &auction.summary;
                books.entry(summary.id).and_modify(|key| *key = Some(summary.auctioneer));
            }
        }
        books
    }

    /// Returns whether the reader sees `transaction`, after it has removed the ladders that it does not.
    fn restrict_transaction(
        &self,
        transaction: &mut Transaction,
        result: TransactionResult,
        skipped: &SkippedLadderKeys,
    ) -> bool {
        if self.is_among(transaction.list_accounts(result)) {
            return true;
        }
        let books = iter_books(transaction, result, skipped);
        let own_ids = Vec::from_iter(books.filter(|&id| self.owns_book(Some(id))));
        if own_ids.is_empty() || !transaction.get_body().operation.has_ladders() {
            return !own_ids.is_empty();
        }
        let excerpt = transaction.extract_ladders(|id| own_ids.contains(&id));
        excerpt.map(|excerpt| *transaction = excerpt).is_some()
    }

    fn sees_event(&self, event: &LedgerEvent) -> bool {
        !event.is_private()
            || self.is_among(event.list_accounts())
            || self.owns_book(event.get_auction_id())
    }

    fn is_among(&self, accounts: impl IntoIterator<Item = Option<PublicKey>>) -> bool {
        accounts.into_iter().flatten().any(|account| self.clearance == Clearance::Account(account))
    }

    fn owns_book(&self, auction_id: Option<AuctionId>) -> bool {
        auction_id.is_some_and(|id| self.own_auctions.contains(&id))
    }

    fn permit_if(&self, is_permitted: bool) -> Result<(), Denial> {
        is_permitted.then_some(()).ok_or(match self.clearance {
            Clearance::Anonymous => Denial::KeyRequired,
            Clearance::WriteOnly => Denial::UnknownKey,
            _ => Denial::Forbidden,
        })
    }
}

/// The result of [`dalton_types::BlockContent::list_skipped_ladders`].
pub type SkippedLadderKeys = BTreeSet<(TransactionId, AuctionId)>;

/// Yields the auctions whose auctioneers may read `transaction`, or their part of it.
fn iter_books(
    transaction: &Transaction,
    result: TransactionResult,
    skipped: &SkippedLadderKeys,
) -> impl Iterator<Item = AuctionId> {
    let id = transaction.get_id();
    iter_reached_auctions(transaction, result).filter(move |&it| !skipped.contains(&(id, it)))
}
