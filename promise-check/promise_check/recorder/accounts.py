"""Accounts that get money and keys, lose a key to a thief, and are frozen and recovered."""

import asyncio
import os

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ..formats.accounts import (
    Freeze,
    Issue,
    KeyAddition,
    KeyRemoval,
    Recovery,
    Scopes,
    Threshold,
    Unfreeze,
)
from ..formats.borsh import encode_integer
from ..formats.signatures import get_public_key
from ..formats.transactions import (
    Operation,
    Registration,
    Result,
    Transfer,
    encode_operation,
    sign_jointly,
)
from ..history import get_time_ms
from .client import LIFETIME_MS, Client

THEFT_INTERVAL_S = 0.2
PROPOSAL_LIFETIME_MS = 3_600_000


class AccountLifecycle:
    def __init__(self, operator: Client, recipient: bytes) -> None:
        self.operator, self.recipient = operator, recipient
        self.keys = [Ed25519PrivateKey.generate() for _ in range(4)]
        self.account = get_public_key(self.keys[0])

    def sign_copies(
        self, operation: Operation, *key_lists: list[Ed25519PrivateKey], is_proposal: bool = False
    ) -> list[bytes]:
        """Return one transaction per list of signers, all with the same id."""
        expiry_ms = int(get_time_ms()) + LIFETIME_MS
        fields = self.operator.chain_id + self.account + os.urandom(16)
        fields += encode_integer(expiry_ms, 8) + encode_operation(operation)
        proposal_expiry_ms = expiry_ms + PROPOSAL_LIFETIME_MS if is_proposal else None
        return [sign_jointly(keys, fields, proposal_expiry_ms) for keys in key_lists]

    async def submit_operation(
        self, operation: Operation, *keys: Ed25519PrivateKey, is_proposal: bool = False
    ) -> None:
        """A stranger's copy goes first, and must not suppress the real one."""
        forged, real = self.sign_copies(
            operation, [Ed25519PrivateKey.generate()], list(keys), is_proposal=is_proposal
        )
        self.operator.send_transaction(forged, fanout=2)
        await self.operator.submit_transaction(real)

    async def send_thefts(self) -> None:
        """Each races the change that ends its key's authority."""
        while True:
            for keys in self.keys[:1], self.keys[:2], self.keys[2:3]:
                self.operator.send_transaction(
                    self.sign_copies(Transfer(self.recipient, 1), keys)[0]
                )
                await asyncio.sleep(THEFT_INTERVAL_S)

    async def run_lifecycle(self) -> None:
        (first, second, scoped, recovered), commit = self.keys, self.operator.commit_operation
        await commit(Registration(self.account))
        issue = Issue(self.account, 1000, os.urandom(8).hex().encode())
        await asyncio.gather(
            commit(issue),
            commit(issue),
            self.submit_operation(KeyAddition(get_public_key(second)), first),
            self.submit_operation(
                KeyAddition(get_public_key(scoped), Scopes(daily_limit_cents=100)), first
            ),
        )
        async with asyncio.TaskGroup() as group:
            thief = group.create_task(self.send_thefts())
            transfer = Transfer(self.recipient, 60)
            await asyncio.gather(
                self.submit_operation(Threshold(2), first),
                self.submit_operation(transfer, scoped),
                self.submit_operation(transfer, scoped),
            )
            await self.submit_operation(
                KeyRemoval(get_public_key(scoped)), second, first, is_proposal=True
            )
            await commit(Freeze(self.account))
            await commit(Recovery(self.account, get_public_key(recovered)))
            while await commit(Unfreeze(self.account)) == Result.RECOVERY_PENDING:
                pass
            await self.submit_operation(transfer, recovered)
            thief.cancel()


async def run_account_lifecycles(operator: Client, recipient: bytes) -> None:
    while True:
        await AccountLifecycle(operator, recipient).run_lifecycle()
