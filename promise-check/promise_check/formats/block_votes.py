"""All signed statements of a block, and the time that follows from them."""

from dataclasses import dataclass
from functools import partial

from .borsh import Reader
from .cutoff_certificates import CutoffCertificate, is_close_missed, read_cutoff_certificate
from .genesis import Genesis
from .skips import Skip, VotePin, read_pin, read_skip
from .time_votes import TimeVoteSet, compute_median_ms, find_quantile_ms, read_time_vote_set

VERSION_TAG = b"\xff\xff\xff\xff"
RECOVERY_TAG = b"\xfe\xff\xff\xff"


@dataclass(frozen=True)
class Recovery:
    time_ms: int
    reporters: tuple[int, ...]
    discarded_height: int | None
    lost_sealing_keys: tuple[bytes, ...]


@dataclass(frozen=True)
class BlockVotes:
    encoding: bytes
    quorum: TimeVoteSet
    cutoff_certificates: tuple[CutoffCertificate, ...]
    skips: tuple[Skip, ...] = ()
    pins: tuple[VotePin, ...] = ()
    recovery: Recovery | None = None


def read_recovery(reader: Reader) -> Recovery:
    return Recovery(
        time_ms=reader.read_integer(8),
        reporters=reader.read_list(lambda item: int(item.read_fields("H16s?")[0])),
        discarded_height=reader.read_option("Q"),
        lost_sealing_keys=reader.read_list(lambda item: item.read_array(48)),
    )


def read_block_votes(reader: Reader) -> BlockVotes:
    start = reader.offset
    if reader.data.startswith(RECOVERY_TAG, start):
        reader.read_array(len(RECOVERY_TAG) + 1)
        recovery, no_votes = read_recovery(reader), read_time_vote_set(Reader(bytes(8)))
        return BlockVotes(reader.data[start : reader.offset], no_votes, (), recovery=recovery)
    rules_version = 1
    if reader.data.startswith(VERSION_TAG, start):
        rules_version = reader.read_array(len(VERSION_TAG) + 1)[-1]
    quorum = read_time_vote_set(reader)
    read_certificate = partial(read_cutoff_certificate, rules_version=rules_version)
    certificates = reader.read_list(read_certificate) if rules_version >= 2 else ()
    skips = reader.read_list(read_skip) if rules_version >= 4 else ()
    pins = reader.read_list(read_pin) if rules_version >= 4 else ()
    return BlockVotes(reader.data[start : reader.offset], quorum, certificates, skips, pins)


def compute_block_time_ms(genesis: Genesis, votes: BlockVotes) -> int:
    median_ms = compute_median_ms(genesis, votes.quorum.votes)
    for certificate in votes.cutoff_certificates:
        time_ms = find_quantile_ms(genesis, certificate.votes.votes, genesis.get_max_faulty_stake())
        if time_ms is not None and not is_close_missed(genesis, certificate):
            return min(time_ms, median_ms)
    return median_ms
