//! Ledger values as text.

mod accounts;
mod auctions;
mod limits;
mod statements;

use std::path::Path;

use dalton_types::{
    Capacity, CertifiedHeader, ChainContext, ConfigurationChange, ConfigurationProof,
    EventCertificate, Ladder, MAX_CUTOFF_NOTICE_MS, MIN_CUTOFF_NOTICE_MS, MIN_CUTOFF_SPACING_MS,
    Operation, Roles, ShareAllocation, Timestamp, Transaction, TransactionCertificate,
    TransactionResult, ValidatorAddresses, ValidatorSet,
};
use serde_json::json;

pub use self::accounts::*;
pub use self::auctions::*;
pub use self::limits::*;
pub use self::statements::*;
use crate::output::{Report, format_field};

pub fn format_capacity(Capacity { sustained_bytes_per_s, burst_bytes_per_s }: Capacity) -> String {
    format!("{sustained_bytes_per_s} bytes/s sustained, {burst_bytes_per_s} in a burst")
}

pub fn format_recovery_leaders(indexes: &[dalton_types::ValidatorIndex]) -> String {
    let names: Vec<_> = indexes.iter().map(|index| format!("validator {index}")).collect();
    if names.is_empty() { "none".to_owned() } else { names.join(", then ") }
}

pub fn format_amount(amount_cents: impl Into<u128>) -> String {
    let amount_cents = amount_cents.into();
    let mut text = format!("{}.{:02}", amount_cents / 100, amount_cents % 100);
    for index in (1..text.len() - 3).rev().skip(2).step_by(3) {
        text.insert(index, ',');
    }
    text
}

pub fn format_signed_amount(amount_cents: impl Into<i128>) -> String {
    let amount_cents = amount_cents.into();
    format!(
        "{}{}",
        if amount_cents < 0 { "-" } else { "" },
        format_amount(amount_cents.unsigned_abs())
    )
}

/// Returns a percentage with three decimals, or four if the rate needs them.
pub fn format_rate(rate_ppm: impl Into<i64>) -> String {
    let rate_ppm = rate_ppm.into();
    let (sign, magnitude) = (if rate_ppm < 0 { "-" } else { "" }, rate_ppm.unsigned_abs());
    let text = format!("{sign}{}.{:04}", magnitude / 10_000, magnitude % 10_000);
    format!("{}%", text.strip_suffix('0').unwrap_or(&text))
}

/// Returns the JSON name of a variant without fields.
pub fn format_name(variant: impl serde::Serialize) -> String {
    json!(variant).as_str().unwrap_or_default().to_owned()
}

/// Returns RFC 3339 in UTC, or the plain number for a time after the year 9999.
pub fn format_time(time_ms: Timestamp) -> String {
    let time =
        i64::try_from(time_ms.0).ok().and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
    time.map_or_else(|| format!("{time_ms} ms"), |time| format!("{time:.3}"))
}

/// Quotes text on one line, with escapes for everything that is not printable. Unlike `Debug`, it
/// keeps combining marks, such as the vowel signs of Devanagari.
pub fn format_text(text: &str) -> String {
    let parts = Vec::from_iter(text.split('\'').map(|part| part.escape_debug().to_string()));
    format!("\"{}\"", parts.join("'"))
}

/// Acts as [`format_text`] for UTF-8.
pub fn format_bytes(bytes: &[u8]) -> String {
    match str::from_utf8(bytes) {
        Ok(text) => format_text(text),
        Err(_) => format!("0x{}", hex::encode(bytes)),
    }
}

pub fn format_roles(Roles { operator, auctioneer, issuer, recovery, auditor }: Roles) -> String {
    let names = ["operator", "auctioneer", "issuer", "recovery", "auditor"].into_iter();
    let held = names.zip([operator, auctioneer, issuer, recovery, auditor]);
    let names: Vec<_> = held.filter_map(|(name, is_held)| is_held.then_some(name)).collect();
    if names.is_empty() { "none".to_owned() } else { names.join(", ") }
}

pub fn format_sealing(validators: &ValidatorSet) -> String {
    let ShareAllocation { holders, tolerated_stake } = ShareAllocation::new(validators);
    let (share_count, max_faulty_stake) = (holders.len(), validators.get_max_faulty_stake());
    format!(
        "{share_count} shares tolerate faulty stake {tolerated_stake}; consensus tolerates {max_faulty_stake}"
    )
}

pub fn format_path(path: &Path) -> String {
    path.display().to_string()
}

