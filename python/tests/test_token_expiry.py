"""A read token that expires during a request is replaced."""

from collections.abc import Iterable

import pytest

from dalton_ledger import Client

from .cluster import Cluster
from .proxy import FAILED, Request
from .readers import connect_reader, register_account

TOKEN_EXPIRED = FAILED + b"\4\3"


@pytest.mark.parametrize("kind", ["account_stream", "account"])
def test_reader_continues_after_its_token_expires(
    cluster: Cluster, client: Client, kind: str
) -> None:
    key, expired_validators = register_account(cluster, client), set[int | None]()
    transfer = client.send_transfer(cluster.bob, key.account, amount_cents=1)

    def expire_first_token(request: Request) -> Iterable[bytes]:
        if request.kind != kind or request.upstream.validator in expired_validators:
            return request.forward()
        expired_validators.add(request.upstream.validator)
        return request.create_reply(TOKEN_EXPIRED)

    with connect_reader(cluster, key, expire_first_token) as reader:
        assert reader.get_account(key.account)
        entry = next(reader.stream_account(key.account, transfer.time_ms))
        assert entry.line.transaction_id == transfer.id
    assert len(expired_validators) >= 2
