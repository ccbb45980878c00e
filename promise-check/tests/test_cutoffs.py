"""A wrong close status, and an accepted bid that a complete close omits, are detected."""

from dataclasses import replace

from tampering import assert_detected, find_event, replace_block, replace_event

from promise_check.checks import availability, cutoffs
from promise_check.checks.auction_model import GUARD_MS, Book, add_dropped_bid_owners
from promise_check.checks.ledger_model import LedgerModel, replay_chain
from promise_check.evidence import Evidence, Sighting, Submission
from promise_check.faults import Fault
from promise_check.formats.auctions import CloseStatus
from promise_check.formats.events import AuctionChange
from promise_check.formats.transactions import Bid, Refusal, Result, Transaction


def find_complete_auction(recording: Evidence) -> AuctionChange:
    """`complete_close` judges only original cutoffs, so an extended auction does not qualify.

    Neither does one that a recovery has voided between its close and its cutoff.
    """
    times = availability.list_auction_times(recording)
    return find_event(
        recording,
        AuctionChange,
        lambda item: (
            item.auction.summary.close_status == CloseStatus.COMPLETE
            and item.auction.summary.closing_height is not None
            and item.auction.id in times
            and item.auction.terms.cutoff_ms == times[item.auction.id].cutoff_ms
        ),
    )


def remove_certificate(recording: Evidence, cutoff_ms: int) -> Evidence:
    block = next(
        block
        for block in recording.blocks
        for certificate in block.time_votes.cutoff_certificates
        if certificate.close_ms + GUARD_MS == cutoff_ms
    )
    time_votes = replace(block.time_votes, cutoff_certificates=())
    return replace_block(recording, block, replace(block, time_votes=time_votes))


def accept_late_bid(
    recording: Evidence, lead_ms: float, status: CloseStatus = CloseStatus.COMPLETE
) -> tuple[Evidence, int]:
    """Make the acceptance of one late bid the only one. Also return the bid's cutoff.

    The close has `status`. The accepting validator is its first unconfirmed one, or else 0.
    """
    auctions = availability.list_auction_times(recording)
    statuses = cutoffs.map_close_statuses(recording)
    submissions = [replace(item, accepted_ms=None) for item in recording.submissions]
    for position in recording.positions:
        match recording.transactions.get(position.entry.id), position.entry.result:
            case Transaction(_, _, Bid(auction_id)) as bid, Result.BID_LATE if (
                auction_id in auctions and bid.sender not in recording.random_accounts
            ):
                cutoff_ms = auctions[auction_id].cutoff_ms
                if statuses.get(cutoff_ms) == status:
                    confirmed = cutoffs.map_confirmed_validators(recording)[cutoff_ms]
                    validator = min(set(recording.validators) - confirmed, default=0)
                    accepted_ms = cutoff_ms - lead_ms
                    submissions.append(Submission(validator, 0, bid, accepted_ms=accepted_ms))
                    return replace(recording, faults=[], submissions=submissions), cutoff_ms
    raise AssertionError("the recording has no late bid for a complete close")


def test_wrong_close_status(recording: Evidence) -> None:
    event = find_complete_auction(recording)
    summary = replace(event.auction.summary, close_status=CloseStatus.DEGRADED)
    forged = AuctionChange(replace(event.auction, summary=summary))
    tampered = replace_event(recording, event, forged)
    assert_detected(cutoffs.check_close_status, recording, tampered, event.auction.id.hex())


def test_validator_unconfirmed_at_an_earlier_cutoff(recording: Evidence) -> None:
    event, unconfirmed = find_complete_auction(recording), frozenset({1})
    book = Book(0, event.auction.terms.cutoff_ms, bytes(32), unconfirmed_validators=unconfirmed)
    for block in recording.blocks:
        book.observe_close(recording.genesis, block)
    assert book.close_status == CloseStatus.PARTIAL

    summary = replace(event.auction.summary, unconfirmed_validators=unconfirmed)
    forged = AuctionChange(replace(event.auction, summary=summary))
    tampered = replace_event(recording, event, forged)
    assert_detected(cutoffs.check_close_status, recording, tampered, event.auction.id.hex())


def test_close_without_a_certificate(recording: Evidence) -> None:
    auction, original = find_complete_auction(recording).auction, replace(recording, faults=[])
    tampered = remove_certificate(original, auction.terms.cutoff_ms)
    assert_detected(cutoffs.check_close_status, original, tampered, auction.id.hex())
    assert_detected(cutoffs.check_complete_close, original, tampered, str(auction.terms.cutoff_ms))


def test_late_bid_that_was_accepted_by_the_safe_lead(recording: Evidence) -> None:
    assert not cutoffs.check_accepted_bids(accept_late_bid(recording, 249.0)[0]).violations
    tampered, cutoff_ms = accept_late_bid(recording, 250.0)
    assert len(cutoffs.check_accepted_bids(tampered).violations) == 1
    assert not cutoffs.check_accepted_bids(remove_certificate(tampered, cutoff_ms)).violations


