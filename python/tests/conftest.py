import os
from collections.abc import Iterator

import pytest

from dalton_ledger import Client

from .cluster import Cluster, start_cluster

# Every node of the tests is on loopback.
os.environ["NO_PROXY"] = "127.0.0.1,localhost"
os.environ.pop("no_proxy", None)
# The default of everything but `testnet start`.
os.environ["DALTON_READ_ACCESS"] = "private"


@pytest.fixture(autouse=True)
def isolate_checkpoints(
    tmp_path_factory: pytest.TempPathFactory, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with start_cluster(tmp_path_factory.mktemp("shared")) as started_cluster:
        yield started_cluster


@pytest.fixture
def client(cluster: Cluster) -> Iterator[Client]:
    with Client.from_files(cluster.genesis_file, key=cluster.reader) as opened_client:
        yield opened_client
