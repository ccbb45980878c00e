"""The history file: one JSON record per line, in the order in which the client saw them."""

import json
import os
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, TextIO

HISTORY_FILE = "history.jsonl"
READBACK_FILE = "readback.jsonl"
# An optional earlier recording of the same chain.
OLD_HISTORY_FILE = "old-history.jsonl"
# Matches the recorder's clock to validators whose source clocks are all offset.
CLOCK_OFFSET_VARIABLE = "PROMISE_CHECK_CLOCK_OFFSET_MS"
CLOCK_OFFSET_MS = int(os.environ.get(CLOCK_OFFSET_VARIABLE, "0"))

# The frame of a "sealed" record is a bid's plaintext followed by its payload, and that of a
# "ladder" record the list of its steps followed by its payload. That of a "key"
# record is an account of the workload, and the seed of a key that the account may ever have.
Kind = Literal["connected", "disconnected", "sent", "received", "sealed", "ladder", "key"]


@dataclass(frozen=True)
class Record:
    time_ms: float
    kind: Kind
    connection: int
    validator: int
    frame: bytes


def get_time_ms() -> float:
    return time.time() * 1000 + CLOCK_OFFSET_MS


class HistoryWriter:
    """Stamps a frame before it is sent and after it is received, so delays only widen bounds."""

    def __init__(self, output: TextIO) -> None:
        self.output = output
        self.connection_count = 0

    def allocate_connection(self) -> int:
        self.connection_count += 1
        return self.connection_count

    def write_record(self, kind: Kind, connection: int, validator: int, frame: bytes = b"") -> None:
        record = {
            "time_ms": round(get_time_ms(), 3),
            "kind": kind,
            "connection": connection,
            "validator": validator,
            "frame": frame.hex(),
        }
        self.output.write(json.dumps(record) + "\n")


def read_records(path: Path) -> Iterator[Record]:
    with path.open() as lines:
        for line in lines:
            # A killed recorder can leave an incomplete last line.
            if line.endswith("\n"):
                fields = json.loads(line)
                yield Record(**{**fields, "frame": bytes.fromhex(fields["frame"])})
