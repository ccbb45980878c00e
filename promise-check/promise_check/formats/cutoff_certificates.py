"""The certificate that decides a cutoff's close."""

import struct
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import groupby

from .blake3 import hash_blake3
from .borsh import Reader, encode_integer, encode_list, require_condition
from .genesis import Genesis
from .time_votes import BATCH_ID_BYTES, READING, TimeVoteSet, read_time_vote_set

LIST_DIGEST_BYTES = 34
BID_SLOT_PERIOD_MS = 10
# The bid slots of a cutoff, relative to its close.
BID_SLOT_OFFSETS_MS = range(-575, 25)
# By variant: the domain, the content's size, and the offset of the time that both contents share.
EQUIVOCATION_LAYOUTS = (("batch", BATCH_ID_BYTES, 2), ("close", READING.size + 32, 10))


@dataclass(frozen=True)
class Report:
    validator: int
    citations: bytes
    # Each cited voter, and the owners whose lists in its vote are not cited.
    voters: tuple[tuple[int, frozenset[int]], ...]
    signature: bytes


@dataclass(frozen=True)
class Equivocation:
    variant: int
    signed_contents: tuple[tuple[bytes, bytes], ...]


@dataclass(frozen=True)
class MissingStatement:
    validator: int
    held_indexes: tuple[int, ...]
    signature: bytes


@dataclass(frozen=True)
class BidStatement:
    encoding: bytes
    last_slot_ms: int | None
    is_overloaded: bool


@dataclass(frozen=True)
class CutoffCertificate:
    close_ms: int
    reports: tuple[Report, ...]
    votes: TimeVoteSet
    omitted_lists: tuple[tuple[bytes, ...], ...]
    bid_statements: tuple[BidStatement, ...]
    equivocations: tuple[Equivocation, ...]
    unfetched_batches: tuple[bytes, ...]
    missing_statements: tuple[MissingStatement, ...]
    # Of its block.
    rules_version: int


def get_validator_index(encoding: bytes) -> int:
    """A batch id, a list digest and a reading each start with a validator index."""
    return int.from_bytes(encoding[:2], "little")


def read_mask(reader: Reader) -> frozenset[int]:
    bits = reader.read_integer(16)
    return frozenset(index for index in range(128) if bits >> index & 1)


def read_report(reader: Reader) -> Report:
    validator, start = reader.read_integer(2), reader.offset
    voters = read_mask(reader)
    uncited = dict(reader.read_list(lambda item: (item.read_integer(2), read_mask(item))))
    cited = tuple((voter, uncited.get(voter, frozenset())) for voter in voters)
    return Report(validator, reader.data[start : reader.offset], cited, reader.read_array(64))


def read_equivocation(reader: Reader) -> Equivocation:
    variant = int(reader.read_bool())
    size_bytes = EQUIVOCATION_LAYOUTS[variant][1]
    pair = tuple((reader.read_array(size_bytes), reader.read_array(64)) for _ in range(2))
    return Equivocation(variant, pair)


def read_missing_statement(reader: Reader) -> MissingStatement:
    validator = reader.read_integer(2)
    held_indexes = reader.read_list(lambda item: item.read_integer(2))
    return MissingStatement(validator, held_indexes, reader.read_array(64))


def read_list_digests(reader: Reader) -> tuple[bytes, ...]:
    return reader.read_list(lambda item: item.read_array(LIST_DIGEST_BYTES))


def read_bid_statement(reader: Reader) -> BidStatement:
    start = reader.offset
    has_last_slot, is_overloaded = reader.read_shared_tag()
    last_slot_ms = reader.read_integer(8) if has_last_slot else None
    return BidStatement(reader.data[start : reader.offset], last_slot_ms, is_overloaded)


def read_cutoff_certificate(reader: Reader, rules_version: int) -> CutoffCertificate:
    return CutoffCertificate(
        reader.read_integer(8),
        reader.read_list(read_report),
        read_time_vote_set(reader),
        reader.read_list(read_list_digests),
        reader.read_list(read_bid_statement),
        reader.read_list(read_equivocation),
        reader.read_list(lambda item: item.read_array(BATCH_ID_BYTES)),
        reader.read_list(read_missing_statement),
        rules_version,
    )


def list_equivocators(certificate: CutoffCertificate) -> set[int]:
    return {get_validator_index(item.signed_contents[0][0]) for item in certificate.equivocations}


def map_omitted_owners(certificate: CutoffCertificate) -> dict[int, set[int]]:
    """Return, by voter, the owners whose lists are omitted without proof of an equivocation."""
    votes, equivocators = certificate.votes.votes, list_equivocators(certificate)
    require_condition(len(votes) == len(certificate.omitted_lists), "wrong omitted list count")
    return {
        vote.validator: set(map(get_validator_index, omitted)) - equivocators
        for vote, omitted in zip(votes, certificate.omitted_lists, strict=True)
    }


def list_missing_batches(genesis: Genesis, certificate: CutoffCertificate) -> set[bytes]:
    statements = certificate.missing_statements
    return {
        batch_id
        for index, batch_id in enumerate(certificate.unfetched_batches)
        if genesis.is_quorum(it.validator for it in statements if index not in it.held_indexes)
    }


def list_supported_batches(genesis: Genesis, certificate: CutoffCertificate) -> set[bytes]:
    votes = certificate.votes
    support: Counter[bytes] = Counter()
    for vote in votes.votes:
        support.update(dict.fromkeys(votes.list_batches(vote), genesis.stakes[vote.validator]))
    return {
        batch_id for batch_id, stake in support.items() if stake > genesis.get_max_faulty_stake()
    }


