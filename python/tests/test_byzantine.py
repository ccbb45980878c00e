"""The client's preferred node lies, and signs its lies with a real validator's key."""

import itertools
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from http.server import BaseHTTPRequestHandler

import pytest

from dalton_ledger import (
    Account,
    Bid,
    Client,
    Committed,
    Endpoint,
    PrivateKey,
    Roles,
    Transaction,
    UnavailableError,
    Undetermined,
    _native,
    load_key,
)
from dalton_ledger.codec import encode, format_json
from dalton_ledger.crypto import REPLY_DOMAIN
from dalton_ledger.events import LedgerEvent
from dalton_ledger.operations import RegisterAccount, SubmitBid, Transfer

from .chain import AUDIT_VECTORS, hash_value
from .cluster import DAY_MS, Cluster, fetch_json, wait_until
from .proxy import (
    ACCEPTED_TAG,
    ACCOUNT_PAGE,
    EQUAL_ROUND_TRIPS_S,
    EXPIRED,
    HEADER_TAG,
    INCLUDED_TAG,
    INVALID_SIGNATURE,
    NOT_RETAINED,
    SIGNED,
    UNKNOWN_SENDER,
    Behaviour,
    Request,
    connect_through_proxies,
    encode_u64,
    relay_request,
    start_http_server,
    start_proxy,
)
from .readers import register_account

FOREIGN_SEALING_KEY = AUDIT_VECTORS["certificates"][2]["json"]["event_proof"]["event"]["auction"][
    "sealing_key"
]
HEDGE_LIMIT_BYTES = 32_000
LIST_MEMO = b"a transfer of the long list"


@contextmanager
def connect_to_byzantine_validator(
    cluster: Cluster, kind: str | None, behaviour: Behaviour, honest_count: int = 3
) -> Iterator[Client]:
    """With too few honest nodes the client is expected to time out, so its timeout is short."""
    is_asked = threading.Event()

    def answer_falsely(request: Request) -> Iterable[bytes]:
        is_asked.set()
        return behaviour(request)

    def answer_later(request: Request) -> Iterable[bytes]:
        is_asked.wait(5)
        return request.forward()

    def start_honest_proxy(upstream: Endpoint) -> Endpoint:
        def filter_request(request: Request) -> Iterable[bytes]:
            return answer_later(request) if kind in (None, request.kind) else request.forward()

        server = start_http_server(lambda handler: relay_request(handler, upstream, filter_request))
        return Endpoint(upstream.validator, stack.enter_context(server))

    with ExitStack() as stack:
        endpoints = [stack.enter_context(start_proxy(cluster.endpoints[0], kind, answer_falsely))]
        endpoints += map(start_honest_proxy, cluster.endpoints[1 : 1 + honest_count])
        with Client(
            cluster.genesis,
            endpoints,
            key=cluster.reader,
            timeout_s=60 if honest_count == 3 else 3,
            round_trips_s=EQUAL_ROUND_TRIPS_S,
        ) as client:
            yield client


def sign_lie(cluster: Cluster, statement: bytes, validator: int = 0) -> bytes:
    key = load_key(cluster.get_key_file(validator))
    signature = key.sign_data(REPLY_DOMAIN, hash_value(cluster.genesis) + statement)
    return SIGNED + statement + signature + encode_u64(0)


def sign_transfer(cluster: Cluster, client: Client) -> Transaction:
    return client.sign_transactions(cluster.bob, [Transfer(cluster.bob.public_key, 1)])[0]


def flip_bit(data: bytes, offset: int) -> bytes:
    return data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :]


def corrupt_frames(tag: bytes, offset: int) -> Behaviour:
    return lambda request: [
        flip_bit(frame, offset) if frame.startswith(tag) else frame for frame in request.forward()
    ]


def edit_status(request: Request, field: str, edit_value: Callable[[int], int]) -> list[bytes]:
    reply = request.fetch_reply()
    leader_bytes = 2 * reply[29]
    offset = {
        "configuration_number": 11,
        "committed_height": 30 + leader_bytes,
        "cluster_time_ms": 46 + leader_bytes,
    }[field]
    value = edit_value(int.from_bytes(reply[offset : offset + 8], "little"))
    return request.create_reply(reply[:offset] + encode_u64(value) + reply[offset + 8 :])


