"""Wrong results, balances, summaries and refusals are detected."""

import json
from dataclasses import replace

import pytest
from tampering import (
    add_answer,
    assert_detected,
    find_event,
    find_position,
    forge_statement,
    replace_entry,
    replace_event,
)

from promise_check.checks import ledger, refusals
from promise_check.checks.ledger_model import replay_chain
from promise_check.evidence import Evidence, Submission
from promise_check.formats.accounts import Issue, Redemption
from promise_check.formats.auctions import AuctionSummary
from promise_check.formats.events import Revocation
from promise_check.formats.requests import AccountQuery, AuctionQuery, SupplyQuery
from promise_check.formats.statements import AccountStatement, AuctionStatement, SupplyStatement
from promise_check.formats.transactions import Bid, Refusal, Result, Transaction, Transfer
from promise_check.local.run import check_no_false_penalty
from promise_check.local.statements import check_statements


def test_overdraft(recording: Evidence) -> None:
    position = find_position(recording, Transfer, Result.INSUFFICIENT_FUNDS)
    tampered = replace_entry(recording, position, replace(position.entry, result=Result.APPLIED))
    assert_detected(ledger.check_transfer_results, recording, tampered, "insufficient_funds")


def test_late_bid_that_counts(recording: Evidence) -> None:
    position = find_position(recording, Bid, Result.BID_LATE)
    entry = replace(position.entry, result=Result.BID_IN_TIME)
    tampered = replace_entry(recording, position, entry)
    assert_detected(ledger.check_bid_results, recording, tampered, "expected bid_late")


def test_transfer_that_only_a_stranger_signed(recording: Evidence) -> None:
    real = recording.transactions[find_position(recording).entry.id]
    forged = replace(real, signers=frozenset([bytes(32)]))
    copies = recording.transaction_copies[real.id]
    submissions = [
        replace(item, content=forged) if item.content in copies else item
        for item in recording.submissions
    ]
    tampered = replace(recording, submissions=submissions)
    assert_detected(ledger.check_authority, recording, tampered, "lacks authority")


def test_reference_that_issues_twice(recording: Evidence) -> None:
    position = find_position(recording, Issue, Result.PAYMENT_ALREADY_APPLIED)
    tampered = replace_entry(recording, position, replace(position.entry, result=Result.APPLIED))
    assert_detected(ledger.check_account_results, recording, tampered, "payment_already_applied")


def test_redemption_that_ignores_the_role(recording: Evidence) -> None:
    position = find_position(recording, Redemption)
    entry = replace(position.entry, result=Result.MISSING_ROLE)
    tampered = replace_entry(recording, position, entry)
    assert_detected(ledger.check_account_results, recording, tampered, "expected applied")


def test_bid_that_is_not_revoked(recording: Evidence) -> None:
    tampered = replace_event(recording, find_event(recording, Revocation, lambda _: True))
    assert_detected(ledger.check_revoked_bids, recording, tampered, "lacks")


def test_supply_with_a_cent_that_nobody_issued(recording: Evidence) -> None:
    real = next(
        item for _, item in recording.list_statements() if isinstance(item, SupplyStatement)
    )
    forged = replace(real, total_cents=real.total_cents + 1, issued_cents=real.issued_cents + 1)
    height = max(real.height, recording.blocks[0].certified.header.height)
    reply = forge_statement(replace(forged, height=height))
    tampered = add_answer(recording, SupplyQuery(height), reply, 0)
    assert_detected(ledger.check_money_supply, recording, tampered, "expected")


def test_statement_that_adds_up_without_its_lines(recording: Evidence) -> None:
    account = next(iter(replay_chain(recording).balances))
    rows = [{"block": "", "amount": "", "balance": "0.00"}] * 2
    violations = check_statements(recording, {account: rows}).violations
    assert "differs in" in violations[0]
    assert "has 0 cents" in violations[1]


def test_created_cent(recording: Evidence) -> None:
    height = recording.blocks[-1].certified.header.height
    public_key, balance_cents = max(replay_chain(recording).balances_by_height[height].items())
    reply = forge_statement(AccountStatement(public_key, height, balance_cents + 1))
    tampered = add_answer(recording, AccountQuery(public_key, height), reply, 0)
    assert_detected(ledger.check_balances, recording, tampered, f"expected {balance_cents}")


def test_summary_without_its_bids(recording: Evidence) -> None:
    position = find_position(recording, Bid, Result.BID_LATE)
    bid, height = recording.transactions[position.entry.id].operation, position.header.height
    assert isinstance(bid, Bid)
    summary = AuctionSummary(0, 0, bid.auction_id, None, height, frozenset(), frozenset())
    reply = forge_statement(AuctionStatement(bid.auction_id, height, summary))
    tampered = add_answer(recording, AuctionQuery(bid.auction_id, height), reply, 0)
    assert_detected(ledger.check_auction_summaries, recording, tampered, "event_count=0")


@pytest.mark.parametrize("refusal", [None, Refusal.CHAIN])
def test_bad_signature_without_its_refusal(recording: Evidence, refusal: Refusal | None) -> None:
    submission = Submission(0, 0, Refusal.SIGNATURE, refusal, observed_until_ms=10_000)
    tampered = replace(recording, submissions=[submission])
    assert_detected(refusals.check_explicit_refusals, recording, tampered, f"got {refusal!r}")


def test_unknown_sender_with_a_position(recording: Evidence) -> None:
    transaction = replace(recording.transactions[find_position(recording).entry.id], sender=b"")
    tampered = replace(recording, submissions=[Submission(0, 0, transaction, Refusal.UNAVAILABLE)])
    assert_detected(refusals.check_explicit_refusals, recording, tampered, "has_position=True")


@pytest.mark.parametrize("refusal", [Refusal.SIGNATURE, Refusal.EXPIRED, Refusal.EXPIRY_TOO_FAR])
def test_refusal_of_valid_transaction(recording: Evidence, refusal: Refusal) -> None:
    first = recording.submissions[0]
    refused = replace(first, refusal=refusal, observed_until_ms=first.sent_ms)
    tampered = replace(recording, submissions=[refused])
    assert_detected(refusals.check_truthful_refusals, recording, tampered, refusal.name)


def test_false_refusal_of_an_account_that_changes_its_keys(recording: Evidence) -> None:
    submissions = [
        replace(item, refusal=Refusal.UNAUTHORIZED, observed_until_ms=item.sent_ms)
        if isinstance(item.content, Transaction)
        and item.content.sender in recording.random_accounts
        else item
        for item in recording.submissions
    ]
    tampered = replace(recording, submissions=submissions)
    assert_detected(refusals.check_truthful_refusals, recording, tampered, "UNAUTHORIZED")


def test_penalized_validator() -> None:
    validators = [{"validator": index, "standing": {"penalty_count": index}} for index in (0, 1)]
    verdict = check_no_false_penalty(json.dumps({"validators": validators}).encode())
    assert (verdict.case_count, len(verdict.violations)) == (2, 1)
