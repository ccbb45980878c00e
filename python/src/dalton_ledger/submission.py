"""Resends the same bytes until each transaction has a definite outcome."""

import asyncio
import time
from collections import defaultdict, deque
from collections.abc import Iterable, Sequence
from functools import cache, partial

from ._native import is_sealed_payload
from .certificates import TransactionCertificate
from .clock import ClusterClock
from .cluster import Cluster, compute_backoff_s
from .copy_lookup import BidCopyLookup
from .errors import FormatError, NotFoundError, UnavailableError
from .files import Endpoint
from .lookup import StatusSearch, run_lookups
from .operations import SubmitBid, WithdrawBid
from .outcomes import Committed, Outcome, Pending, Undetermined, is_failure
from .renewal import is_renewable, list_other_indexes
from .replies import (
    FailedReply,
    Failure,
    IncludedReply,
    PendingReply,
    SubmissionsReply,
)
from .request_coalescer import WAIT_MS, parse_submissions_reply, post_submissions
from .transactions import Transaction
from .transport import NodeError
from .verifier import get_expiry_ms, hash_value, verify_inclusion

# It keeps the body below the 1 MiB that aiohttp sends in one piece.
MAX_BATCH_BYTES = 400_000
MIN_BATCH_BYTES = 25_000
TARGET_BATCH_DURATION_S = 2.0
MAX_CONCURRENT_BATCH_COUNT = 8
# The most by which two clients' estimates of the cluster's time differ.
MAX_CLIENT_SKEW_MS = 5_000
# The failed bids of a submission share this many lookups by id. Blocks decide the other copies.
MAX_COPY_LOOKUP_COUNT, MIN_COPY_LOOKUPS_PER_BID = 1_024, 2
RESEND_DELAY_S = 2.0
# The resend delay grows by the time that a request takes at this rate.
RESEND_BYTES_PER_S = 200_000
# The client has checked everything else that a validator may refuse for good.
REFUSAL_CODES = ("unknown_sender", "expiry_too_far")


def contains_bid(transactions: Iterable[Transaction]) -> bool:
    operations = (transaction.body.operation for transaction in transactions)
    return any(isinstance(operation, SubmitBid | WithdrawBid) for operation in operations)


