//! Accounts' keys as text.

use dalton_types::{AccountKey, Scopes};

use super::format_amount;

pub fn format_account_key(AccountKey { public_key, scopes }: &AccountKey) -> String {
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
        let accounts: Vec<_> = counterparties.iter().map(ToString::to_string).collect();
        text += &format!("; only with {}", accounts.join(", "));
    }
    text
}
