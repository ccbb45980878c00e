"""Commits without a quorum, slow recovery, dropped bids and stale answers are detected."""

from dataclasses import replace

from tampering import add_answer, assert_detected, find_position

from promise_check.checks import availability, staleness
from promise_check.evidence import Answer, Evidence, Sighting, Submission
from promise_check.faults import Fault
from promise_check.formats.requests import BlockQuery, StatusQuery, TransactionQuery
from promise_check.formats.responses import Pending, Status
from promise_check.formats.transactions import Bid, Refusal, Registration, Result
from promise_check.report import print_verdict


def get_end_ms(recording: Evidence) -> float:
    return recording.sightings[-1].received_ms


def test_commits_during_partition(recording: Evidence) -> None:
    fault = Fault("split", 0, get_end_ms(recording), [[0, 1], recording.validators[2:-1]])
    tampered = replace(recording, faults=[fault])
    assert_detected(availability.check_quorum_required, recording, tampered, "split")


def test_slow_recovery(recording: Evidence) -> None:
    first_ms = recording.sightings[0].received_ms
    groups = [[validator] for validator in recording.validators]
    for delay_ms, expected_count in ((1999, 0), (2001, 1)):
        tampered = replace(recording, faults=[Fault("split", 0, first_ms - delay_ms, groups)])
        assert len(availability.check_recovery(tampered).violations) == expected_count


def test_slow_resumption_or_restart_excuses_no_recovery(recording: Evidence) -> None:
    first_ms = recording.sightings[0].received_ms
    for paused, delay_ms in ((recording.validators, 2001), ([], 2001)):
        fault = Fault("stop", 0, first_ms - delay_ms, [], paused=paused)
        assert len(availability.check_recovery(replace(recording, faults=[fault])).violations) == 1


def test_only_a_short_miss_is_a_warning(recording: Evidence) -> None:
    first_ms = recording.sightings[0].received_ms
    for delay_ms, is_passed in ((14_999, True), (15_001, False)):
        tampered = replace(recording, faults=[Fault("crash", 0, first_ms - delay_ms, [])])
        verdict = availability.check_recovery(tampered)
        assert print_verdict("recovery", verdict, is_enforced=False, is_required=False) == is_passed


def test_fault_excuses_only_the_bids_that_it_can_affect(recording: Evidence) -> None:
    tampered = replace(recording, sightings=[], faults=[Fault("crash", 10_000, 11_000, [])])
    for sent_ms, is_judged in ((7700, True), (7701, False), (12_999, False), (13_000, True)):
        assert bool(availability.list_healthy_validators(tampered, sent_ms, 14_000)) == is_judged


def test_rejoin_excuses_a_validator_for_at_most_15_s(recording: Evidence) -> None:
    fault = Fault("delete", 0, 1000, [recording.validators[1:]], lost_disks=[0])
    status = replace(Status(True, 0, 1, 0, True, True), is_voting=True)
    answers = [Answer(0, 60_000, 60_000, StatusQuery(), status)]
    tampered = replace(recording, sightings=[], answers=answers, faults=[fault])
    assert 0 not in availability.list_healthy_validators(tampered, 15_999, 17_000)
    assert 0 in availability.list_healthy_validators(tampered, 16_000, 17_000)


def test_no_recovery(recording: Evidence) -> None:
    end_ms = get_end_ms(recording) + 1000
    tampered = replace(recording, faults=[Fault("crash", end_ms, end_ms, [])])
    assert_detected(availability.check_recovery, recording, tampered, "inf ms")


def test_only_the_time_without_a_quorum_excuses_a_commit_gap(recording: Evidence) -> None:
    first, second = recording.blocks[:2]
    sightings = [Sighting(0, 10_000, first.certified), Sighting(0, 20_000, second.certified)]
    submissions = [replace(recording.submissions[0], sent_ms=20_001)]
    tampered = replace(recording, sightings=sightings, submissions=submissions)
    groups = [[validator] for validator in recording.validators]
    for faults, expected_count in (
        ([], 1),
        ([Fault("split", 10_100, 18_000, groups)], 0),
        ([Fault("split", 10_100, 17_999, groups)], 1),
        ([Fault("split", 12_301, 19_000, groups)], 1),
        ([Fault("crash", 10_100, 19_000, [recording.validators[1:]])], 1),
    ):
        verdict = availability.check_commit_progress(replace(tampered, faults=faults))
        assert len(verdict.violations) == expected_count


def test_stall_until_the_end_of_the_recording(recording: Evidence) -> None:
    tampered = replace(recording, faults=[], sightings=recording.sightings[:1])
    assert len(availability.check_commit_progress(tampered).violations) == 1


def test_late_bid_that_was_sent_by_the_safe_lead(recording: Evidence) -> None:
    auctions = availability.list_auction_times(recording)
    transaction, times = next(
        (bid, auctions[bid.operation.auction_id])
        for position in recording.positions
        if position.entry.result == Result.BID_LATE
        and (bid := recording.transactions.get(position.entry.id))
        and isinstance(bid.operation, Bid)
        and bid.operation.auction_id in auctions
    )
    for refusal in (None, Refusal.OVERLOADED, Refusal.UNAVAILABLE):
        submission = Submission(0, times.cutoff_ms - 250, transaction, refusal=refusal)
        tampered = replace(recording, faults=[], submissions=[submission, *recording.submissions])
        assert_detected(
            availability.check_timely_inclusion, recording, tampered, transaction.id.hex()
        )


def test_promise_whose_cases_were_all_skipped_fails(recording: Evidence) -> None:
    tampered = replace(recording, faults=[Fault("crash", 0, get_end_ms(recording), [])])
    verdict = availability.check_timely_inclusion(tampered)
    assert not print_verdict("timely_inclusion", verdict, is_enforced=False, is_required=False)


def test_stale_answers(recording: Evidence) -> None:
    registration_id = find_position(recording, Registration).entry.id
    for query, reply in (
        (BlockQuery(None), recording.blocks[0]),
        (StatusQuery(), Status(True, 0, 1, 0, True, True)),
        (TransactionQuery(registration_id), Pending()),
    ):
        tampered = add_answer(recording, query, reply, get_end_ms(recording))
        assert_detected(staleness.check_stale_answers, recording, tampered, "is_cut_off=False")


def test_answers_while_cut_off(recording: Evidence) -> None:
    fault = Fault("isolate", 0, get_end_ms(recording), [[0], recording.validators[1:]])
    tampered = replace(recording, faults=[fault])
    assert_detected(staleness.check_stale_answers, recording, tampered, "is_cut_off=True")


def test_answer_from_restored_disk(recording: Evidence) -> None:
    end_ms = get_end_ms(recording)
    restored = replace(recording, faults=[Fault("restore", end_ms, end_ms, [], lost_disks=[0])])
    tampered = add_answer(restored, BlockQuery(None), recording.blocks[0], end_ms + 1)
    assert_detected(staleness.check_catch_up_first, restored, tampered, "validator 0")