class Batch:
    """The transactions of one request, which has only the undecided ones when it is resent."""

    def __init__(
        self,
        cluster: Cluster,
        clock: ClusterClock,
        transactions: list[Transaction],
        outcomes: dict[bytes, Outcome],
    ) -> None:
        self._cluster, self._clock, self._outcomes = cluster, clock, outcomes
        self._undecided = {transaction.id: transaction for transaction in transactions}
        self._has_bid = contains_bid(transactions)
        self._request_count = 0
        self._is_resending = False
        self._refusal_counts: defaultdict[bytes, int] = defaultdict(int)
        self._refusers: defaultdict[tuple[bytes, str], set[Endpoint]] = defaultdict(set)
        # These appear to be past their expiry, so they are looked up instead of resent.
        self._overdue_ids: set[bytes] = set()

    async def run(self, deadline: float, fanout: int | None) -> None:
        """Gives each transaction an outcome, except those that appear to be past their expiry."""
        cluster, has_bid, get_size_bytes = self._cluster, self._has_bid, self._compute_size_bytes
        try:
            if time.monotonic() >= deadline:
                raise UnavailableError("the timeout passed before its next send")
            if not await cluster.dispatcher.run_submission(
                self._send, deadline, is_bid=has_bid, fanout=fanout, get_size_bytes=get_size_bytes
            ):
                # A refusal needs the answers of more validators.
                delay_s = RESEND_DELAY_S + get_size_bytes() / RESEND_BYTES_PER_S
                await cluster.poll_nodes(self._send, deadline, hedge_delay_s=delay_s)
        except UnavailableError as error:
            for transaction in self._undecided.values():
                self._outcomes[transaction.id] = Undetermined(transaction, str(error))

    def _list_sendable(self) -> list[Transaction]:
        return [signed for signed in self._undecided.values() if signed.id not in self._overdue_ids]

    def _compute_size_bytes(self) -> int:
        return sum(2 * len(transaction.encoding) for transaction in self._list_sendable())

    def _decide(self, transaction_id: bytes, outcome: Outcome) -> None:
        if self._undecided.pop(transaction_id, None):
            self._outcomes[transaction_id] = outcome

    async def _send(self, endpoint: Endpoint) -> bool | None:
        """Returns `True` once every transaction is decided or overdue."""
        if not (transactions := self._list_sendable()):
            return True
        ids = [transaction.id for transaction in transactions]
        encodings = [transaction.encoding.hex() for transaction in transactions]
        self._request_count += 1
        sent_at = time.monotonic()
        reply = await self._post_submissions(endpoint, encodings)
        if reply is None or not self._undecided:
            return True
        numbers = self._verify_blocks(reply)
        refusals: list[tuple[bytes, str]] = []
        # This time is not trusted: it only starts the lookup earlier or later.
        time_ms = self._clock.extrapolate_time_ms()
        failure: Failure | None = None
        for transaction_id, outcome in zip(ids, reply.outcomes, strict=True):
            match outcome:
                case IncludedReply(index, inclusion):
                    block = reply.blocks[index]
                    verify_inclusion(block.header, inclusion, transaction_id)
                    proofs = reply.configurations[: numbers[index]]
                    certificate = TransactionCertificate(1, proofs, block, inclusion)
                    self._decide(transaction_id, Committed(certificate))
                case FailedReply(Failure(code)) if code in REFUSAL_CODES:
                    refusals.append((transaction_id, code))
                case FailedReply(Failure("overloaded") as error) if reply.blocks:
                    # The validator certified a part, so a resend costs less than a lookup per id.
                    failure = error
                case FailedReply() if get_expiry_ms(transaction_id) <= time_ms:
                    # A validator that has pruned the lifetime refuses as `unavailable`.
                    self._overdue_ids.add(transaction_id)
                case FailedReply(Failure("expired")):
                    refusals.append((transaction_id, "expired"))
                case FailedReply(error):
                    failure = error
        if refusals:
            await self._cluster.update_configuration(endpoint)
        for transaction_id, code in refusals:
            self._record_refusal(endpoint, transaction_id, code)
        if failure or self._overdue_ids:
            # Later replies are then judged by the cluster's time, whatever the local clock says.
            self._clock.start_refreshing()
        if not self._list_sendable():
            return True
        if failure:
            raise NodeError(failure)
        if PendingReply() in reply.outcomes:
            # An honest validator answers so only after `WAIT_MS`.
            code = "unavailable" if time.monotonic() >= sent_at + WAIT_MS / 1000 else "pending"
            raise NodeError(Failure(code, "it returned no certificate"))
        return None

    async def _post_submissions(
        self, endpoint: Endpoint, encodings: list[str]
    ) -> SubmissionsReply | None:
        """May return `None`, to save the parsing, if another reply has decided the batch."""
        if self._has_bid and self._is_resending:
            return await self._cluster.coalescer.post_submissions(endpoint, encodings)
        try:
            value = await post_submissions(self._cluster.transport, endpoint, encodings)
        finally:
            self._is_resending = True
        return parse_submissions_reply(value, len(encodings)) if self._undecided else None

    def _verify_blocks(self, reply: SubmissionsReply) -> list[int]:
        """Returns the configuration number of each block."""
        cluster = self._cluster
        cluster.verifier.add_proofs(reply.configurations)
        hashes = [hash_value(proof.configuration) for proof in reply.configurations]
        numbers = []
        for block in reply.blocks:
            signed_hash = (block.header, *block.proof.descendants)[-1].configuration_hash
            numbers.append(hashes.index(signed_hash) + 1 if signed_hash in hashes else 0)
            cluster.verifier.verify_block(block, numbers[-1])
            cluster.observe_height(block.header.height)
        return numbers

    def _record_refusal(self, endpoint: Endpoint, transaction_id: bytes, code: str) -> None:
        refusers = self._refusers[transaction_id, code]
        refusers.add(endpoint)
        if code == "expired":
            if self._cluster.includes_honest(refusers):
                self._overdue_ids.add(transaction_id)
            return
        self._refusal_counts[transaction_id] += 1
        # A request that was not refused may have left a copy at a validator.
        is_always_refused = self._refusal_counts[transaction_id] == self._request_count
        has_enough_refusers = self._cluster.is_quorum(refusers) or (
            is_always_refused and self._cluster.includes_honest(refusers)
        )
        if has_enough_refusers and (transaction := self._undecided.get(transaction_id)):
            reason = "validators do not accept it at present"
            self._decide(transaction_id, Undetermined(transaction, reason, code))


def take_batch(queue: deque[Transaction], max_bytes: float) -> list[Transaction]:
    """Removes and returns at least one transaction."""
    batch = [queue.popleft()]
    size_bytes = len(batch[0].encoding)
    while queue and (size_bytes := size_bytes + len(queue[0].encoding)) <= max_bytes:
        batch.append(queue.popleft())
    return batch


