"""Validly signed certificates that break one rule each. `dalton verify` must agree on all."""

import hashlib
import json
import subprocess
from dataclasses import replace
from pathlib import Path

import pytest
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from dalton_ledger import (
    Client,
    Endpoint,
    Genesis,
    TransactionCertificate,
    VerificationError,
    Verifier,
    save_certificate,
)
from dalton_ledger.certificates import BlockEntry
from dalton_ledger.chain import BlockHeader, CertifiedHeader, ConfigurationProof
from dalton_ledger.codec import to_json
from dalton_ledger.crypto import VOTE_DOMAIN

from .chain import ENTRY, TIME_MS, ValidatorSet, compute_hash, create_certificate, hash_value
from .cluster import DALTON

GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
ORDER_8_POINT = bytes.fromhex("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")
NONCANONICAL_IDENTITY = (2**255 - 18).to_bytes(32, "little")

FIRST, SECOND = ValidatorSet(), ValidatorSet(number=1)
HEADER = FIRST.create_header()
BLOCK = FIRST.certify_header(HEADER)
PROOF = FIRST.prove_successor(SECOND.configuration)
SECOND_BLOCK = SECOND.certify_header(SECOND.create_header(epoch=1))
VOTE_MESSAGE = (
    bytes([len(VOTE_DOMAIN)])
    + VOTE_DOMAIN
    + compute_hash(FIRST.encode_vote(BLOCK.proof.votes.target))
)


def sign_with_torsion(point: bytes, extra_scalar: int = 0) -> bytes:
    """Signs as validator 0 with `R = point`, which is the nonce 0 once the cofactor clears it."""
    key = FIRST.keys[0]
    digest = int.from_bytes(hashlib.sha512(key.get_seed()).digest()[:32], "little")
    secret = digest & (2**254 - 8) | 2**254
    challenge = hashlib.sha512(point + key.public_key + VOTE_MESSAGE).digest()
    scalar = int.from_bytes(challenge, "little") * secret % GROUP_ORDER + extra_scalar
    return point + scalar.to_bytes(32, "little")


def replace_signature(signature: bytes) -> CertifiedHeader:
    votes = BLOCK.proof.votes
    signers = (replace(votes.signers[0], signature=signature), *votes.signers[1:])
    return replace(BLOCK, proof=replace(BLOCK.proof, votes=replace(votes, signers=signers)))


def certify_descendants(count: int, **changes: object) -> CertifiedHeader:
    headers: list[BlockHeader] = [HEADER]
    for _ in range(count):
        fields = {"parent_hash": hash_value(headers[-1]), "height": headers[-1].height + 1}
        headers.append(FIRST.create_header(ENTRY, **fields | changes))
    return FIRST.certify_header(HEADER, descendants=tuple(headers[1:]))


def certify_lifetime(lifetime_ms: int) -> TransactionCertificate:
    entry = BlockEntry((TIME_MS + lifetime_ms).to_bytes(8, "big") + bytes(32), "applied")
    return create_certificate(FIRST.certify_header(FIRST.create_header(entry)), entry=entry)


def certify_signers(*signers: int) -> TransactionCertificate:
    return create_certificate(FIRST.certify_header(HEADER, signers))


