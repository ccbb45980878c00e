"""Withdrawals of unknown ids, and bids that are sealed long before they are sent."""

import pickle
import threading
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from copy import deepcopy
from unittest.mock import ANY, patch

import pytest

from dalton_ledger import (
    Client,
    Committed,
    Expired,
    NotFoundError,
    OpenBid,
    Transaction,
    TransactionError,
    Undetermined,
)
from dalton_ledger.operations import AnnounceAuction, SubmitBid

from .cluster import BID, DAY_MS, Cluster
from .link import start_link
from .proxy import EQUAL_ROUND_TRIPS_S, QUERY_UNAVAILABLE, Request, start_proxy


def test_withdrawal_of_an_unplaced_id_is_refused(cluster: Cluster, client: Client) -> None:
    key, auction_id = cluster.alice, cluster.create_auction(client, DAY_MS)
    client.place_bid(key, auction_id, BID)
    with pytest.raises(NotFoundError, match=r"no bid_id 1 .* in force are \[0\]"):
        client.withdraw_bid(key, auction_id, 1)
    with pytest.raises(NotFoundError, match="no bid_id 0"):
        client.withdraw_bid(cluster.bob, auction_id, 0)
    with pytest.raises(TransactionError, match="unknown_auction"):
        client.withdraw_bid(key, bytes(32), 0)
    assert client.list_open_bids(auction_id, key.public_key) == [OpenBid(0, 1, False)]
    with Client.from_files(cluster.genesis_file, key=cluster.reader) as other_client:
        assert other_client.withdraw_bid(key, auction_id, 0).result == "withdrawal_applied"
    with pytest.raises(TransactionError, match="stale_bid_version"):
        client.withdraw_bid(key, auction_id, 0)


def test_stored_bid_is_valid_when_it_is_due(cluster: Cluster, client: Client) -> None:
    auction_id, time_ms = cluster.create_auction(client, DAY_MS), client.get_time_ms()
    (transaction,) = client.seal_bids(cluster.alice, auction_id, [BID])
    assert transaction.body.expiry_ms > time_ms + 110_000
    early = client.seal_bids(cluster.alice, auction_id, [BID], send_at_ms=time_ms + 600_000)
    assert client.submit_transactions(early) == [Undetermined(early[0], ANY, "expiry_too_far")]
    (due,) = client.seal_bids(cluster.alice, auction_id, [BID], send_at_ms=time_ms - 35_000)
    with Client.from_files(cluster.genesis_file, key=cluster.reader) as other_client:
        assert other_client.execute_transaction(Transaction.from_bytes(due.encoding)).id == due.id


def seal_old_bid(cluster: Cluster, client: Client, auction_id: bytes) -> Transaction:
    """Returns a bid that was sealed 10 minutes ago."""
    with patch.object(client, "_estimate_time_ms", return_value=client.get_time_ms() - 600_000):
        return client.seal_bids(cluster.alice, auction_id, [BID])[0]


def test_bid_sealed_long_ago_has_one_id(cluster: Cluster, client: Client) -> None:
    sealed = seal_old_bid(cluster, client, cluster.create_auction(client, DAY_MS))
    committed = client.execute_transaction(sealed)
    with Client.from_files(cluster.genesis_file, key=cluster.reader) as new_client:
        found = new_client.get_transaction(sealed.id)
        resubmitted = new_client.execute_transaction(Transaction.from_bytes(sealed.encoding))
    assert isinstance(found, Committed)
    assert committed.id == sealed.id
    assert found.certificate.inclusion == resubmitted.certificate.inclusion
    assert found.certificate.inclusion == committed.certificate.inclusion


def test_bid_sealed_long_ago_counts_once_without_a_lookup(cluster: Cluster) -> None:
    refuses_lookups = False

    def filter_request(request: Request) -> Iterable[bytes]:
        if refuses_lookups and request.kind != "submit":
            return request.create_reply(QUERY_UNAVAILABLE)
        return request.forward()

    with (
        start_proxy(cluster.endpoints[0], None, filter_request) as proxy,
        Client(
            cluster.genesis, [proxy, cluster.endpoints[1]], round_trips_s=EQUAL_ROUND_TRIPS_S
        ) as client,
    ):
        key, auction_id = cluster.alice, cluster.create_auction(client, DAY_MS)
        sealed = [seal_old_bid(cluster, client, auction_id)]
        # A lookup needs both endpoints, so any would now fail.
        refuses_lookups = True
        first, second = (client.submit_transactions(sealed)[0] for _ in range(2))
        client.withdraw_bid(key, auction_id, 0)
        refuses_lookups = False
        assert isinstance(first, Committed) and isinstance(second, Committed)
        assert first.result == "bid_in_time"
        assert first.certificate.inclusion == second.certificate.inclusion


def test_error_names_the_bid_that_was_sent(cluster: Cluster, client: Client) -> None:
    key, auction_id = cluster.alice, cluster.create_auction(client, DAY_MS)
    client.place_bid(key, auction_id, BID)
    sealed = seal_old_bid(cluster, client, auction_id)
    with pytest.raises(TransactionError, match="stale_bid_version") as raised:
        client.execute_transaction(sealed)
    assert isinstance(client.get_transaction(raised.value.transaction.id), Committed)


