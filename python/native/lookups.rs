//! The table of lookups. A new one needs a variant, its arm, and a method in `client.py`.

use std::time::Duration;

use dalton_client::approvals::BidDisclosure;
use dalton_client::protocol::PAGE_LENGTH;
use dalton_client::{Client, LookupError, Page, compute_first_bid_version};
use dalton_types::{AuctionId, Loan, LoanId, PublicKey, Timestamp};
use serde::Deserialize;

use crate::encoding::format_json;

const MAX_SAMPLE_AGE: Duration = Duration::from_secs(10);
const MAX_SAMPLE_DURATION: Duration = Duration::from_millis(250);

#[derive(Clone, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum Lookup {
    Time,
    EstimatedTime,
    Height,
    Transaction { id: dalton_types::TransactionId },
    Account { public_key: PublicKey },
    Auction { auction_id: AuctionId },
    CurrentAuction { auction_id: AuctionId },
    AuctionProof { auction_id: AuctionId },
    AccountProfile { account: PublicKey },
    AccountLimits { account: PublicKey },
    CreditLine { auctioneer: PublicKey, bidder_list: u32, bidder: PublicKey },
    CreditLines { auctioneer: PublicKey, bidder_list: Option<u32> },
    MoneySupply,
    UpgradeState,
    Auctions,
    OpenBids { auction_id: AuctionId, bidder: PublicKey },
    CurrentBids { auction_id: AuctionId, bidder: PublicKey },
    FirstBidVersion { auction_id: AuctionId, bidder: PublicKey },
    LadderDrafts { auction_ids: Vec<AuctionId>, bidder: PublicKey, signing_key: Option<PublicKey> },
    LadderDisclosures { disclosures: Vec<(AuctionId, BidDisclosure)> },
    AuctionsWithBids { bidder: PublicKey },
    Loan { loan_id: LoanId },
    Loans { account: PublicKey },
    AuctionResult { auction_id: AuctionId },
    Settlement { auction_id: AuctionId, bidder: PublicKey },
    BalanceAt { account: PublicKey, time_ms: Timestamp },
    Statement { account: PublicKey, from_ms: Timestamp, until_ms: Option<Timestamp> },
    LastBlockTime,
}

impl Lookup {
    /// Returns the answer as JSON.
    pub async fn fetch_answer(self, client: Client) -> Result<String, LookupError> {
        Ok(match self {
            Self::Time => {
                format_json(client.read_clock(MAX_SAMPLE_AGE, MAX_SAMPLE_DURATION).await?)
            }
            Self::EstimatedTime => format_json(client.estimate_cluster_time().await?),
            Self::Height => format_json(client.get_auction(AuctionId::ZERO).await?.height),
            Self::Transaction { id } => format_json(client.get_transaction(id).await?),
            Self::Account { public_key } => {
                format_json(client.get_account(public_key).await?.value)
            }
            Self::Auction { auction_id } => {
                format_json(client.get_sealed_auction(auction_id).await?.value)
            }
            Self::CurrentAuction { auction_id } => {
                format_json(client.find_sealed_auction(auction_id).await?)
            }
            Self::AuctionProof { auction_id } => {
                format_json(client.prove_sealed_auction(auction_id).await?)
            }
            Self::AccountProfile { account } => {
                format_json(client.get_account_profile(account).await?.value)
            }
            Self::AccountLimits { account } => {
                format_json(client.get_account_limits(account).await?.value)
            }
            Self::CreditLine { auctioneer, bidder_list, bidder } => {
                format_json(client.get_credit_line(auctioneer, bidder_list, bidder).await?)
            }
            Self::CreditLines { auctioneer, bidder_list } => {
                format_json(client.list_credit_lines(auctioneer, bidder_list).await?)
            }
            Self::MoneySupply => format_json(client.get_money_supply().await?.value),
            Self::UpgradeState => format_json(client.get_upgrade_state().await?),
            Self::Auctions => format_json(client.list_all_sealed_auctions().await?),
            Self::OpenBids { auction_id, bidder } => {
                format_json(client.list_open_bids(auction_id, bidder).await?)
            }
            Self::CurrentBids { auction_id, bidder } => {
                format_json(client.list_current_bids(auction_id, bidder).await?)
            }
            Self::FirstBidVersion { auction_id, bidder } => {
                let (_, bids) = client.get_auction_with_stored_bids(auction_id, bidder).await?;
                format_json(compute_first_bid_version(&bids))
            }
            Self::LadderDrafts { auction_ids, bidder, signing_key } => {
                let ladders = auction_ids.into_iter().map(|id| (id, Vec::new())).collect();
                format_json(client.prepare_ladders(bidder, signing_key, ladders).await?)
            }
            Self::LadderDisclosures { disclosures } => {
                format_json(client.prove_disclosures(disclosures).await?)
            }
            Self::AuctionsWithBids { bidder } => {
                format_json(client.list_auctions_with_bids(bidder).await?)
            }
            Self::Loan { loan_id } => format_json(client.get_loan(loan_id).await?.value),
            Self::Loans { account } => {
                let fetch_page =
                    |last: Option<&Loan>| client.list_loans(account, last.map(|it| it.id));
                let loans = fetch_pages(fetch_page).await?;
                if loans.is_empty() {
                    client.check_registration(account).await?;
                }
                format_json(loans)
            }
            Self::BalanceAt { account, time_ms } => {
                format_json(client.get_balance_at(account, time_ms).await?)
            }
            Self::Statement { account, from_ms, until_ms } => {
                let mut statement = client.open_statement(account, from_ms, until_ms).await?;
                let mut lines = Vec::new();
                while let Some(rows) = statement.read_rows().await? {
                    lines.extend(rows.into_iter().map(|row| row.line));
                }
                format_json((statement.opening, lines, statement.running))
            }
            Self::LastBlockTime => {
                format_json(client.get_block(None, false).await?.certified.header.time_ms)
            }
            Self::AuctionResult { auction_id } => {
                format_json(client.wait_for_auction_result(auction_id).await?)
            }
            Self::Settlement { auction_id, bidder } => {
                if client.find_sealed_auction(auction_id).await?.is_some_and(|it| !it.is_finished())
                {
                    client.wait_for_auction_result(auction_id).await?;
                }
                format_json(client.get_settlement(auction_id, bidder).await?)
            }
        })
    }
}

async fn fetch_pages<T, F: Future<Output = Result<Page<T>, LookupError>>>(
    fetch_page: impl Fn(Option<&T>) -> F,
) -> Result<Vec<T>, LookupError> {
    let mut items = Vec::new();
    loop {
        let page = fetch_page(items.last()).await?.items;
        let is_last = page.len() < PAGE_LENGTH;
        items.extend(page);
        if is_last {
            return Ok(items);
        }
    }
}
