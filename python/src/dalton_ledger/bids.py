"""Checks bids against an auction's terms, and seals them."""

import json
from collections.abc import Sequence
from dataclasses import dataclass, field

from . import _native
from .auctions import AuctionTerms, BidContent, BidStatus, ClearingTerms, SealedAuction
from .codec import I32, U32, U64, Bytes32, Bytes48, check_value, format_json, parse_json
from .crypto import PrivateKey
from .errors import FormatError
from .operations import SubmitBid

# A withdrawal needs a greater version than its bid.
MAX_BID_VERSION = 2**32 - 2


@dataclass(frozen=True, kw_only=True)
class Bid:
    """A `rate_ppm` of `None` is noncompetitive. A greater `version` amends the same `bid_id`.

    By default, `version` is 1, or the next after that of the bidder's ladder.
    """

    amount_cents: U64
    rate_ppm: I32 | None
    bid_id: U32 = 0
    version: U32 | None = None


@dataclass(frozen=True)
class OpenBid:
    """The latest version of a bid in an open auction."""

    bid_id: U32
    version: U32
    is_withdrawn: bool


@dataclass(frozen=True)
class BidDisclosure:
    """Opens the bids that one key proposes for one account in one auction."""

    sealing_key: Bytes48
    seed: Bytes32 = field(repr=False)


def get_version(bid: Bid, default_version: int = 1) -> int:
    return default_version if bid.version is None else bid.version


def describe_violation(terms: ClearingTerms, bid: Bid | BidContent, status: BidStatus) -> str:
    amount, rate = f"amount_cents {bid.amount_cents}", f"rate_ppm {bid.rate_ppm}"
    descriptions: dict[BidStatus, str] = {
        "invalid_amount": f"{amount} is not a positive multiple of {terms.lot_cents}",
        "invalid_rate_tick": f"{rate} is not a multiple of {terms.rate_tick_ppm}",
        "outside_reserve_rate": f"{rate} is outside the reserve rate of {terms.reserve_rate_ppm}",
        "bid_count_exceeded": f"max_bids_per_bidder is {terms.max_bids_per_bidder}",
        "noncompetitive_limit_exceeded": f"{amount} exceeds what remains of the bidder's "
        f"noncompetitive limit of {terms.noncompetitive_limit_cents or 0}",
    }
    return descriptions.get(status, status)


def check_bids(terms: AuctionTerms, bids: Sequence[Bid]) -> None:
    if len(bids) > (max_count := terms.clearing.max_bids_per_bidder):
        raise FormatError(f"{len(bids)} bids exceed max_bids_per_bidder {max_count}")
    violations, contents, bid_ids = {}, {}, set()
    for index, bid in enumerate(bids):
        try:
            check_value(bid, Bid)
        except FormatError as error:
            violations[index] = str(error)
            continue
        if bid.bid_id in bid_ids:
            violations[index] = f"bid_id {bid.bid_id} is repeated"
        elif get_version(bid) > MAX_BID_VERSION:
            violations[index] = (
                f"version {bid.version} exceeds {MAX_BID_VERSION}, "
                "so the bid could not be withdrawn"
            )
        else:
            contents[index] = BidContent(bid.amount_cents, bid.rate_ppm)
        bid_ids.add(bid.bid_id)
    statuses = _native.list_bid_statuses(
        format_json(terms), format_json(contents.values(), tuple[BidContent, ...])
    )
    for index, status in zip(contents, json.loads(statuses), strict=True):
        if status != "valid":
            violations[index] = describe_violation(terms.clearing, bids[index], status)
    if violations:
        raise FormatError("; ".join(f"bids[{i}]: {text}" for i, text in sorted(violations.items())))


def seal_bids(
    key: PrivateKey, chain_id: bytes, auction: SealedAuction, bids: Sequence[Bid]
) -> list[SubmitBid]:
    """More than f stake must have signed `auction`: whoever chose its key can read the bids."""
    check_bids(auction.terms, bids)
    auction_id = auction.summary.id
    sealer = _native.BidSealer(key._key, chain_id, auction_id, auction.sealing_key)
    operations = []
    for bid in bids:
        payload = sealer.seal_content(bid.bid_id, get_version(bid), bid.amount_cents, bid.rate_ppm)
        operations.append(SubmitBid(auction_id, bid.bid_id, get_version(bid), payload))
    return operations


def seal_proposed_bid(
    key: PrivateKey, chain_id: bytes, auction: SealedAuction, bid: Bid
) -> tuple[SubmitBid, BidDisclosure]:
    """Acts as `seal_bids`, with another secret, which the account's owners may learn."""
    check_bids(auction.terms, [bid])
    auction_id = auction.summary.id
    sealer, disclosure = _native.BidSealer.for_proposals(
        key._key, chain_id, auction_id, auction.sealing_key
    )
    payload = sealer.seal_content(bid.bid_id, get_version(bid), bid.amount_cents, bid.rate_ppm)
    operation = SubmitBid(auction_id, bid.bid_id, get_version(bid), payload)
    return operation, parse_json(BidDisclosure, disclosure)
