"""Loans."""

import re
from dataclasses import dataclass
from typing import Literal, Self

from .codec import I32, I64, U32, U64, Bytes32, check_value, create_error

DayCountBasis = Literal[360, 365]


@dataclass(frozen=True)
class LoanId:
    auction_id: Bytes32
    index: U32

    @classmethod
    def from_text(cls, text: str) -> Self:
        match = re.fullmatch("([0-9a-fA-F]{64})-([0-9]{1,10})", text)
        if not match:
            raise create_error("a loan id: 64 hexadecimal digits, a hyphen and an index", text)
        return cls(bytes.fromhex(match[1]), check_value(int(match[2]), U32))

    def __str__(self) -> str:
        return f"{self.auction_id.hex()}-{self.index}"


@dataclass(frozen=True)
class Loan:
    id: LoanId
    lender: Bytes32
    borrower: Bytes32
    status: Literal["active", "repaid", "defaulted"]
    rate_ppm: I32
    day_count_basis: DayCountBasis
    start_ms: U64
    maturity_ms: U64
    original_principal_cents: U64
    principal_cents: U64
    interest_cents: I64
    accrued_until_ms: U64

    def get_owed_cents(self) -> int:
        """Returns what repays the loan at `accrued_until_ms`."""
        return 0 if self.status == "repaid" else max(0, self.principal_cents + self.interest_cents)
