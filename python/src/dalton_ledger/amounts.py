"""Converts amounts and rates exactly between text and the ledger's integers."""

import re
from decimal import Decimal
from fractions import Fraction
from numbers import Integral

from .codec import I32, U64, check_value, create_error

# A comma only groups thousands, and only before a decimal point or another comma: in `25,000` it
# could be a decimal comma.
AMOUNT_PATTERN = re.compile(
    r"\d{1,20}(\.\d{1,2})?|[1-9]\d{0,2}((,\d{3}){1,6}\.\d{1,2}|(,\d{3}){2,6})", re.ASCII
)
RATE_PATTERN = re.compile(r"([-+]?\d{1,10}(?:\.\d{1,30})?)\s*(%|bp)", re.ASCII | re.IGNORECASE)
PPM_PER_UNIT = {"%": 10_000, "bp": 100}


def parse_amount(amount: Decimal | str) -> int:
    """Returns the cents of an amount in currency units, such as `"25,000.00"`.

    A float is inexact and an int could be cents already, so both raise `FormatError`.
    """
    if isinstance(amount, str):
        if not AMOUNT_PATTERN.fullmatch(amount.strip()):
            raise create_error("an unambiguous amount such as 25000, 25000.5 or 25,000.50", amount)
        amount = Decimal(amount.replace(",", ""))
    if not isinstance(amount, Decimal) or not amount.is_finite():
        raise create_error("an amount as a str or a finite Decimal", amount)
    # The bound on the exponent keeps the conversion to a fraction cheap.
    if abs(amount.adjusted()) > 40 or (cents := Fraction(amount) * 100).denominator != 1:
        raise create_error("a whole number of cents below 2^64", amount)
    return check_value(cents.numerator, U64)


def parse_rate(rate: str) -> int:
    """Returns the parts per million of a rate with its unit, such as `"4.215%"` or `"421.5bp"`."""
    match = RATE_PATTERN.fullmatch(rate.strip()) if isinstance(rate, str) else None
    if not match:
        raise create_error("a rate with its unit, such as '4.215%' or '421.5bp'", rate)
    rate_ppm = Fraction(match[1]) * PPM_PER_UNIT[match[2].lower()]
    if rate_ppm.denominator != 1:
        raise create_error("a multiple of 0.0001%", rate)
    return check_value(rate_ppm.numerator, I32)


def format_amount(amount_cents: int) -> str:
    """Returns text such as `25,000.00`."""
    if not isinstance(amount_cents, Integral) or isinstance(amount_cents, bool):
        raise create_error("amount_cents as an int", amount_cents)
    units, cents = divmod(abs(amount_cents), 100)
    return f"{'-' if amount_cents < 0 else ''}{units:,}.{cents:02}"
