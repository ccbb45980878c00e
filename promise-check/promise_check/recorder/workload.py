"""What the clients send. Their accounts are new, so only this workload changes their balances."""

import asyncio
import os
import random
from collections import deque

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ..formats.accounts import Roles
from ..formats.requests import TransactionQuery
from ..formats.signatures import get_public_key
from ..formats.transactions import (
    MAX_EXPIRY_MS,
    MAX_MEMO_BYTES,
    MAX_TRANSACTION_BYTES,
    Announcement,
    Bid,
    MarketControl,
    Registration,
    Result,
    Transfer,
    compute_id,
    sign_transaction,
)
from ..history import get_time_ms
from .accounts import run_account_lifecycles
from .client import LIFETIME_MS, Client
from .random_accounts import run_account_histories
from .rare_cases import RareCases
from .sealed_auctions import SealedAuctionWorkload

FUNDING_CENTS = 10_000_000
EXTRA_BIDDER_FUNDING_CENTS = 1_000_000
ACCOUNT_EXISTS = 9
# No loan defaults for minutes after a halt, so the first one comes late.
HALT_INTERVALS_S = (35, 45)
HALT_DURATIONS_S = (2, 4)
AUCTION_INTERVAL_S = 1.3
AUCTION_NOTICE_MS = 4000
AUCTION_OPEN_MS = 1500
BID_LEADS_MS = (3200, 1000, 500, 300, 255, 150, 75, 40, 25, 10, 0, -10, -60, -300, -1000)


class SetupError(Exception):
    """The operator key cannot register or fund the workload's accounts."""


