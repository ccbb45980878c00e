"""Promises about what happens during and after a fault."""

import math
from itertools import pairwise

from ..evidence import Evidence, Submission
from ..faults import Fault
from ..formats.auctions import Terms
from ..formats.transactions import (
    Announcement,
    Cancellation,
    Creation,
    Postponement,
    Result,
    Transaction,
    get_expiry_ms,
    list_bid_auctions,
)
from .auction_model import GUARD_MS
from .ledger_model import replay_chain
from .refusals import TRANSIENT_REFUSALS
from .verdict import MAX_HOST_DELAY_MS, Verdict

RECOVERY_MS = 2000
SAFE_LEAD_MS = 250
# A fault can take effect this long before its recorded start.
INJECTION_MARGIN_MS = 300


def check_quorum_required(evidence: Evidence) -> Verdict:
    """Without a connected quorum, nothing new is certified."""
    verdict = Verdict()
    for fault in evidence.faults or []:
        if fault.get_quorum(evidence.genesis):
            continue
        heights = {
            sighting.certified.header.height
            for sighting in evidence.first_sightings
            if sighting.certified.header.time_ms > fault.start_ms + evidence.tolerance_ms
            and sighting.received_ms < fault.end_ms
        }
        heights |= {
            inclusion.header.height
            for inclusion in evidence.inclusions
            if inclusion.received_ms < fault.end_ms
            and evidence.first_sent_ms.get(inclusion.proof.entry.id, 0) > fault.start_ms
        }
        verdict.add_case(
            not heights, f"blocks {sorted(heights)[:5]} committed without a quorum during {fault}"
        )
    return verdict


def find_quorum_time_ms(evidence: Evidence, fault: Fault) -> float:
    """Return when a quorum existed. A validator's start and replay count toward the recovery."""
    return fault.start_ms if fault.get_quorum(evidence.genesis) else fault.end_ms


def check_recovery(evidence: Evidence) -> Verdict:
    """A block dated after a fault's start commits within 2 s of there being a quorum."""
    verdict = Verdict()
    delays = []
    for fault in evidence.faults or []:
        commit_times_ms = (
            sighting.received_ms
            for sighting in evidence.first_sightings
            if sighting.certified.header.time_ms > fault.start_ms + evidence.tolerance_ms
        )
        delay_ms = min(commit_times_ms, default=math.inf) - find_quorum_time_ms(evidence, fault)
        delays.append((delay_ms, fault.name))
        verdict.add_case(
            delay_ms <= RECOVERY_MS,
            f"no commit for {delay_ms:.0f} ms after {fault}",
            is_severe=delay_ms > MAX_HOST_DELAY_MS,
        )
    if delays:
        verdict.note = "longest {:.0f} ms, for {}".format(*max(delays))
    return verdict


def list_commit_times_ms(evidence: Evidence) -> list[float]:
    """Return the times at which the recorder's highest certified height increased."""
    times_ms, max_height = [], 0
    end_ms = max((submission.sent_ms for submission in evidence.submissions), default=0)
    for sighting in evidence.first_sightings:
        if sighting.certified.header.height > max_height:
            max_height = sighting.certified.header.height
            times_ms.append(sighting.received_ms)
    return [*(time_ms for time_ms in times_ms if time_ms < end_ms), end_ms]


def check_commit_progress(evidence: Evidence) -> Verdict:
    """While a quorum exists, 2 s never pass without a commit, also after a recovery's first."""
    verdict = Verdict()
    if evidence.faults is None:
        return verdict
    outages = [
        (fault.start_ms - INJECTION_MARGIN_MS, find_quorum_time_ms(evidence, fault))
        for fault in evidence.faults
    ]
    max_gap_ms = 0.0
    for previous_ms, commit_ms in pairwise(list_commit_times_ms(evidence)):
        start_ms, gap_ms = previous_ms, 0.0
        for outage_start_ms, quorum_ms in sorted(outages):
            if outage_start_ms < commit_ms and quorum_ms > start_ms:
                start_ms, gap_ms = quorum_ms, max(gap_ms, outage_start_ms - start_ms)
        gap_ms = max(gap_ms, commit_ms - start_ms)
        max_gap_ms = max(max_gap_ms, gap_ms)
        verdict.add_case(
            gap_ms <= RECOVERY_MS,
            f"a quorum committed nothing for {gap_ms:.0f} ms after {previous_ms:.0f}",
            is_severe=gap_ms > MAX_HOST_DELAY_MS,
        )
    verdict.note = f"longest gap {max_gap_ms:.0f} ms"
    return verdict


def is_sent_in_time(evidence: Evidence, submission: Submission, times: Announcement) -> bool:
    """Return whether a valid bid was sent by the safe lead. A validator's state is no excuse."""
    return (
        submission.refusal in (None, *TRANSIENT_REFUSALS)
        and submission.sent_ms > times.open_ms + evidence.tolerance_ms
        and submission.sent_ms <= times.cutoff_ms - SAFE_LEAD_MS - evidence.clock_error_ms
    )


