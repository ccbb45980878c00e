"""Open bugs. Only `pytest.fail` is an expected failure, so a failed assertion fails the run."""

import pytest

from dalton_ledger import (
    Client,
    Expired,
    Transaction,
)
from dalton_ledger.operations import Transfer

from .cluster import DAY_MS, Cluster
from .proxy import Reply, Request
from .test_bidding import BID
from .test_lookups import connect_through_proxies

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
