"""The auction rules of docs/auction-rules.md.

The model predicts the block that closes, extends or voids an auction at its cutoff. It takes the
block of a settlement or an opening timeout from the events, and predicts everything in them.
"""

from collections import Counter
from dataclasses import dataclass, field, replace
from itertools import zip_longest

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
from ..formats.cutoff_certificates import compute_close_status, list_unconfirmed_validators
from ..formats.events import AuctionChange, Event
from ..formats.genesis import Genesis
from ..formats.responses import Block
from ..formats.signatures import hash_sha256
from ..formats.transactions import Bid, Result, Transaction
from .clearing import clear_auction, get_max_award_cents, get_status
from .collection_model import CollectionModel
from .loan_model import CreditKey, LoanModel
from .verdict import Verdict

GUARD_MS = 25
MIN_OPENING_BLOCKS = 320
# An extended cutoff moves past its neighbours, 50 ms at a time.
MAX_CUTOFF_SHIFT_MS = 500


@dataclass
class Book:
    """The bids of an auction with or without terms."""

    open_ms: int
    cutoff_ms: int
    events_hash: bytes
    event_count: int = 0
    # The final version of each (bidder, bid_id), in ledger order.
    bids: dict[tuple[bytes, int], Bid] = field(default_factory=dict)
    # The keys for which a bid, and not only a withdrawal, was in time.
    placed_keys: set[tuple[bytes, int]] = field(default_factory=set)
    # None unless the cutoff close has a block.
    close_status: CloseStatus | None = None
    unconfirmed_validators: frozenset[int] = frozenset()
    closing_height: int | None = None
    is_finished: bool = False

    def get_summary(self) -> AuctionSummary:
        is_missed = self.close_status is None and self.closing_height is not None
        close_status = CloseStatus.MISSED if is_missed else self.close_status
        return AuctionSummary(
            len(self.placed_keys),
            self.event_count,
            self.events_hash,
            close_status,
            self.closing_height,
            self.unconfirmed_validators,
        )

    def observe_close(self, genesis: Genesis, block: Block) -> None:
        for certificate in block.time_votes.cutoff_certificates:
            status = CloseStatus[compute_close_status(genesis, certificate).upper()]
            if certificate.close_ms == self.cutoff_ms - GUARD_MS and status != CloseStatus.MISSED:
                self.close_status = status
                self.unconfirmed_validators = list_unconfirmed_validators(genesis, certificate)

    def execute_bid(
        self, transaction: Transaction, bid: Bid, time_ms: int, is_eligible: bool
    ) -> Result:
        key = (transaction.sender, bid.bid_id)
        if time_ms >= self.cutoff_ms:
            result = Result.BID_LATE
        elif time_ms < self.open_ms:
            result = Result.BID_BEFORE_OPEN
        elif not is_eligible:
            result = Result.BIDDER_NOT_ELIGIBLE
        elif key in self.bids and self.bids[key].version >= bid.version:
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
            self.bids[key] = bid
        if not self.is_finished:
            event = transaction.id + bytes([result]) + encode_integer(time_ms, 8)
            self.events_hash = hash_sha256(self.events_hash + event)
            self.event_count += 1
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
    # The bidders with funds or credit below one lot at the cutoff.
    unopened_bidders: set[bytes] = field(default_factory=set)
    # The most that the auction needs held of each lending bidder.
    exposures: Counter[bytes] = field(default_factory=Counter)
    escrow_cents: int = 0
    result: AuctionResult | None = None

    def get_credit_key(self, bidder: bytes) -> CreditKey:
        return self.auctioneer, self.terms.bidder_list, bidder


