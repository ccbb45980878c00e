"""The fault intervals file."""

import json
from dataclasses import asdict, dataclass, field
from pathlib import Path

from .formats.genesis import Genesis

FAULTS_FILE = "faults.json"


@dataclass(frozen=True)
class Fault:
    """The fault is fully in effect from `start_ms` to `end_ms`.

    Each of `groups` lists running validators that reach each other. The others are down.
    `lost_disks` lists the validators that return with an empty or old data directory, and
    `paused` those that resume without a restart.
    """

    name: str
    start_ms: float
    end_ms: float
    groups: list[list[int]]
    lost_disks: list[int] = field(default_factory=list)
    paused: list[int] = field(default_factory=list)

    def get_quorum(self, genesis: Genesis) -> set[int]:
        """Return the connected group that is a quorum, or an empty set."""
        return next((set(group) for group in self.groups if genesis.is_quorum(group)), set())


def load_faults(path: Path) -> list[Fault]:
    return [Fault(**fields) for fields in json.loads(path.read_bytes())]


def save_faults(path: Path, faults: list[Fault]) -> None:
    path.write_text(json.dumps([asdict(fault) for fault in faults], indent=1))