def test_bid_in_flight_is_withdrawn(cluster: Cluster) -> None:
    is_in_flight, is_withdrawn = threading.Event(), threading.Event()
    held_encodings: list[bytes] = []

    def hold_bid(request: Request) -> Iterable[bytes]:
        if any(encoding in request.content for encoding in held_encodings):
            is_in_flight.set()
            is_withdrawn.wait()
        return request.forward()

    with ExitStack() as stack:
        proxies = [
            stack.enter_context(start_proxy(endpoint, "submit", hold_bid))
            for endpoint in cluster.endpoints[:2]
        ]
        client = stack.enter_context(Client(cluster.genesis, proxies))
        executor = stack.enter_context(ThreadPoolExecutor())
        stack.callback(is_withdrawn.set)
        key, auction_id = cluster.alice, cluster.create_auction(client, DAY_MS)
        (bid,) = client.seal_bids(key, auction_id, [BID])
        held_encodings.append(bid.encoding)
        placement = executor.submit(client.execute_transaction, bid)
        assert is_in_flight.wait(60)
        assert client.withdraw_bid(key, auction_id, 0).result == "withdrawal_before_bid"
        is_withdrawn.set()
        with pytest.raises(TransactionError, match="stale_bid_version"):
            placement.result()


def test_expired_bid_is_not_withdrawn(cluster: Cluster, client: Client) -> None:
    key, auction_id = cluster.alice, cluster.create_auction(client, DAY_MS)
    (sealed,) = client.seal_bids(key, auction_id, [BID], send_at_ms=client.get_time_ms() - 115_001)
    assert client.submit_transactions(
        [Transaction.sign(key, sealed.body.chain_id, sealed.body.operation, sealed.body.expiry_ms)]
    ) == [Expired()]
    with pytest.raises(NotFoundError, match="no bid_id 0"):
        client.withdraw_bid(key, auction_id, 0)


def test_prepared_auction_needs_no_lookup_and_no_first_validator(cluster: Cluster) -> None:
    is_prepared, is_finished = threading.Event(), threading.Event()

    def freeze(request: Request) -> Iterable[bytes]:
        if is_prepared.is_set():
            is_finished.wait()
        return request.forward()

    def refuse_lookup(request: Request) -> Iterable[bytes]:
        if is_prepared.is_set() and request.kind != "submit":
            return request.create_reply(QUERY_UNAVAILABLE)
        return request.forward()

    with ExitStack() as stack:
        pairs = zip(cluster.endpoints, [freeze, refuse_lookup], strict=False)
        proxies = [stack.enter_context(start_proxy(e, None, behaviour)) for e, behaviour in pairs]
        stack.callback(is_finished.set)
        client = stack.enter_context(Client(cluster.genesis, proxies))
        auction_id = cluster.create_auction(client, DAY_MS)
        client.prepare_auction(auction_id)
        is_prepared.set()
        assert client.place_bid(cluster.alice, auction_id, BID).result == "bid_in_time"
        assert client.send_transfer(cluster.bob, cluster.bob.public_key, amount_cents=1).is_success


def test_transfer_avoids_a_distant_first_endpoint(cluster: Cluster) -> None:
    with (
        start_link(cluster.endpoints[:1]) as link,
        Client(cluster.genesis, [*link.endpoints, *cluster.endpoints[1:]]) as client,
    ):
        link.reply_delay_s = 1
        client.get_height()
        client.send_transfer(cluster.bob, cluster.bob.public_key, amount_cents=1)
    assert link.submission_count == 0


def test_stored_bid_is_never_signed_again(cluster: Cluster, client: Client) -> None:
    key, auction_id = cluster.alice, cluster.create_auction(client, DAY_MS)
    past_ms = client.get_time_ms() - 600_000
    (scheduled,) = client.seal_bids(key, auction_id, [BID], send_at_ms=past_ms)
    with patch.object(client, "_estimate_time_ms", return_value=past_ms):
        (stored,) = client.seal_bids(key, auction_id, [BID])
        stored_id = stored.id
    assert client.submit_transactions([scheduled, stored]) == [Expired()] * 2
    assert client.get_transaction(stored_id) == Expired()
    assert client.list_open_bids(auction_id, key.public_key) == []


def test_threads_and_copies_see_one_id(cluster: Cluster, client: Client) -> None:
    (sealed,) = client.seal_bids(cluster.alice, cluster.create_auction(client, DAY_MS), [BID])
    time_ms = client.get_time_ms()

    def read_time_slowly() -> int:
        time.sleep(0.05)
        return time_ms

    assert "not signed yet" in repr(sealed)
    with patch.object(client, "_estimate_time_ms", read_time_slowly), ThreadPoolExecutor(8) as pool:
        assert len(set(pool.map(lambda _: deepcopy(sealed).id, range(8)))) == 1
    assert pickle.loads(pickle.dumps(sealed)) == sealed == Transaction.from_bytes(sealed.encoding)


def test_failed_unsealed_bid_of_the_sealed_length_is_decided(
    cluster: Cluster, client: Client
) -> None:
    now_ms = client.get_time_ms()
    announcement = AnnounceAuction(now_ms + DAY_MS, now_ms + 2 * DAY_MS)
    auction_id = client.execute_operation(cluster.operator, announcement).id[-32:]
    bids = client.sign_transactions(cluster.alice, [SubmitBid(auction_id, 0, 1, bytes(184))])
    (outcome,) = client.submit_transactions(bids)
    assert isinstance(outcome, Committed)
    assert outcome.result == "bid_before_open"
