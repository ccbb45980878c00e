//! Queries about sealed auctions, loans and ledger events.

use std::cell::RefCell;
use std::cmp::Reverse;

use dalton_client_protocol::{
    AuctionCursor, HISTORY_REPLY_BYTES, NO_TRANSACTION_INDEX, PAGE_LENGTH, QueryError, Reply,
    StateAnswer, StateQuery, Statement, read_auction_history, read_auction_outcome,
    select_transaction_page,
};
use dalton_ledger::{HeightUnavailable, Ledger};
use dalton_node_server::Connection;
use dalton_types::{AuctionId, Height, PublicKey, SealedAuction};

use super::Server;
use super::blocks::DiskLane;

impl Server {
    pub(super) async fn answer_state_query(
        &self,
        connection: &Connection,
        query: StateQuery,
        height: Height,
    ) -> Result<Reply, QueryError> {
        self.sign_ledger_statement(connection, move |ledger| {
            Ok(Statement::State { query, height, answer: read_state(ledger, query, height)? })
        })
        .await
    }

    pub(super) async fn load_block_content(
        &self,
        connection: &Connection,
        height: Height,
        first_index: Option<u32>,
    ) -> Result<Reply, QueryError> {
        let height = self.resolve_height(connection, Some(height)).await?;
        let _turn = connection.acquire_load_turn().await;
        let content = match first_index {
            None | Some(NO_TRANSACTION_INDEX) => self.blocks.load_events(height).await?,
            Some(first_index) => {
                let block = self.blocks.load_block(DiskLane::Queries, height).await?;
                select_transaction_page(&block, first_index)
            }
        };
        Ok(Reply::BlockContents(vec![content]))
    }

    pub(super) async fn load_auction_history(
        &self,
        connection: &Connection,
        auction_id: AuctionId,
        last_height: Option<Height>,
    ) -> Result<Reply, QueryError> {
        let last_height = self.resolve_last_height(connection, auction_id, last_height).await?;
        let _turn = connection.acquire_load_turn().await;
        let _memory = connection.origin.reserve_memory(HISTORY_REPLY_BYTES);
        let load_block = |height| self.blocks.load_block(DiskLane::Queries, height);
        Ok(Reply::BlockContents(read_auction_history(auction_id, last_height, load_block).await?))
    }

    pub(super) async fn load_auction_outcome(
        &self,
        connection: &Connection,
        id: AuctionId,
        final_height: Option<Height>,
        bidder: Option<PublicKey>,
    ) -> Result<Reply, QueryError> {
        let height = self.resolve_last_height(connection, id, final_height).await?;
        let _turn = connection.acquire_load_turn().await;
        let reservations = &RefCell::new(Vec::new());
        let load_block = |height| async move {
            let content = self.blocks.load_events(height).await?;
            reservations.borrow_mut().push(connection.count_decoded_value(&content));
            Ok(content)
        };
        read_auction_outcome(id, height, bidder, load_block).await.map(Reply::BlockContents)
    }

    /// Returns a committed height. `None` is the one at which the auction finished.
    async fn resolve_last_height(
        &self,
        connection: &Connection,
        auction_id: AuctionId,
        height: Option<Height>,
    ) -> Result<Height, QueryError> {
        if height.is_some() {
            return self.resolve_height(connection, height).await;
        }
        let auction = self.inspect_ledger(connection, move |ledger, _| {
            ledger.get_sealed_auction_at(&auction_id, ledger.get_height()).ok().flatten()
        });
        let auction = auction.await?.filter(SealedAuction::is_finished);
        let height = auction.ok_or(QueryError::NotRetained)?.last_activity_height;
        self.resolve_height(connection, Some(height)).await
    }
}

fn read_state(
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
