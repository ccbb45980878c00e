"""History that is lost, denied or pruned too early is detected."""

from dataclasses import replace
from typing import Any

import pytest
from tampering import add_answer, assert_detected, forge_statement

from promise_check.checks import archives, chain
from promise_check.evidence import MIN_RETAINED_MS, Answer, Evidence
from promise_check.formats.requests import (
    ArchivesQuery,
    AuctionHistoryQuery,
    BlockQuery,
    ContentQuery,
    StatusQuery,
    TransactionQuery,
)
from promise_check.formats.responses import NOT_RETAINED, ArchiveEntry, Archives, Pending, Status
from promise_check.formats.statements import ExpiredStatement


def refuse_queries(recording: Evidence, node: int, query: object) -> Evidence:
    """Make `node` answer NotRetained to `query`, or to every query of that type."""
    answers = [
        replace(item, reply=NOT_RETAINED)
        if item.validator == node and query in (item.query, type(item.query))
        else item
        for item in recording.answers
    ]
    return replace(recording, answers=answers)


def test_recording_has_pruned_lookups(recording: Evidence) -> None:
    assert any(
        isinstance(item.query, TransactionQuery)
        and item.reply == NOT_RETAINED
        and item.validator >= 0
        for item in recording.answers
    )


def test_archive_without_a_transaction(recording: Evidence) -> None:
    lost_id = recording.inclusions[0].proof.entry.id
    tampered = refuse_queries(recording, -2, TransactionQuery(lost_id))
    assert_detected(archives.check_archive_complete, recording, tampered, lost_id.hex())


@pytest.mark.parametrize(
    ("query_type", "text"), [(ContentQuery, "the events"), (AuctionHistoryQuery, "the result")]
)
def test_archive_without_auctions(recording: Evidence, query_type: type, text: str) -> None:
    tampered = refuse_queries(recording, -1, query_type)
    assert_detected(archives.check_archive_complete, recording, tampered, text)


@pytest.mark.parametrize(("node", "block_index"), [(-1, 0), (0, -1)])
def test_block_that_must_be_retained(recording: Evidence, node: int, block_index: int) -> None:
    """An archive keeps even the oldest block, and a validator keeps the newest."""
    query = BlockQuery(recording.blocks[block_index].certified.header.height)
    tampered = refuse_queries(recording, node, query)
    assert_detected(chain.check_convergence, recording, tampered, f"validator {node} ")


def test_pruned_transaction_that_is_denied(recording: Evidence) -> None:
    inclusion = recording.inclusions[0]
    old_id, time_ms = inclusion.proof.entry.id, inclusion.header.time_ms + MIN_RETAINED_MS
    for reply in (Pending(), forge_statement(ExpiredStatement(old_id))):
        tampered = add_answer(recording, TransactionQuery(old_id), reply, time_ms)
        assert_detected(archives.check_old_lookups, recording, tampered, old_id.hex())


@pytest.mark.parametrize(
    ("age_ms", "lag", "text"),
    [(MIN_RETAINED_MS - 1000, 0, "at an age"), (MIN_RETAINED_MS, 1, "had confirmed")],
)
def test_early_pruning(recording: Evidence, age_ms: int, lag: int, text: str) -> None:
    header = recording.blocks[-1].certified.header
    time_ms, status = header.time_ms + age_ms, Status(True, 0, 1, 0, True, True)
    entries = (ArchiveEntry("a", header.height), ArchiveEntry("b", header.height - lag))
    answers = [item for item in recording.answers if isinstance(item.query, BlockQuery)] + [
        Answer(0, time_ms, time_ms, StatusQuery(), status),
        Answer(
            0, time_ms, time_ms, StatusQuery(), replace(status, history_start=header.height + 1)
        ),
        Answer(0, time_ms, time_ms, ArchivesQuery(), Archives(entries)),
    ]
    assert_detected(
        archives.check_safe_pruning, recording, replace(recording, answers=answers), text
    )


@pytest.mark.parametrize(
    ("changes", "text"),
    [
        ({"expiry_ms": 0}, "pruned block"),
        ({"store_id": b"shared"}, "pruned block"),
        ({"confirmed_height": 0}, "pruned block"),
        ({"expiry_ms": 2**63}, "expires at"),
    ],
)
def test_pruning_without_current_confirmations(
    recording: Evidence, changes: dict[str, Any], text: str
) -> None:
    answers = []
    for answer in recording.answers:
        if isinstance(answer.reply, Archives):
            entries = tuple(replace(entry, **changes) for entry in answer.reply.entries)
            answer = replace(answer, reply=Archives(entries))
        answers.append(answer)
    time_ms = recording.confirmations[-1][0]
    for history_start in (1, 2):
        status = Status(True, 0, 1, 0, True, True, history_start)
        answers.append(Answer(0, time_ms, time_ms, StatusQuery(), status))
    tampered = replace(recording, answers=answers)
    assert_detected(archives.check_checked_pruning, recording, tampered, text)
    assert archives.check_checked_pruning(tampered).has_severe_violation
