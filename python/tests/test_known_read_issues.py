"""Open bugs of private reads. Only `pytest.fail` is an expected failure."""

import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, suppress
from dataclasses import dataclass, replace
from functools import partial
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler
from urllib.parse import urlsplit

import pytest

from dalton_ledger import (
    AccessError,
    Bid,
    Client,
    Committed,
    Endpoint,
    Expired,
    PrivateKey,
    Scopes,
    Transaction,
    UnavailableError,
    Undetermined,
)
from dalton_ledger.events import BidderSettled, BidsRevoked, LoanDefaulted, LoanPayment
from dalton_ledger.operations import AnnounceAuction, IssueMoney, RemoveKey, SubmitBid, Transfer

from .cluster import BID, DAY_MS, Cluster, fetch_json, start_cluster, wait_until
from .proxy import (
    EQUAL_ROUND_TRIPS_S,
    FAILED,
    NOT_RETAINED,
    UNAVAILABLE,
    Request,
    create_frozen_node,
    encode_u64,
    start_http_server,
)
from .readers import (
    add_key,
    connect_reader,
    list_archives,
    list_validators,
    prune_history,
    register_account,
    settle_auction,
    wait_for_archives,
    wait_for_validators,
)
from .test_known_issues import expect_failure

# Encodings of `Reply`, or of its start.
HEIGHT_NOT_REACHED, UNKNOWN_KEY, ACCOUNT_PAGE = FAILED + b"\0", FAILED + b"\4\1", b"\x0d"


@dataclass
class Settlement:
    """A block with Alice's settlement and Bob's, which both archives hold."""

    auction_id: bytes
    height: int


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with start_cluster(tmp_path_factory.mktemp("reads"), "--archives", 2) as started_cluster:
        yield started_cluster


@pytest.fixture(scope="module")
def settlement(cluster: Cluster) -> Settlement:
    with Client(cluster.genesis, cluster.endpoints, key=cluster.reader) as client:
        cluster.create_auction(client, DAY_MS)
        auction_id = settle_auction(client, cluster.operator, [cluster.alice, cluster.bob])
        height = client.wait_for_result(auction_id).certificate.block.header.height
        assert count_events(client, height, BidderSettled) == 2
    wait_for_archives(cluster, height)
    return Settlement(auction_id, height)


def count_events(client: Client, height: int, event_type: type) -> int:
    with closing(client.stream_blocks(height)) as blocks:
        return sum(isinstance(event.value, event_type) for event in next(blocks).events)


def fetch_past_time_ms(cluster: Cluster, client: Client) -> int:
    """Returns the time of a new block that every validator has passed."""
    transfer = client.send_transfer(cluster.bob, cluster.alice.account, amount_cents=1)
    wait_for_validators(cluster, transfer.height)
    return transfer.time_ms


def fail_on_timeout(read: Callable[[], object], has_cause: Callable[[], object], text: str) -> None:
    """Repeats `read` after a timeout that `has_cause` does not attribute to the bug."""

    def try_read() -> bool:
        try:
            read()
        except UnavailableError as error:
            if has_cause():
                pytest.fail(f"{text}: {error}")
            return False
        return True

    wait_until(try_read)


@expect_failure(reason="a reply does not say for which reader it was selected")
@pytest.mark.parametrize("cause", ["archive_url_without_key", "proxy_drops_token"])
def test_known_issue_block_stream_omits_own_events_without_a_token(
    cluster: Cluster, settlement: Settlement, cause: str
) -> None:
    def drop_token(request: Request) -> Iterable[bytes]:
        return replace(request, headers={}).forward()

    with connect_reader(cluster, cluster.alice, prune_history) as reader:
        assert count_events(reader, settlement.height, BidderSettled) == 1
    endpoints = [replace(it, address=it.address.partition("#")[0]) for it in cluster.endpoints]
    behaviour = drop_token if cause == "proxy_drops_token" else prune_history
    with (
        connect_reader(cluster, cluster.alice, behaviour, endpoints) as reader,
        suppress(AccessError),
    ):
        if not count_events(reader, settlement.height, BidderSettled):
            pytest.fail("the block lacks the reader's settlement, and no error is raised")