class Workload:
    def __init__(self, operator: Client, clients: list[Client]) -> None:
        self.operator = operator
        self.clients = clients
        self.auction_ids: deque[bytes] = deque(maxlen=8)
        self.sealed = SealedAuctionWorkload(clients, auctioneer=clients[1])
        self.extra_bidders = list(map(get_public_key, self.sealed.extra_bidder_keys))

    async def create_account(self, public_key: bytes, funding_cents: int) -> None:
        is_auctioneer = public_key == self.sealed.auctioneer.public_key
        registration = Registration(public_key, Roles.AUCTIONEER if is_auctioneer else Roles.NONE)
        result = await self.operator.commit_operation(registration)
        if result in (Result.APPLIED, ACCOUNT_EXISTS):
            result = await self.operator.commit_operation(Transfer(public_key, funding_cents))
        if result != Result.APPLIED:
            raise SetupError(f"result {result}: --key needs the operator role and funds")

    def choose_transfer(self) -> Transfer:
        """Amounts are large, so that results depend on the order of transfers."""
        weights = [1 / rank for rank in range(1, len(self.clients) + 1)]
        recipient = random.choices(self.clients, weights)[0].public_key
        if random.random() < 0.02:
            recipient = os.urandom(32)
        memo = os.urandom(MAX_MEMO_BYTES if random.random() < 0.01 else 8)
        return Transfer(recipient, random.randrange(FUNDING_CENTS // 2), memo)

    async def send_transfer(self, client: Client) -> None:
        await client.submit_transaction(client.sign_operation(self.choose_transfer()))

    async def send_duplicates(self, client: Client) -> None:
        """Send one transfer to all validators, and again until after its expiry."""
        transaction = client.sign_operation(self.choose_transfer())
        await client.submit_transaction(transaction, fanout=len(client.connections))
        for _ in range(3):
            await asyncio.sleep(random.uniform(0, LIFETIME_MS / 1500))
            client.send_transaction(transaction, fanout=2)

    async def send_short_expiry(self, client: Client) -> None:
        """Race a transfer against its expiry, and lookups against both."""
        transaction = client.sign_operation(self.choose_transfer(), random.randrange(-50, 400))
        client.send_transaction(transaction, fanout=2)
        for delay_s in (0.15, 0.15, 0.3, 2):
            await asyncio.sleep(delay_s)
            for connection in client.choose_connections(1):
                connection.send_request(TransactionQuery(compute_id(transaction)))

    async def send_bad_input(self, client: Client) -> None:
        """Send one invalid variant of a transfer, then the transfer, which it must not block."""
        transfer = self.choose_transfer()
        valid = client.sign_operation(transfer)
        expiry_ms = int(get_time_ms()) + LIFETIME_MS
        variants = [
            b"",
            valid[: random.randrange(len(valid))],
            valid + b"\0",
            valid[:-64] + os.urandom(64),
            bytes(MAX_TRANSACTION_BYTES + 1),
            client.sign_operation(Transfer(transfer.recipient, 1, bytes(MAX_MEMO_BYTES + 1))),
            client.sign_operation(transfer, lifetime_ms=-60_000),
            client.sign_operation(transfer, lifetime_ms=1000 * MAX_EXPIRY_MS),
            sign_transaction(client.key, client.chain_id, expiry_ms, transfer, version=4),
            sign_transaction(client.key, os.urandom(32), expiry_ms, transfer),
            sign_transaction(Ed25519PrivateKey.generate(), client.chain_id, expiry_ms, transfer),
        ]
        client.send_transaction(random.choice(variants), fanout=2)
        await client.submit_transaction(valid)

    async def send_bid(self, bid: Bid, client: Client, send_ms: int) -> None:
        await asyncio.sleep((send_ms - get_time_ms()) / 1000)
        await client.submit_bid(bid)

    async def run_auction(self) -> None:
        now_ms = int(get_time_ms())
        announcement = Announcement(now_ms + AUCTION_OPEN_MS, now_ms + AUCTION_NOTICE_MS)
        transaction = self.operator.sign_operation(announcement)
        if await self.operator.submit_transaction(transaction, fanout=2) is None:
            return
        auction_id = compute_id(transaction)[8:]
        self.auction_ids.append(auction_id)
        cutoff_ms, amender = announcement.cutoff_ms, self.clients[0]
        async with asyncio.TaskGroup() as group:
            for bid_id, lead_ms in enumerate(BID_LEADS_MS, start=1):
                bid, client = Bid(auction_id, bid_id, 1), random.choice(self.clients)
                group.create_task(self.send_bid(bid, client, cutoff_ms - lead_ms))
            for version in random.choices(range(1, 4), k=3):
                bid = Bid(auction_id, 0, version)
                group.create_task(self.send_bid(bid, amender, cutoff_ms - 1500))

    async def run_auctions(self, group: asyncio.TaskGroup) -> None:
        while True:
            group.create_task(self.run_auction())
            await asyncio.sleep(AUCTION_INTERVAL_S)

    async def halt_and_resume(self) -> None:
        await self.operator.commit_operation(MarketControl(is_halt=True))
        await asyncio.sleep(random.uniform(*HALT_DURATIONS_S))
        await self.operator.commit_operation(MarketControl(is_halt=False))

    async def run_halts(self, rare_cases: RareCases | None) -> None:
        if rare_cases:
            await rare_cases.send_cases()
            print("recorded the rare cases", flush=True)
        while True:
            await asyncio.sleep(random.uniform(*HALT_INTERVALS_S))
            # The end of the load must not leave the market halted.
            halt = asyncio.create_task(self.halt_and_resume())
            try:
                await asyncio.shield(halt)
            finally:
                await halt

    async def generate_load(
        self, operations_per_s: float, seed: int | None, rare_cases: RareCases | None
    ) -> None:
        """Start operations at random times, whether or not earlier ones have finished."""
        await asyncio.gather(
            *(self.create_account(client.public_key, FUNDING_CENTS) for client in self.clients),
            *(self.create_account(key, EXTRA_BIDDER_FUNDING_CENTS) for key in self.extra_bidders),
        )
        weights = {
            self.send_transfer: 6,
            self.send_duplicates: 2,
            self.send_short_expiry: 1,
            self.send_bad_input: 1,
        }
        async with asyncio.TaskGroup() as group:
            group.create_task(self.run_auctions(group))
            group.create_task(self.run_halts(rare_cases))
            group.create_task(run_account_lifecycles(self.operator, self.clients[0].public_key))
            group.create_task(self.sealed.run_auctions(group))
            if seed is not None:
                group.create_task(run_account_histories(seed, self.operator, self.sealed, group))
            while True:
                send_operation = random.choices(list(weights), list(weights.values()))[0]
                group.create_task(send_operation(random.choice(self.clients)))
                await asyncio.sleep(random.expovariate(operations_per_s))
