"""Statements and account streams, as the `dalton` command reads them across pruned history."""

import csv
import json
import subprocess
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta

from ..checks.ledger_model import replay_chain
from ..checks.verdict import Verdict
from ..evidence import Evidence
from ..formats.accounts import Control, Issue
from ..formats.transactions import Registration, Result, Transaction, Transfer
from .cluster import Cluster

ACCOUNT_COUNT = 8
STREAM_PART_COUNT = 3
TIMEOUT_S = 120


@dataclass(frozen=True)
class Line:
    height: int
    kind: str
    # Empty for an event.
    transaction_id: str
    amount_cents: int


def run_account_command(cluster: Cluster, *arguments: str) -> list[str]:
    command = [str(cluster.binary), "account", *arguments, f"--genesis={cluster.genesis_path}"]
    return subprocess.check_output(command, timeout=TIMEOUT_S).decode().split("\n")[:-1]


def parse_cents(text: str) -> int:
    return int(text.replace(".", ""))


def fetch_statements(cluster: Cluster, evidence: Evidence) -> dict[bytes, list[dict[str, str]]]:
    """Return the CSV rows of the busiest accounts, and of as many of the random histories."""
    model, end_ms = replay_chain(evidence), evidence.blocks[-1].certified.header.time_ms + 1
    senders = [item.sender for _, item, _ in model.expected_results]
    accounts = sorted(model.balances, key=senders.count, reverse=True)
    random_accounts = [item for item in accounts if item in evidence.random_accounts]
    start = datetime.fromtimestamp(0, UTC)
    period = f"--from={start}", f"--until={start + timedelta(milliseconds=end_ms)}", "--format=csv"
    return {
        item: list(csv.DictReader(run_account_command(cluster, "statement", item.hex(), *period)))
        for item in accounts[:ACCOUNT_COUNT] + random_accounts[:ACCOUNT_COUNT]
    }


def list_lines(rows: list[dict[str, str]]) -> list[Line]:
    return [
        Line(int(row["block"]), row["kind"], row["transaction_id"], parse_cents(row["amount"]))
        for row in rows[1:-1]
    ]


def is_party(account: bytes, transaction: Transaction, result: int) -> bool:
    match operation := transaction.operation:
        case Transfer(target) | Issue(target) | Registration(target):
            pass
        case _:
            target = operation.account if isinstance(operation, Control) else b""
    return account == transaction.sender or (account == target and result == Result.APPLIED)


def check_statements(evidence: Evidence, statements: dict[bytes, list[dict[str, str]]]) -> Verdict:
    """A statement has exactly the account's transactions, and the model's balance at each block."""
    verdict, model = Verdict(), replay_chain(evidence)
    for account, rows in statements.items():
        name, lines = f"the statement of {account.hex()}", list_lines(rows)
        results = model.expected_results
        ids = [item.id.hex() for _, item, result in results if is_party(account, item, result)]
        actual_ids = [line.transaction_id for line in lines if line.transaction_id]
        verdict.add_case(actual_ids == ids, f"{name} differs in {set(ids) ^ set(actual_ids)}")
        sum_cents, balances = 0, {}
        for row in rows:
            sum_cents += parse_cents(row["amount"] or "0")
            balances[row["block"]] = sum_cents
            verdict.add_case(
                parse_cents(row["balance"]) == sum_cents,
                f"{name} has a wrong running balance in {row}",
            )
        actual = 0
        for height, owned in model.owned_cents_by_height.items():
            actual, expected = balances.get(str(height), actual), owned.get(account, 0)
            if height not in model.collecting_heights:
                message = f"{name} has {actual} cents at height {height}, expected {expected}"
                verdict.add_case(actual == expected, message)
    return verdict


def check_account_streams(
    cluster: Cluster, statements: dict[bytes, list[dict[str, str]]]
) -> Verdict:
    """A stream that is stopped and resumed delivers the statement's lines once and in order."""
    verdict = Verdict()
    for account, rows in statements.items():
        lines, cursor = list_lines(rows), "0"
        part_length = len(lines) // STREAM_PART_COUNT + 1
        for index in range(0, len(lines), part_length):
            expected = lines[index : index + part_length]
            options = f"--cursor={cursor}", f"--count={len(expected)}", "--json"
            *entries, end = map(
                json.loads, run_account_command(cluster, "watch", account.hex(), *options)
            )
            actual = [
                Line(
                    line["height"], line["kind"], line["transaction_id"] or "", line["amount_cents"]
                )
                for line in (entry["line"] for entry in entries)
            ]
            verdict.add_case(
                actual == expected, f"the stream of {account.hex()} differs after {cursor}"
            )
            cursor = end["cursor"]
    return verdict
