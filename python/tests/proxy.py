"""A lying node: a loopback proxy that rewrites a real validator's answers."""

import json
import socket
import threading
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import urlsplit

from dalton_ledger import Endpoint

# With these a client keeps the order of its endpoints, although a proxy is slower than a validator.
EQUAL_ROUND_TRIPS_S = dict.fromkeys(range(4), 0.4)


@dataclass
class Request:
    upstream: Endpoint
    path: str
    body: bytes | None

    def forward(self) -> "Reply":
        with closing(HTTPConnection(urlsplit(self.upstream.address).netloc)) as connection:
            connection.request("POST" if self.body else "GET", self.path, self.body)
            response = connection.getresponse()
            return Reply(json.load(response), response.status)

    def forward_stream(self) -> Iterator[Any]:
        """Yields the blocks of a stream, up to its first failure."""
        with closing(HTTPConnection(urlsplit(self.upstream.address).netloc)) as connection:
            connection.request("GET", self.path)
            for line in connection.getresponse():
                if line.startswith(b"event: failure"):
                    return
                if line.startswith(b"data:"):
                    yield json.loads(line.removeprefix(b"data:"))


@dataclass
class Reply:
    """`body` is a JSON value, or an iterator of raw chunks."""

    body: Any
    status: int = 200
    location: str | None = None


Behaviour = Callable[[Request], Reply]


class ProxyServer(ThreadingHTTPServer):
    # The default of 5 drops connections of concurrent lookups.
    request_queue_size = 256


@contextmanager
def create_frozen_node(validator: int | None) -> Iterator[Endpoint]:
    """The kernel accepts its connections, and nothing reads them."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield Endpoint(validator, f"http://127.0.0.1:{listener.getsockname()[1]}")


@contextmanager
def start_proxy(upstream: Endpoint, prefix: str, behaviour: Behaviour) -> Iterator[Endpoint]:
    """Applies `behaviour` to the paths that start with `prefix`, of which there must be one."""
    matched_paths: list[str] = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            request = Request(upstream, self.path, body or None)
            if self.path.startswith(prefix):
                matched_paths.append(self.path)
                reply = behaviour(request)
            else:
                reply = request.forward()
            is_raw = isinstance(reply.body, Iterator)
            with suppress(ConnectionError):
                self.send_response(reply.status)
                if reply.location:
                    self.send_header("Location", reply.location)
                self.end_headers()
                for chunk in reply.body if is_raw else [json.dumps(reply.body).encode()]:
                    self.wfile.write(chunk)

        def do_POST(self) -> None:
            self.do_GET()

        def log_message(self, *arguments: object) -> None:
            pass

    with ProxyServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield Endpoint(upstream.validator, f"http://127.0.0.1:{server.server_port}")
        finally:
            server.shutdown()
    assert matched_paths, f"the client requested no path that starts with {prefix}"