def repeat_chunk_slowly(chunk: bytes) -> Iterator[bytes]:
    while True:
        time.sleep(0.05)
        yield chunk


# In the encoding of a `BlockHeader`.
HEIGHT_OFFSET, TIME_OFFSET = 9, 49
SUBMISSION_LIES: dict[str, Behaviour] = {
    "forged result": corrupt_frames(INCLUDED_TAG, 45),
    "forged time": corrupt_frames(HEADER_TAG, 1 + TIME_OFFSET),
    "false refusal": lambda request: request.create_refusal(UNKNOWN_SENDER),
    "false signature refusal": lambda request: request.create_refusal(INVALID_SIGNATURE),
    "false expiry": lambda request: request.create_refusal(EXPIRED),
    "dropped": lambda request: [ACCEPTED_TAG + request.request_id],
    "no outcome": lambda _: [],
    "no header": lambda request: list(request.forward())[-1:],
    "wrong type": lambda _: [b"\xff"],
}
# Each follows a valid `Hello`.
BODY_LIES: dict[str, Callable[[], Iterator[bytes]]] = {
    "endless body": lambda: itertools.repeat(b" " * 1_000_000),
    "slow body": lambda: repeat_chunk_slowly(b"\1"),
    "truncated frame": lambda: iter([b"\x09\0\0\0\5"]),
}


@pytest.mark.parametrize("name", BODY_LIES)
def test_submission_commits_despite_a_malformed_body(cluster: Cluster, name: str) -> None:
    bodies = []

    def answer_request(handler: BaseHTTPRequestHandler) -> None:
        if handler.command == "GET":
            relay_request(handler, cluster.endpoints[0], Request.forward)
            return
        bodies.append(handler.rfile.read(int(handler.headers["Content-Length"])))
        handler.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + bodies[-1][:48])
        handler.wfile.writelines(BODY_LIES[name]())

    with start_http_server(answer_request) as url:
        endpoints = [Endpoint(0, url), *cluster.endpoints[1:]]
        with Client(
            cluster.genesis, endpoints, round_trips_s=EQUAL_ROUND_TRIPS_S, key=cluster.reader
        ) as client:
            client.execute_transaction(sign_transfer(cluster, client))
    assert bodies


@pytest.mark.parametrize("name", SUBMISSION_LIES)
def test_submission_commits_despite_a_byzantine_validator(cluster: Cluster, name: str) -> None:
    with connect_to_byzantine_validator(cluster, "submit", SUBMISSION_LIES[name]) as client:
        transaction = sign_transfer(cluster, client)
        certificate = client.execute_transaction(transaction).certificate
        assert client.verifier.verify_transaction(certificate, transaction.id).result == "applied"


def test_validator_that_discards_a_transaction_is_asked_last(cluster: Cluster) -> None:
    requests = []

    def discard_submission(request: Request) -> Iterable[bytes]:
        requests.append(request)
        return [ACCEPTED_TAG + request.request_id]

    with connect_to_byzantine_validator(cluster, "submit", discard_submission) as client:
        for _ in range(2):
            client.execute_transaction(sign_transfer(cluster, client))
    assert len(requests) == 1


def assert_list_commits_once(cluster: Cluster, sender: Client, transfer_count: int) -> None:
    recipient = register_account(cluster, sender).account
    transfers = [Transfer(recipient, 1, LIST_MEMO)] * transfer_count
    transactions = sender.sign_transactions(cluster.bob, transfers, lifetime_ms=110_000)
    outcomes = sender.submit_transactions(transactions)
    assert all(isinstance(it, Committed) and it.result == "applied" for it in outcomes)
    account = sender.get_account(recipient)
    assert account is not None
    assert account.balance_cents == transfer_count