/// Returns `path` as one shell word, relative to the working directory if it is inside it.
pub fn quote_path(path: &Path) -> String {
    let working_directory = std::env::current_dir().unwrap_or_default();
    let text = match path.strip_prefix(working_directory) {
        Ok(relative) if path.is_absolute() => format_path(&Path::new(".").join(relative)),
        _ => format_path(path),
    };
    shlex::try_quote(&text).map_or(text.clone(), Into::into)
}

pub fn format_result(result: TransactionResult) -> String {
    use TransactionResult::*;
    let explanation = match result {
        Applied => return "applied".to_owned(),
        BidInTime => "the bid counts; a sealed one also needs funds and credit at the cutoff",
        BidLate => {
            "the block time is at or after the cutoff, or the auction is cancelled; the bid does not count"
        }
        BidBeforeOpen => "the auction was not open yet; the bid does not count",
        StaleBidVersion => {
            "this bid id or the sender's ladder has the same or a higher version; use a new --bid-id \
             for a further bid, or raise --bid-version"
        }
        UnknownAuction => "the ledger holds no auction with this id",
        InsufficientFunds => "the sender's balance, less any overdue loans, is below the amount",
        UnknownRecipient => "the recipient is not a registered account",
        MissingRole => {
            "the sender lacks the role that this operation needs, or is not the loan's borrower; only validators change the role recovery"
        }
        AccountExists => "the account is already registered",
        InvalidPublicKey => {
            "the public key is not a curve point or has small order, so it has no owner"
        }
        InvalidAuctionTimes => &format!(
            "the cutoff must be after the opening, and from {MIN_CUTOFF_NOTICE_MS} ms to {} days \
             after the block time; a postponement must move it to a later time, by at most that \
             many days in total",
            MAX_CUTOFF_NOTICE_MS / 86_400_000
        ),
        CutoffConflict => {
            &format!("another cutoff differs from this one by less than {MIN_CUTOFF_SPACING_MS} ms")
        }
        WithdrawalApplied => "the bid is withdrawn",
        WithdrawalBeforeBid => {
            "the sender has no bid with this id, so nothing is withdrawn; a later bid needs a higher version"
        }
        LoanInCollection => "the ledger is collecting the loan now; see `loan show`",
        CutoffTooNear => &format!(
            "the cutoff is past or less than {MIN_CUTOFF_NOTICE_MS} ms after the block time; the auction is unchanged"
        ),
        MarketHalted => "an operator has halted the market",
        MarketNotHalted => "the market is not halted",
        AuctionAlreadyCreated => "an earlier auction of the sender has this reference",
        ReleaseNotStaged => "too little stake has staged the release; see `dalton validator list`",
        InvalidRefinancing => "the sender must borrow in both auctions, with the same bidder list",
        AuctionAlreadyCancelled => {
            "an earlier transaction or a chain recovery has voided the auction"
        }
        ControlsNotEnabled => {
            "the validators have not approved these powers; see `validator propose --operator-controls`"
        }
        KeyExists => "the account already has this key",
        UnknownKey => "the account does not have this key",
        InvalidThreshold => "the threshold must stay from 1 to the number of owner keys",
        TransferLimitExceeded => "the amount exceeds the rest of the key's limit for this UTC day",
        ProposalAlreadyExecuted => {
            "an earlier transaction has executed the proposal; the account's statement has its result"
        }
        UnknownAccount => "the account is not registered",
        LastOperator => "the chain would have no usable operator left",
        AccountNotFrozen => "the account is not frozen",
        RecoveryPending => {
            "the account still has its old keys; wait for the recovery, or add --cancel-recovery"
        }
        PaymentAlreadyApplied => "an earlier transaction has made this payment",
        ReferenceInUse => {
            "a payment with another account or amount has this reference, or one from before \
             release 0.6.0 does; look it up in the issuer's statement"
        }
        MissingReserveRate => "the auction needs --reserve-rate or --no-reserve-rate",
        InvalidAuctionAmounts => "the offering is not a positive multiple of the lot",
        AuctionTermOutOfRange => "a term of the auction is outside its documented range",
        UnknownBidderList => "the bidder list is empty, or an auction that lends names none",
        SealingKeyUnavailable => "the validators are generating a sealing key; retry shortly",
        BidderNotEligible => {
            "the sender is the auctioneer, or has no credit limit in the auction's bidder list"
        }
        OpeningKeyRejected => "the key is not the auction's, or the auction does not wait for one",
        UnknownLoan => "the ledger holds no loan with this id",
        LoanAlreadyRepaid => "the loan is already repaid",
        InvalidRepayment => {
            "the amount is 0, exceeds the principal, or leaves less than the negative interest"
        }
        LimitExceeded => "a documented limit of the ledger is reached",
        InvalidReport => "the clock report does not have one measurement per validator",
        InvalidEvidence => "the evidence's signatures are invalid or insufficient",
        NoNewOffence => "the evidence shows no offence that is not already penalized",
        StaleConfiguration => {
            "another update was applied first; propose and approve this one again"
        }
        SealingSharesInUse => {
            "the removed validators hold shares that an open auction needs; set their stake to 0, and submit the removal once the key is reshared"
        }
        InvalidConfirmation => "the height is not committed, or a later confirmation came first",
        InvalidApprovals => "the approvals are not valid signatures from a quorum of the stake",
        InvalidConfiguration => {
            "the update breaks a limit, removes an unknown archive, gives too much stake to a \
             validator that never ran, or has stakes whose sealing tolerates less than consensus"
        }
        StaleKeyGenerationStep => "the round of key generation is over or already has this step",
    };
    format!("{} ({explanation})", format_name(result))
}

