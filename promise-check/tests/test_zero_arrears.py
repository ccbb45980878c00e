"""The end of a defaulted loan that a negative rate reduces to 0, which no recording reaches."""

from dataclasses import replace

import pytest

from promise_check.checks.auction_model import AuctionModel
from promise_check.formats.auctions import Loan, LoanId, LoanStatus
from promise_check.formats.events import Event, LoanPayment

DAY_MS = 86_400_000
# At 1% per day, 1,000 cents are then half a cent.
ZERO_MS = 100 * DAY_MS - DAY_MS // 20


@pytest.mark.parametrize("outage_ms", [0, 500 * DAY_MS])
def test_loan_ends_at_its_zero_time(outage_ms: int) -> None:
    model = AuctionModel({b"lender": 0, b"borrower": 0}, {})
    loan = Loan(
        id=LoanId(b"auction", 0),
        lender=b"lender",
        borrower=b"borrower",
        status=LoanStatus.ACTIVE,
        rate_ppm=-3_600_000,
        is_basis_365=False,
        start_ms=0,
        maturity_ms=DAY_MS,
        original_principal_cents=1000,
        principal_cents=1000,
        interest_cents=0,
        accrued_until_ms=0,
    )
    model.loans.open_loan(loan, (b"lender", 0, b"borrower"))

    def collect_at(time_ms: int) -> list[Event]:
        model.collection.time_ms = time_ms
        return model.collection.collect_debts()

    assert len(collect_at(DAY_MS)) == 1
    assert collect_at(ZERO_MS - 1) == []
    ended = replace(loan, status=LoanStatus.REPAID, principal_cents=0, interest_cents=-1000)
    expected = LoanPayment(replace(ended, accrued_until_ms=ZERO_MS), 1000, 0)
    assert collect_at(ZERO_MS + outage_ms) == [expected]
    assert model.loans.outstanding.total() == 0
