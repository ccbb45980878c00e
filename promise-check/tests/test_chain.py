"""Lost, moved, doubled and wrongly dated transactions and blocks are detected."""

from dataclasses import replace

from tampering import (
    add_answer,
    assert_detected,
    find_block,
    find_position,
    forge_statement,
    replace_entry,
    replace_header,
)

from promise_check.checks import chain, timestamps
from promise_check.evidence import Answer, Evidence
from promise_check.formats.requests import BlockQuery, StatusQuery, TransactionQuery
from promise_check.formats.responses import Status
from promise_check.formats.statements import ExpiredStatement
from promise_check.formats.transactions import get_expiry_ms
from promise_check.report import report_promises


def test_lost_or_moved_transaction(recording: Evidence) -> None:
    position = recording.positions_by_id[recording.inclusions[0].proof.entry.id]
    other = replace(position.entry, id=bytes(40))
    for entries in ((), (other, position.entry), (replace(position.entry, result=99),)):
        tampered = replace_entry(recording, position, *entries)
        assert_detected(chain.check_durability, recording, tampered, position.entry.id.hex())


def test_fork(recording: Evidence) -> None:
    sighting = recording.sightings[0]
    header = replace(sighting.certified.header, hash=bytes(32))
    fork = replace(sighting, certified=replace(sighting.certified, header=header))
    tampered = replace(recording, sightings=[*recording.sightings, fork])
    assert_detected(chain.check_agreement, recording, tampered, "different headers")


def test_wrong_parent(recording: Evidence) -> None:
    block = recording.blocks[1]
    tampered = replace_header(recording, block, replace(block.certified.header, parent_hash=b""))
    assert_detected(chain.check_agreement, recording, tampered, "not the child")


def test_validator_without_a_block(recording: Evidence) -> None:
    missing = (1, BlockQuery(recording.blocks[1].certified.header.height))
    answers = [item for item in recording.answers if (item.validator, item.query) != missing]
    tampered = replace(recording, answers=answers)
    assert_detected(chain.check_convergence, recording, tampered, "validator 1")


def test_doubled_transaction(recording: Evidence) -> None:
    position = find_position(recording)
    tampered = replace_entry(recording, position, position.entry, position.entry)
    assert_detected(chain.check_at_most_once, recording, tampered, position.entry.id.hex())


def test_position_outside_expiry_window(recording: Evidence) -> None:
    position = find_position(recording)
    for remaining_ms in (0, 120_001):
        header = replace(position.header, time_ms=get_expiry_ms(position.entry.id) - remaining_ms)
        tampered = replace_header(recording, find_block(recording, position), header)
        assert_detected(chain.check_expiry_window, recording, tampered, f" {remaining_ms} ms")


def test_false_expired_statement(recording: Evidence) -> None:
    committed_id = find_position(recording).entry.id
    expiry_ms = get_expiry_ms(committed_id)
    for transaction_id, time_ms, text in (
        (committed_id, expiry_ms, "has a position"),
        (committed_id[:8] + bytes(32), expiry_ms - 51, "had not expired"),
    ):
        reply = forge_statement(ExpiredStatement(transaction_id))
        tampered = add_answer(recording, TransactionQuery(transaction_id), reply, time_ms)
        assert_detected(chain.check_expired_is_final, recording, tampered, text)


def test_transaction_without_outcome(recording: Evidence) -> None:
    lost_id = recording.inclusions[0].proof.entry.id
    inclusions = [item for item in recording.inclusions if item.proof.entry.id != lost_id]
    reply = forge_statement(ExpiredStatement(lost_id))
    tampered = add_answer(
        replace(recording, inclusions=inclusions), TransactionQuery(lost_id), reply, 0
    )
    assert_detected(chain.check_final_outcome, recording, tampered, lost_id.hex())


def test_repeated_block_time(recording: Evidence) -> None:
    parent, child = recording.blocks[:2]
    header = replace(child.certified.header, time_ms=parent.certified.header.time_ms)
    tampered = replace_header(recording, child, header)
    assert_detected(timestamps.check_monotonic_time, recording, tampered, f"block {header.height}")


def test_block_dated_after_its_arrival(recording: Evidence) -> None:
    sighting = recording.sightings[0]
    early = replace(sighting, received_ms=sighting.certified.header.time_ms - 51)
    tampered = replace(recording, sightings=[early])
    assert_detected(timestamps.check_time_accuracy, recording, tampered, "51 ms off")


def test_clock_behind(recording: Evidence) -> None:
    tampered = add_answer(recording, StatusQuery(), Status(True, 0, 1, 1000, True, True), 1051)
    assert_detected(timestamps.check_time_accuracy, recording, tampered, "clock at 1051")


def test_backdated_transaction(recording: Evidence) -> None:
    position = find_position(recording)
    header = replace(position.header, time_ms=int(recording.first_sent_ms[position.entry.id]) - 51)
    tampered = replace_header(recording, find_block(recording, position), header)
    assert_detected(timestamps.check_no_backdating, recording, tampered, position.entry.id.hex())


def test_backdating_is_judged_by_the_measured_clocks(recording: Evidence) -> None:
    position = find_position(recording)
    sent_ms = int(recording.first_sent_ms[position.entry.id])
    header = replace(position.header, time_ms=sent_ms - 20)
    tampered = replace_header(recording, find_block(recording, position), header)
    for offset_ms, is_detected in ((-10, True), (-18, False)):
        answers = [item for item in tampered.answers if not isinstance(item.reply, Status)]
        for time_ms in (sent_ms - 500, sent_ms, sent_ms + 500):
            status = replace(Status(True, 0, 1, 0, True, True), cluster_time_ms=time_ms + offset_ms)
            answers += [
                Answer(index, time_ms, time_ms, StatusQuery(), status)
                for index in recording.validators
            ]
        violations = timestamps.check_no_backdating(replace(tampered, answers=answers)).violations
        assert any(position.entry.id.hex() in item for item in violations) == is_detected


def test_empty_recording_fails(recording: Evidence) -> None:
    assert not report_promises(Evidence(recording.genesis, []), is_timing_enforced=False)
