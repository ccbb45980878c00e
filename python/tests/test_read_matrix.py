"""Each reader gets the same answers before and after pruning, and while nodes are frozen."""

import json
import os
import re
import signal
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from functools import partial
from http.client import HTTPConnection
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from dalton_ledger import (
    AccessError,
    Client,
    Committed,
    Endpoint,
    PrivateKey,
    Scopes,
    Transaction,
    save_key,
)
from dalton_ledger.operations import RemoveKey, Transfer

from .cluster import BID, DAY_MS, Cluster, fetch_json, run_dalton, start_cluster, wait_until
from .readers import (
    add_key,
    list_archives,
    list_validators,
    register_account,
    settle_auction,
    wait_for_archives,
)
from .test_commands import run_process

# The chain starts this far in the past, which exceeds the retained history.
CLOCK_OFFSET_MS = -1_000_000
DENIED = "denied"
Answers = dict[str, object]


@dataclass
class History:
    """What Alice has done. `operator` is the auctioneer."""

    settled_auction_id: bytes
    transaction_ids: dict[str, bytes]
    heights: dict[str, int]
    end_ms: int


def create_history(cluster: Cluster, client: Client) -> History:
    alice, open_auction_id = cluster.alice, cluster.create_auction(client, DAY_MS)
    auction_id = settle_auction(client, cluster.operator, [alice, cluster.bob])
    transfer = client.send_transfer(alice, cluster.bob.account, amount_cents=1)
    operation, chain_id = Transfer(cluster.bob.account, 1), client.verifier.chain_id
    expired = Transaction.sign(alice, chain_id, operation, transfer.time_ms)
    bidding_key = add_key(cluster, client, alice, Scopes(bid=True))
    bid = client.place_bid(bidding_key, open_auction_id, BID)
    removal = client.execute_operation(alice, RemoveKey(bidding_key.public_key))
    result = client.wait_for_result(auction_id)
    return History(
        auction_id,
        {"transfer": transfer.id, "bid": bid.id, "expired": expired.id},
        {"result": result.certificate.block.header.height, "revocation": removal.height},
        removal.time_ms + 1,
    )


def read_with_python(cluster: Cluster, history: History, key: PrivateKey | None) -> Answers:
    alice, auction_id = cluster.alice.account, history.settled_auction_id

    def read_transaction(transaction_id: bytes) -> object:
        state = client.get_transaction(transaction_id)
        return state.height if isinstance(state, Committed) else state

    def read_events(height: int) -> object:
        with closing(client.stream_blocks(height)) as blocks:
            return [event.value for event in next(blocks).events]

    def read_settlement() -> object:
        settlement = client.get_settlement(auction_id, alice)
        return settlement and settlement.value

    reads: dict[str, Callable[[], object]] = {
        **{name: partial(read_transaction, it) for name, it in history.transaction_ids.items()},
        **{f"{name} block": partial(read_events, it) for name, it in history.heights.items()},
        "result": lambda: client.wait_for_result(auction_id).value,
        "settlement": read_settlement,
        "statement": lambda: client.get_statement(alice, 0, history.end_ms),
        "balance": lambda: client.get_balance_at(alice, history.end_ms),
        "first entry": lambda: next(client.stream_account(alice, 0)).line,
    }
    answers: Answers = {}
    with Client(cluster.genesis, cluster.endpoints, key=key, timeout_s=120) as client:
        for name, read in reads.items():
            try:
                answers[name] = read()
            except AccessError:
                answers[name] = DENIED
    return answers


def read_with_commands(cluster: Cluster, history: History, key_options: list[str]) -> Answers:
    """The commands use the Rust client and the binary port."""
    alice, auction_id = cluster.alice.account.hex(), history.settled_auction_id.hex()
    commands = {
        **{name: f"transaction get {it.hex()}" for name, it in history.transaction_ids.items()},
        "result": f"auction show {auction_id}",
        "settlement": f"auction show {auction_id} --bidder {alice}",
    }
    answers: Answers = {}
    for name, command in commands.items():
        arguments = *command.split(), *key_options, "--json", "--timeout=120s"
        process = run_process(cluster, cluster.directory, *arguments)
        is_denied = "access is denied" in process.stdout
        assert is_denied or process.returncode in (0, 4), process
        height = json.loads(process.stdout).get("height")
        answers[name] = DENIED if is_denied else (process.returncode, height)
    return answers