@expect_failure(reason="an archive finds an auctioneer only in an auction's result")
@pytest.mark.parametrize("kind", ["sealed", "announced"])
def test_known_issue_archive_denies_auctioneer_a_bid_of_its_open_auction(
    cluster: Cluster, client: Client, kind: str
) -> None:
    if kind == "sealed":
        bid = client.place_bid(cluster.alice, cluster.create_auction(client, DAY_MS), BID)
    else:
        now_ms = client.get_time_ms() // 50 * 50
        announcement = AnnounceAuction(now_ms - 10_000, now_ms + DAY_MS)
        auction_id = client.execute_operation(cluster.operator, announcement).id[-32:]
        bid = client.execute_operation(cluster.alice, SubmitBid(auction_id, 0, 1, b"bid"))
    wait_for_archives(cluster, bid.height)
    for key, behaviour in (cluster.operator, Request.forward), (cluster.alice, prune_history):
        with connect_reader(cluster, key, behaviour) as reader:
            wait_until(lambda: isinstance(reader.get_transaction(bid.id), Committed))
    with connect_reader(cluster, cluster.operator, prune_history) as reader:
        try:
            assert isinstance(reader.get_transaction(bid.id), Committed)
        except AccessError as error:
            pytest.fail(f"the auctioneer cannot read a pruned bid: {error}")


@expect_failure(reason="an archive finds an auctioneer only in an auction's result")
def test_known_issue_archive_omits_revocation_for_auctioneer(
    cluster: Cluster, client: Client
) -> None:
    key = add_key(cluster, client, cluster.alice, Scopes(bid=True))
    client.place_bid(key, cluster.create_auction(client, DAY_MS), BID)
    height = client.execute_operation(cluster.alice, RemoveKey(key.public_key)).height
    wait_for_archives(cluster, height)
    with connect_reader(cluster, cluster.operator, Request.forward) as reader:
        assert count_events(reader, height, BidsRevoked) == 1
    with connect_reader(cluster, cluster.operator, prune_history) as reader:
        if not count_events(reader, height, BidsRevoked):
            pytest.fail("the pruned block lacks bids_revoked, and no error is raised")


@expect_failure(reason="a validator finds an auctioneer only in its current state")
def test_known_issue_book_lookup_times_out_for_auction_outside_the_state(cluster: Cluster) -> None:
    """To a validator, an unknown id equals that of an auction with 4,096 later results."""
    auction_id, bidder, replies = bytes(32), cluster.alice.account, list[bytes]()

    def record_reply(request: Request) -> Iterable[bytes]:
        if request.kind != "state":
            return request.forward()
        replies.append(reply := request.fetch_reply())
        return request.create_reply(reply)

    with connect_reader(cluster, cluster.alice, Request.forward) as reader:
        assert reader.list_open_bids(auction_id, bidder) == []
    with (
        connect_reader(cluster, cluster.operator, record_reply, timeout_s=5) as reader,
        suppress(AccessError),
    ):
        fail_on_timeout(
            lambda: reader.list_open_bids(auction_id, bidder),
            lambda: NOT_RETAINED in replies,
            "the lookup repeats after not_retained",
        )


@expect_failure(reason="a validator checks the key before it compares the query's height")
def test_known_issue_lagging_validator_denies_a_new_key(cluster: Cluster) -> None:
    """A query for a future height makes every validator a lagging one."""

    def fetch_lagging_reply(key: PrivateKey) -> bytes:
        replies: list[bytes] = []

        def query_future_height(request: Request) -> Iterable[bytes]:
            if request.kind == "account":
                content = request.content[:-8] + encode_u64(2**40)
                reply = replace(request, content=content).fetch_reply()
                if reply.startswith((HEIGHT_NOT_REACHED, UNKNOWN_KEY)):
                    replies.append(reply)
            return request.forward()

        def try_lookup() -> bool:
            with suppress(AccessError):
                reader.get_account(key.account)
            return bool(replies)

        with connect_reader(cluster, key, query_future_height) as reader:
            wait_until(try_lookup)
        return replies[0]

    assert fetch_lagging_reply(cluster.alice).startswith(HEIGHT_NOT_REACHED)
    if fetch_lagging_reply(PrivateKey.generate()) == UNKNOWN_KEY:
        pytest.fail("a validator denies a key at a height that it has not reached")


