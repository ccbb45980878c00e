"""The connection, signing and submission on which the other methods of `Client` build."""

import json
import logging
import math
import secrets
import ssl
import sys
import threading
import time
from collections.abc import Callable, Iterable, Mapping
from functools import wraps
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, Self, TypedDict, TypeVar, Unpack

from . import _native
from .bid_registry import BidRegistry
from .chain import Genesis
from .codec import U16, Bytes32, check_value, format_json, from_json, to_json
from .crypto import PrivateKey
from .errors import FormatError
from .files import Endpoint, FilePath, load_endpoints, load_genesis
from .operations import (
    Operation,
)
from .outcomes import (
    Committed,
    Outcome,
    SubmissionInterrupt,
    TransactionError,
    describe_interruption,
    is_failure,
    parse_outcomes,
)
from .proposals import OperationFile, OperationProposal
from .transactions import Transaction
from .verifier import Verifier

P = ParamSpec("P")
T = TypeVar("T")
C = TypeVar("C", bound="BaseClient")
logger = logging.getLogger("dalton_ledger")

DEFAULT_LIFETIME_MS, MAX_LIFETIME_MS = 30_000, 120_000
MAX_PROPOSAL_LIFETIME_MS = 86_400_000
MAX_ROUND_TRIP_S = 60


class ClientOptions(TypedDict, total=False):
    key: PrivateKey | None
    timeout_s: float
    tls_context: ssl.SSLContext | None
    tls_ca_file: FilePath | None
    tls_identity_file: FilePath | None
    round_trips_s: Mapping[int, float] | None
    stores_checkpoint: bool


def format_key(key_or_id: bytes) -> object:
    return to_json(key_or_id, Bytes32)


def list_authorities(tls_context: ssl.SSLContext) -> list[bytes]:
    if certificates := tls_context.get_ca_certs(binary_form=True):
        return certificates
    raise FormatError("tls_context lists no certificate authority; pass tls_ca_file instead")


class CallState(threading.local):
    deadline = math.inf


def share_deadline(
    method: Callable[Concatenate[C, P], T],
) -> Callable[Concatenate[C, P], T]:
    """Makes all lookups and submissions of one call end `timeout_s` after its start."""

    @wraps(method)
    def call_method(client: C, /, *args: P.args, **kwargs: P.kwargs) -> T:
        outer_deadline = client._call.deadline
        try:
            client._call.deadline = client._compute_deadline()
            return method(client, *args, **kwargs)
        finally:
            client._call.deadline = outer_deadline

    return call_method


