"""The client's preferred node lies, and signs its lies with a real validator's key."""

import itertools
import json
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from typing import Any
from urllib.request import ProxyHandler, build_opener

import pytest

from dalton_ledger import (
    Account,
    Bid,
    Client,
    Committed,
    Endpoint,
    PrivateKey,
    Roles,
    SealedAuction,
    Transaction,
    UnavailableError,
    Undetermined,
    load_key,
)
from dalton_ledger.codec import UINT64, encode, from_json, to_json
from dalton_ledger.crypto import REPLY_DOMAIN
from dalton_ledger.operations import RegisterAccount, SubmitBid, Transfer
from dalton_ledger.verifier import hash_value

from .chain import AUDIT_VECTORS
from .cluster import DAY_MS, Cluster
from .proxy import EQUAL_ROUND_TRIPS_S, Behaviour, Reply, Request, start_proxy

FOREIGN_SEALING_KEY = AUDIT_VECTORS["certificates"][2]["json"]["event_proof"]["event"]["auction"][
    "sealing_key"
]


@contextmanager
def connect_to_byzantine_validator(
    cluster: Cluster, prefix: str, behaviour: Behaviour, honest_count: int = 3
) -> Iterator[Client]:
    """With too few honest nodes the client is expected to time out, so its timeout is short."""
    with start_proxy(cluster.endpoints[0], prefix, behaviour) as byzantine_validator:
        endpoints = [byzantine_validator, *cluster.endpoints[1 : 1 + honest_count]]
        with Client(
            cluster.genesis,
            endpoints,
            timeout_s=60 if honest_count == 3 else 3,
            round_trips_s=EQUAL_ROUND_TRIPS_S,
        ) as client:
            yield client


def sign_lie(cluster: Cluster, statement: bytes) -> dict[str, object]:
    key = load_key(cluster.get_key_file(0))
    signature = key.sign_data(REPLY_DOMAIN, hash_value(cluster.genesis) + statement)
    return {"validator": 0, "signature": signature.hex(), "configuration_number": "0"}


def sign_transfer(cluster: Cluster, client: Client) -> Transaction:
    return client.sign_transactions(cluster.bob, [Transfer(cluster.bob.public_key, 1)])[0]


def wait_for_reply(request: Request) -> Reply:
    """Waits until the validator has reached the height in the request."""
    deadline = time.monotonic() + 60
    while (reply := request.forward()).status != 200:
        assert time.monotonic() < deadline, reply
        time.sleep(0.05)
    return reply


def answer_submission(outcome: object) -> Reply:
    return Reply({"configurations": [], "blocks": [], "outcomes": [outcome]})


def refuse_submission(code: str) -> Reply:
    return answer_submission({"status": "failed", "error": {"code": code, "message": ""}})


def forge_result(request: Request) -> Reply:
    reply = request.forward()
    reply.body["outcomes"][0]["inclusion"]["entry"]["result"] = "insufficient_funds"
    return reply


def forge_time(request: Request) -> Reply:
    reply = request.forward()
    header = reply.body["blocks"][0]["header"]
    header["time_ms"] = str(int(header["time_ms"]) + 1)
    return reply


def repeat_chunk_slowly(chunk: bytes) -> Iterator[bytes]:
    while True:
        time.sleep(0.05)
        yield chunk


SUBMISSION_LIES: dict[str, Behaviour] = {
    "forged result": forge_result,
    "forged time": forge_time,
    "false refusal": lambda _: refuse_submission("unknown_sender"),
    "false signature refusal": lambda _: refuse_submission("invalid_signature"),
    "false expiry": lambda _: refuse_submission("expired"),
    "dropped": lambda _: answer_submission({"status": "pending"}),
    "no outcome": lambda _: Reply({"configurations": [], "blocks": [], "outcomes": []}),
    "wrong type": lambda _: Reply([1.5]),
    "deep nesting": lambda _: Reply(iter([b"[" * 100_000])),
    "endless body": lambda _: Reply(itertools.repeat(b" " * 1_000_000)),
    "slow body": lambda _: Reply(repeat_chunk_slowly(b" ")),
}


