"""The status of a transaction by its id, also after the validators have pruned its blocks.

An archive is not trusted and signs nothing. It proves a commit with a certificate, and an expiry
only by serving every block that could hold the transaction.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterable
from contextlib import aclosing, suppress
from typing import Literal

from .certificates import BlockEntry, InclusionProof, TransactionCertificate
from .clock import ClusterClock
from .cluster import Cluster, Signers, is_not_retained
from .codec import encode, from_json, get_codec
from .errors import DaltonError, UnavailableError
from .files import Endpoint
from .history import HeaderStream
from .outcomes import Committed, Expired, Pending
from .replies import BlockAtReply, BlockReply, CommittedReply, ExpiredReply, TransactionReply
from .transport import NodeError
from .verifier import MAX_LIFETIME_MS, MerkleTree, get_expiry_ms, hash_value, require

MAX_CONCURRENT_LOOKUP_COUNT = 32
# How long the archives may take for one certificate before the blocks are scanned instead.
ARCHIVE_TIMEOUT_S = 5.0
MAX_SCAN_POSITION_COUNT = 1 << 18

Status = Committed | Expired | Pending


async def run_lookups(look_up: Callable[[bytes], Awaitable[None]], ids: Iterable[bytes]) -> None:
    """Calls `look_up` for each id, latest expiry first, until a call fails."""
    # An id starts with its expiry.
    remaining_ids = iter(sorted(ids, reverse=True))

    async def run_worker() -> None:
        for transaction_id in remaining_ids:
            await look_up(transaction_id)

    workers = [asyncio.create_task(run_worker()) for _ in range(MAX_CONCURRENT_LOOKUP_COUNT)]
    try:
        await asyncio.gather(*workers)
    finally:
        for worker in workers:
            worker.cancel()
        await asyncio.gather(*workers, return_exceptions=True)


class TransactionLookup:
    """Collects the nodes' answers about one id."""

    def __init__(self, cluster: Cluster, transaction_id: bytes) -> None:
        self._cluster, self._id = cluster, transaction_id
        self.expiry_signers: Signers = {}
        self._pending_endpoints: set[Endpoint] = set()
        self._pruned_endpoints: set[Endpoint] = set()

    def is_pruned(self) -> bool:
        """Returns whether an honest validator lacks a block that could hold the transaction."""
        return self._cluster.includes_honest(self._pruned_endpoints)

    async def poll_validators(self, deadline: float) -> Status | None:
        """Returns `None` if an honest validator has pruned the blocks."""

        async def request_status(endpoint: Endpoint) -> Status | Literal[False] | None:
            return await self.request_status(endpoint) or (False if self.is_pruned() else None)

        status = await self._cluster.poll_nodes(
            request_status, deadline, include_archives=True, is_widening=True
        )
        return status or None

    async def poll_archives(self, deadline: float) -> Committed | None:
        """Returns `None` once each archive has answered without a certificate, or is demoted."""
        cluster = self._cluster
        unanswered = set(cluster.archives)

        async def request_certificate(archive: Endpoint) -> Committed | Literal[False] | None:
            try:
                if isinstance(status := await self.request_status(archive), Committed):
                    return status
            except DaltonError as error:
                cluster.demote(archive, str(error))
            unanswered.discard(archive)
            return False if all(map(cluster.is_demoted, unanswered)) else None

        committed = await cluster.poll_nodes(
            request_certificate, deadline, include_archives=True, include_validators=False
        )
        return committed or None

    async def request_status(self, endpoint: Endpoint) -> Committed | Expired | Pending | None:
        cluster = self._cluster
        try:
            value = await cluster.transport.fetch_json(endpoint, f"transactions/{self._id.hex()}")
        except NodeError as error:
            if not is_not_retained(error):
                raise
            await cluster.update_configuration(endpoint)
            self._pruned_endpoints.add(endpoint)
            return None
        match get_codec(TransactionReply).from_json(value):
            case CommittedReply(certificate):
                cluster.verifier.verify_transaction(certificate, self._id)
                cluster.observe_height(certificate.block.header.height)
                return Committed(certificate)
            case ExpiredReply():
                key = await cluster.verify_statement(endpoint, value, b"\0" + self._id)
                self.expiry_signers[endpoint] = key
                return Expired() if cluster.is_attested(self.expiry_signers) else None
        await cluster.update_configuration(endpoint)
        self._pending_endpoints.add(endpoint)
        return Pending() if cluster.includes_honest(self._pending_endpoints) else None


class EntryStream(HeaderStream[tuple[int, list[Committed]]]):
    """Yields each block's time, and those of its transactions whose entry `is_selected`."""

    PARAMETER = "include_entries"

    def __init__(
        self, cluster: Cluster, first_height: int, is_selected: Callable[[BlockEntry], bool]
    ) -> None:
        super().__init__(cluster, first_height)
        self._is_selected = is_selected

    def _verify_content(self, reply: BlockReply) -> tuple[int, list[Committed]]:
        header, entries = reply.block.header, reply.entries or ()
        tree = MerkleTree(map(encode, entries))
        require(tree.get_root() == header.transactions_root, "it withheld or altered an entry")
        configurations = self._cluster.verifier.get_proofs(reply.configuration_number)
        proofs = (
            InclusionProof(index, entry, tree.get_path(index))
            for index, entry in enumerate(entries)
            if self._is_selected(entry)
        )
        certificates = (TransactionCertificate(1, configurations, reply.block, p) for p in proofs)
        return header.time_ms, list(map(Committed, certificates))


