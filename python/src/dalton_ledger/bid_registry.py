"""What a client remembers of auctions, and of the bids that it has sent."""

import threading
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from .auctions import SealedAuction
from .operations import SubmitBid
from .transactions import Transaction

MAX_SENT_BID_COUNT = 65_536
MAX_AUCTION_COUNT = 4_096

BidKey = tuple[bytes, bytes, int]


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

    def record_sent(self, transactions: Iterable[Transaction]) -> None:
        with self._lock:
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
