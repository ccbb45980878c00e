"""Signatures, hashes and Merkle proofs in everything that validators returned."""

import contextlib
from collections.abc import Iterator

from ..evidence import Answer, Evidence
from ..formats.blake3 import hash_blake3
from ..formats.block_votes import Recovery, compute_block_time_ms
from ..formats.borsh import FormatError, require_condition
from ..formats.certificates import (
    CertifiedHeader,
    compute_merkle_root,
    verify_certified_header,
    verify_inclusion,
)
from ..formats.cutoff_certificates import verify_cutoff_certificate
from ..formats.events import verify_block_content
from ..formats.genesis import CONFIGURATION_COUNT, Genesis
from ..formats.requests import (
    AccountQuery,
    ArchivesQuery,
    AuctionHistoryQuery,
    AuctionQuery,
    BlockQuery,
    ContentQuery,
    Query,
    StatusQuery,
    SupplyQuery,
    TransactionQuery,
)
from ..formats.responses import Archives, Block, Committed, Contents, Failed, Pending, Reply, Status
from ..formats.skips import verify_pin, verify_skip
from ..formats.statements import (
    AccountStatement,
    AuctionStatement,
    ExpiredStatement,
    SignedStatement,
    StateStatement,
    SupplyStatement,
)
from ..formats.time_votes import verify_time_votes
from ..formats.transactions import compute_id
from .verdict import Verdict

RECOVERY_VIEW = b"\xff" * 8


@contextlib.contextmanager
def verify_case(verdict: Verdict, subject: str) -> Iterator[None]:
    verdict.case_count += 1
    try:
        yield
    except FormatError as error:
        verdict.violations.append(f"{subject}: {error}")


def is_reply_to(query: Query, reply: Reply) -> bool:
    match reply:
        case Status():
            return query == StatusQuery()
        case Pending():
            return isinstance(query, TransactionQuery)
        case Committed(_, proof, transaction):
            is_same_transaction = compute_id(transaction) == proof.entry.id
            return is_same_transaction and query == TransactionQuery(proof.entry.id)
        case Block(certified, _, entries):
            return query == BlockQuery(None if entries is None else certified.header.height)
        case SignedStatement(ExpiredStatement(transaction_id)):
            return query == TransactionQuery(transaction_id)
        case SignedStatement(AccountStatement(public_key, height)):
            return query == AccountQuery(public_key, height)
        case SignedStatement(AuctionStatement(auction_id, height)):
            return query == AuctionQuery(auction_id, height)
        case SignedStatement(StateStatement(state_query)):
            return query == state_query
        case SignedStatement(SupplyStatement(height)):
            return query == SupplyQuery(height)
        case Contents(blocks) if isinstance(query, ContentQuery):
            return [item.certified.header.height for item in blocks] == [query.height]
        case Contents():
            return isinstance(query, AuctionHistoryQuery)
        case Archives():
            return query == ArchivesQuery()
    return isinstance(reply, Failed)


def verify_answer(genesis: Genesis, answer: Answer) -> None:
    require_condition(is_reply_to(answer.query, answer.reply), "reply is for another query")
    match answer.reply:
        case SignedStatement(_, encoding, signature):
            genesis.verify_signature(answer.validator, "reply", encoding, signature)
        case Contents(blocks):
            for content in blocks:
                verify_block_content(content)
        case Block(certified, _, entries) if entries is not None:
            require_condition(
                len(entries) == certified.header.transaction_count
                and compute_merkle_root(entries) == certified.header.transactions_root,
                f"entries of block {certified.header.height} do not match its header",
            )


def verify_configurations(evidence: Evidence, verdict: Verdict) -> None:
    """Each block's configuration must count exactly the recovery blocks below it."""
    genesis, next_height, recovery_counts = evidence.genesis, 1, {0}
    for block in evidence.blocks:
        header = block.certified.header
        if header.height != next_height:
            # The missing blocks may have been recoveries.
            recovery_counts = set(range(min(recovery_counts), CONFIGURATION_COUNT))
        number = genesis.find_configuration_number(header.configuration_hash)
        hashes = () if number is None else genesis.configuration_hashes[number]
        counts = {count for count, item in enumerate(hashes) if item == header.configuration_hash}
        verdict.add_case(
            bool(counts & recovery_counts),
            f"the configuration of block {header.height} follows {sorted(counts)} recoveries, "
            f"but the chain has {sorted(recovery_counts)}",
        )
        step = int(block.time_votes.recovery is not None)
        recovery_counts = {count + step for count in counts & recovery_counts or recovery_counts}
        next_height = header.height + 1


def check_valid_proofs(evidence: Evidence) -> Verdict:
    """Every frame decodes, and every certificate, block and statement verifies."""
    verdict = Verdict(len(evidence.protocol_errors), list(evidence.protocol_errors))
    for certified in {sighting.certified for sighting in evidence.sightings}:
        with verify_case(verdict, f"header {certified.header.height}"):
            verify_certified_header(evidence.genesis, certified)
    for inclusion in evidence.inclusions:
        with verify_case(verdict, f"proof of {inclusion.proof.entry.id.hex()}"):
            verify_inclusion(inclusion.header, inclusion.proof)
    for answer in evidence.answers:
        with verify_case(verdict, f"validator {answer.validator} at {answer.received_ms}"):
            verify_answer(evidence.genesis, answer)
    verify_configurations(evidence, verdict)
    return verdict


def verify_recovery(evidence: Evidence, certified: CertifiedHeader, recovery: Recovery) -> None:
    header = certified.header
    verify_certified_header(evidence.genesis, certified)
    require_condition(
        certified.phase_and_target[9:17] == RECOVERY_VIEW, "recovery has votes, not approvals"
    )
    require_condition(evidence.genesis.is_quorum(recovery.reporters), "recovery lacks reports")
    headers = (block.certified.header for block in evidence.blocks)
    times_ms = {item.time_ms + 1 for item in headers if item.hash == header.parent_hash}
    require_condition(
        times_ms | {recovery.time_ms} == {header.time_ms}, "recovery is not 1 ms after its parent"
    )


def check_median_time(evidence: Evidence) -> Verdict:
    """Block time is the median of a quorum's timestamps, or a cutoff certificate's earlier time."""
    verdict = Verdict()
    blocks = (answer.reply for answer in evidence.answers if isinstance(answer.reply, Block))
    for certified, vote_set in {
        (block.certified.header, block.time_votes): (block.certified, block.time_votes)
        for block in blocks
    }.values():
        header = certified.header
        with verify_case(verdict, f"block {header.height}"):
            require_condition(
                hash_blake3(vote_set.encoding) == header.time_votes_hash,
                "time votes do not match time_votes_hash",
            )
            if vote_set.recovery:
                verify_recovery(evidence, certified, vote_set.recovery)
                continue
            genesis = evidence.genesis
            verify_time_votes(genesis, vote_set.quorum)
            for skip in vote_set.skips:
                verify_skip(genesis, skip)
            for pin in vote_set.pins:
                verify_pin(genesis, pin)
            for certificate in vote_set.cutoff_certificates:
                number = genesis.find_configuration_number(header.configuration_hash)
                require_condition(number is not None, "unknown configuration")
                verify_cutoff_certificate(genesis, number or 0, certificate)
            time_ms = compute_block_time_ms(genesis, vote_set)
            require_condition(
                header.time_ms == time_ms,
                f"time {header.time_ms} is not the median or cutoff time {time_ms}",
            )
    return verdict
