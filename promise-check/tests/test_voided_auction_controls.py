"""Controls of an auction that a chain recovery has voided, which few recordings reach."""

import pytest

from promise_check.checks.auction_model import MIN_NOTICE_MS, AuctionModel
from promise_check.formats.transactions import Creation, Postponement, Result, Transaction
from promise_check.recorder.rare_cases import create_terms


@pytest.mark.parametrize(
    ("notice_ms", "expected"),
    [
        (MIN_NOTICE_MS - 1, Result.CUTOFF_TOO_NEAR),
        (MIN_NOTICE_MS, Result.AUCTION_ALREADY_CANCELLED),
    ],
)
def test_voided_auction_refuses_controls(notice_ms: int, expected: Result) -> None:
    model, terms = AuctionModel({b"auctioneer": 0}, {}), create_terms(0)
    creation = Transaction(bytes(8) + b"auction", b"auctioneer", Creation(terms))
    model.create_auction(creation, terms, terms.cutoff_ms - 10_000)
    model.void_open_auction(model.auctions[b"auction"], terms.cutoff_ms - 5000)
    model.collection.time_ms = terms.cutoff_ms - notice_ms
    postponement = Postponement(b"auction", terms.cutoff_ms + 1000)
    assert model.postpone_auction(b"auctioneer", postponement, expected, None) == expected
    assert model.cancel_auction(b"auctioneer", b"auction") == expected
