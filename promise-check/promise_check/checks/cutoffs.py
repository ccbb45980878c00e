"""Promises about the status of a cutoff's close, and about the bids that it covers."""

from collections import Counter

from ..evidence import Evidence
from ..formats.auctions import CloseStatus
from ..formats.cutoff_certificates import compute_close_status, list_unconfirmed_validators
from ..formats.events import AuctionChange
from ..formats.transactions import Transaction
from .auction_model import GUARD_MS, limit_close_status
from .auctions import add_counts
from .availability import (
    INJECTION_MARGIN_MS,
    SAFE_LEAD_MS,
    find_first_auction,
    is_valid_until,
    list_auction_times,
    list_healthy_validators,
)
from .verdict import Verdict


def map_close_statuses(evidence: Evidence) -> dict[int, CloseStatus]:
    """Return, by cutoff_ms, the status that each certificate proves. Other closes are missed."""
    statuses = {}
    for block in evidence.blocks:
        for certificate in block.time_votes.cutoff_certificates:
            name = compute_close_status(evidence.genesis, certificate)
            statuses[certificate.close_ms + GUARD_MS] = CloseStatus[name.upper()]
    return statuses


def map_confirmed_validators(evidence: Evidence) -> dict[int, set[int]]:
    """Return, by cutoff_ms, the validators whose timely bids the certificate shows to count."""
    genesis = evidence.genesis
    return {
        certificate.close_ms + GUARD_MS: set(range(len(genesis.stakes)))
        - list_unconfirmed_validators(genesis, certificate)
        for block in evidence.blocks
        for certificate in block.time_votes.cutoff_certificates
    }


def check_close_status(evidence: Evidence) -> Verdict:
    """Every event of a closed auction states the status that the cutoff certificate proves."""
    verdict, statuses = Verdict(), map_close_statuses(evidence)
    names = {}
    for event in (event for content in evidence.contents.values() for event in content.events):
        if isinstance(event, AuctionChange) and event.auction.summary.closing_height is not None:
            auction = event.auction
            expected = statuses.get(auction.terms.cutoff_ms, CloseStatus.MISSED)
            # `auction_lifecycle` compares these validators with the model's.
            expected = limit_close_status(expected, auction.summary.unconfirmed_validators)
            names[auction.id] = expected.name.lower()
            verdict.add_case(
                auction.summary.close_status == expected,
                f"auction {auction.id.hex()} has close_status {auction.summary.close_status}, "
                f"expected {expected!r}",
            )
    return add_counts(verdict, Counter(names.values()))


def check_complete_close(evidence: Evidence) -> Verdict:
    """A close is complete or partial if the faults around its cutoff spare a quorum."""
    verdict, genesis, statuses = Verdict(), evidence.genesis, map_close_statuses(evidence)
    if evidence.faults is None:
        return verdict
    for cutoff_ms in sorted({times.cutoff_ms for times in list_auction_times(evidence).values()}):
        healthy = list_healthy_validators(evidence, cutoff_ms - SAFE_LEAD_MS, cutoff_ms)
        if not genesis.is_quorum(healthy):
            verdict.skipped_count += 1
        elif cutoff_ms <= evidence.blocks[-1].certified.header.time_ms:
            status = statuses.get(cutoff_ms, CloseStatus.MISSED)
            verdict.add_case(
                status in (CloseStatus.COMPLETE, CloseStatus.PARTIAL),
                f"cutoff {cutoff_ms} is {status!r}",
            )
    return verdict


def is_cut_off(evidence: Evidence, validator: int, start_ms: float, end_ms: float) -> bool:
    """Return whether a fault in the period stopped `validator`, or left it at most `f` stake."""
    genesis = evidence.genesis
    return any(
        genesis.sum_stake(next((group for group in fault.groups if validator in group), []))
        <= genesis.get_max_faulty_stake()
        for fault in evidence.faults or []
        if fault.start_ms - INJECTION_MARGIN_MS < end_ms and start_ms < fault.end_ms
    )


def check_accepted_bids(evidence: Evidence) -> Verdict:
    """A bid that is accepted by the safe lead counts, or the close is degraded or missed.

    Only a fault of the accepting validator excuses it, and only if that one is unconfirmed.
    If it is confirmed, a lost bid makes the close a wrong answer.
    """
    verdict, statuses = Verdict(), map_close_statuses(evidence)
    if evidence.faults is None:
        return verdict
    auctions, cutoffs_ms, accepted_ids = list_auction_times(evidence), {}, set()
    confirmed, confirmed_ids = map_confirmed_validators(evidence), set()
    for submission in evidence.submissions:
        match submission.content, submission.accepted_ms:
            case Transaction(bid_id) as bid, float(time_ms) if auction_id := find_first_auction(
                auctions, bid
            ):
                cutoff_ms = auctions[auction_id].cutoff_ms
                if not is_valid_until(evidence, bid, submission.sent_ms, cutoff_ms):
                    continue
                if time_ms <= cutoff_ms - SAFE_LEAD_MS - evidence.clock_error_ms:
                    accepted_ids.add(bid_id)
                    is_confirmed = submission.validator in confirmed.get(cutoff_ms, ())
                    if is_confirmed:
                        confirmed_ids.add(bid_id)
                    if is_confirmed or not is_cut_off(
                        evidence, submission.validator, time_ms, cutoff_ms
                    ):
                        cutoffs_ms[bid_id] = cutoff_ms
    verdict.skipped_count = len(accepted_ids) - len(cutoffs_ms)
    lost_counts: Counter[str] = Counter()
    for bid_id, cutoff_ms in cutoffs_ms.items():
        position = evidence.positions_by_id.get(bid_id)
        is_counted = position is not None and position.header.time_ms < cutoff_ms
        status = statuses.get(cutoff_ms, CloseStatus.MISSED)
        lost_counts[f"lost in a {status.name.lower()} close"] += not is_counted
        verdict.add_case(
            is_counted or status in (CloseStatus.DEGRADED, CloseStatus.MISSED),
            f"accepted bid {bid_id.hex()} missed cutoff {cutoff_ms}, whose close is {status!r}",
            is_severe=bid_id in confirmed_ids,
        )
    return add_counts(verdict, +lost_counts)
