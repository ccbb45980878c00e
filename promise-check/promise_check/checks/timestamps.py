"""Block time against its predecessor and against the recorder's clock."""

import math
from itertools import pairwise

from ..evidence import Evidence
from ..formats.responses import Status
from .verdict import MAX_HOST_DELAY_MS, Verdict

CLOCK_PERIOD_MS = 500
# What a corrected clock can slew between the periods around a transaction, and rounding.
CLOCK_MARGIN_MS = 5


def check_monotonic_time(evidence: Evidence) -> Verdict:
    """Block time increases by at least 1 ms per block."""
    verdict = Verdict()
    for parent, child in pairwise(block.certified.header for block in evidence.blocks):
        verdict.add_case(
            child.time_ms > parent.time_ms,
            f"block {child.height} has time {child.time_ms} after {parent.time_ms}",
        )
    return verdict


def check_time_accuracy(evidence: Evidence) -> Verdict:
    """No block is dated after its arrival, and available validators' clocks are within 50 ms."""
    verdict = Verdict()
    errors = [
        (item.certified.header.time_ms - item.received_ms, -math.inf, item.validator, "block")
        for item in evidence.first_sightings
    ]
    for answer in evidence.answers:
        if isinstance(answer.reply, Status) and answer.reply.is_available:
            clock_ms = answer.reply.cluster_time_ms
            ahead_ms, behind_ms = clock_ms - answer.received_ms, answer.sent_ms - clock_ms
            errors.append((ahead_ms, behind_ms, answer.validator, f"clock at {answer.sent_ms}"))
    for ahead_ms, behind_ms, validator, subject in errors:
        error_ms = max(ahead_ms, behind_ms)
        verdict.add_case(
            error_ms <= evidence.tolerance_ms,
            f"{subject} from validator {validator} is at least {error_ms:.0f} ms off",
            # A validator that stalls after reading its clock answers with an earlier time.
            is_severe=ahead_ms > evidence.tolerance_ms or behind_ms > MAX_HOST_DELAY_MS,
        )
    if errors:
        verdict.note = f"largest proven error {max(max(error[:2]) for error in errors):.0f} ms"
    return verdict


def map_min_clock_offsets_ms(evidence: Evidence) -> dict[tuple[int, int], float]:
    """Return, by validator and period, how far its statuses prove it ahead of the recorder."""
    offsets_ms: dict[tuple[int, int], float] = {}
    for answer in evidence.answers:
        if isinstance(answer.reply, Status) and answer.reply.is_available:
            key = answer.validator, int(answer.received_ms // CLOCK_PERIOD_MS)
            offset_ms = answer.reply.cluster_time_ms - answer.received_ms
            offsets_ms[key] = max(offsets_ms.get(key, -math.inf), offset_ms)
    return offsets_ms


def check_no_backdating(evidence: Evidence) -> Verdict:
    """No block is dated before one of its transactions was sent, by the slowest validator's clock.

    Where the statuses do not bound that clock, it is assumed to have the promised accuracy.
    """
    verdict, offsets_ms = Verdict(), map_min_clock_offsets_ms(evidence)
    delays_ms = []
    for position in evidence.positions:
        if sent_ms := evidence.first_sent_ms.get(position.entry.id):
            delays_ms.append(position.header.time_ms - sent_ms)
            period = int(sent_ms // CLOCK_PERIOD_MS)
            slowest_ms = min(
                offsets_ms.get((validator, neighbor), -math.inf)
                for validator in range(len(evidence.genesis.stakes))
                for neighbor in (period - 1, period, period + 1)
            )
            verdict.add_case(
                delays_ms[-1] >= max(min(slowest_ms, 0) - CLOCK_MARGIN_MS, -evidence.tolerance_ms),
                f"block {position.header.height} is dated {-delays_ms[-1]:.0f} ms before "
                f"{position.entry.id.hex()} was sent",
            )
    if delays_ms:
        verdict.note = f"block time minus send time is at least {min(delays_ms):.0f} ms"
    return verdict
