"""Seeded histories of a few accounts, with every operation on keys, roles and money, and bids.

A seed fixes a history's operations and signers. They are sent without waiting, so they race each
other, the cutoffs and the faults.
"""

import asyncio
import itertools
import os
from dataclasses import replace
from random import Random

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ..checks.account_model import AccountModel
from ..formats.accounts import (
    Control,
    Freeze,
    Issue,
    KeyAddition,
    KeyLimits,
    KeyOperation,
    KeyRemoval,
    KeyRotation,
    LimitChange,
    Naming,
    Recovery,
    Redemption,
    RoleChange,
    Roles,
    Scopes,
    Threshold,
    Unfreeze,
)
from ..formats.auctions import BidContent, SealedAuction, encode_plaintext
from ..formats.borsh import encode_integer
from ..formats.ladders import LadderReplacement
from ..formats.signatures import get_public_key
from ..formats.transactions import (
    Bid,
    Creation,
    Operation,
    Registration,
    Result,
    Transaction,
    Transfer,
    encode_operation,
    sign_jointly,
)
from ..history import get_time_ms
from .client import Client
from .sealed_auctions import (
    LOT_CENTS,
    RATE_TICK_PPM,
    SealedAuctionWorkload,
    choose_terms,
    create_sealer,
    seal_ladder,
)

ACCOUNT_COUNT = 3
KEY_COUNT = 4
STEP_COUNT = 240
STEP_INTERVAL_MS = 40
STEPS_PER_LIMIT_STEP = 10
NOTICES_MS = (6500, 9000)
LIFETIME_MS = 2500
LADDER_SHARE = 0.2
FUNDING_CENTS = 20 * LOT_CENTS
PROPOSAL_EXPIRY_STEP_MS = 30_000
# The second transaction of a proposal expires a step later, and the readback waits for that.
REPEATED_PROPOSAL_HISTORY_COUNT = 2


