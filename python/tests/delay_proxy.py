"""Loopback proxies that place a client in a region, and record when it sends a transaction."""

import asyncio
import math
import multiprocessing
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial

SUBMISSION_TAGS = (0, 3)
TLS_HANDSHAKE, TLS_APPLICATION_DATA = 22, 23
# A sealed bid is longer than this, and a token or a group of queries is shorter.
MIN_BID_RECORD_BYTES = 300


@dataclass(frozen=True)
class Route:
    validator: int
    port: int
    one_way_delay_s: float


class ProxyState:
    """Shared with the proxies' process."""

    def __init__(self) -> None:
        # When the first submission to a responsive validator left the client.
        self.sent_at = multiprocessing.Value("d", math.inf)
        # Validator 0 accepts connections, and neither reads nor writes.
        self.is_first_frozen = multiprocessing.Value("b", False)


def create_detector() -> Callable[[bytes], bool]:
    """Returns whether each chunk of one connection starts or completes a submission."""
    frames, is_http, first_byte = bytearray(), False, None

    def detect_submission(chunk: bytes) -> bool:
        nonlocal is_http, first_byte
        first_byte = first_byte or chunk[0]
        is_http = is_http or chunk.startswith((b"GET ", b"POST "))
        if is_http:
            return chunk.startswith(b"POST ")
        frames.extend(chunk)
        if first_byte == TLS_HANDSHAKE:
            has_bid = False
            while len(frames) >= (end := 5 + int.from_bytes(frames[3:5])):
                has_bid |= frames[0] == TLS_APPLICATION_DATA and end > MIN_BID_RECORD_BYTES
                del frames[:end]
            return has_bid
        tags = []
        while len(frames) >= (end := 4 + int.from_bytes(frames[:4], "little")):
            tags.append(frames[4])
            del frames[:end]
        return any(tag in SUBMISSION_TAGS for tag in tags)

    return detect_submission


async def relay_connection(
    state: ProxyState, route: Route, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    # On a real link, no data leaves before the round trip of the TCP handshake.
    connected_at = time.monotonic() + 2 * route.one_way_delay_s
    detect_submission = create_detector()

    def is_frozen() -> bool:
        return route.validator == 0 and bool(state.is_first_frozen.value)

    async def relay_chunks(
        source: asyncio.StreamReader, sink: asyncio.StreamWriter, first_send_at: float
    ) -> None:
        chunks = asyncio.Queue[tuple[float, bytes]]()

        async def read_chunks() -> None:
            with suppress(ConnectionError):
                while chunk := await source.read(1 << 16):
                    sent_at = max(time.monotonic(), first_send_at)
                    if source is reader and detect_submission(chunk) and not is_frozen():
                        state.sent_at.value = min(state.sent_at.value, sent_at)
                    chunks.put_nowait((sent_at + route.one_way_delay_s, chunk))
            chunks.put_nowait((0, b""))

        async def write_chunks() -> None:
            while (entry := await chunks.get())[1]:
                while (remaining_s := entry[0] - time.monotonic()) > 0 or is_frozen():  # noqa: ASYNC110
                    await asyncio.sleep(max(remaining_s, 0.001))
                if not sink.is_closing():
                    sink.write(entry[1])
            sink.close()

        await asyncio.gather(read_chunks(), write_chunks())

    upstream_reader, upstream_writer = await asyncio.open_connection("127.0.0.1", route.port)
    await asyncio.gather(
        relay_chunks(reader, upstream_writer, connected_at),
        relay_chunks(upstream_reader, writer, connected_at + route.one_way_delay_s),
    )


@contextmanager
def start_proxies(state: ProxyState, routes: list[Route]) -> Iterator[list[int]]:
    """Yields the port of each route's proxy."""
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in routes]

    async def serve_routes() -> None:
        for route, listener in zip(routes, listeners, strict=True):
            await asyncio.start_server(partial(relay_connection, state, route), sock=listener)
        await asyncio.Event().wait()

    process = multiprocessing.get_context("fork").Process(
        target=lambda: asyncio.run(serve_routes())
    )
    process.start()
    try:
        yield [listener.getsockname()[1] for listener in listeners]
    finally:
        process.kill()
        process.join()
        for listener in listeners:
            listener.close()
