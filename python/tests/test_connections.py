"""When the client replaces connections, and how many it opens."""

import asyncio
import json
import threading
import time
from collections.abc import AsyncIterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, asynccontextmanager, suppress
from functools import partial
from http.server import BaseHTTPRequestHandler

import pytest

from dalton_ledger import Bid, Client, Endpoint, Verifier
from dalton_ledger.cluster import Cluster as ClusterView
from dalton_ledger.codec import to_json
from dalton_ledger.replies import StatusReply
from dalton_ledger.transport import Transport

from .chain import TIME_MS, ValidatorSet
from .cluster import DAY_MS, Cluster
from .proxy import ProxyServer, Reply, Request, start_proxy

# Below the 8 s after which the policy resends in any case.
DROPPED_CONNECTION_TIMEOUT_S = 7.5
IDLE_CONNECTION_COUNT = 8


class Server:
    """Answers every request with a status. Each validator has a port."""

    def __init__(self, endpoints: list[Endpoint]) -> None:
        self.connections: set[object] = set()
        self.dropped_connections: set[object] = set()
        self.delay_s, self.submission_count = 0.0, 0
        self.transport = Transport(None)
        verifier = Verifier(ValidatorSet([1] * len(endpoints)).genesis)
        round_trips_s = dict.fromkeys(range(len(endpoints)), 0.001)
        self.view = ClusterView(verifier, endpoints, self.transport, round_trips_s)

    async def send_request(self, endpoint: Endpoint) -> bool:
        return bool(await self.transport.fetch_json(endpoint, "submissions", {}))

    async def submit_bid(self, timeout_s: float) -> bool:
        deadline = time.monotonic() + timeout_s
        return await self.view.dispatcher.run_submission(
            self.send_request, deadline, is_bid=True, fanout=None, get_size_bytes=lambda: 800
        )


@asynccontextmanager
async def start_server(validator_count: int) -> AsyncIterator[Server]:
    """The client has `IDLE_CONNECTION_COUNT` connections to each validator."""
    status = json.dumps(to_json(StatusReply(bytes(32), 0, 0, TIME_MS, TIME_MS, True))).encode()
    response = b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(status), status)

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def handle(self) -> None:
            with suppress(ConnectionError):
                super().handle()

        def do_GET(self) -> None:
            server.connections.add(self)
            if self not in server.dropped_connections:
                time.sleep(server.delay_s)
                self.wfile.write(response)

        def do_POST(self) -> None:
            server.submission_count += 1
            self.rfile.read(int(self.headers["Content-Length"]))
            self.do_GET()

    with ExitStack() as stack:
        endpoints = []
        for index in range(validator_count):
            listener = stack.enter_context(ProxyServer(("127.0.0.1", 0), Handler))
            threading.Thread(target=listener.serve_forever, args=[0.01]).start()
            stack.callback(listener.shutdown)
            endpoints.append(Endpoint(index, f"http://127.0.0.1:{listener.server_port}"))
        server = Server(endpoints)
        try:
            repeated = endpoints * IDLE_CONNECTION_COUNT
            await asyncio.gather(*(server.transport.fetch_json(e, "status") for e in repeated))
            yield server
        finally:
            while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
                for task in tasks:
                    task.cancel()
                await asyncio.gather(*tasks, return_exceptions=True)
            await server.transport.close()


@pytest.mark.parametrize("validator_count", [1, 4, 21])
def test_bid_replaces_dropped_connections(validator_count: int) -> None:
    async def run_test() -> None:
        async with start_server(validator_count) as server:
            server.dropped_connections |= server.connections
            assert await server.submit_bid(DROPPED_CONNECTION_TIMEOUT_S)

    asyncio.run(run_test())


def test_lookup_replaces_dropped_connections() -> None:
    async def run_test() -> None:
        async with start_server(4) as server:
            server.dropped_connections |= server.connections
            deadline = time.monotonic() + DROPPED_CONNECTION_TIMEOUT_S
            assert await server.view.poll_nodes(server.send_request, deadline)

    asyncio.run(run_test())


def test_lookups_that_occupy_all_dropped_connections_are_repeated() -> None:
    async def run_test() -> None:
        async with start_server(1) as server:
            server.dropped_connections |= server.connections
            deadline = time.monotonic() + DROPPED_CONNECTION_TIMEOUT_S
            request = partial(server.transport.fetch_json, path="accounts")
            lookups = [
                server.view.poll_nodes(request, deadline) for _ in range(IDLE_CONNECTION_COUNT)
            ]
            assert all(await asyncio.gather(*lookups))

    asyncio.run(run_test())


def test_slow_validator_keeps_its_connections_and_gets_one_more() -> None:
    async def run_test() -> None:
        async with start_server(1) as server:
            server.delay_s = 2
            assert await server.submit_bid(60)
            assert server.submission_count == 1
            assert len(server.connections) <= IDLE_CONNECTION_COUNT + 1

    asyncio.run(run_test())


def test_pending_bids_share_a_request_after_an_outage(cluster: Cluster, client: Client) -> None:
    auction_id = cluster.create_auction(client, DAY_MS, max_bids_per_bidder=20)
    ladder = [Bid(amount_cents=10_000, rate_ppm=0, bid_id=bid_id) for bid_id in range(20)]
    bids = client.seal_bids(cluster.alice, auction_id, ladder)
    has_recovered, failed_submissions = threading.Event(), threading.Semaphore(0)
    transaction_counts: list[int] = []

    def fail_until_recovery(request: Request) -> Reply:
        if not has_recovered.is_set():
            if request.body:
                failed_submissions.release()
            # A status line that cannot be parsed is a connection failure.
            return Reply(None, status=1)
        if request.body:
            transaction_counts.append(len(json.loads(request.body)["transactions"]))
        return request.forward()

    with (
        start_proxy(cluster.endpoints[0], "/v1/", fail_until_recovery) as proxy,
        Client(cluster.genesis, [proxy]) as bidder,
        ThreadPoolExecutor(len(bids)) as executor,
    ):
        outcomes = executor.map(bidder.execute_transaction, bids)
        assert all(failed_submissions.acquire(timeout=60) for _ in bids)
        has_recovered.set()
        committed_ids = [outcome.certificate.inclusion.entry.id for outcome in outcomes]
    assert committed_ids == [bid.id for bid in bids]
    assert max(transaction_counts) > 1
