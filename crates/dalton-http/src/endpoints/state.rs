//! The ledger state, as statements that the node signs.

use std::sync::Arc;

use dalton_client_protocol::{AuctionCursor, Query, Reply, SignedStatement, StateQuery, Statement};
use dalton_types::{
    AuctionId, CreditCursor, Height, LoanId, PublicKey, Signature, Timestamp, ValidatorIndex,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Adapter;
use crate::error::{ApiError, ErrorCode};
use crate::session::describe_unexpected_response;

/// One validator's signature. A client needs the same statement from a third of the stake.
#[derive(Serialize, JsonSchema)]
pub struct StatementAnswer {
    pub(super) statement: Statement,
    validator: ValidatorIndex,
    signature: Signature,
    /// The latest configuration that the signer knows. It is not signed.
    configuration_number: u64,
}

impl Adapter {
    pub(super) fn describe_statement(&self, reply: Reply) -> Result<StatementAnswer, ApiError> {
        let Reply::Signed(signed) = reply else { return Err(describe_unexpected_response()) };
        let SignedStatement { statement, signature, configuration_number } = *signed;
        let validator = self.config.validator;
        Ok(StatementAnswer { statement, validator, signature, configuration_number })
    }

    pub(super) async fn query_state(
        &self,
        query: StateQuery,
        height: Option<Height>,
    ) -> Result<StatementAnswer, ApiError> {
        self.query_statement(height, |height| Query::State { query, height }).await
    }

    async fn query_statement(
        &self,
        height: Option<Height>,
        create_query: impl FnOnce(Height) -> Query,
    ) -> Result<StatementAnswer, ApiError> {
        let query = create_query(self.resolve_height(height).await?);
        self.describe_statement(self.send_query(query).await?)
    }
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AccountParameters {
    public_key: PublicKey,
    /// The default is the last committed height.
    height: Option<Height>,
}

pub async fn get_account(
    adapter: Arc<Adapter>,
    AccountParameters { public_key, height }: AccountParameters,
) -> Result<StatementAnswer, ApiError> {
    adapter.query_statement(height, |height| Query::Account { public_key, height }).await
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AuctionParameters {
    auction_id: AuctionId,
    /// The default is the last committed height.
    height: Option<Height>,
}

pub async fn get_summary(
    adapter: Arc<Adapter>,
    AuctionParameters { auction_id, height }: AuctionParameters,
) -> Result<StatementAnswer, ApiError> {
    adapter.query_statement(height, |height| Query::Auction { auction_id, height }).await
}

pub async fn get_auction(
    adapter: Arc<Adapter>,
    AuctionParameters { auction_id, height }: AuctionParameters,
) -> Result<StatementAnswer, ApiError> {
    adapter.query_state(StateQuery::SealedAuction(auction_id), height).await
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AuctionsParameters {
    /// Of the last auction of the previous page. It requires `after_auction_id`.
    after_cutoff_ms: Option<Timestamp>,
    after_auction_id: Option<AuctionId>,
    /// The default is the last committed height.
    height: Option<Height>,
}

pub async fn list_auctions(
    adapter: Arc<Adapter>,
    AuctionsParameters { after_cutoff_ms, after_auction_id, height }: AuctionsParameters,
) -> Result<StatementAnswer, ApiError> {
    if after_cutoff_ms.is_some() != after_auction_id.is_some() {
        let message = "after_cutoff_ms and after_auction_id must be given together";
        return Err(ErrorCode::InvalidRequest.with_message(message));
    }
    let after = after_cutoff_ms.zip(after_auction_id);
    let after = after.map(|(cutoff_ms, auction_id)| AuctionCursor { cutoff_ms, auction_id });
    adapter.query_state(StateQuery::SealedAuctions { after }, height).await
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct LoanParameters {
    loan_id: LoanId,
    /// The default is the last committed height.
    height: Option<Height>,
}

pub async fn get_loan(
    adapter: Arc<Adapter>,
    LoanParameters { loan_id, height }: LoanParameters,
) -> Result<StatementAnswer, ApiError> {
    adapter.query_state(StateQuery::Loan(loan_id), height).await
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct LoansParameters {
    /// The lender or the borrower.
    public_key: PublicKey,
    /// The last loan of the previous page.
    after: Option<LoanId>,
    /// The default is the last committed height.
    height: Option<Height>,
}

pub async fn list_loans(
    adapter: Arc<Adapter>,
    LoansParameters { public_key, after, height }: LoansParameters,
) -> Result<StatementAnswer, ApiError> {
    adapter.query_state(StateQuery::Loans { account: public_key, after }, height).await
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct BidsParameters {
    auction_id: AuctionId,
    bidder: PublicKey,
    /// The default is the last committed height.
    height: Option<Height>,
}

pub async fn list_open_bids(
    adapter: Arc<Adapter>,
    BidsParameters { auction_id, bidder, height }: BidsParameters,
) -> Result<StatementAnswer, ApiError> {
    adapter.query_state(StateQuery::OpenBids { auction_id, bidder }, height).await
}

pub async fn list_stored_bids(
    adapter: Arc<Adapter>,
    BidsParameters { auction_id, bidder, height }: BidsParameters,
) -> Result<StatementAnswer, ApiError> {
    adapter.query_state(StateQuery::StoredBids { auction_id, bidder }, height).await
}

pub async fn get_profile(
    adapter: Arc<Adapter>,
    AccountParameters { public_key, height }: AccountParameters,
) -> Result<StatementAnswer, ApiError> {
    adapter.query_state(StateQuery::AccountProfile(public_key), height).await
}

pub async fn get_limits(
    adapter: Arc<Adapter>,
    AccountParameters { public_key, height }: AccountParameters,
) -> Result<StatementAnswer, ApiError> {
    adapter.query_state(StateQuery::AccountLimits(public_key), height).await
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CreditLinesParameters {
    /// The auctioneer.
    public_key: PublicKey,
    /// Of the last entry of the previous page. Without `after_bidder`, the page starts with this list.
    after_bidder_list: Option<u32>,
    after_bidder: Option<PublicKey>,
    /// The default is the last committed height.
    height: Option<Height>,
}

pub async fn list_credit_lines(
    adapter: Arc<Adapter>,
    parameters: CreditLinesParameters,
) -> Result<StatementAnswer, ApiError> {
    let CreditLinesParameters { public_key, after_bidder_list, after_bidder, height } = parameters;
    if after_bidder.is_some() && after_bidder_list.is_none() {
        return Err(ErrorCode::InvalidRequest.with_message("after_bidder needs after_bidder_list"));
    }
    let bidder = after_bidder.unwrap_or(PublicKey::ZERO);
    let after = after_bidder_list.map(|bidder_list| CreditCursor { bidder_list, bidder });
    adapter.query_state(StateQuery::CreditLines { auctioneer: public_key, after }, height).await
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CreditLineParameters {
    /// The auctioneer.
    public_key: PublicKey,
    bidder_list: u32,
    bidder: PublicKey,
    /// The default is the last committed height.
    height: Option<Height>,
}

pub async fn get_credit_line(
    adapter: Arc<Adapter>,
    CreditLineParameters { public_key, bidder_list, bidder, height }: CreditLineParameters,
) -> Result<StatementAnswer, ApiError> {
    let query = StateQuery::CreditLine { auctioneer: public_key, bidder_list, bidder };
    adapter.query_state(query, height).await
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct StateParameters {
    /// The default is the last committed height.
    height: Option<Height>,
}

pub async fn get_money_supply(
    adapter: Arc<Adapter>,
    StateParameters { height }: StateParameters,
) -> Result<StatementAnswer, ApiError> {
    adapter.query_state(StateQuery::MoneySupply, height).await
}

pub async fn list_cutoff_holds(
    adapter: Arc<Adapter>,
    StateParameters { height }: StateParameters,
) -> Result<StatementAnswer, ApiError> {
    adapter.query_state(StateQuery::HeldCutoffs, height).await
}

pub async fn get_upgrade_state(
    adapter: Arc<Adapter>,
    StateParameters { height }: StateParameters,
) -> Result<StatementAnswer, ApiError> {
    adapter.query_state(StateQuery::Upgrade, height).await
}
