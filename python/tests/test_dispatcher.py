"""When the dispatcher sends copies, and how large they are."""

import asyncio
import math
import time
from typing import Any
from unittest.mock import Mock

import pytest

from dalton_ledger import Client, Committed, Endpoint, Verifier, dispatcher, hedge_limiter
from dalton_ledger.codec import to_json
from dalton_ledger.dispatcher import Dispatcher
from dalton_ledger.operations import Transfer
from dalton_ledger.replies import Failure, StatusReply
from dalton_ledger.transport import NodeError

from .chain import TIME_MS, ValidatorSet
from .cluster import Cluster
from .proxy import Reply, Request, start_proxy

VALIDATOR_COUNT = 10
BATCH_BYTES = 800_000


class Network:
    """Validators that commit blocks. Each holds its replies until `replies_enabled` is set."""

    def __init__(self) -> None:
        self.reachable = set(range(VALIDATOR_COUNT))
        self.copy_count = 0
        self.replies_enabled = asyncio.Event()
        self.dispatcher = Dispatcher(
            Verifier(ValidatorSet([1] * VALIDATOR_COUNT).genesis),
            [Endpoint(index, str(index)) for index in range(VALIDATOR_COUNT)],
            Mock(fetch_json=self.fetch_status),
            dict.fromkeys(range(VALIDATOR_COUNT), 0.001),
        )

    def check_connection(self, endpoint: Endpoint) -> None:
        if endpoint.validator not in self.reachable:
            raise NodeError(Failure("connection", "refused"))

    async def fetch_status(self, endpoint: Endpoint, path: str) -> Any:
        self.check_connection(endpoint)
        return to_json(StatusReply(bytes(32), endpoint.validator or 0, 0, TIME_MS, TIME_MS, True))

    async def send_request(self, endpoint: Endpoint) -> bool:
        self.check_connection(endpoint)
        self.copy_count += 1
        return await self.replies_enabled.wait()

    def start_submission(self, *, is_bid: bool, size_bytes: int) -> asyncio.Task[bool]:
        submission = self.dispatcher.run_submission(
            self.send_request,
            time.monotonic() + 120,
            is_bid=is_bid,
            fanout=None,
            get_size_bytes=lambda: size_bytes,
        )
        return asyncio.create_task(submission)


async def run_ready_tasks() -> None:
    """Waits for no timer."""
    for _ in range(20):
        await asyncio.sleep(0)


@pytest.mark.parametrize("recovered", [range(VALIDATOR_COUNT), [VALIDATOR_COUNT - 1]])
def test_bid_after_an_outage_waits_for_no_timer(recovered: list[int]) -> None:
    async def run_test() -> None:
        network = Network()
        network.reachable.clear()
        for validator in range(VALIDATOR_COUNT):
            network.dispatcher.start_probe(validator)
        await run_ready_tasks()
        network.reachable.update(recovered)
        bid = network.start_submission(is_bid=True, size_bytes=800)
        await run_ready_tasks()
        assert network.copy_count >= min(3, len(recovered))
        network.replies_enabled.set()
        assert await bid

    asyncio.run(run_test())


def test_late_batches_share_one_hedge_and_delay_no_bid(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(hedge_limiter, "STALL_TIMEOUT_S", math.inf)

    async def run_test() -> None:
        network = Network()
        batches = [network.start_submission(is_bid=False, size_bytes=BATCH_BYTES) for _ in range(5)]
        # The policy's proof timeout is 0.7 s.
        await asyncio.sleep(3)
        assert (batch_copy_count := network.copy_count) <= len(batches) + 1
        bids = network.start_submission(is_bid=True, size_bytes=BATCH_BYTES)
        await run_ready_tasks()
        assert network.copy_count >= batch_copy_count + dispatcher.BID_FANOUT
        network.replies_enabled.set()
        assert all(await asyncio.gather(bids, *batches))

    asyncio.run(run_test())


def test_batch_is_resent_although_its_hedge_stalls() -> None:
    async def run_test() -> None:
        network = Network()
        batch = network.start_submission(is_bid=False, size_bytes=BATCH_BYTES)
        while network.copy_count < 3:
            assert not batch.done()
            await asyncio.sleep(0.05)
        network.replies_enabled.set()
        assert await batch

    asyncio.run(run_test())


def test_long_list_starts_with_small_batches(cluster: Cluster, client: Client) -> None:
    sizes_bytes: list[int] = []

    def record_size(request: Request) -> Reply:
        sizes_bytes.append(len(request.body or b""))
        return request.forward()

    transfers = [Transfer(cluster.bob.public_key, 1)] * 1_500
    transactions = client.sign_transactions(cluster.bob, transfers, lifetime_ms=110_000)
    with (
        start_proxy(cluster.endpoints[0], "/v1/submissions", record_size) as proxy,
        Client(cluster.genesis, [proxy]) as proxied_client,
    ):
        outcomes = proxied_client.submit_transactions(transactions)
    assert all(isinstance(outcome, Committed) for outcome in outcomes)
    assert sizes_bytes[0] < 60_000
