"""Ladders: all of a bidder's bids in up to 16 auctions, replaced by one transaction."""

import json
from collections.abc import Sequence
from dataclasses import dataclass, replace

from . import _native
from .auctions import BidContent, SealedAuction
from .bids import describe_violation
from .codec import U32, Bytes32, format_json, from_json
from .crypto import PrivateKey
from .errors import FormatError
from .limits import BidLimits
from .operations import ReplaceLadders


@dataclass(frozen=True)
class Ladder:
    """Without `steps` it withdraws all bids. A step's index is its `bid_id` in the settlement.

    By default, `version` is the next after those of all of the bidder's bids in the auction.
    """

    auction_id: Bytes32
    steps: Sequence[BidContent]
    version: U32 | None = None


@dataclass(frozen=True)
class LadderDraft:
    """A ladder with all that sealing it needs. To amend it, use `dataclasses.replace`.

    The client raises `version` above every version that it has used itself.
    """

    auction: SealedAuction
    version: U32
    steps: Sequence[BidContent]
    limits: BidLimits


@dataclass(frozen=True)
class OwnBid:
    """A single bid, or without a `bid_id` the ladder, in an open auction.

    `steps` is `None` if it is withdrawn, or if another key has sealed it.
    """

    bid_id: U32 | None
    version: U32
    is_withdrawn: bool
    steps: tuple[BidContent, ...] | None


def check_steps(drafts: Sequence[LadderDraft]) -> None:
    violations = []
    for index, draft in enumerate(drafts):
        statuses = json.loads(_native.list_step_statuses(format_json(draft)))
        for step_index, (step, status) in enumerate(zip(draft.steps, statuses, strict=True)):
            if status != "valid":
                cause = describe_violation(draft.auction.terms.clearing, step, status)
                if status.startswith(("key_", "credit_", "exposure_")):
                    cause = f"{status} under the present {draft.limits}; force=True sends it"
                violations.append(f"ladders[{index}].steps[{step_index}]: {cause}")
    if violations:
        raise FormatError("; ".join(violations))


def seal_ladders(
    key: PrivateKey,
    chain_id: bytes,
    drafts: Sequence[LadderDraft],
    *,
    force: bool,
    is_proposal: bool = False,
) -> tuple[ReplaceLadders, object]:
    """Also returns the JSON of a proposal's disclosures."""
    if force:
        drafts = [replace(draft, limits=BidLimits()) for draft in drafts]
    check_steps(drafts)
    drafts_json = format_json(drafts, tuple[LadderDraft, ...])
    operation, disclosures = json.loads(
        _native.seal_ladders(key._key, chain_id, drafts_json, is_proposal)
    )
    return from_json(ReplaceLadders, operation), disclosures
