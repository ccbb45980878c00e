"""A client that signs transactions and resends them until a proof arrives or they expire."""

import asyncio
import random

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ..formats.auctions import Loan, LoanId, SealedAuction
from ..formats.certificates import Entry
from ..formats.ladders import LadderReplacement
from ..formats.requests import StateQuery, StatusQuery, Submit
from ..formats.responses import Status
from ..formats.signatures import get_public_key
from ..formats.statements import SignedStatement, StateStatement
from ..formats.transactions import Bid, Operation, compute_id, get_expiry_ms, sign_transaction
from ..history import get_time_ms
from .connection import Connection

LIFETIME_MS = 8000
RESEND_INTERVAL_S = 1
# The other submissions use the request of release 0.2.0.
ACKNOWLEDGED_SHARE = 0.8


class Client:
    def __init__(self, key: Ed25519PrivateKey, chain_id: bytes, connections: list[Connection]):
        self.key = key
        self.public_key = get_public_key(key)
        self.chain_id = chain_id
        self.connections = connections
        self.result_futures: dict[bytes, asyncio.Future[int]] = {}
        self.certified_ids: list[bytes] = []
        for connection in connections:
            connection.handle_entry = self.handle_entry

    def handle_entry(self, entry: Entry) -> None:
        if future := self.result_futures.pop(entry.id, None):
            future.set_result(entry.result)
            self.certified_ids.append(entry.id)

    async def fetch_state(self, subject: bytes | LoanId) -> SealedAuction | Loan | None:
        """Return one validator's unverified answer, or None if it has no value or fails."""
        for connection in self.choose_connections(1):
            if isinstance(status := await connection.fetch_reply(StatusQuery()), Status):
                match await connection.fetch_reply(StateQuery(subject, status.committed_height)):
                    case SignedStatement(StateStatement(value=value)):
                        return value
        return None

    def sign_operation(
        self,
        operation: Operation,
        lifetime_ms: int = LIFETIME_MS,
        key: Ed25519PrivateKey | None = None,
    ) -> bytes:
        expiry_ms = int(get_time_ms()) + lifetime_ms
        return sign_transaction(key or self.key, self.chain_id, expiry_ms, operation)

    def choose_connections(self, count: int) -> list[Connection]:
        connected = [connection for connection in self.connections if connection.writer]
        return random.sample(connected, min(count, len(connected)))

    def send_transaction(self, transaction: bytes, fanout: int = 1) -> None:
        for connection in self.choose_connections(fanout):
            connection.send_request(Submit(transaction, random.random() < ACKNOWLEDGED_SHARE))

    async def submit_transaction(self, transaction: bytes, fanout: int = 1) -> int | None:
        """Return the unverified result, or None if no proof arrived before the expiry."""
        transaction_id = compute_id(transaction)
        future = self.result_futures[transaction_id] = asyncio.Future[int]()
        while True:
            self.send_transaction(transaction, fanout)
            await asyncio.wait([future], timeout=RESEND_INTERVAL_S)
            if future.done():
                return future.result()
            if get_time_ms() > get_expiry_ms(transaction_id):
                del self.result_futures[transaction_id]
                return None

    async def submit_bid(
        self, bid: Bid | LadderReplacement, key: Ed25519PrivateKey | None = None
    ) -> None:
        """With one recipient, no second copy hides the loss of an accepted bid."""
        transaction = self.sign_operation(bid, key=key)
        await self.submit_transaction(transaction, fanout=random.choice((1, 3)))

    async def commit_operation(self, operation: Operation) -> int:
        """Sign `operation` again until it has a result. It may take effect more than once."""
        while True:
            result = await self.submit_transaction(self.sign_operation(operation), fanout=2)
            if result is not None:
                return result
