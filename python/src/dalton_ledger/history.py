"""Certified history: auction results, settlements and the block stream."""

import asyncio
import math
import random
import time
from abc import ABC, abstractmethod
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Collection
from contextlib import aclosing, asynccontextmanager
from dataclasses import dataclass
from enum import Enum, auto
from typing import ClassVar, Generic, TypeVar

from .certificates import EventCertificate
from .chain import BlockHeader
from .cluster import Cluster, compute_backoff_s, is_not_retained
from .codec import from_json
from .errors import DaltonError, UnavailableError
from .events import LedgerEvent
from .files import Endpoint
from .replies import BlockReply, EventReply
from .verifier import EVENTS_PREFIX, hash_value, require, verify_event_proof

T = TypeVar("T", covariant=True)
MAX_STREAM_LAG_S = 3.0
# A timeout after this much of a block has arrived may be due to the client's own link.
MIN_PARTIAL_BLOCK_BYTES = 16_000
MAX_STREAM_EXTENSION_S = 600.0


@dataclass(frozen=True)
class Certified(Generic[T]):
    """A verified `value`, and the `certificate` that proves it to anyone with the genesis file."""

    value: T
    certificate: EventCertificate


@dataclass(frozen=True)
class Block:
    """A verified header with all of its block's ledger events."""

    header: BlockHeader
    events: tuple[Certified[LedgerEvent], ...]


class Absence(Enum):
    """Why the nodes gave no certificate of an event."""

    # More than f stake says that there is no such event.
    ATTESTED = auto()
    # A node says so, and more than f stake either agrees or lacks the blocks.
    CLAIMED = auto()
    # More than f stake and every archive lack the blocks or the auction, and every validator has
    # answered, because a single one may hold the event.
    NOT_RETAINED = auto()


async def fetch_event(
    cluster: Cluster,
    path: str,
    verify: Callable[[EventCertificate], T],
    deadline: float,
    accepted_absences: Collection[Absence],
) -> Certified[T] | Absence:
    """Asks the nodes until one has a certificate, or one of `accepted_absences` holds."""
    deniers: set[Endpoint] = set()
    pruned: set[Endpoint] = set()

    def find_absence() -> Absence | None:
        is_pruned = cluster.includes_honest(pruned) and pruned >= {*cluster.archives}
        conditions = {
            Absence.ATTESTED: cluster.includes_honest(deniers),
            Absence.CLAIMED: bool(deniers) and cluster.includes_honest(deniers | pruned),
            Absence.NOT_RETAINED: is_pruned and pruned | deniers >= {*cluster.rank_endpoints()},
        }
        return next((a for a in Absence if a in accepted_absences and conditions[a]), None)

    async def request_event(endpoint: Endpoint) -> Certified[T] | Absence | None:
        try:
            reply = from_json(EventReply, await cluster.transport.fetch_json(endpoint, path))
        except DaltonError as error:
            if is_not_retained(error):
                await cluster.update_configuration(endpoint)
                pruned.add(endpoint)
                if absence := find_absence():
                    return absence
            raise
        if reply.certificate is None:
            await cluster.update_configuration(endpoint)
            deniers.add(endpoint)
            return find_absence()
        value = verify(reply.certificate)
        cluster.observe_height(reply.certificate.block.header.height)
        return Certified(value, reply.certificate)

    return await cluster.poll_nodes(
        request_event, deadline, include_archives=True, is_widening=True
    )


def select_stream_node(
    cluster: Cluster, ranking: list[Endpoint], *, prefers_archive: bool
) -> Endpoint:
    archives = [e for e in ranking if e.validator is None and not cluster.is_demoted(e)]
    if prefers_archive and archives:
        return archives[0]
    # Near faulty validators must not pass an ever longer timeout among themselves.
    stakes = list(map(cluster.get_stake, ranking))
    if cluster.stream_extension_s > MAX_STREAM_LAG_S and any(stakes):
        return random.SystemRandom().choices(ranking, stakes)[0]
    return ranking[0]