def test_long_list_commits_once_although_its_validator_proves_only_a_few(cluster: Cluster) -> None:
    """Each such proof pauses the queued hedges."""
    request_sizes: list[int] = []

    def discard_most_transfers(request: Request) -> Iterable[bytes]:
        if LIST_MEMO in request.content:
            request_sizes.append(len(request.content))
            if len(request_sizes) % 50:
                return [ACCEPTED_TAG + request.request_id]
        return request.forward()

    with (
        start_proxy(cluster.endpoints[0], "submit", discard_most_transfers) as byzantine,
        Client(
            cluster.genesis,
            [byzantine, *cluster.endpoints[1:]],
            key=cluster.reader,
            timeout_s=180,
            round_trips_s=EQUAL_ROUND_TRIPS_S,
        ) as sender,
    ):
        assert_list_commits_once(cluster, sender, 3_000)
    assert sum(request_sizes) > 2 * HEDGE_LIMIT_BYTES


def test_queued_hedges_leave_although_the_earlier_ones_get_no_proof(cluster: Cluster) -> None:
    """Nothing commits until the hedges exceed their limit, which only the queue's timer raises."""
    transfer_ids: set[bytes] = set()
    hedge_sizes: list[int] = []

    def discard_early_copies(request: Request) -> Iterable[bytes]:
        if LIST_MEMO not in request.content or sum(hedge_sizes) > 1.5 * HEDGE_LIMIT_BYTES:
            return request.forward()
        if request.request_id in transfer_ids:
            hedge_sizes.append(len(request.content))
        transfer_ids.add(request.request_id)
        return [ACCEPTED_TAG + request.request_id]

    with connect_through_proxies(cluster, discard_early_copies, timeout_s=180) as sender:
        assert_list_commits_once(cluster, sender, 300)


def test_certificate_of_another_transaction_is_refused(cluster: Cluster, client: Client) -> None:
    other, transaction = sign_transfer(cluster, client), sign_transfer(cluster, client)

    def substitute(request: Request) -> Iterable[bytes]:
        request.content = request.content.replace(transaction.encoding, other.encoding)
        return request.forward()

    with connect_to_byzantine_validator(cluster, "submit", substitute) as misled_client:
        assert misled_client.execute_transaction(transaction).id == transaction.id


def test_redirect_is_not_followed(cluster: Cluster, client: Client) -> None:
    transaction = sign_transfer(cluster, client)

    def redirect_request(handler: BaseHTTPRequestHandler) -> None:
        handler.rfile.read(int(handler.headers.get("Content-Length", 0)))
        handler.send_response(307)
        handler.send_header("Location", cluster.endpoints[0].address + handler.path)
        handler.end_headers()

    with (
        start_http_server(redirect_request) as url,
        Client(cluster.genesis, [Endpoint(0, url)], timeout_s=3) as misled_client,
    ):
        assert isinstance(misled_client.submit_transactions([transaction])[0], Undetermined)


def test_one_signed_expiry_decides_nothing(cluster: Cluster, client: Client) -> None:
    transaction = sign_transfer(cluster, client)
    client.execute_transaction(transaction)

    def claim_expiry(request: Request) -> Iterable[bytes]:
        if request.kind == "submit":
            return request.create_refusal(EXPIRED)
        if request.kind == "transaction":
            return request.create_reply(sign_lie(cluster, b"\0" + transaction.id))
        return request.forward()

    with connect_to_byzantine_validator(cluster, None, claim_expiry, 0) as misled_client:
        assert isinstance(misled_client.submit_transactions([transaction])[0], Undetermined)
    with connect_to_byzantine_validator(cluster, None, claim_expiry) as misled_client:
        assert isinstance(misled_client.get_transaction(transaction.id), Committed)


def test_forged_certificate_does_not_answer_a_lookup(cluster: Cluster, client: Client) -> None:
    unsent, sent = sign_transfer(cluster, client), sign_transfer(cluster, client)
    certificate = encode(client.execute_transaction(sent).certificate)
    reply = b"\1" + certificate.replace(sent.id, unsent.id) + unsent.encoding
    with connect_to_byzantine_validator(
        cluster, "transaction", lambda request: request.create_reply(reply)
    ) as misled_client:
        assert not isinstance(misled_client.get_transaction(unsent.id), Committed)


