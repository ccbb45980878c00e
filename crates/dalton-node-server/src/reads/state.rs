//! The queries that a node with a ledger answers from its state.
//!
//! A signed answer is a fact about the committed chain, so it is given in any state. An answer that
//! depends on the chain's tip is given only while the node is current.

use std::cmp::Reverse;
use std::sync::Arc;

use dalton_client::SharedConfigurations;
use dalton_client_protocol::{
    AuctionCursor, Clearance, PAGE_LENGTH, QueryError, Reader, Reply, SignedStatement, StateAnswer,
    StateQuery, Statement,
};
use dalton_ledger::{HeightUnavailable, Ledger};
use dalton_types::{Application, CreditCursor, Height, Signer, ValidatorStatus};

use crate::{Connection, LedgerThread, NodeStatus};

pub struct StateReads {
    pub thread: LedgerThread,
    signer: StatementSigner,
}

/// A queued read holds this instead of [`StateReads`], which would keep its own queue alive.
#[derive(Clone)]
struct StatementSigner {
    key: Arc<dyn Signer>,
    configurations: SharedConfigurations,
}

impl StatementSigner {
    fn sign_statement(&self, statement: Statement) -> Reply {
        let context = self.configurations.get_latest();
        Reply::Signed(SignedStatement::sign(&context, &*self.key, statement).into())
    }
}

impl StateReads {
    pub fn new(
        thread: LedgerThread,
        key: Arc<dyn Signer>,
        configurations: SharedConfigurations,
    ) -> Self {
        Self { thread, signer: StatementSigner { key, configurations } }
    }

    /// Runs `read` on the ledger's thread, in the turn of `connection`.
    pub async fn read_ledger<T: Send + 'static>(
        &self,
        connection: &Connection,
        read: impl FnOnce(&Ledger, &NodeStatus) -> T + Send + 'static,
    ) -> Result<T, QueryError> {
        let turn = connection.acquire_state_turn().await;
        // The queue entry owns the turn, because it outlives a cancelled query.
        let read = move |ledger: &Ledger, status: &NodeStatus| {
            drop(turn);
            read(ledger, status)
        };
        self.thread.read_ledger(read).await.ok_or(QueryError::Overloaded)
    }

    pub async fn get_status(&self, connection: &Connection) -> Result<ValidatorStatus, QueryError> {
        self.read_ledger(connection, |_, status| status.get_validator_status()).await
    }

    pub fn sign_statement(&self, statement: Statement) -> Reply {
        self.signer.sign_statement(statement)
    }

    /// Signs on the ledger's thread too, so that the thread of the sockets stays free for submissions.
    pub(super) async fn sign_ledger_statement(
        &self,
        connection: &Connection,
        create_statement: impl FnOnce(&Ledger) -> Result<Statement, HeightUnavailable> + Send + 'static,
    ) -> Result<Reply, QueryError> {
        let signer = self.signer.clone();
        self.read_ledger(connection, move |ledger, status| match create_statement(ledger) {
            Ok(statement) => Ok(signer.sign_statement(statement)),
            Err(error) if error.height < error.oldest => Err(QueryError::NotRetained),
            Err(error) => {
                check_current(&status.get_validator_status())?;
                Err(QueryError::HeightNotReached { committed_height: error.newest })
            }
        })
        .await?
    }

    pub(super) async fn list_archives(&self, connection: &Connection) -> Result<Reply, QueryError> {
        self.read_ledger(connection, |ledger, status| {
            // An empty list from a node that is behind would end a client's lookup.
            if ledger.list_archives().is_empty() {
                check_current(&status.get_validator_status())?;
            }
            Ok(Reply::Archives(ledger.list_archives().to_vec()))
        })
        .await?
    }

    pub(super) async fn answer_clearance_query(
        &self,
        connection: &Connection,
        reader: Reader,
        min_height: Height,
    ) -> Result<Reply, QueryError> {
        self.read_ledger(connection, move |ledger, _| match ledger.get_height() {
            committed_height if committed_height < min_height => {
                Err(QueryError::HeightNotReached { committed_height })
            }
            _ => Ok(Reply::Clearance(read_clearance(ledger, reader))),
        })
        .await?
    }
}