def list_healthy_validators(evidence: Evidence, start_ms: float, cutoff_ms: int) -> set[int]:
    """Return those that stayed in a quorum from `start_ms` until the cutoff's block committed.

    Cutoff votes are not synced, so a fault can void them until then. What was sent at `start_ms`
    must commit within 2 s, so a later fault is no excuse.
    """
    commit_times_ms = (
        sighting.received_ms
        for sighting in evidence.first_sightings
        if sighting.certified.header.time_ms >= cutoff_ms - GUARD_MS
    )
    end_ms = min(next(commit_times_ms, math.inf), start_ms + RECOVERY_MS)
    healthy = set(range(len(evidence.genesis.stakes)))
    for fault in evidence.faults or []:
        if fault.start_ms - INJECTION_MARGIN_MS < end_ms and start_ms < fault.end_ms + RECOVERY_MS:
            healthy &= fault.get_quorum(evidence.genesis)
    for validator, restart_ms, voting_ms in evidence.rejoins:
        if restart_ms < end_ms and start_ms < min(voting_ms, restart_ms + MAX_HOST_DELAY_MS):
            healthy.discard(validator)
    return healthy


def is_covered(evidence: Evidence, submission: Submission, times: Announcement) -> bool:
    """Return whether the faults left a quorum, and spared the recipient and more than `f` stake."""
    genesis = evidence.genesis
    healthy = list_healthy_validators(evidence, submission.sent_ms, times.cutoff_ms)
    return (
        submission.validator in healthy
        and genesis.sum_stake(healthy) > genesis.get_max_faulty_stake()
    )


def list_auction_times(evidence: Evidence) -> dict[bytes, Announcement]:
    """Return the times of each auction that is not cancelled, without its extensions."""
    auctions = {}
    for position in evidence.positions:
        transaction = evidence.transactions.get(position.entry.id)
        if transaction and position.entry.result == Result.APPLIED:
            match transaction.operation:
                case Announcement(open_ms, cutoff_ms) | Creation(
                    Terms(open_ms=open_ms, cutoff_ms=cutoff_ms)
                ):
                    auctions[transaction.id[8:]] = Announcement(open_ms, cutoff_ms)
                case Postponement(auction_id, cutoff_ms) if auction_id in auctions:
                    auctions[auction_id] = Announcement(auctions[auction_id].open_ms, cutoff_ms)
                case Cancellation(auction_id):
                    auctions.pop(auction_id, None)
    return auctions


def find_first_auction(auctions: dict[bytes, Announcement], bid: Transaction) -> bytes | None:
    """Return the auction with the earliest cutoff, if `auctions` has all that `bid` names."""
    ids = list_bid_auctions(bid.operation)
    is_known = ids and all(item in auctions for item in ids)
    return min(ids, key=lambda item: auctions[item].cutoff_ms) if is_known else None


def is_valid_until(evidence: Evidence, bid: Transaction, sent_ms: float, cutoff_ms: int) -> bool:
    """Only a bid of the random histories can expire, or lack authority, before its cutoff."""
    start_ms = sent_ms - evidence.tolerance_ms
    return bid.sender not in evidence.random_accounts or (
        get_expiry_ms(bid.id) >= cutoff_ms
        and replay_chain(evidence).has_lasting_authority(bid, start_ms, cutoff_ms)
    )


def check_timely_inclusion(evidence: Evidence) -> Verdict:
    """A valid bid that a healthy validator gets 250 ms before the cutoff counts."""
    verdict = Verdict()
    if evidence.faults is None:
        return verdict
    auctions = list_auction_times(evidence)
    cutoffs_ms, timely_ids = {}, set()
    for submission in evidence.submissions:
        match submission.content:
            case Transaction(transaction_id) as bid if auction_id := find_first_auction(
                auctions, bid
            ):
                times = auctions[auction_id]
                if not is_valid_until(evidence, bid, submission.sent_ms, times.cutoff_ms):
                    continue
                if is_sent_in_time(evidence, submission, times):
                    timely_ids.add(transaction_id)
                    if is_covered(evidence, submission, times):
                        cutoffs_ms[transaction_id] = times.cutoff_ms
    verdict.skipped_count = len(timely_ids) - len(cutoffs_ms)
    for transaction_id, cutoff_ms in cutoffs_ms.items():
        position = evidence.positions_by_id.get(transaction_id)
        verdict.add_case(
            position is not None and position.header.time_ms < cutoff_ms,
            f"bid {transaction_id.hex()} missed cutoff {cutoff_ms} with a lead of "
            f"{cutoff_ms - evidence.first_sent_ms[transaction_id]:.0f} ms",
        )
    return verdict
