"""Private reads, with pruned history and with nodes that fail, freeze or lie."""

import socket
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, replace
from functools import partial
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler
from itertools import islice
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from dalton_ledger import (
    AccessError,
    Client,
    Committed,
    Endpoint,
    Expired,
    OperationFile,
    PrivateKey,
    Scopes,
    Transaction,
    UnavailableError,
    _native,
    save_key,
)
from dalton_ledger.codec import format_json
from dalton_ledger.events import BidderSettled, BidsRevoked
from dalton_ledger.operations import (
    AnnounceAuction,
    CancelAuction,
    CreateAuction,
    RemoveKey,
    SubmitBid,
    Transfer,
    WithdrawBid,
)

from .cluster import BID, DAY_MS, Cluster, create_terms, fetch_json, start_cluster, wait_until
from .proxy import (
    ACCOUNT_PAGE,
    EQUAL_ROUND_TRIPS_S,
    HEIGHT_NOT_REACHED,
    UNAVAILABLE,
    UNKNOWN_KEY,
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


def wait_for_read(read: Callable[[], object]) -> None:
    """Repeats `read` after a timeout, which a loaded host causes at times and a stall always."""

    def try_read() -> bool:
        with suppress(UnavailableError):
            read()
            return True
        return False

    wait_until(try_read)


@pytest.mark.parametrize("cause", ["archive_url_without_key", "proxy_drops_token"])
def test_block_stream_fails_if_its_token_does_not_arrive(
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
        pytest.raises(AccessError),
    ):
        count_events(reader, settlement.height, BidderSettled)


@pytest.mark.parametrize("kind", ["sealed", "announced"])
def test_archive_serves_auctioneer_a_bid_of_its_open_auction(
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
        assert isinstance(reader.get_transaction(bid.id), Committed)


def test_archive_serves_auctioneer_a_revocation(cluster: Cluster, client: Client) -> None:
    key = add_key(cluster, client, cluster.alice, Scopes(bid=True))
    client.place_bid(key, cluster.create_auction(client, DAY_MS), BID)
    height = client.execute_operation(cluster.alice, RemoveKey(key.public_key)).height
    wait_for_archives(cluster, height)
    with connect_reader(cluster, cluster.operator, Request.forward) as reader:
        assert count_events(reader, height, BidsRevoked) == 1
    with connect_reader(cluster, cluster.operator, prune_history) as reader:
        assert count_events(reader, height, BidsRevoked) == 1


def test_auction_outside_the_state_has_no_open_bids(cluster: Cluster) -> None:
    for key in cluster.alice, cluster.operator:
        with connect_reader(cluster, key, Request.forward) as reader:
            assert reader.list_open_bids(bytes(32), cluster.alice.account) == []


def test_validator_denies_no_key_at_a_height_that_it_lacks(cluster: Cluster) -> None:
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
    assert fetch_lagging_reply(PrivateKey.generate()).startswith(HEIGHT_NOT_REACHED)


@contextmanager
def connect_through_buffering_proxy(cluster: Cluster) -> Iterator[Client]:
    validators = list_validators(cluster)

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
                return
        handler.send_response(response.status)
        handler.end_headers()
        handler.wfile.write(body)

    with start_http_server(buffer_response) as url:
        endpoints = [Endpoint(index, f"{url}/{index}") for index in range(len(validators))]
        with Client(cluster.genesis, endpoints, key=cluster.alice, timeout_s=8) as reader:
            wait_for_read(lambda: reader.get_account(cluster.alice.account))
            yield reader


def test_statement_passes_a_buffering_proxy(cluster: Cluster, client: Client) -> None:
    from_ms = fetch_past_time_ms(cluster, client)
    with connect_through_buffering_proxy(cluster) as reader:
        wait_for_read(lambda: reader.get_statement(cluster.alice.account, from_ms))


def sign_expired_transfer(cluster: Cluster, client: Client) -> Transaction:
    """The transfer expires at the time of a new block, and is never submitted."""
    transfer, expiry_ms = Transfer(cluster.bob.account, 1), fetch_past_time_ms(cluster, client)
    return Transaction.sign(cluster.alice, client.verifier.chain_id, transfer, expiry_ms)


def test_key_without_read_scope_gets_an_expiry(cluster: Cluster, client: Client) -> None:
    key = add_key(cluster, client, cluster.alice, Scopes(daily_transfer_limit_cents=100))
    expired = sign_expired_transfer(cluster, client)
    with connect_reader(cluster, key, Request.forward) as reader:
        wait_until(lambda: reader.get_transaction(expired.id) == Expired())


def test_pruned_expiry_needs_no_key(cluster: Cluster, client: Client) -> None:
    def refuse_and_prune(request: Request) -> Iterable[bytes]:
        if request.kind == "submit":
            return request.create_refusal(UNAVAILABLE)
        return prune_history(request)

    expired = sign_expired_transfer(cluster, client)
    for archive in list_archives(cluster):
        path = f"/v1/blocks?time_ms={expired.body.expiry_ms + 1}"
        wait_until(partial(fetch_json, archive, path))
    for key in cluster.alice, None:
        with connect_reader(cluster, key, refuse_and_prune) as reader:
            assert reader.submit_transactions([expired]) == [Expired()]


def test_pruned_events_need_only_one_archive(cluster: Cluster, settlement: Settlement) -> None:
    with start_http_server(lambda handler: handler.send_error(502)) as url:
        running, stopped = cluster.endpoints[:-1], [Endpoint(None, url)]
        with connect_reader(cluster, cluster.alice, prune_history, running, stopped) as reader:
            assert count_events(reader, settlement.height, BidderSettled) == 1


@pytest.mark.parametrize(("validator", "timeout_s"), [(3, 4), (None, 12)])
def test_pruned_events_do_not_wait_for_a_frozen_node(
    cluster: Cluster, settlement: Settlement, validator: int | None, timeout_s: float
) -> None:
    running = list(cluster.endpoints)
    running.remove(next(it for it in running if it.validator == validator))

    def read_block() -> None:
        with (
            create_frozen_node(validator) as frozen,
            connect_reader(
                cluster, cluster.alice, prune_history, running, [frozen], timeout_s
            ) as reader,
        ):
            assert count_events(reader, settlement.height, BidderSettled) == 1

    wait_for_read(read_block)


@pytest.mark.parametrize("running_count", [5, 4])
def test_statement_asks_a_frozen_archive_once(
    cluster: Cluster, client: Client, running_count: int
) -> None:
    account, from_ms = cluster.alice.account, fetch_past_time_ms(cluster, client)

    def read_statement() -> None:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            frozen = Endpoint(None, f"http://127.0.0.1:{listener.getsockname()[1]}")
            endpoints = [*cluster.endpoints[:running_count], frozen]
            with Client(cluster.genesis, endpoints, key=cluster.alice, timeout_s=8) as reader:
                reader.get_statement(account, from_ms)
            listener.setblocking(False)
            listener.accept()[0].close()
            with pytest.raises(BlockingIOError):
                listener.accept()

    wait_for_read(read_statement)


def test_new_block_stream_leaves_a_frozen_validator(cluster: Cluster, client: Client) -> None:
    height = client.get_height()

    def read_block() -> None:
        with create_frozen_node(0) as frozen:
            endpoints = [frozen, *list_validators(cluster)[1:]]
            with Client(
                cluster.genesis, endpoints, timeout_s=8, round_trips_s=EQUAL_ROUND_TRIPS_S
            ) as reader:
                next(reader.stream_blocks(height))

    wait_for_read(read_block)


def test_lying_validator_does_not_throttle_a_statement(cluster: Cluster, client: Client) -> None:
    account = register_account(cluster, client).account
    transfers = client.sign_transactions(
        cluster.bob, [Transfer(account, 1)] * 500, lifetime_ms=100_000
    )
    client.submit_transactions(transfers)
    lines = client.get_statement(account, 0).lines
    assert len(lines) >= 400
    has_passed_all_entries = threading.Event()

    def send_empty_pages(request: Request) -> Iterator[bytes]:
        """Each page passes one more entry."""
        for line in lines:
            time_ms, skipped_count = map(int, line.cursor.split("-"))
            cursor = encode_u64(time_ms) + skipped_count.to_bytes(4, "little")
            yield from request.create_reply(ACCOUNT_PAGE + bytes(4) + cursor + b"\0")
            time.sleep(0.025)
        has_passed_all_entries.set()

    def throttle_stream(request: Request) -> Iterable[bytes]:
        is_throttled = (request.upstream.validator, request.kind) == (0, "account_stream")
        return send_empty_pages(request) if is_throttled else request.forward()

    validators = list_validators(cluster)
    for _ in range(10):
        with connect_reader(cluster, cluster.reader, throttle_stream, validators) as reader:
            assert reader.get_statement(account, 0).lines[: len(lines)] == lines
        assert not has_passed_all_entries.is_set()


def test_denial_of_a_key_follows_a_block_after_the_request(cluster: Cluster) -> None:
    """An earlier block may lack the transaction that adds the key."""
    validator = list_validators(cluster)[0]
    save_key(cluster.directory / "unregistered.key", PrivateKey.generate())
    token = cluster.run_command("token", "--key=unregistered.key", "--validator=0")["token"]

    def check_denial() -> bool:
        with closing(HTTPConnection(urlsplit(validator.address).netloc)) as connection:
            request_ms = int(fetch_json(validator, "/v1/status")["cluster_time_ms"])
            path = f"/v1/accounts/{cluster.alice.account.hex()}"
            connection.request("GET", path, headers={"Dalton-Token": token})
            if connection.getresponse().status != 403:
                return False
        assert int(fetch_json(validator, "/v1/status")["committed_time_ms"]) >= request_ms
        return True

    for _ in range(5):
        wait_until(check_denial)


def test_auctioneer_reads_a_book_that_has_left_the_state(tmp_path: Path) -> None:
    with (
        start_cluster(tmp_path, "--archives", 1) as cluster,
        Client(cluster.genesis, cluster.endpoints, key=cluster.operator, timeout_s=120) as client,
    ):
        auction_id = cluster.create_auction(client, DAY_MS)
        bid = client.place_bid(cluster.alice, auction_id, BID)
        client.cancel_auction(cluster.operator, auction_id)
        height = client.wait_for_result(auction_id).certificate.block.header.height
        creation = CreateAuction(create_terms(client.get_time_ms() + 2 * DAY_MS))
        while client.get_auction(auction_id):
            transactions = client.sign_transactions(cluster.operator, [creation] * 128)
            client.submit_transactions(transactions)
            cancellations = [CancelAuction(it.id[-32:]) for it in transactions]
            client.submit_transactions(client.sign_transactions(cluster.operator, cancellations))
        wait_for_archives(cluster, height)
        assert isinstance(client.get_transaction(bid.id), Committed)
        assert client.list_open_bids(auction_id, cluster.alice.account) == []
        with (
            Client(cluster.genesis, cluster.endpoints, key=cluster.bob) as other_client,
            pytest.raises(AccessError),
        ):
            other_client.get_transaction(bid.id)


def test_stream_that_is_behind_leaves_a_validator_that_keeps_the_block_pace(
    cluster: Cluster, client: Client
) -> None:
    block_count, throttled_count = 400, 0
    wait_until(lambda: client.get_height() >= block_count, timeout_s=600)

    def send_at_block_pace(request: Request) -> Iterator[bytes]:
        nonlocal throttled_count
        for response in request.forward():
            yield response
            throttled_count += 1
            time.sleep(0.12)

    def throttle_stream(request: Request) -> Iterable[bytes]:
        is_throttled = (request.upstream.validator, request.kind) == (0, "stream")
        return send_at_block_pace(request) if is_throttled else request.forward()

    with connect_reader(cluster, None, throttle_stream, list_validators(cluster)) as reader:
        assert len(list(islice(reader.stream_blocks(1), block_count))) == block_count
        assert throttled_count < block_count - 10


def test_repeated_proposal_for_an_unknown_auction_hides_no_block(
    cluster: Cluster, client: Client
) -> None:
    proposal = client.propose_operation(cluster.bob.account, WithdrawBid(bytes(32), 0))
    files = format_json((proposal.with_approval(cluster.bob),), tuple[OperationFile, ...])
    # The two ids differ in their expiry.
    for offset_ms in 31_000, 0:
        encoding = _native.create_approved_transaction(files, client.get_time_ms() + offset_ms)
        (outcome,) = client.submit_transactions([Transaction.from_bytes(encoding)])
    assert isinstance(outcome, Committed)
    assert outcome.result == "proposal_already_executed"
    wait_for_validators(cluster, outcome.height)
    token = cluster.run_command("token", "--key=operator.key", "--validator=0")["token"]
    path = f"/v1/blocks/{outcome.height}/transactions"
    wait_until(partial(fetch_json, list_validators(cluster)[0], path, token))


@pytest.mark.parametrize(("span_ms", "is_last"), [(0, False), (0, True), (900_000, False)])
def test_lying_archive_does_not_throttle_a_statement(
    tmp_path: Path, span_ms: int, is_last: bool
) -> None:
    page_count, max_page_count = 0, 200

    def send_short_page(request: Request) -> Iterable[bytes]:
        """The page is empty, and ends `span_ms` and one position after its start."""
        nonlocal page_count
        if request.kind != "statement" or page_count == max_page_count:
            return request.forward()
        page_count += 1
        time_ms = encode_u64(int.from_bytes(request.content[33:41], "little") + span_ms)
        skipped_count = request.content[41:45]
        cursor = time_ms + (int.from_bytes(skipped_count, "little") + 1).to_bytes(4, "little")
        return request.create_reply(ACCOUNT_PAGE + bytes(4) + cursor + bytes([is_last]))

    with start_cluster(tmp_path, "--archives", 2) as cluster:
        *honest, lying = cluster.endpoints
        with connect_reader(cluster, cluster.alice, send_short_page, [lying], honest) as reader:
            transfer = reader.send_transfer(cluster.alice, cluster.bob.account, amount_cents=1)
            wait_for_archives(cluster, transfer.height)

            def read_statement() -> bool:
                assert len(reader.get_statement(cluster.alice.account, 0).lines) == 1
                return page_count > 0

            wait_until(read_statement)
    assert page_count < max_page_count


def test_key_without_read_scope_gets_public_events_until_it_is_removed(
    cluster: Cluster, client: Client
) -> None:
    key = add_key(cluster, client, cluster.alice, Scopes(daily_transfer_limit_cents=1))
    auction_id = settle_auction(client, cluster.operator, [cluster.alice])
    height = client.wait_for_result(auction_id).certificate.block.header.height
    with connect_reader(cluster, None, Request.forward) as reader:
        expected = next(reader.stream_blocks(height)).events
    with connect_reader(cluster, cluster.alice, Request.forward) as reader:
        assert len(next(reader.stream_blocks(height)).events) > len(expected) > 0
    with connect_reader(cluster, key, Request.forward) as reader:
        events = next(reader.stream_blocks(height)).events
        assert [it.value for it in events] == [it.value for it in expected]
        removal = client.execute_operation(cluster.alice, RemoveKey(key.public_key))
        wait_for_validators(cluster, removal.height)
        with pytest.raises(AccessError):
            next(reader.stream_blocks(height))
