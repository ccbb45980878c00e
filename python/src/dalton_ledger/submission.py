"""Resends the same bytes until each transaction has a definite outcome."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence

from .certificates import TransactionCertificate
from .cluster import Cluster
from .codec import from_json
from .errors import DaltonError, FormatError, UnavailableError
from .files import Endpoint
from .lookup import MAX_CONCURRENT_LOOKUP_COUNT, ArchiveSearch, TransactionLookup
from .operations import SubmitBid, WithdrawBid
from .outcomes import Committed, Expired, Outcome, Undetermined
from .replies import (
    FailedReply,
    Failure,
    IncludedReply,
    PendingReply,
    SubmissionsReply,
)
from .transactions import Transaction
from .transport import NodeError
from .verifier import get_expiry_ms, hash_value, require, verify_inclusion

# It keeps the body below the 1 MiB that aiohttp sends in one piece.
MAX_BATCH_BYTES = 400_000
MAX_CONCURRENT_BATCH_COUNT = 8
WAIT_MS = 5_000
RESEND_DELAY_S = 2.0
# The client has checked everything else that a validator may refuse for good.
REFUSAL_CODES = ("unknown_sender", "expiry_too_far")


class Batch:
    """The transactions of one request, which has only the undecided ones when it is resent."""

    def __init__(
        self, cluster: Cluster, transactions: list[Transaction], outcomes: dict[bytes, Outcome]
    ) -> None:
        self._cluster, self._outcomes = cluster, outcomes
        self._undecided = {transaction.id: transaction for transaction in transactions}
        self._request_count = 0
        self._refusal_counts: defaultdict[bytes, int] = defaultdict(int)
        self._refusers: defaultdict[tuple[bytes, str], set[Endpoint]] = defaultdict(set)
        self._lookups: dict[bytes, TransactionLookup] = {}

    async def run(self, deadline: float, fanout: int | None) -> None:
        operations = (transaction.body.operation for transaction in self._undecided.values())
        has_bid = any(isinstance(operation, SubmitBid | WithdrawBid) for operation in operations)
        cluster = self._cluster
        try:
            if not await cluster.dispatcher.run_submission(
                self._send, deadline, is_bid=has_bid, fanout=fanout
            ):
                # A refusal or an expiry needs the answers of more validators.
                await cluster.poll_nodes(self._send, deadline, hedge_delay_s=RESEND_DELAY_S)
            await self._search_archives(deadline)
        except UnavailableError as error:
            for transaction in self._undecided.values():
                self._outcomes[transaction.id] = Undetermined(transaction, str(error))

    async def _search_archives(self, deadline: float) -> None:
        search = ArchiveSearch(self._cluster, self._undecided)
        try:
            await search.run(deadline)
        finally:
            for transaction_id, outcome in search.outcomes.items():
                self._decide(transaction_id, outcome)

    def _decide(self, transaction_id: bytes, outcome: Outcome) -> None:
        if self._undecided.pop(transaction_id, None):
            self._outcomes[transaction_id] = outcome

    async def _send(self, endpoint: Endpoint) -> bool | None:
        """Returns `True` once every transaction is decided, or can be only by an archive."""
        ids = list(self._undecided)
        if not ids:
            return True
        encodings = [transaction.encoding.hex() for transaction in self._undecided.values()]
        self._request_count += 1
        body = {"transactions": encodings, "wait_ms": WAIT_MS}
        sent_at = time.monotonic()
        value = await self._cluster.transport.fetch_json(endpoint, "submissions", body)
        if not self._undecided:
            return True
        reply = from_json(SubmissionsReply, value)
        count = len(reply.outcomes)
        require(count == len(ids), f"it gave {count} outcomes for {len(ids)} transactions")
        numbers = self._verify_blocks(reply)
        expired_ids: list[bytes] = []
        failure: Failure | None = None
        for transaction_id, outcome in zip(ids, reply.outcomes, strict=True):
            match outcome:
                case IncludedReply(index, inclusion):
                    require(index < len(reply.blocks), f"block_index {index} is out of range")
                    block = reply.blocks[index]
                    verify_inclusion(block.header, inclusion, transaction_id)
                    proofs = reply.configurations[: numbers[index]]
                    certificate = TransactionCertificate(1, proofs, block, inclusion)
                    self._decide(transaction_id, Committed(certificate))
                case FailedReply(Failure("expired")):
                    expired_ids.append(transaction_id)
                case FailedReply(Failure(code)) if code in REFUSAL_CODES:
                    self._record_refusal(endpoint, transaction_id, code)
                case FailedReply(error):
                    failure = error
                    # A validator that has pruned the lifetime refuses as `unavailable`. The local
                    # time is not trusted: it only starts the lookup earlier or later.
                    if get_expiry_ms(transaction_id) <= time.time() * 1000:
                        expired_ids.append(transaction_id)
        await self._look_up_expired(endpoint, expired_ids)
        if all(lookup and lookup.is_pruned() for lookup in map(self._lookups.get, self._undecided)):
            return True
        if failure:
            raise NodeError(failure)
        if PendingReply() in reply.outcomes:
            # An honest validator answers so only after `WAIT_MS`.
            code = "unavailable" if time.monotonic() >= sent_at + WAIT_MS / 1000 else "pending"
            raise NodeError(Failure(code, "it returned no certificate"))
        return None

    def _verify_blocks(self, reply: SubmissionsReply) -> list[int]:
        """Returns the configuration number of each block."""
        cluster = self._cluster
        require(len(reply.blocks) <= len(reply.outcomes), "it gave more blocks than outcomes")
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
        self._refusal_counts[transaction_id] += 1
        # A request that was not refused may have left a copy at a validator.
        is_always_refused = self._refusal_counts[transaction_id] == self._request_count
        has_enough_refusers = self._cluster.is_quorum(refusers) or (
            is_always_refused and self._cluster.includes_honest(refusers)
        )
        if has_enough_refusers and (transaction := self._undecided.get(transaction_id)):
            reason = "validators do not accept it at present"
            self._decide(transaction_id, Undetermined(transaction, reason, code))

    async def _look_up_expired(self, endpoint: Endpoint, ids: list[bytes]) -> None:
        """The refusal `expired` is unsigned, and an earlier copy may have committed."""

        async def look_up(transaction_id: bytes) -> None:
            lookup = TransactionLookup(self._cluster, transaction_id)
            lookup = self._lookups.setdefault(transaction_id, lookup)
            if transaction_id in self._undecided and endpoint not in lookup.expiry_signers:
                status = await lookup.request_status(endpoint)
                if isinstance(status, Committed | Expired):
                    self._decide(transaction_id, status)

        # A failed lookup must not keep the later ids undecided.
        last_error = None
        for start in range(0, len(ids), MAX_CONCURRENT_LOOKUP_COUNT):
            lookups = map(look_up, ids[start : start + MAX_CONCURRENT_LOOKUP_COUNT])
            for error in filter(None, await asyncio.gather(*lookups, return_exceptions=True)):
                if not isinstance(error, DaltonError):
                    raise error
                last_error = error
        if last_error and self._undecided:
            raise last_error


def split_batches(transactions: Sequence[Transaction]) -> Iterator[list[Transaction]]:
    batch: list[Transaction] = []
    size = 0
    for transaction in {transaction.id: transaction for transaction in transactions}.values():
        size += len(transaction.encoding)
        if size > MAX_BATCH_BYTES:
            yield batch
            batch, size = [], len(transaction.encoding)
        batch.append(transaction)
    if batch:
        yield batch


async def submit_transactions(
    cluster: Cluster, transactions: Sequence[Transaction], deadline: float, fanout: int | None
) -> list[Outcome]:
    if fanout is not None and fanout < 1:
        raise FormatError(f"fanout is {fanout}, expected at least 1")
    for transaction in transactions:
        if (chain_id := transaction.body.chain_id) != cluster.verifier.chain_id:
            raise FormatError(f"transaction {transaction.id.hex()} is for chain {chain_id.hex()}")
    outcomes: dict[bytes, Outcome] = {}
    batches = split_batches(transactions)

    async def run_batches() -> None:
        for batch in batches:
            await Batch(cluster, batch, outcomes).run(deadline, fanout)

    async with asyncio.TaskGroup() as group:
        for _ in range(MAX_CONCURRENT_BATCH_COUNT):
            group.create_task(run_batches())
    return [outcomes[transaction.id] for transaction in transactions]
