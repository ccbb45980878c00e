"""The rules of docs/accounts.md, for the accounts that the workload registered."""

from collections import Counter, defaultdict
from copy import deepcopy
from dataclasses import dataclass, field

from ..formats.accounts import (
    Control,
    Freeze,
    KeyAddition,
    KeyLimits,
    KeyOperation,
    KeyRemoval,
    KeyRotation,
    LimitChange,
    Naming,
    Recovery,
    RoleChange,
    Roles,
    Scopes,
    Threshold,
    Unfreeze,
)
from ..formats.ladders import LadderReplacement
from ..formats.transactions import Bid, Creation, Repayment, Result, Transaction, Transfer
from .clearing import permits_auction

DAY_MS = 86_400_000


@dataclass
class Key:
    # None for an owner.
    scopes: Scopes | None = None
    # By day.
    transferred_cents: Counter[int] = field(default_factory=Counter)
    # None unless the owners have set them.
    limits: KeyLimits | None = None


@dataclass
class Profile:
    keys: dict[bytes, Key]
    # None for the recorder's operator, whose roles are unknown.
    roles: Roles | None = None
    name: bytes = b""
    threshold: int = 1
    is_frozen: bool = False
    # If added again, these approve no proposal of the workload, whose lifetimes are short.
    removed_keys: set[bytes] = field(default_factory=set)
    # By auctioneer.
    exposure_limits: dict[bytes, int | None] = field(default_factory=dict)
    # Of the keys that a recovery has replaced, whose bids it may have spared.
    replaced_limits: dict[bytes, KeyLimits | None] = field(default_factory=dict)

    def get_limits(self, signers: frozenset[bytes]) -> KeyLimits | None:
        if len(signers) != 1:
            return None
        if not (key := self.keys.get(min(signers))):
            return self.replaced_limits.get(min(signers)) or KeyLimits()
        return key.limits or (KeyLimits() if key.scopes else None)

    def list_owners(self) -> set[bytes]:
        return {public_key for public_key, key in self.keys.items() if not key.scopes}

    def has_authority(self, transaction: Transaction, auctioneer: bytes | None) -> bool:
        """`auctioneer` is that of a bid. No scoped key of the workload manages an auction."""
        signers, operation = transaction.signers, transaction.operation
        if self.is_frozen and not isinstance(operation, Repayment):
            return False
        if transaction.proposal and signers & self.removed_keys:
            return False
        limits = self.get_limits(signers)
        if (
            isinstance(operation, Creation)
            and limits
            and not permits_auction(operation.terms, limits)
        ):
            return False
        if signers <= self.list_owners():
            return len(signers) >= self.threshold
        key = self.keys.get(min(signers))
        if len(signers) > 1 or transaction.proposal or not (key and (scopes := key.scopes)):
            return False
        match operation:
            case Transfer(recipient) if scopes.daily_limit_cents is not None:
                return not scopes.counterparties or recipient in scopes.counterparties
            case Bid() | LadderReplacement() if scopes.bid:
                return not scopes.counterparties or auctioneer in scopes.counterparties
        return scopes.repay and isinstance(operation, Repayment)

    def exceeds_limit(self, transaction: Transaction, time_ms: float) -> bool:
        key, transfer = self.keys.get(min(transaction.signers)), transaction.operation
        if not (key and key.scopes and isinstance(transfer, Transfer)):
            return False
        total_cents = key.transferred_cents[int(time_ms) // DAY_MS] + transfer.amount_cents
        return total_cents > (key.scopes.daily_limit_cents or 0)

    def lacks_role(self, role: Roles, certified_result: int) -> bool:
        if self.roles is None:
            return certified_result == Result.MISSING_ROLE
        return role not in self.roles

    def may_read(self, public_key: bytes, is_own_account: bool) -> bool:
        """The rules of docs/privacy.md."""
        if not (key := self.keys.get(public_key)):
            return False
        scopes = key.scopes or Scopes(read=True)
        if is_own_account:
            return scopes.read or scopes.bid or scopes.auction or scopes.repay
        return scopes.read and Roles.AUDITOR in (self.roles or Roles.NONE)

    def change_keys(self, operation: KeyOperation) -> Result:
        match operation:
            case KeyRemoval(key) | KeyRotation(key, _) if key not in self.keys:
                return Result.UNKNOWN_KEY
            case KeyAddition(key, _) | KeyRotation(_, key) if key in self.keys:
                return Result.KEY_EXISTS
            case LimitChange(keys) if any(key not in self.keys for key, _ in keys):
                return Result.UNKNOWN_KEY
            case LimitChange(keys, exposures):
                for key, limits in keys:
                    self.keys[key].limits = limits
                self.exposure_limits.update(exposures)
                self.replaced_limits.clear()
            case KeyAddition(key, scopes):
                self.keys[key] = Key(scopes)
            case KeyRotation(old_key, new_key):
                self.keys[new_key] = self.keys.pop(old_key)
                self.removed_keys.add(old_key)
            case KeyRemoval(key) if len(self.list_owners() - {key}) >= self.threshold:
                del self.keys[key]
                self.removed_keys.add(key)
            case Threshold(threshold) if 1 <= threshold <= len(self.list_owners()):
                self.threshold = threshold
            case _:
                return Result.INVALID_THRESHOLD
        return Result.APPLIED


class AccountModel:
    def __init__(self, recovery_delay_ms: int) -> None:
        self.recovery_delay_ms = recovery_delay_ms
        self.profiles: dict[bytes, Profile] = {}
        self.proposals: set[bytes] = set()
        # By account, the effective time and the new key.
        self.recoveries: dict[bytes, tuple[int, bytes]] = {}
        # By account, the block time and the result of each change.
        self.histories: dict[bytes, list[tuple[int, Profile]]] = defaultdict(list)

    def get_profile(self, account: bytes) -> Profile:
        if account not in self.profiles:
            self.profiles[account] = Profile({account: Key()})
        return self.profiles[account]

    def record_profile(self, account: bytes, time_ms: int) -> None:
        self.histories[account].append((time_ms, deepcopy(self.get_profile(account))))

    def list_profiles(self, account: bytes, start_ms: float, end_ms: float) -> list[Profile]:
        """Return each profile that `account` had from block time `start_ms` to `end_ms`."""
        profiles = [Profile({account: Key()})]
        for time_ms, profile in self.histories[account]:
            if time_ms < start_ms:
                profiles = [profile]
            elif time_ms <= end_ms:
                profiles.append(profile)
        return profiles

    def apply_recoveries(self, time_ms: int) -> list[bytes]:
        """Return the recovered accounts."""
        accounts = [item for item, (due_ms, _) in self.recoveries.items() if due_ms <= time_ms]
        for account in accounts:
            profile = self.get_profile(account)
            profile.removed_keys.update(profile.keys)
            profile.replaced_limits.update((item, key.limits) for item, key in profile.keys.items())
            profile.keys, profile.threshold = {self.recoveries.pop(account)[1]: Key()}, 1
            self.record_profile(account, time_ms)
        return accounts

    def find_failure(self, transaction: Transaction, result: int, time_ms: int) -> Result | None:
        """Return the result that precedes the operation's own. `result` is the certified one."""
        if transaction.proposal in self.proposals:
            return Result.PROPOSAL_ALREADY_EXECUTED
        if transaction.proposal:
            self.proposals.add(transaction.proposal)
        key = self.get_profile(transaction.sender).keys[min(transaction.signers)]
        transfer = transaction.operation
        if key.scopes and isinstance(transfer, Transfer) and result == Result.APPLIED:
            key.transferred_cents[time_ms // DAY_MS] += transfer.amount_cents
            self.record_profile(transaction.sender, time_ms)
        return None

    def execute_control(self, sender: bytes, control: Control, result: int, time_ms: int) -> int:
        """No control names the recorder's operator, so none gives `last_operator`."""
        account, profile = control.account, self.get_profile(control.account)
        role = Roles.RECOVERY if isinstance(control, Recovery) else Roles.OPERATOR
        match control:
            case _ if self.get_profile(sender).lacks_role(role, result):
                return Result.MISSING_ROLE
            case Naming(_, name):
                profile.name = name
            case _ if result == Result.CONTROLS_NOT_ENABLED and not self.recovery_delay_ms:
                return result
            case RoleChange(_, roles) if Roles.RECOVERY in roles:
                return Result.MISSING_ROLE
            case RoleChange(_, roles):
                profile.roles = roles
            case Freeze():
                profile.is_frozen = True
            case Unfreeze() | Recovery() if not profile.is_frozen:
                return Result.ACCOUNT_NOT_FROZEN
            case Unfreeze(_, False) if account in self.recoveries:
                return Result.RECOVERY_PENDING
            case Unfreeze():
                profile.is_frozen = False
                self.recoveries.pop(account, None)
            case Recovery(_, key):
                self.recoveries[account] = (time_ms + self.recovery_delay_ms, key)
        return Result.APPLIED
