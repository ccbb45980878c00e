"""Forged certificates, blocks and statements are detected."""

import json
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import pytest
from tampering import (
    add_answer,
    assert_detected,
    find_position,
    forge_statement,
    replace_block,
    replace_entry,
    replace_header,
)

from promise_check.checks.proofs import check_median_time, check_valid_proofs
from promise_check.evidence import Evidence, add_history
from promise_check.formats.blake3 import hash_blake3
from promise_check.formats.block_votes import BlockVotes
from promise_check.formats.borsh import FormatError
from promise_check.formats.certificates import CertifiedHeader, verify_certified_header
from promise_check.formats.requests import BlockQuery, TransactionQuery
from promise_check.formats.statements import ExpiredStatement
from promise_check.formats.time_votes import TimeVote, compute_median_ms

FORGERIES: dict[str, Callable[[CertifiedHeader], CertifiedHeader]] = {
    "not a quorum": lambda item: replace(item, signers=item.signers[:1]),
    "not ascending": lambda item: replace(item, signers=item.signers * 2),
    "not commit": lambda item: replace(item, phase_and_target=b"\0" + item.phase_and_target[1:]),
    "another parent": lambda item: replace(item, descendants=(item.header,)),
    "too many": lambda item: replace(item, descendants=(item.header,) * 64),
    "another epoch": lambda item: replace(item, header=replace(item.header, epoch=1 << 40)),
    "vote target": lambda item: replace(
        item, header=replace(item.header, hash=bytes(32)), descendants=()
    ),
    "invalid vote signature": lambda item: replace(
        item, signers=(replace(item.signers[0], timestamp_ms=1), *item.signers[1:])
    ),
}


@pytest.mark.parametrize("message", FORGERIES)
def test_forged_commit_proof(recording: Evidence, message: str) -> None:
    with pytest.raises(FormatError, match=message):
        verify_certified_header(
            recording.genesis, FORGERIES[message](recording.blocks[0].certified)
        )


def test_sighting_without_quorum(recording: Evidence) -> None:
    sighting = recording.sightings[0]
    forged = replace(sighting, certified=FORGERIES["not a quorum"](sighting.certified))
    assert_detected(check_valid_proofs, recording, replace(recording, sightings=[forged]), "quorum")


def test_proof_with_changed_result(recording: Evidence) -> None:
    inclusion = recording.inclusions[0]
    proof = replace(inclusion.proof, entry=replace(inclusion.proof.entry, result=99))
    tampered = replace(recording, inclusions=[replace(inclusion, proof=proof)])
    assert_detected(check_valid_proofs, recording, tampered, "Merkle path")


def test_block_with_changed_entry(recording: Evidence) -> None:
    position = find_position(recording)
    tampered = replace_entry(recording, position, replace(position.entry, result=99))
    assert_detected(check_valid_proofs, recording, tampered, "do not match its header")


def test_unsigned_statement(recording: Evidence) -> None:
    reply = forge_statement(ExpiredStatement(bytes(40)))
    tampered = add_answer(recording, TransactionQuery(bytes(40)), reply, 0)
    assert_detected(check_valid_proofs, recording, tampered, "invalid reply signature")


def test_reply_to_another_query(recording: Evidence) -> None:
    tampered = add_answer(recording, BlockQuery(1 << 40), recording.blocks[0], 0)
    assert_detected(check_valid_proofs, recording, tampered, "another query")


def test_undecodable_frame_and_incomplete_line(recording: Evidence, tmp_path: Path) -> None:
    fields = {"time_ms": 0, "connection": 1, "validator": 0, "frame": "ff"}
    lines = [json.dumps({**fields, "kind": kind}) for kind in ("connected", "received")]
    (tmp_path / "history").write_text("\n".join([*lines, '{"time_ms"']))
    evidence = Evidence(recording.genesis, [0])
    add_history(evidence, tmp_path / "history")
    assert check_valid_proofs(evidence).violations == ["validator 0 at 0: unknown response tag 255"]


def test_time_one_millisecond_off_the_median(recording: Evidence) -> None:
    block = recording.blocks[0]
    header = replace(block.certified.header, time_ms=block.certified.header.time_ms + 1)
    tampered = replace_header(recording, block, header)
    assert_detected(check_median_time, recording, tampered, "not the median")


def test_forged_time_votes(recording: Evidence) -> None:
    block = recording.blocks[0]
    votes = block.time_votes.quorum.votes

    def replace_votes(*new_votes: TimeVote) -> BlockVotes:
        return replace(block.time_votes, quorum=replace(block.time_votes.quorum, votes=new_votes))

    forgeries = {
        "not a quorum": replace_votes(votes[0]),
        "time_votes_hash": replace(block.time_votes, encoding=b""),
        "invalid time signature": replace_votes(replace(votes[0], timestamp_ms=1), *votes[1:]),
    }
    for message, vote_set in forgeries.items():
        tampered = replace_block(recording, block, replace(block, time_votes=vote_set))
        assert_detected(check_median_time, recording, tampered, message)


@pytest.mark.parametrize(
    ("stakes", "expected"), [((1, 1, 1), 20), ((3, 1, 1), 10), ((1, 1, 2), 30)]
)
def test_median_is_weighted(recording: Evidence, stakes: tuple[int, ...], expected: int) -> None:
    votes = tuple(TimeVote(index, 0, 0, 10 * (index + 1), b"", b"") for index in (2, 0, 1))
    assert compute_median_ms(replace(recording.genesis, stakes=stakes), votes) == expected


@pytest.mark.parametrize(
    ("size_bytes", "prefix"),
    [
        (0, "af1349b9f5f9a1a6"),
        (1024, "42214739f095a406"),
        (1025, "d00278ae47eb27b3"),
        (3073, "7124b49501012f81"),
    ],
)
def test_blake3_vectors(size_bytes: int, prefix: str) -> None:
    assert hash_blake3(bytes(index % 251 for index in range(size_bytes))).hex().startswith(prefix)
