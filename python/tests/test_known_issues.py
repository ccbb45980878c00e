"""Open bugs. Only `pytest.fail` is an expected failure, so a failed assertion fails the run."""

from unittest.mock import patch

import pytest

from dalton_ledger import (
    Client,
    Expired,
    Transaction,
    Undetermined,
)
from dalton_ledger.lookup import TransactionLookup
from dalton_ledger.operations import Transfer
from dalton_ledger.submission import MAX_COPY_LOOKUP_COUNT

from .cluster import DAY_MS, Cluster
from .proxy import Reply, Request
from .test_bidding import BID
from .test_lookups import BID_LADDER, EIGHT_HOURS_MS, connect_through_proxies

expect_failure = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)


@expect_failure(reason="an id does not lead to the ids of its copies")
def test_known_issue_other_client_finds_the_stored_id_expired(
    cluster: Cluster, client: Client
) -> None:
    auction_id, send_at_ms = cluster.create_auction(client, DAY_MS), client.get_time_ms() - 600_000
    (sealed,) = client.seal_bids(cluster.alice, auction_id, [BID], send_at_ms=send_at_ms)
    assert client.execute_transaction(sealed).result == "bid_in_time"
    with Client.from_files(cluster.genesis_file) as new_client:
        if new_client.get_transaction(sealed.id) == Expired():
            pytest.fail("get_transaction returns Expired for the stored id of a bid in force")


@expect_failure(reason="above MAX_COPY_LOOKUP_COUNT, a bid without a settlement is not searched")
def test_known_issue_old_withdrawn_bid_loses_its_position(cluster: Cluster, client: Client) -> None:
    key, auction_id = cluster.alice, cluster.create_auction(client, 15_000)
    send_at_ms = client.get_time_ms() - 2 * DAY_MS
    (sealed,) = client.seal_bids(key, auction_id, [BID], send_at_ms=send_at_ms)
    client.execute_transaction(sealed)
    client.withdraw_bid(key, auction_id, BID.bid_id)
    client.wait_for_result(auction_id)
    with Client.from_files(cluster.genesis_file) as new_client:
        if new_client.submit_transactions([sealed]) == [Expired()]:
            pytest.fail("the resubmission of a committed bid returns Expired")


@expect_failure(reason="each copy of a version in force needs its own lookup")
def test_known_issue_search_for_old_bids_in_force_is_unbounded(
    cluster: Cluster, client: Client
) -> None:
    """Counts lookups, because the number that exceeds `timeout_s` depends on the host."""
    key, bids = cluster.alice, BID_LADDER[:4]
    auction_id = cluster.create_auction(client, DAY_MS, max_bids_per_bidder=len(bids))
    send_at_ms = client.get_time_ms() - EIGHT_HOURS_MS
    stored = client.seal_bids(key, auction_id, bids, send_at_ms=send_at_ms)
    for bid in bids:
        client.place_bid(key, auction_id, bid)
    with (
        patch("dalton_ledger.lookup.TransactionLookup", wraps=TransactionLookup) as lookup_spy,
        Client.from_files(cluster.genesis_file) as new_client,
    ):
        outcomes = new_client.submit_transactions(stored)
    has_timed_out = any(isinstance(outcome, Undetermined) for outcome in outcomes)
    if has_timed_out or lookup_spy.call_count > MAX_COPY_LOOKUP_COUNT + len(bids):
        pytest.fail(f"{len(bids)} bids need {lookup_spy.call_count} lookups, {has_timed_out=}")
    assert outcomes == [Expired()] * len(bids)


@expect_failure(reason="a statement of expiry covers one id")
def test_known_issue_each_expired_transaction_needs_its_own_requests(cluster: Cluster) -> None:
    """Counts requests, because the number that exceeds `timeout_s` depends on the link."""
    paths: list[str] = []

    def record_path(request: Request) -> Reply:
        paths.append(request.path)
        return request.forward()

    with connect_through_proxies(cluster, record_path) as client:
        transfer, expiry_ms = Transfer(cluster.bob.public_key, 1), client.get_time_ms() - 10_000
        chain_id = client.verifier.chain_id
        expired = [
            Transaction.sign(cluster.alice, chain_id, transfer, expiry_ms) for _ in range(100)
        ]
        assert client.submit_transactions(expired) == [Expired()] * len(expired)
    if len(paths) > len(expired):
        pytest.fail(f"{len(expired)} expired transactions need {len(paths)} requests")
