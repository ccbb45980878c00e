"""Lookups with slow, frozen or pruned nodes, of unknown auctions, and after a change of stakes."""

import threading
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import ANY, Mock, patch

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
    Transaction,
    TransactionError,
    UnavailableError,
    Undetermined,
)
from dalton_ledger.operations import CreateAuction, Transfer

from .chain import AUDIT_GENESIS
from .cluster import BID_LADDER, DAY_MS, Cluster, create_terms, start_cluster
from .proxy import (
    FAILED,
    HISTORY_KINDS,
    NOT_RETAINED,
    QUERY_UNAVAILABLE,
    Request,
    connect_through_proxies,
    create_frozen_node,
    start_proxy,
)
from .readers import connect_reader, prune_history, wait_for_archives
from .test_byzantine import edit_status, sign_lie
from .test_faults import set_stake


def drop_auction(cluster: Cluster, request: Request) -> Iterable[bytes]:
    """Answers as a validator whose ledger no longer holds the requested auction."""
    if request.kind != "state":
        return request.forward()
    statement = b"\3" + request.content[1:] + bytes(5)
    return request.create_reply(sign_lie(cluster, statement, request.upstream.validator or 0))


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


@pytest.fixture
def public_cluster(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Cluster]:
    monkeypatch.setenv("DALTON_READ_ACCESS", "public")
    with start_cluster(tmp_path) as started_cluster:
        yield started_cluster


def test_archived_blocks_decide_a_settlement(public_cluster: Cluster) -> None:
    """A validator stands in for the archive, and would refuse a token for one."""
    cluster = public_cluster
    with Client.from_files(cluster.genesis_file) as client:
        auction_id = cluster.create_auction(client, 8_000)
        client.place_bid(cluster.alice, auction_id, Bid(amount_cents=10_000, rate_ppm=0))
        client.wait_for_result(auction_id)

    def deny_history(request: Request) -> Iterable[bytes]:
        is_history = request.kind in HISTORY_KINDS
        return request.create_reply(NOT_RETAINED) if is_history else request.forward()

    with (
        start_proxy(cluster.endpoints[0], "history", Request.forward) as node,
        connect_through_proxies(cluster, deny_history, Endpoint(None, node.address)) as late_client,
    ):
        assert late_client.get_settlement(auction_id, cluster.bob.public_key) is None
        settlement = late_client.get_settlement(auction_id, cluster.alice.public_key)
    assert settlement
    client.verifier.verify_settlement(settlement.certificate, auction_id, cluster.alice.public_key)


def test_stream_passes_a_block_that_takes_four_seconds(cluster: Cluster) -> None:
    def send_slowly(request: Request) -> Iterable[bytes]:
        time.sleep(4)
        return request.forward()

    with (
        start_proxy(cluster.endpoints[0], "stream", send_slowly) as proxy,
        Client(cluster.genesis, [proxy]) as client,
    ):
        assert next(client.stream_blocks(1)).header.height == 1


def test_expired_id_is_requested_once(cluster: Cluster) -> None:
    is_pruned, expired_id = threading.Event(), DAY_MS.to_bytes(8, "big") + bytes(32)

    def deny_history(request: Request) -> Iterable[bytes]:
        return request.create_reply(NOT_RETAINED) if is_pruned.is_set() else request.forward()

    with connect_through_proxies(cluster, deny_history) as client:
        assert client.get_transaction(expired_id) == Expired()
        is_pruned.set()
        assert client.get_transaction(expired_id) == Expired()


@pytest.fixture(scope="module")
def archived_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with start_cluster(tmp_path_factory.mktemp("archived"), "--archives", 1) as started_cluster:
        yield started_cluster


def sign_expired_transfers(cluster: Cluster, count: int) -> list[Transaction]:
    """Returns once the archives hold the block that proves the expiry."""
    with Client(cluster.genesis, cluster.endpoints, key=cluster.alice, timeout_s=120) as client:
        committed = client.send_transfer(cluster.alice, cluster.bob.account, amount_cents=1)
        wait_for_archives(cluster, committed.height)
        chain_id, expiry_ms = client.verifier.chain_id, committed.time_ms - 10_000
    transfer = Transfer(cluster.bob.account, 1)
    return [Transaction.sign(cluster.alice, chain_id, transfer, expiry_ms) for _ in range(count)]


def deny_anonymous_entries(request: Request) -> Iterable[bytes]:
    """Answers as a node of 0.5.0, after the validators have pruned every block."""
    has_entries = request.kind in ("block", "stream") and request.content[-1]
    if has_entries and not request.headers:
        return request.create_reply(FAILED + b"\4\0")
    return prune_history(request)


def test_expiry_is_proven_by_nodes_that_require_a_key_for_entries(
    archived_cluster: Cluster,
) -> None:
    expired = sign_expired_transfers(archived_cluster, 1)
    with connect_reader(archived_cluster, archived_cluster.alice, deny_anonymous_entries) as reader:
        assert reader.submit_transactions(expired) == [Expired()]


