"""What a client remembers of auctions, and of the bids that it has sent."""

import threading
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

from .auctions import SealedAuction
from .operations import ReplaceLadders, SubmitBid
from .transactions import Transaction

MAX_SENT_BID_COUNT = 65_536
MAX_AUCTION_COUNT = 4_096

BidKey = tuple[bytes, bytes, int]


class Versions(NamedTuple):
    """The highest versions that one bidder is known to have used in one auction."""

    of_any_bid: int = 0
    of_ladder: int = 0


def iterate_bid_keys(transactions: Iterable[Transaction]) -> Iterator[BidKey]:
    for transaction in transactions:
        if isinstance(bid := transaction.body.operation, SubmitBid):
            yield bid.auction_id, transaction.body.sender, bid.bid_id


class BidRegistry:
    """Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        # The auction id, bidder and bid id of each bid that may have committed or may still,
        # oldest first, with the number of its submissions that have not failed.
        self._sent: dict[BidKey, int] = {}
        # One element per running `place_bid` call, which may not have sent its bid yet.
        self._placements: list[BidKey] = []
        self._auctions: dict[bytes, SealedAuction] = {}
        # By auction id and bidder, least recently used first.
        self._versions: dict[tuple[bytes, bytes], Versions] = {}

    def record_auctions(self, auctions: Iterable[SealedAuction]) -> None:
        with self._lock:
            for auction in auctions:
                self._auctions.pop(auction.summary.id, None)
                self._auctions[auction.summary.id] = auction
                if len(self._auctions) > MAX_AUCTION_COUNT:
                    del self._auctions[next(iter(self._auctions))]

    def find_auction(self, auction_id: bytes) -> SealedAuction | None:
        """Its terms and sealing key never change, but its phase may be out of date."""
        return self._auctions.get(auction_id)

    def _raise_versions(self, auction_id: bytes, bidder: bytes, versions: Versions) -> None:
        known = self._versions.pop((auction_id, bidder), Versions())
        self._versions[auction_id, bidder] = Versions(*map(max, known, versions))
        if len(self._versions) > MAX_SENT_BID_COUNT:
            del self._versions[next(iter(self._versions))]

    def record_versions(self, auction_id: bytes, bidder: bytes, versions: Versions) -> None:
        with self._lock:
            self._raise_versions(auction_id, bidder, versions)

    def get_first_bid_version(self, auction_id: bytes, bidder: bytes) -> int:
        return self._versions.get((auction_id, bidder), Versions()).of_ladder + 1

    def take_ladder_version(self, auction_id: bytes, bidder: bytes, min_version: int) -> int:
        """Returns a version above that of every bid and ladder that this client has sealed."""
        with self._lock:
            known = self._versions.get((auction_id, bidder), Versions())
            version = max(min_version, known.of_any_bid + 1)
            self._raise_versions(auction_id, bidder, Versions(version, version))
        return version

    def record_sent(self, transactions: list[Transaction]) -> None:
        with self._lock:
            for body in (transaction.body for transaction in transactions):
                if isinstance(bid := body.operation, SubmitBid):
                    self._raise_versions(bid.auction_id, body.sender, Versions(bid.version))
                elif isinstance(body.operation, ReplaceLadders):
                    for ladder in body.operation.ladders:
                        versions = Versions(ladder.version, ladder.version)
                        self._raise_versions(ladder.auction_id, body.sender, versions)
            for key in iterate_bid_keys(transactions):
                self._sent[key] = self._sent.get(key, 0) + 1
                if len(self._sent) > MAX_SENT_BID_COUNT:
                    del self._sent[next(iter(self._sent))]

    def record_failed(self, transactions: Iterable[Transaction]) -> None:
        with self._lock:
            for key in iterate_bid_keys(transactions):
                if self._sent.get(key, 0) > 1:
                    self._sent[key] -= 1
                else:
                    self._sent.pop(key, None)

    @contextmanager
    def track_placement(self, auction_id: bytes, bidder: bytes, bid_id: int) -> Iterator[None]:
        """Counts the bid as sent within the context."""
        key = auction_id, bidder, bid_id
        with self._lock:
            self._placements.append(key)
        try:
            yield
        finally:
            with self._lock:
                self._placements.remove(key)

    def was_sent(self, auction_id: bytes, bidder: bytes, bid_id: int) -> bool:
        key = auction_id, bidder, bid_id
        with self._lock:
            return key in self._sent or key in self._placements
