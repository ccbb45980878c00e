"""The decoded history, with the indexes that several checks share. Nothing here is verified."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .faults import Fault
from .formats.auctions import PLAINTEXT_BYTES, BidContent, read_bid_content
from .formats.borsh import FormatError, Reader
from .formats.certificates import CertifiedHeader, Entry, Header, InclusionProof
from .formats.events import BlockContent
from .formats.genesis import Genesis
from .formats.ladders import get_step_key
from .formats.requests import BlockQuery, Query, Submit, decode_request
from .formats.responses import (
    Accepted,
    Archives,
    Block,
    Committed,
    Contents,
    Refused,
    Replied,
    Reply,
    Status,
    decode_response,
)
from .formats.statements import SignedStatement, Statement
from .formats.transactions import (
    MAX_EXPIRY_MS,
    Refusal,
    Transaction,
    decode_transaction,
    get_expiry_ms,
)
from .history import HISTORY_FILE, OLD_HISTORY_FILE, Record, read_records

TIME_ACCURACY_MS = 50
# The least value of pruning.retained_history_seconds, and the default required_archive_count.
MIN_RETAINED_MS = 150_000
REQUIRED_ARCHIVE_COUNT = 2


@dataclass
class Submission:
    validator: int
    sent_ms: float
    content: Transaction | Refusal
    refusal: Refusal | None = None
    # When the refusal arrived, or else the last frame of the connection.
    observed_until_ms: float = 0
    accepted_ms: float | None = None


@dataclass(frozen=True)
class Sighting:
    validator: int
    received_ms: float
    certified: CertifiedHeader


@dataclass(frozen=True)
class Inclusion:
    validator: int
    received_ms: float
    header: Header
    proof: InclusionProof


@dataclass(frozen=True)
class Answer:
    validator: int
    sent_ms: float
    received_ms: float
    query: Query
    reply: Reply
    connection: int = 0


@dataclass(frozen=True)
class Position:
    header: Header
    index: int
    entry: Entry


@dataclass(eq=False)
class Evidence:
    genesis: Genesis
    validators: list[int]
    faults: list[Fault] | None = None
    clock_error_ms: float = 0
    submissions: list[Submission] = field(default_factory=list)
    sightings: list[Sighting] = field(default_factory=list)
    inclusions: list[Inclusion] = field(default_factory=list)
    answers: list[Answer] = field(default_factory=list)
    protocol_errors: list[str] = field(default_factory=list)
    # What the recorder sealed, by payload.
    plaintexts: dict[bytes, BidContent] = field(default_factory=dict)
    # The accounts of the random histories, with each key that they may ever have.
    account_keys: list[tuple[bytes, Ed25519PrivateKey]] = field(default_factory=list)

    @cached_property
    def random_accounts(self) -> set[bytes]:
        """Their transactions can lack authority, or lose it before they commit."""
        return {account for account, _ in self.account_keys}

    @cached_property
    def tolerance_ms(self) -> float:
        """The largest promised difference between a validator's clock and the recorder's."""
        return TIME_ACCURACY_MS + self.clock_error_ms

    @cached_property
    def chains(self) -> dict[int, dict[int, Block]]:
        """The blocks that each validator and archive returned in the readback, by height."""
        chains: dict[int, dict[int, Block]] = {validator: {} for validator in self.validators}
        for answer in self.answers:
            match answer.query, answer.reply:
                case BlockQuery(int(height)), Block() as block:
                    chains.setdefault(answer.validator, {})[height] = block
        return chains

    @cached_property
    def blocks(self) -> list[Block]:
        """The union of `chains`, in height order."""
        union = {height: block for chain in self.chains.values() for height, block in chain.items()}
        return [union[height] for height in sorted(union)]

    @cached_property
    def contents(self) -> dict[int, BlockContent]:
        """By height, the returned content that has the most transactions."""
        replies = (answer.reply for answer in self.answers if isinstance(answer.reply, Contents))
        contents = [content for reply in replies for content in reply.blocks]
        contents.sort(key=lambda content: len(content.transactions))
        return {content.certified.header.height: content for content in contents}

    @cached_property
    def rejoins(self) -> list[tuple[int, float, float]]:
        """Each validator with a lost disk, its restart, and its first status as a voter."""
        return [
            (victim, fault.end_ms, self.find_voting_time_ms(victim, fault.end_ms))
            for fault in self.faults or []
            for victim in fault.lost_disks
        ]

    def find_voting_time_ms(self, validator: int, start_ms: float) -> float:
        """A validator that never votes again has no excuse, so the default is `start_ms`."""
        times_ms = (
            answer.received_ms
            for answer in self.answers
            if answer.validator == validator
            and answer.sent_ms > start_ms
            and isinstance(answer.reply, Status)
            and answer.reply.is_voting
        )
        return next(times_ms, start_ms)

    @cached_property
    def confirmations(self) -> list[tuple[float, Archives]]:
        """Each list of the archives that a validator returned, with the time of its arrival."""
        return [
            (answer.received_ms, answer.reply)
            for answer in self.answers
            if isinstance(answer.reply, Archives)
        ]

    @cached_property
    def archives(self) -> list[int]:
        count = max((len(reply.entries) for _, reply in self.confirmations), default=0)
        return [~index for index in range(count)]

    @cached_property
    def positions(self) -> list[Position]:
        return [
            Position(block.certified.header, index, entry)
            for block in self.blocks
            for index, entry in enumerate(block.entries or ())
        ]

    @cached_property
    def positions_by_id(self) -> dict[bytes, Position]:
        return {position.entry.id: position for position in self.positions}

    @cached_property
    def transactions(self) -> dict[bytes, Transaction]:
        contents = (submission.content for submission in self.submissions)
        return {content.id: content for content in contents if isinstance(content, Transaction)}

    @cached_property
    def transaction_copies(self) -> dict[bytes, set[Transaction]]:
        """By id. The copies differ in their signers."""
        copies: dict[bytes, set[Transaction]] = {}
        for submission in self.submissions:
            if isinstance(submission.content, Transaction):
                copies.setdefault(submission.content.id, set()).add(submission.content)
        return copies

    @cached_property
    def first_sent_ms(self) -> dict[bytes, float]:
        return {
            submission.content.id: submission.sent_ms
            for submission in reversed(self.submissions)
            if isinstance(submission.content, Transaction)
        }

    @cached_property
    def decidable_ids(self) -> list[bytes]:
        """The transactions whose expiry was in range when they were first sent."""
        return [
            transaction_id
            for transaction_id, sent_ms in self.first_sent_ms.items()
            if 0 < get_expiry_ms(transaction_id) - sent_ms <= MAX_EXPIRY_MS
        ]

    @cached_property
    def first_sightings(self) -> list[Sighting]:
        """The first sighting of each height, in the order of arrival."""
        first: dict[int, Sighting] = {}
        for sighting in self.sightings:
            first.setdefault(sighting.certified.header.height, sighting)
        return list(first.values())

    def list_statements(self) -> Iterator[tuple[Answer, Statement]]:
        for answer in self.answers:
            if isinstance(answer.reply, SignedStatement):
                yield answer, answer.reply.statement


class SessionDecoder:
    """Matches the responses of one connection to its requests."""

    def __init__(self, evidence: Evidence) -> None:
        self.evidence = evidence
        self.submissions: dict[int, Submission] = {}
        self.queries: dict[int, tuple[float, Query]] = {}
        self.header: Header | None = None
        self.last_received_ms = 0.0

    def add_request(self, record: Record) -> None:
        request_id, request = decode_request(record.frame)
        if isinstance(request, Submit):
            content = decode_transaction(request.transaction, self.evidence.genesis.chain_id)
            self.submissions[request_id] = Submission(record.validator, record.time_ms, content)
            self.evidence.submissions.append(self.submissions[request_id])
        else:
            self.queries[request_id] = (record.time_ms, request)

    def add_response(self, record: Record) -> None:
        evidence, validator, time_ms = self.evidence, record.validator, record.time_ms
        self.last_received_ms = time_ms
        match decode_response(record.frame):
            case CertifiedHeader() as certified:
                self.header = certified.header
                evidence.sightings.append(Sighting(validator, time_ms, certified))
            case InclusionProof() as proof if self.header:
                evidence.inclusions.append(Inclusion(validator, time_ms, self.header, proof))
            case Accepted(request_id) if request_id in self.submissions:
                self.submissions[request_id].accepted_ms = float(time_ms)
            case Refused(request_id, refusal) if request_id in self.submissions:
                submission = self.submissions.pop(request_id)
                submission.refusal, submission.observed_until_ms = refusal, time_ms
            case Replied(request_id, reply) if request_id in self.queries:
                sent_ms, query = self.queries.pop(request_id)
                evidence.answers.append(
                    Answer(validator, sent_ms, time_ms, query, reply, record.connection)
                )
                if isinstance(reply, Block | Committed):
                    evidence.sightings.append(Sighting(validator, time_ms, reply.certified))
                if isinstance(reply, Contents):
                    evidence.sightings += (
                        Sighting(validator, time_ms, item.certified) for item in reply.blocks
                    )
                if isinstance(reply, Committed):
                    header = reply.certified.header
                    evidence.inclusions.append(Inclusion(validator, time_ms, header, reply.proof))
            case InclusionProof() | Accepted() | Refused() | Replied():
                raise FormatError("response matches no request or header")


def add_history(evidence: Evidence, path: Path) -> None:
    sessions: dict[int, SessionDecoder] = {}
    for record in read_records(path):
        if record.kind == "connected":
            sessions[record.connection] = SessionDecoder(evidence)
        elif record.kind == "sealed":
            content = read_bid_content(Reader(record.frame))
            evidence.plaintexts[record.frame[PLAINTEXT_BYTES:]] = content
        elif record.kind == "ladder":
            reader = Reader(record.frame)
            steps, payload = reader.read_list(read_bid_content), reader.read_remainder()
            for index, step in enumerate(steps):
                evidence.plaintexts[get_step_key(payload, index)] = step
        elif record.kind == "key":
            key = Ed25519PrivateKey.from_private_bytes(record.frame[32:])
            evidence.account_keys.append((record.frame[:32], key))
        elif record.kind == "sent":
            sessions[record.connection].add_request(record)
        elif record.kind == "received":
            try:
                sessions[record.connection].add_response(record)
            except FormatError as error:
                message = f"validator {record.validator} at {record.time_ms}: {error}"
                evidence.protocol_errors.append(message)
    for session in sessions.values():
        for submission in session.submissions.values():
            submission.observed_until_ms = session.last_received_ms


def add_recording(evidence: Evidence, directory: Path) -> None:
    """Add everything but the readback."""
    if (directory / OLD_HISTORY_FILE).exists():
        add_history(evidence, directory / OLD_HISTORY_FILE)
    add_history(evidence, directory / HISTORY_FILE)
