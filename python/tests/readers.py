"""Set-up for tests of private reads through proxies."""

from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from functools import partial
from typing import Any

from dalton_ledger import (
    AccountKey,
    Bid,
    Client,
    Endpoint,
    PrivateKey,
    Roles,
    Scopes,
    TransactionError,
)
from dalton_ledger.operations import AddKey, RegisterAccount

from .cluster import BID, DAY_MS, Cluster, create_terms, fetch_json, wait_until
from .proxy import (
    EQUAL_ROUND_TRIPS_S,
    HISTORY_KINDS,
    NOT_RETAINED,
    Behaviour,
    Request,
    relay_request,
    start_http_server,
)


def list_validators(cluster: Cluster) -> list[Endpoint]:
    return [endpoint for endpoint in cluster.endpoints if endpoint.validator is not None]


def list_archives(cluster: Cluster) -> list[Endpoint]:
    return [endpoint for endpoint in cluster.endpoints if endpoint.validator is None]


def wait_for_archives(cluster: Cluster, height: int) -> None:
    def has_block(archive: Endpoint) -> bool:
        # `testnet start` does not wait for an archive's listener.
        with suppress(ConnectionRefusedError):
            return bool(fetch_json(archive, f"/v1/blocks/{height}"))
        return False

    for archive in list_archives(cluster):
        wait_until(partial(has_block, archive))


def prune_history(request: Request) -> Iterable[bytes]:
    """Answers as a validator that has pruned every block. Archives are relayed unchanged."""
    if request.upstream.validator is not None and request.kind in HISTORY_KINDS:
        return request.create_reply(NOT_RETAINED)
    return request.forward()


@contextmanager
def connect_reader(
    cluster: Cluster,
    key: PrivateKey | None,
    behaviour: Behaviour,
    proxied: Iterable[Endpoint] | None = None,
    direct: Iterable[Endpoint] = (),
    timeout_s: float = 120,
) -> Iterator[Client]:
    """`behaviour` applies to the nodes in `proxied`, by default all. `direct` is listed last."""
    with ExitStack() as stack:
        endpoints = []
        for upstream in cluster.endpoints if proxied is None else proxied:
            relay = partial(relay_request, upstream=upstream, behaviour=behaviour)
            url = stack.enter_context(start_http_server(relay))
            fragment = "".join(upstream.address.partition("#")[1:])
            endpoints.append(Endpoint(upstream.validator, url + fragment))
        yield stack.enter_context(
            Client(
                cluster.genesis,
                [*endpoints, *direct],
                key=key,
                timeout_s=timeout_s,
                round_trips_s=EQUAL_ROUND_TRIPS_S,
            )
        )


def register_account(cluster: Cluster, client: Client, **roles: bool) -> PrivateKey:
    """The account has no money."""
    key = PrivateKey.generate()
    registration = RegisterAccount(key.account, Roles(**roles))
    wait_for_validators(cluster, client.execute_operation(cluster.operator, registration).height)
    return key


def add_key(
    cluster: Cluster, client: Client, owner: PrivateKey, scopes: Scopes | None
) -> PrivateKey:
    key = PrivateKey.generate().with_account(owner.account)
    added = client.execute_operation(owner, AddKey(AccountKey(key.public_key, scopes)))
    wait_for_validators(cluster, added.height)
    return key


def wait_for_validators(cluster: Cluster, height: int) -> None:
    """Waits for the block after `height`, so that each validator has executed that height."""
    for validator in list_validators(cluster):
        wait_until(partial(fetch_json, validator, f"/v1/blocks/{height + 1}"))


def settle_auction(
    client: Client,
    auctioneer: PrivateKey,
    bidders: list[PrivateKey],
    bid: Bid = BID,
    duration_ms: int = DAY_MS,
    **changes: Any,
) -> bytes:
    """Doubles the notice until every bidder's `bid` is in time."""
    for notice_ms in 4_000, 8_000, 16_000, 32_000, 64_000:
        terms = create_terms(client.get_time_ms() + notice_ms, **changes)
        terms = replace(terms, maturity_ms=terms.clearing.cutoff_ms + duration_ms)
        try:
            auction_id = client.create_auction(auctioneer, terms)
            for bidder in bidders:
                client.place_bid(bidder, auction_id, bid)
        except TransactionError:
            continue
        client.wait_for_result(auction_id, timeout_s=180)
        if all(client.get_settlement(auction_id, bidder.account) for bidder in bidders):
            return auction_id
    raise AssertionError("no auction has settled all bids")
