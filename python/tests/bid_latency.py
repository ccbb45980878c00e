"""Times a sealed bid through every interface: `python -m tests.bid_latency DALTON PLACE_BIDS`.

`DALTON` is the command, and `PLACE_BIDS` the example of that name in `dalton-client`.
"""

import json
import math
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, closing, contextmanager
from dataclasses import dataclass
from functools import partial
from http.client import HTTPConnection
from pathlib import Path

from dalton_ledger import Bid, Client, TransactionCertificate, load_endpoints
from dalton_ledger.codec import from_json

from . import cluster as testnet
from .delay_proxy import ProxyState, Route, start_proxies

VALIDATOR_COUNT, BID_COUNT = 12, 15
# To the regions of the reference topology, which the validators take in turn.
ROUND_TRIPS_MS = {
    "us-east": [1, 65, 76, 146, 215, 115],
    "ap-southeast": [215, 165, 165, 70, 1, 325],
}

# Takes a bid id, does the untimed preparation, and returns the user's call.
PrepareCall = Callable[[int], Callable[[], object]]


@dataclass
class Setup:
    cluster: testnet.Cluster
    region: str
    auction_id: bytes

    def get_path(self, name: str) -> Path:
        return self.cluster.directory / name


def create_bid(bid_id: int) -> Bid:
    return Bid(amount_cents=10_000, rate_ppm=42_150, bid_id=bid_id)


@contextmanager
def open_rust_client(setup: Setup) -> Iterator[PrepareCall]:
    files = map(setup.get_path, ["genesis.json", "proxy-endpoints.json", "alice.key"])
    command = [sys.argv[2], *map(str, files), setup.auction_id.hex()]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as process:
        stdin, stdout = process.stdin, process.stdout
        assert stdout and stdout.readline() == "ready\n"

        def place_bid(bid_id: int) -> None:
            print(bid_id, file=stdin, flush=True)
            assert stdout.readline() == "BidInTime\n"

        yield lambda bid_id: partial(place_bid, bid_id)


@contextmanager
def open_python_client(setup: Setup) -> Iterator[PrepareCall]:
    endpoints_file = setup.get_path("proxy-http-endpoints.json")
    with Client.from_files(setup.cluster.genesis_file, endpoints_file) as client:
        client.get_auction(setup.auction_id)
        place_bid = partial(client.place_bid, setup.cluster.alice, setup.auction_id)
        yield lambda bid_id: partial(place_bid, create_bid(bid_id))


@contextmanager
def open_http_client(setup: Setup) -> Iterator[PrepareCall]:
    """Posts a bid that is already sealed to one validator of its region, on a new connection."""
    round_trips_ms = ROUND_TRIPS_MS[setup.region]
    nearest = round_trips_ms.index(min(round_trips_ms)) + len(round_trips_ms)
    address = load_endpoints(setup.get_path("proxy-http-endpoints.json"))[nearest].address
    with Client.from_files(setup.cluster.genesis_file) as client:

        def seal_bid(bid_id: int) -> Callable[[], None]:
            (bid,) = client.seal_bids(setup.cluster.alice, setup.auction_id, [create_bid(bid_id)])

            def post_bid() -> None:
                with closing(HTTPConnection(address.removeprefix("http://"))) as connection:
                    connection.request(
                        "POST", "/v1/transactions", json.dumps({"transaction": bid.encoding.hex()})
                    )
                    reply = json.load(connection.getresponse())
                certificate = from_json(TransactionCertificate, reply["certificate"])
                assert (
                    client.verifier.verify_transaction(certificate, bid.id).result == "bid_in_time"
                )

            return post_bid

        yield seal_bid


@contextmanager
def open_command_line(setup: Setup, is_prepared: bool) -> Iterator[PrepareCall]:
    def run_command(*arguments: object) -> None:
        setup.cluster.run_command(
            "auction", *arguments, "--key", "alice.key", "--endpoints", "proxy-endpoints.json"
        )

    def prepare_bid(bid_id: int) -> Callable[[], None]:
        auction_id = setup.auction_id.hex()
        bid = [
            "bid",
            "--auction",
            auction_id,
            "--amount",
            100,
            "--rate",
            "4.215%",
            "--bid-id",
            bid_id,
        ]
        if not is_prepared:
            return partial(run_command, *bid)
        run_command(*bid, "--prepare", f"{auction_id}-{bid_id}.json")
        return partial(run_command, "send", f"{auction_id}-{bid_id}.json")

    yield prepare_bid


def measure_calls(state: ProxyState, prepare_call: PrepareCall, freezes_first: bool) -> str:
    """Returns the median and the maximum to the wire and to the certificate, in milliseconds."""
    wire_ms, certificate_ms = [], []
    for bid_id in range(BID_COUNT):
        call = prepare_call(bid_id)
        time.sleep(random.uniform(0.5, 0.65))
        state.sent_at.value, state.is_first_frozen.value = math.inf, freezes_first
        called_at = time.monotonic()
        call()
        certificate_ms.append((time.monotonic() - called_at) * 1000)
        wire_ms.append((state.sent_at.value - called_at) * 1000)
        state.is_first_frozen.value = False
    return " | ".join(
        f"{statistics.median(values):,.0f} ({max(values):,.0f})"
        for values in (wire_ms, certificate_ms)
    )


@contextmanager
def relocate_endpoints(state: ProxyState, path: Path, region: str) -> Iterator[None]:
    """Writes a copy of the endpoints file at `path` whose addresses are those of proxies."""
    content = json.loads(path.read_text())
    endpoints, round_trips_ms = content["endpoints"], ROUND_TRIPS_MS[region] * VALIDATOR_COUNT
    ports = (int(endpoint["address"].rpartition(":")[2]) for endpoint in endpoints)
    routes = [Route(index, port, round_trips_ms[index] / 2000) for index, port in enumerate(ports)]
    with start_proxies(state, routes) as proxy_ports:
        for endpoint, port in zip(endpoints, proxy_ports, strict=True):
            endpoint["address"] = f"{endpoint['address'].rpartition(':')[0]}:{port}"
        path.with_name(f"proxy-{path.name}").write_text(json.dumps(content))
        yield


def measure_region(cluster: testnet.Cluster, region: str) -> None:
    interfaces: dict[str, Callable[[Setup], AbstractContextManager[PrepareCall]]] = {
        "Rust": open_rust_client,
        "Python": open_python_client,
        "HTTP": open_http_client,
        "auction send": partial(open_command_line, is_prepared=True),
        "auction bid": partial(open_command_line, is_prepared=False),
    }
    state = ProxyState()
    with (
        relocate_endpoints(state, cluster.directory / "endpoints.json", region),
        relocate_endpoints(state, cluster.directory / "http-endpoints.json", region),
        Client.from_files(cluster.genesis_file) as client,
    ):
        for name, open_interface in interfaces.items():
            cells = []
            for freezes_first in (False, True):
                setup = Setup(cluster, region, cluster.create_auction(client, testnet.DAY_MS))
                with open_interface(setup) as prepare_call:
                    cells.append(measure_calls(state, prepare_call, freezes_first))
            print(f"| {name} | {region} | {' | '.join(cells)} |", flush=True)


def main() -> None:
    testnet.DALTON = str(Path(sys.argv[1]).resolve())
    options = "--validators", VALIDATOR_COUNT, "--topology", "reference"
    with (
        tempfile.TemporaryDirectory() as directory,
        testnet.start_cluster(Path(directory), *options) as cluster,
    ):
        for region in ROUND_TRIPS_MS:
            measure_region(cluster, region)


if __name__ == "__main__":
    main()
