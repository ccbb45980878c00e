"""Open bugs. Only `pytest.fail` is an expected failure, so a failed assertion fails the run."""

from collections.abc import Iterable

import pytest

from dalton_ledger import (
    Expired,
    Transaction,
)
from dalton_ledger.operations import Transfer

from .cluster import Cluster
from .proxy import Request, connect_through_proxies

expect_failure = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)


@expect_failure(reason="a statement of expiry covers one id")
def test_known_issue_each_expired_transaction_needs_its_own_requests(cluster: Cluster) -> None:
    """Counts requests, because the number that exceeds `timeout_s` depends on the link."""
    kinds: list[str] = []

    def record_kind(request: Request) -> Iterable[bytes]:
        kinds.append(request.kind)
        return request.forward()

    with connect_through_proxies(cluster, record_kind) as client:
        transfer, expiry_ms = Transfer(cluster.bob.public_key, 1), client.get_time_ms() - 10_000
        chain_id = client.verifier.chain_id
        expired = [
            Transaction.sign(cluster.alice, chain_id, transfer, expiry_ms) for _ in range(100)
        ]
        assert client.submit_transactions(expired) == [Expired()] * len(expired)
    if len(kinds) > len(expired):
        pytest.fail(f"{len(expired)} expired transactions need {len(kinds)} requests")
