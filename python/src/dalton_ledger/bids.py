"""Checks bids against an auction's terms, and seals them."""

from collections.abc import Sequence
from dataclasses import dataclass

from . import _native
from .auctions import BidContent, ClearingTerms, SealedAuction
from .codec import I32, U32, U64, encode
from .crypto import PrivateKey
from .errors import FormatError
from .operations import SubmitBid

PLAINTEXT_BYTES = 32
# A withdrawal needs a greater version than its bid.
MAX_BID_VERSION = 2**32 - 2


@dataclass(frozen=True, kw_only=True)
class Bid:
    """A `rate_ppm` of `None` is noncompetitive. A greater `version` amends the same `bid_id`."""

    amount_cents: U64
    rate_ppm: I32 | None
    bid_id: U32 = 0
    version: U32 = 1


@dataclass(frozen=True)
class OpenBid:
    """The latest version of a bid in an open auction."""

    bid_id: U32
    version: U32
    is_withdrawn: bool


def find_violation(terms: ClearingTerms, bid: Bid) -> str | None:
    """Applies those opening checks of docs/auction-rules.md that need only the terms."""
    amount_cents, rate_ppm = bid.amount_cents, bid.rate_ppm
    if amount_cents == 0 or amount_cents % terms.lot_cents:
        return f"amount_cents {amount_cents} is not a positive multiple of {terms.lot_cents}"
    if rate_ppm is None:
        limit = terms.noncompetitive_limit_cents or 0
        if amount_cents > limit:
            return f"amount_cents {amount_cents} exceeds the noncompetitive limit of {limit}"
        return None
    if rate_ppm % terms.rate_tick_ppm:
        return f"rate_ppm {rate_ppm} is not a multiple of {terms.rate_tick_ppm}"
    reserve, sign = terms.reserve_rate_ppm, 1 if terms.direction == "lowest_rate_first" else -1
    if reserve is not None and sign * rate_ppm > sign * reserve:
        return f"rate_ppm {rate_ppm} is outside the reserve rate of {reserve}"
    return None


def check_bids(terms: ClearingTerms, bids: Sequence[Bid]) -> None:
    if len(bids) > terms.max_bids_per_bidder:
        raise FormatError(
            f"{len(bids)} bids exceed max_bids_per_bidder {terms.max_bids_per_bidder}"
        )
    violations, bid_ids = [], set()
    for index, bid in enumerate(bids):
        try:
            encode(bid)
        except FormatError as error:
            violations.append(f"bids[{index}]: {error}")
            continue
        if bid.bid_id in bid_ids:
            violations.append(f"bids[{index}]: bid_id {bid.bid_id} is repeated")
        elif bid.version > MAX_BID_VERSION:
            violations.append(
                f"bids[{index}]: version {bid.version} exceeds {MAX_BID_VERSION}, "
                "so the bid could not be withdrawn"
            )
        elif violation := find_violation(terms, bid):
            violations.append(f"bids[{index}]: {violation}")
        bid_ids.add(bid.bid_id)
    if violations:
        raise FormatError("; ".join(violations))
    total_cents = sum(bid.amount_cents for bid in bids if bid.rate_ppm is None)
    limit_cents = terms.noncompetitive_limit_cents or 0
    if terms.noncompetitive_total_cents is not None and total_cents > limit_cents:
        raise FormatError(
            f"noncompetitive bids total {total_cents} cents, above the limit of {limit_cents}"
        )


def seal_bids(
    key: PrivateKey, chain_id: bytes, auction: SealedAuction, bids: Sequence[Bid]
) -> list[SubmitBid]:
    """More than f stake must have signed `auction`: whoever chose its key can read the bids."""
    check_bids(auction.terms.clearing, bids)
    auction_id = auction.summary.id
    sealer = _native.BidSealer(key.get_seed(), chain_id, auction_id, auction.sealing_key)
    operations = []
    for bid in bids:
        plaintext = encode(BidContent(bid.amount_cents, bid.rate_ppm)).ljust(PLAINTEXT_BYTES, b"\0")
        payload = sealer.seal_bid(bid.bid_id, bid.version, plaintext)
        operations.append(SubmitBid(auction_id, bid.bid_id, bid.version, payload))
    return operations