class HeaderStream(ABC, Generic[T]):
    """Yields the content of each block once and in order, from whichever node keeps up."""

    # The query parameter that selects the content.
    PARAMETER: ClassVar[str]

    def __init__(self, cluster: Cluster, first_height: int) -> None:
        self._cluster, self._next_height = cluster, first_height
        self._parent: BlockHeader | None = None
        # When the wait for the next block ends.
        self._deadline = math.inf

    async def iterate_blocks(
        self, timeout_s: float = math.inf, *, deadline: float = math.inf
    ) -> AsyncGenerator[T, None]:
        """Raises `UnavailableError` after `timeout_s` without a block, or at `deadline`."""
        cluster, round_count, prefers_archive = self._cluster, 0, False
        self._deadline = min(deadline, time.monotonic() + timeout_s)
        reasons: dict[str, str] = {}
        # Each node is asked once per round, however many there are and however long that takes.
        failed: set[Endpoint] = set()
        while time.monotonic() < self._deadline:
            untried = [e for e in cluster.rank_endpoints(include_archives=True) if e not in failed]
            if not untried:
                failed, round_count = set(), round_count + 1
                await asyncio.sleep(compute_backoff_s(round_count))
                continue
            endpoint = select_stream_node(cluster, untried, prefers_archive=prefers_archive)
            partial_line = bytearray()
            try:
                async with aclosing(self._follow_node(endpoint, partial_line)) as blocks:
                    async for block in blocks:
                        yield block
                        self._deadline = min(deadline, time.monotonic() + timeout_s)
                        failed, round_count = set(), 0
            except (DaltonError, TimeoutError) as error:
                failed.add(endpoint)
                prefers_archive = is_not_retained(error)
                reasons[endpoint.address] = str(error) or "it fell behind"
                cluster.demote(endpoint, reasons[endpoint.address])
                if isinstance(error, TimeoutError) and len(partial_line) >= MIN_PARTIAL_BLOCK_BYTES:
                    # The next node gets twice the time. This one gains nothing by sending slowly.
                    cluster.stream_extension_s = min(
                        2 * cluster.stream_extension_s + MAX_STREAM_LAG_S, MAX_STREAM_EXTENSION_S
                    )
        raise UnavailableError(f"no block at height {self._next_height} in time ({reasons})")

    async def _follow_node(
        self, endpoint: Endpoint, partial_line: bytearray
    ) -> AsyncGenerator[T, None]:
        """Fails once the time spent waiting exceeds the block time that has passed by a margin."""
        cluster, lag_s = self._cluster, 0.0
        path = f"stream?{self.PARAMETER}=true&first_height={self._next_height}"
        async with aclosing(cluster.transport.stream_json(endpoint, path, partial_line)) as values:
            while True:
                start = time.monotonic()
                interval_s = (
                    cluster.verifier.get_configuration().parameters.block_interval_ms / 1000
                )
                timeout_s = MAX_STREAM_LAG_S + interval_s - lag_s
                async with self._limit_wait(timeout_s, partial_line):
                    reply = from_json(BlockReply, await anext(values))
                    await cluster.follow_configurations(endpoint, reply.configuration_number)
                waited_s, header = time.monotonic() - start, reply.block.header
                self._verify_header(reply)
                block = self._verify_content(reply)
                if self._parent:
                    block_time_s = (header.time_ms - self._parent.time_ms) / 1000
                    lag_s = max(0, lag_s + waited_s - block_time_s)
                    cluster.stream_extension_s = max(0, cluster.stream_extension_s - block_time_s)
                self._parent, self._next_height = header, header.height + 1
                cluster.observe_height(header.height)
                yield block

    @asynccontextmanager
    async def _limit_wait(self, timeout_s: float, partial_line: bytearray) -> AsyncIterator[None]:
        """Extends `timeout_s` once if a large block is arriving then, but not past the deadline."""
        loop = asyncio.get_running_loop()

        def shorten_timeout() -> None:
            is_arriving = len(partial_line) >= MIN_PARTIAL_BLOCK_BYTES
            extension_s = self._cluster.stream_extension_s if is_arriving else 0
            if not timeout.expired() and time.monotonic() + extension_s < self._deadline:
                timeout.reschedule(loop.time() + extension_s)

        async with asyncio.timeout(self._deadline - time.monotonic()) as timeout:
            timer = loop.call_later(timeout_s, shorten_timeout)
            try:
                yield
            finally:
                timer.cancel()

    def _verify_header(self, reply: BlockReply) -> None:
        verifier, header = self._cluster.verifier, reply.block.header
        require(header.height == self._next_height, f"it sent height {header.height} out of order")
        verifier.verify_block(reply.block, reply.configuration_number)
        if self._parent:
            require(header.parent_hash == hash_value(self._parent), "the block has another parent")

    @abstractmethod
    def _verify_content(self, reply: BlockReply) -> T:
        """Returns the content of a block whose header is verified."""


class BlockStream(HeaderStream[Block]):
    PARAMETER = "include_events"

    def _verify_content(self, reply: BlockReply) -> Block:
        verifier, header, proofs = self._cluster.verifier, reply.block.header, reply.events or ()
        has_events = header.state_changes_hash.startswith(EVENTS_PREFIX)
        require(proofs or not has_events, "it withheld the events")
        configurations = verifier.get_proofs(reply.configuration_number)
        events = []
        for index, proof in enumerate(proofs):
            verify_event_proof(header, proof)
            is_complete = (proof.index, proof.commitment.event_count) == (index, len(proofs))
            require(is_complete, "it withheld an event")
            certificate = EventCertificate(1, configurations, reply.block, proof)
            events.append(Certified(proof.event, certificate))
        return Block(header, tuple(events))
