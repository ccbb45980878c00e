"""The operations that an account can send. docs/ledger.md defines their effects."""

from dataclasses import dataclass
from typing import ClassVar

from .accounts import AccountKey
from .auctions import AuctionTerms
from .chain import Roles
from .codec import U8, U32, U64, Bytes32
from .limits import KeyLimits
from .loans import LoanId


@dataclass(frozen=True)
class Transfer:
    KIND: ClassVar = "transfer"
    recipient: Bytes32
    amount_cents: U64
    memo: bytes = b""


@dataclass(frozen=True)
class RegisterAccount:
    KIND: ClassVar = "register_account"
    public_key: Bytes32
    roles: Roles


@dataclass(frozen=True)
class AnnounceAuction:
    """Announces a bare cutoff, whose bids are neither sealed nor cleared."""

    KIND: ClassVar = "announce_auction"
    open_ms: U64
    cutoff_ms: U64


@dataclass(frozen=True)
class SubmitBid:
    """`payload` is public. For a sealed auction, use `Client.seal_bids`."""

    KIND: ClassVar = "bid"
    auction_id: Bytes32
    bid_id: U32
    version: U32
    payload: bytes


@dataclass(frozen=True)
class CreateAuction:
    KIND: ClassVar = "create_auction"
    terms: AuctionTerms


@dataclass(frozen=True)
class HaltMarket:
    KIND: ClassVar = "halt_market"


@dataclass(frozen=True)
class ResumeMarket:
    KIND: ClassVar = "resume_market"


@dataclass(frozen=True)
class CancelAuction:
    KIND: ClassVar = "cancel_auction"
    auction_id: Bytes32


@dataclass(frozen=True)
class PostponeAuction:
    KIND: ClassVar = "postpone_auction"
    auction_id: Bytes32
    cutoff_ms: U64


@dataclass(frozen=True)
class WithdrawBid:
    """After the default `version`, the greatest, `bid_id` cannot be used again."""

    KIND: ClassVar = "withdraw_bid"
    auction_id: Bytes32
    bid_id: U32
    version: U32 = 2**32 - 1


@dataclass(frozen=True)
class SealedLadder:
    """An empty `payload` withdraws all bids."""

    auction_id: Bytes32
    version: U32
    payload: bytes


@dataclass(frozen=True)
class ReplaceLadders:
    """`salt_seed` must be random. Use `Client.seal_ladders`."""

    KIND: ClassVar = "replace_ladders"
    salt_seed: Bytes32
    ladders: tuple[SealedLadder, ...]


@dataclass(frozen=True)
class LadderLeaf:
    ladder: SealedLadder
    salt: Bytes32
    index: U8
    path: tuple[Bytes32, ...]


@dataclass(frozen=True)
class LadderExcerpt:
    """What an auctioneer reads of a `ReplaceLadders`. It cannot be submitted."""

    KIND: ClassVar = "ladder_excerpt"
    leaves: tuple[LadderLeaf, ...]


@dataclass(frozen=True)
class CreditLimit:
    bidder: Bytes32
    limit_cents: U64


@dataclass(frozen=True)
class SetCreditLimits:
    KIND: ClassVar = "set_credit_limits"
    bidder_list: U32
    limits: tuple[CreditLimit, ...]


@dataclass(frozen=True)
class RepayLoan:
    """A `principal_cents` of `None` repays the rest of the principal and all interest."""

    KIND: ClassVar = "repay_loan"
    loan_id: LoanId
    principal_cents: U64 | None


@dataclass(frozen=True)
class AddKey:
    KIND: ClassVar = "add_key"
    key: AccountKey


@dataclass(frozen=True)
class RemoveKey:
    KIND: ClassVar = "remove_key"
    public_key: Bytes32


@dataclass(frozen=True)
class RotateKey:
    KIND: ClassVar = "rotate_key"
    old_key: Bytes32
    new_key: Bytes32


@dataclass(frozen=True)
class SetThreshold:
    KIND: ClassVar = "set_threshold"
    threshold: U8


@dataclass(frozen=True)
class KeyLimitsChange:
    """`limits` of `None` give a scoped key the defaults, and an owner key none."""

    public_key: Bytes32
    limits: KeyLimits | None


@dataclass(frozen=True)
class ExposureLimitChange:
    """A `limit_cents` of `None` removes the limit."""

    auctioneer: Bytes32
    limit_cents: U64 | None


@dataclass(frozen=True)
class SetLimits:
    """Changes only the keys and auctioneers that it lists."""

    KIND: ClassVar = "set_limits"
    keys: tuple[KeyLimitsChange, ...] = ()
    exposures: tuple[ExposureLimitChange, ...] = ()


@dataclass(frozen=True)
class FreezeAccount:
    KIND: ClassVar = "freeze_account"
    account: Bytes32


@dataclass(frozen=True)
class UnfreezeAccount:
    KIND: ClassVar = "unfreeze_account"
    account: Bytes32
    cancels_recovery: bool = False


@dataclass(frozen=True)
class SetRoles:
    KIND: ClassVar = "set_roles"
    account: Bytes32
    roles: Roles


@dataclass(frozen=True)
class SetAccountName:
    KIND: ClassVar = "set_account_name"
    account: Bytes32
    name: str


@dataclass(frozen=True)
class RecoverAccount:
    KIND: ClassVar = "recover_account"
    account: Bytes32
    public_key: Bytes32


@dataclass(frozen=True)
class IssueMoney:
    KIND: ClassVar = "issue_money"
    recipient: Bytes32
    amount_cents: U64
    reference: str


@dataclass(frozen=True)
class RedeemMoney:
    KIND: ClassVar = "redeem_money"
    amount_cents: U64
    reference: str


Operation = (
    Transfer
    | RegisterAccount
    | AnnounceAuction
    | SubmitBid
    | CreateAuction
    | HaltMarket
    | ResumeMarket
    | CancelAuction
    | PostponeAuction
    | WithdrawBid
    | ReplaceLadders
    | LadderExcerpt
    | SetCreditLimits
    | RepayLoan
    | AddKey
    | RemoveKey
    | RotateKey
    | SetThreshold
    | SetLimits
    | FreezeAccount
    | UnfreezeAccount
    | SetRoles
    | SetAccountName
    | RecoverAccount
    | IssueMoney
    | RedeemMoney
)
