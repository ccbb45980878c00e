"""The opening checks, clearing and interest of docs/auction-rules.md, in exact fractions."""

import math
from collections import Counter
from dataclasses import replace
from fractions import Fraction

from ..formats.accounts import KeyLimits
from ..formats.auctions import Award, BidContent, BidStatus, Proration, Terms

DAY_MS = 86_400_000


def find_key_status(
    terms: Terms, content: BidContent, limits: KeyLimits, used_cents: int
) -> BidStatus | None:
    """`used_cents` is the total of the key's earlier valid bids."""
    if terms.maturity_ms - terms.cutoff_ms > limits.max_term_ms:
        return BidStatus.KEY_TERM_LIMIT_EXCEEDED
    if content.rate_ppm is None:
        is_permitted = limits.accepts_any_rate
    elif terms.is_auctioneer_lending:
        is_permitted = content.rate_ppm <= limits.max_borrowing_rate_ppm
    else:
        is_permitted = content.rate_ppm >= limits.min_lending_rate_ppm
    if not is_permitted:
        return BidStatus.KEY_RATE_LIMIT_EXCEEDED
    max_cents = limits.max_total_cents
    if max_cents is not None and used_cents + content.amount_cents > max_cents:
        return BidStatus.KEY_TOTAL_LIMIT_EXCEEDED
    return None


def permits_auction(terms: Terms, limits: KeyLimits) -> bool:
    """An auction is bounded like one bid on the other side, for all that it can award."""
    opposite = replace(terms, is_auctioneer_lending=not terms.is_auctioneer_lending)
    content = BidContent(get_max_award_cents(terms), terms.reserve_rate_ppm)
    return find_key_status(opposite, content, limits, 0) is None


def get_status(
    terms: Terms,
    content: BidContent | None,
    earlier_valid: list[BidContent],
    key_status: BidStatus | None,
    funds_cents: int | None,
    credit_cents: int | None,
    exposure_cents: int | None,
) -> BidStatus:
    if content is None:
        return BidStatus.MALFORMED_PAYLOAD
    amount_cents, rate_ppm, reserve_ppm = (
        content.amount_cents,
        content.rate_ppm,
        terms.reserve_rate_ppm,
    )
    if amount_cents == 0 or amount_cents % terms.lot_cents:
        return BidStatus.INVALID_AMOUNT
    if rate_ppm is not None and rate_ppm % terms.rate_tick_ppm:
        return BidStatus.INVALID_RATE_TICK
    if (
        rate_ppm is not None
        and reserve_ppm is not None
        and rank_rate(terms, rate_ppm) > rank_rate(terms, reserve_ppm)
    ):
        return BidStatus.OUTSIDE_RESERVE_RATE
    used_cents = sum(item.amount_cents for item in earlier_valid if item.rate_ppm is None)
    if rate_ppm is None and used_cents + amount_cents > (terms.noncompetitive_limit_cents or 0):
        return BidStatus.NONCOMPETITIVE_LIMIT_EXCEEDED
    if key_status is not None:
        return key_status
    if len(earlier_valid) >= terms.max_bids_per_bidder:
        return BidStatus.BID_COUNT_EXCEEDED
    total_cents = amount_cents + sum(item.amount_cents for item in earlier_valid)
    if funds_cents is not None and total_cents > funds_cents:
        return BidStatus.INSUFFICIENT_FUNDS
    if credit_cents is not None and total_cents > credit_cents:
        return BidStatus.CREDIT_LIMIT_EXCEEDED
    if exposure_cents is not None and total_cents > exposure_cents:
        return BidStatus.EXPOSURE_LIMIT_EXCEEDED
    return BidStatus.VALID


def rank_rate(terms: Terms, rate_ppm: int | None) -> float:
    """A lower rank is filled first."""
    if rate_ppm is None:
        return -math.inf
    return -rate_ppm if terms.is_auctioneer_lending else rate_ppm


def prorate_lots(proration: int, lots: list[int], supply: int) -> list[int]:
    shares = [Fraction(count * supply, sum(lots)) for count in lots]
    if proration == Proration.ROUND_UP:
        ratio = Fraction(math.ceil(Fraction(10_000 * supply, sum(lots))), 10_000)
        return [math.ceil(count * ratio) for count in lots]
    if proration == Proration.NEAREST_LOT:
        return [max(1, math.floor(share + Fraction(1, 2))) for share in shares]
    awarded = [math.floor(share) for share in shares]
    by_remainder = sorted(range(len(lots)), key=lambda index: awarded[index] - shares[index])
    for index in by_remainder[: supply - sum(awarded)]:
        awarded[index] += 1
    return awarded


def clear_auction(
    terms: Terms, bids: dict[int, tuple[bytes, BidContent]]
) -> tuple[int | None, int, dict[int, Award]]:
    """Return the stop-out rate, the proration used and the awards, for valid `bids` by position."""
    levels: dict[int | None, dict[int, int]] = {}
    capped_lots: Counter[bytes] = Counter()
    for position in sorted(bids, key=lambda item: (rank_rate(terms, bids[item][1].rate_ppm), item)):
        bidder, content = bids[position]
        lots = content.amount_cents // terms.lot_cents
        if content.rate_ppm is not None and terms.award_cap_cents is not None:
            lots = min(lots, terms.award_cap_cents // terms.lot_cents - capped_lots[bidder])
            capped_lots[bidder] += lots
        if lots:
            levels.setdefault(content.rate_ppm, {})[position] = lots
    total_lots = (terms.noncompetitive_total_cents or 0) // terms.lot_cents
    if sum(asked := list(levels.get(None, {}).values())) > total_lots:
        shares = prorate_lots(Proration.LARGEST_REMAINDER, asked, total_lots)
        levels[None] = dict(zip(levels[None], shares, strict=True))
    supply, stop_out_ppm = terms.offering_cents // terms.lot_cents, None
    awarded: dict[int, int] = {}
    for rate_ppm, level in levels.items():
        if supply > 0:
            asked = list(level.values())
            filled = asked if sum(asked) <= supply else prorate_lots(terms.proration, asked, supply)
            awarded.update(zip(level, filled, strict=True))
            supply, stop_out_ppm = supply - sum(asked), rate_ppm
    if stop_out_ppm is None:
        return None, terms.proration, {}
    if sum(awarded.values()) * terms.lot_cents > get_max_award_cents(terms):
        return clear_auction(replace(terms, proration=Proration.LARGEST_REMAINDER), bids)
    awards = {}
    for position, lots in awarded.items():
        own_ppm = bids[position][1].rate_ppm
        rate_ppm = own_ppm if terms.is_multiple_pricing and own_ppm is not None else stop_out_ppm
        if lots:
            awards[position] = Award(lots * terms.lot_cents, rate_ppm)
    return stop_out_ppm, terms.proration, awards


def get_max_award_cents(terms: Terms) -> int:
    return terms.offering_cents + terms.overallotment_limit_cents


def compute_interest(
    principal_cents: int, rate_ppm: int, elapsed_ms: int, is_basis_365: bool
) -> Fraction:
    year_ms = (365 if is_basis_365 else 360) * DAY_MS
    return Fraction(principal_cents * rate_ppm * elapsed_ms, 10**6 * year_ms)


def round_cents(amount: Fraction) -> int:
    """Round half away from zero."""
    magnitude = math.floor(abs(amount) + Fraction(1, 2))
    return magnitude if amount >= 0 else -magnitude
