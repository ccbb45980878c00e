"""Lookups with slow, frozen or pruned nodes, of unknown auctions, and after a change of stakes."""

import json
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from pathlib import Path
from unittest.mock import ANY, Mock, patch
from urllib.parse import urlencode

import pytest

from dalton_ledger import (
    Bid,
    Client,
    Committed,
    Endpoint,
    Expired,
    NotFoundError,
    Pending,
    PrivateKey,
    TransactionError,
    UnavailableError,
    Undetermined,
    state,
)
from dalton_ledger.auction_lookup import AuctionLookup
from dalton_ledger.history import select_stream_node
from dalton_ledger.operations import CreateAuction, Transfer

from .chain import AUDIT_GENESIS
from .cluster import DAY_MS, Cluster, create_terms, start_cluster
from .proxy import Behaviour, Reply, Request, create_frozen_node, start_proxy
from .test_byzantine import wait_for_reply
from .test_exactly_once import NOT_RETAINED
from .test_faults import set_stake

BID_LADDER = [Bid(amount_cents=10_000, rate_ppm=0, bid_id=bid_id) for bid_id in range(10)]
EIGHT_HOURS_MS = DAY_MS // 3


@contextmanager
def connect_through_proxies(
    cluster: Cluster, behaviour: Behaviour, *archives: Endpoint, timeout_s: float = 60
) -> Iterator[Client]:
    with ExitStack() as stack:
        proxies = [
            stack.enter_context(start_proxy(e, "/v1/", behaviour)) for e in cluster.endpoints
        ]
        yield stack.enter_context(
            Client(cluster.genesis, [*proxies, *archives], timeout_s=timeout_s)
        )


def relay_stream(request: Request) -> Reply:
    return Reply(f"data: {json.dumps(block)}\n\n".encode() for block in request.forward_stream())


def test_wait_for_result_ends_at_its_own_timeout() -> None:
    with (
        ThreadPoolExecutor() as executor,
        create_frozen_node(0) as validator,
        Client(AUDIT_GENESIS, [validator], timeout_s=3600) as client,
    ):
        call = executor.submit(client.wait_for_result, bytes(32), timeout_s=2)
        assert isinstance(call.exception(timeout=40), TimeoutError)


def test_unknown_auction_has_no_result_and_no_settlement(cluster: Cluster, client: Client) -> None:
    with pytest.raises(NotFoundError, match="00" * 32):
        client.wait_for_result(bytes(32))
    with pytest.raises(NotFoundError, match="00" * 32):
        client.get_settlement(bytes(32), cluster.alice.public_key)


def test_blocks_decide_a_settlement_that_an_archive_denies(
    cluster: Cluster, client: Client
) -> None:
    auction_id = cluster.create_auction(client, 8_000)
    client.place_bid(cluster.alice, auction_id, Bid(amount_cents=10_000, rate_ppm=0))
    client.wait_for_result(auction_id)

    def deny_history(request: Request) -> Reply:
        is_history = any(part in request.path for part in ("/result", "/settlements", "/stream"))
        return NOT_RETAINED if is_history else request.forward()

    def deny_settlements(request: Request) -> Reply:
        if request.path.startswith("/v1/stream"):
            return relay_stream(request)
        return Reply({"certificate": None}) if "/settlements" in request.path else request.forward()

    upstream = replace(cluster.endpoints[0], validator=None)
    with (
        start_proxy(upstream, "/v1/", deny_settlements) as archive,
        connect_through_proxies(cluster, deny_history, archive) as late_client,
    ):
        assert late_client.get_settlement(auction_id, cluster.bob.public_key) is None
        settlement = late_client.get_settlement(auction_id, cluster.alice.public_key)
    assert settlement
    client.verifier.verify_settlement(settlement.certificate, auction_id, cluster.alice.public_key)


def test_stream_passes_a_block_that_takes_four_seconds(cluster: Cluster) -> None:
    def send_slowly(request: Request) -> Iterator[bytes]:
        yield b"data:"
        for _ in range(40):
            time.sleep(0.1)
            yield b" " * 20_000
        request.path = "/v1/blocks/1?include_events=true"
        yield json.dumps(wait_for_reply(request).body).encode() + b"\n\n"

    with (
        start_proxy(cluster.endpoints[0], "/v1/stream", lambda r: Reply(send_slowly(r))) as proxy,
        Client(cluster.genesis, [proxy]) as client,
    ):
        assert next(client.stream_blocks(1)).header.height == 1


def test_extended_stream_timeout_is_not_reserved_for_the_nearest_nodes() -> None:
    endpoints = [Endpoint(index, str(index)) for index in range(4)]
    cluster = Mock(stream_extension_s=9, get_stake=lambda _: 1)
    selected = {select_stream_node(cluster, endpoints, prefers_archive=False) for _ in range(500)}
    assert selected == set(endpoints)


