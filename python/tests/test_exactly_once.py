"""A payment's outcome after an interruption, and after the validators have pruned its blocks."""

import re
import shutil
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from typing import Any

import pytest

from dalton_ledger import (
    Client,
    Committed,
    Endpoint,
    Expired,
    Pending,
    SubmissionInterrupt,
    Transaction,
    UnavailableError,
    Undetermined,
    Verifier,
)
from dalton_ledger.operations import Transfer

from .cluster import Cluster, fetch_json, run_dalton, start_cluster, wait_until
from .proxy import (
    EQUAL_ROUND_TRIPS_S,
    HISTORY_KINDS,
    NOT_RETAINED,
    UNAVAILABLE,
    Behaviour,
    Request,
    connect_through_proxies,
    create_frozen_node,
    encode_u64,
    start_proxy,
)


@contextmanager
def signal_after_commit(cluster: Cluster, handler: Callable[..., Any]) -> Iterator[Client]:
    """The client's caller runs the signal `handler` while it waits for a committed transaction."""

    def send_signal(request: Request) -> Iterable[bytes]:
        reply = request.forward()
        if first_copy.acquire(blocking=False):
            signal.pthread_kill(caller_id, signal.SIGUSR1)
        is_interrupted.wait(60)
        return reply

    caller_id, is_interrupted = threading.get_ident(), threading.Event()
    first_copy = threading.Lock()
    previous_handler = signal.signal(signal.SIGUSR1, handler)
    with ExitStack() as stack:
        stack.callback(signal.signal, signal.SIGUSR1, previous_handler)
        # The first validator fails, so that only the second can answer.
        behaviours: list[Behaviour] = [lambda it: it.create_refusal(UNAVAILABLE), send_signal]
        proxies = [
            stack.enter_context(start_proxy(endpoint, "submit", behaviour))
            for endpoint, behaviour in zip(cluster.endpoints, behaviours, strict=False)
        ]
        stack.callback(is_interrupted.set)
        yield stack.enter_context(
            Client(cluster.genesis, proxies, round_trips_s=EQUAL_ROUND_TRIPS_S)
        )


def test_interrupted_transfer_exposes_its_transaction(cluster: Cluster, client: Client) -> None:
    with (
        signal_after_commit(cluster, signal.default_int_handler) as interrupted_client,
        pytest.raises(KeyboardInterrupt) as interrupt,
    ):
        interrupted_client.send_transfer(cluster.alice, cluster.bob.public_key, amount_cents=1)
    assert isinstance(interrupt.value, SubmissionInterrupt)
    transaction = interrupt.value.transaction
    assert transaction.id.hex() in repr(interrupt.value)
    later = client.send_transfer(cluster.alice, cluster.bob.public_key, amount_cents=1)
    assert client.execute_transaction(transaction).height < later.height


def test_exit_from_a_signal_handler_names_the_transaction(cluster: Cluster) -> None:
    with signal_after_commit(cluster, lambda *_: sys.exit()) as client:
        (transaction,) = client.sign_transactions(
            cluster.bob, [Transfer(cluster.bob.public_key, 1)]
        )
        with pytest.raises(SystemExit, match=transaction.id.hex()):
            client.execute_transaction(transaction)


def test_interrupted_submission_is_not_resent(cluster: Cluster, client: Client) -> None:
    is_interrupted, first_copy = threading.Event(), threading.Lock()

    def refuse_until_interrupt(request: Request) -> Iterable[bytes]:
        if request.kind != "submit" or is_interrupted.is_set():
            return request.forward()
        if first_copy.acquire(blocking=False):
            signal.raise_signal(signal.SIGUSR1)
        return request.create_refusal(UNAVAILABLE)

    transfers = [Transfer(cluster.bob.public_key, 1)]
    (transaction,) = client.sign_transactions(cluster.bob, transfers, lifetime_ms=5_000)
    with ExitStack() as stack:
        previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
        stack.callback(signal.signal, signal.SIGUSR1, previous_handler)
        sender = stack.enter_context(connect_through_proxies(cluster, refuse_until_interrupt))
        with pytest.raises(SubmissionInterrupt):
            sender.execute_transaction(transaction)
        # The copies that were in flight are refused meanwhile.
        time.sleep(1)
        is_interrupted.set()
        wait_until(lambda: client.get_transaction(transaction.id) != Pending())
    assert client.get_transaction(transaction.id) == Expired()