class AuctionModel:
    """Only an auctioneer that lends may use a bidder list, as in the workload."""

    def __init__(self, balances: dict[bytes, int], plaintexts: dict[bytes, BidContent]) -> None:
        self.balances = balances
        self.plaintexts = plaintexts
        self.held: Counter[bytes] = Counter()
        self.loans = LoanModel(balances)
        self.credit_limits: dict[CreditKey, int] = {}
        self.auctions: dict[bytes, Auction] = {}
        self.open_auctions: list[Auction] = []
        self.queue: list[Auction] = []
        self.collection = CollectionModel(
            self.loans, self.expects_funds, self.queue.__len__, self.release_unusable_hold
        )
        self.timed_out_ids: list[bytes] = []
        self.lifecycle, self.awards = Verdict(), Verdict()
        self.lifecycle_counts: Counter[str] = Counter()
        self.status_counts: Counter[str] = Counter()

    def sum_reserved_cents(self) -> int:
        escrow_cents = sum(item.escrow_cents for item in self.open_auctions + self.queue)
        return self.held.total() + escrow_cents + self.collection.held_cents

    def expects_funds(self, account: bytes, maturity_ms: int) -> bool:
        auctions = (item for item in self.queue if item.terms.cutoff_ms <= maturity_ms)
        is_party = any(
            account == item.auctioneer or account in item.limits.keys() - item.unopened_bidders
            for item in auctions
        )
        return is_party or self.held[account] > 0

    def create_auction(self, transaction: Transaction, terms: Terms, time_ms: int) -> Result:
        if terms.reserve_rate_ppm is None and not terms.accepts_any_rate:
            return Result.MISSING_RESERVE_RATE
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

    def execute_bid(self, transaction: Transaction, bid: Bid, time_ms: int) -> Result:
        auction, bidder = self.auctions[bid.auction_id], transaction.sender
        is_listed = (
            auction.terms.bidder_list is None
            or auction.get_credit_key(bidder) in self.credit_limits
        )
        return auction.book.execute_bid(
            transaction, bid, time_ms, is_listed and bidder != auction.auctioneer
        )

    def update_hold(self, bidder: bytes, available_cents: int) -> None:
        """Hold what the bidder's closed auctions can award it, up to `available_cents`."""
        required_cents = sum(item.exposures[bidder] for item in self.queue)
        hold_cents = min(available_cents, required_cents)
        self.balances[bidder] += self.held[bidder] - hold_cents
        self.held[bidder] = hold_cents

    def release_unusable_hold(self, bidder: bytes) -> int:
        """Reduce the hold to the bidder's greatest funds, and return the number of steps."""
        if not self.held[bidder]:
            return 0
        funds_cents = (item.limits[bidder][0] or 0 for item in self.queue if bidder in item.limits)
        self.update_hold(bidder, min(self.held[bidder], max(funds_cents, default=0)))
        return len(self.queue) // 8

    def close_auction(self, auction: Auction, header: Header) -> None:
        auction.book.closing_height, auction.closing_ms = header.height, header.time_ms
        self.open_auctions.remove(auction)
        self.queue.append(auction)
        final = {
            bidder for (bidder, _), bid in auction.book.bids.items() if bid.payload is not None
        }
        for bidder in (item for item in self.balances if item in final):
            if auction.terms.is_auctioneer_lending:
                key = auction.get_credit_key(bidder)
                credit_cents = self.credit_limits[key] - self.loans.outstanding[key]
                is_eligible = not self.loans.list_arrears(bidder)
                auction.limits[bidder] = (None, max(0, credit_cents) if is_eligible else 0)
            else:
                reserved_cents = self.collection.get_reserved_cents(
                    bidder, auction.terms.cutoff_ms - 1
                )
                funds_cents = max(0, self.balances[bidder] + self.held[bidder] - reserved_cents)
                max_cents = get_max_award_cents(auction.terms)
                auction.exposures[bidder] = (
                    min(max_cents, funds_cents) if reserved_cents else max_cents
                )
                auction.limits[bidder] = (funds_cents, None)
                self.update_hold(bidder, max(funds_cents, self.held[bidder]))
            if any(
                cents is not None and cents < auction.terms.lot_cents
                for cents in auction.limits[bidder]
            ):
                auction.unopened_bidders.add(bidder)

    def finish_auction(self, auction: Auction) -> None:
        self.queue.remove(auction)
        auction.book.is_finished = self.collection.needs_retry = True
        self.balances[auction.auctioneer] += auction.escrow_cents
        for bidder in auction.limits:
            self.update_hold(bidder, self.held[bidder])

    def compare_auction(
        self, actual: SealedAuction | None, auction: Auction, reason: VoidReason | None
    ) -> None:
        """Compare the terms, the summary of the book and the reason for voiding."""
        expected = (auction.terms, auction.book.get_summary(), reason)
        found = actual and (actual.terms, actual.summary, actual.void_reason)
        self.lifecycle.add_case(
            found == expected, f"auction {auction.id.hex()} is {found}, expected {expected}"
        )

    def reach_cutoffs(self, genesis: Genesis, block: Block, events: list[Event]) -> None:
        """Close, extend or void each auction whose cutoff `block` reaches, and remove its event."""
        header = block.certified.header
        for auction in sorted(self.open_auctions, key=lambda item: (item.book.cutoff_ms, item.id)):
            terms = auction.terms
            if header.time_ms < terms.cutoff_ms:
                auction.book.observe_close(genesis, block)
                continue
            rule = (
                OutageRule.CLOSE
                if auction.book.close_status is not None
                else OutageRule(terms.outage_rule)
            )
            reason = VoidReason.MISSED_CUTOFF_CLOSE if rule == OutageRule.VOID else None
            is_borrowing = rule == OutageRule.CLOSE and not terms.is_auctioneer_lending
            if is_borrowing and self.loans.list_arrears(auction.auctioneer):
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
                cutoff_ms = header.time_ms + terms.extension_ms
                if actual and 0 < actual.terms.cutoff_ms - cutoff_ms <= MAX_CUTOFF_SHIFT_MS:
                    cutoff_ms = actual.terms.cutoff_ms
                maturity_ms = terms.maturity_ms + cutoff_ms - terms.cutoff_ms
                auction.terms = replace(terms, cutoff_ms=cutoff_ms, maturity_ms=maturity_ms)
                auction.book.cutoff_ms = cutoff_ms
            elif rule == OutageRule.VOID:
                auction.book.closing_height = header.height
                self.open_auctions.remove(auction)
                self.queue.append(auction)
                self.finish_auction(auction)
            else:
                self.close_auction(auction, header)
            self.compare_auction(actual, auction, reason)

    def open_bids(self, auction: Auction) -> tuple[AuctionResult, list[Settlement]]:
        """Return the result and the settlements that the recorder's own plaintexts give."""
        outcomes: dict[int, tuple[bytes, BidOutcome]] = {}
        valid: dict[int, tuple[bytes, BidContent]] = {}
        for position, ((bidder, _), bid) in enumerate(auction.book.bids.items()):
            if bid.payload is not None:
                content = self.plaintexts.get(bid.payload)
                earlier = [item for owner, item in valid.values() if owner == bidder]
                status = get_status(auction.terms, content, earlier, *auction.limits[bidder])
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
        stop_out_ppm, proration, awards = clear_auction(auction.terms, valid)
        settlements, loan_count = [], 0
        for bidder, limits in auction.limits.items():
            bids = tuple(
                replace(outcome, award=awards.get(position))
                for position, (owner, outcome) in outcomes.items()
                if owner == bidder
            )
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
        total_cents = sum(award.amount_cents for award in awards)
        self.balances[borrower] += total_cents
        if terms.is_auctioneer_lending:
            auction.escrow_cents -= total_cents
        else:
            self.held[bidder] -= total_cents
        for later in self.queue:
            if (
                bidder in later.limits
                and later.terms.is_auctioneer_lending == terms.is_auctioneer_lending
            ):
                funds, credit = (
                    cents and max(0, cents - total_cents) for cents in later.limits[bidder]
                )
                later.limits[bidder] = funds, credit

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
            self.lifecycle.add_case(auction is self.queue[0], f"{name} settles out of order")
            self.compare_auction(actual, auction, None)
            auction.result, expected = self.open_bids(auction)
            self.awards.add_case(
                actual.result == auction.result,
                f"{name} has {actual.result}, expected {auction.result}",
            )
            for found, settlement in zip_longest(settlements, expected):
                self.awards.add_case(
                    found == settlement, f"{name} has {found}, expected {settlement}"
                )
            for settlement in expected:
                self.pay_awards(auction, settlement, header.time_ms)
        self.finish_auction(auction)
