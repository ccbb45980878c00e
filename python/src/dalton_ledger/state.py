"""Reads the ledger's state from identical signed statements of more than f stake.

The client builds each statement from its own query and the node's answer, so a statement about
anything else fails the signature check.
"""

import time
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar
from urllib.parse import urlencode

from .auctions import SealedAuction
from .bids import OpenBid
from .chain import Account
from .cluster import Cluster, Signers
from .codec import UINT64, Bytes, Codec, create_error, encode, get_codec
from .errors import UnavailableError
from .files import Endpoint
from .loans import Loan, LoanId
from .verifier import require

T = TypeVar("T")
PAGE_LENGTH = 64
ROUND_TIMEOUT_S = 3.0
KEY = Bytes(32)


@dataclass(frozen=True)
class Query(Generic[T]):
    """The statement is `subject`, the height, `answer_tag` and the answer, in that order."""

    path: str
    subject: bytes
    # The keys that lead from the JSON `statement` to the answer. The height is beside the second.
    answer_keys: tuple[str, ...]
    answer_codec: Codec
    answer_tag: bytes = b""
    parameters: Mapping[str, object] = field(default_factory=dict)


@dataclass(frozen=True)
class State(Generic[T]):
    height: int
    value: T


def select_account(public_key: bytes) -> Query[Account | None]:
    subject, codec = b"\1" + KEY.encode(public_key), get_codec(Account | None)
    return Query(f"accounts/{public_key.hex()}", subject, ("account", "account"), codec)


def create_auction_query(
    path: str, query: bytes, **parameters: object
) -> Query[tuple[SealedAuction, ...]]:
    keys, codec = ("state", "answer", "sealed_auctions"), get_codec(tuple[SealedAuction, ...])
    return Query(path, b"\3" + query, keys, codec, b"\0", parameters)


def create_loan_query(path: str, query: bytes, **parameters: object) -> Query[tuple[Loan, ...]]:
    keys, codec = ("state", "answer", "loans"), get_codec(tuple[Loan, ...])
    return Query(path, b"\3" + query, keys, codec, b"\1", parameters)


def select_auction(auction_id: bytes) -> Query[tuple[SealedAuction, ...]]:
    query = b"\0" + KEY.encode(auction_id)
    return create_auction_query(f"auctions/{auction_id.hex()}", query)


def select_auctions(after: SealedAuction | None) -> Query[tuple[SealedAuction, ...]]:
    if after is None:
        return create_auction_query("auctions", b"\1\0")
    cutoff_ms, auction_id = after.summary.cutoff_ms, after.summary.id
    query = b"\1\1" + UINT64.encode(cutoff_ms) + auction_id
    return create_auction_query(
        "auctions", query, after_cutoff_ms=cutoff_ms, after_auction_id=auction_id.hex()
    )


def select_open_bids(auction_id: bytes, bidder: bytes) -> Query[tuple[OpenBid, ...]]:
    subject = b"\3\4" + KEY.encode(auction_id) + KEY.encode(bidder)
    keys, codec = ("state", "answer", "open_bids"), get_codec(tuple[OpenBid, ...])
    return Query(f"auctions/{auction_id.hex()}/bids/{bidder.hex()}", subject, keys, codec, b"\2")


def select_loan(loan_id: LoanId) -> Query[tuple[Loan, ...]]:
    return create_loan_query(f"loans/{loan_id}", b"\2" + get_codec(LoanId).encode(loan_id))


def select_loans(account: bytes, after: Loan | None) -> Query[tuple[Loan, ...]]:
    query, path = b"\3" + KEY.encode(account), f"accounts/{account.hex()}/loans"
    if after is None:
        return create_loan_query(path, query + b"\0")
    return create_loan_query(path, query + b"\1" + encode(after.id), after=after.id)


def select_field(value: Any, *keys: str) -> Any:
    for key in keys:
        if type(value) is not dict or key not in value:
            raise create_error(f"an object with {key!r}", value)
        value = value[key]
    return value


class StateLookup(Generic[T]):
    """First asks for each validator's latest state. If those differ, it asks at one height."""

    def __init__(self, cluster: Cluster, query: Query[T]) -> None:
        self._cluster, self._query = cluster, query
        self._min_height = cluster.known_height
        self._signers: defaultdict[bytes, Signers] = defaultdict(dict)
        self._latest_heights: dict[Endpoint, int] = {}
        self._state: State[T] | None = None

    async def run(self, deadline: float) -> State[T]:
        cluster = self._cluster
        while True:
            self._latest_heights = {}
            fanout = cluster.count_attesting_endpoints()
            height = await cluster.poll_nodes(
                self._request_latest, deadline, fanout=fanout, hedge_delay_s=None
            )
            try:
                state = self._state or await self._read_at(height, fanout, deadline)
            except UnavailableError:
                if time.monotonic() >= deadline:
                    raise
                # The height may be a lie. The next round asks its sources last.
                for endpoint, claimed_height in self._latest_heights.items():
                    if claimed_height == height:
                        cluster.demote(endpoint, f"too few validators signed height {height}")
                continue
            cluster.observe_height(state.height)
            return state

    async def read_past_value(self, height: int, deadline: float) -> T:
        """Raises `UnavailableError` after `ROUND_TIMEOUT_S` if `height` is no longer retained."""
        self._min_height, fanout = height, self._cluster.count_attesting_endpoints()
        return (await self._read_at(height, fanout, deadline)).value

    async def _request_latest(self, endpoint: Endpoint) -> int | None:
        """Returns a height that is at least an honest validator's, once it knows one."""
        self._latest_heights[endpoint] = await self._fetch_statement(endpoint, {})
        heights = self._latest_heights
        # The least such height, so that a faulty claim stops counting once others have answered.
        for height in sorted(heights.values()):
            if self._cluster.includes_honest(e for e in heights if heights[e] <= height):
                return max(height, self._min_height)
        return None

    async def _read_at(self, height: int, fanout: int, deadline: float) -> State[T]:
        async def request_state(endpoint: Endpoint) -> State[T] | None:
            signed_height = await self._fetch_statement(endpoint, {"height": height})
            require(signed_height == height, f"it signed height {signed_height}, not {height}")
            return self._state

        deadline = min(deadline, time.monotonic() + ROUND_TIMEOUT_S)
        return await self._cluster.poll_nodes(
            request_state, deadline, fanout=fanout, hedge_delay_s=None
        )

    async def _fetch_statement(self, endpoint: Endpoint, parameters: dict[str, int]) -> int:
        """Records the endpoint's signature, and returns the height that it signed."""
        cluster, query = self._cluster, self._query
        path = f"{query.path}?{urlencode({**query.parameters, **parameters})}"
        reply = await cluster.transport.fetch_json(endpoint, path)
        fields = select_field(reply, "statement", query.answer_keys[0])
        height = UINT64.from_json(select_field(fields, "height"))
        value = query.answer_codec.from_json(select_field(fields, *query.answer_keys[1:]))
        answer = query.answer_tag + query.answer_codec.encode(value)
        statement = query.subject + UINT64.encode(height) + answer
        key = await cluster.verify_statement(endpoint, reply, statement)
        signers = self._signers[statement]
        signers[endpoint] = key
        if height >= self._min_height and cluster.is_attested(signers):
            self._state = State(height, value)
        return height
