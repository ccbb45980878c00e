"""A lying node: a loopback HTTP proxy that rewrites a real node's frames (docs/client.md)."""

import socket
import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from io import BufferedIOBase, BytesIO
from urllib.parse import urlsplit

from dalton_ledger import Client, Endpoint

from .cluster import Cluster

# With these a client keeps the order of its endpoints, although a proxy is slower than a validator.
EQUAL_ROUND_TRIPS_S = dict.fromkeys(range(4), 0.4)
QUERY_KINDS = {
    0: "status",
    1: "transaction",
    2: "block",
    3: "account",
    4: "auction",
    6: "configurations",
    7: "state",
    8: "content",
    9: "history",
    10: "archives",
    11: "block_at",
    13: "statement",
    15: "transaction",
    16: "history",
    18: "balance",
}
STREAM_KINDS = {b"\2": "stream", b"\6": "account_stream"}
HISTORY_KINDS = ("transaction", "block", "content", "history", "block_at", "stream")
HEADER_TAG, INCLUDED_TAG, REFUSED_TAG, REPLY_TAG, ACCEPTED_TAG = b"\0", b"\1", b"\2", b"\3", b"\5"
# Encodings of `Reply` and of `Refusal`.
SIGNED, FAILED, NOT_RETAINED, QUERY_UNAVAILABLE = b"\4", b"\5", b"\5\1", b"\5\3"
HEIGHT_NOT_REACHED, UNKNOWN_KEY, ACCOUNT_PAGE = FAILED + b"\0", FAILED + b"\4\1", b"\x0d"
INVALID_SIGNATURE, UNKNOWN_SENDER, EXPIRED, UNAVAILABLE = b"\4", b"\5", b"\6" + bytes(8), b"\x09"


def encode_u64(value: int) -> bytes:
    return value.to_bytes(8, "little")


def encode_frames(*payloads: bytes) -> bytes:
    return b"".join(len(payload).to_bytes(4, "little") + payload for payload in payloads)


def read_frames(source: BufferedIOBase) -> Iterator[bytes]:
    while length := source.read(4):
        yield source.read(int.from_bytes(length, "little"))


@dataclass
class Request:
    """One request frame. `content` follows its tag and its id."""

    upstream: Endpoint
    hello: bytes
    tag: bytes
    request_id: bytes
    content: bytes
    headers: dict[str, str]

    @property
    def kind(self) -> str:
        if self.tag == b"\1":
            return QUERY_KINDS[self.content[0]]
        return STREAM_KINDS.get(self.tag, "submit")

    def iterate_responses(self) -> Iterator[bytes]:
        index = 0xFFFF if self.upstream.validator is None else self.upstream.validator
        hello = self.hello[:-2] + index.to_bytes(2, "little")
        frames = encode_frames(hello, self.tag + self.request_id + self.content)
        with closing(HTTPConnection(urlsplit(self.upstream.address).netloc)) as connection:
            if self.kind == "submit":
                connection.request("POST", "/v1/submissions/frames", frames, self.headers)
            else:
                connection.request("GET", f"/v1/frames?requests={frames.hex()}", None, self.headers)
            responses = read_frames(connection.getresponse())
            assert next(responses) == hello
            for response in responses:
                yield response
                if response.startswith(REPLY_TAG + self.request_id + FAILED):
                    return

    def forward(self) -> Iterable[bytes]:
        """Waits for all responses, unless the request is for a stream."""
        responses = self.iterate_responses()
        return responses if self.tag in STREAM_KINDS else list(responses)

    def fetch_reply(self) -> bytes:
        (response,) = self.forward()
        return response[9:]

    def create_reply(self, reply: bytes) -> list[bytes]:
        return [REPLY_TAG + self.request_id + reply]

    def create_refusal(self, refusal: bytes) -> list[bytes]:
        return [REFUSED_TAG + self.request_id + refusal]


# It returns the payloads of the response frames.
Behaviour = Callable[[Request], Iterable[bytes]]


class ProxyServer(ThreadingHTTPServer):
    # The default of 5 drops connections of concurrent lookups.
    request_queue_size = 256


@contextmanager
def create_frozen_node(validator: int | None) -> Iterator[Endpoint]:
    """The kernel accepts its connections, and nothing reads them."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield Endpoint(validator, f"http://127.0.0.1:{listener.getsockname()[1]}")


@contextmanager
def start_http_server(handle_request: Callable[[BaseHTTPRequestHandler], None]) -> Iterator[str]:
    """Yields the server's URL."""

    class Handler(BaseHTTPRequestHandler):
        disable_nagle_algorithm = True

        def do_GET(self) -> None:
            with suppress(ConnectionError, HTTPException):
                handle_request(self)

        do_POST = do_CONNECT = do_GET  # noqa: N815

        def log_message(self, *arguments: object) -> None:
            pass

    with ProxyServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def relay_request(
    handler: BaseHTTPRequestHandler, upstream: Endpoint, behaviour: Behaviour
) -> None:
    """Applies `behaviour` to all frames of one HTTP request concurrently."""
    body = handler.rfile.read(int(handler.headers.get("Content-Length", 0)))
    hello, *frames = read_frames(BytesIO(body or bytes.fromhex(handler.path.partition("=")[2])))
    handler.send_response(200)
    handler.end_headers()
    handler.wfile.write(encode_frames(hello))
    write_lock = threading.Lock()
    headers = {"Dalton-Token": token} if (token := handler.headers["Dalton-Token"]) else {}

    def answer_frame(frame: bytes) -> None:
        responses = behaviour(Request(upstream, hello, frame[:1], frame[1:9], frame[9:], headers))
        # A proof must directly follow its header.
        for group in [responses] if isinstance(responses, list) else zip(responses):
            with write_lock:
                handler.wfile.write(encode_frames(*group))

    with ThreadPoolExecutor(128) as executor:
        list(executor.map(answer_frame, frames))


@contextmanager
def start_proxy(upstream: Endpoint, kind: str | None, behaviour: Behaviour) -> Iterator[Endpoint]:
    """Applies `behaviour` to the requests of `kind`, or to all. There must be at least one."""
    is_used = threading.Event()

    def filter_request(request: Request) -> Iterable[bytes]:
        if kind not in (None, request.kind):
            return request.forward()
        is_used.set()
        return behaviour(request)

    with start_http_server(lambda handler: relay_request(handler, upstream, filter_request)) as url:
        yield Endpoint(upstream.validator, url + "".join(upstream.address.partition("#")[1:]))
    assert is_used.is_set(), f"the client sent no request of kind {kind}"


@contextmanager
def connect_through_proxies(
    cluster: Cluster, behaviour: Behaviour, *archives: Endpoint, timeout_s: float = 60
) -> Iterator[Client]:
    with ExitStack() as stack:
        proxies = [stack.enter_context(start_proxy(e, None, behaviour)) for e in cluster.endpoints]
        yield stack.enter_context(
            Client(cluster.genesis, [*proxies, *archives], key=cluster.reader, timeout_s=timeout_s)
        )
