"""HTTP requests to one node, with bounds on what a faulty node can make the client hold."""

import asyncio
import json
import ssl
import time
from collections import defaultdict
from collections.abc import AsyncGenerator, AsyncIterator
from contextlib import aclosing, asynccontextmanager
from typing import Any

import aiohttp
from aiohttp.http import HttpProcessingError

from .codec import from_json
from .connection_pool import MAX_CONNECTIONS_PER_NODE, ConnectionPool, RetiredPoolError
from .errors import DaltonError, FormatError
from .files import Endpoint
from .replies import Failure, FailureReply

MAX_REPLY_BYTES = 64 << 20
MIN_STALE_GRACE_PERIOD_S = 0.1


class NodeError(DaltonError):
    """One node failed. `code` is its unsigned error code, or `connection`."""

    def __init__(self, failure: Failure) -> None:
        super().__init__(f"{failure.code[:40]!r}: {failure.message[:300]!r}")
        self.code = failure.code


class StaleConnectionError(NodeError):
    """The node answers on new connections, so the request can be repeated at once."""


def parse_json(data: bytes | bytearray) -> Any:
    try:
        return json.loads(data)
    except (ValueError, RecursionError) as error:
        raise FormatError(f"the reply is not JSON: {error}") from None


async def read_json(response: aiohttp.ClientResponse) -> Any:
    body = bytearray()
    async for chunk in response.content.iter_any():
        body += chunk
        if len(body) > MAX_REPLY_BYTES:
            raise FormatError(f"the reply exceeds {MAX_REPLY_BYTES} bytes")
    return parse_json(body)


async def read_lines(
    response: aiohttp.ClientResponse, partial_line: bytearray
) -> AsyncGenerator[bytes, None]:
    async for chunk in response.content.iter_any():
        for part in chunk.splitlines(keepends=True):
            partial_line += part
            if len(partial_line) > MAX_REPLY_BYTES:
                raise FormatError(f"a line of the stream exceeds {MAX_REPLY_BYTES} bytes")
            if part.endswith(b"\n"):
                line = bytes(partial_line)
                partial_line.clear()
                yield line


class Transport:
    """Must be created in an event loop. Callers set the timeouts."""

    def __init__(self, tls_context: ssl.SSLContext | None) -> None:
        self._tls_context = tls_context
        # By address. Retired pools remain in `_open_pools` until their last request ends.
        self._pools: defaultdict[str, ConnectionPool] = defaultdict(self._create_pool)
        self._open_pools: set[ConnectionPool] = set()
        self._retirements: set[asyncio.Task[None]] = set()

    async def close(self) -> None:
        await asyncio.gather(*(pool.close() for pool in self._open_pools))

    async def replace_stale_connections(self, endpoint: Endpoint) -> None:
        """Replaces the node's connections once a new one has answered a status query.

        The caller must have an overdue status query of its own, and cancel this call when that one
        ends. A node or link that is only slow answers the older query first. Small requests
        without a response raise `StaleConnectionError`, and others continue.
        """
        # The overdue query may only be waiting for a free connection.
        if self._pools[endpoint.address].request_count > MAX_CONNECTIONS_PER_NODE:
            return
        pool, started_at = self._create_pool(), time.monotonic()
        try:
            async with self._send_request(endpoint, "status", pool=pool) as response:
                await read_json(response)
            await asyncio.sleep(max(time.monotonic() - started_at, MIN_STALE_GRACE_PERIOD_S))
            pool, self._pools[endpoint.address] = self._pools[endpoint.address], pool
        finally:
            task = asyncio.create_task(self._retire_pool(pool))
            self._retirements.add(task)
            task.add_done_callback(self._retirements.discard)

    async def fetch_json(self, endpoint: Endpoint, path: str, body: object = None) -> Any:
        """Sends a GET request, or with a `body` a POST request."""
        async with self._send_request(endpoint, path, body) as response:
            return await read_json(response)

    async def stream_json(
        self, endpoint: Endpoint, path: str, partial_line: bytearray
    ) -> AsyncGenerator[Any, None]:
        """Yields the data of each server-sent event, and ends only with an error.

        `partial_line` is the buffer for the line that is arriving.
        """
        async with (
            self._send_request(endpoint, path) as response,
            aclosing(read_lines(response, partial_line)) as lines,
        ):
            is_failure = False
            async for line in lines:
                name, _, value = line.partition(b":")
                if name == b"event":
                    is_failure = value.strip() == b"failure"
                elif name == b"data" and is_failure:
                    raise NodeError(from_json(FailureReply, parse_json(value)).error)
                elif name == b"data":
                    yield parse_json(value)
        raise NodeError(Failure("connection", "the stream ended"))

    def _create_pool(self) -> ConnectionPool:
        pool = ConnectionPool(self._tls_context)
        self._open_pools.add(pool)
        return pool

    async def _retire_pool(self, pool: ConnectionPool) -> None:
        await pool.retire_connections()
        self._open_pools.remove(pool)

    @asynccontextmanager
    async def _send_request(
        self, endpoint: Endpoint, path: str, body: object = None, pool: ConnectionPool | None = None
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        url = f"{endpoint.address.rstrip('/')}/v1/{path}"
        try:
            async with (pool or self._pools[endpoint.address]).send_request(url, body) as reply:
                if reply.status != 200:
                    raise NodeError(from_json(FailureReply, await read_json(reply)).error)
                yield reply
        except RetiredPoolError:
            raise StaleConnectionError(Failure("connection", "the connection is stale")) from None
        except (aiohttp.ClientError, HttpProcessingError, OSError) as error:
            raise NodeError(Failure("connection", str(error))) from error
