//! One row of an account's statement, for every interface.

use dalton_types::{
    AuctionId, Height, LedgerEvent, LoanId, Operation, PublicKey, Timestamp, TransactionId,
    TransactionResult,
};
use serde::Serialize;

use crate::{BlockItem, StatementCursor, StatementEntry};

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct StatementLine {
    /// Resumes a statement or a stream just after this line.
    pub cursor: StatementCursor,
    pub time_ms: Timestamp,
    pub height: Height,
    /// That of the operation or the ledger event.
    pub kind: String,
    pub transaction_id: Option<TransactionId>,
    pub result: Option<TransactionResult>,
    pub counterparty: Option<PublicKey>,
    pub auction_id: Option<AuctionId>,
    pub loan_id: Option<LoanId>,
    /// A transfer's memo, or the reference of an issue or a redemption.
    #[serde(with = "hex")]
    #[cfg_attr(feature = "schema", schemars(with = "dalton_types::HexBytes"))]
    pub memo: Vec<u8>,
    /// What the account receives.
    pub amount_cents: i128,
    /// The booked balance after this line; `None` in a stream. A block's transactions are listed
    /// before its events, which can have funded them, so it can be negative inside a block.
    pub balance_cents: Option<i128>,
}

impl StatementLine {
    pub fn new(account: PublicKey, entry: &StatementEntry) -> Self {
        let (header, item) = (&entry.get_block().header, entry.get_item());
        let mut line = Self {
            cursor: entry.get_next_cursor(),
            time_ms: header.time_ms,
            height: header.height,
            kind: String::new(),
            transaction_id: None,
            result: None,
            counterparty: item.iter_accounts().find(|&other| other != account),
            auction_id: None,
            loan_id: None,
            memo: Vec::new(),
            amount_cents: item.get_booked_cents(account),
            balance_cents: None,
        };
        match item {
            BlockItem::Transaction(transaction, result) => {
                let (id, operation) = (transaction.get_id(), &transaction.get_body().operation);
                (line.transaction_id, line.result) = (Some(id), Some(result));
                line.kind = get_kind(operation);
                let target = operation.get_target_account().filter(|&other| other != account);
                line.counterparty = line.counterparty.or(target);
                match operation {
                    Operation::Transfer { memo, .. } => line.memo = memo.clone(),
                    Operation::IssueMoney { reference, .. }
                    | Operation::RedeemMoney { reference, .. } => {
                        line.memo = reference.clone().into_bytes()
                    }
                    Operation::RepayLoan { loan_id, .. } => {
                        (line.auction_id, line.loan_id) = (Some(loan_id.auction_id), Some(*loan_id))
                    }
                    Operation::CreateAuction { .. } | Operation::AnnounceAuction { .. } => {
                        line.auction_id = result.is_success().then(|| id.into())
                    }
                    Operation::CancelAuction { auction_id }
                    | Operation::PostponeAuction { auction_id, .. } => {
                        line.auction_id = Some(*auction_id)
                    }
                    // Ladders of several auctions give one line, which names none of them.
                    _ if operation.iter_bid_auctions().count() > 1 => {}
                    _ => line.auction_id = operation.iter_bid_auctions().next(),
                }
            }
            BlockItem::Event(event) => {
                (line.kind, line.auction_id) = (get_kind(event), event.get_auction_id());
                if let LedgerEvent::LoanPayment { loan, .. }
                | LedgerEvent::LoanDefaulted { loan }
                | LedgerEvent::LoanWrittenOff { loan } = event
                {
                    line.loan_id = Some(loan.id);
                }
            }
        }
        line
    }

    /// As [`Self::new`], and adds the line's amount to the running `balance_cents`.
    pub fn with_balance(
        account: PublicKey,
        entry: &StatementEntry,
        balance_cents: &mut i128,
    ) -> Self {
        let line = Self::new(account, entry);
        *balance_cents = balance_cents.saturating_add(line.amount_cents);
        Self { balance_cents: Some(*balance_cents), ..line }
    }
}

fn get_kind(variant: impl Serialize) -> String {
    serde_json::json!(variant)["kind"].as_str().unwrap_or_default().to_owned()
}
