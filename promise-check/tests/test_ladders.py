"""The promise about ladders fails on a tampered recording."""

from dataclasses import replace

from tampering import assert_detected, find_position, replace_content, replace_entry, replace_event

from promise_check.checks.ladders import check_ladders
from promise_check.checks.ledger_model import replay_chain
from promise_check.evidence import Evidence
from promise_check.formats.events import SkippedLadders
from promise_check.formats.ladders import LadderReplacement
from promise_check.formats.transactions import Result


def test_failure_of_ladders_that_apply(recording: Evidence) -> None:
    position = find_position(recording, LadderReplacement, Result.BID_IN_TIME)
    tampered = replace_entry(recording, position, replace(position.entry, result=Result.BID_LATE))
    assert_detected(check_ladders, recording, tampered, "expected bid_in_time")


def test_skip_of_a_ladder_that_applies(recording: Evidence) -> None:
    position = find_position(recording, LadderReplacement, Result.BID_IN_TIME)
    transaction = recording.transactions[position.entry.id]
    event = SkippedLadders(transaction.sender, transaction.id, ((bytes(32), Result.BID_LATE),))
    content = recording.contents[position.header.height]
    tampered = replace_content(recording, replace(content, events=(*content.events, event)))
    assert_detected(check_ladders, recording, tampered, "has an unexpected")


def test_lost_step(recording: Evidence) -> None:
    _, settlement = replay_chain(recording).sealed.ladder_settlements[-1]
    tampered = replace_event(recording, settlement, replace(settlement, bids=settlement.bids[1:]))
    assert_detected(check_ladders, recording, tampered, "a ladder has")
