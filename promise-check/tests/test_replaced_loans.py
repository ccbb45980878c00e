"""An active loan that owes 0 after a refinancing at a negative rate, which few recordings have."""

from dataclasses import replace

from promise_check.checks.auction_model import Auction, AuctionModel, Book
from promise_check.formats.auctions import Loan, LoanId, LoanStatus
from promise_check.recorder.rare_cases import create_terms

DAY_MS = 86_400_000
LOAN_ID = LoanId(b"auction", 0)


def create_model() -> tuple[AuctionModel, Auction]:
    """Also return the refinancing, which has replaced all that the loan owes at 1% per day."""
    model = AuctionModel({b"lender": 0, b"borrower": 0}, {})
    loan = Loan(
        id=LOAN_ID,
        lender=b"lender",
        borrower=b"borrower",
        status=LoanStatus.ACTIVE,
        rate_ppm=-3_600_000,
        is_basis_365=False,
        start_ms=0,
        maturity_ms=2 * DAY_MS,
        original_principal_cents=1000,
        principal_cents=1000,
        interest_cents=0,
        accrued_until_ms=0,
    )
    model.loans.open_loan(loan, (b"borrower", None, b"lender"))
    terms = replace(create_terms(0), cutoff_ms=DAY_MS, refinances=LOAN_ID.auction_id)
    refinancing = Auction(b"refinancing", b"borrower", terms, Book(0, DAY_MS, b""))
    assert model.replace_loans(refinancing, b"lender", 1000) == 10
    return model, refinancing


def test_lock_postpones_a_loan_that_owes_nothing() -> None:
    model, refinancing = create_model()
    model.queue.append(replace(refinancing, id=b"second refinancing"))
    model.collection.time_ms = 2 * DAY_MS
    assert model.collection.collect_debts() == []
    model.finish_auction(model.queue[0])
    model.collection.time_ms += 1
    assert len(model.collection.collect_debts()) == 1
    assert model.loans.debts[LOAN_ID].loan.status == LoanStatus.REPAID


def test_loan_that_owes_nothing_makes_only_its_lender_pending() -> None:
    model, _ = create_model()
    for account, expected in ((b"lender", True), (b"borrower", False)):
        assert model.collection.is_pending(account, 2 * DAY_MS + 1) == expected
        assert model.loans.has_unpaid_loan(account, 2 * DAY_MS) == expected