@pytest.mark.parametrize("name", SUBMISSION_LIES)
def test_submission_commits_despite_a_byzantine_validator(cluster: Cluster, name: str) -> None:
    with connect_to_byzantine_validator(
        cluster, "/v1/submissions", SUBMISSION_LIES[name]
    ) as client:
        transaction = sign_transfer(cluster, client)
        certificate = client.execute_transaction(transaction).certificate
        assert client.verifier.verify_transaction(certificate, transaction.id).result == "applied"


def test_validator_that_discards_a_transaction_is_asked_last(cluster: Cluster) -> None:
    requests = []

    def discard_submission(request: Request) -> Reply:
        requests.append(request)
        return answer_submission({"status": "pending"})

    with connect_to_byzantine_validator(cluster, "/v1/submissions", discard_submission) as client:
        for _ in range(2):
            client.execute_transaction(sign_transfer(cluster, client))
    assert len(requests) == 1


def test_certificate_of_another_transaction_is_refused(cluster: Cluster, client: Client) -> None:
    other, transaction = sign_transfer(cluster, client), sign_transfer(cluster, client)

    def substitute(request: Request) -> Reply:
        request.body = json.dumps({"transactions": [other.encoding.hex()]}).encode()
        return request.forward()

    with connect_to_byzantine_validator(cluster, "/v1/submissions", substitute) as misled_client:
        assert misled_client.execute_transaction(transaction).id == transaction.id


def test_redirect_is_not_followed(cluster: Cluster, client: Client) -> None:
    transaction = sign_transfer(cluster, client)

    def redirect(request: Request) -> Reply:
        return Reply({}, 307, request.upstream.address + request.path)

    with connect_to_byzantine_validator(cluster, "/v1/submissions", redirect, 0) as misled_client:
        assert isinstance(misled_client.submit_transactions([transaction])[0], Undetermined)


def test_one_signed_expiry_decides_nothing(cluster: Cluster, client: Client) -> None:
    transaction = sign_transfer(cluster, client)
    client.execute_transaction(transaction)

    def claim_expiry(request: Request) -> Reply:
        if request.body:
            return refuse_submission("expired")
        return Reply({"status": "expired"} | sign_lie(cluster, b"\0" + transaction.id))

    with connect_to_byzantine_validator(cluster, "/v1/", claim_expiry, 0) as misled_client:
        assert isinstance(misled_client.submit_transactions([transaction])[0], Undetermined)
    with connect_to_byzantine_validator(cluster, "/v1/", claim_expiry) as misled_client:
        assert isinstance(misled_client.get_transaction(transaction.id), Committed)


def test_forged_certificate_does_not_answer_a_lookup(cluster: Cluster, client: Client) -> None:
    unsent_id = sign_transfer(cluster, client).id
    certificate = to_json(client.execute_transaction(sign_transfer(cluster, client)).certificate)
    certificate["inclusion"]["entry"]["id"] = unsent_id.hex()
    reply = Reply({"status": "committed", "certificate": certificate})
    with connect_to_byzantine_validator(
        cluster, "/v1/transactions", lambda _: reply
    ) as misled_client:
        assert not isinstance(misled_client.get_transaction(unsent_id), Committed)


@contextmanager
def connect_to_proxies(cluster: Cluster, prefix: str, *behaviours: Behaviour) -> Iterator[Client]:
    """Gives the first validators one behaviour each. The others are reached directly."""
    with ExitStack() as stack:
        pairs = zip(cluster.endpoints, behaviours, strict=False)
        proxies = [stack.enter_context(start_proxy(e, prefix, behaviour)) for e, behaviour in pairs]
        endpoints = [*proxies, *cluster.endpoints[len(proxies) :]]
        yield stack.enter_context(
            Client(cluster.genesis, endpoints, round_trips_s=EQUAL_ROUND_TRIPS_S)
        )