pub fn read_clearance(ledger: &Ledger, Reader { account, key }: Reader) -> Clearance {
    if ledger.get_context().validators.find_index(&key).is_some()
        || ledger.list_archives().iter().any(|archive| archive.public_key == key)
    {
        return Clearance::Node;
    }
    match ledger.get_read_access(&account, &key) {
        Some(roles) if roles.auditor => Clearance::Auditor,
        Some(_) => Clearance::Account(account),
        None if ledger.has_account_key(&account, &key) => Clearance::WriteOnly,
        None => Clearance::Anonymous,
    }
}

pub fn check_current(status: &ValidatorStatus) -> Result<(), QueryError> {
    status.is_current.then_some(()).ok_or(QueryError::Unavailable)
}

pub(super) fn read_state(
    ledger: &Ledger,
    query: StateQuery,
    height: Height,
) -> Result<StateAnswer, HeightUnavailable> {
    Ok(match query {
        StateQuery::SealedAuction(id) => {
            StateAnswer::SealedAuctions(Vec::from_iter(ledger.get_sealed_auction_at(&id, height)?))
        }
        StateQuery::SealedAuctions { after } => {
            let mut auctions: Vec<_> = (ledger.iter_sealed_auctions_at(height)?)
                .map(|auction| (AuctionCursor::from(auction), auction))
                .filter(|&(cursor, _)| after.is_none_or(|after| cursor < after))
                .collect();
            if auctions.len() > PAGE_LENGTH {
                auctions.select_nth_unstable_by(PAGE_LENGTH, |left, right| right.0.cmp(&left.0));
                auctions.truncate(PAGE_LENGTH);
            }
            auctions.sort_unstable_by_key(|&(cursor, _)| Reverse(cursor));
            StateAnswer::SealedAuctions(auctions.into_iter().map(|(_, auction)| *auction).collect())
        }
        StateQuery::HeldCutoffs => StateAnswer::HeldCutoffs(ledger.list_cutoff_holds_at(height)?),
        StateQuery::OpenBids { auction_id, bidder } => {
            StateAnswer::OpenBids(ledger.list_open_bids_at(auction_id, &bidder, height)?)
        }
        StateQuery::StoredBids { auction_id, bidder } => {
            StateAnswer::StoredBids(ledger.list_stored_bids_at(auction_id, &bidder, height)?)
        }
        StateQuery::AccountProfile(account) => {
            StateAnswer::AccountProfiles(Vec::from_iter(ledger.get_profile_at(&account, height)?))
        }
        StateQuery::AccountLimits(account) => StateAnswer::AccountLimits(Vec::from_iter(
            ledger.get_account_limits_at(&account, height)?,
        )),
        StateQuery::CreditLines { auctioneer, after } => StateAnswer::CreditLines(
            ledger.list_credit_usage_at(&auctioneer, after, PAGE_LENGTH, height)?,
        ),
        StateQuery::CreditLine { auctioneer, bidder_list, bidder } => {
            let entry = CreditCursor { bidder_list, bidder };
            let usage = ledger.get_credit_usage_at(&auctioneer, entry, height)?;
            StateAnswer::CreditLines(Vec::from_iter(usage))
        }
        StateQuery::MoneySupply => StateAnswer::MoneySupply(ledger.get_money_supply_at(height)?),
        StateQuery::Upgrade => StateAnswer::Upgrade(ledger.get_upgrade_state_at(height)?.clone()),
        StateQuery::BookedBalance(account) => {
            StateAnswer::BookedBalance(ledger.get_booked_balance_at(&account, height)?)
        }
        StateQuery::Loan(id) => StateAnswer::Loans(Vec::from_iter(ledger.get_loan_at(id, height)?)),
        StateQuery::Loans { account, after } => {
            StateAnswer::Loans(ledger.list_loans_at(&account, after, PAGE_LENGTH, height)?)
        }
    })
}
