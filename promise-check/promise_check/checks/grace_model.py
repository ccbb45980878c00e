"""The grace periods of docs/loans.md."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

MAX_GRACE_MS = 3_600_000
HALT_GRACE_MS = 300_000


class End(NamedTuple):
    time_ms: int
    is_postponement: bool


@dataclass
class Offer:
    auction_id: bytes | None
    first_ms: int
    last_ms: int
    end: End
    # None is every account.
    accounts: set[bytes] | None


class Period(NamedTuple):
    end: End
    deadline_ms: int

    def get_end_ms(self) -> int:
        time_ms, is_postponement = self.end
        return min(time_ms, self.deadline_ms) if is_postponement else time_ms


class GraceModel:
    def __init__(self) -> None:
        self.offers: list[Offer] = []
        # By lender, the time from which each end is offered.
        self.lender_offers: dict[bytes, dict[End, int]] = defaultdict(dict)
        # By the start of a halt, its end.
        self.halts: dict[int, float] = {}
        self.periods: dict[bytes, Period] = {}

    def has_period_after(self, account: bytes, time_ms: int) -> bool:
        return account in self.periods and self.periods[account].get_end_ms() > time_ms

    def list_offers(self, time_ms: int) -> list[Offer]:
        offers = [item for item in self.offers if item.first_ms <= time_ms <= item.last_ms]
        if any(start < time_ms <= end + HALT_GRACE_MS for start, end in self.halts.items()):
            end_ms = time_ms - time_ms % HALT_GRACE_MS + HALT_GRACE_MS
            offers.append(Offer(None, time_ms, time_ms, End(end_ms, False), None))
        return offers

    def has_offer_at(self, time_ms: int) -> bool:
        ends = (end for offers in self.lender_offers.values() for end in offers)
        return bool(self.list_offers(time_ms)) or any(end.time_ms > time_ms for end in ends)

    def record_cancellation(self, auction_id: bytes, time_ms: int) -> None:
        for offer in self.offers:
            if offer.auction_id == auction_id:
                offer.last_ms = min(offer.last_ms, time_ms)

    def start_period(self, account: bytes, time_ms: int) -> int | None:
        """Return the end of the longest period that the account is offered."""
        ends = [end for end, first_ms in self.lender_offers[account].items() if first_ms <= time_ms]
        for offer in self.list_offers(time_ms):
            if offer.accounts is None or account in offer.accounts:
                ends.append(offer.end)
        previous = self.periods.get(account)
        deadline_ms = previous.deadline_ms if previous else time_ms + MAX_GRACE_MS
        period = max(
            (Period(end, deadline_ms) for end in ends),
            key=lambda item: (item.get_end_ms(), not item.end.is_postponement, item.end),
            default=None,
        )
        if not period or period.get_end_ms() <= time_ms:
            return None
        self.periods[account] = period
        return period.get_end_ms()

    def offer_to_lenders(
        self, borrower: bytes, lenders: list[bytes], time_ms: int
    ) -> Iterator[bytes]:
        end = self.periods[borrower].end
        for lender in lenders:
            offers = self.lender_offers[lender]
            offers[end] = min(time_ms, offers.get(end, time_ms))
            yield lender