class BaseClient:
    def __init__(
        self,
        genesis: Genesis,
        endpoints: Iterable[Endpoint],
        *,
        key: PrivateKey | None = None,
        timeout_s: float = 60.0,
        tls_context: ssl.SSLContext | None = None,
        tls_ca_file: FilePath | None = None,
        tls_identity_file: FilePath | None = None,
        round_trips_s: Mapping[int, float] | None = None,
        stores_checkpoint: bool = True,
    ) -> None:
        endpoints = tuple(endpoints)
        if not timeout_s > 0:
            raise FormatError(f"timeout_s is {timeout_s}, expected a positive number")
        # The codec's error would quote a URL, which can hold a password.
        if not all(isinstance(endpoint, Endpoint) for endpoint in endpoints):
            raise FormatError("endpoints has an element that is not an Endpoint")
        round_trips_s = dict(round_trips_s or {})
        for index, round_trip_s in round_trips_s.items():
            check_value(index, U16)
            if not 0 <= round_trip_s <= MAX_ROUND_TRIP_S:
                raise FormatError(
                    f"round_trips_s[{index}] is {round_trip_s}, expected 0 to {MAX_ROUND_TRIP_S}"
                )
        self._native = _native.Client(
            format_json(genesis, Genesis),
            format_json(endpoints, tuple[Endpoint, ...]),
            timeout_s,
            round_trips_s,
            tls_ca_file or (list_authorities(tls_context) if tls_context else None),
            tls_identity_file,
            stores_checkpoint,
        )
        self.verifier = Verifier(self._native.create_verifier())
        self._timeout_s = timeout_s
        self._call = CallState()
        self._bids = BidRegistry()
        if key:
            self._native.set_default_reader(key._key)

    @classmethod
    def from_files(
        cls,
        genesis_file: FilePath,
        endpoints_file: FilePath | None = None,
        **options: Unpack[ClientOptions],
    ) -> Self:
        """`endpoints_file` defaults to `http-endpoints.json` beside `genesis_file`."""
        default_file = Path(genesis_file).with_name("http-endpoints.json")
        genesis = load_genesis(genesis_file)
        return cls(genesis, load_endpoints(endpoints_file or default_file), **options)

    def close(self) -> None:
        self._native.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def get_time_ms(self) -> int:
        """Returns the cluster's time, within 250 ms plus a one-way delay of an honest clock."""
        return int(self._run_lookup("time"))

    def sign_transactions(
        self,
        key: PrivateKey,
        operations: Iterable[Operation],
        *,
        lifetime_ms: int = DEFAULT_LIFETIME_MS,
    ) -> list[Transaction]:
        """Returns one transaction per operation, which expires after `lifetime_ms`."""
        if not 0 < lifetime_ms <= MAX_LIFETIME_MS:
            raise FormatError(f"lifetime_ms is {lifetime_ms}, expected 1 to {MAX_LIFETIME_MS}")
        self._native.set_default_reader(key._key)
        operations, chain_id = list(operations), self.verifier.chain_id
        expiry_ms = self._estimate_time_ms() + lifetime_ms
        return [Transaction.sign(key, chain_id, operation, expiry_ms) for operation in operations]

    @share_deadline
    def submit_transactions(
        self, transactions: Iterable[Transaction], *, fanout: int | None = None
    ) -> list[Outcome]:
        """Returns each transaction's outcome. Submitting one again is always safe.

        The transactions commit separately and in any order. They first go to `fanout` validators:
        by default one, or three for a bid or withdrawal.

        Ctrl-C raises `SubmissionInterrupt`. Any other exception that ends the wait, such as one
        from a signal handler, gets a note with the ids.
        """
        if fanout is not None and fanout < 1:
            raise FormatError(f"fanout is {fanout}, expected at least 1")
        sent = list(transactions)
        encodings = [transaction.encoding for transaction in sent]
        for transaction in sent:
            logger.info("submitting transaction %s", transaction.id.hex())
        self._bids.record_sent(sent)
        try:
            reports = self._native.submit_transactions(
                encodings, fanout and min(fanout, sys.maxsize), self._compute_remaining_s()
            )
            outcomes = parse_outcomes(sent, reports)
            self._bids.record_failed(
                transaction
                for transaction, outcome in zip(sent, outcomes, strict=True)
                if is_failure(outcome)
            )
        except FormatError:
            # It is raised only before anything is sent.
            self._bids.record_failed(sent)
            raise
        except BaseException as error:
            if isinstance(error, KeyboardInterrupt):
                raise SubmissionInterrupt(sent) from None
            error.add_note(describe_interruption(sent))
            raise
        return outcomes

    @share_deadline
    def execute_transaction(self, transaction: Transaction) -> Committed:
        """Submits `transaction`, and raises `TransactionError` unless it succeeds."""
        (outcome,) = self.submit_transactions([transaction])
        if not (isinstance(outcome, Committed) and outcome.is_success):
            raise TransactionError(transaction, outcome)
        return outcome

    @share_deadline
    def execute_operation(self, key: PrivateKey, operation: Operation) -> Committed:
        """Signs `operation`, and continues as `execute_transaction`."""
        return self.execute_transaction(*self.sign_transactions(key, [operation]))

    def propose_operation(
        self, account: bytes, operation: Operation, *, lifetime_ms: int = MAX_PROPOSAL_LIFETIME_MS
    ) -> OperationFile:
        """Returns a proposal without approvals, and sends nothing."""
        if not 0 < lifetime_ms <= MAX_PROPOSAL_LIFETIME_MS:
            raise FormatError(
                f"lifetime_ms is {lifetime_ms}, expected 1 to {MAX_PROPOSAL_LIFETIME_MS}"
            )
        nonce, expiry_ms = secrets.token_bytes(16), self._estimate_time_ms() + lifetime_ms
        proposal = OperationProposal(self.verifier.chain_id, account, nonce, expiry_ms, operation)
        return OperationFile(check_value(proposal, OperationProposal))

    def _fetch_value(self, structure: type[T], kind: str, /, **arguments: object) -> T | None:
        answer = self._run_lookup(kind, **arguments)
        return None if answer is None else from_json(structure, answer)

    def _fetch_list(self, structure: type[T], kind: str, /, **arguments: object) -> list[T]:
        return [from_json(structure, item) for item in self._run_lookup(kind, **arguments)]

    def _run_lookup(self, kind: str, timeout_s: float | None = None, /, **arguments: object) -> Any:
        """`kind` and `arguments` are a variant of the native module's `Lookup`."""
        timeout_s = self._compute_remaining_s() if timeout_s is None else timeout_s
        return json.loads(
            self._native.run_lookup(json.dumps({"kind": kind} | arguments), timeout_s)
        )

    def _estimate_time_ms(self) -> int:
        return self._native.extrapolate_time_ms() or int(self._run_lookup("estimated_time"))

    def _compute_deadline(self) -> float:
        return min(self._call.deadline, time.monotonic() + self._timeout_s)

    def _compute_remaining_s(self) -> float:
        return self._compute_deadline() - time.monotonic()
