"""A postponement during a halt needs the usual notice, which few recordings reach."""

import pytest

from promise_check.checks.auction_model import MIN_NOTICE_MS, AuctionModel
from promise_check.formats.transactions import Creation, Postponement, Result, Transaction
from promise_check.recorder.rare_cases import create_terms


@pytest.mark.parametrize(
    ("notice_ms", "expected"),
    [(MIN_NOTICE_MS - 1, Result.INVALID_AUCTION_TIMES), (MIN_NOTICE_MS, Result.APPLIED)],
)
def test_new_cutoff_needs_notice(notice_ms: int, expected: Result) -> None:
    model, terms = AuctionModel({b"auctioneer": 0}, {}), create_terms(0)
    creation = Transaction(bytes(8) + b"auction", b"auctioneer", Creation(terms))
    model.create_auction(creation, terms, terms.cutoff_ms - 10_000)
    model.halt_market(terms.cutoff_ms - 5000)
    time_ms = model.collection.time_ms = terms.cutoff_ms - 25
    postponement = Postponement(b"auction", time_ms + notice_ms)
    assert model.postpone_auction(b"auctioneer", postponement, expected, None) == expected