def test_lost_bid_of_a_random_account_is_judged_if_it_had_authority(recording: Evidence) -> None:
    tampered, cutoff_ms = accept_late_bid(recording, 250.0)
    *others, submission = tampered.submissions
    bid = submission.content
    assert isinstance(bid, Transaction)
    keys = [(bid.sender, recording.account_keys[0][1])]
    for signer, expected_count in ((bid.sender, 1), (bytes(32), 0)):
        lost = replace(bid, id=cutoff_ms.to_bytes(8) + bytes(32), signers=frozenset([signer]))
        submissions = [*others, replace(submission, content=lost)]
        evidence = replace(tampered, submissions=submissions, account_keys=keys)
        assert len(cutoffs.check_accepted_bids(evidence).violations) == expected_count


def count_violations_after_crash(tampered: Evidence, cutoff_ms: int, validator: int) -> int:
    group = [item for item in tampered.validators if item != validator]
    faults = [Fault("crash", cutoff_ms - 100, cutoff_ms, [group])]
    return len(cutoffs.check_accepted_bids(replace(tampered, faults=faults)).violations)


def test_no_fault_excuses_a_late_bid_in_a_complete_close(recording: Evidence) -> None:
    tampered, cutoff_ms = accept_late_bid(recording, 250.0)
    assert count_violations_after_crash(tampered, cutoff_ms, 0) == 1


def test_only_a_fault_of_the_accepting_validator_excuses_a_late_bid(recording: Evidence) -> None:
    tampered, cutoff_ms = accept_late_bid(recording, 250.0, CloseStatus.PARTIAL)
    for validator in recording.validators:
        expected_count = int(validator != tampered.submissions[-1].validator)
        assert count_violations_after_crash(tampered, cutoff_ms, validator) == expected_count


def test_late_bid_is_a_wrong_answer_only_if_its_validator_is_confirmed(recording: Evidence) -> None:
    for status in (CloseStatus.COMPLETE, CloseStatus.PARTIAL):
        verdict = cutoffs.check_accepted_bids(accept_late_bid(recording, 250.0, status)[0])
        assert len(verdict.violations) == 1
        assert verdict.has_severe_violation == (status == CloseStatus.COMPLETE)


def test_only_the_owner_of_a_droppable_bid_is_unconfirmed_besides_the_certificate(
    recording: Evidence,
) -> None:
    summary = find_complete_auction(recording).auction.summary
    actual = replace(
        summary, unconfirmed_validators=frozenset({1}), close_status=CloseStatus.PARTIAL
    )
    assert add_dropped_bid_owners(summary, actual, {1, 2}) == actual
    assert add_dropped_bid_owners(summary, actual, {2}) == summary


def test_bid_is_droppable_only_after_it_loses_its_authority(recording: Evidence) -> None:
    model, sender = LedgerModel(recording), b"bidder"
    bid = Transaction(b"unpositioned", sender, Bid(b"auction", 0, 0, b""), frozenset([sender]))
    position = recording.positions[-1]
    header = position.header
    assert not model.may_drop_bid(bid, header)
    model.accounts.get_profile(sender).is_frozen = True
    model.accounts.record_profile(sender, header.time_ms)
    assert model.may_drop_bid(bid, header)
    assert not model.may_drop_bid(bid, replace(header, time_ms=header.time_ms - 1))
    assert not model.may_drop_bid(replace(bid, signers=frozenset([b"never added"])), header)
    assert not model.may_drop_bid(replace(bid, id=position.entry.id), header)


def test_only_a_validator_that_can_have_admitted_a_bid_before_a_block_can_drop_it_there(
    recording: Evidence,
) -> None:
    auction = next(iter(replay_chain(recording).sealed.auctions.values()))
    certified, sender = recording.blocks[-1].certified, b"bidder"
    time_ms = certified.header.time_ms
    bid_id = (time_ms + 2500).to_bytes(8) + bytes(32)
    bid = Transaction(bid_id, sender, Bid(auction.id, 0, 0, b""), frozenset([sender]))
    submissions = [
        Submission(0, time_ms + 9, bid),
        Submission(1, time_ms + 11, bid),
        Submission(2, time_ms + 9, bid, Refusal.UNAVAILABLE),
        Submission(3, time_ms + 9, bid, Refusal.OVERLOADED, accepted_ms=time_ms + 10),
    ]
    evidence = replace(
        recording,
        submissions=submissions,
        sightings=[Sighting(0, time_ms + 10, certified)],
        account_keys=[(sender, recording.account_keys[0][1])],
    )
    model = LedgerModel(evidence)
    model.sealed.open_auctions.append(auction)
    model.accounts.get_profile(sender).is_frozen = True
    model.accounts.record_profile(sender, time_ms)
    model.record_possible_drops(certified.header)
    assert model.sealed.first_drop_heights[auction.id].keys() == {0, 3}