@expect_failure(reason="a selection of events states the exact event_count")
def test_known_issue_event_count_reveals_a_default(cluster: Cluster, client: Client) -> None:
    def fetch_anonymous_count(borrower: PrivateKey, is_default: bool) -> int | None:
        """Returns the `event_count` of the block in which the borrower's only loan matures."""
        bid = Bid(amount_cents=50_000_000, rate_ppm=1_000_000)
        # Interest accrues from the settlement, which a loaded host can delay until the maturity.
        for duration_ms in 3_000, 10_000, 60_000:
            auction_id = settle_auction(client, borrower, [cluster.alice], bid, duration_ms)
            height = client.wait_for_result(auction_id).certificate.block.header.height
            with closing(client.stream_blocks(height)) as blocks:
                block, payment = next(
                    (block, event)
                    for block in blocks
                    for event in block.events
                    if isinstance(event.value, LoanPayment)
                    and event.value.loan.id.auction_id == auction_id
                )
            assert isinstance(payment.value, LoanPayment)
            if payment.value.loan.maturity_ms - payment.value.loan.start_ms >= 1_500:
                break
        assert any(isinstance(it.value, LoanDefaulted) for it in block.events) == is_default
        replies: list[bytes] = []

        def record_reply(request: Request) -> Iterable[bytes]:
            responses = request.forward()
            if request.kind == "content":
                replies.extend(responses)
            return responses

        with connect_reader(cluster, None, record_reply) as reader:
            assert count_events(reader, block.header.height, LoanPayment) == 0
        commitment = payment.certificate.event_proof.commitment
        encoding = commitment.event_count.to_bytes(4, "little") + commitment.events_root
        return commitment.event_count if encoding in b"".join(replies) else None

    cluster.create_auction(client, DAY_MS)
    repaid_count = fetch_anonymous_count(cluster.operator, is_default=False)
    # This borrower has only the principal, and cannot pay the interest.
    borrower = register_account(cluster, client, auctioneer=True)
    default_count = fetch_anonymous_count(borrower, is_default=True)
    if default_count != repaid_count:
        pytest.fail(f"event_count is {repaid_count} if repaid, and {default_count} after a default")


@expect_failure(reason="the money supply is public and exact")
def test_known_issue_money_supply_reveals_an_issue(cluster: Cluster, client: Client) -> None:
    amount_cents = 123_456
    with connect_reader(cluster, None, Request.forward) as reader, suppress(AccessError):
        issued_cents = reader.get_money_supply().issued_cents
        issue = IssueMoney(cluster.bob.account, amount_cents, "FW 1")
        height = client.execute_operation(cluster.operator, issue).height
        wait_for_validators(cluster, height)
        if reader.get_money_supply().issued_cents - issued_cents == amount_cents:
            pytest.fail(f"a reader without a key learns the amount issued at height {height}")


