"""The blocking client."""

import math
import ssl
import threading
import time
import weakref
from collections.abc import Callable, Generator, Iterable, Mapping
from functools import cache, partial, wraps
from pathlib import Path
from typing import Concatenate, ParamSpec, Self, TypeVar

from . import state
from .auction_lookup import AuctionLookup
from .auctions import AuctionTerms, BidderSettlement, Open, SealedAuction, Settled, Voided
from .bid_registry import BidRegistry
from .bids import Bid, OpenBid, seal_bids
from .chain import Account, Genesis
from .clock import ClusterClock
from .cluster import Cluster, check_endpoints
from .codec import UINT64, Bytes
from .crypto import PrivateKey
from .dispatcher import logger
from .errors import DaltonError, FormatError, NotFoundError
from .files import Endpoint, FilePath, load_endpoints, load_genesis
from .history import Block, BlockStream, Certified
from .loans import Loan, LoanId
from .lookup import StatusSearch
from .operations import CreateAuction, Operation, RepayLoan, Transfer, WithdrawBid
from .outcomes import (
    Committed,
    Expired,
    Outcome,
    Pending,
    SubmissionInterrupt,
    TransactionError,
    describe_interruption,
    is_failure,
)
from .renewal import BID_LIFETIME_MS, sign_renewable_bid
from .runner import Runner
from .submission import submit_transactions
from .transactions import Transaction
from .verifier import MAX_LIFETIME_MS, Verifier

P = ParamSpec("P")
T = TypeVar("T")
DEFAULT_LIFETIME_MS = 30_000
MIN_POLL_INTERVAL_S, MAX_POLL_INTERVAL_S = 0.1, 10.0
# With a shorter `timeout_s`, such as 0, `wait_for_result` can still fetch a result that exists.
MIN_RESULT_TIMEOUT_S = 2.0


class CallState(threading.local):
    deadline = math.inf


def share_deadline(
    method: Callable[Concatenate["Client", P], T],
) -> Callable[Concatenate["Client", P], T]:
    """Makes all lookups and submissions of one call end `timeout_s` after its start."""

    @wraps(method)
    def call_method(client: "Client", /, *args: P.args, **kwargs: P.kwargs) -> T:
        outer_deadline = client._call.deadline
        try:
            client._call.deadline = client._compute_deadline()
            return method(client, *args, **kwargs)
        finally:
            client._call.deadline = outer_deadline

    return call_method


