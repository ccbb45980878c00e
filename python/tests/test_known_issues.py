"""Open bugs. Only `pytest.fail` is an expected failure, so a failed assertion fails the run."""

from collections.abc import Iterable
from dataclasses import replace
from pathlib import Path

import pytest

from dalton_ledger import (
    Client,
    Committed,
    Expired,
    Transaction,
    UnavailableError,
)
from dalton_ledger.operations import AnnounceAuction, SubmitBid, Transfer

from .cluster import Cluster, start_cluster, wait_until
from .proxy import Request, connect_through_proxies
from .readers import connect_reader, prune_history, settle_auction, wait_for_archives
from .test_private_reads import connect_through_buffering_proxy

expect_failure = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)


def count_expiry_requests(cluster: Cluster, transaction_count: int, kind: str | None = None) -> int:
    """Counts requests, because the number that exceeds `timeout_s` depends on the link."""
    kinds: list[str] = []

    def record_kind(request: Request) -> Iterable[bytes]:
        kinds.append(request.kind)
        return request.forward()

    with connect_through_proxies(cluster, record_kind, timeout_s=600) as client:
        transfer, expiry_ms = Transfer(cluster.bob.public_key, 1), client.get_time_ms() - 10_000
        chain_id = client.verifier.chain_id
        expired = [
            Transaction.sign(cluster.alice, chain_id, transfer, expiry_ms)
            for _ in range(transaction_count)
        ]
        assert client.submit_transactions(expired) == [Expired()] * len(expired)
    return kinds.count(kind) if kind else len(kinds)


def test_many_expired_transactions_share_one_scan(tmp_path: Path) -> None:
    with start_cluster(tmp_path) as idle_cluster:
        assert count_expiry_requests(idle_cluster, 5000) < 5000


def test_long_expired_list_is_not_sent(cluster: Cluster) -> None:
    assert count_expiry_requests(cluster, 100, "submit") < 100


def test_scan_of_large_blocks_yields_to_lookups(tmp_path: Path) -> None:
    with (
        start_cluster(tmp_path) as cluster,
        Client(cluster.genesis, cluster.endpoints, key=cluster.bob, timeout_s=120) as client,
    ):
        for _ in range(8):
            transfers = [Transfer(cluster.alice.account, 1)] * 5000
            client.submit_transactions(client.sign_transactions(cluster.bob, transfers))
        end_ms = client.get_time_ms()
        wait_until(lambda: client.get_time_ms() > end_ms + 10_000)
        assert count_expiry_requests(cluster, 2000) > 2000


@expect_failure(reason="a statement of expiry covers one id")
def test_known_issue_each_expired_transaction_needs_its_own_requests(cluster: Cluster) -> None:
    """A scan of the blocks would be larger, as it is for any list on a busy chain."""
    if (request_count := count_expiry_requests(cluster, 100)) > 100:
        pytest.fail(f"100 expired transactions need {request_count} requests")


@expect_failure(reason="an endless stream is one response")
def test_known_issue_account_stream_stalls_behind_a_buffering_proxy(
    cluster: Cluster, client: Client
) -> None:
    transfer = client.send_transfer(cluster.bob, cluster.alice.account, amount_cents=1)
    with connect_through_buffering_proxy(cluster) as reader:
        try:
            next(reader.stream_account(cluster.alice.account, transfer.time_ms))
        except UnavailableError as error:
            pytest.fail(f"the stream delivers nothing: {error}")


@expect_failure(reason="only the state records the auctioneer of an announced auction")
def test_known_issue_auctioneer_loses_the_book_of_an_old_announced_auction(tmp_path: Path) -> None:
    with (
        start_cluster(tmp_path, "--validators", 1) as cluster,
        Client(cluster.genesis, cluster.endpoints, key=cluster.operator, timeout_s=120) as client,
    ):

        def announce_auctions(count: int) -> list[Transaction]:
            announcement = AnnounceAuction(0, client.get_time_ms() // 50 * 50 + 10_000)
            transactions = client.sign_transactions(cluster.operator, [announcement] * count)
            client.submit_transactions(transactions)
            return transactions

        def is_in_state(auction_id: bytes) -> bool:
            (outcome,) = client.submit_transactions(
                client.sign_transactions(cluster.bob, [SubmitBid(auction_id, 0, 1, b"bid")])
            )
            bids.append(outcome)
            return not isinstance(outcome, Committed) or outcome.result != "unknown_auction"

        bids: list[object] = []
        while not is_in_state(auction_id := announce_auctions(1)[0].id[-32:]):
            pass
        bid = bids[-1]
        assert isinstance(bid, Committed)
        assert isinstance(client.get_transaction(bid.id), Committed)
        wait_until(lambda: announce_auctions(256) and not is_in_state(auction_id), timeout_s=900)
        try:
            client.get_transaction(bid.id)
        except UnavailableError as error:
            pytest.fail(f"the auctioneer cannot read a retained bid: {error}")


@expect_failure(reason="no proof shows that a selection of events is complete")
def test_known_issue_only_running_archive_can_omit_an_event(tmp_path: Path) -> None:
    def omit_private_events(request: Request) -> Iterable[bytes]:
        """The archive relays the answer that a client without a key gets."""
        if request.upstream.validator is None and request.kind == "content":
            return replace(request, content=request.content[:9] + b"\0", headers={}).forward()
        return prune_history(request)

    with (
        start_cluster(tmp_path, "--archives", 1) as cluster,
        Client(cluster.genesis, cluster.endpoints, key=cluster.alice, timeout_s=120) as client,
    ):
        auction_id = settle_auction(client, cluster.operator, [cluster.alice])
        height = client.wait_for_result(auction_id).certificate.block.header.height
        wait_for_archives(cluster, height)
        expected_count = len(next(client.stream_blocks(height)).events)
        with connect_reader(cluster, cluster.alice, omit_private_events) as reader:
            event_count = len(next(reader.stream_blocks(height)).events)
    if event_count < expected_count:
        pytest.fail(f"the stream has {event_count} of the block's {expected_count} events")


@expect_failure(reason="a slow honest store also gives pages of one entry")
def test_known_issue_lying_archive_causes_a_request_for_each_line(tmp_path: Path) -> None:
    page_count, line_count = 0, 50

    def send_one_entry(request: Request) -> Iterable[bytes]:
        nonlocal page_count
        if request.kind != "statement":
            return request.forward()
        page_count += 1
        return replace(request, content=request.content[:-4] + (1).to_bytes(4, "little")).forward()

    with start_cluster(tmp_path, "--archives", 2) as cluster:
        *honest, lying = cluster.endpoints
        with connect_reader(cluster, cluster.alice, send_one_entry, [lying], honest) as reader:
            for _ in range(line_count):
                transfer = reader.send_transfer(cluster.alice, cluster.bob.account, amount_cents=1)
            wait_for_archives(cluster, transfer.height)

            def read_statement() -> bool:
                nonlocal page_count
                page_count = 0
                assert len(reader.get_statement(cluster.alice.account, 0).lines) == line_count
                return page_count > 0

            wait_until(read_statement)
    if page_count >= line_count:
        pytest.fail(f"{line_count} lines take {page_count} pages")
