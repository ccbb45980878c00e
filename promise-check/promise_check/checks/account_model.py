"""The rules of docs/accounts.md, for the accounts that the workload registered."""

from collections import Counter
from dataclasses import dataclass, field

from ..formats.accounts import (
    AccountOperation,
    Freeze,
    Issue,
    KeyAddition,
    KeyRemoval,
    Recovery,
    Threshold,
    Unfreeze,
)
from ..formats.transactions import Result, Transaction, Transfer

DAY_MS = 86_400_000


@dataclass
class Profile:
    # Each key's daily limit, which is None for an owner.
    keys: dict[bytes, int | None]
    threshold: int = 1
    is_frozen: bool = False
    # The effective time and the new key.
    recovery: tuple[int, bytes] | None = None
    # By key and day.
    transferred_cents: Counter[tuple[bytes, int]] = field(default_factory=Counter)

    def list_owners(self) -> set[bytes]:
        return {key for key, limit_cents in self.keys.items() if limit_cents is None}

    def has_authority(self, transaction: Transaction) -> bool:
        signers, owners = transaction.signers, self.list_owners()
        is_scoped = len(signers) == 1 and signers <= self.keys.keys() - owners
        return not self.is_frozen and (
            (is_scoped and isinstance(transaction.operation, Transfer) and not transaction.proposal)
            or (signers <= owners and len(signers) >= self.threshold)
        )


class AccountModel:
    def __init__(self, recovery_delay_ms: int) -> None:
        self.recovery_delay_ms = recovery_delay_ms
        self.profiles: dict[bytes, Profile] = {}
        self.proposals: set[bytes] = set()
        self.references: set[bytes] = set()

    def get_profile(self, account: bytes, time_ms: int) -> Profile:
        profile = self.profiles.get(account) or Profile({account: None})
        if profile.recovery and profile.recovery[0] <= time_ms:
            profile = Profile({profile.recovery[1]: None}, is_frozen=True)
        self.profiles[account] = profile
        return profile

    def find_failure(self, transaction: Transaction, result: int, time_ms: int) -> Result | None:
        """Return the result that precedes the operation's own. `result` is the certified one."""
        if transaction.proposal in self.proposals:
            return Result.PROPOSAL_ALREADY_EXECUTED
        if transaction.proposal:
            self.proposals.add(transaction.proposal)
        profile, operation = self.get_profile(transaction.sender, time_ms), transaction.operation
        for key in transaction.signers:
            if (
                isinstance(operation, Transfer)
                and (limit_cents := profile.keys.get(key)) is not None
            ):
                total_cents = (
                    profile.transferred_cents[key, time_ms // DAY_MS] + operation.amount_cents
                )
                if total_cents > limit_cents:
                    return Result.TRANSFER_LIMIT_EXCEEDED
                if result == Result.APPLIED:
                    profile.transferred_cents[key, time_ms // DAY_MS] = total_cents
        return None

    def execute_operation(
        self, sender: bytes, operation: AccountOperation, result: int, time_ms: int
    ) -> int:
        """The operator's roles are unknown, so a certified lack of them is taken as given."""
        if result in (Result.MISSING_ROLE, Result.CONTROLS_NOT_ENABLED):
            return result
        profile = self.get_profile(getattr(operation, "account", sender), time_ms)
        match operation:
            case KeyAddition(key, _) if key in profile.keys:
                return Result.KEY_EXISTS
            case KeyAddition(key, limit_cents):
                profile.keys[key] = limit_cents
            case KeyRemoval(key) if key not in profile.keys:
                return Result.UNKNOWN_KEY
            case KeyRemoval(key) if len(profile.list_owners() - {key}) >= profile.threshold:
                del profile.keys[key]
            case Threshold(threshold) if 1 <= threshold <= len(profile.list_owners()):
                profile.threshold = threshold
            case KeyRemoval() | Threshold():
                return Result.INVALID_THRESHOLD
            case Freeze():
                profile.is_frozen = True
            case Unfreeze() | Recovery() if not profile.is_frozen:
                return Result.ACCOUNT_NOT_FROZEN
            case Unfreeze(_, False) if profile.recovery:
                return Result.RECOVERY_PENDING
            case Unfreeze():
                profile.is_frozen, profile.recovery = False, None
            case Recovery(_, key):
                profile.recovery = (time_ms + self.recovery_delay_ms, key)
            case Issue(_, _, reference) if reference in self.references:
                return Result.PAYMENT_ALREADY_APPLIED
            case Issue(_, _, reference):
                self.references.add(reference)
        return Result.APPLIED