def test_unsigned_expiry_from_the_network_decides_nothing(cluster: Cluster, client: Client) -> None:
    transaction_id = client.execute_transaction(sign_transfer(cluster, client)).id

    def forge_expiry(request: Request) -> Reply:
        fields = sign_lie(cluster, b"\0" + transaction_id)
        return Reply(fields | {"status": "expired", "validator": request.upstream.validator})

    with connect_to_proxies(cluster, "/v1/transactions", forge_expiry, forge_expiry) as misled:
        assert isinstance(misled.get_transaction(transaction_id), Committed)


def test_refusals_do_not_hide_an_accepted_copy(cluster: Cluster) -> None:
    refusers: set[Endpoint] = set()

    def accept(request: Request) -> Reply:
        request.forward()
        return answer_submission({"status": "pending"})

    def refuse(request: Request) -> Reply:
        """The client chooses at random, so the first two validators that it asks refuse."""
        if len(refusers) < 2:
            refusers.add(request.upstream)
        if request.upstream in refusers:
            return refuse_submission("unknown_sender")
        return request.forward()

    with connect_to_proxies(cluster, "/v1/submissions", accept, refuse, refuse, refuse) as client:
        assert client.execute_transaction(sign_transfer(cluster, client)).is_success


def test_state_of_lagging_validators_includes_own_transfer(cluster: Cluster) -> None:
    public_key = cluster.alice.public_key
    old_replies: dict[Endpoint, Reply] = {}

    def lag(request: Request) -> Reply:
        if "height=" in request.path:
            return request.forward()
        return old_replies[request.upstream]

    with connect_to_proxies(cluster, "/v1/accounts", lag, lag) as client:
        first = client.send_transfer(cluster.bob, public_key, amount_cents=1)
        path = f"/v1/accounts/{public_key.hex()}?height={first.height}"
        for endpoint in cluster.endpoints[:2]:
            old_replies[endpoint] = wait_for_reply(Request(endpoint, path, None))
        before = client.get_account(public_key)
        client.send_transfer(cluster.bob, public_key, amount_cents=1)
        assert before
        assert client.get_account(public_key) == Account(before.balance_cents + 1, before.roles)


