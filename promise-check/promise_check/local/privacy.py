"""Reads accounts at a validator with private reads, with every key of the random histories."""

import json
import time
from contextlib import closing, suppress
from http import HTTPStatus
from http.client import HTTPConnection

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ..checks.account_model import Profile
from ..checks.ledger_model import replay_chain
from ..checks.verdict import Verdict
from ..evidence import Evidence
from ..formats.borsh import encode_integer
from ..formats.genesis import Genesis
from ..formats.signatures import create_message, get_public_key
from ..history import get_time_ms

PRIVATE_VALIDATOR = 0
TOKEN_LIFETIME_MS = 3_600_000
TIMEOUT_S = 60
ROUTES = ("", "/profile", "/loans")
DENIALS = (HTTPStatus.UNAUTHORIZED, HTTPStatus.FORBIDDEN)


def sign_token(genesis: Genesis, account: bytes, key: Ed25519PrivateKey) -> str:
    fields = account + get_public_key(key) + b"\1" + encode_integer(PRIVATE_VALIDATOR, 2)
    fields += genesis.public_keys[PRIVATE_VALIDATOR]
    fields += encode_integer(int(get_time_ms()) + TOKEN_LIFETIME_MS, 8)
    return (fields + key.sign(create_message("read", genesis.chain_id + fields))).hex()


def fetch_path(address: str, path: str, token: str | None = None) -> tuple[int, bytes]:
    with closing(HTTPConnection(address, timeout=TIMEOUT_S)) as connection:
        connection.request("GET", path, headers={"Dalton-Token": token} if token else {})
        response = connection.getresponse()
        return response.status, response.read()


def fetch_answer(address: str, path: str, token: str | None, deadline: float) -> tuple[int, bytes]:
    """Repeat the request until `deadline` while the validator has no recent commit."""
    while True:
        status, body = fetch_path(address, path, token)
        if status != HTTPStatus.SERVICE_UNAVAILABLE or time.monotonic() > deadline:
            return status, body
        time.sleep(0.1)


def wait_until_healthy(address: str) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline:
        with suppress(OSError):
            if fetch_path(address, "/v1/health")[0] == HTTPStatus.OK:
                return
        time.sleep(0.1)


def is_profile_equal(body: bytes, expected: Profile) -> bool:
    (actual,) = json.loads(body)["statement"]["state"]["answer"]["account_profiles"]
    keys = {bytes.fromhex(key["public_key"]) for key in actual["keys"]}
    fields = keys, actual["name"].encode(), actual["threshold"], actual["is_frozen"]
    return fields == (set(expected.keys), expected.name, expected.threshold, expected.is_frozen)


def check_private_reads(evidence: Evidence, address: str) -> Verdict:
    """Exactly an account's current reading keys, and those of auditors, get its state."""
    verdict, profiles = Verdict(), replay_chain(evidence).accounts.profiles
    wait_until_healthy(address)
    stranger, allowed_count = next(iter(profiles)), 0
    deadline = time.monotonic() + TIMEOUT_S
    for account, key in (item for item in evidence.account_keys if item[0] in profiles):
        token = sign_token(evidence.genesis, account, key)
        for target, has_token in (account, True), (stranger, True), (account, False):
            may_read = profiles[account].may_read(get_public_key(key), target == account)
            is_allowed = has_token and may_read
            for route in ROUTES:
                path = f"/v1/accounts/{target.hex()}{route}"
                status, body = fetch_answer(address, path, token if has_token else None, deadline)
                is_kept = status == HTTPStatus.OK if is_allowed else status in DENIALS
                if is_kept and is_allowed and route == "/profile":
                    is_kept = is_profile_equal(body, profiles[target])
                allowed_count += is_allowed
                verdict.add_case(
                    is_kept,
                    f"{path} gives key {get_public_key(key).hex()} status {status} and {body!r}, "
                    f"with {has_token=} and {is_allowed=}",
                )
    verdict.note = f"{allowed_count} allowed"
    return verdict