def test_transactions_that_expire_in_the_queue_are_decided_without_being_sent(
    cluster: Cluster, client: Client
) -> None:
    transfers, sent = [Transfer(cluster.bob.public_key, 1, bytes(4096))] * 100, set[bytes]()
    *unsent, committed = client.sign_transactions(cluster.bob, transfers, lifetime_ms=5_000)
    expected = client.execute_transaction(committed).certificate.inclusion

    def hold_until_expiry(request: Request) -> Iterable[bytes]:
        if request.kind == "submit":
            sent.add(request.content)
            time.sleep(max(0, committed.body.expiry_ms / 1000 + 0.5 - time.time()))
        return request.forward()

    with connect_through_proxies(cluster, hold_until_expiry) as sender:
        *outcomes, last = sender.submit_transactions([*unsent, committed])
    assert outcomes == [Expired()] * len(unsent)
    assert isinstance(last, Committed) and last.certificate.inclusion == expected
    assert len(sent) < len(transfers) / 2


@dataclass
class History:
    """Expired transactions, whose whole lifetime the archive holds."""

    cluster: Cluster
    committed: Transaction
    certified: Committed
    unsent: Transaction


@pytest.fixture(scope="module")
def history(tmp_path_factory: pytest.TempPathFactory) -> Iterator[History]:
    options = "--validators", 1, "--archives", 1
    with start_cluster(tmp_path_factory.mktemp("pruned"), *options) as first_run:
        directory = first_run.directory
        run_dalton("testnet", "stop", "--directory", directory)
        # A short window is stored sooner. The setting applies only to a new store.
        shutil.rmtree(directory / "archive-0/store", ignore_errors=True)
        (directory / "archive-0/progress.toml").unlink(missing_ok=True)
        config_file = directory / "archive-0/config.toml"
        config_file.write_text(
            re.sub(r"(?m)^window_ms.*", "window_ms = 1000", config_file.read_text())
        )
        cluster = Cluster(directory, run_dalton("testnet", "start", "--directory", directory))
        with Client.from_files(cluster.genesis_file) as client:
            transfers = [Transfer(cluster.bob.public_key, 100)] * 6
            unsent, *sent = client.sign_transactions(cluster.alice, transfers, lifetime_ms=5000)
            certified = client.submit_transactions(sent)[0]
            assert isinstance(certified, Committed)
        path = f"/v1/blocks?time_ms={unsent.body.expiry_ms}"
        wait_until(lambda: fetch_json(cluster.endpoints[1], path))
        yield History(cluster, sent[0], certified, unsent)


def deny_history(request: Request) -> Iterable[bytes]:
    if request.kind == "submit":
        return request.create_refusal(UNAVAILABLE)
    is_history = request.kind in HISTORY_KINDS
    return request.create_reply(NOT_RETAINED) if is_history else request.forward()


@contextmanager
def connect_after_pruning(
    history: History, *archives: Endpoint, timeout_s: float = 60
) -> Iterator[Client]:
    with (
        start_proxy(history.cluster.endpoints[0], None, deny_history) as validator,
        Client(
            history.cluster.genesis,
            [validator, *archives],
            timeout_s=timeout_s,
            key=history.cluster.reader,
        ) as client,
    ):
        yield client


def test_resubmission_after_pruning_has_a_definite_outcome(history: History) -> None:
    with connect_after_pruning(history, history.cluster.endpoints[1]) as client:
        committed, unsent = client.submit_transactions([history.committed, history.unsent])
        assert isinstance(committed, Committed)
        assert committed.certificate.inclusion == history.certified.certificate.inclusion
        assert unsent == client.get_transaction(history.unsent.id) == Expired()


def create_lying_archive(
    edit_block: Callable[[bytes], bytes | None], late_start_ms: int | None = None
) -> Behaviour:
    """It denies every transaction, and omits each block for which `edit_block` returns `None`."""

    def answer_request(request: Request) -> Iterable[bytes]:
        if request.kind == "transaction":
            return request.create_reply(NOT_RETAINED)
        if request.kind == "stream":
            return filter(None, map(edit_block, request.forward()))
        if late_start_ms and request.kind == "block_at":
            request.content = request.content[:1] + encode_u64(late_start_ms)
        return request.forward()

    return answer_request


def test_scan_finds_a_transaction_that_the_archive_denies(history: History) -> None:
    behaviour = create_lying_archive(lambda block: block)
    with (
        start_proxy(history.cluster.endpoints[1], None, behaviour) as archive,
        connect_after_pruning(history, archive) as client,
    ):
        certificate = client.execute_transaction(history.committed).certificate
        assert client.get_transaction(history.committed.id) == Committed(certificate)
    Verifier(history.cluster.genesis).verify_transaction(certificate, history.committed.id)


