"""The test vectors that the Rust implementation generates."""

import json
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any, get_args

import pytest

from dalton_ledger import (
    DaltonError,
    EventCertificate,
    FormatError,
    Genesis,
    Transaction,
    TransactionCertificate,
    VerificationError,
    Verifier,
    save_certificate,
)
from dalton_ledger.certificates import TransactionResult
from dalton_ledger.chain import BlockHeader, Capacity, Parameters
from dalton_ledger.codec import decode, encode, from_json, to_json
from dalton_ledger.crypto import TRANSACTION_DOMAIN

from .chain import AUDIT_GENESIS, AUDIT_VECTORS, FORMAT_VECTORS, REPOSITORY, derive_key, hash_value

GENESIS = decode(Genesis, FORMAT_VECTORS["genesis"])


def assert_every_byte_matters(encoding: bytes, verify: Callable[[bytes], object]) -> None:
    verify(encoding)
    for index, byte in enumerate(encoding):
        with pytest.raises(DaltonError):
            verify(encoding[:index] + bytes([byte ^ 1]) + encoding[index + 1 :])
    for resized in (encoding[:-1], encoding + b"\0"):
        with pytest.raises(DaltonError):
            verify(resized)


def test_parameters_with_a_capacity() -> None:
    encoding = FORMAT_VECTORS["parameters_with_capacity"]
    parameters = decode(Parameters, encoding)
    assert parameters == Parameters(150, 1 << 20, 1024, Capacity(1_000_000, 2_000_000))
    assert encode(from_json(Parameters, to_json(parameters))) == encoding


def test_hashes_match() -> None:
    verifier = Verifier(GENESIS)
    assert verifier.chain_id == FORMAT_VECTORS["chain_id"]
    assert encode(verifier.get_configuration()) == FORMAT_VECTORS["configuration"]
    header = decode(BlockHeader, FORMAT_VECTORS["header"])
    assert hash_value(header) == FORMAT_VECTORS["header_hash"]
    assert Transaction.from_bytes(FORMAT_VECTORS["transfer"]).id == FORMAT_VECTORS["transfer_id"]


@pytest.mark.parametrize("name", ["transfer", "register_account", "announce_auction", "bid"])
def test_signing_reproduces_the_transaction(name: str) -> None:
    body = Transaction.from_bytes(FORMAT_VECTORS[name]).body
    keys = (derive_key("account", index) for index in range(8))
    key = next(key for key in keys if key.public_key == body.sender)
    assert name == body.operation.KIND
    assert encode(body) + key.sign_data(TRANSACTION_DOMAIN, encode(body)) == FORMAT_VECTORS[name]
    assert_every_byte_matters(FORMAT_VECTORS[name], Transaction.from_bytes)


def test_transaction_certificate_fails_if_any_byte_changes() -> None:
    transaction_id = Transaction.from_bytes(FORMAT_VECTORS["announce_auction"]).id
    verify = Verifier(GENESIS).verify_transaction
    assert_every_byte_matters(
        FORMAT_VECTORS["certificate"],
        lambda data: verify(decode(TransactionCertificate, data), transaction_id),
    )


@pytest.mark.parametrize("vector", AUDIT_VECTORS["certificates"])
def test_event_certificate_fails_if_any_byte_changes(vector: Any, tmp_path: Path) -> None:
    certificate = from_json(EventCertificate, vector["json"])
    assert encode(certificate).hex() == vector["encoding"]
    save_certificate(tmp_path / "event.json", certificate)
    assert json.loads((tmp_path / "event.json").read_bytes()) == vector["json"]
    verify = Verifier(AUDIT_GENESIS).verify_event
    assert_every_byte_matters(encode(certificate), lambda d: verify(decode(EventCertificate, d)))


def test_certificates_prove_only_their_subject() -> None:
    verifier, vectors = Verifier(AUDIT_GENESIS), AUDIT_VECTORS["certificates"]
    award, _, result = (from_json(EventCertificate, vector["json"]) for vector in vectors[:3])
    fields = vectors[0]["json"]["event_proof"]["event"]["settlement"]
    auction_id, bidder = bytes.fromhex(fields["auction_id"]), bytes.fromhex(fields["bidder"])
    ((loan_id, amount),) = verifier.verify_settlement(award, auction_id, bidder).list_awards()
    assert (loan_id.index, amount.amount_cents, amount.rate_ppm) == (1, 400, 42_150)
    assert verifier.verify_result(result, auction_id).phase.KIND == "settled"
    for subject in [(auction_id, bytes(32)), (bytes(32), bidder)]:
        with pytest.raises(VerificationError, match="not the settlement"):
            verifier.verify_settlement(award, *subject)
    for certificate, expected_id in [(result, bytes(32)), (award, auction_id)]:
        with pytest.raises(VerificationError, match="not the result"):
            verifier.verify_result(certificate, expected_id)


def test_result_codes_match_the_documentation() -> None:
    rows = re.findall(r"^\| (\d+) \| `(\w+)`", (REPOSITORY / "docs/ledger.md").read_text(), re.M)
    assert [(int(code), name) for code, name in rows] == list(
        enumerate(get_args(TransactionResult))
    )


def test_huge_count_fails_without_allocating() -> None:
    with pytest.raises(FormatError, match="length of input"):
        decode(TransactionCertificate, b"\1\xff\xff\xff\xff")