/// Describes a verified certificate, and its transaction if that is known.
pub fn describe_certificate(
    context: &ChainContext,
    certificate: &TransactionCertificate,
    transaction: Option<&Transaction>,
) -> Report {
    let (header, index) = (&certificate.block.header, certificate.inclusion.index);
    let entry = certificate.inclusion.entry;
    let text = [
        format_field("Transaction", entry.id),
        transaction.map(format_transaction).unwrap_or_default(),
        format_field("Position", format!("block {}, index {index}", header.height)),
        format_field("Block time", format_time(header.time_ms)),
        format_field("Result", format_result(entry.result)),
    ];
    let json = json!({
        "status": "committed",
        "transaction_id": entry.id,
        "transaction": transaction,
        "index": index,
        "result": entry.result,
    });
    let report = Report::new(text.concat(), json);
    add_block(report, context, &certificate.configurations, &certificate.block)
}

/// Describes a verified certificate of a ledger event.
pub fn describe_event_certificate(
    context: &ChainContext,
    certificate: &EventCertificate,
) -> Report {
    let (header, event) = (&certificate.block.header, certificate.get_event());
    let block = format!("block {}, with time {}", header.height, format_time(header.time_ms));
    let text = format_event(event) + &format_field("Certified in", block);
    let mut json = json!(event);
    if let Some(settlement) = event.get_settlement() {
        json["loan_ids"] = json!(list_loan_ids(settlement));
    }
    add_block(Report::new(text, json), context, &certificate.configurations, &certificate.block)
}

fn add_block(
    mut report: Report,
    context: &ChainContext,
    configurations: &[ConfigurationProof],
    block: &CertifiedHeader,
) -> Report {
    let signers = &block.proof.votes.signers;
    let last_configuration = configurations.last().map(|proof| &proof.configuration);
    let validators =
        last_configuration.and_then(|last| ValidatorSet::new(last.validators.clone()).ok());
    let validators = validators.as_ref().unwrap_or(&context.validators);
    let signed_stake = validators.sum_stake(signers.iter().map(|vote| vote.validator));
    let total_stake = validators.get_total_stake();
    let stake_text = format!("{} validators, stake {signed_stake} of {total_stake}", signers.len());
    report.add_field("Signed by", stake_text, "signed_stake", signed_stake);
    let boundaries = configurations.iter().map(|proof| proof.block.proof.votes.target);
    if let Some(last) = boundaries.filter(|it| it.view.is_recovery()).max() {
        let text =
            format!("last at height {}, approved by over two thirds of the stake", last.height);
        report.add_field("Chain recovery", text, "last_recovery_height", last.height);
    }
    report.json["total_stake"] = json!(total_stake);
    report.json["height"] = json!(block.header.height);
    report.json["block_time_ms"] = json!(block.header.time_ms);
    report.json["block_time"] = json!(format_time(block.header.time_ms));
    report
}