@expect_failure(reason="a bounded account stream's response stays open after its last frame")
def test_known_issue_statement_times_out_behind_a_buffering_proxy(
    cluster: Cluster, client: Client
) -> None:
    account, validators = cluster.alice.account, list_validators(cluster)
    has_open_response = threading.Event()

    def buffer_response(handler: BaseHTTPRequestHandler) -> None:
        """The first path segment selects the validator. A response that stays open is dropped."""
        _, index, path = handler.path.split("/", 2)
        netloc, body = urlsplit(validators[int(index)].address).netloc, b""
        with closing(HTTPConnection(netloc, timeout=5)) as connection:
            try:
                connection.request("GET", f"/{path}", headers=dict(handler.headers))
                response = connection.getresponse()
                while chunk := response.read1():
                    body += chunk
            except TimeoutError:
                if body:
                    has_open_response.set()
                return
        handler.send_response(response.status)
        handler.end_headers()
        handler.wfile.write(body)

    from_ms = fetch_past_time_ms(cluster, client)
    client.get_statement(account, from_ms)
    with start_http_server(buffer_response) as url:
        endpoints = [Endpoint(index, f"{url}/{index}") for index in range(len(validators))]
        with Client(cluster.genesis, endpoints, key=cluster.alice) as reader:
            assert reader.get_account(account)
        with Client(cluster.genesis, endpoints, key=cluster.alice, timeout_s=8) as reader:
            fail_on_timeout(
                lambda: reader.get_statement(account, from_ms),
                has_open_response.is_set,
                "the response of a bounded statement does not end",
            )


def sign_expired_transfer(cluster: Cluster, client: Client) -> Transaction:
    """The transfer expires at the time of a new block, and is never submitted."""
    transfer, expiry_ms = Transfer(cluster.bob.account, 1), fetch_past_time_ms(cluster, client)
    return Transaction.sign(cluster.alice, client.verifier.chain_id, transfer, expiry_ms)


@expect_failure(reason="a node denies every request of a key that may not read")
def test_known_issue_key_without_read_scope_is_denied_an_expiry(
    cluster: Cluster, client: Client
) -> None:
    key = add_key(cluster, client, cluster.alice, Scopes(daily_transfer_limit_cents=100))
    expired = sign_expired_transfer(cluster, client)
    with connect_reader(cluster, None, Request.forward) as reader:
        wait_until(lambda: reader.get_transaction(expired.id) == Expired())
    with connect_reader(cluster, key, Request.forward) as reader:
        try:
            wait_until(lambda: reader.get_transaction(expired.id) == Expired())
        except AccessError as error:
            pytest.fail(f"the key is denied what an anonymous reader gets: {error}")


@expect_failure(reason="only a reader with a key gets the block entries that prove an expiry")
def test_known_issue_pruned_expiry_is_undetermined_without_a_key(
    cluster: Cluster, client: Client
) -> None:
    def refuse_and_prune(request: Request) -> Iterable[bytes]:
        if request.kind == "submit":
            return request.create_refusal(UNAVAILABLE)
        return prune_history(request)

    expired = sign_expired_transfer(cluster, client)
    for archive in list_archives(cluster):
        path = f"/v1/blocks?time_ms={expired.body.expiry_ms + 1}"
        wait_until(partial(fetch_json, archive, path))
    with connect_reader(cluster, cluster.alice, refuse_and_prune) as reader:
        assert reader.submit_transactions([expired]) == [Expired()]
    with connect_reader(cluster, None, refuse_and_prune) as reader:
        (outcome,) = reader.submit_transactions([expired])
    if isinstance(outcome, Undetermined) and "no longer hold the blocks" in outcome.reason:
        pytest.fail(f"both archives hold the blocks, but the outcome is {outcome}")
    assert outcome == Expired()


class ContentCounter:
    """Acts as `prune_history`, and counts the archives' replies with a block's events."""

    reply_count = 0

    def __call__(self, request: Request) -> Iterable[bytes]:
        responses = prune_history(request)
        self.reply_count += request.upstream.validator is None and request.kind == "content"
        return responses


@expect_failure(reason="a selection of pruned events needs an answer from every archive")
def test_known_issue_pruned_events_need_every_archive(
    cluster: Cluster, settlement: Settlement
) -> None:
    running, counter = cluster.endpoints[:-1], ContentCounter()
    with connect_reader(cluster, cluster.alice, prune_history, running) as reader:
        assert count_events(reader, settlement.height, BidderSettled) == 1
    with start_http_server(lambda handler: handler.send_error(502)) as url:
        stopped = [Endpoint(None, url)]
        with connect_reader(cluster, cluster.alice, counter, running, stopped, 8) as reader:
            fail_on_timeout(
                lambda: count_events(reader, settlement.height, BidderSettled),
                lambda: counter.reply_count > 1,
                "the running archive's answers are discarded",
            )


