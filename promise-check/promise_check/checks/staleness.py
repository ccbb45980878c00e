"""Answers that depend on the chain's tip, from validators that are behind or cut off."""

import math
from bisect import bisect_left
from collections.abc import Callable, Iterator
from itertools import accumulate

from ..evidence import Evidence
from ..formats.requests import BlockQuery, TransactionQuery
from ..formats.responses import Block, Pending, Status
from ..formats.transactions import Refusal, Registration, Transaction
from .verdict import MAX_HOST_DELAY_MS, Verdict

MAX_STALENESS_MS = 3000
# A crash can erase the newest commits from the peers' disks too, until they vote on them again.
UNSYNCED_COMMIT_MS = 1000


def list_tip_claims(evidence: Evidence) -> Iterator[tuple[int, float, float, float]]:
    """Yield (validator, sent_ms, received_ms, upper bound of its height) per tip-based answer."""
    for answer in evidence.answers:
        if answer.validator < 0:
            continue
        exchange = (answer.validator, answer.sent_ms, answer.received_ms)
        match answer.query, answer.reply:
            case _, Status(is_current=True, committed_height=height):
                yield *exchange, height
            case BlockQuery(None), Block(certified):
                yield *exchange, certified.header.height
            case TransactionQuery(transaction_id), Pending():
                position = evidence.positions_by_id.get(transaction_id)
                yield *exchange, position.header.height - 1 if position else math.inf
    registration_heights = {
        transaction.operation.public_key: position.header.height
        for position in reversed(evidence.positions)
        if (transaction := evidence.transactions.get(position.entry.id))
        and isinstance(transaction.operation, Registration)
    }
    for item in evidence.submissions:
        if item.refusal == Refusal.UNKNOWN_SENDER and isinstance(item.content, Transaction):
            bound = registration_heights.get(item.content.sender, math.inf) - 1
            if bound < math.inf:
                yield item.validator, item.sent_ms, item.observed_until_ms, bound


def index_known_heights(evidence: Evidence) -> Callable[[float], int]:
    """Return a function from a time to the greatest height that was certified before it."""
    times_ms = [sighting.received_ms for sighting in evidence.first_sightings]
    heights = (sighting.certified.header.height for sighting in evidence.first_sightings)
    known_heights = [0, *accumulate(heights, max)]
    return lambda time_ms: known_heights[bisect_left(times_ms, time_ms)]


def check_stale_answers(evidence: Evidence) -> Verdict:
    """A validator that has been behind or cut off for 3 s gives no answer about the tip."""
    verdict = Verdict()
    get_known_height = index_known_heights(evidence)
    quorums = [(fault, fault.get_quorum(evidence.genesis)) for fault in evidence.faults or []]
    for validator, sent_ms, received_ms, height in list_tip_claims(evidence):
        known_height = get_known_height(sent_ms - MAX_STALENESS_MS - evidence.tolerance_ms)
        is_cut_off = any(
            fault.start_ms + MAX_STALENESS_MS + evidence.tolerance_ms < sent_ms
            and received_ms < fault.end_ms
            for fault, quorum in quorums
            if validator not in quorum
        )
        verdict.add_case(
            height >= known_height and not is_cut_off,
            f"validator {validator} answered at {sent_ms} from height {height}; height "
            f"{known_height} was certified {MAX_STALENESS_MS} ms earlier, is_cut_off={is_cut_off}",
            is_severe=height < get_known_height(sent_ms - MAX_HOST_DELAY_MS),
        )
    return verdict


def check_catch_up_first(evidence: Evidence) -> Verdict:
    """A validator with an empty or old disk catches up before it answers about the tip."""
    verdict = Verdict()
    get_known_height = index_known_heights(evidence)
    claims = list(list_tip_claims(evidence))
    for fault in evidence.faults or []:
        margin_ms = 0 if fault.get_quorum(evidence.genesis) else UNSYNCED_COMMIT_MS
        known_height = get_known_height(fault.start_ms - margin_ms)
        for victim in fault.lost_disks:
            stale = [
                (sent_ms, height)
                for validator, sent_ms, _, height in claims
                if validator == victim and sent_ms > fault.end_ms and height < known_height
            ]
            verdict.add_case(
                not stale,
                f"validator {victim} answered from below height {known_height} after {fault}; "
                f"(sent_ms, height): {stale[:3]}",
            )
    return verdict