/// Returns one line per change. Addresses are quoted, because they are not validated yet.
pub fn format_changes(changes: &[ConfigurationChange]) -> String {
    use ConfigurationChange::*;
    let format_addresses = |addresses: &ValidatorAddresses| {
        format!("peer address {:?} and client address {:?}", addresses.peer, addresses.client)
    };
    let format_change = |change: &ConfigurationChange| match change {
        AddValidator { validator, bond_cents } => format!(
            "add a validator with key {}, stake {}, {}, and a bond of {} from the submitting operator",
            validator.public_key,
            validator.stake,
            validator.addresses.as_ref().map_or("no addresses".to_owned(), format_addresses),
            format_amount(*bond_cents)
        ),
        RemoveValidator { index, bond_recipient } => {
            format!("remove validator {index}, and pay its bond to account {bond_recipient}")
        }
        SetStake { index, stake } => format!("set the stake of validator {index} to {stake}"),
        RotateKey { index, public_key } => {
            format!("replace the key of validator {index} with {public_key}")
        }
        SetAddresses { index, addresses } => {
            format!("move validator {index} to {}", format_addresses(addresses))
        }
        SetBlockInterval { block_interval_ms } => {
            format!("set the block interval to {block_interval_ms} ms")
        }
        SetCapacity { capacity } => format!("set the capacity to {}", format_capacity(*capacity)),
        SetRecoveryLeaders { indexes } => {
            format!("set the recovery leaders to {}", format_recovery_leaders(indexes))
        }
        SetOperatorControls { controls } => format!(
            "let operators freeze accounts, halt the market and set roles, including those that \
             issue money and read everything; account recovery takes {} ms",
            controls.recovery_delay_ms
        ),
        SetRecoveryRole { account, is_granted: true } => {
            format!("let account {} replace the keys of any frozen account", account.to_address())
        }
        SetRecoveryRole { account, is_granted: false } => {
            format!("revoke the role recovery of account {}", account.to_address())
        }
        ScheduleRelease { release } => format!("switch every node to release {release}"),
        SetBatchQuota { batch_quota_bytes } => {
            format!("set the batch quota to {batch_quota_bytes} bytes")
        }
        SetArchive { public_key, address } => format!(
            "trust archive {public_key} at {address:?} to keep the blocks that validators prune"
        ),
        RemoveArchive { public_key } => format!("remove archive {public_key}"),
    };
    changes.iter().map(|change| format_field("Change", format_change(change))).collect()
}

fn format_transaction(transaction: &Transaction) -> String {
    let body = transaction.get_body();
    format_field("Sender", body.sender.to_address()) + &format_operation(&body.operation)
}

