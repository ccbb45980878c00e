"""All signed statements of a block, and the time that follows from them."""

from dataclasses import dataclass
from functools import partial

from .borsh import Reader
from .cutoff_certificates import CutoffCertificate, is_close_missed, read_cutoff_certificate
from .genesis import Genesis
from .skips import Skip, read_skip
from .time_votes import TimeVoteSet, compute_median_ms, find_quantile_ms, read_time_vote_set

VERSION_TAG = b"\xff\xff\xff\xff"


@dataclass(frozen=True)
class BlockVotes:
    encoding: bytes
    quorum: TimeVoteSet
    cutoff_certificates: tuple[CutoffCertificate, ...]
    skips: tuple[Skip, ...] = ()


def read_block_votes(reader: Reader) -> BlockVotes:
    start = reader.offset
    rules_version = 1
    if reader.data.startswith(VERSION_TAG, start):
        rules_version = reader.read_array(len(VERSION_TAG) + 1)[-1]
    quorum = read_time_vote_set(reader)
    read_certificate = partial(read_cutoff_certificate, rules_version=rules_version)
    certificates = reader.read_list(read_certificate) if rules_version >= 2 else ()
    skips = reader.read_list(read_skip) if rules_version >= 4 else ()
    return BlockVotes(reader.data[start : reader.offset], quorum, certificates, skips)


def compute_block_time_ms(genesis: Genesis, votes: BlockVotes) -> int:
    median_ms = compute_median_ms(genesis, votes.quorum.votes)
    for certificate in votes.cutoff_certificates:
        time_ms = find_quantile_ms(genesis, certificate.votes.votes, genesis.get_max_faulty_stake())
        if time_ms is not None and not is_close_missed(genesis, certificate):
            return min(time_ms, median_ms)
    return median_ms
