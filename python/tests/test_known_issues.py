"""Open bugs. Only `pytest.fail` is an expected failure, so a failed assertion fails the run."""

from collections.abc import Iterable
from pathlib import Path

import pytest

from dalton_ledger import (
    AccessError,
    Client,
    Committed,
    Expired,
    Scopes,
    Transaction,
    UnavailableError,
)
from dalton_ledger.operations import AnnounceAuction, SubmitBid, Transfer

from .cluster import DAY_MS, Cluster, start_cluster, wait_until
from .proxy import ACCOUNT_PAGE, Request, connect_through_proxies
from .readers import add_key, connect_reader, wait_for_archives
from .test_commands import run_process
from .test_private_reads import connect_through_buffering_proxy

expect_failure = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)


def count_expiry_requests(cluster: Cluster, transaction_count: int) -> int:
    """Counts requests, because the number that exceeds `timeout_s` depends on the link."""
    kinds: list[str] = []

    def record_kind(request: Request) -> Iterable[bytes]:
        kinds.append(request.kind)
        return request.forward()

    with connect_through_proxies(cluster, record_kind) as client:
        transfer, expiry_ms = Transfer(cluster.bob.public_key, 1), client.get_time_ms() - 10_000
        chain_id = client.verifier.chain_id
        expired = [
            Transaction.sign(cluster.alice, chain_id, transfer, expiry_ms)
            for _ in range(transaction_count)
        ]
        assert client.submit_transactions(expired) == [Expired()] * len(expired)
    return len(kinds)


def test_many_expired_transactions_share_one_scan(tmp_path: Path) -> None:
    with start_cluster(tmp_path) as idle_cluster:
        assert count_expiry_requests(idle_cluster, 5000) < 5000


@expect_failure(reason="a statement of expiry covers one id")
def test_known_issue_each_expired_transaction_needs_its_own_requests(cluster: Cluster) -> None:
    """A scan of the blocks would be larger, as it is for any list on a busy chain."""
    if (request_count := count_expiry_requests(cluster, 100)) > 100:
        pytest.fail(f"100 expired transactions need {request_count} requests")


@expect_failure(reason="a page of the archives ends where the shortest one does")
def test_known_issue_lying_archive_throttles_a_statement(tmp_path: Path) -> None:
    page_count, max_page_count = 0, 200

    def send_short_page(request: Request) -> Iterable[bytes]:
        """The page is empty, and ends one position after its start."""
        nonlocal page_count
        if request.kind != "statement" or page_count == max_page_count:
            return request.forward()
        page_count += 1
        time_ms, skipped_count = request.content[33:41], request.content[41:45]
        cursor = time_ms + (int.from_bytes(skipped_count, "little") + 1).to_bytes(4, "little")
        return request.create_reply(ACCOUNT_PAGE + bytes(4) + cursor + b"\0")

    with start_cluster(tmp_path, "--archives", 2) as cluster:
        *honest, lying = cluster.endpoints
        with connect_reader(cluster, cluster.alice, send_short_page, [lying], honest) as reader:
            transfer = reader.send_transfer(cluster.alice, cluster.bob.account, amount_cents=1)
            wait_for_archives(cluster, transfer.height)

            def read_statement() -> bool:
                assert len(reader.get_statement(cluster.alice.account, 0).lines) == 1
                return page_count > 0

            wait_until(read_statement)
    if page_count == max_page_count:
        pytest.fail(f"the statement waits for {page_count} empty pages of one archive")


@expect_failure(reason="a proposal holds only the sealed payload of a bid")
def test_known_issue_approver_cannot_see_the_amount_of_a_bid(
    cluster: Cluster, client: Client, tmp_path: Path
) -> None:
    auction_id = cluster.create_auction(client, DAY_MS // 4).hex()
    options = "--amount=12300.00", "--rate=4%", "--key", cluster.directory / "alice.key"
    for arguments in (
        ("auction", "bid", "--auction", auction_id, *options, "--propose=bid", "--timeout=120s"),
        ("transaction", "approve", "bid"),
    ):
        process = run_process(cluster, tmp_path, *arguments)
        assert process.returncode == 0, process
    if "12,300.00" not in process.stdout:
        pytest.fail("`transaction approve` does not show the amount")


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


@expect_failure(reason="a node cannot tell a key without the scope from one that was removed")
def test_known_issue_key_without_read_scope_is_denied_public_events(
    cluster: Cluster, client: Client
) -> None:
    key = add_key(cluster, client, cluster.alice, Scopes(daily_transfer_limit_cents=1))
    auction_id = cluster.create_auction(client, DAY_MS // 8)
    client.cancel_auction(cluster.operator, auction_id)
    height = client.wait_for_result(auction_id).certificate.block.header.height
    with connect_reader(cluster, None, Request.forward) as reader:
        assert next(reader.stream_blocks(height)).events
    with connect_reader(cluster, key, Request.forward) as reader:
        try:
            next(reader.stream_blocks(height))
        except AccessError as error:
            pytest.fail(f"the key gets less than no key does: {error}")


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
