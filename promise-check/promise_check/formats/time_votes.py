"""A block's signed timestamps and their stake-weighted median."""

import struct
from dataclasses import dataclass

from .blake3 import hash_blake3
from .borsh import FormatError, Reader
from .genesis import Genesis

READING = struct.Struct("<HQQQ")
BATCH_ID_BYTES = 46


@dataclass(frozen=True)
class TimeVote:
    validator: int
    previous_close_ms: int
    close_ms: int
    timestamp_ms: int
    bitmap: bytes
    signature: bytes

    def encode_reading(self) -> bytes:
        return READING.pack(
            self.validator, self.previous_close_ms, self.close_ms, self.timestamp_ms
        )


@dataclass(frozen=True)
class TimeVoteSet:
    dictionary: tuple[bytes, ...]
    votes: tuple[TimeVote, ...]

    def list_batches(self, vote: TimeVote) -> list[bytes]:
        bits = int.from_bytes(vote.bitmap, "little")
        return [item for bit, item in enumerate(self.dictionary) if bits >> bit & 1]


def read_time_vote(reader: Reader) -> TimeVote:
    validator, previous_ms, close_ms, timestamp_ms = READING.unpack(reader.read_array(READING.size))
    bitmap, signature = reader.read_bytes(), reader.read_array(64)
    return TimeVote(validator, previous_ms, close_ms, timestamp_ms, bitmap, signature)


def read_time_vote_set(reader: Reader) -> TimeVoteSet:
    dictionary = reader.read_list(lambda item: item.read_array(BATCH_ID_BYTES))
    votes = reader.read_list(read_time_vote)
    return TimeVoteSet(dictionary, votes)


def verify_time_votes(genesis: Genesis, vote_set: TimeVoteSet) -> None:
    for vote in vote_set.votes:
        content = vote.encode_reading() + hash_blake3(b"".join(vote_set.list_batches(vote)))
        genesis.verify_signature(vote.validator, "time", content, vote.signature)
    genesis.verify_quorum([vote.validator for vote in vote_set.votes])


def find_quantile_ms(genesis: Genesis, votes: tuple[TimeVote, ...], stake: int) -> int | None:
    """Return the timestamp at which the votes exceed `stake`."""
    cumulative_stake = 0
    for vote in sorted(votes, key=lambda vote: vote.timestamp_ms):
        cumulative_stake += genesis.stakes[vote.validator]
        if cumulative_stake > stake:
            return vote.timestamp_ms
    return None


def compute_median_ms(genesis: Genesis, votes: tuple[TimeVote, ...]) -> int:
    total_stake = genesis.sum_stake(vote.validator for vote in votes)
    median_ms = find_quantile_ms(genesis, votes, total_stake // 2)
    if median_ms is None:
        raise FormatError("time vote set is empty")
    return median_ms