def list_unconfirmed_validators(genesis: Genesis, certificate: CutoffCertificate) -> frozenset[int]:
    """Return the validators for which the votes do not show that their timely bids count."""
    votes = certificate.votes
    included = list_supported_batches(genesis, certificate) - list_missing_batches(
        genesis, certificate
    )
    unconfirmed = {index for index, stake in enumerate(genesis.stakes) if stake}
    for vote, statement in zip(votes.votes, certificate.bid_statements, strict=True):
        last_slot_ms = statement.last_slot_ms
        needed = {
            slot_ms: batch_id
            for batch_id in votes.list_batches(vote)
            if get_validator_index(batch_id) == vote.validator
            and (slot_ms := int.from_bytes(batch_id[2:10], "little")) <= (last_slot_ms or 0)
            and slot_ms % BID_SLOT_PERIOD_MS == 0
            and slot_ms - certificate.close_ms in BID_SLOT_OFFSETS_MS
        }
        if max(needed, default=0) == last_slot_ms and included.issuperset(needed.values()):
            unconfirmed.discard(vote.validator)
    return frozenset(unconfirmed)


def list_overloaded_validators(certificate: CutoffCertificate) -> frozenset[int]:
    votes = zip(certificate.votes.votes, certificate.bid_statements, strict=True)
    return frozenset(vote.validator for vote, statement in votes if statement.is_overloaded)


def is_close_missed(
    genesis: Genesis, certificate: CutoffCertificate, omitted_voters: Iterable[int] = ()
) -> bool:
    voters = [vote.validator for vote in certificate.votes.votes]
    stake = genesis.sum_stake([*voters, *omitted_voters])
    if certificate.rules_version < 4:
        return stake <= genesis.get_max_faulty_stake()
    return stake < sum(genesis.stakes) - 2 * genesis.get_max_faulty_stake()


def compute_close_status(genesis: Genesis, certificate: CutoffCertificate) -> str:
    omitted, max_faulty_stake = map_omitted_owners(certificate), genesis.get_max_faulty_stake()
    if is_close_missed(genesis, certificate):
        return "missed"
    has_enough_lists = all(
        genesis.sum_stake(voter for voter in omitted if owner not in omitted[voter])
        > 2 * max_faulty_stake
        for owner in range(len(genesis.stakes))
    )
    missing = list_missing_batches(genesis, certificate)
    if certificate.rules_version >= 3:
        missing &= list_supported_batches(genesis, certificate)
    if not has_enough_lists or missing:
        return "degraded"
    return "partial" if list_unconfirmed_validators(genesis, certificate) else "complete"


def verify_coverage(genesis: Genesis, certificate: CutoffCertificate) -> None:
    """Verify that the certificate has every cited vote and list."""
    omitted = map_omitted_owners(certificate)
    cited = [citation for report in certificate.reports for citation in report.voters]
    if not certificate.reports:
        cited = [(index, frozenset()) for index, stake in enumerate(genesis.stakes) if stake]
    uncovered = {
        voter for voter, uncited in cited if voter not in omitted or omitted[voter] - uncited
    } - list_equivocators(certificate)
    is_missed = not omitted and is_close_missed(genesis, certificate, uncovered)
    require_condition(is_missed or not uncovered, f"cited cutoff votes are omitted: {uncovered}")


def verify_cutoff_certificate(
    genesis: Genesis, configuration_number: int, certificate: CutoffCertificate
) -> None:
    verify_coverage(genesis, certificate)
    close_ms = certificate.close_ms
    for signers in (certificate.reports, certificate.missing_statements):
        if signers:
            genesis.verify_quorum([item.validator for item in signers])
    for report in certificate.reports:
        content = struct.pack("<QQ", configuration_number, close_ms) + report.citations
        genesis.verify_signature(report.validator, "cite", content, report.signature)
    for statement in certificate.missing_statements:
        indexed = enumerate(certificate.unfetched_batches)
        ids = [item for index, item in indexed if index not in statement.held_indexes]
        content = encode_integer(close_ms, 8) + hash_blake3(encode_list(ids))
        genesis.verify_signature(statement.validator, "miss", content, statement.signature)
    for proof in certificate.equivocations:
        domain, _, offset = EQUIVOCATION_LAYOUTS[proof.variant]
        contents = {content for content, _ in proof.signed_contents}
        slots = {content[:2] + content[offset : offset + 8] for content in contents}
        require_condition((len(contents), len(slots)) == (2, 1), "statements do not conflict")
        for content, signature in proof.signed_contents:
            genesis.verify_signature(get_validator_index(content), domain, content, signature)
    for vote, omitted, bid_statement in zip(
        certificate.votes.votes,
        certificate.omitted_lists,
        certificate.bid_statements,
        strict=True,
    ):
        require_condition(
            vote.close_ms == close_ms <= vote.timestamp_ms < close_ms + 25,
            f"the vote of validator {vote.validator} is not a cutoff vote",
        )
        lists = groupby(certificate.votes.list_batches(vote), key=lambda item: item[:2])
        digests = [owner + hash_blake3(encode_list(list(ids))) for owner, ids in lists]
        encoded_lists = encode_list(sorted([*digests, *omitted], key=get_validator_index))
        lists_hash = hash_blake3(encoded_lists + bid_statement.encoding)
        content = vote.encode_reading() + lists_hash
        genesis.verify_signature(vote.validator, "close", content, vote.signature)
