"""Promises about archived and pruned history."""

from collections import defaultdict

from ..evidence import MIN_RETAINED_MS, REQUIRED_ARCHIVE_COUNT, Evidence
from ..formats.auctions import Phase
from ..formats.events import EVENTS_PREFIX, AuctionChange
from ..formats.requests import AuctionHistoryQuery, ContentQuery, TransactionQuery
from ..formats.responses import NOT_RETAINED, Archives, Committed, Contents, Failed, Status
from .ledger_model import replay_chain
from .staleness import MAX_STALENESS_MS
from .verdict import Verdict

# 60 s, and the error of the cluster time that an archive node measures.
MAX_CONFIRMATION_LIFETIME_MS = 60_500


def check_archive_complete(evidence: Evidence) -> Verdict:
    """In the end, every archive serves every transaction, event and auction result."""
    verdict = Verdict()
    served: dict[int, set[bytes | int]] = defaultdict(set)
    for answer in evidence.answers:
        match answer.query, answer.reply:
            case TransactionQuery(transaction_id), Committed():
                served[answer.validator].add(transaction_id)
            case ContentQuery(height), Contents():
                served[answer.validator].add(height)
            case AuctionHistoryQuery(auction_id), Contents((last, *_)):
                served[answer.validator].update(
                    event.auction.id
                    for event in last.events
                    if isinstance(event, AuctionChange)
                    and event.auction.phase >= Phase.SETTLED
                    and event.auction.id == auction_id
                )
    headers = (block.certified.header for block in evidence.blocks)
    required: dict[bytes | int, str] = {
        item.height: f"the events of block {item.height}"
        for item in headers
        if item.state_changes_hash.startswith(EVENTS_PREFIX)
    }
    for transaction_id in evidence.transactions.keys() & evidence.positions_by_id.keys():
        required[transaction_id] = f"transaction {transaction_id.hex()}"
    for auction in replay_chain(evidence).sealed.auctions.values():
        if auction.book.is_finished:
            required[auction.id] = f"the result of auction {auction.id.hex()}"
    for archive in evidence.archives:
        for subject, name in required.items():
            verdict.add_case(subject in served[archive], f"archive {~archive} did not serve {name}")
    return verdict


def check_old_lookups(evidence: Evidence) -> Verdict:
    """A lookup of a transaction that is old enough to prune is never pending or expired."""
    verdict, pruned_count = Verdict(), 0
    for answer in evidence.answers:
        if isinstance(answer.query, TransactionQuery):
            position = evidence.positions_by_id.get(answer.query.id)
            if position and answer.sent_ms - position.header.time_ms >= MIN_RETAINED_MS:
                pruned_count += answer.validator >= 0 and answer.reply == NOT_RETAINED
                verdict.add_case(
                    isinstance(answer.reply, Committed | Failed),
                    f"node {answer.validator} answered {answer.reply} at {answer.received_ms} for "
                    f"{answer.query.id.hex()}, which is in block {position.header.height}",
                )
    verdict.note = f"{pruned_count} sent to an archive"
    return verdict


def list_prunings(evidence: Evidence) -> dict[int, int]:
    """Return the last pruned height, by the index of each answer that shows a rise of it.

    A gap also raises history_start, so only a rise while a process stays current counts.
    """
    prunings = {}
    previous: dict[int, tuple[float, int]] = {}
    for index, answer in enumerate(evidence.answers):
        if isinstance(answer.reply, Status) and answer.reply.is_current:
            previous_ms, previous_start = previous.get(answer.connection, (0, 0))
            history_start = answer.reply.history_start
            previous[answer.connection] = answer.sent_ms, history_start
            is_continuous = answer.received_ms - previous_ms < MAX_STALENESS_MS
            if history_start > previous_start and is_continuous:
                prunings[index] = history_start - 1
    return prunings


def check_safe_pruning(evidence: Evidence) -> Verdict:
    """A validator prunes only blocks that are 150 s old, and that two archives have confirmed."""
    verdict, prunings = Verdict(), list_prunings(evidence)
    times_ms = {
        block.certified.header.height: block.certified.header.time_ms for block in evidence.blocks
    }
    unchecked: dict[int, list[int]] = defaultdict(list)
    confirmed: dict[int, int] = defaultdict(int)
    for answer_index, answer in enumerate(evidence.answers):
        validator = answer.validator
        match answer.reply:
            case Status() if answer_index in prunings:
                height = prunings[answer_index]
                age_ms = answer.received_ms - times_ms.get(height, 0)
                verdict.add_case(
                    age_ms + evidence.tolerance_ms >= MIN_RETAINED_MS,
                    f"validator {validator} pruned block {height} at an age of {age_ms:.0f} ms",
                )
                unchecked[validator].append(height)
            case Archives(entries):
                # A lost store lowers its confirmation, but what was pruned before stays pruned.
                for index, entry in enumerate(entries):
                    confirmed[index] = max(confirmed[index], entry.confirmed_height)
                for height in unchecked.pop(validator, []):
                    verdict.add_case(
                        sum(item >= height for item in confirmed.values())
                        >= REQUIRED_ARCHIVE_COUNT,
                        f"validator {validator} pruned block {height}; "
                        f"the archives had confirmed {list(confirmed.values())}",
                    )
    return verdict


def check_checked_pruning(evidence: Evidence) -> Verdict:
    """Confirmations last at most 60 s, and pruning needs unexpired ones of two distinct stores."""
    verdict = Verdict()
    for time_ms, reply in evidence.confirmations:
        expiry_ms = max((entry.expiry_ms for entry in reply.entries), default=0)
        if expiry_ms > time_ms + MAX_CONFIRMATION_LIFETIME_MS + evidence.tolerance_ms:
            verdict.add_case(
                False, f"a confirmation seen at {time_ms} expires at {expiry_ms}", is_severe=True
            )
    for answer_index, height in list_prunings(evidence).items():
        answer = evidence.answers[answer_index]
        # A current validator may act on a ledger state of that age.
        start_ms, end_ms = answer.sent_ms - MAX_STALENESS_MS, answer.received_ms + MAX_STALENESS_MS
        store_counts = [
            count_confirmed_stores(reply, height, start_ms)
            for time_ms, reply in evidence.confirmations
            if start_ms <= time_ms <= end_ms
        ]
        if store_counts:
            # A starved recorder can miss a state, so a severe violation needs every earlier list of
            # confirmations, and the next one.
            count = sum(time_ms <= end_ms for time_ms, _ in evidence.confirmations) + 1
            replies = (reply for _, reply in evidence.confirmations[:count])
            all_seen = Archives(tuple(entry for reply in replies for entry in reply.entries))
            seen_store_count = count_confirmed_stores(all_seen, height, start_ms)
            verdict.add_case(
                max(store_counts) >= REQUIRED_ARCHIVE_COUNT,
                f"validator {answer.validator} pruned block {height} at {answer.received_ms}, "
                f"with unexpired confirmations of {max(store_counts)} stores",
                is_severe=seen_store_count < REQUIRED_ARCHIVE_COUNT,
            )
    return verdict


def count_confirmed_stores(archives: Archives, height: int, time_ms: float) -> int:
    entries = (entry for entry in archives.entries if entry.expiry_ms > time_ms)
    return len({entry.store_id for entry in entries if entry.confirmed_height >= height})
