"""Two auctioneers' auctions that await their settlement together, which few recordings have."""

import pytest

from promise_check.checks.auction_model import AuctionModel
from promise_check.formats.auctions import Phase, SealedAuction
from promise_check.formats.certificates import Header
from promise_check.formats.transactions import Bid, Creation, Transaction
from promise_check.recorder.rare_cases import create_terms
from promise_check.recorder.sealed_auctions import LOT_CENTS


@pytest.mark.parametrize(
    ("auctioneer", "bidder", "funds_cents", "must_wait"),
    [
        (b"other auctioneer", b"other bidder", LOT_CENTS, False),
        (b"auctioneer", b"other bidder", LOT_CENTS, True),
        (b"other auctioneer", b"bidder", LOT_CENTS, True),
        (b"other auctioneer", b"bidder", LOT_CENTS - 1, False),
    ],
)
def test_auction_waits_only_for_its_auctioneer_and_its_lenders(
    auctioneer: bytes, bidder: bytes, funds_cents: int, must_wait: bool
) -> None:
    balances = {b"auctioneer": 0, auctioneer: 0, b"bidder": funds_cents, bidder: funds_cents}
    model, terms = AuctionModel(balances, {}), create_terms(0)
    header = Header(b"", 1, 0, 1, b"", terms.cutoff_ms, b"", 0, b"", b"", b"")
    for auction_id, sender, lender in (
        (b"first", b"auctioneer", b"bidder"),
        (b"second", auctioneer, bidder),
    ):
        model.create_auction(Transaction(bytes(8) + auction_id, sender, Creation(terms)), terms, 0)
        bid = Bid(auction_id, 0, 1)
        model.execute_bid(Transaction(b"bid", lender, bid), bid, 0)
        model.close_auction(model.auctions[auction_id], header)
    summary = model.auctions[b"second"].book.get_summary()
    settled = SealedAuction(b"second", summary, terms, b"", None, Phase.SETTLED, None, None)
    model.end_auction(settled, [], header)
    expected = [f"auction {settled.id.hex()} settles out of order"] if must_wait else []
    assert model.lifecycle.violations == expected