def test_bid_is_not_sealed_to_one_validators_key(cluster: Cluster, client: Client) -> None:
    auction_id = cluster.create_auction(client, DAY_MS // 2)
    bids = [Bid(amount_cents=10_000, rate_ppm=0)]

    def replace_key(request: Request) -> Reply:
        reply = request.forward()
        if reply.status == 200:
            state = reply.body["statement"]["state"]
            (fields,) = state["answer"]["sealed_auctions"]
            fields["sealing_key"] = FOREIGN_SEALING_KEY
            answer = b"\0\1\0\0\0" + encode(from_json(SealedAuction, fields))
            height = UINT64.encode(int(state["height"]))
            reply.body |= sign_lie(cluster, b"\3\0" + auction_id + height + answer)
        return reply

    def get_timelocked_key(sealing_client: Client) -> bytes:
        operation = sealing_client.seal_bids(cluster.bob, auction_id, bids)[0].body.operation
        assert isinstance(operation, SubmitBid)
        return operation.payload[:112]

    with connect_to_byzantine_validator(cluster, "/v1/auctions", replace_key) as misled_client:
        assert get_timelocked_key(misled_client) == get_timelocked_key(client)
    # The lie is validly signed, and lacks only a second validator.
    with (
        connect_to_byzantine_validator(cluster, "/v1/auctions", replace_key, 0) as misled_client,
        pytest.raises(UnavailableError, match="not conclusive"),
    ):
        get_timelocked_key(misled_client)


@pytest.mark.parametrize("height", [1, 2**60])
def test_false_height_does_not_change_state(cluster: Cluster, client: Client, height: int) -> None:
    public_key = PrivateKey.generate().public_key
    registration = client.execute_operation(cluster.operator, RegisterAccount(public_key, Roles()))
    for endpoint in cluster.endpoints:
        wait_for_reply(Request(endpoint, f"/v1/blocks/{registration.height}", None))

    def deny_account(_: Request) -> Reply:
        signature = sign_lie(cluster, b"\1" + public_key + UINT64.encode(height) + b"\0")
        return Reply({"statement": {"account": {"height": height, "account": None}}} | signature)

    with connect_to_byzantine_validator(cluster, "/v1/accounts", deny_account) as misled_client:
        assert misled_client.get_account(public_key)


def test_statement_of_another_validator_is_refused(cluster: Cluster) -> None:
    def relay(request: Request) -> Reply:
        return replace(request, upstream=cluster.endpoints[1]).forward()

    with (
        connect_to_byzantine_validator(cluster, "/v1/accounts", relay, 1) as client,
        pytest.raises(UnavailableError, match="validator 1 answered"),
    ):
        client.get_height()


@pytest.mark.parametrize("field", ["cluster_time_ms", "configuration_number"])
def test_false_status_does_not_move_the_clock(cluster: Cluster, field: str) -> None:
    def inflate(request: Request) -> Reply:
        reply = request.forward()
        reply.body[field] = str(int(reply.body[field]) + DAY_MS)
        return reply

    with connect_to_byzantine_validator(cluster, "/v1/status", inflate) as client:
        assert abs(client.get_time_ms() - time.time() * 1000) < DAY_MS / 10
    with (
        connect_to_byzantine_validator(cluster, "/v1/status", inflate, 1) as client,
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

    def misreport(request: Request) -> Reply:
        if lie == "another bidder":
            request.path = request.path.replace(bidder.hex(), cluster.alice.public_key.hex())
        reply = request.forward()
        if lie == "inflated" and reply.status == 200:
            event = reply.body["certificate"]["event_proof"]["event"]
            event["settlement"]["bids"][0]["award"]["amount_cents"] = "20000"
        return Reply({"certificate": None}) if lie == "denied" else reply

    with connect_to_byzantine_validator(cluster, "/v1/auctions", misreport) as client:
        settlement = client.get_settlement(settled_auction[0], bidder)
    assert settlement
    assert settlement.value.bidder == bidder
    assert settlement.value.list_awards()[0][1].amount_cents == 10_000


# Each maps a block with events to the blocks that are sent instead, or to None to stall.
STREAM_LIES: dict[str, Callable[[Any], list[Any] | None]] = {
    "skipped block": lambda _: [],
    "repeated block": lambda block: [block, block],
    "no events": lambda block: [block | {"events": []}],
    "missing event": lambda block: [block | {"events": block["events"][:-1]}],
    "repeated event": lambda block: [
        block | {"events": block["events"][:1] * len(block["events"])}
    ],
    "forged event": lambda block: [
        block | {"events": [e | {"event": block["events"][0]["event"]} for e in block["events"]]}
    ],
    "forged header": lambda block: [
        block | {"block": block["block"] | {"header": block["block"]["header"] | {"time_ms": "1"}}}
    ],
    "stall": lambda _: None,
}


@pytest.mark.parametrize("name", STREAM_LIES)
def test_stream_resumes_at_another_node(
    cluster: Cluster, client: Client, settled_auction: tuple[bytes, int], name: str
) -> None:
    height = settled_auction[1]

    def rewrite_stream(request: Request) -> Iterator[bytes]:
        with build_opener(ProxyHandler({})).open(request.upstream.address + request.path) as lines:
            for block in (json.loads(line[5:]) for line in lines if line.startswith(b"data:")):
                is_target = int(block["block"]["header"]["height"]) == height
                blocks = STREAM_LIES[name](block) if is_target else [block]
                if blocks is None:
                    yield from repeat_chunk_slowly(b":\n")
                for value in blocks or []:
                    yield f"event: block\ndata: {json.dumps(value)}\n\n".encode()

    def read_blocks(reader: Client) -> list[object]:
        blocks = itertools.islice(reader.stream_blocks(height - 1), 3)
        return [(block.header, [event.value for event in block.events]) for block in blocks]

    with connect_to_byzantine_validator(
        cluster, "/v1/stream", lambda r: Reply(rewrite_stream(r))
    ) as misled_client:
        assert read_blocks(misled_client) == read_blocks(client)