@contextmanager
def connect_to_proxies(
    cluster: Cluster, kind: str | None, *behaviours: Behaviour
) -> Iterator[Client]:
    """Gives the first validators one behaviour each. The others are reached directly."""
    with ExitStack() as stack:
        pairs = zip(cluster.endpoints, behaviours, strict=False)
        proxies = [stack.enter_context(start_proxy(e, kind, behaviour)) for e, behaviour in pairs]
        endpoints = [*proxies, *cluster.endpoints[len(proxies) :]]
        yield stack.enter_context(
            Client(
                cluster.genesis, endpoints, round_trips_s=EQUAL_ROUND_TRIPS_S, key=cluster.reader
            )
        )


def test_unsigned_expiry_from_the_network_decides_nothing(cluster: Cluster, client: Client) -> None:
    transaction_id = client.execute_transaction(sign_transfer(cluster, client)).id

    forgers, lock = set[Endpoint](), threading.Lock()

    def forge_expiry(request: Request) -> Iterable[bytes]:
        """The first two validators that the client asks lie, and the others answer later."""
        if request.kind != "transaction":
            return request.forward()
        with lock:
            if len(forgers) < 2:
                forgers.add(request.upstream)
        if request.upstream not in forgers:
            time.sleep(0.3)
            return request.forward()
        return request.create_reply(sign_lie(cluster, b"\0" + transaction_id))

    with connect_through_proxies(cluster, forge_expiry) as misled:
        assert isinstance(misled.get_transaction(transaction_id), Committed)


def test_refusals_do_not_hide_an_accepted_copy(cluster: Cluster) -> None:
    refusers: set[Endpoint] = set()

    def accept(request: Request) -> Iterable[bytes]:
        request.forward()
        return [ACCEPTED_TAG + request.request_id]

    def refuse(request: Request) -> Iterable[bytes]:
        """The client chooses at random, so the first two validators that it asks refuse."""
        if len(refusers) < 2:
            refusers.add(request.upstream)
        if request.upstream in refusers:
            return request.create_refusal(UNKNOWN_SENDER)
        return request.forward()

    with connect_to_proxies(cluster, "submit", accept, refuse, refuse, refuse) as client:
        assert client.execute_transaction(sign_transfer(cluster, client)).is_success


def test_state_of_lagging_validators_includes_own_transfer(cluster: Cluster) -> None:
    public_key = cluster.alice.public_key
    old_height = int(fetch_json(cluster.endpoints[0], "/v1/status")["committed_height"])

    def report_old_height(request: Request) -> Iterable[bytes]:
        if request.kind != "status":
            return request.forward()
        return edit_status(request, "committed_height", lambda _: old_height)

    with connect_through_proxies(cluster, report_old_height) as client:
        client.send_transfer(cluster.bob, public_key, amount_cents=1)
        before = client.get_account(public_key)
        client.send_transfer(cluster.bob, public_key, amount_cents=1)
        assert before
        assert client.get_account(public_key) == Account(before.balance_cents + 1, before.roles)


def test_past_balance_does_not_deny_a_registration_that_validators_have_yet_to_commit(
    cluster: Cluster, client: Client
) -> None:
    account, has_caught_up = PrivateKey.generate().account, threading.Event()
    registration = client.execute_operation(cluster.operator, RegisterAccount(account, Roles()))

    def lag_until_account_query(request: Request) -> Iterable[bytes]:
        """Answers as a validator whose last block precedes the registration."""
        if request.kind == "account":
            has_caught_up.set()
        match None if has_caught_up.is_set() else request.kind:
            case "status":
                return edit_status(request, "committed_height", lambda _: registration.height - 1)
            case "block":
                content = b"\2\1" + encode_u64(registration.height - 1) + b"\0"
                return replace(request, content=content).forward()
            case "account_stream":
                cursor = encode_u64(registration.time_ms) + bytes(4)
                return request.create_reply(ACCOUNT_PAGE + bytes(4) + cursor + b"\1")
            case "state":
                reply = request.fetch_reply()
                # The height is no longer retained.
                if reply == NOT_RETAINED:
                    has_caught_up.set()
                return request.create_reply(reply)
        return request.forward()

    with ExitStack() as stack:
        options = ["--key", str(cluster.get_key_file(0)), "--timeout=120s"]
        for upstream in cluster.endpoints:
            proxy = stack.enter_context(start_proxy(upstream, None, lag_until_account_query))
            options.append(f"--endpoint={proxy.validator}={proxy.address}")
        arguments = "account", "get", account.hex(), "--at=2001-01-01T00:00Z", *options
        assert cluster.run_command(*arguments)["balance_cents"] == 0


