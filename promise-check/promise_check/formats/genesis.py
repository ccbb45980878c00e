"""The genesis file, which is the only trusted input, and the endpoints file."""

import json
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .borsh import encode_bytes, encode_integer, require_condition
from .signatures import create_message, hash_sha256, is_signature_valid

# Validators by index, and archives by the negative numbers from -1.
Endpoints = dict[int, str]
# Registering an archive changes only the configuration's number, and a recovery also its quota.
CONFIGURATION_COUNT = 17
MAX_BATCH_QUOTA_BYTES = 8 << 20
ROLE_BITS = ("operator", "issuer", "recovery", "auditor")


@dataclass(frozen=True)
class Genesis:
    chain_id: bytes
    # By configuration number, and then by the count of recoveries before it.
    configuration_hashes: tuple[tuple[bytes, ...], ...]
    public_keys: tuple[bytes, ...]
    stakes: tuple[int, ...]
    block_interval_ms: int
    recovery_delay_ms: int = 0
    # None if the file has an account table.
    supply_cents: int | None = None

    def find_configuration_number(self, configuration_hash: bytes) -> int | None:
        entries = enumerate(self.configuration_hashes)
        return next((number for number, hashes in entries if configuration_hash in hashes), None)

    def sum_stake(self, validators: Iterable[int]) -> int:
        return sum(self.stakes[index] for index in set(validators))

    def get_max_faulty_stake(self) -> int:
        return (sum(self.stakes) - 1) // 3

    def is_quorum(self, validators: Iterable[int]) -> bool:
        return 3 * self.sum_stake(validators) > 2 * sum(self.stakes)

    def verify_signature(self, signer: int, domain: str, content: bytes, signature: bytes) -> None:
        require_condition(signer < len(self.stakes), f"signer {signer} is not a validator")
        message = create_message(domain, self.chain_id + content)
        require_condition(
            is_signature_valid(self.public_keys[signer], message, signature),
            f"invalid {domain} signature of validator {signer}",
        )

    def verify_quorum(self, signers: list[int]) -> None:
        require_condition(signers == sorted(set(signers)), f"signers {signers} are not ascending")
        require_condition(self.is_quorum(signers), f"signers {signers} are not a quorum")


def encode_parameters(document: dict[str, Any], recovery_count: int) -> bytes:
    """Return the parameters after `recovery_count` recoveries, and the number of validators."""
    quota_bytes = document["parameters"]["batch_quota_bytes"]
    for _ in range(recovery_count):
        quota_bytes += -1 if quota_bytes == MAX_BATCH_QUOTA_BYTES else 1
    parameters = (
        encode_integer(document["parameters"]["block_interval_ms"], 8)
        + encode_integer(quota_bytes, 4)
        + encode_integer(document["parameters"]["snapshot_interval_blocks"], 8)
        + encode_integer(len(document["validators"]), 4)
    )
    if capacity := document["parameters"].get("capacity"):
        rates = (capacity["sustained_bytes_per_s"], capacity["burst_bytes_per_s"])
        parameters = b"\xff" * 8 + b"".join(encode_integer(rate, 8) for rate in rates) + parameters
    if leaders := document["parameters"].get("recovery_leaders"):
        prefix = encode_integer(2**64 - 2, 8) + encode_integer(len(leaders), 4)
        parameters = prefix + b"".join(encode_integer(index, 2) for index in leaders) + parameters
    if controls := document["parameters"].get("operator_controls"):
        delay = encode_integer(controls["recovery_delay_ms"], 8)
        parameters = encode_integer(2**64 - 3, 8) + delay + parameters
    return parameters


def load_genesis(path: Path) -> Genesis:
    document = json.loads(path.read_bytes())
    validators, accounts = document["validators"], document["accounts"]
    controls = document["parameters"].get("operator_controls")
    encoding = bytearray([document["version"]]) + encode_bytes(document["chain_name"].encode())
    encoding += encode_integer(document["time_ms"], 8) + encode_parameters(document, 0)
    entries = b""
    for validator in validators:
        key_and_stake = bytes.fromhex(validator["public_key"])
        key_and_stake += encode_integer(validator["stake"], 8)
        encoding += encode_bytes(validator["name"].encode()) + key_and_stake
        encoding += encode_integer(validator["bond_cents"], 8)
        entries += b"\1" + key_and_stake + b"\0"
    encoding += encode_integer(len(accounts), 4)
    for account in accounts:
        encoding += bytes.fromhex(account["public_key"])
        encoding += encode_integer(account["balance_cents"], 8)
        roles = account["roles"]
        role_bits = sum(roles.get(name, False) << bit for bit, name in enumerate(ROLE_BITS))
        encoding += bytes([role_bits, roles["auctioneer"]])
    table = document["account_table"]
    encoding += b"\0" if table is None else b"\1" + bytes.fromhex(table["digest"])
    supply_cents = sum(item["balance_cents"] for item in accounts)
    supply_cents += sum(item["bond_cents"] for item in validators)
    return Genesis(
        chain_id=hash_sha256(bytes(encoding)),
        configuration_hashes=tuple(
            tuple(
                hash_sha256(
                    encode_integer(number, 8) + encode_parameters(document, count) + entries
                )
                for count in range(number + 1)
            )
            for number in range(CONFIGURATION_COUNT)
        ),
        public_keys=tuple(bytes.fromhex(validator["public_key"]) for validator in validators),
        stakes=tuple(validator["stake"] for validator in validators),
        block_interval_ms=document["parameters"]["block_interval_ms"],
        recovery_delay_ms=controls["recovery_delay_ms"] if controls else 0,
        supply_cents=None if table else supply_cents,
    )


def load_endpoints(path: Path) -> Endpoints:
    endpoints = json.loads(path.read_bytes())["endpoints"]
    return {endpoint["validator"]: endpoint["address"] for endpoint in endpoints}
