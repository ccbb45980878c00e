"""A loopback TCP relay that acts as a firewall, a slow link or a TLS terminator."""

import asyncio
import ssl
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from urllib.parse import urlsplit

from dalton_ledger import Endpoint


class Link:
    """All connections share `bytes_per_s` in each direction."""

    def __init__(self) -> None:
        self.endpoints: list[Endpoint] = []
        self.bytes_per_s, self.reply_delay_s, self.is_down = 1e12, 0.0, False
        self.connections: set[asyncio.StreamWriter] = set()
        # Their bytes are discarded.
        self.dropped_connections: set[asyncio.StreamWriter] = set()
        self.uploaded_bytes, self.submission_count, self.refusal_count = 0, 0, 0
        self._busy_until = {False: 0.0, True: 0.0}

    async def relay_connection(
        self, port: int | None, reader: asyncio.StreamReader, client: asyncio.StreamWriter
    ) -> None:
        async def copy_bytes(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
            is_upload = sink is not client
            try:
                while (chunk := await source.read(4096)) and not self.is_down:
                    if client not in self.dropped_connections:
                        await self._delay_chunk(chunk, is_upload)
                        sink.write(chunk)
                        await sink.drain()
                self.refusal_count += self.is_down
            finally:
                sink.transport.abort()

        self.connections.add(client)
        with suppress(OSError, asyncio.CancelledError):
            upstream_reader, upstream = await asyncio.open_connection("127.0.0.1", port)
            try:
                await asyncio.gather(
                    copy_bytes(reader, upstream),
                    copy_bytes(upstream_reader, client),
                    return_exceptions=True,
                )
            finally:
                upstream.transport.abort()
        client.transport.abort()

    async def _delay_chunk(self, chunk: bytes, is_upload: bool) -> None:
        self.uploaded_bytes += len(chunk) * is_upload
        self.submission_count += chunk.startswith(b"POST ")
        started_at = max(self._busy_until[is_upload], time.monotonic())
        self._busy_until[is_upload] = started_at + len(chunk) / self.bytes_per_s
        delay_s = self.reply_delay_s * chunk.startswith(b"HTTP/")
        await asyncio.sleep(self._busy_until[is_upload] + delay_s - time.monotonic())


@contextmanager
def start_link(
    upstreams: Iterable[Endpoint], tls_context: ssl.SSLContext | None = None
) -> Iterator[Link]:
    link, is_started, is_finished = Link(), threading.Event(), threading.Event()

    async def serve_connections() -> None:
        servers, scheme = [], "https" if tls_context else "http"
        for upstream in upstreams:
            relay = partial(link.relay_connection, urlsplit(upstream.address).port)
            servers.append(await asyncio.start_server(relay, "127.0.0.1", 0, ssl=tls_context))
            port = servers[-1].sockets[0].getsockname()[1]
            link.endpoints.append(Endpoint(upstream.validator, f"{scheme}://localhost:{port}"))
        is_started.set()
        await asyncio.to_thread(is_finished.wait)
        # A connection that is being accepted would otherwise leak its socket.
        await asyncio.sleep(0.05)
        for server in servers:
            server.close()

    thread = threading.Thread(target=lambda: asyncio.run(serve_connections()))
    thread.start()
    try:
        assert is_started.wait(60)
        yield link
    finally:
        is_finished.set()
        thread.join()