def test_late_copy_of_a_bid_needs_no_pruned_blocks(cluster: Cluster, client: Client) -> None:
    def deny_history(request: Request) -> Reply:
        if request.path.startswith("/v1/stream"):
            return relay_stream(request)
        is_history = request.path.startswith(("/v1/transactions", "/v1/blocks"))
        return NOT_RETAINED if is_history else request.forward()

    auction_id = cluster.create_auction(client, 6_000)
    client.wait_for_result(auction_id)
    with connect_through_proxies(cluster, deny_history) as late_client:
        bids, send_at_ms = [Bid(amount_cents=10_000, rate_ppm=0)], client.get_time_ms() - 600_000
        (sealed,) = late_client.seal_bids(cluster.alice, auction_id, bids, send_at_ms=send_at_ms)
        with pytest.raises(TransactionError, match="bid_late"):
            late_client.execute_transaction(sealed)


def test_old_late_bids_need_no_lookup_per_copy(cluster: Cluster, client: Client) -> None:
    paths: list[str] = []

    def record_path(request: Request) -> Reply:
        paths.append(request.path)
        return relay_stream(request) if "/stream" in request.path else request.forward()

    auction_id = cluster.create_auction(client, 6_000, max_bids_per_bidder=len(BID_LADDER))
    client.wait_for_result(auction_id)
    with connect_through_proxies(cluster, record_path) as late_client:
        send_at_ms = client.get_time_ms() - EIGHT_HOURS_MS
        sealed = late_client.seal_bids(cluster.alice, auction_id, BID_LADDER, send_at_ms=send_at_ms)
        outcomes = late_client.submit_transactions(sealed)
    assert all(isinstance(o, Committed) and o.result == "bid_late" for o in outcomes)
    assert sum(path.startswith("/v1/transactions") for path in paths) == 0


def test_search_for_old_settled_bids_ends_at_the_accepted_copy(
    cluster: Cluster, client: Client
) -> None:
    paths: set[str] = set()

    def record_path(request: Request) -> Reply:
        paths.add(request.path)
        return relay_stream(request) if "/stream" in request.path else request.forward()

    auction_id = cluster.create_auction(client, 10_000, max_bids_per_bidder=4)
    send_at_ms = client.get_time_ms() - EIGHT_HOURS_MS
    sealed = client.seal_bids(cluster.alice, auction_id, BID_LADDER[:4], send_at_ms=send_at_ms)
    originals = client.submit_transactions(sealed)
    client.wait_for_result(auction_id)
    with connect_through_proxies(cluster, record_path) as new_client:
        outcomes = new_client.submit_transactions(sealed)
    for outcome, original in zip(outcomes, originals, strict=True):
        assert isinstance(outcome, Committed) and isinstance(original, Committed)
        assert outcome.is_success and outcome.id == original.id
    # The four bids have over 1,350 copies.
    assert sum(path.startswith("/v1/transactions") for path in paths) < 1_300


def test_expired_id_is_requested_once(cluster: Cluster) -> None:
    is_pruned, expired_id = threading.Event(), DAY_MS.to_bytes(8, "big") + bytes(32)

    def deny_history(request: Request) -> Reply:
        return NOT_RETAINED if is_pruned.is_set() else request.forward()

    with connect_through_proxies(cluster, deny_history) as client:
        assert client.get_transaction(expired_id) == Expired()
        is_pruned.set()
        assert client.get_transaction(expired_id) == Expired()


def test_dropped_auction_is_found_at_its_only_holder(cluster: Cluster, client: Client) -> None:
    deniers: set[Endpoint] = set()
    is_denied = threading.Event()

    def deny_history(request: Request) -> Reply:
        if "/result" in request.path or "/settlements" in request.path:
            if request.upstream != cluster.endpoints[3]:
                deniers.add(request.upstream)
                if len(deniers) == 3:
                    is_denied.set()
                return NOT_RETAINED
            is_denied.wait(10)
        return request.forward()

    auction_id = cluster.create_auction(client, 8_000)
    client.place_bid(cluster.alice, auction_id, BID_LADDER[0])
    expected = client.wait_for_result(auction_id).value
    with (
        patch.object(AuctionLookup, "find_auction", return_value=None),
        connect_through_proxies(cluster, deny_history) as late_client,
    ):
        assert late_client.wait_for_result(auction_id).value == expected
        deniers.clear()
        is_denied.clear()
        assert late_client.get_settlement(auction_id, cluster.alice.public_key)


def test_auction_at_an_unavailable_holder_is_unavailable(cluster: Cluster, client: Client) -> None:
    def deny_history(request: Request) -> Reply:
        if request.upstream == cluster.endpoints[3]:
            return Reply({"error": {"code": "unavailable", "message": ""}}, 503)
        is_history = "/result" in request.path or "/settlements" in request.path
        return NOT_RETAINED if is_history else request.forward()

    auction_id = cluster.create_auction(client, 8_000)
    client.wait_for_result(auction_id)
    with (
        patch.object(AuctionLookup, "find_auction", return_value=None),
        connect_through_proxies(cluster, deny_history, timeout_s=8) as late_client,
    ):
        with pytest.raises(UnavailableError):
            late_client.wait_for_result(auction_id)
        with pytest.raises(UnavailableError):
            late_client.get_settlement(auction_id, cluster.alice.public_key)


