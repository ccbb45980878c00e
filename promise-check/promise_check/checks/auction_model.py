"""The auction rules of docs/auction-rules.md.

The model predicts the block that closes, extends or voids an auction at its cutoff. It takes the
block of a settlement or an opening timeout from the events, and predicts everything in them.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence, Set
from dataclasses import dataclass, field, replace
from itertools import groupby, zip_longest

from ..formats.accounts import KeyLimits
from ..formats.auctions import (
    AuctionResult,
    AuctionSummary,
    BidContent,
    BidOutcome,
    BidStatus,
    CloseStatus,
    Loan,
    LoanId,
    LoanStatus,
    OutageRule,
    Phase,
    SealedAuction,
    Settlement,
    Terms,
    VoidReason,
)
from ..formats.borsh import encode_integer
from ..formats.certificates import Header
from ..formats.cutoff_certificates import (
    compute_close_status,
    list_overloaded_validators,
    list_unconfirmed_validators,
)
from ..formats.events import AuctionChange, Event, LoanPayment, Revocation
from ..formats.genesis import Genesis
from ..formats.ladders import get_ladder_size, get_step_key
from ..formats.responses import Block
from ..formats.signatures import hash_sha256
from ..formats.transactions import Bid, Postponement, Result, Transaction
from .account_model import Key, Profile
from .clearing import clear_auction, find_key_status, get_max_award_cents, get_status, rank_rate
from .collection_model import CollectionModel
from .grace_model import MAX_GRACE_MS, End, Offer
from .loan_model import CreditKey, Debt, LoanModel
from .verdict import Verdict

# The bid_id under which a book holds a bidder's ladder.
LADDER_ID = -1
GUARD_MS = 25
MIN_NOTICE_MS = 2000
MAX_NOTICE_MS = 31 * 86_400_000
MIN_OPENING_BLOCKS = 320
MAX_BACKLOG_BLOCKS = 576
AUCTIONS_PER_CORRECTION_STEP = 64
# An extended cutoff moves past its neighbours, 50 ms at a time.
MAX_CUTOFF_SHIFT_MS = 500
MAX_HALT_EXTENSION_MS = 60_000
MIN_REOPENING_MS = 10_000
FINAL_CUTOFF_SPACING_MS = 100


def limit_close_status(status: CloseStatus, unconfirmed_validators: frozenset[int]) -> CloseStatus:
    """A validator that an earlier cutoff of the auction left unconfirmed stays so."""
    is_partial = status == CloseStatus.COMPLETE and unconfirmed_validators
    return CloseStatus.PARTIAL if is_partial else status


def add_dropped_bid_owners(
    expected: AuctionSummary, actual: AuctionSummary, possible_owners: Set[int]
) -> AuctionSummary:
    """The owner of a bid that a block drops for lack of authority is unconfirmed.

    No client sees a dropped bid, so this takes from `actual` which of `possible_owners` had one.
    """
    owners = actual.unconfirmed_validators & possible_owners
    unconfirmed, status = expected.unconfirmed_validators | owners, expected.close_status
    status = None if status is None else limit_close_status(CloseStatus(status), unconfirmed)
    return replace(expected, unconfirmed_validators=unconfirmed, close_status=status)


@dataclass
class Book:
    """The bids of an auction with or without terms."""

    open_ms: int
    cutoff_ms: int
    events_hash: bytes
    event_count: int = 0
    # The final version of each (bidder, bid_id), in ledger order.
    bids: dict[tuple[bytes, int], Bid] = field(default_factory=dict)
    signers: dict[tuple[bytes, int], frozenset[bytes]] = field(default_factory=dict)
    # The keys for which a bid, and not only a withdrawal, was in time.
    placed_keys: set[tuple[bytes, int]] = field(default_factory=set)
    # The transaction of each bidder's ladder.
    ladder_ids: dict[bytes, bytes] = field(default_factory=dict)
    # None unless the cutoff close has a block.
    close_status: CloseStatus | None = None
    unconfirmed_validators: frozenset[int] = frozenset()
    overloaded_validators: frozenset[int] = frozenset()
    closing_height: int | None = None
    is_finished: bool = False

    def get_summary(self) -> AuctionSummary:
        is_missed = self.close_status is None and self.closing_height is not None
        close_status = CloseStatus.MISSED if is_missed else self.close_status
        ladders = (bid.payload or b"" for bid in self.bids.values() if bid.bid_id == LADDER_ID)
        return AuctionSummary(
            len(self.placed_keys) + sum(map(get_ladder_size, ladders)),
            self.event_count,
            self.events_hash,
            close_status,
            self.closing_height,
            self.unconfirmed_validators,
            self.overloaded_validators,
        )

    def observe_close(self, genesis: Genesis, block: Block) -> None:
        for certificate in block.time_votes.cutoff_certificates:
            status = CloseStatus[compute_close_status(genesis, certificate).upper()]
            if certificate.close_ms == self.cutoff_ms - GUARD_MS and status != CloseStatus.MISSED:
                self.unconfirmed_validators |= list_unconfirmed_validators(genesis, certificate)
                self.close_status = limit_close_status(status, self.unconfirmed_validators)
                self.overloaded_validators = list_overloaded_validators(certificate)

    def find_failure(self, time_ms: int, is_eligible: bool) -> Result | None:
        if time_ms >= self.cutoff_ms or self.is_finished:
            return Result.BID_LATE
        if time_ms < self.open_ms:
            return Result.BID_BEFORE_OPEN
        return None if is_eligible else Result.BIDDER_NOT_ELIGIBLE

    def record_event(self, event_id: bytes, result: Result, time_ms: int) -> None:
        event = event_id + bytes([result]) + encode_integer(time_ms, 8)
        self.events_hash = hash_sha256(self.events_hash + event)
        self.event_count += 1

    def execute_bid(
        self, transaction: Transaction, bid: Bid, time_ms: int, is_eligible: bool
    ) -> Result:
        key = (transaction.sender, bid.bid_id)
        earlier = self.bids.get(key), self.bids.get((transaction.sender, LADDER_ID))
        if failure := self.find_failure(time_ms, is_eligible):
            result = failure
        elif any(item and item.version >= bid.version for item in earlier):
            result = Result.STALE_BID_VERSION
        else:
            if bid.payload is not None:
                result = Result.BID_IN_TIME
                self.placed_keys.add(key)
            elif key in self.placed_keys:
                result = Result.WITHDRAWAL_APPLIED
            else:
                result = Result.WITHDRAWAL_BEFORE_BID
            self.bids.pop(key, None)
            self.bids[key], self.signers[key] = bid, transaction.signers
        if not self.is_finished:
            self.record_event(transaction.id, result, time_ms)
        return result


@dataclass
class Auction:
    id: bytes
    auctioneer: bytes
    terms: Terms
    book: Book
    closing_ms: int = 0
    # The funds and credit of each bidder that is not yet settled, or None without a limit.
    limits: dict[bytes, tuple[int | None, int | None]] = field(default_factory=dict)
    # The rest of each bidder's own limit for the auctioneer. It is negative above the limit.
    unused_exposures: dict[bytes, int] = field(default_factory=dict)
    # At the cutoff, by the bidder and the signers of a bid.
    key_limits: dict[tuple[bytes, frozenset[bytes]], KeyLimits] = field(default_factory=dict)
    # The bidders with funds or credit below one lot at the cutoff.
    unopened_bidders: set[bytes] = field(default_factory=set)
    # The most that the auction needs held of each lending bidder.
    exposures: Counter[bytes] = field(default_factory=Counter)
    # For each account with provisional limits, whether it is in arrears at the cutoff so far.
    provisional_arrears: dict[bytes, bool] = field(default_factory=dict)
    is_waiting: bool = False
    # The block of the last outage's first miss, and whether a backlog can have set the cutoff.
    first_miss_height: int | None = None
    may_be_in_backlog: bool = False
    extension_count: int = 0
    escrow_cents: int = 0
    result: AuctionResult | None = None
    is_cancelled: bool = False
    # None unless the cutoff has moved.
    original_cutoff_ms: int | None = None
    # The first cutoff that a postponement has replaced, until a block reaches it.
    replaced_cutoff_ms: int | None = None
    # While a halt holds the auction, its terms before the halt.
    held_terms: Terms | None = None
    # Set from a resumption until the cutoff moves.
    final_cutoff_ms: int = 0

    def compute_moved_terms(self, cutoff_ms: int, fixed_terms: Terms | None) -> Terms:
        terms = fixed_terms or self.terms
        is_fixed = fixed_terms is not None and cutoff_ms < terms.maturity_ms
        maturity_ms = terms.maturity_ms + (0 if is_fixed else cutoff_ms - terms.cutoff_ms)
        return replace(self.terms, cutoff_ms=cutoff_ms, maturity_ms=maturity_ms)

    def restart_hold(self) -> None:
        final_ms = self.final_cutoff_ms
        self.held_terms = self.compute_moved_terms(final_ms, self.held_terms) if final_ms else None

    def move_cutoff(self, cutoff_ms: int, fixed_terms: Terms | None = None) -> None:
        self.original_cutoff_ms = self.original_cutoff_ms or self.terms.cutoff_ms
        self.terms = self.compute_moved_terms(cutoff_ms, fixed_terms)
        self.book.cutoff_ms, self.book.close_status = cutoff_ms, None
        self.book.overloaded_validators = frozenset()

    def get_first_cutoff_ms(self) -> int:
        return (self.held_terms or self.terms).cutoff_ms

    def get_credit_key(self, bidder: bytes) -> CreditKey:
        return self.auctioneer, self.terms.bidder_list, bidder

    def list_funded_bidders(self) -> set[bytes]:
        return self.limits.keys() - self.unopened_bidders

    def list_lending_bidders(self) -> set[bytes]:
        return set() if self.terms.is_auctioneer_lending else self.list_funded_bidders()

    def list_borrowers(self) -> set[bytes]:
        return self.list_funded_bidders() if self.terms.is_auctioneer_lending else {self.auctioneer}

    def add_to_limits(self, bidder: bytes, cents: int) -> None:
        if bidder in self.limits:
            funds, credit = (None if item is None else item + cents for item in self.limits[bidder])
            self.limits[bidder] = funds, credit

    def add_to_exposure(self, auctioneer: bytes, bidder: bytes, cents: int) -> None:
        if auctioneer == self.auctioneer and bidder in self.unused_exposures:
            self.unused_exposures[bidder] += cents

    def has_own_limits(self, bidder: bytes) -> bool:
        return bidder in self.unused_exposures or any(key[0] == bidder for key in self.key_limits)

    def select_rule(self, is_extended: bool) -> OutageRule:
        """No auction of the workload reaches 64 extensions."""
        is_void = self.book.close_status is None and self.terms.outage_rule == OutageRule.VOID
        return (
            OutageRule.EXTEND if is_extended else OutageRule.VOID if is_void else OutageRule.CLOSE
        )

    def plan_extension(self, genesis: Genesis, block: Block, parent_time_ms: int) -> int:
        """Return the time from `block` to the extended cutoff, or 0 without an extension."""
        terms, status = self.terms, self.book.close_status
        is_degraded = terms.extends_degraded_close and status == CloseStatus.DEGRADED
        if terms.outage_rule < OutageRule.EXTEND or not (status is None or is_degraded):
            return 0
        header, interval_ms = block.certified.header, genesis.block_interval_ms
        is_consecutive = header.time_ms - parent_time_ms <= 2 * interval_ms
        may_be_in_backlog = is_consecutive or any(
            compute_close_status(genesis, certificate) != "missed"
            for certificate in block.time_votes.cutoff_certificates
        )
        if (
            self.first_miss_height is None
            or is_degraded
            or header.height > self.first_miss_height + MAX_BACKLOG_BLOCKS
            or not (may_be_in_backlog or self.may_be_in_backlog)
        ):
            if 0 < terms.max_extension_count == self.extension_count:
                return 0
            self.first_miss_height = header.height
            self.extension_count += 1
        self.may_be_in_backlog = may_be_in_backlog
        backlog_ms = (header.height - self.first_miss_height) * interval_ms
        return max(self.terms.extension_ms, backlog_ms if is_consecutive else 0)


class AuctionModel:
    """Only an auctioneer that lends may use a bidder list, as in the workload."""

    def __init__(
        self,
        balances: dict[bytes, int],
        plaintexts: dict[bytes, BidContent],
        get_profile: Callable[[bytes], Profile] = lambda account: Profile({account: Key()}),
    ) -> None:
        self.balances = balances
        self.get_profile = get_profile
        self.plaintexts = plaintexts
        self.held: Counter[bytes] = Counter()
        self.loans = LoanModel(balances)
        self.credit_limits: dict[CreditKey, int] = {}
        self.auctions: dict[bytes, Auction] = {}
        self.open_auctions: list[Auction] = []
        self.queue: list[Auction] = []
        self.collection = CollectionModel(self.loans, self)
        self.debt_times_ms: dict[bytes, int] = {}
        self.halt_ms: int | None = None
        # The payments by which the block's awards have replaced loans.
        self.replacements: list[LoanPayment] = []
        self.timed_out_ids: list[bytes] = []
        # By auction and validator, the first block that can have dropped a bid in its batch.
        self.first_drop_heights: dict[bytes, dict[int, int]] = defaultdict(dict)
        self.lifecycle, self.awards, self.member_limits = Verdict(), Verdict(), Verdict()
        # The actual and the expected settlement of each bidder with a ladder.
        self.ladder_settlements: list[tuple[Settlement | None, Settlement]] = []
        self.lifecycle_counts: Counter[str] = Counter()
        self.status_counts: Counter[str] = Counter()

    def sum_reserved_cents(self) -> int:
        escrow_cents = sum(item.escrow_cents for item in self.open_auctions + self.queue)
        return self.held.total() + escrow_cents + self.collection.held_cents

    def count_auctions(self) -> int:
        return len(self.queue)

    def count_correction_steps(self, time_ms: int) -> int:
        if any(item.is_waiting and item.terms.cutoff_ms > time_ms for item in self.queue):
            return len(self.queue) // AUCTIONS_PER_CORRECTION_STEP
        return 0

    def is_party(self, account: bytes, last_ms: int) -> bool:
        auctions = (item for item in self.queue if item.terms.cutoff_ms <= last_ms)
        return any(account in {item.auctioneer, *item.list_funded_bidders()} for item in auctions)

    def may_pay_before(self, account: bytes, time_ms: int) -> bool:
        return any(
            (
                item.terms.cutoff_ms < time_ms
                and account in {item.auctioneer, *item.list_borrowers()}
            )
            or (item.terms.maturity_ms < time_ms and account in item.list_funded_bidders())
            for item in self.queue
        )

    def list_due_auctions(self) -> list[Auction]:
        return [item for item in self.queue if item.terms.maturity_ms <= self.collection.time_ms]

    def list_cutoffs(self) -> list[int]:
        return [item.terms.cutoff_ms for item in self.queue]

    def is_in_arrears(self, account: bytes, auction: Auction) -> bool:
        if period := self.collection.grace.periods.get(account):
            is_lender = not auction.terms.is_auctioneer_lending and account != auction.auctioneer
            is_excluded = is_lender and period.end.is_postponement
            return is_excluded and bool(self.loans.list_arrears(account))
        return self.loans.owes_arrears(account, auction.terms.cutoff_ms)

    def list_undecided_times(self) -> list[int]:
        cutoffs_ms = [item.terms.cutoff_ms for item in self.queue if item.is_waiting]
        return cutoffs_ms + [item.terms.maturity_ms for item in self.list_due_auctions()]

    def update_debt_times(self) -> None:
        auctions = sorted(self.list_due_auctions(), key=lambda item: -item.terms.maturity_ms)
        self.debt_times_ms = {
            account: item.terms.maturity_ms
            for item in auctions
            for account in item.list_borrowers()
        }

    def list_correctable_auctions(self, account: bytes, time_ms: int) -> list[Auction]:
        later = (item for item in self.queue if item.is_waiting and item.terms.cutoff_ms > time_ms)
        return [item for item in later if account in item.provisional_arrears]

    def correct_funds(self, account: bytes, cents: int, time_ms: int) -> bool:
        auctions = self.list_correctable_auctions(account, time_ms)
        for auction in auctions:
            if not auction.terms.is_auctioneer_lending:
                auction.add_to_limits(account, cents)
        return bool(auctions)

    def correct_credit(self, debt: Debt, principal_cents: int, time_ms: int) -> None:
        borrower = debt.loan.borrower
        for auction in self.list_correctable_auctions(borrower, time_ms):
            auction.provisional_arrears[borrower] = self.is_in_arrears(borrower, auction)
            if auction.get_credit_key(borrower) == debt.credit_key:
                auction.add_to_limits(borrower, principal_cents)
        auctioneer, _, bidder = debt.credit_key
        for auction in self.list_correctable_auctions(bidder, time_ms):
            auction.add_to_exposure(auctioneer, bidder, principal_cents)

    def get_limits(self, auction: Auction, bidder: bytes) -> tuple[int | None, int | None]:
        funds_cents, credit_cents = auction.limits[bidder]
        if funds_cents is None:
            is_eligible = not auction.provisional_arrears.get(bidder)
            return None, max(0, credit_cents or 0) if is_eligible else 0
        if bidder in auction.provisional_arrears:
            funds_cents -= self.collection.get_reserved_cents(bidder, auction.terms.cutoff_ms - 1)
        return max(0, funds_cents), None

    def is_locked(self, loan_id: LoanId, time_ms: int) -> bool:
        return any(
            item.terms.refinances == loan_id.auction_id and item.terms.cutoff_ms <= time_ms
            for item in self.queue
        )

    def list_refinanced_debts(self, auction: Auction, lender: bytes) -> list[Debt]:
        return [
            debt.accrue_interest(auction.terms.cutoff_ms)
            for loan_id, debt in self.loans.debts.items()
            if loan_id.auction_id == auction.terms.refinances and debt.loan.lender == lender
        ]

    def get_clearing_limits(
        self, auction: Auction, bidder: bytes
    ) -> tuple[int | None, int | None, int | None]:
        """Return the bidder's funds, credit and unused exposure."""
        funds_cents, credit_cents = self.get_limits(auction, bidder)
        replaceable_cents = 0
        if funds_cents is not None and not auction.provisional_arrears.get(bidder):
            debts = self.list_refinanced_debts(auction, bidder)
            replaceable_cents = sum(debt.get_replaceable_cents() for debt in debts)
            funds_cents += replaceable_cents
        if (unused_cents := auction.unused_exposures.get(bidder)) is not None:
            unused_cents = max(0, unused_cents + replaceable_cents)
        return funds_cents, credit_cents, unused_cents

    def fix_own_limits(self, auction: Auction, bidder: bytes) -> float:
        """Return the bidder's exposure limit for the auctioneer."""
        profile = self.get_profile(bidder)
        for key, signers in auction.book.signers.items():
            if key[0] == bidder and (limits := profile.get_limits(signers)):
                auction.key_limits[bidder, signers] = limits
        if (limit_cents := profile.exposure_limits.get(auction.auctioneer)) is None:
            return math.inf
        auction.unused_exposures[bidder] = limit_cents - sum(
            cents
            for (auctioneer, _, debtor), cents in self.loans.outstanding.items()
            if (auctioneer, debtor) == (auction.auctioneer, bidder)
        )
        return limit_cents

    def replace_loans(self, auction: Auction, lender: bytes, cash_cents: int) -> int:
        """Return what is left of an award of `cash_cents`."""
        for debt in self.list_refinanced_debts(auction, lender):
            if cents := min(cash_cents, debt.get_replaceable_cents()):
                self.loans.counts["replacements"] += 1
                may_be_final = cents == debt.loan.principal_cents
                self.replacements.append(self.loans.pay_loan(debt, cents, may_be_final))
                had_period = auction.auctioneer in self.collection.grace.periods
                self.collection.end_paid_period(auction.auctioneer)
                if had_period and not self.loans.list_arrears(auction.auctioneer):
                    self.correct_credit(debt, 0, auction.terms.cutoff_ms)
                cash_cents -= cents
        return cash_cents

    def halt_market(self, time_ms: int) -> Result:
        if self.halt_ms:
            return Result.MARKET_HALTED
        for auction in self.open_auctions:
            auction.restart_hold()
        self.halt_ms, self.collection.grace.halts[time_ms] = time_ms, math.inf
        return Result.APPLIED

    def resume_market(self, time_ms: int) -> Result:
        if not self.halt_ms:
            return Result.MARKET_NOT_HALTED
        self.assign_final_cutoffs(self.halt_ms + MIN_NOTICE_MS, time_ms)
        self.collection.grace.halts[self.halt_ms], self.halt_ms = time_ms, None
        return Result.APPLIED

    def repeat_late_resumption(self, time_ms: int) -> None:
        held = [item for item in self.open_auctions if item.held_terms and not self.halt_ms]
        if any(
            item.terms.cutoff_ms <= time_ms and 0 < item.final_cutoff_ms < time_ms + MIN_NOTICE_MS
            for item in held
        ):
            min_cutoff_ms = min(item.final_cutoff_ms or item.terms.cutoff_ms for item in held)
            for auction in held:
                auction.restart_hold()
            self.assign_final_cutoffs(min_cutoff_ms, time_ms)

    def assign_final_cutoffs(self, min_cutoff_ms: int, time_ms: int) -> None:
        auctions = [
            item
            for item in self.open_auctions
            if item.final_cutoff_ms or item.terms.cutoff_ms >= min_cutoff_ms
        ]
        auctions.sort(key=Auction.get_first_cutoff_ms)
        final_ms = time_ms + MIN_REOPENING_MS
        for first_ms, group in groupby(auctions, key=Auction.get_first_cutoff_ms):
            held = list(group)
            if first_ms >= final_ms and not any(item.held_terms for item in held):
                continue
            final_ms = max(
                final_ms, first_ms, *(item.terms.cutoff_ms + 2 * MIN_NOTICE_MS for item in held)
            )
            for auction in held:
                auction.held_terms = auction.held_terms or auction.terms
                auction.final_cutoff_ms = final_ms
            final_ms += FINAL_CUTOFF_SPACING_MS

    def is_held(self, auction: Auction) -> bool:
        first_ms = self.halt_ms + MIN_NOTICE_MS if self.halt_ms else math.inf
        return auction.final_cutoff_ms > 0 or auction.terms.cutoff_ms >= first_ms

    def hold_cutoff(self, auction: Auction, time_ms: int) -> int:
        """Return the time until the cutoff that a halt gives the auction, or 0 without one."""
        if not self.is_held(auction):
            auction.held_terms = None
            return 0
        if self.halt_ms:
            delay_ms = min(time_ms - self.halt_ms, MAX_HALT_EXTENSION_MS)
        else:
            delay_ms = auction.final_cutoff_ms - time_ms
        auction.held_terms, auction.final_cutoff_ms = auction.held_terms or auction.terms, 0
        self.lifecycle_counts["held by a halt"] += 1
        auction.first_miss_height = None
        return max(delay_ms, MIN_NOTICE_MS)

    def create_auction(self, transaction: Transaction, terms: Terms, time_ms: int) -> Result:
        """The workload's references are in lower case."""
        own = (item for item in self.auctions.values() if item.auctioneer == transaction.sender)
        references = {item.terms.reference for item in own}
        if terms.reference and terms.reference in references:
            return Result.AUCTION_ALREADY_CREATED
        if terms.reserve_rate_ppm is None and not terms.accepts_any_rate:
            return Result.MISSING_RESERVE_RATE
        if terms.refinances and any(
            item.is_auctioneer_lending for item in (terms, self.auctions[terms.refinances].terms)
        ):
            return Result.INVALID_REFINANCING
        if (
            terms.noncompetitive_limit_cents is not None
            and terms.noncompetitive_total_cents is None
        ):
            terms = replace(terms, noncompetitive_total_cents=terms.offering_cents // 2)
        escrow_cents = get_max_award_cents(terms) if terms.is_auctioneer_lending else 0
        if escrow_cents > self.collection.get_spendable_cents(transaction.sender, time_ms):
            return Result.INSUFFICIENT_FUNDS
        self.balances[transaction.sender] -= escrow_cents
        auction_id = transaction.id[8:]
        book = Book(terms.open_ms, terms.cutoff_ms, auction_id)
        self.auctions[auction_id] = Auction(
            auction_id, transaction.sender, terms, book, escrow_cents=escrow_cents
        )
        self.open_auctions.append(self.auctions[auction_id])
        return Result.APPLIED

    def is_eligible(self, auction: Auction, bidder: bytes) -> bool:
        return bidder != auction.auctioneer and (
            auction.terms.bidder_list is None
            or auction.get_credit_key(bidder) in self.credit_limits
        )

    def execute_bid(self, transaction: Transaction, bid: Bid, time_ms: int) -> Result:
        auction = self.auctions[bid.auction_id]
        is_eligible = self.is_eligible(auction, transaction.sender)
        return auction.book.execute_bid(transaction, bid, time_ms, is_eligible)

    def revoke_bids(self, bidder: bytes, signer: bytes | None) -> list[Revocation]:
        """Erase the bids of a removed key, or with a `signer` of None those of a frozen account."""
        revocations = []
        for auction in (
            item for item in self.open_auctions if signer or not self.is_too_near(item)
        ):
            book = auction.book
            own = (key for key in book.bids if key[0] == bidder)
            if keys := [key for key in own if not signer or signer in book.signers[key]]:
                book.bids = {key: bid for key, bid in book.bids.items() if key not in keys}
                book.placed_keys -= set(keys)
                bid_ids = tuple(bid_id for _, bid_id in keys if bid_id != LADDER_ID)
                has_ladder = (bidder, LADDER_ID) in keys
                revocations.append(
                    Revocation(auction.id, bidder, book.event_count, bid_ids, has_ladder)
                )
                book.events_hash = hash_sha256(book.events_hash)
        return revocations

    def check_control(self, sender: bytes, auction_id: bytes) -> Result:
        """No account of the workload is an operator."""
        if not (auction := self.auctions.get(auction_id)):
            return Result.UNKNOWN_AUCTION
        if sender != auction.auctioneer:
            return Result.MISSING_ROLE
        if auction.is_cancelled:
            return Result.AUCTION_ALREADY_CANCELLED
        if self.is_too_near(auction):
            return Result.CUTOFF_TOO_NEAR
        # A chain recovery voids auctions before their cutoff.
        return Result.APPLIED if auction in self.open_auctions else Result.AUCTION_ALREADY_CANCELLED

    def is_too_near(self, auction: Auction) -> bool:
        is_held = auction in self.open_auctions and self.is_held(auction)
        return auction.terms.cutoff_ms - self.collection.time_ms < MIN_NOTICE_MS and not is_held

    def cancel_auction(self, sender: bytes, auction_id: bytes) -> Result:
        if (result := self.check_control(sender, auction_id)) == Result.APPLIED:
            self.auctions[auction_id].is_cancelled = True
        return result

    def postpone_auction(
        self, sender: bytes, postponement: Postponement, certified_result: int, event: Event | None
    ) -> Result:
        """A conflict is taken as given, because other load can have cutoffs too."""
        if (result := self.check_control(sender, postponement.auction_id)) != Result.APPLIED:
            return result
        auction, time_ms = self.auctions[postponement.auction_id], self.collection.time_ms
        last_ms = min(time_ms, auction.original_cutoff_ms or time_ms) + MAX_NOTICE_MS
        first_ms = max(auction.terms.cutoff_ms + 1, time_ms + MIN_NOTICE_MS)
        if not first_ms <= postponement.cutoff_ms <= last_ms:
            return Result.INVALID_AUCTION_TIMES
        if certified_result == Result.CUTOFF_CONFLICT:
            return Result.CUTOFF_CONFLICT
        auction.replaced_cutoff_ms = auction.replaced_cutoff_ms or auction.terms.cutoff_ms
        auction.held_terms, auction.final_cutoff_ms = None, 0
        auction.move_cutoff(postponement.cutoff_ms)
        self.lifecycle_counts["postpone"] += 1
        self.compare_auction(
            event.auction if isinstance(event, AuctionChange) else None, auction, None
        )
        return Result.APPLIED

    def void_cancelled_auctions(self, parent_time_ms: int, events: list[Event]) -> None:
        cancelled = [item for item in self.open_auctions if item.is_cancelled]
        for auction in sorted(cancelled, key=lambda item: item.id):
            self.lifecycle_counts["cancel"] += 1
            self.void_open_auction(auction, parent_time_ms)
            event = events.pop(0) if events else None
            actual = event.auction if isinstance(event, AuctionChange) else None
            self.compare_auction(actual, auction, VoidReason.CANCELLED)

    def void_open_auction(self, auction: Auction, parent_time_ms: int) -> None:
        self.collection.grace.record_cancellation(auction.id, parent_time_ms)
        self.collection.credit_account(auction.auctioneer, auction.escrow_cents, parent_time_ms)
        self.open_auctions.remove(auction)
        auction.book.is_finished = self.collection.needs_retry = True

    def void_lost_auctions(
        self, lost_keys: tuple[bytes, ...], parent_time_ms: int, events: list[Event]
    ) -> None:
        """Only the events show an auction's key, so one that is wrongly kept is not detected."""
        while (
            events
            and isinstance(event := events[0], AuctionChange)
            and event.auction.void_reason == VoidReason.SHARES_LOST
            and event.auction.sealing_key in lost_keys
        ):
            events.pop(0)
            auction = self.auctions[event.auction.id]
            self.lifecycle_counts["shares lost"] += 1
            if auction in self.queue:
                self.finish_auction(auction)
            else:
                self.void_open_auction(auction, parent_time_ms)
            self.compare_auction(event.auction, auction, VoidReason.SHARES_LOST)
        self.update_debt_times()

    def offer_grace_for_postponements(self, time_ms: int) -> None:
        for auction in self.open_auctions:
            if (replaced_ms := auction.replaced_cutoff_ms) and replaced_ms <= time_ms:
                cutoff_ms, accounts = auction.terms.cutoff_ms, {auction.auctioneer}
                if auction.terms.is_auctioneer_lending:
                    bids = auction.book.bids.items()
                    accounts |= {key[0] for key, bid in bids if bid.payload is not None}
                first_ms, end = max(replaced_ms, cutoff_ms - MAX_GRACE_MS), End(cutoff_ms, True)
                offer = Offer(auction.id, first_ms, cutoff_ms - 1, end, accounts)
                self.collection.grace.offers.append(offer)
                auction.replaced_cutoff_ms = None

    def extend_auction(self, auction: Auction, cutoff_ms: int) -> None:
        """The workload's extensions are shorter than MAX_GRACE_MS."""
        accounts = None if auction.terms.is_auctioneer_lending else {auction.auctioneer}
        end = End(cutoff_ms, False)
        offer = Offer(auction.id, auction.terms.cutoff_ms, cutoff_ms - 1, end, accounts)
        self.collection.grace.offers.append(offer)
        is_fixed = auction.terms.outage_rule == OutageRule.EXTEND_THEN_CLOSE
        auction.move_cutoff(cutoff_ms, auction.held_terms or (auction.terms if is_fixed else None))

    def update_hold(self, bidder: bytes, available_cents: int) -> None:
        """Hold what the bidder's closed auctions can award it, up to `available_cents`."""
        required_cents = sum(item.exposures[bidder] for item in self.queue)
        hold_cents = min(available_cents, required_cents)
        self.balances[bidder] += self.held[bidder] - hold_cents
        self.held[bidder] = hold_cents

    def compute_hold_cents(
        self, bidder: bytes, last_ms: float, excluded: Sequence[Auction] = ()
    ) -> int:
        """Return the hold that the bidder's auctions with a cutoff up to `last_ms` need."""
        exposure_cents = hold_cents = 0
        for auction in (item for item in self.queue if item not in excluded):
            if bidder in auction.list_funded_bidders() and auction.terms.cutoff_ms <= last_ms:
                exposure_cents += auction.exposures[bidder]
                funds_cents = self.get_limits(auction, bidder)[0] or 0
                hold_cents = max(hold_cents, min(funds_cents, exposure_cents))
        return hold_cents

    def get_later_hold_cents(self, bidder: bytes, time_ms: int) -> int:
        return max(0, self.held[bidder] - self.compute_hold_cents(bidder, time_ms))

    def get_correctable_hold_cents(self, bidder: bytes, time_ms: int) -> int:
        correctable = self.list_correctable_auctions(bidder, time_ms)
        return max(0, self.held[bidder] - self.compute_hold_cents(bidder, math.inf, correctable))

    def release_hold(self, bidder: bytes, cents: int) -> None:
        self.held[bidder] -= cents
        self.balances[bidder] += cents

    def resize_hold(self, bidder: bytes) -> int:
        """Hold exactly what the bidder's auctions can use, and return the number of steps."""
        total_cents = self.balances[bidder] + self.held[bidder]
        self.held[bidder] = min(total_cents, self.compute_hold_cents(bidder, math.inf))
        self.balances[bidder] = total_cents - self.held[bidder]
        return len(self.queue) // 8 if any(bidder in item.exposures for item in self.queue) else 0

    def record_if_pending(self, auction: Auction, account: bytes, is_borrower: bool) -> bool:
        """Make the account's limits provisional if an event before the cutoff can change them."""
        collection, cutoff_ms = self.collection, auction.terms.cutoff_ms
        may_change = (
            not is_borrower
            or bool(self.list_due_auctions())
            or self.loans.has_unpaid_loan(account, cutoff_ms - 1)
        )
        earlier = None if is_borrower else self.auctions.get(auction.terms.refinances or b"")
        may_refinance = earlier is not None and (
            not earlier.book.is_finished or bool(self.list_refinanced_debts(auction, account))
        )
        is_pending = may_refinance or (may_change and collection.is_pending(account, cutoff_ms))
        if is_pending:
            auction.provisional_arrears[account] = self.is_in_arrears(account, auction)
            auction.is_waiting = True
        return is_pending

    def finalize_limits(self, voided: list[SealedAuction]) -> None:
        """`voided` are the auctions that the block voids for arrears after its collections."""
        actual = {item.id: item for item in voided}
        for auction in [item for item in self.queue if item.is_waiting]:
            auction.is_waiting = any(
                self.collection.is_pending(account, auction.terms.cutoff_ms)
                for account in auction.provisional_arrears
            )
        for auction in [item for item in self.queue if not item.is_waiting]:
            if auction.provisional_arrears.get(auction.auctioneer):
                self.lifecycle_counts["auctioneer in arrears"] += 1
                self.finish_auction(auction)
                reason = VoidReason.AUCTIONEER_IN_ARREARS
                self.compare_auction(actual.pop(auction.id, None), auction, reason)
        for auction_id in actual:
            self.lifecycle.add_case(False, f"auction {auction_id.hex()} is voided without arrears")
        self.update_debt_times()

    def close_auction(self, auction: Auction, header: Header) -> None:
        auction.book.closing_height, auction.closing_ms = header.height, header.time_ms
        self.open_auctions.remove(auction)
        self.queue.append(auction)
        final = {
            bidder for (bidder, _), bid in auction.book.bids.items() if bid.payload is not None
        }
        for bidder in (item for item in self.balances if item in final):
            limit_cents = self.fix_own_limits(auction, bidder)
            is_pending = self.record_if_pending(
                auction, bidder, auction.terms.is_auctioneer_lending
            )
            if auction.terms.is_auctioneer_lending:
                key = auction.get_credit_key(bidder)
                credit_cents = self.credit_limits[key] - self.loans.outstanding[key]
                is_eligible = is_pending or not self.is_in_arrears(bidder, auction)
                auction.limits[bidder] = (None, credit_cents if is_eligible else 0)
            else:
                reserved_cents = self.collection.get_reserved_cents(
                    bidder, auction.terms.cutoff_ms - 1
                )
                total_cents = self.balances[bidder] + self.held[bidder]
                funds_cents = max(0, total_cents - reserved_cents)
                max_cents = int(min(get_max_award_cents(auction.terms), limit_cents))
                auction.exposures[bidder] = (
                    min(max_cents, funds_cents) if reserved_cents and not is_pending else max_cents
                )
                auction.limits[bidder] = (total_cents if is_pending else funds_cents, None)
                self.update_hold(bidder, max(funds_cents, self.held[bidder]))
            if not is_pending and any(
                cents is not None and cents < auction.terms.lot_cents
                for cents in auction.limits[bidder]
            ):
                auction.unopened_bidders.add(bidder)
        self.update_debt_times()

    def finish_auction(self, auction: Auction) -> None:
        self.queue.remove(auction)
        auction.book.is_finished = self.collection.needs_retry = True
        self.collection.credit_account(
            auction.auctioneer, auction.escrow_cents, auction.terms.cutoff_ms
        )
        for bidder in auction.limits:
            self.update_hold(bidder, self.held[bidder])

    def compare_auction(
        self, actual: SealedAuction | None, auction: Auction, reason: VoidReason | None
    ) -> None:
        """Compare the terms, the summary of the book and the reason for voiding."""
        summary = auction.book.get_summary()
        if actual:
            owners = self.first_drop_heights[auction.id].keys()
            summary = add_dropped_bid_owners(summary, actual.summary, owners)
        expected = (auction.terms, summary, reason)
        found = actual and (actual.terms, actual.summary, actual.void_reason)
        self.lifecycle.add_case(
            found == expected, f"auction {auction.id.hex()} is {found}, expected {expected}"
        )

    def reach_cutoffs(self, genesis: Genesis, block: Block, events: list[Event]) -> None:
        """Close, extend or void each auction whose cutoff `block` reaches, and remove its event."""
        header = block.certified.header
        parent_time_ms, self.collection.time_ms = self.collection.time_ms, header.time_ms
        self.update_debt_times()
        self.void_cancelled_auctions(parent_time_ms, events)
        if recovery := block.time_votes.recovery:
            self.void_lost_auctions(recovery.lost_sealing_keys, parent_time_ms, events)
        self.offer_grace_for_postponements(header.time_ms)
        self.repeat_late_resumption(header.time_ms)
        auctions = sorted(self.open_auctions, key=lambda item: (item.book.cutoff_ms, item.id))
        for _, group in groupby(auctions, key=lambda item: item.book.cutoff_ms):
            self.reach_cutoff(list(group), genesis, block, parent_time_ms, events)

    def reach_cutoff(
        self,
        auctions: list[Auction],
        genesis: Genesis,
        block: Block,
        parent_time_ms: int,
        events: list[Event],
    ) -> None:
        """All `auctions` have the same cutoff, so their escrows fund none of their bids."""
        header = block.certified.header
        refunds: list[tuple[bytes, int, int]] = []
        for auction in auctions:
            terms = auction.terms
            if header.time_ms < terms.cutoff_ms:
                auction.book.observe_close(genesis, block)
                continue
            delay_ms = self.hold_cutoff(auction, header.time_ms) or auction.plan_extension(
                genesis, block, parent_time_ms
            )
            rule = auction.select_rule(delay_ms > 0)
            reason = VoidReason.MISSED_CUTOFF_CLOSE if rule == OutageRule.VOID else None
            is_borrowing = rule == OutageRule.CLOSE and not terms.is_auctioneer_lending
            if (
                is_borrowing
                and not self.record_if_pending(auction, auction.auctioneer, True)
                and self.is_in_arrears(auction.auctioneer, auction)
            ):
                rule, reason = OutageRule.VOID, VoidReason.AUCTIONEER_IN_ARREARS
                self.lifecycle_counts["auctioneer in arrears"] += 1
            else:
                self.lifecycle_counts[rule.name.lower()] += 1
            changes = [
                item
                for item in events
                if isinstance(item, AuctionChange) and item.auction.id == auction.id
            ]
            # A voided auction may have a closing event before the one that ends it.
            changes = changes if rule == OutageRule.VOID else changes[:1]
            events[:] = [item for item in events if item not in changes]
            actual = changes[-1].auction if changes else None
            if rule == OutageRule.EXTEND:
                cutoff_ms = header.time_ms + delay_ms
                if actual and 0 < actual.terms.cutoff_ms - cutoff_ms <= MAX_CUTOFF_SHIFT_MS:
                    cutoff_ms = actual.terms.cutoff_ms
                self.extend_auction(auction, cutoff_ms)
            elif rule == OutageRule.VOID:
                auction.book.closing_height = header.height
                self.open_auctions.remove(auction)
                self.queue.append(auction)
                refunds.append((auction.auctioneer, auction.escrow_cents, terms.cutoff_ms))
                auction.escrow_cents = 0
                self.finish_auction(auction)
            else:
                self.close_auction(auction, header)
            self.compare_auction(actual, auction, reason)
        for refund in refunds:
            self.collection.credit_account(*refund)

    def list_final_bids(self, auction: Auction) -> list[tuple[tuple[bytes, int], Bid]]:
        """Return the book's entries, with a bid per step. A ladder that does not open gives one."""
        bids = []
        for key, bid in auction.book.bids.items():
            if bid.bid_id != LADDER_ID or not bid.payload:
                bids.append((key, bid))
                continue
            step_keys = (
                get_step_key(bid.payload, it) for it in range(get_ladder_size(bid.payload))
            )
            payloads = [item for item in step_keys if item in self.plaintexts]
            if not payloads or key[0] in auction.unopened_bidders:
                payloads = [bid.payload]
            bids += ((key, replace(bid, bid_id=it[0], payload=it[1])) for it in enumerate(payloads))
        return bids

    def open_bids(self, auction: Auction) -> tuple[AuctionResult, list[Settlement]]:
        """Return the result and the settlements that the recorder's own plaintexts give."""
        outcomes: dict[int, tuple[bytes, BidOutcome]] = {}
        valid: dict[int, tuple[bytes, BidContent]] = {}
        key_totals: Counter[tuple[bytes, frozenset[bytes]]] = Counter()

        def rank_bid(item: tuple[int, tuple[object, Bid]]) -> tuple[float, int, int]:
            _, (_, bid) = item
            content = self.plaintexts.get(bid.payload or b"")
            rank = rank_rate(auction.terms, content.rate_ppm if content else None)
            return rank, bid.bid_id, bid.version

        for position, (key, bid) in sorted(enumerate(self.list_final_bids(auction)), key=rank_bid):
            if bid.payload is not None:
                bidder, content = key[0], self.plaintexts.get(bid.payload)
                signer, key_status = (bidder, auction.book.signers[key]), None
                if content and (key_limits := auction.key_limits.get(signer)):
                    key_status = find_key_status(
                        auction.terms, content, key_limits, key_totals[signer]
                    )
                earlier = [item for owner, item in valid.values() if owner == bidder]
                limits = self.get_clearing_limits(auction, bidder)
                status = get_status(auction.terms, content, earlier, key_status, *limits)
                if bidder in auction.unopened_bidders:
                    is_lending = auction.terms.is_auctioneer_lending
                    content = None
                    status = (
                        BidStatus.CREDIT_LIMIT_EXCEEDED
                        if is_lending
                        else BidStatus.INSUFFICIENT_FUNDS
                    )
                self.status_counts[status.name.lower()] += 1
                outcomes[position] = (
                    bidder,
                    BidOutcome(bid.bid_id, bid.version, content, status, None),
                )
                if content and status == BidStatus.VALID:
                    valid[position] = bidder, content
                    key_totals[signer] += content.amount_cents
        stop_out_ppm, proration, awards = clear_auction(auction.terms, valid)
        settlements, loan_count = [], 0
        for bidder in auction.limits:
            funds_cents, credit_cents, unused_cents = self.get_clearing_limits(auction, bidder)
            bids = tuple(
                replace(outcome, award=awards.get(position))
                for position, (owner, outcome) in sorted(outcomes.items())
                if owner == bidder
            )
            bid_cents = sum(bid.content.amount_cents for bid in bids if bid.content)
            max_cents = max(bid_cents, auction.terms.lot_cents)
            if unused_cents is not None and unused_cents >= bid_cents:
                unused_cents = None
            limits = funds_cents and min(funds_cents, max_cents), credit_cents, unused_cents
            settlements.append(Settlement(auction.id, bidder, *limits, bids, loan_count))
            loan_count += sum(bid.award is not None for bid in bids)
        result = AuctionResult(
            stop_out_ppm,
            sum(award.amount_cents for award in awards.values()),
            proration,
            len(awards),
            len(settlements),
            len(valid),
            sum(content.amount_cents for _, content in valid.values()),
        )
        return result, settlements

    def pay_awards(self, auction: Auction, settlement: Settlement, time_ms: int) -> None:
        bidder, terms = settlement.bidder, auction.terms
        lender, borrower = (
            (auction.auctioneer, bidder)
            if terms.is_auctioneer_lending
            else (bidder, auction.auctioneer)
        )
        awards = [bid.award for bid in settlement.bids if bid.award]
        total_cents = sum(award.amount_cents for award in awards)
        total_cents = self.replace_loans(auction, bidder, total_cents)
        self.collection.credit_account(borrower, total_cents, terms.cutoff_ms)
        for index, award in enumerate(awards, start=settlement.first_loan_index):
            loan = Loan(
                LoanId(auction.id, index),
                lender,
                borrower,
                LoanStatus.ACTIVE,
                award.rate_ppm,
                terms.is_basis_365,
                time_ms,
                terms.maturity_ms,
                award.amount_cents,
                award.amount_cents,
                0,
                time_ms,
            )
            self.loans.open_loan(loan, auction.get_credit_key(bidder))
        if terms.is_auctioneer_lending:
            auction.escrow_cents -= total_cents
        else:
            self.held[bidder] -= total_cents
        for later in self.queue:
            later.add_to_exposure(auction.auctioneer, bidder, -total_cents)
            if later.terms.is_auctioneer_lending == terms.is_auctioneer_lending:
                later.add_to_limits(bidder, -total_cents)

    def may_settle(self, auction: Auction) -> bool:
        """`auction` waits for the earlier ones that have its auctioneer or one of its lenders."""
        return not auction.is_waiting and not any(
            item.auctioneer == auction.auctioneer
            or item.list_lending_bidders() & auction.list_lending_bidders()
            for item in self.queue[: self.queue.index(auction)]
        )

    def end_auction(
        self, actual: SealedAuction, settlements: list[Settlement], header: Header
    ) -> None:
        auction, name = self.auctions[actual.id], f"auction {actual.id.hex()}"
        if auction not in self.queue:
            self.lifecycle.add_case(
                False, f"{name} is not closed, but block {header.height} changes it"
            )
            return
        if actual.phase == Phase.VOIDED:
            self.timed_out_ids.append(auction.id)
            self.lifecycle.add_case(
                header.time_ms >= auction.closing_ms + auction.terms.opening_timeout_ms
                and header.height >= (auction.book.closing_height or 0) + MIN_OPENING_BLOCKS,
                f"{name} is voided before its opening timeout",
            )
            self.compare_auction(actual, auction, VoidReason.OPENING_TIMEOUT)
        else:
            self.lifecycle.add_case(self.may_settle(auction), f"{name} settles out of order")
            self.compare_auction(actual, auction, None)
            auction.result, expected = self.open_bids(auction)
            self.awards.add_case(
                actual.result == auction.result,
                f"{name} has {actual.result}, expected {auction.result}",
            )
            for found, settlement in zip_longest(settlements, expected):
                message = f"{name} has {found}, expected {settlement}"
                self.awards.add_case(found == settlement, message)
                if settlement and auction.has_own_limits(settlement.bidder):
                    self.member_limits.add_case(found == settlement, message)
                if settlement and (settlement.bidder, LADDER_ID) in auction.book.bids:
                    self.ladder_settlements.append((found, settlement))
            for settlement in expected:
                self.pay_awards(auction, settlement, header.time_ms)
        self.finish_auction(auction)