class AccountHistory:
    def __init__(self, seed: int, operator: Client, sealed: SealedAuctionWorkload) -> None:
        self.random, self.operator, self.sealed = Random(seed), operator, sealed
        self.limit_random = Random(f"limits {seed}")
        self.ladder_random = Random(f"ladders {seed}")
        keys = [Ed25519PrivateKey.generate() for _ in range(ACCOUNT_COUNT * KEY_COUNT)]
        self.private_keys = {get_public_key(key): key for key in keys}
        pools = (list(self.private_keys)[index::ACCOUNT_COUNT] for index in range(ACCOUNT_COUNT))
        self.key_pools = {pool[0]: pool for pool in pools}
        self.accounts = list(self.key_pools)
        # The state if all steps commit in order. It only steers the choice of signers.
        self.model = AccountModel(recovery_delay_ms=1000)

    def choose_flag(self, probability: float) -> bool:
        return self.random.random() < probability

    def choose_roles(self) -> Roles:
        roles = (Roles.OPERATOR, Roles.ISSUER, Roles.AUDITOR)
        return Roles(sum(role for role in roles if self.choose_flag(0.6)))

    def choose_scopes(self) -> Scopes:
        parties = [*self.accounts, self.sealed.auctioneer.public_key]
        return Scopes(
            bid=self.choose_flag(0.6),
            repay=self.choose_flag(0.1),
            read=self.choose_flag(0.2),
            daily_limit_cents=self.random.choice((None, FUNDING_CENTS // 4, FUNDING_CENTS // 2)),
            counterparties=tuple(self.random.sample(parties, self.random.choice((0, 0, 2)))),
        )

    def choose_operation(self, sender: bytes) -> Operation:
        random, target = self.random, self.random.choice(self.accounts)
        key, other_key = random.choices(self.key_pools[sender], k=2)
        if self.choose_flag(0.8):
            other_key = random.choice(list(self.model.get_profile(sender).keys))
        cents = random.randrange(FUNDING_CENTS // random.choice((1, 4, 4, 4)))
        number = random.choice(("r%d", "R%d")) % random.randrange(30)
        reference = f"{self.accounts[0].hex()} {number}".encode()
        roles = self.choose_roles() | (Roles.RECOVERY if self.choose_flag(0.1) else Roles.NONE)
        payload = b"" if self.choose_flag(0.9) else None
        weights: dict[Operation, int] = {
            KeyAddition(key, self.choose_scopes() if self.choose_flag(0.6) else None): 10,
            KeyRemoval(other_key): 6,
            KeyRotation(other_key, key): 10,
            Threshold(random.randrange(4)): 3,
            Freeze(target): 3,
            Unfreeze(target, self.choose_flag(0.2)): 12,
            Recovery(target, random.choice(self.key_pools[target])): 4,
            RoleChange(target, roles): 3,
            Naming(target, number.encode()): 1,
            Issue(target, cents, reference): 6,
            Redemption(cents, reference): 6,
            Transfer(target, cents): 12,
            Bid(b"", random.randrange(3), random.randrange(1, 4), payload): 25,
        }
        return random.choices(list(weights), list(weights.values()))[0]

    def choose_signers(self, sender: bytes, operation: Operation) -> list[bytes]:
        pool, profile = self.key_pools[sender], self.model.get_profile(sender)
        if self.choose_flag(0.15):
            return self.random.sample(pool, self.random.choice((1, 1, 2)))
        if self.choose_flag(0.7 if isinstance(operation, Bid | Transfer) else 0.1):
            return [self.random.choice(list(profile.keys))]
        owners = [key for key in pool if key in profile.list_owners()]
        return self.random.sample(owners, self.random.randint(profile.threshold, len(owners)))

    def seal_bid(self, sender: bytes, bid: Bid, auction: SealedAuction) -> Bid:
        lot_count, payload = self.random.randrange(1, 4), None
        if bid.payload is not None:
            sealer = create_sealer(self.private_keys[sender], self.operator.chain_id, auction)
            # The negative rate is outside the default limits of a scoped key.
            rate_ppm = self.limit_random.choice((0, 0, -RATE_TICK_PPM))
            plaintext = encode_plaintext(BidContent(lot_count * LOT_CENTS, rate_ppm))
            payload = sealer.seal_bid(bid.bid_id, bid.version, plaintext)
            self.operator.connections[0].history.write_record("sealed", 0, 0, plaintext + payload)
        return Bid(auction.id, bid.bid_id, bid.version, payload)

    def convert_to_ladder(
        self, sender: bytes, bid: Bid, auctions: list[SealedAuction]
    ) -> LadderReplacement:
        auction = next(item for item in auctions if item.id == bid.auction_id)
        sealer = create_sealer(self.private_keys[sender], self.operator.chain_id, auction)
        rates_ppm = () if bid.payload is None else (0, -RATE_TICK_PPM, RATE_TICK_PPM)
        steps = [BidContent(LOT_CENTS, rate_ppm) for rate_ppm in rates_ppm]
        history = self.operator.connections[0].history
        ladder = seal_ladder(history, sealer, auction.id, bid.version, steps)
        return LadderReplacement(os.urandom(32), (ladder,))

    def predict_effect(self, transaction: Transaction, time_ms: int) -> None:
        profile, operation = self.model.get_profile(transaction.sender), transaction.operation
        if isinstance(operation, KeyOperation) and profile.has_authority(transaction, None):
            profile.change_keys(operation)
        elif isinstance(operation, Control) and profile.has_authority(transaction, None):
            self.model.execute_control(transaction.sender, operation, Result.APPLIED, time_ms)
        self.model.apply_recoveries(time_ms)

    def sign_step(self, time_ms: int, auctions: list[SealedAuction]) -> list[bytes]:
        """Return one transaction, or two that execute the same proposal."""
        sender = self.random.choice(self.accounts)
        operation = self.choose_operation(sender)
        if isinstance(operation, Control | Issue) and self.choose_flag(0.7):
            sender = self.operator.public_key
            self.predict_effect(Transaction(b"", sender, operation, frozenset([sender])), time_ms)
            return [self.operator.sign_operation(operation, LIFETIME_MS)]
        if isinstance(operation, Bid):
            operation = self.seal_bid(sender, operation, self.random.choice(auctions))
        signers = self.choose_signers(sender, operation)
        if isinstance(operation, Bid) and self.ladder_random.random() < LADDER_SHARE:
            operation = self.convert_to_ladder(sender, operation, auctions)
        transaction = Transaction(b"", sender, operation, frozenset(signers))
        keys = [self.private_keys[key] for key in signers]
        if signers == [sender] and self.choose_flag(0.5):
            self.predict_effect(transaction, time_ms)
            return [self.operator.sign_operation(operation, LIFETIME_MS, keys[0])]
        expiries_ms, proposal_ms = [int(get_time_ms()) + LIFETIME_MS], None
        if self.choose_flag(0.15):
            expiries_ms.append(proposal_ms := expiries_ms[0] + PROPOSAL_EXPIRY_STEP_MS)
            transaction = replace(transaction, proposal=b"any")
        self.predict_effect(transaction, time_ms)
        prefix = self.operator.chain_id + sender + os.urandom(16)
        suffix = encode_operation(operation)
        return [
            sign_jointly(keys, prefix + encode_integer(expiry_ms, 8) + suffix, proposal_ms)
            for expiry_ms in expiries_ms
        ]

    def sign_limit_step(self) -> bytes:
        """Return a change of a key's limits, or a creation that those may deny authority."""
        random = self.limit_random
        sender = random.choice(self.accounts)
        profile = self.model.get_profile(sender)
        key, signers = random.choice(list(profile.keys)), profile.list_owners()
        limits = KeyLimits(random.randrange(5) * LOT_CENTS, random.choice((0, -RATE_TICK_PPM)))
        operation: Operation = LimitChange(((key, random.choice((None, limits))),))
        if random.random() < 0.3:
            operation, signers = Creation(choose_terms([])), {key}
        prefix = self.operator.chain_id + sender + os.urandom(16)
        expiry = encode_integer(int(get_time_ms()) + LIFETIME_MS, 8)
        keys = [self.private_keys[signer] for signer in signers]
        return sign_jointly(keys, prefix + expiry + encode_operation(operation), None)

    async def create_account(self, account: bytes) -> None:
        for key in self.key_pools[account]:
            frame = account + self.private_keys[key].private_bytes_raw()
            self.operator.connections[0].history.write_record("key", 0, 0, frame)
        roles = self.model.get_profile(account).roles = self.choose_roles()
        await self.operator.commit_operation(Registration(account))
        await asyncio.gather(
            self.operator.commit_operation(RoleChange(account, roles)),
            self.operator.commit_operation(Issue(account, FUNDING_CENTS, account.hex().encode())),
        )

    async def create_auction(self, notice_ms: int) -> SealedAuction:
        while True:
            terms = replace(choose_terms([], notice_ms), open_ms=0)
            if not terms.is_auctioneer_lending and (
                item := await self.sealed.create_auction(terms)
            ):
                return item

    async def send_steps(self, group: asyncio.TaskGroup, repeats_proposals: bool) -> None:
        await asyncio.gather(*map(self.create_account, self.accounts))
        auctions = await asyncio.gather(*map(self.create_auction, NOTICES_MS))
        for step in range(STEP_COUNT):
            transactions = self.sign_step(step * STEP_INTERVAL_MS, auctions)
            for transaction in transactions[: 1 + repeats_proposals]:
                group.create_task(self.operator.submit_transaction(transaction))
            if step % STEPS_PER_LIMIT_STEP == 0:
                group.create_task(self.operator.submit_transaction(self.sign_limit_step()))
            await asyncio.sleep(STEP_INTERVAL_MS / 1000)


async def run_account_histories(
    first_seed: int, operator: Client, sealed: SealedAuctionWorkload, group: asyncio.TaskGroup
) -> None:
    for index in itertools.count():
        history = AccountHistory(first_seed + index, operator, sealed)
        await history.send_steps(group, index < REPEATED_PROPOSAL_HISTORY_COUNT)