def test_bid_is_not_sealed_to_one_validators_key(cluster: Cluster, client: Client) -> None:
    auction_id = cluster.create_auction(client, DAY_MS // 2)
    bids = [Bid(amount_cents=10_000, rate_ppm=0)]
    auction = client.get_auction(auction_id)
    assert auction

    def replace_key(request: Request) -> Iterable[bytes]:
        if (reply := request.fetch_reply()).startswith(SIGNED):
            statement = reply[1:-72].replace(
                auction.sealing_key, bytes.fromhex(FOREIGN_SEALING_KEY)
            )
            reply = sign_lie(cluster, statement)
        return request.create_reply(reply)

    def get_timelocked_key(sealing_client: Client) -> bytes:
        operation = sealing_client.seal_bids(cluster.bob, auction_id, bids)[0].body.operation
        assert isinstance(operation, SubmitBid)
        return operation.payload[:112]

    with connect_to_byzantine_validator(cluster, "state", replace_key) as misled_client:
        assert get_timelocked_key(misled_client) == get_timelocked_key(client)
    # The lie is validly signed, and lacks only a second validator.
    with (
        connect_to_byzantine_validator(cluster, "state", replace_key, 1) as misled_client,
        pytest.raises(UnavailableError, match="no conclusive"),
    ):
        get_timelocked_key(misled_client)


@pytest.mark.parametrize("height", [1, 2**60])
def test_false_height_does_not_change_state(cluster: Cluster, client: Client, height: int) -> None:
    public_key = PrivateKey.generate().public_key
    registration = client.execute_operation(cluster.operator, RegisterAccount(public_key, Roles()))
    path = f"/v1/blocks/{registration.height}"
    wait_until(lambda: all(fetch_json(endpoint, path) for endpoint in cluster.endpoints))

    def deny_account(request: Request) -> Iterable[bytes]:
        if request.kind == "status":
            return edit_status(request, "committed_height", lambda _: height)
        return request.create_reply(sign_lie(cluster, b"\1" + request.content[1:] + b"\0"))

    with connect_to_byzantine_validator(cluster, None, deny_account) as misled_client:
        assert misled_client.get_account(public_key)


def test_statement_of_another_validator_is_refused(cluster: Cluster) -> None:
    def relay(request: Request) -> Iterable[bytes]:
        return replace(request, upstream=cluster.endpoints[1]).forward()

    with (
        connect_to_byzantine_validator(cluster, "auction", relay, 1) as client,
        pytest.raises(UnavailableError, match="statement's signature is invalid"),
    ):
        client.get_height()


@pytest.mark.parametrize("field", ["cluster_time_ms", "configuration_number"])
def test_false_status_does_not_move_the_clock(cluster: Cluster, field: str) -> None:
    def inflate(request: Request) -> Iterable[bytes]:
        return edit_status(request, field, lambda value: value + DAY_MS)

    with connect_to_byzantine_validator(cluster, "status", inflate) as client:
        assert abs(client.get_time_ms() - time.time() * 1000) < DAY_MS / 10
    with (
        connect_to_byzantine_validator(cluster, "status", inflate, 1) as client,
        pytest.raises(UnavailableError),
    ):
        client.get_time_ms()


@pytest.fixture(scope="module")
def settled_auction(cluster: Cluster) -> tuple[bytes, int]:
    """Returns the id and the last height of an auction in which Alice and Bob bid."""
    with Client.from_files(cluster.genesis_file) as client:
        auction_id, bids = (
            cluster.create_auction(client, 6_000),
            [Bid(amount_cents=10_000, rate_ppm=0)],
        )
        keys = (cluster.alice, cluster.bob)
        client.submit_transactions(client.seal_bids(key, auction_id, bids)[0] for key in keys)
        return auction_id, client.wait_for_result(auction_id).certificate.block.header.height


@pytest.mark.parametrize("lie", ["denied", "inflated", "another bidder"])
def test_settlement_survives_a_byzantine_validator(
    cluster: Cluster, settled_auction: tuple[bytes, int], lie: str
) -> None:
    bidder = cluster.bob.public_key

    def misreport(request: Request) -> Iterable[bytes]:
        replacements = {
            "inflated": (encode_u64(10_000), encode_u64(20_000)),
            "another bidder": (bidder, cluster.alice.public_key),
        }
        if lie == "denied":
            return request.create_reply(NOT_RETAINED)
        return request.create_reply(request.fetch_reply().replace(*replacements[lie]))

    with connect_to_byzantine_validator(cluster, "history", misreport) as client:
        settlement = client.get_settlement(settled_auction[0], bidder)
    assert settlement
    assert settlement.value.bidder == bidder
    assert settlement.value.list_awards()[0][1].amount_cents == 10_000


def read_blocks(client: Client, middle_height: int) -> list[tuple[object, list[LedgerEvent]]]:
    blocks = itertools.islice(client.stream_blocks(middle_height - 1), 3)
    return [(block.header, [event.value for event in block.events]) for block in blocks]


# Each maps the frame of a block to the frames that are sent instead, or to None to stall.
STREAM_LIES: dict[str, Callable[[bytes], list[bytes] | None]] = {
    "skipped block": lambda _: [],
    "repeated block": lambda frame: [frame, frame],
    "forged header": lambda frame: [flip_bit(frame, 10 + TIME_OFFSET)],
    "stall": lambda _: None,
}


@pytest.mark.parametrize("name", STREAM_LIES)
def test_stream_resumes_at_another_node(
    cluster: Cluster, client: Client, settled_auction: tuple[bytes, int], name: str
) -> None:
    height, is_finished = settled_auction[1], threading.Event()

    def rewrite_stream(request: Request) -> Iterator[bytes]:
        for frame in request.forward():
            is_target = frame.startswith(encode_u64(height), 10 + HEIGHT_OFFSET)
            if (frames := STREAM_LIES[name](frame) if is_target else [frame]) is None:
                is_finished.wait()
            yield from frames or []

    with ExitStack() as stack:
        connection = connect_to_byzantine_validator(cluster, "stream", rewrite_stream)
        misled_client = stack.enter_context(connection)
        stack.callback(is_finished.set)
        assert read_blocks(misled_client, height) == read_blocks(client, height)


# Each maps the encodings of a block's events to those that are sent instead.
EVENT_LIES: dict[str, Callable[[list[bytes]], list[bytes]]] = {
    "no events": lambda _: [],
    "missing event": lambda events: events[:-1],
    "repeated event": lambda events: events[:1] * len(events),
    "forged event": lambda events: [flip_bit(event, 1) for event in events],
}


@pytest.mark.parametrize("name", EVENT_LIES)
def test_events_come_from_another_node(
    cluster: Cluster, client: Client, settled_auction: tuple[bytes, int], name: str
) -> None:
    expected = read_blocks(client, settled_auction[1])
    events = [
        _native.encode_value("LedgerEvent", format_json(e, LedgerEvent)) for e in expected[1][1]
    ]
    original, forged = (
        len(items).to_bytes(4, "little") + b"".join(items)
        for items in (events, EVENT_LIES[name](events))
    )
    replies = []

    def rewrite_events(request: Request) -> Iterable[bytes]:
        replies.append(reply := request.fetch_reply())
        return request.create_reply(reply.replace(original, forged))

    with connect_to_byzantine_validator(cluster, "content", rewrite_events) as misled_client:
        assert read_blocks(misled_client, settled_auction[1]) == expected
    assert any(original in reply for reply in replies)
