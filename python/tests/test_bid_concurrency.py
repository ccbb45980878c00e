"""Bids of a client that shares its process with other threads."""

import threading
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from unittest.mock import patch

import pytest

from dalton_ledger import Bid, Client, Committed, FormatError, NotFoundError, TransactionError

from .cluster import BID_LADDER, DAY_MS, Cluster
from .proxy import Request, connect_through_proxies


def test_bid_that_waits_for_the_terms_is_withdrawn(cluster: Cluster, client: Client) -> None:
    key, auction_id = cluster.alice, cluster.create_auction(client, DAY_MS)
    is_started, is_withdrawn, find_terms = threading.Event(), threading.Event(), client._find_terms

    def delay_terms(auction_id: bytes) -> object:
        is_started.set()
        is_withdrawn.wait()
        return find_terms(auction_id)

    with ThreadPoolExecutor() as executor, ExitStack() as stack:
        stack.enter_context(patch.object(client, "_find_terms", delay_terms))
        stack.callback(is_withdrawn.set)
        placement = executor.submit(client.place_bid, key, auction_id, BID_LADDER[0])
        assert is_started.wait(60)
        assert client.withdraw_bid(key, auction_id, 0).result == "withdrawal_before_bid"
    with pytest.raises(TransactionError, match="stale_bid_version"):
        placement.result()


def test_bid_sent_during_the_withdrawal_lookups_is_withdrawn(
    cluster: Cluster, client: Client
) -> None:
    key, auction_id = cluster.alice, cluster.create_auction(client, DAY_MS)
    (bid,) = client.seal_bids(key, auction_id, BID_LADDER[:1])
    is_looking_up, is_sent, is_withdrawn = (threading.Event() for _ in range(3))

    def order_requests(request: Request) -> Iterable[bytes]:
        if request.kind == "state" and key.public_key in request.content:
            is_looking_up.set()
            is_sent.wait(60)
        elif bid.encoding in request.content:
            is_sent.set()
            is_withdrawn.wait()
        return request.forward()

    with ExitStack() as stack:
        shared_client = stack.enter_context(connect_through_proxies(cluster, order_requests))
        executor = stack.enter_context(ThreadPoolExecutor())
        stack.callback(is_withdrawn.set)
        withdrawal = executor.submit(shared_client.withdraw_bid, key, auction_id, 0)
        assert is_looking_up.wait(60)
        placement = executor.submit(shared_client.execute_transaction, bid)
        assert withdrawal.result().result == "withdrawal_before_bid"
    with pytest.raises(TransactionError, match="stale_bid_version"):
        placement.result()


def test_bid_that_breaks_the_terms_is_not_withdrawn(cluster: Cluster, client: Client) -> None:
    key, auction_id = cluster.alice, cluster.create_auction(client, DAY_MS)
    with pytest.raises(FormatError):
        client.place_bid(key, auction_id, Bid(amount_cents=0, rate_ppm=0))
    with pytest.raises(NotFoundError, match="no bid_id 0"):
        client.withdraw_bid(key, auction_id, 0)


def test_blocking_call_count_is_independent_of_the_bid_count(
    cluster: Cluster, client: Client
) -> None:
    auction_id = cluster.create_auction(client, DAY_MS, max_bids_per_bidder=len(BID_LADDER))
    sealed, call_counts = client.seal_bids(cluster.alice, auction_id, BID_LADDER), []
    for bids in sealed[:1], sealed[1:]:
        with patch.object(client, "_native", wraps=client._native) as native:
            outcomes = client.submit_transactions(bids)
        assert all(isinstance(outcome, Committed) and outcome.is_success for outcome in outcomes)
        call_counts.append(native.run_lookup.call_count + native.submit_transactions.call_count)
    assert call_counts[0] == call_counts[1]