@expect_failure(reason="after the archives' answers, the client waits 5 s for every validator")
def test_known_issue_frozen_validator_delays_pruned_events(
    cluster: Cluster, settlement: Settlement
) -> None:
    running, counter = [it for it in cluster.endpoints if it.validator != 3], ContentCounter()
    with connect_reader(cluster, cluster.alice, prune_history, running) as reader:
        assert count_events(reader, settlement.height, BidderSettled) == 1

    def read_block() -> None:
        with (
            create_frozen_node(3) as frozen,
            connect_reader(cluster, cluster.alice, counter, running, [frozen], 4) as reader,
        ):
            count_events(reader, settlement.height, BidderSettled)

    fail_on_timeout(
        read_block,
        lambda: counter.reply_count >= len(list_archives(cluster)),
        "both archives have answered, and the client waits for the frozen validator",
    )


@expect_failure(reason="over HTTP, the client waits 15 s for an archive's first frame")
def test_known_issue_frozen_archive_blocks_statements(cluster: Cluster, client: Client) -> None:
    account, from_ms = cluster.alice.account, fetch_past_time_ms(cluster, client)
    client.get_statement(account, from_ms)
    with create_frozen_node(None) as frozen:
        endpoints = [*cluster.endpoints[:-1], frozen]
        with Client(cluster.genesis, endpoints, key=cluster.alice, timeout_s=8) as reader:
            try:
                reader.get_statement(account, from_ms)
            except UnavailableError as error:
                pytest.fail(f"the statement waits for the frozen archive: {error}")


@expect_failure(reason="a block stream's lag limit starts only after the first frame")
def test_known_issue_frozen_validator_blocks_a_new_block_stream(
    cluster: Cluster, client: Client
) -> None:
    height = client.get_height()
    assert next(client.stream_blocks(height)).header.height == height
    with create_frozen_node(0) as frozen:
        endpoints = [frozen, *list_validators(cluster)[1:]]
        with Client(
            cluster.genesis, endpoints, timeout_s=8, round_trips_s=EQUAL_ROUND_TRIPS_S
        ) as reader:
            try:
                next(reader.stream_blocks(height))
            except UnavailableError as error:
                pytest.fail(f"the stream waits for the frozen validator: {error}")


@expect_failure(reason="any progress of an account stream's source restarts the hedge delay")
def test_known_issue_lying_validator_throttles_a_statement(
    cluster: Cluster, client: Client
) -> None:
    account = register_account(cluster, client).account
    transfers = client.sign_transactions(
        cluster.bob, [Transfer(account, 1)] * 500, lifetime_ms=100_000
    )
    client.submit_transactions(transfers)
    lines = client.get_statement(account, 0).lines
    assert len(lines) >= 400
    page_count = 0

    def send_empty_pages(request: Request) -> Iterator[bytes]:
        """Each page passes one more entry."""
        nonlocal page_count
        for line in lines:
            time_ms, skipped_count = map(int, line.cursor.split("-"))
            cursor = encode_u64(time_ms) + skipped_count.to_bytes(4, "little")
            yield from request.create_reply(ACCOUNT_PAGE + bytes(4) + cursor + b"\0")
            page_count += 1
            time.sleep(0.025)

    def throttle_stream(request: Request) -> Iterable[bytes]:
        is_throttled = (request.upstream.validator, request.kind) == (0, "account_stream")
        return send_empty_pages(request) if is_throttled else request.forward()

    def read_statement() -> None:
        validators = list_validators(cluster)
        with connect_reader(cluster, cluster.reader, throttle_stream, validators, (), 6) as reader:
            reader.get_statement(account, 0)

    # If the host pauses the proxy, the client asks another validator. One success proves nothing.
    for _ in range(10):
        fail_on_timeout(read_statement, lambda: page_count > 20, "one validator sets the pace")
