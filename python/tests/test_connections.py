"""When the client replaces connections, how many it opens, and how much it sends."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from dalton_ledger import Bid, Client, Committed
from dalton_ledger.operations import Transfer

from .cluster import BID, DAY_MS, Cluster, wait_until
from .link import Link, start_link

# Below the 8 s after which the policy resends in any case.
DROPPED_CONNECTION_TIMEOUT_S = 7.5
THREAD_COUNT = 8


@contextmanager
def connect_through_link(
    cluster: Cluster, validator_count: int, timeout_s: float = 60
) -> Iterator[tuple[Link, Client]]:
    with (
        start_link(cluster.endpoints[:validator_count]) as link,
        Client(cluster.genesis, link.endpoints, timeout_s=timeout_s) as client,
    ):
        yield link, client


def read_heights_concurrently(client: Client) -> list[int]:
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        return list(executor.map(lambda _: client.get_height(), range(THREAD_COUNT)))


@pytest.mark.parametrize("validator_count", [1, 4])
def test_bid_replaces_dropped_connections(
    cluster: Cluster, client: Client, validator_count: int
) -> None:
    (bid,) = client.seal_bids(cluster.alice, cluster.create_auction(client, DAY_MS), [BID])
    transfers = [Transfer(cluster.bob.public_key, 1)] * THREAD_COUNT
    with (
        connect_through_link(cluster, validator_count, DROPPED_CONNECTION_TIMEOUT_S) as pair,
        ThreadPoolExecutor(THREAD_COUNT) as executor,
    ):
        link, bidder = pair
        transactions = client.sign_transactions(cluster.bob, transfers)
        list(executor.map(bidder.execute_transaction, transactions))
        link.dropped_connections |= link.connections
        assert bidder.execute_transaction(bid).result == "bid_in_time"


def test_lookups_replace_dropped_connections(cluster: Cluster) -> None:
    with connect_through_link(cluster, 2, DROPPED_CONNECTION_TIMEOUT_S) as (link, client):
        earlier_heights = read_heights_concurrently(client)
        link.dropped_connections |= link.connections
        assert min(read_heights_concurrently(client)) >= max(earlier_heights)


def test_slow_validator_gets_no_second_copy_and_few_connections(
    cluster: Cluster, client: Client
) -> None:
    (bid,) = client.seal_bids(cluster.alice, cluster.create_auction(client, DAY_MS), [BID])
    with connect_through_link(cluster, 1) as (link, bidder):
        link.reply_delay_s = 2
        bidder.execute_transaction(bid)
        assert link.submission_count == 1
        assert len(link.connections) <= 3


def test_pending_bids_share_a_request_after_an_outage(cluster: Cluster, client: Client) -> None:
    auction_id = cluster.create_auction(client, DAY_MS, max_bids_per_bidder=20)
    ladder = [Bid(amount_cents=10_000, rate_ppm=0, bid_id=bid_id) for bid_id in range(20)]
    bids = client.seal_bids(cluster.alice, auction_id, ladder)
    with connect_through_link(cluster, 1) as (link, bidder), ThreadPoolExecutor(20) as executor:
        link.is_down = True
        outcomes = executor.map(bidder.execute_transaction, bids)
        wait_until(lambda: link.refusal_count > 0)
        time.sleep(0.5)
        link.is_down = False
        assert [outcome.id for outcome in outcomes] == [bid.id for bid in bids]
        assert link.submission_count < len(bids)


def test_long_list_on_a_slow_link_is_sent_about_once_and_delays_no_bid(cluster: Cluster) -> None:
    with connect_through_link(cluster, 4) as (link, client), ThreadPoolExecutor() as executor:
        (bid,) = client.seal_bids(cluster.alice, cluster.create_auction(client, DAY_MS), [BID])
        transfers = [Transfer(cluster.bob.public_key, 1)] * 3_000
        transactions = client.sign_transactions(cluster.bob, transfers, lifetime_ms=110_000)
        link.bytes_per_s, link.uploaded_bytes = 125_000, 0
        outcomes = executor.submit(client.submit_transactions, transactions)
        wait_until(lambda: link.uploaded_bytes > 50_000)
        client.execute_transaction(bid)
        assert not outcomes.done()
        assert all(isinstance(outcome, Committed) for outcome in outcomes.result())
        assert link.uploaded_bytes < 2 * sum(len(signed.encoding) for signed in transactions)
