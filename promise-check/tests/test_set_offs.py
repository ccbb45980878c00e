"""A set-off in a refinancing whose cutoff has moved, which few recordings reach."""

from dataclasses import replace

from promise_check.checks.auction_model import Auction, AuctionModel, Book
from promise_check.checks.grace_model import End, Offer
from promise_check.formats.auctions import BidContent, Loan, LoanId, LoanStatus
from promise_check.formats.transactions import Bid
from promise_check.recorder.sealed_auctions import choose_terms

DAY_MS = 86_400_000
CUTOFF_MS = DAY_MS + 5000


def test_collected_cash_funds_the_bid_and_repays_interest_and_then_the_new_loan() -> None:
    balances = {b"desk": 500, b"bank": 0, b"fund": 0}
    model = AuctionModel(balances, {b"payload": BidContent(100_000, 0)})
    for lender, borrower in ((b"bank", b"desk"), (b"fund", b"bank")):
        loan = Loan(
            id=LoanId(borrower, 0),
            lender=lender,
            borrower=borrower,
            status=LoanStatus.ACTIVE,
            rate_ppm=36_000,
            is_basis_365=False,
            start_ms=0,
            maturity_ms=DAY_MS,
            original_principal_cents=100_000,
            principal_cents=100_000,
            interest_cents=0,
            accrued_until_ms=0,
        )
        model.loans.open_loan(loan, (borrower, None, lender))
    terms = replace(
        choose_terms([], 0),
        is_auctioneer_lending=False,
        offering_cents=100_000,
        lot_cents=1000,
        award_cap_cents=None,
        reserve_rate_ppm=None,
        cutoff_ms=CUTOFF_MS,
        maturity_ms=2 * DAY_MS,
        refinances=b"desk",
    )
    book = Book(0, CUTOFF_MS, b"", bids={(b"bank", 0): Bid(b"new", 0, 0, b"payload")})
    auction = Auction(b"new", b"desk", terms, book, original_cutoff_ms=DAY_MS)
    model.open_auctions.append(auction)
    offer = Offer(b"new", DAY_MS, CUTOFF_MS - 1, End(CUTOFF_MS, False), {b"desk"})
    model.collection.grace.offers.append(offer)
    model.collection.time_ms = DAY_MS
    model.collection.collect_debts()
    assert balances == {b"desk": 0, b"bank": 0, b"fund": 500}

    auction.limits[b"bank"], auction.provisional_arrears[b"bank"] = (0, None), False
    result, [settlement], set_off_cents = model.clear_with_set_offs(auction)
    assert (result.total_awarded_cents, set_off_cents) == (100_000, {b"bank": 500})
    model.pay_awards(auction, settlement, 500, CUTOFF_MS)
    payments = [(item.loan.id.auction_id, item.paid_cents) for item in model.replacements]
    assert payments == [(b"desk", 99_500), (b"desk", 10), (b"new", 490)]
    assert balances == {b"desk": 0, b"bank": 0, b"fund": 500}
