"""What became of a transaction. docs/python.md says after which a replacement is safe."""

import json
from dataclasses import dataclass, field
from typing import Any

from .certificates import InclusionProof, TransactionCertificate, TransactionResult
from .chain import CertifiedHeader, ConfigurationProof
from .codec import from_json
from .errors import DaltonError
from .events import SkippedLadder
from .transactions import Transaction


@dataclass(frozen=True)
class Committed:
    """The transaction has a position. Its `result` can be a failure."""

    certificate: TransactionCertificate

    @property
    def id(self) -> bytes:
        return self.certificate.inclusion.entry.id

    @property
    def result(self) -> TransactionResult:
        return self.certificate.inclusion.entry.result

    @property
    def is_success(self) -> bool:
        return self.result in ("applied", "bid_in_time", "withdrawal_applied")

    @property
    def height(self) -> int:
        return self.certificate.block.header.height

    @property
    def time_ms(self) -> int:
        return self.certificate.block.header.time_ms

    def __repr__(self) -> str:
        return f"Committed(result={self.result!r}, height={self.height}, time_ms={self.time_ms})"


@dataclass(frozen=True)
class Expired:
    """More than f stake signed, or the blocks prove, that this id has no position and can get none.

    The ledger cannot distinguish an expired transaction from a mistyped id.
    """

    def __repr__(self) -> str:
        return "Expired(no block holds or will hold this exact id)"


@dataclass(frozen=True)
class Pending:
    """More than f stake knows no position yet, also if the id is mistyped. This is not final."""


@dataclass(frozen=True)
class Undetermined:
    """`transaction` may have committed, or may still until its expiry: submit it again.

    The timeout passed, or validators do not accept it at present for the reason `refusal_code`.
    The code `proposal_already_executed` is final: some transaction has executed the proposal.
    """

    transaction: Transaction = field(repr=False)
    reason: str
    refusal_code: str | None = None


Outcome = Committed | Expired | Undetermined


def parse_outcomes(transactions: list[Transaction], text: str) -> list[Outcome]:
    """`text` is what the native module returns for a submission of `transactions`."""
    blocks, reports = json.loads(text)
    shared_parts = {
        int(height): (
            from_json(tuple[ConfigurationProof, ...], configurations),
            from_json(CertifiedHeader, block),
        )
        for height, (configurations, block) in blocks.items()
    }

    def parse_outcome(transaction: Transaction, report: dict[str, Any]) -> Outcome:
        if report["kind"] == "committed":
            inclusion = from_json(InclusionProof, report["inclusion"])
            return Committed(TransactionCertificate(1, *shared_parts[report["height"]], inclusion))
        if report["kind"] == "expired":
            return Expired()
        refusal = report["refusal"] or {}
        is_executed = refusal.get("cause") == "proposal_already_executed"
        code = refusal["cause"] if is_executed else refusal.get("reason")
        return Undetermined(transaction, report["reason"], code)

    return list(map(parse_outcome, transactions, reports))


def is_failure(outcome: Outcome) -> bool:
    """Returns whether the transaction is known to have no effect."""
    return not outcome.is_success if isinstance(outcome, Committed) else outcome == Expired()


class TransactionError(DaltonError):
    """`transaction` is not known to have succeeded."""

    def __init__(self, transaction: Transaction, outcome: Outcome) -> None:
        super().__init__(transaction, outcome)
        self.transaction, self.outcome = transaction, outcome

    def __str__(self) -> str:
        return f"transaction {self.transaction.id.hex()}: {self.outcome}"


class SkippedLaddersError(TransactionError):
    """The transaction has applied all of its ladders but those in `skipped`."""

    def __init__(
        self, transaction: Transaction, outcome: Committed, skipped: list[SkippedLadder]
    ) -> None:
        super().__init__(transaction, outcome)
        self.args, self.skipped = (transaction, outcome, skipped), skipped

    def __str__(self) -> str:
        causes = ", ".join(f"{it.auction_id.hex()} ({it.cause})" for it in self.skipped)
        return f"{super().__str__()}, but it has skipped the ladders of the auctions {causes}"


class SubmissionInterrupt(KeyboardInterrupt):
    """The `transactions` may have committed, or may still: submit the same ones again."""

    def __init__(self, transactions: list[Transaction]) -> None:
        super().__init__(describe_interruption(transactions))
        self.transactions = transactions

    @property
    def transaction(self) -> Transaction:
        """The first of `transactions`, for the methods that send only one."""
        return self.transactions[0]


def describe_interruption(transactions: list[Transaction]) -> str:
    ids = ", ".join(transaction.id.hex() for transaction in transactions)
    return f"these transactions may have committed, so look them up before repeating any: {ids}"
