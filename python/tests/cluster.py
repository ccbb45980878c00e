"""Runs a local testnet with the `dalton` command."""

import json
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from dataclasses import replace
from http.client import HTTPConnection
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from dalton_ledger import (
    AuctionTerms,
    Bid,
    ClearingTerms,
    Client,
    Endpoint,
    load_endpoints,
    load_genesis,
    load_key,
)

from .chain import REPOSITORY

DALTON = str(REPOSITORY / "target/debug/dalton")
DAY_MS = 86_400_000
BID = Bid(amount_cents=10_000, rate_ppm=42_150)
BID_LADDER = [Bid(amount_cents=10_000, rate_ppm=0, bid_id=bid_id) for bid_id in range(10)]


def wait_until(condition: Callable[[], object], timeout_s: float = 180) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def fetch_json(endpoint: Endpoint, path: str, token: str | None = None) -> Any:
    """Returns `None` unless the status is 200."""
    with closing(HTTPConnection(urlsplit(endpoint.address).netloc)) as connection:
        connection.request("GET", path, headers={"Dalton-Token": token} if token else {})
        response = connection.getresponse()
        return json.load(response) if response.status == 200 else None


def run_dalton(*arguments: object, directory: Path | None = None) -> Any:
    command = [DALTON, *map(str, arguments), "--json"]
    process = subprocess.run(command, cwd=directory, capture_output=True, timeout=180, check=False)
    assert process.returncode == 0, process
    return json.loads(process.stdout)


class Cluster:
    def __init__(self, directory: Path, status: Any) -> None:
        self.directory, self.genesis_file = directory, directory / "genesis.json"
        self.pids: list[int] = [validator["pid"] for validator in status["validators"]]
        self.genesis = load_genesis(self.genesis_file)
        self.endpoints = list(load_endpoints(directory / "http-endpoints.json"))
        # A client proves its key to an archive only if the URL names the archive's.
        archives = [index for index, it in enumerate(self.endpoints) if it.validator is None]
        for number, index in enumerate(archives):
            key = load_key(directory / f"archive-{number}/key.json").public_key
            self.endpoints[index] = Endpoint(None, f"{self.endpoints[index].address}#{key.hex()}")
        self.operator = load_key(directory / "operator.key")
        self.alice = load_key(directory / "alice.key")
        self.bob = load_key(directory / "bob.key")
        # A validator's key reads everything.
        self.reader = load_key(self.get_key_file(0))

    def get_key_file(self, validator: int) -> Path:
        return self.directory / f"validator-{validator}/key.json"

    def run_command(self, *arguments: object) -> Any:
        return run_dalton(*arguments, "--genesis", self.genesis_file, directory=self.directory)

    def create_token(self, validator: int) -> str:
        """Returns the reader's token for that validator."""
        options = "--key", self.get_key_file(0), "--validator", validator
        return str(self.run_command("token", *options)["token"])

    def create_auction(self, client: Client, notice_ms: int, **changes: Any) -> bytes:
        """The operator borrows 500,000.00."""
        # The first auction waits for the sealing key, which must not use up the notice.
        if not client.list_auctions():
            client.create_auction(self.operator, create_terms(client.get_time_ms() + DAY_MS))
        terms = create_terms(client.get_time_ms() + notice_ms, **changes)
        return client.create_auction(self.operator, terms)


def create_terms(cutoff_ms: int, **changes: Any) -> AuctionTerms:
    # Cutoffs must be equal or 50 ms apart.
    cutoff_ms -= cutoff_ms % 50
    terms = ClearingTerms(
        offering_cents=50_000_000, direction="lowest_rate_first", cutoff_ms=cutoff_ms
    )
    changes.setdefault("accepts_any_rate", "reserve_rate_ppm" not in changes)
    return AuctionTerms(clearing=replace(terms, **changes), maturity_ms=cutoff_ms + 28 * DAY_MS)


@contextmanager
def start_cluster(parent_directory: Path, *options: object) -> Iterator[Cluster]:
    directory = parent_directory / "testnet"
    status = run_dalton("testnet", "start", "--directory", directory, *options)
    try:
        yield Cluster(directory, status)
    finally:
        run_dalton("testnet", "stop", "--directory", directory)