def test_list_shares_a_scan_if_pruning_starts_during_it(archived_cluster: Cluster) -> None:
    is_pruned, stream_count = threading.Event(), 0

    def prune_after_submission(request: Request) -> Iterable[bytes]:
        nonlocal stream_count
        if request.kind == "submit":
            is_pruned.set()
        elif request.kind == "stream" and request.upstream.validator is None:
            stream_count += 1
            time.sleep(1)
        return prune_history(request) if is_pruned.is_set() else request.forward()

    expired = sign_expired_transfers(archived_cluster, 60)
    with connect_reader(archived_cluster, archived_cluster.alice, prune_after_submission) as reader:
        assert reader.submit_transactions(expired) == [Expired()] * len(expired)
    assert 0 < stream_count < 30


def test_dropped_auction_is_found_at_its_only_holder(cluster: Cluster, client: Client) -> None:
    deniers: set[Endpoint] = set()
    is_denied = threading.Event()

    def deny_history(request: Request) -> Iterable[bytes]:
        if request.kind == "history":
            if request.upstream != cluster.endpoints[3]:
                deniers.add(request.upstream)
                if len(deniers) == 3:
                    is_denied.set()
                return request.create_reply(NOT_RETAINED)
            is_denied.wait(10)
        return drop_auction(cluster, request)

    auction_id = cluster.create_auction(client, 8_000)
    client.place_bid(cluster.alice, auction_id, BID_LADDER[0])
    expected = client.wait_for_result(auction_id).value
    with (
        connect_through_proxies(cluster, deny_history) as late_client,
    ):
        assert late_client.wait_for_result(auction_id).value == expected
        deniers.clear()
        is_denied.clear()
        assert late_client.get_settlement(auction_id, cluster.alice.public_key)


def test_auction_at_an_unavailable_holder_is_unavailable(cluster: Cluster, client: Client) -> None:
    def deny_history(request: Request) -> Iterable[bytes]:
        if request.upstream == cluster.endpoints[3]:
            return request.create_reply(QUERY_UNAVAILABLE)
        if request.kind == "history":
            return request.create_reply(NOT_RETAINED)
        return drop_auction(cluster, request)

    auction_id = cluster.create_auction(client, 8_000)
    client.wait_for_result(auction_id)
    with (
        connect_through_proxies(cluster, deny_history, timeout_s=8) as late_client,
    ):
        with pytest.raises(UnavailableError):
            late_client.wait_for_result(auction_id)
        with pytest.raises(UnavailableError):
            late_client.get_settlement(auction_id, cluster.alice.public_key)


def test_frozen_validator_does_not_count_as_lacking_an_auction(cluster: Cluster) -> None:
    with (
        create_frozen_node(0) as validator,
        Client(cluster.genesis, [*cluster.endpoints[1:], validator], timeout_s=8) as client,
        pytest.raises(UnavailableError, match="unknown only if every node says so"),
    ):
        client.wait_for_result(bytes(32))


def test_time_is_measured_again_after_slow_replies(cluster: Cluster, client: Client) -> None:
    is_recovered = threading.Event()

    def delay_reply(request: Request) -> Iterable[bytes]:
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
        with Client(cluster.genesis, endpoints, key=cluster.reader) as new_client:
            assert new_client.get_transaction(unsent.id) == Pending()
        with Client(cluster.genesis, endpoints, key=cluster.reader) as new_client:
            assert new_client.get_settlement(auction_id, cluster.bob.public_key) is None
        with Client(cluster.genesis, endpoints, key=cluster.reader) as new_client:
            expected = Undetermined(unsent, ANY, "unknown_sender")
            assert new_client.submit_transactions([unsent]) == [expected]


def test_bid_finds_an_auction_that_the_first_answers_lack(cluster: Cluster, client: Client) -> None:
    # The first auction of a cluster can take longer than validators retain a past state.
    cluster.create_auction(client, DAY_MS)
    terms = create_terms(client.get_time_ms() + DAY_MS)
    (creation,) = client.sign_transactions(cluster.operator, [CreateAuction(terms)])
    auction_id = creation.id[-32:]
    old_height = client.get_height()
    client.execute_transaction(creation)

    def answer_from_old_state(request: Request) -> Iterable[bytes]:
        if request.kind == "status":
            return edit_status(request, "committed_height", lambda _: old_height)
        return request.forward()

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
    compute_deadline, deadlines = client._compute_deadline, set[float]()

    def record_deadline() -> float:
        deadlines.add(deadline := compute_deadline())
        return deadline

    with patch.object(client, "_compute_deadline", record_deadline):
        for call_count in (1, 2):
            with pytest.raises((NotFoundError, TransactionError)):
                getattr(client, method)(*arguments[method])
            assert len(deadlines) == call_count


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