class Client:
    """Trusts `genesis` and no single node. Threads can share it.

    `endpoints` must hold more than f stake. The client prefers the nearest, and among those the
    first. It measures each round trip that `round_trips_s` does not give by validator index.
    A lookup raises `UnavailableError` after `timeout_s`. The default `tls_context` trusts the
    system's authorities.
    """

    def __init__(
        self,
        genesis: Genesis,
        endpoints: Iterable[Endpoint],
        *,
        timeout_s: float = 60.0,
        tls_context: ssl.SSLContext | None = None,
        round_trips_s: Mapping[int, float] | None = None,
    ) -> None:
        endpoints = tuple(endpoints)
        check_endpoints(endpoints, round_trips_s or {})
        if not timeout_s > 0:
            raise FormatError(f"timeout_s is {timeout_s}, expected a positive number")
        self.verifier = Verifier(genesis)
        self._timeout_s = timeout_s
        self._call = CallState()
        self._runner = Runner(tls_context)
        self._finalizer = weakref.finalize(self, self._runner.close)
        self._cluster = Cluster(
            self.verifier, endpoints, self._runner.transport, round_trips_s or {}
        )
        self._clock = ClusterClock(self._cluster)
        self._bids = BidRegistry()

    @classmethod
    def from_files(
        cls,
        genesis_file: FilePath,
        endpoints_file: FilePath | None = None,
        *,
        timeout_s: float = 60.0,
        tls_context: ssl.SSLContext | None = None,
        round_trips_s: Mapping[int, float] | None = None,
    ) -> Self:
        """`endpoints_file` defaults to `http-endpoints.json` beside `genesis_file`."""
        genesis = load_genesis(genesis_file)
        default_file = Path(genesis_file).with_name("http-endpoints.json")
        endpoints = load_endpoints(endpoints_file or default_file)
        return cls(
            genesis,
            endpoints,
            timeout_s=timeout_s,
            tls_context=tls_context,
            round_trips_s=round_trips_s,
        )

    def close(self) -> None:
        self._finalizer()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def get_time_ms(self) -> int:
        """Returns the cluster's time, within 250 ms plus a one-way delay of an honest clock."""
        return self._runner.run(self._clock.get_time_ms(self._compute_deadline()))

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
        operations, chain_id = list(operations), self.verifier.chain_id
        expiry_ms = self._estimate_time_ms() + lifetime_ms
        return [Transaction.sign(key, chain_id, operation, expiry_ms) for operation in operations]

    @share_deadline
    def submit_transactions(
        self, transactions: Iterable[Transaction], *, fanout: int | None = None
    ) -> list[Outcome]:
        """Returns each transaction's outcome. Submitting one again is always safe.

        The transactions commit separately and in any order. They first go to `fanout` validators:
        by default one, or three if there is a bid or withdrawal.

        Ctrl-C raises `SubmissionInterrupt`. Any other exception that ends the wait, such as one
        from a signal handler, gets a note with the ids.
        """
        deadline = self._compute_deadline()
        # Each call into the event loop waits for the GIL, so the time is read at most once.
        get_time_ms = cache(self._estimate_time_ms)
        sent = [self._bids.renew_bid(signed, get_time_ms) for signed in transactions]
        for transaction in sent:
            logger.info("submitting transaction %s", transaction.id.hex())
        self._bids.record_sent(sent)
        try:
            outcomes = self._runner.run(
                submit_transactions(self._cluster, self._clock, sent, deadline, fanout)
            )
            self._bids.record_failed(
                transaction
                for transaction, outcome in zip(sent, outcomes, strict=True)
                if is_failure(outcome)
            )
        except DaltonError:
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
        transaction = self._bids.renew_bid(transaction, self._estimate_time_ms)
        (outcome,) = self.submit_transactions([transaction])
        if not (isinstance(outcome, Committed) and outcome.is_success):
            raise TransactionError(transaction, outcome)
        return outcome

    @share_deadline
    def execute_operation(self, key: PrivateKey, operation: Operation) -> Committed:
        """Signs `operation`, and continues as `execute_transaction`."""
        return self.execute_transaction(*self.sign_transactions(key, [operation]))

    def send_transfer(
        self, key: PrivateKey, recipient: bytes, *, amount_cents: int, memo: bytes = b""
    ) -> Committed:
        return self.execute_operation(key, Transfer(recipient, amount_cents, memo))

    def create_auction(self, key: PrivateKey, terms: AuctionTerms) -> bytes:
        """Returns the auction's id. It waits for a sealing key, which a new validator set lacks."""
        deadline = self._compute_deadline()
        while True:
            try:
                return self.execute_operation(key, CreateAuction(terms)).id[-32:]
            except TransactionError as error:
                result = error.outcome.result if isinstance(error.outcome, Committed) else None
                if result != "sealing_key_unavailable" or time.monotonic() > deadline:
                    raise

    @share_deadline
    def prepare_auction(self, auction_id: bytes) -> None:
        """Fetches all that a bid needs, so that `place_bid` and `seal_bids` make no lookup."""
        self._find_terms(auction_id)
        self._estimate_time_ms()

    @share_deadline
    def seal_bids(
        self,
        key: PrivateKey,
        auction_id: bytes,
        bids: Iterable[Bid],
        *,
        send_at_ms: int | None = None,
    ) -> list[Transaction]:
        """Seals and signs `bids` without sending them. One that breaks the terms fails the call.

        The bytes are valid for 115 s from `send_at_ms`, which defaults to now. This client can also
        submit them later: it then signs the sealed bids again, so that the outcomes have new ids.
        Any client that resubmits the bytes returns the outcome of the copy that succeeded.
        """
        auction = self._find_terms(auction_id)
        operations = seal_bids(key, self.verifier.chain_id, auction, list(bids))
        expiry_ms = (
            self._estimate_time_ms() if send_at_ms is None else send_at_ms
        ) + BID_LIFETIME_MS
        chain_id = self.verifier.chain_id
        transactions = [sign_renewable_bid(key, chain_id, bid, expiry_ms) for bid in operations]
        self._bids.record_sealed(key, transactions)
        return transactions

    @share_deadline
    def place_bid(self, key: PrivateKey, auction_id: bytes, bid: Bid) -> Committed:
        """Places or amends a sealed bid, and raises `TransactionError` unless it is in time."""
        with self._bids.track_placement(state.KEY.encode(auction_id), key.public_key, bid.bid_id):
            return self.execute_transaction(*self.seal_bids(key, auction_id, [bid]))

    @share_deadline
    def withdraw_bid(self, key: PrivateKey, auction_id: bytes, bid_id: int) -> Committed:
        """Raises `NotFoundError`, and sends nothing, if the open auction has no such bid.

        The ledger applies a withdrawal of any id, because it can precede its bid. A bid that this
        client is placing or has sent needs no lookup, and is withdrawn even before it commits.
        """
        bid_key = state.KEY.encode(auction_id), key.public_key, bid_id
        if not (was_sent := self._bids.was_sent(*bid_key)):
            try:
                self._check_bid_exists(*bid_key)
            except NotFoundError:
                # Another thread may have sent the bid during the lookups.
                if not (was_sent := self._bids.was_sent(*bid_key)):
                    raise
        operation = WithdrawBid(auction_id, bid_id)
        expiry_ms = self._estimate_time_ms() + DEFAULT_LIFETIME_MS
        transaction = Transaction.sign(key, self.verifier.chain_id, operation, expiry_ms)
        (outcome,) = self.submit_transactions([transaction])
        if isinstance(outcome, Committed) and (
            outcome.is_success or (was_sent and outcome.result == "withdrawal_before_bid")
        ):
            return outcome
        raise TransactionError(transaction, outcome)

    def repay_loan(
        self, key: PrivateKey, loan_id: LoanId, *, principal_cents: int | None
    ) -> Committed:
        """A `principal_cents` of `None` repays the rest of the principal and all interest."""
        return self.execute_operation(key, RepayLoan(loan_id, principal_cents))

    def get_transaction(self, transaction_id: bytes) -> Committed | Expired | Pending:
        """A mistyped id gives `Expired` or `Pending`, whatever became of the intended one.

        For a sealed bid that this client has signed again, it is the status of that copy, unless
        the original succeeded or the copy expired.
        """
        transaction_id = Bytes(40).encode(transaction_id)
        sent_id = self._bids.find_copy_id(transaction_id) or transaction_id

        async def find_status() -> Committed | Expired | Pending:
            search = StatusSearch(self._cluster, [transaction_id, sent_id])
            await search.run(self._compute_deadline())
            original, sent = search.statuses[transaction_id], search.statuses[sent_id]
            return search.find_success() or (original if sent == Expired() else sent)

        return self._runner.run(find_status())

    def get_account(self, public_key: bytes) -> Account | None:
        return self._read_state(state.select_account(public_key)).value

    def get_auction(self, auction_id: bytes) -> SealedAuction | None:
        lookup = state.StateLookup(self._cluster, state.select_auction(auction_id))
        deadline = self._compute_deadline()

        async def fetch_auction() -> tuple[SealedAuction, ...]:
            self._clock.start_refreshing()
            return (await lookup.run(deadline)).value

        auctions = self._runner.run(fetch_auction())
        self._bids.record_auctions(auctions)
        return next(iter(auctions), None)

    def list_auctions(self) -> list[SealedAuction]:
        """Returns the sealed auctions that the ledger holds, latest cutoff first."""
        auctions = self._read_pages(state.select_auctions)
        self._bids.record_auctions(reversed(auctions))
        return auctions

    def list_open_bids(self, auction_id: bytes, bidder: bytes) -> list[OpenBid]:
        """Returns the ids and versions of the bids of `bidder`, if the auction is open."""
        return list(self._read_state(state.select_open_bids(auction_id, bidder)).value)

    def get_loan(self, loan_id: LoanId) -> Loan | None:
        return next(iter(self._read_state(state.select_loan(loan_id)).value), None)

    def list_loans(self, account: bytes) -> list[Loan]:
        """Returns the loans of which `account` is the lender or the borrower."""
        return self._read_pages(partial(state.select_loans, account))

    def wait_for_result(
        self, auction_id: bytes, *, timeout_s: float = math.inf
    ) -> Certified[SealedAuction]:
        """Waits until the auction is settled or voided, or raises `TimeoutError`.

        Raises `NotFoundError` once every listed node has answered that it lacks the auction.
        """
        deadline = time.monotonic() + timeout_s
        lookup_deadline = max(deadline, time.monotonic() + MIN_RESULT_TIMEOUT_S)
        create_lookup = partial(self._create_auction_lookup, auction_id, lookup_deadline)
        while (auction := self._runner.run(create_lookup().find_auction())) and not isinstance(
            auction.phase, Settled | Voided
        ):
            self._bids.record_auctions([auction])
            notice_s = (auction.summary.cutoff_ms - self._estimate_time_ms(lookup_deadline)) / 1000
            remaining_s = max(0, deadline - time.monotonic())
            time.sleep(min(max(notice_s, MIN_POLL_INTERVAL_S), MAX_POLL_INTERVAL_S, remaining_s))
            if time.monotonic() >= deadline:
                raise TimeoutError(f"auction {auction_id.hex()} is {auction.phase.KIND}")
        return self._runner.run(create_lookup().fetch_result(is_in_ledger=auction is not None))

    def get_settlement(
        self, auction_id: bytes, bidder: bytes
    ) -> Certified[BidderSettlement] | None:
        """Returns the opened bids and awards of `bidder` in a finished auction.

        `None` means that the auction was voided or the bidder had no final bid.
        Raises `NotFoundError` once every listed node has answered that it lacks the auction.
        """
        lookup = self._create_auction_lookup(auction_id)
        return self._runner.run(lookup.fetch_settlement(state.KEY.encode(bidder)))

    def get_height(self) -> int:
        """Returns a committed height that is at least an honest validator's."""
        return self._read_state(state.select_account(bytes(32))).height

    def stream_blocks(self, first_height: int) -> Generator[Block, None, None]:
        """Yields every block from `first_height` on. To resume, pass the last height plus 1."""
        if UINT64.check_range(first_height) == 0:
            raise FormatError("first_height is 0, but heights start at 1")
        blocks = BlockStream(self._cluster, first_height).iterate_blocks(self._timeout_s)
        # A generator, so that the stream keeps the client from being collected.
        yield from self._runner.iterate(blocks)

    def _find_terms(self, auction_id: bytes) -> SealedAuction:
        auction = self._bids.find_auction(state.KEY.encode(auction_id)) or self.get_auction(
            auction_id
        )
        if auction:
            return auction
        # The validators that answered may lack a block that another client has seen certified.
        self._runner.run(self._create_auction_lookup(auction_id).wait_for_current_block())
        if (auction := self.get_auction(auction_id)) is None:
            raise NotFoundError(f"the ledger holds no sealed auction {auction_id.hex()}")
        return auction

    def _check_bid_exists(self, auction_id: bytes, bidder: bytes, bid_id: int) -> None:
        if any(bid.bid_id == bid_id for bid in self.list_open_bids(auction_id, bidder)):
            return
        # The validators that answered may lack a block that another client has seen certified.
        self._runner.run(self._create_auction_lookup(auction_id).wait_for_current_block())
        bids, auction = self.list_open_bids(auction_id, bidder), self.get_auction(auction_id)
        # In any other phase the ledger certifies why the withdrawal fails.
        if auction and isinstance(auction.phase, Open) and all(b.bid_id != bid_id for b in bids):
            raise NotFoundError(
                f"the bidder has no bid_id {bid_id} in auction {auction_id.hex()}; its bids in "
                f"force are {[bid.bid_id for bid in bids if not bid.is_withdrawn]}"
            )

    def _create_auction_lookup(
        self, auction_id: bytes, deadline: float = math.inf
    ) -> AuctionLookup:
        deadline = min(deadline, self._compute_deadline())
        return AuctionLookup(self._cluster, self._clock, auction_id, deadline)

    def _estimate_time_ms(self, deadline: float = math.inf) -> int:
        deadline = min(deadline, self._compute_deadline())
        return self._runner.run(self._clock.estimate_time_ms(deadline))

    def _compute_deadline(self) -> float:
        return min(self._call.deadline, time.monotonic() + self._timeout_s)

    def _read_state(self, query: state.Query[T]) -> state.State[T]:
        lookup = state.StateLookup(self._cluster, query)
        return self._runner.run(lookup.run(self._compute_deadline()))

    @share_deadline
    def _read_pages(self, select: Callable[[T | None], state.Query[tuple[T, ...]]]) -> list[T]:
        items: list[T] = []
        while True:
            page = self._read_state(select(items[-1] if items else None)).value
            items += page
            if len(page) < state.PAGE_LENGTH:
                return items
