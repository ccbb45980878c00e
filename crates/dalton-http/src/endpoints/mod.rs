//! The table of endpoints.

mod auctions;
mod blocks;
mod cluster;
mod history;
mod state;
mod statements;
mod submissions;
mod transactions;

use schemars::JsonSchema;
use serde::Deserialize;

use crate::openapi::Operation;
use crate::routes::Routes;

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NoParameters {}

/// Names an operation after its handler.
macro_rules! add_routes {
    ($($add:ident $(<$item:ty>)? $path:literal $module:ident::$handler:ident $summary:literal;)*) => {
        Routes::default()$(.$add$(::<_, $item, _>)?(
            Operation { path: $path, id: stringify!($handler), summary: $summary },
            $module::$handler,
        ))*
    };
}

pub fn create_routes() -> Routes {
    add_routes! {
        add_post "/v1/transactions" submissions::submit_transaction "Submit a transaction";
        add_post "/v1/submissions" submissions::submit_transactions "Submit many transactions";
        add_get "/v1/transactions/{id}" transactions::get_transaction "A transaction's status";
        add_get "/v1/blocks" history::find_block_at "The first block at or after a time";
        add_get "/v1/blocks/latest" blocks::get_latest_block "The last committed block";
        add_get "/v1/blocks/{height}" blocks::get_block "A committed block";
        add_get "/v1/blocks/{height}/transactions" blocks::list_transactions "A page of them";
        add_stream<blocks::BlockAnswer> "/v1/stream" blocks::stream_blocks "Each block as it commits";
        add_get "/v1/accounts/{public_key}" state::get_account "A signed statement of an account";
        add_get "/v1/accounts/{public_key}/profile" state::get_profile "Its name, keys and freeze, signed";
        add_get "/v1/accounts/{public_key}/loans" state::list_loans "A signed page of its loans";
        add_get "/v1/accounts/{public_key}/statement" statements::list_account_entries
            "An archive's page of its certified transactions and events";
        add_get "/v1/accounts/{public_key}/statement/lines" statements::list_statement_lines
            "An archive's page of its statement, with amounts and balances";
        add_get "/v1/accounts/{public_key}/balance" statements::get_past_balance
            "Its balance at a past time, from an archive";
        add_stream<statements::EntryAnswer> "/v1/accounts/{public_key}/stream" statements::stream_account
            "Each of its transactions and events as it commits";
        add_get "/v1/accounts/{public_key}/limits" state::get_limits "Its own limits and their use, signed";
        add_get "/v1/accounts/{public_key}/credit-lines" state::list_credit_lines
            "A signed page of the credit limits that it has set as an auctioneer, and their use";
        add_get "/v1/accounts/{public_key}/credit-lines/{bidder_list}/{bidder}" state::get_credit_line
            "One of them, which the bidder may read too";
        add_get "/v1/money/supply" state::get_money_supply "A signed statement of the money supply, for an issuer or auditor";
        add_get "/v1/market/held-cutoffs" state::list_cutoff_holds "The cutoffs that a halt moves, signed";
        add_get "/v1/upgrade" state::get_upgrade_state "The staged and scheduled releases, signed";
        add_get "/v1/loans/{loan_id}" state::get_loan "A signed statement of a loan";
        add_get "/v1/auctions" state::list_auctions "A signed page of sealed auctions";
        add_get "/v1/auctions/{auction_id}" state::get_auction "A signed sealed auction";
        add_get "/v1/auctions/{auction_id}/summary" state::get_summary "Any auction's signed summary";
        add_get "/v1/auctions/{auction_id}/bids/{bidder}" state::list_open_bids
            "A bidder's bid ids and versions in an open auction, signed";
        add_get "/v1/auctions/{auction_id}/bids/{bidder}/sealed" state::list_stored_bids
            "The same with the bidder's ladder and the sealed payloads";
        add_get "/v1/auctions/{auction_id}/result" auctions::get_result "The certified result";
        add_get "/v1/auctions/{auction_id}/settlements/{bidder}" auctions::get_settlement
            "A bidder's certified bids and awards";
        add_get "/v1/auctions/{auction_id}/demand" auctions::get_demand "The demand curve";
        add_get "/v1/configurations" cluster::list_configurations "Proofs of validator-set changes";
        add_get "/v1/validators" cluster::list_validators "Validators, their clocks and penalties";
        add_get "/v1/archives" history::list_archives "The registered archives";
        add_get "/v1/time" cluster::get_time "The cluster time";
        add_get "/v1/status" cluster::get_status "The node's account of its state";
        add_get "/v1/health" cluster::check_health "Succeeds only if the node can serve clients";
    }
}
