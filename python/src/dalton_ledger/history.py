"""Certified history: auction results, settlements and the block stream."""

import asyncio
import time
from abc import ABC, abstractmethod
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing
from dataclasses import dataclass
from typing import ClassVar, Generic, Literal, TypeVar

from .certificates import EventCertificate
from .chain import BlockHeader
from .cluster import Cluster, compute_backoff_s
from .codec import from_json
from .errors import DaltonError, UnavailableError
from .events import LedgerEvent
from .files import Endpoint
from .replies import BlockReply, EventReply
from .verifier import EVENTS_PREFIX, hash_value, require, verify_event_proof

T = TypeVar("T", covariant=True)
MAX_STREAM_LAG_S = 3.0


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


async def fetch_event(
    cluster: Cluster,
    path: str,
    verify: Callable[[EventCertificate], T],
    deadline: float,
) -> Certified[T] | None:
    """Returns `None` if more than f stake says that there is no such event."""
    deniers: set[Endpoint] = set()

    async def request_event(endpoint: Endpoint) -> Certified[T] | Literal[False] | None:
        reply = from_json(EventReply, await cluster.transport.fetch_json(endpoint, path))
        if reply.certificate is None:
            deniers.add(endpoint)
            return False if cluster.includes_honest(deniers) else None
        value = verify(reply.certificate)
        cluster.observe_height(reply.certificate.block.header.height)
        return Certified(value, reply.certificate)

    return await cluster.poll_nodes(request_event, deadline, include_archives=True) or None


class HeaderStream(ABC, Generic[T]):
    """Yields the content of each block once and in order, from whichever node keeps up."""

    # The query parameter that selects the content.
    PARAMETER: ClassVar[str]

    def __init__(self, cluster: Cluster, first_height: int) -> None:
        self._cluster, self._next_height = cluster, first_height
        self._parent: BlockHeader | None = None

    async def iterate_blocks(self, timeout_s: float) -> AsyncGenerator[T, None]:
        deadline, failure_count = time.monotonic() + timeout_s, 0
        reasons: dict[str, str] = {}
        while time.monotonic() < deadline:
            await asyncio.sleep(compute_backoff_s(failure_count))
            endpoint = self._cluster.rank_endpoints(include_archives=True)[0]
            try:
                async with aclosing(self._follow_node(endpoint)) as blocks:
                    async for block in blocks:
                        yield block
                        deadline, failure_count = time.monotonic() + timeout_s, 0
            except (DaltonError, TimeoutError) as error:
                failure_count += 1
                reasons[endpoint.address] = str(error) or "it fell behind"
                self._cluster.demote(endpoint, reasons[endpoint.address])
        raise UnavailableError(f"no block at height {self._next_height} in time ({reasons})")

    async def _follow_node(self, endpoint: Endpoint) -> AsyncGenerator[T, None]:
        """Fails once the time spent waiting exceeds the block time that has passed by a margin."""
        cluster, lag_s = self._cluster, 0.0
        path = f"stream?{self.PARAMETER}=true&first_height={self._next_height}"
        async with aclosing(cluster.transport.stream_json(endpoint, path)) as values:
            while True:
                start = time.monotonic()
                interval_s = (
                    cluster.verifier.get_configuration().parameters.block_interval_ms / 1000
                )
                async with asyncio.timeout(MAX_STREAM_LAG_S + interval_s - lag_s):
                    reply = from_json(BlockReply, await anext(values))
                    await cluster.follow_configurations(endpoint, reply.configuration_number)
                waited_s, header = time.monotonic() - start, reply.block.header
                self._verify_header(reply)
                block = self._verify_content(reply)
                if self._parent:
                    lag_s = max(
                        0, lag_s + waited_s - (header.time_ms - self._parent.time_ms) / 1000
                    )
                self._parent, self._next_height = header, header.height + 1
                cluster.observe_height(header.height)
                yield block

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