VALID = create_certificate(BLOCK)
THIRD = ValidatorSet(number=2)
# For each case, the certificate and a pattern of its error, or None if it is valid.
CASES: dict[str, tuple[TransactionCertificate, str | None]] = {
    "plain": (VALID, None),
    "63 descendants": (create_certificate(certify_descendants(63)), None),
    "longest lifetime": (certify_lifetime(120_000), None),
    "new validators": (create_certificate(SECOND_BLOCK, PROOF), None),
    "torsion": (create_certificate(replace_signature(sign_with_torsion(ORDER_8_POINT))), None),
    "noncanonical R": (
        create_certificate(replace_signature(sign_with_torsion(NONCANONICAL_IDENTITY))),
        None,
    ),
    "noncanonical S": (
        create_certificate(replace_signature(sign_with_torsion(ORDER_8_POINT, GROUP_ORDER))),
        "signature",
    ),
    "version": (replace(VALID, version=2), "certificate version"),
    "header version": (
        create_certificate(FIRST.certify_header(replace(HEADER, version=2))),
        "header version",
    ),
    "prepare votes": (
        create_certificate(FIRST.certify_header(HEADER, is_commit=False)),
        "not commit votes",
    ),
    "no quorum": (certify_signers(0, 1), "stake"),
    "repeated signer": (certify_signers(0, 1, 1), "repeated or out of order"),
    "unordered signers": (certify_signers(1, 0, 2), "repeated or out of order"),
    "unknown signer": (certify_signers(0, 1, 2, 4), "4"),
    "64 descendants": (create_certificate(certify_descendants(64)), "64 descendants"),
    "unrelated descendant": (
        create_certificate(certify_descendants(1, parent_hash=bytes(32))),
        "not a child",
    ),
    "descendant in the next epoch": (
        create_certificate(certify_descendants(1, epoch=1)),
        "not the epoch",
    ),
    "another time": (
        create_certificate(replace(BLOCK, header=replace(HEADER, time_ms=1))),
        "another block",
    ),
    "another result": (
        create_certificate(BLOCK, entry=replace(ENTRY, result="bid_late")),
        "Merkle path",
    ),
    "index": (replace(VALID, inclusion=replace(VALID.inclusion, index=1)), "at index 1"),
    "long path": (
        replace(VALID, inclusion=replace(VALID.inclusion, path=(bytes(32),))),
        "Merkle path",
    ),
    "short path": (
        create_certificate(FIRST.certify_header(replace(HEADER, transaction_count=2))),
        "Merkle path",
    ),
    "lifetime": (certify_lifetime(120_001), "after the block time"),
    "missing proof": (create_certificate(SECOND_BLOCK), "not the trusted one"),
    "retired signers": (create_certificate(BLOCK, PROOF), "not the trusted one"),
    "self-appointed validators": (
        create_certificate(SECOND_BLOCK, replace(PROOF, block=BLOCK)),
        "configuration 1 does not follow",
    ),
    "skipped number": (
        create_certificate(
            THIRD.certify_header(THIRD.create_header(epoch=1)),
            FIRST.prove_successor(THIRD.configuration),
        ),
        "configuration 2 does not follow",
    ),
}


def is_accepted_by_rust(
    directory: Path, genesis: Genesis, certificate: TransactionCertificate
) -> bool:
    (directory / "genesis.json").write_text(json.dumps(to_json(genesis)))
    save_certificate(directory / "certificate.json", certificate)
    command = [DALTON, "verify", "certificate.json", "--genesis", "genesis.json"]
    process = subprocess.run(command, cwd=directory, capture_output=True, check=False)
    assert process.returncode in (0, 6), process
    return process.returncode == 0


@pytest.mark.parametrize("name", CASES)
def test_both_verifiers_agree(name: str, tmp_path: Path) -> None:
    (certificate, failure), verifier = CASES[name], Verifier(FIRST.genesis)
    entry = certificate.inclusion.entry
    if failure is None:
        assert verifier.verify_transaction(certificate, entry.id) == entry
    else:
        with pytest.raises(VerificationError, match=failure):
            verifier.verify_transaction(certificate, entry.id)
    assert is_accepted_by_rust(tmp_path, FIRST.genesis, certificate) == (failure is None)


@pytest.mark.parametrize("point", [ORDER_8_POINT, NONCANONICAL_IDENTITY])
def test_openssl_refuses_the_zip_215_signatures(point: bytes) -> None:
    key = Ed25519PublicKey.from_public_bytes(FIRST.keys[0].public_key)
    key.verify(BLOCK.proof.votes.signers[0].signature, VOTE_MESSAGE)
    with pytest.raises(InvalidSignature):
        key.verify(sign_with_torsion(point), VOTE_MESSAGE)


def verify_block(verifier: Verifier, block: CertifiedHeader, *proofs: ConfigurationProof) -> None:
    verifier.verify_transaction(create_certificate(block, *proofs), ENTRY.id)


