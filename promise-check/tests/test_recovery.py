"""A recovery block, signed with the recording's validator keys."""

import struct
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

import pytest

from promise_check.checks.proofs import RECOVERY_VIEW, check_median_time, verify_configurations
from promise_check.checks.verdict import Verdict
from promise_check.evidence import Answer, Evidence
from promise_check.formats.blake3 import hash_blake3
from promise_check.formats.block_votes import RECOVERY_TAG, Recovery, read_block_votes
from promise_check.formats.borsh import Reader, encode_integer, encode_list
from promise_check.formats.certificates import CertifiedHeader, VoteSignature
from promise_check.formats.requests import BlockQuery
from promise_check.formats.responses import Block
from promise_check.formats.signatures import create_message, load_private_key


def list_violations(recording: Evidence, directory: Path, approvers: Sequence[int]) -> list[str]:
    parent = recording.blocks[-1].certified.header
    time_ms, height = parent.time_ms + 1, parent.height + 1
    reporters = encode_list([struct.pack("<H16x?", item, True) for item in recording.validators])
    encoding = RECOVERY_TAG + b"\4" + encode_integer(time_ms, 8) + reporters + bytes(5)
    header = replace(
        parent,
        hash=bytes(32),
        height=height,
        parent_hash=parent.hash,
        time_ms=time_ms,
        time_votes_hash=hash_blake3(encoding),
    )
    target = struct.pack("<BQ8sQ32s", 1, header.epoch, RECOVERY_VIEW, height, header.hash)
    message, signers = recording.genesis.chain_id + target + encode_integer(time_ms, 8), []
    for validator in approvers:
        key = load_private_key(directory / f"validator-{validator}" / "key.json")
        signers.append(VoteSignature(validator, time_ms, key.sign(create_message("vote", message))))
    certified = CertifiedHeader(header, (), target, tuple(signers))
    block = Block(certified, read_block_votes(Reader(encoding)), ())
    answer = Answer(0, time_ms, time_ms, BlockQuery(height), block)
    return check_median_time(replace(recording, answers=[answer])).violations


def test_a_recovery_needs_the_approvals_of_a_quorum(
    recording: Evidence, recording_directory: Path
) -> None:
    approvers = list(recording.validators)
    while recording.genesis.is_quorum(approvers):
        assert not list_violations(recording, recording_directory, approvers)
        approvers.pop()
    assert "quorum" in list_violations(recording, recording_directory, approvers)[0]


@pytest.mark.parametrize("has_recovery", [False, True])
@pytest.mark.parametrize("recovery_count", [0, 1, 2])
def test_a_configuration_counts_the_recoveries_below_it(
    recording: Evidence, has_recovery: bool, recovery_count: int
) -> None:
    block, hashes = recording.blocks[0], recording.genesis.configuration_hashes

    def create_answer(height: int, configuration_hash: bytes, is_recovery: bool) -> Answer:
        header = replace(
            block.certified.header, height=height, configuration_hash=configuration_hash
        )
        recovery = Recovery(header.time_ms, (), None, ()) if is_recovery else None
        votes = replace(block.time_votes, recovery=recovery)
        reply = replace(block, certified=replace(block.certified, header=header), time_votes=votes)
        return Answer(0, 0, 0, BlockQuery(height), reply)

    answers = [
        create_answer(1, hashes[0][0], has_recovery),
        create_answer(2, hashes[2][recovery_count], is_recovery=False),
    ]
    verdict = Verdict()
    verify_configurations(replace(recording, answers=answers), verdict)
    assert len(verdict.violations) == int(recovery_count != has_recovery)