async def send_batches(
    cluster: Cluster,
    clock: ClusterClock,
    transactions: Iterable[Transaction],
    deadline: float,
    fanout: int | None,
) -> dict[bytes, Outcome]:
    """Returns the outcomes by id, without the transactions that appear to be past their expiry."""
    queue = deque(transactions)
    outcomes: dict[bytes, Outcome] = {}
    # Batches start small and grow with the measured throughput, so that on a slow link some finish
    # early instead of all late. A bid must not wait for an earlier batch.
    min_bytes = MAX_BATCH_BYTES if contains_bid(queue) else MIN_BATCH_BYTES

    async def run_batches() -> None:
        size_bytes: float = min_bytes
        while queue:
            started_at = time.monotonic()
            batch = Batch(cluster, clock, take_batch(queue, size_bytes), outcomes)
            await batch.run(deadline, fanout)
            size_bytes *= TARGET_BATCH_DURATION_S / max(time.monotonic() - started_at, 0.001)
            size_bytes = min(max(size_bytes, min_bytes), MAX_BATCH_BYTES)

    async with asyncio.TaskGroup() as group:
        for _ in range(MAX_CONCURRENT_BATCH_COUNT):
            group.create_task(run_batches())
    return outcomes


async def look_up_overdue(
    cluster: Cluster, transactions: Sequence[Transaction], deadline: float
) -> dict[bytes, Outcome]:
    """Returns the outcomes by id, without the transactions that can still commit.

    The refusal `expired` is unsigned, and an earlier copy may have committed.
    """
    search = StatusSearch(cluster, (transaction.id for transaction in transactions))
    outcomes: dict[bytes, Outcome] = {}
    try:
        await search.run(deadline)
    except UnavailableError as error:
        outcomes = {signed.id: Undetermined(signed, str(error)) for signed in transactions}
    for transaction_id, status in search.statuses.items():
        if not isinstance(status, Pending):
            outcomes[transaction_id] = status
    return outcomes


async def submit_transactions(
    cluster: Cluster,
    clock: ClusterClock,
    transactions: Sequence[Transaction],
    deadline: float,
    fanout: int | None,
) -> list[Outcome]:
    if fanout is not None and fanout < 1:
        raise FormatError(f"fanout is {fanout}, expected at least 1")
    for transaction in transactions:
        if (chain_id := transaction.body.chain_id) != cluster.verifier.chain_id:
            raise FormatError(f"transaction {transaction.id.hex()} is for chain {chain_id.hex()}")
    outcomes: dict[bytes, Outcome] = {}
    undecided, round_count = {transaction.id: transaction for transaction in transactions}, 0
    while undecided:
        if round_count:
            await asyncio.sleep(min(compute_backoff_s(round_count), deadline - time.monotonic()))
        round_count += 1
        outcomes |= await send_batches(cluster, clock, undecided.values(), deadline, fanout)
        if overdue := [signed for signed in undecided.values() if signed.id not in outcomes]:
            outcomes |= await look_up_overdue(cluster, overdue, deadline)
        undecided = {signed.id: signed for signed in overdue if signed.id not in outcomes}

    failed_bids = {
        bid.id: bid for bid in transactions if is_failure(outcomes[bid.id]) and is_sealed_bid(bid)
    }
    get_lookup = cache(partial(BidCopyLookup, cluster, clock, deadline=deadline))

    async def check_other_copies(transaction_id: bytes) -> None:
        bid = failed_bids[transaction_id]
        assert isinstance(bid.body.operation, SubmitBid)
        lookup = get_lookup(bytes(bid.body.operation.auction_id), bytes(bid.body.sender))
        max_lookup_count = max(MAX_COPY_LOOKUP_COUNT // len(failed_bids), MIN_COPY_LOOKUPS_PER_BID)
        if outcome := await find_other_copy(lookup, clock, bid, deadline, max_lookup_count):
            outcomes[transaction_id] = outcome

    if failed_bids:
        await run_lookups(check_other_copies, failed_bids)
    return [outcomes[transaction.id] for transaction in transactions]


def is_sealed_bid(transaction: Transaction) -> bool:
    operation = transaction.body.operation
    return isinstance(operation, SubmitBid) and is_sealed_payload(bytes(operation.payload))


async def find_other_copy(
    lookup: BidCopyLookup,
    clock: ClusterClock,
    bid: Transaction,
    deadline: float,
    max_lookup_count: int,
) -> Committed | Undetermined | None:
    """Returns `None` if no other copy of `bid` has succeeded."""
    try:
        time_ms = await clock.estimate_time_ms(deadline) + MAX_CLIENT_SKEW_MS
        if is_renewable(bid.body) and not list_other_indexes(bid.body, time_ms):
            return None
        return await lookup.find_accepted_copy(bid, time_ms, max_lookup_count)
    except (NotFoundError, UnavailableError) as error:
        return Undetermined(bid, f"another copy of the sealed bid may have succeeded: {error}")
