"""HTTP requests to one node, with bounds on what a faulty node can make the client hold."""

import json
import ssl
from collections.abc import AsyncGenerator, AsyncIterator
from contextlib import aclosing, asynccontextmanager
from typing import Any

import aiohttp
from aiohttp.http import HttpProcessingError

from .codec import from_json
from .errors import DaltonError, FormatError
from .files import Endpoint
from .replies import Failure, FailureReply

MAX_REPLY_BYTES = 64 << 20
MAX_CONNECTIONS_PER_NODE = 256


class NodeError(DaltonError):
    """One node failed. `code` is its unsigned error code, or `connection`."""

    def __init__(self, failure: Failure) -> None:
        super().__init__(f"{failure.code[:40]!r}: {failure.message[:300]!r}")
        self.code = failure.code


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
        connector = aiohttp.TCPConnector(
            ssl=tls_context or True, limit=0, limit_per_host=MAX_CONNECTIONS_PER_NODE
        )
        self._session = aiohttp.ClientSession(
            connector=connector,
            timeout=aiohttp.ClientTimeout(),
            cookie_jar=aiohttp.DummyCookieJar(),
            auto_decompress=False,
            skip_auto_headers=["Accept-Encoding"],
        )

    async def close(self) -> None:
        await self._session.close()

    async def fetch_json(self, endpoint: Endpoint, path: str, body: object = None) -> Any:
        """Sends a GET request, or with a `body` a POST request."""
        async with self._send_request(endpoint, path, json=body) as response:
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

    @asynccontextmanager
    async def _send_request(
        self, endpoint: Endpoint, path: str, **options: Any
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        method = "GET" if options.get("json") is None else "POST"
        url = f"{endpoint.address.rstrip('/')}/v1/{path}"
        try:
            # Following a redirect would let a node aim the client at any host.
            async with self._session.request(
                method, url, allow_redirects=False, **options
            ) as reply:
                if reply.status != 200:
                    raise NodeError(from_json(FailureReply, await read_json(reply)).error)
                yield reply
        except (aiohttp.ClientError, HttpProcessingError, OSError) as error:
            raise NodeError(Failure("connection", str(error))) from error
