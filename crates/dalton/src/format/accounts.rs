//! Accounts' keys and proposals as text.

use dalton_client::approvals::{ApprovalError, OperationFile};
use dalton_types::{AccountKey, Operation, OperatorControls, PublicKey, Scopes};
use serde_json::json;

use super::{format_amount, format_bid_content, format_ladder, format_operation, format_time};
use crate::output::{Report, format_field};

pub fn format_account_key(AccountKey { public_key, scopes }: &AccountKey) -> String {
    let public_key = public_key.to_address();
    let Some(Scopes { bid, auction, repay, read, daily_transfer_limit_cents, counterparties }) =
        scopes
    else {
        return format!("{public_key}, OWNER");
    };
    let flags = [("bid", bid), ("auction", auction), ("repay", repay), ("read", read)];
    let mut names: Vec<_> =
        flags.iter().filter(|flag| *flag.1).map(|flag| flag.0.to_owned()).collect();
    let format_limit = |cents| format!("transfer up to {} a day", format_amount(cents));
    names.extend(daily_transfer_limit_cents.map(format_limit));
    let mut text = format!("{public_key}, scopes: {}", names.join(", "));
    if !counterparties.is_empty() {
        let accounts: Vec<_> = counterparties.iter().map(PublicKey::to_address).collect();
        text += &format!("; only with {}", accounts.join(", "));
    }
    text
}

pub fn format_controls(controls: Option<OperatorControls>) -> String {
    match controls {
        Some(controls) => {
            format!("enabled; account recovery takes {} ms", controls.recovery_delay_ms)
        }
        None => "operators cannot freeze accounts, set roles or halt the market".to_owned(),
    }
}

/// Shows all that an approval commits to.
pub fn describe_proposal(file: &OperationFile) -> Result<Report, ApprovalError> {
    let (OperationFile { proposal, approvals, .. }, content) = (file, file.open_bid()?);
    let operation = json!(proposal.operation);
    let ladders = file.open_ladders()?;
    let details = match ladders.is_empty() {
        true => format_operation(&proposal.operation),
        false => ladders.iter().map(format_ladder).collect(),
    };
    let mut text = format_field("Sender", proposal.account.to_address())
        + &format_field("Operation", operation["kind"].as_str().unwrap_or_default())
        + &details;
    if let Operation::SetCreditLimits { limits, .. } = &proposal.operation {
        for limit in limits {
            let (amount, bidder) = (format_amount(limit.limit_cents), limit.bidder.to_address());
            text += &format_field("Limit", format!("{amount} for {bidder}"));
        }
    }
    if let Some(content) = content {
        text += &format_field("Sealed", format_bid_content(content));
    }
    text += &format_field("Valid until", format_time(proposal.expiry_ms));
    let approvers = Vec::from_iter(approvals.iter().map(|approval| approval.public_key));
    text.extend(approvers.iter().map(|key| format_field("Approved by", key.to_address())));
    let mut json = json!({ "status": "proposed", "proposal": proposal, "approvers": approvers });
    if let Some(content) = content {
        json["content"] = json!(content);
    }
    if !ladders.is_empty() {
        json["ladders"] = json!(ladders);
    }
    Ok(Report::new(text, json))
}
