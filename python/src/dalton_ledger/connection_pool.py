"""The connections to one node, which can be retired as a whole."""

import asyncio
import ssl
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

import aiohttp

MAX_CONNECTIONS_PER_NODE = 256
# A larger request may still be leaving a slow link, so retiring its pool does not abort it.
MAX_ABORTABLE_REQUEST_BYTES = 64_000


class RetiredPoolError(Exception):
    """The request was aborted. The node may have received it."""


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
        method, data = ("GET", None) if body is None else ("POST", aiohttp.JsonPayload(body))
        timeout = asyncio.timeout(None)
        try:
            async with timeout:
                if data is None or (data.size or 0) <= MAX_ABORTABLE_REQUEST_BYTES:
                    self._abort_timeouts.add(timeout)
                # Following a redirect would let a node aim the client at any host.
                return await self._session.request(method, url, data=data, allow_redirects=False)
        except TimeoutError:
            if timeout.expired():
                raise RetiredPoolError from None
            raise
        finally:
            self._abort_timeouts.discard(timeout)
