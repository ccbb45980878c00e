"""An account's statement and stream."""

import json
from collections import deque
from dataclasses import dataclass
from typing import Any, NamedTuple, Self

from . import _native
from .certificates import (
    EventCertificate,
    EventProof,
    InclusionProof,
    TransactionCertificate,
    TransactionResult,
)
from .chain import CertifiedHeader, ConfigurationProof
from .codec import U64, Bytes32, Bytes40, from_json
from .loans import LoanId

# An idle account's stream has a page every 5 s, and leaves a silent validator after 8 s.
MIN_STREAM_TIMEOUT_S = 15.0


class StatementLine(NamedTuple):
    """A transaction or a ledger event. `cursor` resumes a stream just after it."""

    cursor: str
    time_ms: U64
    height: U64
    kind: str
    transaction_id: Bytes40 | None
    result: TransactionResult | None
    counterparty: Bytes32 | None
    auction_id: Bytes32 | None
    loan_id: LoanId | None
    memo: bytes
    amount_cents: int
    # `None` in a stream.
    balance_cents: int | None


def parse_line(line: dict[str, Any]) -> StatementLine:
    """A statement can have millions of lines, for which `from_json` is too slow."""
    return StatementLine(
        line["cursor"],
        line["time_ms"],
        line["height"],
        line["kind"],
        (text := line["transaction_id"]) and bytes.fromhex(text),
        line["result"],
        (text := line["counterparty"]) and bytes.fromhex(text),
        (text := line["auction_id"]) and bytes.fromhex(text),
        (text := line["loan_id"]) and LoanId.from_text(text),
        bytes.fromhex(line["memo"]),
        line["amount_cents"],
        line["balance_cents"],
    )


@dataclass(frozen=True)
class Statement:
    from_ms: int
    until_ms: int
    opening_balance_cents: int
    closing_balance_cents: int
    lines: tuple[StatementLine, ...]


@dataclass(frozen=True)
class AccountEntry:
    line: StatementLine
    certificate: TransactionCertificate | EventCertificate


class AccountStream:
    """An endless iterator. It can continue after an `UnavailableError`, with no gap or repeat.

    `cursor` resumes a new stream after the last entry that this one has returned.
    """

    def __init__(self, native: _native.AccountStream, cursor: str, timeout_s: float) -> None:
        self.cursor = cursor
        self._native: _native.AccountStream | None = native
        self._timeout_s = max(timeout_s, MIN_STREAM_TIMEOUT_S)
        self._entries: deque[AccountEntry] = deque()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> AccountEntry:
        while not self._entries:
            if not self._native:
                raise StopIteration
            self._read_page(self._native)
        self.cursor = self._entries[0].line.cursor
        return self._entries.popleft()

    def close(self) -> None:
        self._native = None
        self._entries.clear()

    def _read_page(self, native: _native.AccountStream) -> None:
        blocks, next_cursor = json.loads(native.read_page(self.cursor, self._timeout_s))
        entries: deque[AccountEntry] = deque()
        for header, proofs, rows in blocks:
            block = from_json(CertifiedHeader, header)
            proofs = from_json(tuple[ConfigurationProof, ...], proofs)
            entries.extend(
                AccountEntry(
                    parse_line(line),
                    TransactionCertificate(1, proofs, block, from_json(InclusionProof, inclusion))
                    if inclusion
                    else EventCertificate(1, proofs, block, from_json(EventProof, event_proof)),
                )
                for line, inclusion, event_proof in rows
            )
        if entries:
            self._entries = entries
        else:
            self.cursor = next_cursor
