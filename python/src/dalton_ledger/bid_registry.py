"""What a client remembers of auctions, and of the bids that it has sealed and sent."""

import threading
import weakref
from collections.abc import Callable, Iterable, Iterator

from .auctions import SealedAuction
from .crypto import PrivateKey
from .operations import SubmitBid
from .transactions import Transaction

# A transaction lives for at most 120 s. The difference covers the error of the cluster's time.
BID_LIFETIME_MS = 115_000
MIN_REMAINING_LIFETIME_MS = 15_000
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
        # A sealed bid maps to its sender's key until its first submission. If it was signed again
        # then, it maps to that transaction, so that every later submission sends the same bytes.
        self._sealed = weakref.WeakKeyDictionary[Transaction, PrivateKey | Transaction]()
        # The auction id, bidder and bid id of each bid that may have committed or may still,
        # oldest first, with the number of its submissions that have not failed.
        self._sent: dict[BidKey, int] = {}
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

    def record_sealed(self, key: PrivateKey, transactions: Iterable[Transaction]) -> None:
        with self._lock:
            self._sealed.update(dict.fromkeys(transactions, key))

    def renew_bid(self, transaction: Transaction, get_time_ms: Callable[[], int]) -> Transaction:
        """Returns the transaction to send: a new one for an unsent bid near or past its expiry.

        The ledger accepts each version of a bid once, so the two cannot both take effect.
        """
        body = transaction.body
        if not isinstance(body.operation, SubmitBid) or transaction not in self._sealed:
            return transaction
        time_ms = get_time_ms()
        with self._lock:
            entry = self._sealed.get(transaction, transaction)
            if isinstance(entry, Transaction):
                return entry
            if body.expiry_ms - time_ms >= MIN_REMAINING_LIFETIME_MS:
                del self._sealed[transaction]
                return transaction
            expiry_ms = time_ms + BID_LIFETIME_MS
            renewed = Transaction.sign(entry, body.chain_id, body.operation, expiry_ms)
            self._sealed[transaction] = renewed
            return renewed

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

    def was_sent(self, auction_id: bytes, bidder: bytes, bid_id: int) -> bool:
        return (auction_id, bidder, bid_id) in self._sent
