"""Withdrawals of unknown ids, and bids that are sealed long before they are sent."""

import gc
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from copy import deepcopy
from typing import Any
from unittest.mock import ANY, patch

import pytest

from dalton_ledger import (
    Bid,
    Client,
    Committed,
    Expired,
    NotFoundError,
    OpenBid,
    Transaction,
    TransactionError,
    Undetermined,
)
from dalton_ledger.transport import Transport

from .cluster import DAY_MS, Cluster
from .proxy import EQUAL_ROUND_TRIPS_S, Reply, Request, start_proxy

BID = Bid(amount_cents=10_000, rate_ppm=42_150)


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
    with Client.from_files(cluster.genesis_file) as other_client:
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
    with Client.from_files(cluster.genesis_file) as other_client:
        assert other_client.execute_transaction(Transaction.from_bytes(due.encoding)).id == due.id


def test_bid_sealed_before_its_lifetime_counts_once_without_a_lookup(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    refuses_lookups = False

    def filter_request(request: Request) -> Reply:
        if refuses_lookups and request.path != "/v1/submissions":
            return Reply({"error": {"code": "unavailable", "message": ""}}, 503)
        return request.forward()

    with (
        start_proxy(cluster.endpoints[0], "/v1/", filter_request) as proxy,
        Client(
            cluster.genesis, [proxy, cluster.endpoints[1]], round_trips_s=EQUAL_ROUND_TRIPS_S
        ) as client,
    ):
        key, auction_id = cluster.alice, cluster.create_auction(client, DAY_MS)
        # The bytes have expired, and the client's sample of the cluster's time is a minute old.
        sealed = client.seal_bids(key, auction_id, [BID], send_at_ms=client.get_time_ms() - 600_000)
        monkeypatch.setattr(
            client._clock, "_measured_at", (time.monotonic() - 60, time.time() - 60)
        )
        # A lookup needs both endpoints, so any would now fail.
        refuses_lookups = True
        first, second = (client.submit_transactions(sealed)[0] for _ in range(2))
        client.withdraw_bid(key, auction_id, 0)
        refuses_lookups = False
        assert isinstance(first, Committed) and isinstance(second, Committed)
        assert first.result == "bid_in_time"
        assert first.certificate.inclusion == second.certificate.inclusion
        with Client.from_files(cluster.genesis_file) as new_client:
            assert new_client.get_transaction(sealed[0].id) == Expired()


def test_error_names_the_bid_that_was_signed_again(cluster: Cluster, client: Client) -> None:
    key, auction_id = cluster.alice, cluster.create_auction(client, DAY_MS)
    client.place_bid(key, auction_id, BID)
    (sealed,) = client.seal_bids(key, auction_id, [BID], send_at_ms=client.get_time_ms() - 600_000)
    with pytest.raises(TransactionError, match="stale_bid_version") as raised:
        client.execute_transaction(sealed)
    assert isinstance(client.get_transaction(raised.value.transaction.id), Committed)


def test_bid_in_flight_is_withdrawn(cluster: Cluster) -> None:
    is_in_flight, is_withdrawn = threading.Event(), threading.Event()
    held_encodings: list[bytes] = []

    def hold_bid(request: Request) -> Reply:
        if any(encoding in (request.body or b"") for encoding in held_encodings):
            is_in_flight.set()
            is_withdrawn.wait()
        return request.forward()

    with ExitStack() as stack:
        proxies = [
            stack.enter_context(start_proxy(endpoint, "/v1/submissions", hold_bid))
            for endpoint in cluster.endpoints[:2]
        ]
        client = stack.enter_context(Client(cluster.genesis, proxies))
        executor = stack.enter_context(ThreadPoolExecutor())
        stack.callback(is_withdrawn.set)
        key, auction_id = cluster.alice, cluster.create_auction(client, DAY_MS)
        (bid,) = client.seal_bids(key, auction_id, [BID])
        held_encodings.append(bid.encoding.hex().encode())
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

    def freeze(request: Request) -> Reply:
        if is_prepared.is_set():
            is_finished.wait()
        return request.forward()

    def refuse_lookup(request: Request) -> Reply:
        if is_prepared.is_set() and request.path != "/v1/submissions":
            return Reply({"error": {"code": "unavailable", "message": ""}}, 503)
        return request.forward()

    with ExitStack() as stack:
        pairs = zip(cluster.endpoints, [freeze, refuse_lookup], strict=False)
        proxies = [stack.enter_context(start_proxy(e, "/v1/", behaviour)) for e, behaviour in pairs]
        stack.callback(is_finished.set)
        client = stack.enter_context(Client(cluster.genesis, proxies))
        auction_id = cluster.create_auction(client, DAY_MS)
        client.prepare_auction(auction_id)
        is_prepared.set()
        assert client.place_bid(cluster.alice, auction_id, BID).result == "bid_in_time"
        assert client.send_transfer(cluster.bob, cluster.bob.public_key, amount_cents=1).is_success


def test_transfer_avoids_a_distant_first_endpoint(cluster: Cluster) -> None:
    paths: list[str] = []

    def delay_reply(request: Request) -> Reply:
        paths.append(request.path)
        time.sleep(1)
        return request.forward()

    with (
        start_proxy(cluster.endpoints[0], "/v1/", delay_reply) as proxy,
        Client(cluster.genesis, [proxy, *cluster.endpoints[1:]]) as client,
    ):
        client.get_height()
        client.send_transfer(cluster.bob, cluster.bob.public_key, amount_cents=1)
    assert "/v1/submissions" not in paths


def test_stored_bytes_of_a_renewed_bid_give_its_position(cluster: Cluster, client: Client) -> None:
    key, auction_id = cluster.alice, cluster.create_auction(client, DAY_MS)
    send_at_ms = client.get_time_ms() - 600_000
    sent, unsent = (
        client.seal_bids(key, auction_id, [BID], send_at_ms=send_at_ms)[0] for _ in range(2)
    )
    with Client.from_files(cluster.genesis_file) as new_client:
        assert new_client.submit_transactions([unsent]) == [Expired()]
        original = client.execute_transaction(sent)
        resubmitted = new_client.execute_transaction(Transaction.from_bytes(sent.encoding))
        assert resubmitted.certificate.inclusion == original.certificate.inclusion
        # It has the same bid_id and version, but is not the bid in force.
        assert new_client.submit_transactions([unsent]) == [Expired()]


def test_sealing_client_returns_the_position_that_another_client_obtained(
    cluster: Cluster, client: Client
) -> None:
    auction_id = cluster.create_auction(client, 10_000)
    send_at_ms = client.get_time_ms() - 101_000
    (sealed,) = client.seal_bids(cluster.alice, auction_id, [BID], send_at_ms=send_at_ms)
    with Client.from_files(cluster.genesis_file) as other_client:
        original = other_client.execute_transaction(sealed)
    client.wait_for_result(auction_id)
    assert (
        client.execute_transaction(sealed).certificate.inclusion == original.certificate.inclusion
    )


def test_early_bid_is_submittable_from_its_encoding_alone(cluster: Cluster, client: Client) -> None:
    auction_id, send_at_ms = cluster.create_auction(client, DAY_MS), client.get_time_ms() - 600_000
    encoding = client.seal_bids(cluster.alice, auction_id, [BID], send_at_ms=send_at_ms)[0].encoding
    gc.collect()
    assert client.execute_transaction(Transaction.from_bytes(encoding)).result == "bid_in_time"


def test_stored_id_of_a_renewed_bid_gives_its_position(cluster: Cluster, client: Client) -> None:
    auction_id, send_at_ms = cluster.create_auction(client, DAY_MS), client.get_time_ms() - 600_000
    (sealed,) = client.seal_bids(cluster.alice, auction_id, [BID], send_at_ms=send_at_ms)
    original = client.execute_transaction(sealed)
    assert isinstance(status := client.get_transaction(sealed.id), Committed)
    assert status.certificate.inclusion == original.certificate.inclusion


def test_old_amended_bid_keeps_its_position(cluster: Cluster, client: Client) -> None:
    key, auction_id = cluster.alice, cluster.create_auction(client, DAY_MS)
    send_at_ms = client.get_time_ms() - 2 * DAY_MS
    (sealed,) = client.seal_bids(key, auction_id, [BID], send_at_ms=send_at_ms)
    original = client.execute_transaction(sealed)
    client.place_bid(key, auction_id, Bid(amount_cents=20_000, rate_ppm=0, version=2))
    with Client.from_files(cluster.genesis_file) as new_client:
        resubmitted = new_client.execute_transaction(sealed)
    assert resubmitted.certificate.inclusion == original.certificate.inclusion


def test_bid_renewed_by_release_0_3_0_keeps_its_position(cluster: Cluster, client: Client) -> None:
    key, auction_id = cluster.alice, cluster.create_auction(client, DAY_MS)
    bodies = [client.seal_bids(key, auction_id, [BID])[0].body for _ in range(2)]
    # Like release 0.3.0, these calls sign one operation with independent nonces.
    expiry_ms = client.get_time_ms() - 600_000
    stored = [Transaction.sign(key, body.chain_id, body.operation, expiry_ms) for body in bodies]
    original = client.execute_operation(key, bodies[0].operation)
    client.place_bid(key, auction_id, Bid(amount_cents=20_000, rate_ppm=0, bid_id=1))
    fetch_json = Transport.fetch_json

    async def add_clock_report(
        transport: Transport, endpoint: Any, path: str, *arguments: Any
    ) -> Any:
        value: Any = await fetch_json(transport, endpoint, path, *arguments)
        if "/transactions?" in path:
            item = deepcopy(value["transactions"][0])
            item["transaction"]["body"]["operation"] = {"kind": "report_clock"}
            value["transactions"].append(item)
        return value

    with (
        patch.object(Transport, "fetch_json", add_clock_report),
        Client.from_files(cluster.genesis_file) as new_client,
    ):
        sent, unsent = new_client.submit_transactions(stored)
    assert isinstance(sent, Committed) and unsent == Expired()
    assert sent.certificate.inclusion == original.certificate.inclusion