@pytest.mark.parametrize("omitted", ["entry", "block", "start"])
def test_archive_cannot_make_a_payment_appear_expired(history: History, omitted: str) -> None:
    def edit_block(block: bytes) -> bytes | None:
        if omitted == "block" and history.committed.id in block:
            return None
        return block.replace(history.committed.id, history.unsent.id)

    late_start_ms = history.certified.time_ms + 1 if omitted == "start" else None
    upstream = history.cluster.endpoints[1]
    with (
        start_proxy(upstream, None, create_lying_archive(edit_block, late_start_ms)) as first,
        start_proxy(upstream, None, create_lying_archive(lambda block: block)) as second,
        connect_after_pruning(history, first, second) as client,
    ):
        assert isinstance(client.submit_transactions([history.committed])[0], Committed)


def test_missing_archive_is_named(history: History) -> None:
    with connect_after_pruning(history, timeout_s=2) as client:
        (outcome,) = client.submit_transactions([history.committed])
        assert isinstance(outcome, Undetermined)
        assert "lists no archive" in outcome.reason
        with pytest.raises(UnavailableError, match="lists no archive"):
            client.get_transaction(history.unsent.id)


def test_large_pruned_resubmission_needs_few_lookups_at_validators(history: History) -> None:
    cluster, body, lookups = history.cluster, history.unsent.body, set[bytes]()
    unsent = [
        Transaction.sign(cluster.alice, body.chain_id, body.operation, body.expiry_ms - index)
        for index in range(500)
    ]

    def record_lookup(request: Request) -> Iterable[bytes]:
        if request.kind == "transaction":
            lookups.add(request.content)
        return deny_history(request)

    with (
        start_proxy(cluster.endpoints[0], None, record_lookup) as validator,
        Client(cluster.genesis, [validator, cluster.endpoints[1]], key=cluster.reader) as client,
    ):
        committed, *outcomes = client.submit_transactions([history.committed, *unsent])
    assert isinstance(committed, Committed)
    assert outcomes == [Expired()] * len(unsent)
    assert len(lookups) < 100


def test_frozen_archive_does_not_extend_the_timeout(history: History) -> None:
    with (
        ThreadPoolExecutor() as executor,
        create_frozen_node(None) as archive,
        connect_after_pruning(history, archive, timeout_s=2) as client,
    ):
        call = executor.submit(client.get_transaction, history.unsent.id)
        assert isinstance(call.exception(timeout=40), UnavailableError)


def test_lookup_leaves_a_frozen_archive(history: History) -> None:
    with (
        ThreadPoolExecutor() as executor,
        create_frozen_node(None) as frozen,
        connect_after_pruning(history, frozen, history.cluster.endpoints[1]) as client,
    ):
        assert executor.submit(client.get_transaction, history.unsent.id).result(60) == Expired()


def test_scan_continues_where_the_previous_call_timed_out(history: History) -> None:
    remaining_block_count = 0

    def limit_blocks(block: bytes) -> bytes:
        nonlocal remaining_block_count
        remaining_block_count -= 1
        return block if remaining_block_count >= 0 else b"\xff"

    with (
        start_proxy(
            history.cluster.endpoints[1], None, create_lying_archive(limit_blocks)
        ) as archive,
        connect_after_pruning(history, archive, timeout_s=2) as client,
    ):
        outcomes: list[object] = []
        while Expired() not in outcomes:
            assert len(outcomes) < 40, outcomes[-1]
            # The first call cannot finish, because block 1 precedes the expiry.
            remaining_block_count = 20 if outcomes else 1
            outcomes += client.submit_transactions([history.unsent])
        assert isinstance(outcomes[0], Undetermined)
        # The scan for another id has passed this one's block.
        remaining_block_count = sys.maxsize
        assert client.submit_transactions([history.committed]) != [Expired()]


def test_stream_reaches_an_archive_behind_64_validators(history: History) -> None:
    cluster, height = history.cluster, history.certified.height
    with start_proxy(cluster.endpoints[0], "stream", deny_history) as proxy:
        validators = [Endpoint(index, proxy.address) for index in range(64)]
        endpoints, round_trips_s = (
            [*validators, cluster.endpoints[1]],
            dict.fromkeys(range(64), 0.4),
        )
        with Client(cluster.genesis, endpoints, round_trips_s=round_trips_s) as client:
            assert next(client.stream_blocks(height)).header.height == height
