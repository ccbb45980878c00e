"""Wrong auction results, early opening keys and wrong loan payments are detected."""

from collections.abc import Callable
from dataclasses import replace
from fractions import Fraction

import pytest
from tampering import (
    add_answer,
    assert_detected,
    find_event,
    find_position,
    forge_statement,
    replace_content,
    replace_entry,
    replace_event,
)

from promise_check.checks import auctions, ledger, proofs
from promise_check.checks.clearing import prorate_lots, round_cents
from promise_check.evidence import Evidence
from promise_check.formats.auctions import (
    Award,
    BidContent,
    BidOutcome,
    BidStatus,
    Loan,
    Phase,
    Proration,
    SealedAuction,
    Settlement,
    VoidReason,
)
from promise_check.formats.events import AuctionChange, LoanDefault, LoanPayment, ProvenTransaction
from promise_check.formats.requests import AccountQuery
from promise_check.formats.statements import AccountStatement, StateStatement
from promise_check.formats.transactions import (
    OPERATION_OFFSET,
    Bid,
    Cancellation,
    Postponement,
    Repayment,
    Result,
)


def find_auction(recording: Evidence, phase: Phase) -> AuctionChange:
    return find_event(
        recording,
        AuctionChange,
        lambda item: item.auction.phase == phase and item.auction.summary.bid_count > 0,
    )


def find_awarded_settlement(recording: Evidence) -> Settlement:
    return find_event(recording, Settlement, lambda item: item.bids[0].award is not None)


BID_FORGERIES: dict[str, Callable[[BidOutcome], tuple[BidOutcome, ...]]] = {
    "omitted": lambda _: (),
    "added": lambda bid: (bid, replace(bid, bid_id=99, award=None)),
    "status": lambda bid: (replace(bid, status=9),),
    "content": lambda bid: (replace(bid, content=BidContent(1, 1)),),
    "award": lambda bid: (replace(bid, award=Award(1, 1)),),
}


@pytest.mark.parametrize("name", BID_FORGERIES)
def test_wrong_bid_in_settlement(recording: Evidence, name: str) -> None:
    settlement = find_awarded_settlement(recording)
    forged = replace(settlement, bids=BID_FORGERIES[name](settlement.bids[0]) + settlement.bids[1:])
    tampered = replace_event(recording, settlement, forged)
    assert_detected(auctions.check_auction_awards, recording, tampered, settlement.auction_id.hex())


def test_valid_bid_beyond_a_members_limits(recording: Evidence) -> None:
    def is_limited(bid: BidOutcome) -> bool:
        return bid.status >= BidStatus.KEY_TERM_LIMIT_EXCEEDED

    settlement = find_event(recording, Settlement, lambda item: any(map(is_limited, item.bids)))
    bids = (
        replace(bid, status=BidStatus.VALID) if is_limited(bid) else bid for bid in settlement.bids
    )
    tampered = replace_event(recording, settlement, replace(settlement, bids=tuple(bids)))
    assert_detected(auctions.check_member_limits, recording, tampered, settlement.auction_id.hex())


def test_omitted_bidder(recording: Evidence) -> None:
    tampered = replace_event(recording, find_awarded_settlement(recording))
    assert_detected(auctions.check_auction_awards, recording, tampered, "expected Settlement")


def test_wrong_stop_out_rate(recording: Evidence) -> None:
    event = find_auction(recording, Phase.SETTLED)
    assert event.auction.result
    forged = replace(event.auction, result=replace(event.auction.result, stop_out_rate_ppm=7))
    tampered = replace_event(recording, event, AuctionChange(forged))
    assert_detected(auctions.check_auction_awards, recording, tampered, "stop_out_rate_ppm=7,")


def test_withdrawal_without_effect(recording: Evidence) -> None:
    position = find_position(recording, Bid, Result.WITHDRAWAL_APPLIED)
    tampered = replace_entry(recording, position, replace(position.entry, result=Result.BID_LATE))
    assert_detected(ledger.check_bid_results, recording, tampered, "expected withdrawal_applied")


def test_incomplete_book(recording: Evidence) -> None:
    event = find_auction(recording, Phase.SETTLED)
    forged = replace(event.auction, summary=replace(event.auction.summary, events_hash=b"other"))
    tampered = replace_event(recording, event, AuctionChange(forged))
    assert_detected(auctions.check_auction_lifecycle, recording, tampered, "b'other'")


def test_missing_close(recording: Evidence) -> None:
    tampered = replace_event(recording, find_auction(recording, Phase.CLOSED))
    assert_detected(auctions.check_auction_lifecycle, recording, tampered, "is None")


def test_auction_without_end(recording: Evidence) -> None:
    event = find_auction(recording, Phase.SETTLED)
    tampered = replace_event(recording, event)
    assert_detected(auctions.check_auctions_end, recording, tampered, event.auction.id.hex())


def test_early_opening_timeout(recording: Evidence) -> None:
    event = find_auction(recording, Phase.SETTLED)
    forged = replace(event.auction, phase=Phase.VOIDED, void_reason=VoidReason.OPENING_TIMEOUT)
    tampered = replace_event(recording, event, AuctionChange(forged))
    assert_detected(auctions.check_auctions_open, recording, tampered, forged.id.hex())
    assert_detected(auctions.check_auction_lifecycle, recording, tampered, "before its opening")


@pytest.mark.parametrize("operation_type", [Cancellation, Postponement])
def test_control_with_wrong_result(
    recording: Evidence, operation_type: type[Cancellation | Postponement]
) -> None:
    position = find_position(recording, operation_type)
    entry = replace(position.entry, result=Result.CUTOFF_TOO_NEAR)
    tampered = replace_entry(recording, position, entry)
    assert_detected(auctions.check_auction_controls, recording, tampered, "expected applied")