def test_quorum_is_more_than_two_thirds_of_the_stake() -> None:
    validators = ValidatorSet(stakes=(6, 1, 1, 1))
    verifier, header = Verifier(validators.genesis), validators.create_header()
    verify_block(verifier, validators.certify_header(header, (0, 1)))
    for signers in [(0,), (1, 2, 3)]:
        with pytest.raises(VerificationError, match="stake"):
            verify_block(verifier, validators.certify_header(header, signers))


def test_certificate_is_for_one_transaction_and_chain() -> None:
    with pytest.raises(VerificationError, match="another transaction"):
        Verifier(FIRST.genesis).verify_transaction(VALID, bytes(40))
    with pytest.raises(VerificationError, match="signature"):
        Verifier(replace(FIRST.genesis, chain_name="other")).verify_transaction(VALID, ENTRY.id)


def test_retired_validators_certify_only_their_term() -> None:
    verifier = Verifier(FIRST.genesis)
    verify_block(verifier, SECOND_BLOCK, PROOF)
    verify_block(verifier, PROOF.block)
    verify_block(verifier, FIRST.certify_header(replace(HEADER, height=2, time_ms=TIME_MS - 1)))
    for header in (replace(HEADER, time_ms=TIME_MS - 1), replace(HEADER, height=2)):
        with pytest.raises(VerificationError, match="outside the term"):
            verify_block(verifier, FIRST.certify_header(header))
    fork = replace(FIRST.configuration, number=1)
    header = FIRST.create_header(
        height=2, time_ms=1, next_configuration_hash=hash_value(fork), ends_epoch=True
    )
    fork_proof = replace(PROOF, block=FIRST.certify_header(header), configuration=fork)
    fork_block = FIRST.certify_header(replace(HEADER, epoch=1, configuration_hash=hash_value(fork)))
    verify_block(Verifier(FIRST.genesis), fork_block, fork_proof)
    with pytest.raises(VerificationError, match="not the trusted one"):
        verify_block(verifier, fork_block, fork_proof)


def test_a_checkpoint_retires_validators_also_for_later_clients() -> None:
    checkpoint = replace(FIRST.genesis, checkpoint=(PROOF,))
    forged_block = FIRST.certify_header(replace(HEADER, height=PROOF.block.header.height + 1))
    # A client connects only when it is first used.
    endpoints = [Endpoint(0, "http://127.0.0.1:1")]
    with Client(FIRST.genesis, endpoints) as client:
        verify_block(client.verifier, forged_block)
    assert Verifier(checkpoint).chain_id == Verifier(FIRST.genesis).chain_id
    verify_block(Verifier(checkpoint), SECOND_BLOCK, PROOF)
    for genesis in (checkpoint, FIRST.genesis):
        with (
            Client(genesis, endpoints) as client,
            pytest.raises(VerificationError, match="outside the term"),
        ):
            verify_block(client.verifier, forged_block)
    with Client(FIRST.genesis, endpoints, stores_checkpoint=False) as client:
        verify_block(client.verifier, forged_block)


def test_chain_recovery_needs_the_approvals_of_a_quorum() -> None:
    recovered = ValidatorSet()
    recovered.configuration = replace(FIRST.configuration, number=1)
    block = recovered.certify_header(recovered.create_header(epoch=1))
    proof = FIRST.prove_successor(recovered.configuration)
    unapproved, approved = (
        replace(proof, block=FIRST.certify_header(proof.block.header, signers, view=2**64 - 1))
        for signers in ((0, 1), (0, 1, 2))
    )
    with pytest.raises(VerificationError, match="a quorum needs 3"):
        verify_block(Verifier(FIRST.genesis), block, unapproved)
    verify_block(Verifier(FIRST.genesis), block, approved)


def test_configuration_proof_must_end_its_epoch() -> None:
    validators, successor = ValidatorSet(), ValidatorSet(number=1).configuration
    proof = validators.prove_successor(successor)
    block = validators.certify_header(replace(proof.block.header, ends_epoch=False))
    with pytest.raises(VerificationError, match="configuration 1 does not follow"):
        verify_block(Verifier(validators.genesis), SECOND_BLOCK, replace(proof, block=block))
    verify_block(Verifier(validators.genesis), SECOND_BLOCK, proof)
