//! The limits that an account's owners set.

use std::time::Duration;

use dalton_types::{AccountLimits, ExposureLimitChange, KeyLimits, KeyLimitsChange, LimitedKey};

use super::{format_amount, format_field, format_rate};
use crate::output::Report;

pub fn format_key_limits(limits: &KeyLimits) -> String {
    format!(
        "{} per auction, lends from {}, borrows up to {}, terms up to {}, {}",
        limits.max_total_cents.map_or("any total".to_owned(), format_amount),
        format_rate(limits.min_lending_rate_ppm),
        format_rate(limits.max_borrowing_rate_ppm),
        format_term(limits.max_term_ms),
        if limits.accepts_any_rate { "also without a rate" } else { "only with a rate" },
    )
}

fn format_term(term_ms: u64) -> String {
    const DAY_MS: u64 = 86_400_000;
    match term_ms % DAY_MS {
        0 => format!("{} days", term_ms / DAY_MS),
        _ => format!("{:?}", Duration::from_millis(term_ms)),
    }
}

pub fn format_limit_changes(keys: &[KeyLimitsChange], exposures: &[ExposureLimitChange]) -> String {
    let keys = keys.iter().map(|KeyLimitsChange { public_key, limits }| {
        let limits = limits.as_ref().map_or("the default".to_owned(), format_key_limits);
        format_field("Key limits", format!("{}: {limits}", public_key.to_address()))
    });
    let exposures = exposures.iter().map(|ExposureLimitChange { auctioneer, limit_cents }| {
        let limit = limit_cents.map_or("no limit".to_owned(), format_amount);
        format_field("Exposure", format!("{}: {limit}", auctioneer.to_address()))
    });
    keys.chain(exposures).collect()
}

pub fn add_account_limits(report: &mut Report, AccountLimits { keys, exposures }: &AccountLimits) {
    for LimitedKey { public_key, limits, is_default } in keys {
        let (address, suffix) =
            (public_key.to_address(), if *is_default { " (default)" } else { "" });
        let text = format!("{address}: {}{suffix}", format_key_limits(limits));
        report.text += &format_field("Key limits", text);
    }
    report.json["limits"] = serde_json::json!({ "keys": keys, "exposures": exposures });
    for (index, exposure) in exposures.iter().enumerate() {
        let unused_cents = exposure.get_unused_cents();
        let [limit, outstanding, unused] =
            [exposure.limit_cents, exposure.outstanding_cents, unused_cents].map(format_amount);
        let address = exposure.auctioneer.to_address();
        let text = format!("{address}: limit {limit}, outstanding {outstanding}, unused {unused}");
        report.text += &format_field("Exposure", text);
        report.json["limits"]["exposures"][index]["unused_cents"] = unused_cents.into();
    }
}
