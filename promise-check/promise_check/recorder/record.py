"""Runs the workload, and polls every validator's status, latest block and state."""

import asyncio
import contextlib
import random
import signal
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ..evidence import Evidence, add_history
from ..formats.auctions import LoanId
from ..formats.genesis import Endpoints, Genesis
from ..formats.requests import (
    AccountQuery,
    ArchivesQuery,
    AuctionQuery,
    BlockQuery,
    StateQuery,
    StatusQuery,
    SupplyQuery,
    TransactionQuery,
)
from ..formats.responses import Status
from ..history import OLD_HISTORY_FILE, HistoryWriter
from .client import Client
from .connection import Connection, fetch_archive_endpoints, open_connections, run_in_background
from .rare_cases import RareCases
from .workload import Workload

CLIENT_COUNT = 6
TOTAL_POLLS_PER_S = 50
STATE_POLL_PROBABILITY = 0.1
EXTRA_BIDDER_POLL_PROBABILITY = 0.25
LOOKUP_INTERVAL_S = 0.1


async def poll_validator(connection: Connection, workload: Workload, interval_s: float) -> None:
    while True:
        connection.send_request(BlockQuery(None))
        status = await connection.fetch_reply(StatusQuery())
        if isinstance(status, Status) and random.random() < STATE_POLL_PROBABILITY:
            height = max(1, status.committed_height - random.choice((0, 0, 1, 30)))
            for client in workload.clients:
                connection.send_request(AccountQuery(client.public_key, height))
            if random.random() < EXTRA_BIDDER_POLL_PROBABILITY:
                for public_key in workload.extra_bidders:
                    connection.send_request(AccountQuery(public_key, height))
            for auction_id in workload.auction_ids:
                connection.send_request(AuctionQuery(auction_id, height))
            for auction_id in workload.sealed.auction_ids:
                connection.send_request(StateQuery(auction_id, height))
                connection.send_request(StateQuery(LoanId(auction_id, random.randrange(4)), height))
            connection.send_request(SupplyQuery(height))
            connection.send_request(ArchivesQuery())
        await asyncio.sleep(interval_s)


async def poll_history(connection: Connection, workload: Workload, old_ids: list[bytes]) -> None:
    """Look up certified transactions while they are archived and pruned, and nodes fail."""
    while True:
        if ids := random.choice((old_ids, random.choice(workload.clients).certified_ids)):
            await connection.fetch_reply(TransactionQuery(random.choice(ids)))
        await asyncio.sleep(LOOKUP_INTERVAL_S)


async def poll_archives(
    connections: list[Connection], workload: Workload, old_ids: list[bytes]
) -> None:
    endpoints, history = await fetch_archive_endpoints(connections), connections[0].history
    async with open_connections(workload.operator.chain_id, endpoints, history) as archives:
        await asyncio.gather(*(poll_history(item, workload, old_ids) for item in archives))


def load_old_ids(genesis: Genesis, path: Path) -> list[bytes]:
    evidence = Evidence(genesis, [])
    if path.exists():
        add_history(evidence, path)
    return [inclusion.proof.entry.id for inclusion in evidence.inclusions]


async def record_history(
    genesis: Genesis,
    endpoints: Endpoints,
    operator_key: Ed25519PrivateKey,
    history_path: Path,
    duration_s: float | None,
    operations_per_s: float,
    seed: int | None,
    has_rare_cases: bool,
) -> None:
    """Record until `duration_s` has passed, or until SIGINT or SIGTERM."""
    old_ids = load_old_ids(genesis, history_path.with_name(OLD_HISTORY_FILE))
    stop_event = asyncio.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(number, stop_event.set)
    async with contextlib.AsyncExitStack() as stack:
        history = HistoryWriter(stack.enter_context(history_path.open("x")))

        async def connect_validators() -> list[Connection]:
            connections = open_connections(genesis.chain_id, endpoints, history)
            return await stack.enter_async_context(connections)

        keys = [operator_key] + [Ed25519PrivateKey.generate() for _ in range(CLIENT_COUNT)]
        clients = [Client(key, genesis.chain_id, await connect_validators()) for key in keys]
        workload = Workload(clients[0], clients[1:])
        rare_cases = None
        if has_rare_cases:
            borrower, auctioneer = [
                Client(Ed25519PrivateKey.generate(), genesis.chain_id, await connect_validators())
                for _ in range(2)
            ]
            rare_cases = RareCases(workload.operator, borrower, auctioneer)
        interval_s = len(endpoints) / TOTAL_POLLS_PER_S
        connections = await connect_validators()
        polls = [poll_validator(item, workload, interval_s) for item in connections]
        polls += [poll_history(item, workload, old_ids) for item in connections]
        polls.append(poll_archives(connections, workload, old_ids))
        load = workload.generate_load(operations_per_s, seed, rare_cases)
        async with run_in_background([load, *polls]):
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(stop_event.wait(), duration_s)