def test_cancelled_auction_that_continues_or_opens(recording: Evidence) -> None:
    event = find_event(
        recording, AuctionChange, lambda item: item.auction.void_reason == VoidReason.CANCELLED
    )
    name, tampered = event.auction.id.hex(), replace_event(recording, event)
    assert_detected(auctions.check_auction_lifecycle, recording, tampered, name)
    forged = AuctionChange(replace(event.auction, opening_key=bytes(96)))
    tampered = replace_event(recording, event, forged)
    assert_detected(auctions.check_no_early_opening, recording, tampered, name)


def test_opening_key_in_closing_event(recording: Evidence) -> None:
    event = find_auction(recording, Phase.CLOSED)
    tampered = replace_event(
        recording, event, AuctionChange(replace(event.auction, opening_key=bytes(96)))
    )
    assert_detected(auctions.check_no_early_opening, recording, tampered, event.auction.id.hex())


@pytest.mark.parametrize("operation_tag", [auctions.SUBMIT_OPENING_KEY, auctions.REPORT_BID_KEYS])
def test_key_transaction_before_close(recording: Evidence, operation_tag: int) -> None:
    auction_id = find_auction(recording, Phase.CLOSED).auction.id
    encoding = bytes(OPERATION_OFFSET) + bytes([operation_tag]) + auction_id
    content = recording.contents[min(recording.contents)]
    transaction = ProvenTransaction(encoding, recording.inclusions[0].proof)
    tampered = replace_content(recording, replace(content, transactions=(transaction,)))
    assert_detected(auctions.check_no_early_opening, recording, tampered, auction_id.hex())


def test_events_of_another_block(recording: Evidence) -> None:
    content = next(item for item in recording.contents.values() if item.events)
    for commitment in (None, b"events" + bytes(26)):
        tampered = replace_content(recording, replace(content, commitment=commitment))
        assert_detected(proofs.check_valid_proofs, recording, tampered, "state_changes_hash")


def find_collection(recording: Evidence) -> LoanPayment:
    """A repayment in a grace period also has interest until the maturity."""
    operations = (item.operation for item in recording.transactions.values())
    loan_ids = {item.loan_id for item in operations if isinstance(item, Repayment)}
    return find_event(
        recording,
        LoanPayment,
        lambda item: (
            item.loan.accrued_until_ms == item.loan.maturity_ms and item.loan.id not in loan_ids
        ),
    )


def test_interest_off_by_one_cent(recording: Evidence) -> None:
    payment = find_collection(recording)
    tampered = replace_event(
        recording, payment, replace(payment, paid_cents=payment.paid_cents + 1)
    )
    assert_detected(
        auctions.check_loan_events, recording, tampered, f"paid_cents={payment.paid_cents + 1}"
    )


def test_default_of_solvent_borrower(recording: Evidence) -> None:
    payment = find_collection(recording)
    tampered = replace_event(recording, payment, LoanDefault(payment.loan))
    assert_detected(auctions.check_loan_events, recording, tampered, "has LoanDefault")


def test_uncollected_loan(recording: Evidence) -> None:
    tampered = replace_event(recording, find_collection(recording))
    assert_detected(auctions.check_loan_events, recording, tampered, "did not collect")


def test_omitted_default(recording: Evidence) -> None:
    tampered = replace_event(recording, find_event(recording, LoanDefault, lambda _: True))
    assert_detected(auctions.check_loan_events, recording, tampered, "LoanDefault")


def test_repayment_of_unknown_loan(recording: Evidence) -> None:
    position = find_position(recording, Repayment, Result.UNKNOWN_LOAN)
    tampered = replace_entry(
        recording, position, replace(position.entry, result=Result.MISSING_ROLE)
    )
    assert_detected(auctions.check_loan_results, recording, tampered, "expected unknown_loan")


@pytest.mark.parametrize("value_type", [SealedAuction, Loan])
def test_validator_without_state(recording: Evidence, value_type: type) -> None:
    query = next(
        statement.query
        for _, statement in recording.list_statements()
        if isinstance(statement, StateStatement) and isinstance(statement.value, value_type)
    )
    tampered = add_answer(recording, query, forge_statement(StateStatement(query, None)), 0)
    assert_detected(auctions.check_signed_state, recording, tampered, "signed None")


def test_money_created(recording: Evidence) -> None:
    """The readback also queries the accounts whose registration has expired."""
    *_, (last, balance_cents) = (
        (item, item.balance_cents)
        for _, item in recording.list_statements()
        if isinstance(item, AccountStatement) and item.balance_cents is not None
    )
    reply = forge_statement(replace(last, balance_cents=balance_cents + 1))
    tampered = add_answer(recording, AccountQuery(last.public_key, last.height), reply, 0)
    assert_detected(auctions.check_money_conserved, recording, tampered, f"height {last.height}")


def test_proration_rules() -> None:
    assert prorate_lots(Proration.LARGEST_REMAINDER, [1, 1, 4], 3) == [1, 0, 2]
    assert prorate_lots(Proration.ROUND_UP, [3, 3, 3], 3) == [2, 2, 2]
    assert prorate_lots(Proration.NEAREST_LOT, [1, 5, 14], 6) == [1, 2, 4]


def test_rounding_is_half_away_from_zero() -> None:
    assert [round_cents(Fraction(count, 4)) for count in (-6, -1, 1, 2, 10)] == [-2, 0, 0, 1, 3]
