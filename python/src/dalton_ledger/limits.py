"""A member's own limits and auctioneers' credit limits. docs/accounts.md defines them."""

from dataclasses import dataclass

from .codec import I32, U32, U64, Bytes32


@dataclass(frozen=True, kw_only=True)
class KeyLimits:
    """Bounds the bids and the auctions that one key signs alone. A scoped key has the defaults."""

    max_total_cents: U64 | None = None
    min_lending_rate_ppm: I32 = -50_000
    max_borrowing_rate_ppm: I32 = 1_000_000
    max_term_ms: U64 = 366 * 86_400_000
    accepts_any_rate: bool = False


@dataclass(frozen=True)
class LimitedKey:
    """`is_default` means that the owners have set no limits for the key."""

    public_key: Bytes32
    limits: KeyLimits
    is_default: bool


@dataclass(frozen=True)
class Exposure:
    auctioneer: Bytes32
    limit_cents: U64
    outstanding_cents: U64

    @property
    def unused_cents(self) -> int:
        return max(self.limit_cents - self.outstanding_cents, 0)


@dataclass(frozen=True)
class AccountLimits:
    """`keys` has every scoped key, and the owner keys that have limits."""

    keys: tuple[LimitedKey, ...]
    exposures: tuple[Exposure, ...]


@dataclass(frozen=True)
class CreditUsage:
    """One entry of an auctioneer's bidder list."""

    bidder_list: U32
    bidder: Bytes32
    limit_cents: U64
    outstanding_cents: U64

    @property
    def unused_cents(self) -> int:
        return max(self.limit_cents - self.outstanding_cents, 0)


@dataclass(frozen=True)
class BidLimits:
    """The limits of one key's bids in one auction, with the rest of the credit and the exposure."""

    key: KeyLimits | None = None
    credit_cents: U64 | None = None
    exposure_cents: U64 | None = None
