"""Builds certificates with the validator keys of the shared test vectors."""

import hashlib
import json
from collections.abc import Iterable
from dataclasses import replace
from pathlib import Path
from typing import Any

from dalton_ledger import Genesis, PrivateKey, TransactionCertificate
from dalton_ledger.certificates import BlockEntry, InclusionProof
from dalton_ledger.chain import (
    BlockHeader,
    CertifiedHeader,
    CommitProof,
    Configuration,
    ConfigurationProof,
    GenesisValidator,
    QuorumCertificate,
    SnapshotId,
    ValidatorEntry,
    VoteSignature,
    VoteTarget,
)
from dalton_ledger.codec import encode, from_json
from dalton_ledger.crypto import VOTE_DOMAIN

REPOSITORY = Path(__file__).parents[2]
FORMAT_VECTORS = {
    name: bytes.fromhex(text)
    for name, text in json.loads(
        (REPOSITORY / "crates/dalton-types/tests/vectors.json").read_bytes()
    ).items()
}
AUDIT_VECTORS = json.loads((REPOSITORY / "crates/dalton-audit/tests/vectors.json").read_bytes())
AUDIT_GENESIS = from_json(Genesis, AUDIT_VECTORS["genesis"])
TIME_MS = AUDIT_GENESIS.time_ms + 1_000
ENTRY = BlockEntry((TIME_MS + 30_000).to_bytes(8, "big") + bytes(32), "applied")


def compute_hash(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def hash_value(value: object) -> bytes:
    return compute_hash(encode(value))


def derive_key(role: str, index: int) -> PrivateKey:
    return PrivateKey(
        compute_hash(len(role).to_bytes(4, "little") + role.encode() + index.to_bytes(8, "little"))
    )


class ValidatorSet:
    """Configuration `number` of a chain whose keys all change with each configuration."""

    def __init__(self, stakes: Iterable[int] = (1, 1, 1, 1), number: int = 0) -> None:
        validators = [
            GenesisValidator(f"v{index}", derive_key("validator", index).public_key, stake, 1)
            for index, stake in enumerate(stakes)
        ]
        self.genesis = replace(AUDIT_GENESIS, validators=tuple(validators))
        self.keys = [derive_key("validator", 1000 * number + i) for i in range(len(validators))]
        pairs = zip(self.keys, validators, strict=True)
        entries = tuple(ValidatorEntry(key.public_key, v.stake, None) for key, v in pairs)
        self.configuration = Configuration(number, self.genesis.parameters, entries)

    def create_header(self, entry: BlockEntry = ENTRY, **changes: Any) -> BlockHeader:
        zero, own_hash = bytes(32), hash_value(self.configuration)
        root, snapshot = compute_hash(b"\0" + encode(entry)), SnapshotId(0, zero)
        header = BlockHeader(
            1, 0, 5, zero, TIME_MS, zero, zero, 1, root, zero, snapshot, own_hash, own_hash, False
        )
        return replace(header, **changes)

    def encode_vote(self, target: VoteTarget, is_commit: bool = True) -> bytes:
        chain_id = hash_value(self.genesis)
        return chain_id + bytes([is_commit]) + encode(target) + TIME_MS.to_bytes(8, "little")

    def certify_header(
        self,
        header: BlockHeader,
        signers: Iterable[int] = (0, 1, 2),
        descendants: tuple[BlockHeader, ...] = (),
        is_commit: bool = True,
        view: int = 1,
    ) -> CertifiedHeader:
        last = (header, *descendants)[-1]
        target = VoteTarget(last.epoch, view, last.height, hash_value(last))
        data = self.encode_vote(target, is_commit)
        signatures = tuple(
            VoteSignature(i, TIME_MS, self.keys[i % len(self.keys)].sign_data(VOTE_DOMAIN, data))
            for i in signers
        )
        votes = QuorumCertificate("commit" if is_commit else "prepare", target, signatures)
        return CertifiedHeader(header, CommitProof(descendants, votes))

    def prove_successor(self, successor: Configuration, height: int = 3) -> ConfigurationProof:
        header = self.create_header(
            height=height, next_configuration_hash=hash_value(successor), ends_epoch=True
        )
        return ConfigurationProof(self.certify_header(header), successor)


def create_certificate(
    block: CertifiedHeader, *proofs: ConfigurationProof, entry: BlockEntry = ENTRY
) -> TransactionCertificate:
    return TransactionCertificate(1, proofs, block, InclusionProof(0, entry, ()))