class StatusSearch:
    """Finds the status of each id. After an `UnavailableError`, `statuses` has those found."""

    def __init__(
        self, cluster: Cluster, ids: Iterable[bytes], *, stops_at_success: bool = False
    ) -> None:
        self._cluster, self._undecided = cluster, set(ids)
        self._stops_at_success = stops_at_success
        self.statuses: dict[bytes, Status] = {}
        for transaction_id in self._undecided & cluster.scanned_until_ms.keys():
            if cluster.scanned_until_ms[transaction_id] >= get_expiry_ms(transaction_id):
                self._decide(transaction_id, Expired())

    async def run(self, deadline: float) -> None:
        await self.request_statuses(deadline)
        await self.scan_history(deadline)

    def has_undecided_ids(self) -> bool:
        return bool(self._undecided)

    def find_success(self) -> Committed | None:
        commits = (status for status in self.statuses.values() if isinstance(status, Committed))
        return next((committed for committed in commits if committed.is_success), None)

    def _decide(self, transaction_id: bytes, status: Status) -> None:
        self._undecided.discard(transaction_id)
        self.statuses.setdefault(transaction_id, status)
        if self._stops_at_success and isinstance(status, Committed) and status.is_success:
            self._undecided.clear()

    async def request_statuses(self, deadline: float) -> None:
        """Leaves undecided only pruned ids of which no archive gave a certificate."""
        cluster, pruned_until_ms = self._cluster, -1

        async def ask_validators(transaction_id: bytes) -> None:
            nonlocal pruned_until_ms
            expiry_ms = get_expiry_ms(transaction_id)
            # Validators prune the oldest blocks first.
            if expiry_ms <= pruned_until_ms or not self._undecided:
                return
            if status := await TransactionLookup(cluster, transaction_id).poll_validators(deadline):
                if status == Expired():
                    self._save_position(transaction_id, expiry_ms)
                self._decide(transaction_id, status)
            else:
                pruned_until_ms = max(pruned_until_ms, expiry_ms)

        async def ask_archives(transaction_id: bytes) -> None:
            if not self._undecided:
                return
            lookup = TransactionLookup(cluster, transaction_id)
            step_deadline = min(deadline, time.monotonic() + ARCHIVE_TIMEOUT_S)
            if committed := await lookup.poll_archives(step_deadline):
                self._decide(transaction_id, committed)

        await run_lookups(ask_validators, self._undecided)
        if cluster.archives:
            # The scan decides what failed archives leave open.
            with suppress(UnavailableError):
                await run_lookups(ask_archives, self._undecided)

    async def scan_history(self, deadline: float) -> None:
        try:
            while self._undecided:
                await self._scan_blocks(deadline)
        except UnavailableError as error:
            cause = error if self._cluster.archives else "endpoints lists no archive"
            raise UnavailableError(
                f"the validators have pruned the transaction's blocks: {cause}"
            ) from error

    def _get_start_ms(self, transaction_id: bytes) -> int:
        """Returns a time before which no block holds the transaction."""
        earliest_ms = max(0, get_expiry_ms(transaction_id) - MAX_LIFETIME_MS)
        return self._cluster.scanned_until_ms.get(transaction_id, earliest_ms)

    async def _scan_blocks(self, deadline: float) -> None:
        """Reads the earliest unread lifetime of an undecided id, and those that overlap with it."""
        # An id starts with its expiry, so the last one expires first.
        ids = sorted(self._undecided, reverse=True)
        time_ms = min(map(self._get_start_ms, ids))
        first_height = await self._find_height(time_ms, deadline)
        stream = EntryStream(self._cluster, first_height, lambda entry: entry.id in self._undecided)
        try:
            async with aclosing(stream.iterate_blocks(deadline=deadline)) as blocks:
                async for time_ms, commits in blocks:
                    for committed in commits:
                        self._decide(committed.id, committed)
                    while ids and (ids[-1] in self.statuses or get_expiry_ms(ids[-1]) <= time_ms):
                        self._save_position(ids[-1], time_ms)
                        self._decide(ids.pop(), Expired())
                    if not self._undecided or time_ms < get_expiry_ms(ids[-1]) - MAX_LIFETIME_MS:
                        return
        finally:
            for transaction_id in ids:
                self._save_position(transaction_id, time_ms)

    def _save_position(self, transaction_id: bytes, time_ms: int) -> None:
        positions = self._cluster.scanned_until_ms
        if transaction_id in self._undecided and time_ms > self._get_start_ms(transaction_id):
            positions[transaction_id] = time_ms
            if len(positions) > MAX_SCAN_POSITION_COUNT:
                positions.popitem(last=False)

    async def _find_height(self, time_ms: int, deadline: float) -> int:
        """Returns the height of the first block whose time is at least `time_ms`."""
        cluster = self._cluster
        # This learns an honest validator's configuration. Without it, an archive could serve a
        # fork that a retired validator set has signed.
        await ClusterClock(cluster).get_time_ms(deadline)

        async def request_height(endpoint: Endpoint) -> int:
            value = await cluster.transport.fetch_json(endpoint, f"blocks?time_ms={time_ms}")
            reply = from_json(BlockAtReply, value)
            await cluster.follow_configurations(endpoint, reply.configuration_number)
            cluster.verifier.verify_block(reply.block, reply.configuration_number)
            header, parent = reply.block.header, reply.parent
            is_first = header.parent_hash == hash_value(parent) and parent.time_ms < time_ms
            require(
                time_ms <= header.time_ms and (is_first or header.height == 1),
                f"block {header.height} is not the first at time {time_ms}",
            )
            return header.height

        return await cluster.poll_nodes(request_height, deadline, include_archives=True)
