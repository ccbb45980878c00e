"""The status of a transaction by its id, also after the validators have pruned its blocks.

An archive is not trusted and signs nothing. It proves a commit with a certificate, and an expiry
only by serving every block that could hold the transaction.
"""

import asyncio
import time
from collections.abc import Collection, Iterable
from contextlib import aclosing, suppress

from .certificates import InclusionProof, TransactionCertificate
from .clock import ClusterClock
from .cluster import MAX_BACKOFF_S, Cluster, Signers
from .codec import encode, from_json, get_codec
from .errors import DaltonError, UnavailableError
from .files import Endpoint
from .history import HeaderStream
from .outcomes import Committed, Expired, Pending
from .replies import BlockAtReply, BlockReply, CommittedReply, ExpiredReply, TransactionReply
from .transport import NodeError
from .verifier import MAX_LIFETIME_MS, MerkleTree, get_expiry_ms, hash_value, require

MAX_CONCURRENT_LOOKUP_COUNT = 32
# How long one step of a search of the archives may take before the search starts over.
ARCHIVE_TIMEOUT_S = 5.0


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

    async def find_status(self, deadline: float) -> Committed | Expired | Pending:
        async def request_status(
            endpoint: Endpoint,
        ) -> Committed | Expired | Pending | ArchiveSearch | None:
            status = await self.request_status(endpoint)
            return status or (
                ArchiveSearch(self._cluster, [self._id]) if self.is_pruned() else None
            )

        status = await self._cluster.poll_nodes(request_status, deadline, include_archives=True)
        if not isinstance(status, ArchiveSearch):
            return status
        await status.run(deadline)
        return status.outcomes[self._id]

    async def request_status(self, endpoint: Endpoint) -> Committed | Expired | Pending | None:
        cluster = self._cluster
        try:
            value = await cluster.transport.fetch_json(endpoint, f"transactions/{self._id.hex()}")
        except NodeError as error:
            if error.code != "not_retained":
                raise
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
        self._pending_endpoints.add(endpoint)
        return Pending() if cluster.includes_honest(self._pending_endpoints) else None


class EntryStream(HeaderStream[tuple[int, list[Committed]]]):
    """Yields each block's time, and those of its transactions that have one of `ids`."""

    PARAMETER = "include_entries"

    def __init__(self, cluster: Cluster, first_height: int, ids: Collection[bytes]) -> None:
        super().__init__(cluster, first_height)
        self._ids = ids

    def _verify_content(self, reply: BlockReply) -> tuple[int, list[Committed]]:
        header, entries = reply.block.header, reply.entries or ()
        tree = MerkleTree(map(encode, entries))
        require(tree.get_root() == header.transactions_root, "it withheld or altered an entry")
        configurations = self._cluster.verifier.get_proofs(reply.configuration_number)
        proofs = (
            InclusionProof(index, entry, tree.get_path(index))
            for index, entry in enumerate(entries)
            if entry.id in self._ids
        )
        certificates = (TransactionCertificate(1, configurations, reply.block, p) for p in proofs)
        return header.time_ms, list(map(Committed, certificates))


class ArchiveSearch:
    """Decides transactions whose blocks the validators have pruned."""

    def __init__(self, cluster: Cluster, ids: Iterable[bytes]) -> None:
        self._cluster, self._undecided = cluster, set(ids)
        self.outcomes: dict[bytes, Committed | Expired] = {}
        # No block with an earlier time holds an undecided transaction.
        self._scanned_until_ms = 0

    async def run(self, deadline: float) -> None:
        """Raises `UnavailableError` if an attempt fails after `deadline`.

        A scan that advances is not interrupted, or a long one could never finish.
        """
        endpoints = self._cluster.rank_endpoints(include_archives=True)
        archives = [endpoint for endpoint in endpoints if endpoint.validator is None]
        while self._undecided:
            for archive in archives:
                await self._request_certificates(archive)
            try:
                while self._undecided:
                    await self._scan_blocks()
            except UnavailableError as error:
                if time.monotonic() >= deadline:
                    cause = error if archives else "endpoints lists no archive"
                    raise UnavailableError(
                        f"the validators have pruned the transaction's blocks: {cause}"
                    ) from error
                await asyncio.sleep(MAX_BACKOFF_S)

    def _decide(self, transaction_id: bytes, outcome: Committed | Expired) -> None:
        self._undecided.discard(transaction_id)
        self.outcomes.setdefault(transaction_id, outcome)

    async def _request_certificates(self, archive: Endpoint) -> None:
        ids = iter(list(self._undecided))

        async def request_until_failure() -> None:
            # The scan decides what a failed archive leaves open.
            with suppress(DaltonError, TimeoutError):
                for transaction_id in ids:
                    lookup = TransactionLookup(self._cluster, transaction_id)
                    async with asyncio.timeout(ARCHIVE_TIMEOUT_S):
                        status = await lookup.request_status(archive)
                    if isinstance(status, Committed):
                        self._decide(transaction_id, status)

        async with asyncio.TaskGroup() as group:
            for _ in range(MAX_CONCURRENT_LOOKUP_COUNT):
                group.create_task(request_until_failure())

    async def _scan_blocks(self) -> None:
        """Reads the lifetime of the earliest undecided id, and those that overlap with it."""
        # An id starts with its expiry, so the last one expires first.
        ids = sorted(self._undecided, reverse=True)
        start_ms = max(get_expiry_ms(ids[-1]) - MAX_LIFETIME_MS, self._scanned_until_ms)
        stream = EntryStream(self._cluster, await self._find_height(start_ms), self._undecided)
        async with aclosing(stream.iterate_blocks(ARCHIVE_TIMEOUT_S)) as blocks:
            async for time_ms, commits in blocks:
                self._scanned_until_ms = time_ms
                for committed in commits:
                    self._decide(committed.id, committed)
                while ids and (ids[-1] in self.outcomes or get_expiry_ms(ids[-1]) <= time_ms):
                    self._decide(ids.pop(), Expired())
                if not ids or time_ms < get_expiry_ms(ids[-1]) - MAX_LIFETIME_MS:
                    return

    async def _find_height(self, time_ms: int) -> int:
        """Returns the height of the first block whose time is at least `time_ms`."""
        cluster, deadline = self._cluster, time.monotonic() + ARCHIVE_TIMEOUT_S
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