def test_frozen_validator_does_not_count_as_lacking_an_auction(cluster: Cluster) -> None:
    with (
        patch.object(AuctionLookup, "find_auction", return_value=None),
        create_frozen_node(0) as validator,
        Client(cluster.genesis, [*cluster.endpoints[1:], validator], timeout_s=8) as client,
        pytest.raises(UnavailableError, match="unknown only if every node says so"),
    ):
        client.wait_for_result(bytes(32))


def test_time_is_measured_again_after_slow_replies(cluster: Cluster, client: Client) -> None:
    is_recovered = threading.Event()

    def delay_reply(request: Request) -> Reply:
        reply = request.forward()
        is_recovered.wait(2)
        return reply

    with connect_through_proxies(cluster, delay_reply) as delayed_client:
        delayed_client.get_time_ms()
        is_recovered.set()
        earlier_ms = client.get_time_ms()
        assert delayed_client.get_time_ms() >= earlier_ms - 500


def test_new_client_counts_unsigned_answers_with_current_stakes(tmp_path: Path) -> None:
    with start_cluster(tmp_path) as cluster, Client.from_files(cluster.genesis_file) as client:
        auction_id = cluster.create_auction(client, 6_000)
        client.wait_for_result(auction_id)
        # Validator 3 had a quarter of the stake, and now has a quorum.
        set_stake(cluster, 3, 7)
        endpoints, transfers = cluster.endpoints[3:], [Transfer(cluster.bob.public_key, 1)]
        (unsent,) = client.sign_transactions(PrivateKey.generate(), transfers, lifetime_ms=110_000)
        with Client(cluster.genesis, endpoints) as new_client:
            assert new_client.get_transaction(unsent.id) == Pending()
        with Client(cluster.genesis, endpoints) as new_client:
            assert new_client.get_settlement(auction_id, cluster.bob.public_key) is None
        with Client(cluster.genesis, endpoints) as new_client:
            expected = Undetermined(unsent, ANY, "unknown_sender")
            assert new_client.submit_transactions([unsent]) == [expected]


def test_bid_finds_an_auction_that_the_first_answers_lack(cluster: Cluster, client: Client) -> None:
    # The first auction of a cluster can take longer than validators retain a past state.
    cluster.create_auction(client, DAY_MS)
    terms = create_terms(client.get_time_ms() + DAY_MS)
    (creation,) = client.sign_transactions(cluster.operator, [CreateAuction(terms)])
    auction_id = creation.id[-32:]
    query = state.select_auction(auction_id)
    path = f"/v1/{query.path}?{urlencode({**query.parameters, 'height': client.get_height()})}"
    old_replies = {e: wait_for_reply(Request(e, path, None)) for e in cluster.endpoints}
    client.execute_transaction(creation)

    def answer_from_old_state(request: Request) -> Reply:
        if request.path.startswith("/v1/stream"):
            return relay_stream(request)
        is_latest = auction_id.hex() in request.path and "height=" not in request.path
        return old_replies[request.upstream] if is_latest else request.forward()

    with connect_through_proxies(cluster, answer_from_old_state) as bidder:
        assert bidder.place_bid(cluster.alice, auction_id, BID_LADDER[0]).result == "bid_in_time"
        with pytest.raises(NotFoundError, match="00" * 32):
            bidder.prepare_auction(bytes(32))


@pytest.mark.parametrize("method", ["prepare_auction", "seal_bids", "place_bid", "withdraw_bid"])
def test_lookups_of_one_call_share_a_deadline(
    cluster: Cluster, client: Client, method: str
) -> None:
    arguments: dict[str, list[object]] = {
        "prepare_auction": [bytes(32)],
        "seal_bids": [cluster.alice, bytes(32), BID_LADDER],
        "place_bid": [cluster.alice, bytes(32), BID_LADDER[0]],
        "withdraw_bid": [cluster.alice, bytes(32), 0],
    }
    lookup = state.StateLookup
    with patch.object(lookup, "run", autospec=True, side_effect=lookup.run) as run:
        for call_count in (1, 2):
            with pytest.raises((NotFoundError, TransactionError)):
                getattr(client, method)(*arguments[method])
            assert len({call.args[1] for call in run.call_args_list}) == call_count


def test_each_attempt_to_create_an_auction_has_the_whole_timeout(
    cluster: Cluster, client: Client
) -> None:
    deadlines: list[float] = []

    def execute_operation(*_: object) -> Committed:
        deadlines.append(client._compute_deadline())
        result = "sealing_key_unavailable" if len(deadlines) == 1 else "limit_exceeded"
        raise TransactionError(Mock(), Mock(spec=Committed, result=result))

    with (
        patch.object(client, "execute_operation", execute_operation),
        pytest.raises(TransactionError),
    ):
        client.create_auction(cluster.alice, Mock())
    assert deadlines[0] < deadlines[1]
