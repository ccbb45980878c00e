"""The connections to one node, which can be retired as a whole."""

import asyncio
import ssl
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Any

import aiohttp

MAX_CONNECTIONS_PER_NODE = 256
# A larger request may still be leaving a slow link, so retiring its pool does not abort it.
MAX_ABORTABLE_REQUEST_BYTES = 64_000
# A GET request is duplicated once the node answers a request that started this much later.
MIN_REORDERING_S = 0.25


class RetiredPoolError(Exception):
    """The request was aborted. The node may have received it."""


def close_response(task: asyncio.Task[aiohttp.ClientResponse]) -> None:
    if not task.cancelled() and not task.exception():
        task.result().close()


class ConnectionPool:
    def __init__(self, tls_context: ssl.SSLContext | None) -> None:
        connector = aiohttp.TCPConnector(ssl=tls_context or True, limit=MAX_CONNECTIONS_PER_NODE)
        self._session = aiohttp.ClientSession(
            connector=connector,
            timeout=aiohttp.ClientTimeout(),
            cookie_jar=aiohttp.DummyCookieJar(),
            auto_decompress=False,
            skip_auto_headers=["Accept-Encoding"],
        )
        self.request_count = 0
        self._is_idle = asyncio.Event()
        self._is_idle.set()
        # One for each small request whose response has not begun.
        self._abort_timeouts: set[asyncio.Timeout] = set()
        # The start time of each GET request without a response, by the future that duplicates it.
        self._hedge_triggers: dict[asyncio.Future[None], float] = {}

    async def close(self) -> None:
        await self._session.close()

    async def retire_connections(self) -> None:
        """Aborts the small requests without a response, and closes the pool after the others."""
        for timeout in self._abort_timeouts:
            timeout.reschedule(0)
        await self._is_idle.wait()
        await self.close()

    @asynccontextmanager
    async def send_request(self, url: str, body: object) -> AsyncIterator[aiohttp.ClientResponse]:
        self.request_count += 1
        self._is_idle.clear()
        try:
            async with await self._wait_for_response(url, body) as response:
                yield response
        finally:
            self.request_count -= 1
            if not self.request_count:
                self._is_idle.set()

    async def _wait_for_response(self, url: str, body: object) -> aiohttp.ClientResponse:
        data = None if body is None else aiohttp.JsonPayload(body)
        timeout = asyncio.timeout(None)
        try:
            async with timeout:
                if data is None or (data.size or 0) <= MAX_ABORTABLE_REQUEST_BYTES:
                    self._abort_timeouts.add(timeout)
                if data is None:
                    return await self._send_hedged_get(url)
                return await self._exchange_request("POST", url, data)
        except TimeoutError:
            if timeout.expired():
                raise RetiredPoolError from None
            raise
        finally:
            self._abort_timeouts.discard(timeout)

    async def _send_hedged_get(self, url: str) -> aiohttp.ClientResponse:
        """A dropped connection is indistinguishable from a slow query, so both copies continue."""
        trigger: asyncio.Future[None] = asyncio.Future()
        self._hedge_triggers[trigger] = time.monotonic()
        original = asyncio.create_task(self._exchange_request("GET", url))
        unused = {original}
        try:
            futures: list[asyncio.Future[Any]] = [original, trigger]
            await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
            selected = original
            if not original.done():
                unused.add(hedge := asyncio.create_task(self._exchange_request("GET", url)))
                await asyncio.wait(unused, return_when=asyncio.FIRST_COMPLETED)
                if not original.done() and not hedge.exception():
                    selected = hedge
            response = await selected
            unused.remove(selected)
            return response
        finally:
            self._hedge_triggers.pop(trigger, None)
            for task in unused:
                task.cancel()
                task.add_done_callback(close_response)

    async def _exchange_request(
        self, method: str, url: str, data: aiohttp.JsonPayload | None = None
    ) -> aiohttp.ClientResponse:
        started_at = time.monotonic()
        # Following a redirect would let a node aim the client at any host.
        response = await self._session.request(method, url, data=data, allow_redirects=False)
        while self._hedge_triggers:
            trigger, oldest_started_at = next(iter(self._hedge_triggers.items()))
            if started_at - oldest_started_at < MIN_REORDERING_S:
                break
            del self._hedge_triggers[trigger]
            trigger.set_result(None)
        return response