pub fn format_operation(operation: &Operation) -> String {
    match operation {
        Operation::Transfer { recipient, amount_cents, memo } => [
            format_field("Recipient", recipient.to_address()),
            format_field("Amount", format_amount(*amount_cents)),
            if memo.is_empty() { String::new() } else { format_field("Memo", format_bytes(memo)) },
        ]
        .concat(),
        Operation::RegisterAccount { public_key, roles } => {
            format_field("New account", public_key.to_address())
                + &format_field("Roles", format_roles(*roles))
        }
        Operation::AnnounceAuction { open_ms, cutoff_ms } => {
            format_field("Opens", format_time(*open_ms))
                + &format_field("Cutoff", format_time(*cutoff_ms))
        }
        Operation::Bid { auction_id, bid_id, version, payload } => {
            let payload = match str::from_utf8(payload) {
                Ok(_) => format_bytes(payload),
                Err(_) => format!("of {} bytes", payload.len()),
            };
            let bid = format!("id {bid_id}, version {version}, payload {payload}");
            format_field("Auction", auction_id) + &format_field("Bid", bid)
        }
        Operation::ReplaceLadders { .. } | Operation::LadderExcerpt { .. } => {
            let format_sealed_ladder = |ladder: &Ladder| {
                let state = if ladder.payload.is_empty() { "empty" } else { "sealed" };
                let Ladder { auction_id, version, .. } = ladder;
                format_field("Ladder", format!("auction {auction_id}, version {version}, {state}"))
            };
            operation.iter_ladders().map(format_sealed_ladder).collect()
        }
        Operation::CreateAuction { terms } => format_terms(terms),
        Operation::PostponeAuction { auction_id, cutoff_ms } => {
            format_field("Auction", auction_id) + &format_field("Cutoff", format_time(*cutoff_ms))
        }
        Operation::HaltMarket {} | Operation::ResumeMarket {} => String::new(),
        Operation::CancelAuction { auction_id } => format_field("Cancels", auction_id),
        Operation::WithdrawBid { auction_id, bid_id, version } => {
            format_field("Auction", auction_id)
                + &format_field("Withdrawal", format!("id {bid_id}, {}", format_version(*version)))
        }
        Operation::SetCreditLimits { bidder_list, limits } => {
            format_field("Bidder list", format!("{bidder_list}, {} credit limits", limits.len()))
        }
        Operation::RepayLoan { loan_id, principal_cents } => {
            format_field("Loan", loan_id)
                + &format_field(
                    "Principal",
                    principal_cents.map_or("all".to_owned(), format_amount),
                )
        }
        Operation::SubmitOpeningKey { auction_id, .. }
        | Operation::ReportBidKeys { auction_id, .. } => format_field("Opens", auction_id),
        Operation::ConfirmArchive { store_id, height }
        | Operation::ConfirmArchiveRanges { store_id, height, .. }
        | Operation::ConfirmArchiveIndexes { store_id, height, .. } => format_field(
            "Operation",
            format!("a confirmation that store {store_id} holds heights 1 to {height}"),
        ),
        Operation::ReportStagedRelease { release } => {
            format_field("Staged", release.map_or("nothing".to_owned(), String::from))
        }
        Operation::ReportClock { .. } => format_field("Operation", "a validator's clock report"),
        Operation::SubmitEvidence { .. } => format_field("Operation", "evidence of an offence"),
        Operation::Rejoin { .. } => {
            format_field("Operation", "a validator's request to vote again")
        }
        Operation::GenerateKey { .. } => format_field("Operation", "a step of key generation"),
        Operation::UpdateConfiguration { update, .. } => format_changes(&update.changes),
        Operation::AddKey { key } => format_field("Add key", format_account_key(key)),
        Operation::RemoveKey { public_key } => {
            format_field("Remove key", format!("{}, and its open bids", public_key.to_address()))
        }
        Operation::RotateKey { old_key, new_key } => {
            format_operation(&Operation::RemoveKey { public_key: *old_key })
                + &format_field("New key", new_key.to_address())
        }
        Operation::SetLimits { keys, exposures } => format_limit_changes(keys, exposures),
        Operation::SetThreshold { threshold } => format_field("Threshold", threshold),
        Operation::FreezeAccount { account } => format_field("Freeze", account.to_address()),
        Operation::UnfreezeAccount { account, cancels_recovery } => {
            let suffix = if *cancels_recovery { ", and cancel its recovery" } else { "" };
            format_field("Unfreeze", account.to_address() + suffix)
        }
        Operation::SetRoles { account, roles } => {
            format_field("Account", account.to_address())
                + &format_field("Roles", format_roles(*roles))
        }
        Operation::SetAccountName { account, name } => {
            format_field("Account", account.to_address()) + &format_field("Name", format_text(name))
        }
        Operation::RecoverAccount { account, public_key } => {
            format_field("Recover", account.to_address())
                + &format_field("New key", public_key.to_address())
        }
        Operation::IssueMoney { recipient, amount_cents, reference } => {
            format_field(
                "Issue",
                format!("{} to {}", format_amount(*amount_cents), recipient.to_address()),
            ) + &format_field("Reference", format!("{reference:?}"))
        }
        Operation::RedeemMoney { amount_cents, reference } => {
            format_field("Redeem", format_amount(*amount_cents))
                + &format_field("Reference", format!("{reference:?}"))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amounts_have_thousands_separators_and_two_decimals() {
        for (amount_cents, expected) in [
            (5_u64, "0.05"),
            (99_999, "999.99"),
            (100_000, "1,000.00"),
            (u64::MAX, "184,467,440,737,095,516.15"),
        ] {
            assert_eq!(format_amount(amount_cents), expected);
        }
    }

    #[test]
    fn memo_cannot_add_a_line_or_an_escape_sequence() {
        assert_eq!(format_bytes(b"a\nResult \x1b[2J"), r#""a\nResult \u{1b}[2J""#);
        assert_eq!(format_bytes(b"\x9b2J"), "0x9b324a");
    }

    #[test]
    fn text_keeps_combining_marks_but_no_bidirectional_control() {
        assert_eq!(format_text("उत्तर बैंक d'Or"), "\"उत्तर बैंक d'Or\"");
        assert_eq!(format_text("a\u{202e}\""), r#""a\u{202e}\"""#);
    }

    #[test]
    fn extreme_times_are_printable() {
        assert_eq!(format_time(Timestamp(1_500)), "1970-01-01T00:00:01.500Z");
        assert_eq!(format_time(Timestamp(u64::MAX)), "18446744073709551615 ms");
    }
}