def read_with_http(
    cluster: Cluster, history: History, key_options: list[str], node: Endpoint
) -> Answers:
    url = urlsplit(node.address)
    audience = f"--archive-key={url.fragment}" if url.fragment else f"--validator={node.validator}"
    token = key_options and cluster.run_command("token", *key_options, audience)["token"]

    def fetch_answer(path: str) -> Any:
        """Returns `None` for a status that asks for a retry."""
        with closing(HTTPConnection(url.netloc)) as connection:
            connection.request("GET", path, headers={"Dalton-Token": token} if token else {})
            response = connection.getresponse()
            if response.status in (401, 403, 503):
                return None if response.status == 503 else DENIED
            assert response.status == 200, (path, response.read())
            # The kinds of all operations and events, without the signers, which differ by node.
            return [re.findall(r'"kind": ?"(\w+)"', response.read().decode())]

    paths = [f"/v1/transactions/{history.transaction_ids[it].hex()}" for it in ("transfer", "bid")]
    paths += [f"/v1/blocks/{height}?include_events=true" for height in history.heights.values()]
    answers: Answers = {}

    def try_path(path: str) -> object:
        answers[path] = fetch_answer(path)
        return answers[path]

    for path in paths:
        wait_until(partial(try_path, path))
    return answers


def restart_in_the_present(cluster: Cluster) -> Cluster:
    run_dalton("testnet", "stop", "--directory", cluster.directory)
    for path in cluster.directory.glob("validator-*/config.toml"):
        text = path.read_text()
        assert f"offset_ms = {CLOCK_OFFSET_MS}" in text
        path.write_text(text.replace(f"offset_ms = {CLOCK_OFFSET_MS}", "offset_ms = 0"))
    status = run_dalton("testnet", "start", "--directory", cluster.directory)
    return Cluster(cluster.directory, status)


def test_pruning_and_frozen_nodes_change_no_answer(tmp_path: Path) -> None:
    with start_cluster(tmp_path, "--archives=2", f"--clock-offset-ms={CLOCK_OFFSET_MS}") as cluster:
        with Client(cluster.genesis, cluster.endpoints, key=cluster.reader) as client:
            payer = add_key(cluster, client, cluster.alice, Scopes(daily_transfer_limit_cents=1))
            keys = {
                "none": None,
                "payer": payer,
                "alice": cluster.alice,
                "bob": cluster.bob,
                "auctioneer": cluster.operator,
                "rival": register_account(cluster, client, auctioneer=True),
                "auditor": register_account(cluster, client, auditor=True),
            }
            history = create_history(cluster, client)
        options: dict[str, list[str]] = {"none": []}
        for name, key in keys.items():
            if key:
                save_key(tmp_path / name, key.with_account(key.public_key))
                options[name] = [f"--key={tmp_path / name}", f"--account={key.account.hex()}"]

        def read_answers(node: Endpoint) -> dict[str, list[Answers]]:
            def read_as(name: str) -> list[Answers]:
                return [
                    read_with_python(cluster, history, keys[name]),
                    read_with_commands(cluster, history, options[name]),
                    read_with_http(cluster, history, options[name], node),
                ]

            with ThreadPoolExecutor(len(keys)) as executor:
                return dict(zip(keys, executor.map(read_as, keys), strict=True))

        expected = read_answers(list_validators(cluster)[0])
        for name, interfaces in expected.items():
            for answers, anonymous in zip(interfaces, expected["none"], strict=True):
                denied = {read for read, it in answers.items() if it == DENIED != anonymous[read]}
                # A key that may not read gets no selection, which would lack its account's events.
                assert all(name == "payer" and "block" in read for read in denied), (name, denied)
        for name in "alice", "auditor":
            assert all(DENIED not in answers.values() for answers in expected[name])
        assert expected["auctioneer"][0]["bid"] != DENIED == expected["rival"][0]["bid"]

        last_height = max(history.heights.values())
        wait_for_archives(cluster, last_height)
        cluster = restart_in_the_present(cluster)

        def has_pruned(validator: Endpoint) -> bool:
            return int(fetch_json(validator, "/v1/status")["history_start"]) > last_height

        wait_until(lambda: all(map(has_pruned, list_validators(cluster))), timeout_s=900)
        archive = list_archives(cluster)[0]
        assert read_answers(archive) == expected

        frozen_pids = cluster.pids[0], int((cluster.directory / "archive-1/node.pid").read_text())
        try:
            for pid in frozen_pids:
                os.kill(pid, signal.SIGSTOP)
            assert read_answers(archive) == expected
        finally:
            for pid in frozen_pids:
                os.kill(pid, signal.SIGCONT)
