//! `account set-limits`.

use anyhow::{Context, Result, ensure};
use dalton_types::{ExposureLimitChange, KeyLimits, KeyLimitsChange, Operation, PublicKey, Signer};

use crate::input::amount::parse_amount;
use crate::input::rate::parse_rate;
use crate::input::time::parse_duration_ms;
use crate::input::{parse_public_key, parse_usable_key};
use crate::output::{Output, Report};
use crate::submission::SubmissionArguments;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("subject").required(true).multiple(true))]
#[command(group = clap::ArgGroup::new("key_change").multiple(true).requires("public_key"))]
pub struct Arguments {
    /// The key whose limits change: an address, a public key, or a key file. Its other limits stay
    #[arg(value_name = "KEY", value_parser = parse_public_key, group = "subject", requires = "key_change")]
    public_key: Option<PublicKey>,
    /// The most that the key's bids in one auction may total, or none
    #[arg(long, value_name = "AMOUNT", value_parser = parse_limit, group = "key_change")]
    max_total: Option<Limit>,
    /// The lowest rate at which the key may lend
    #[arg(long, value_name = "RATE", value_parser = parse_rate, allow_hyphen_values = true, group = "key_change")]
    min_lending_rate: Option<i32>,
    /// The highest rate at which the key may borrow
    #[arg(long, value_name = "RATE", value_parser = parse_rate, allow_hyphen_values = true, group = "key_change")]
    max_borrowing_rate: Option<i32>,
    /// The longest time from an auction's cutoff to its maturity, like 90d
    #[arg(long, value_name = "DURATION", value_parser = parse_duration_ms, group = "key_change")]
    max_term: Option<u64>,
    /// Whether the key may bid without a rate, and create auctions without a reserve rate
    #[arg(long, value_name = "true|false", group = "key_change")]
    #[arg(value_parser = clap::builder::BoolishValueParser::new())]
    any_rate: Option<bool>,
    /// Give a scoped key the default limits, and an owner key none
    #[arg(long, group = "key_change")]
    #[arg(conflicts_with_all = ["max_total", "min_lending_rate", "max_borrowing_rate", "max_term", "any_rate"])]
    reset: bool,
    /// An auctioneer and the most principal that may be outstanding with it, or none; repeat for each
    #[arg(long, value_name = "ACCOUNT:AMOUNT", value_parser = parse_exposure, group = "subject")]
    exposure: Vec<Exposure>,
    #[command(flatten)]
    submission: SubmissionArguments,
}

/// In cents.
#[derive(Clone, Copy)]
struct Limit(Option<u64>);

#[derive(Clone, Copy)]
struct Exposure {
    change: ExposureLimitChange,
    /// Whether the auctioneer was given in hexadecimal, which has no checksum.
    may_be_mistyped: bool,
}

fn parse_limit(text: &str) -> Result<Limit> {
    Ok(Limit((!text.eq_ignore_ascii_case("none")).then(|| parse_amount(text)).transpose()?))
}

fn parse_exposure(text: &str) -> Result<Exposure> {
    let (account, limit) = text.rsplit_once(':').context("expected ACCOUNT:AMOUNT")?;
    let (auctioneer, Limit(limit_cents)) = (parse_usable_key(account)?, parse_limit(limit)?);
    let may_be_mistyped = account.parse::<PublicKey>().is_ok();
    Ok(Exposure { change: ExposureLimitChange { auctioneer, limit_cents }, may_be_mistyped })
}

impl Arguments {
    pub async fn run(self, output: Output) -> Result<Report> {
        let Self {
            public_key,
            max_total,
            min_lending_rate,
            max_borrowing_rate,
            max_term,
            any_rate,
            reset,
            exposure,
            submission,
        } = self;
        let mut session = submission.open_session(output)?;
        let (client, account) = (session.client.clone(), session.key.get_account());
        session.run_lookup(client.wait_for_current_block()).await?;
        let current = session.run_lookup(client.get_account_limits(account)).await?;
        let current = current.value.unwrap_or_default();
        let create_change = |public_key| {
            let old = current.find_key_limits(&public_key).unwrap_or_default();
            let limits = KeyLimits {
                max_total_cents: max_total.map_or(old.max_total_cents, |limit| limit.0),
                min_lending_rate_ppm: min_lending_rate.unwrap_or(old.min_lending_rate_ppm),
                max_borrowing_rate_ppm: max_borrowing_rate.unwrap_or(old.max_borrowing_rate_ppm),
                max_term_ms: max_term.unwrap_or(old.max_term_ms),
                accepts_any_rate: any_rate.unwrap_or(old.accepts_any_rate),
            };
            KeyLimitsChange { public_key, limits: (!reset).then_some(limits) }
        };
        let keys = Vec::from_iter(public_key.map(create_change));

        // A member cannot read whether another account exists, and a limit on a wrong one bounds nothing.
        let has_limit = |key| current.exposures.iter().any(|it| it.auctioneer == key);
        let mut unchecked = Vec::from_iter(exposure.iter().filter(|it| it.may_be_mistyped));
        unchecked.retain(|it| !has_limit(it.change.auctioneer));
        if !unchecked.is_empty() {
            let auctions = session.run_lookup(client.list_all_sealed_auctions()).await?;
            for Exposure { change: ExposureLimitChange { auctioneer, .. }, .. } in unchecked {
                ensure!(
                    auctions.iter().any(|auction| auction.summary.auctioneer == *auctioneer),
                    "nothing was submitted: the ledger holds no auction of {auctioneer}, which may \
                     be mistyped; give the auctioneer's dalton1... address"
                );
            }
        }
        let exposures = exposure.iter().map(|it| it.change).collect();
        session.submit_operation(Operation::SetLimits { keys, exposures }).await
    }
}
