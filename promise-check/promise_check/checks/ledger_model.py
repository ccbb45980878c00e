"""The rules of docs/ledger.md, replayed for the accounts and auctions that the workload created."""

import math
from collections import Counter, defaultdict
from functools import lru_cache
from itertools import zip_longest

from ..evidence import Evidence, Position
from ..formats.accounts import (
    Control,
    Freeze,
    Issue,
    KeyOperation,
    KeyRemoval,
    KeyRotation,
    Redemption,
    Roles,
)
from ..formats.auctions import (
    AuctionResult,
    AuctionSummary,
    Loan,
    LoanId,
    Phase,
    Settlement,
    Terms,
    VoidReason,
)
from ..formats.certificates import Header
from ..formats.events import (
    AuctionChange,
    Event,
    LoanDefault,
    LoanPayment,
    Revocation,
    SkippedLadders,
)
from ..formats.ladders import LadderReplacement
from ..formats.requests import StateQuery
from ..formats.responses import Block
from ..formats.statements import AuctionStatement, StateStatement
from ..formats.transactions import (
    Announcement,
    Bid,
    Cancellation,
    Creation,
    CreditLimits,
    MarketControl,
    Postponement,
    Registration,
    Repayment,
    Result,
    Transaction,
    Transfer,
    get_expiry_ms,
    list_bid_auctions,
)
from .account_model import AccountModel
from .auction_model import AuctionModel, Book
from .ladder_model import record_late_ladders, replace_ladders

AuctionState = tuple[Terms, AuctionSummary, AuctionResult | None]
# How long before its submission a bid may be dated, beyond the tolerance of the clocks.
DROP_MARGIN_MS = 1000
HALTED_OPERATIONS = (Transfer, Repayment, Issue, Redemption, Creation, Announcement)


class LedgerModel:
    """The operator's state is unknown, so the results of its transactions are taken as given."""

    def __init__(self, evidence: Evidence) -> None:
        self.evidence = evidence
        self.balances: dict[bytes, int] = {}
        self.funded_cents = self.issued_cents = self.redeemed_cents = 0
        # By reference, whether it is an issue, the account and the amount.
        self.payments: dict[bytes, tuple[bool, bytes, int]] = {}
        self.revocations: dict[int, list[Revocation]] = defaultdict(list)
        self.skipped_ladders: set[SkippedLadders] = set()
        # The issued and the redeemed cents.
        self.supply_by_height: dict[int, tuple[int, int]] = {}
        self.accounts = AccountModel(evidence.genesis.recovery_delay_ms)
        self.unauthorized_ids: set[bytes] = set()
        self.sealed = AuctionModel(self.balances, evidence.plaintexts, self.accounts.get_profile)
        self.first_seen_ms = {
            item.certified.header: item.received_ms for item in evidence.first_sightings
        }
        # Each with a validator that may have admitted it, and the time of its submission.
        self.droppable_bids = [
            (item.content, item.validator, item.sent_ms)
            for item in evidence.submissions
            if isinstance(item.content, Transaction)
            and list_bid_auctions(item.content.operation)
            and item.content.sender in evidence.random_accounts
            and (item.refusal is None or item.accepted_ms is not None)
        ]
        self.books: dict[bytes, Book] = {}
        self.open_books: list[Book] = []
        self.settlements: dict[bytes, list[Settlement]] = defaultdict(list)
        self.expected_results: list[tuple[Position, Transaction, int]] = []
        self.balances_by_height: dict[int, dict[bytes, int]] = {}
        # The balances with their holds. A round that spans blocks holds more.
        self.owned_cents_by_height: dict[int, Counter[bytes]] = {}
        self.collecting_heights: set[int] = set()
        # The funding of the accounts, less holds and escrow.
        self.free_cents_by_height: dict[int, int] = {}
        self.summaries: dict[tuple[bytes, int], AuctionSummary | None] = {}
        self.states: dict[StateQuery, AuctionState | Loan | None] = {}

    def execute_transfer(
        self, sender: bytes, transfer: Transfer, certified_result: int, time_ms: int
    ) -> int:
        if sender not in self.balances:
            if certified_result == Result.APPLIED and transfer.recipient in self.balances:
                self.balances[transfer.recipient] += transfer.amount_cents
                self.funded_cents += transfer.amount_cents
            return certified_result
        if transfer.recipient not in self.balances:
            return Result.UNKNOWN_RECIPIENT
        if transfer.amount_cents > self.sealed.collection.get_spendable_cents(sender, time_ms):
            return Result.INSUFFICIENT_FUNDS
        self.balances[sender] -= transfer.amount_cents
        self.balances[transfer.recipient] += transfer.amount_cents
        return Result.APPLIED

    def find_auctioneer(self, transaction: Transaction) -> bytes | None:
        """A scoped key of the workload sends the ladder of only one auction."""
        auction_ids = list_bid_auctions(transaction.operation)
        auction = self.sealed.auctions.get(auction_ids[0]) if auction_ids else None
        return auction.auctioneer if auction else None

    def has_lasting_authority(
        self, transaction: Transaction, start_ms: float, end_ms: float
    ) -> bool:
        """Return whether its signers had authority at each block time in the period."""
        profiles = self.accounts.list_profiles(transaction.sender, start_ms, end_ms)
        auctioneer = self.find_auctioneer(transaction)
        return all(
            profile.has_authority(transaction, auctioneer)
            and not any(
                profile.exceeds_limit(transaction, time_ms) for time_ms in (start_ms, end_ms)
            )
            for profile in profiles
        )

    def may_drop_bid(self, transaction: Transaction, header: Header) -> bool:
        """Return whether the bid has no position so far, and has lost its authority."""
        position = self.evidence.positions_by_id.get(transaction.id)
        profiles = self.accounts.list_profiles(transaction.sender, -math.inf, header.time_ms)
        auctioneer = self.find_auctioneer(transaction)
        return (
            not (position and position.header.height <= header.height)
            and any(profile.has_authority(transaction, auctioneer) for profile in profiles)
            and not self.has_lasting_authority(transaction, header.time_ms, header.time_ms)
        )

    def record_possible_drops(self, header: Header) -> None:
        """Must be called after the block's transactions."""
        open_ids = {auction.id for auction in self.sealed.open_auctions}
        # A block holds no bid that was sent after the recorder had seen it committed.
        last_sent_ms = min(
            self.first_seen_ms.get(header, math.inf),
            header.time_ms + self.evidence.tolerance_ms + DROP_MARGIN_MS,
        )
        for transaction, validator, sent_ms in self.droppable_bids:
            if (
                sent_ms <= last_sent_ms
                and header.time_ms <= get_expiry_ms(transaction.id)
                and (auction_ids := open_ids.intersection(list_bid_auctions(transaction.operation)))
                and self.may_drop_bid(transaction, header)
            ):
                for auction_id in auction_ids:
                    self.sealed.first_drop_heights[auction_id].setdefault(validator, header.height)

    def find_authorized_copy(self, transaction: Transaction, time_ms: int) -> Transaction | None:
        profile = self.accounts.get_profile(transaction.sender)
        auctioneer = self.find_auctioneer(transaction)
        copies = self.evidence.transaction_copies[transaction.id]
        signed = (item for item in copies if profile.has_authority(item, auctioneer))
        return next((item for item in signed if not profile.exceeds_limit(item, time_ms)), None)

    def change_account(
        self, sender: bytes, operation: KeyOperation | Control, position: Position
    ) -> int:
        header, result = position.header, position.entry.result
        if isinstance(operation, KeyOperation):
            result = self.accounts.get_profile(sender).change_keys(operation)
            self.accounts.record_profile(sender, header.time_ms)
        else:
            result = self.accounts.execute_control(sender, operation, result, header.time_ms)
            self.accounts.record_profile(operation.account, header.time_ms)
        match operation:
            case KeyRemoval(key) | KeyRotation(key, _) if result == Result.APPLIED:
                self.revocations[header.height] += self.sealed.revoke_bids(sender, key)
            case Freeze(account) if result == Result.APPLIED:
                self.revocations[header.height] += self.sealed.revoke_bids(account, None)
        return result

    def change_supply(
        self, sender: bytes, operation: Issue | Redemption, certified_result: int, time_ms: int
    ) -> Result:
        cents, reference = operation.amount_cents, operation.reference.lower()
        if self.accounts.get_profile(sender).lacks_role(Roles.ISSUER, certified_result):
            return Result.MISSING_ROLE
        reference = reference.lstrip(b"0") if reference.isdigit() else reference
        account = operation.recipient if isinstance(operation, Issue) else sender
        payment = (isinstance(operation, Issue), account, cents)
        if earlier := self.payments.get(reference):
            return Result.PAYMENT_ALREADY_APPLIED if earlier == payment else Result.REFERENCE_IN_USE
        if isinstance(operation, Issue):
            self.balances[operation.recipient] += cents
            self.issued_cents += cents
        elif cents > self.sealed.collection.get_spendable_cents(sender, time_ms):
            return Result.INSUFFICIENT_FUNDS
        else:
            self.balances[sender] -= cents
            self.redeemed_cents += cents
        self.payments[reference] = payment
        return Result.APPLIED

    def execute_transaction(
        self, transaction: Transaction, position: Position, events: list[Event]
    ) -> int:
        """`events` are those of the block's remaining successful repayments and postponements."""
        result, time_ms, loans = position.entry.result, position.header.time_ms, self.sealed.loans
        sender, operation = transaction.sender, transaction.operation
        if not (authorized := self.find_authorized_copy(transaction, time_ms)):
            self.unauthorized_ids.add(transaction.id)
        elif failure := self.accounts.find_failure(authorized, result, time_ms):
            return failure
        if self.sealed.halt_ms and isinstance(operation, HALTED_OPERATIONS):
            return Result.MARKET_HALTED
        if isinstance(operation, KeyOperation | Control):
            return self.change_account(sender, operation, position)
        match operation:
            case Issue() | Redemption():
                return self.change_supply(sender, operation, result, time_ms)
            case MarketControl() if result == Result.CONTROLS_NOT_ENABLED:
                pass
            case MarketControl(is_halt=True):
                return self.sealed.halt_market(time_ms)
            case MarketControl():
                return self.sealed.resume_market(time_ms)
            case Transfer() as transfer:
                return self.execute_transfer(transaction.sender, transfer, result, time_ms)
            case Bid(auction_id) as bid if auction_id in self.books:
                return self.books[auction_id].execute_bid(transaction, bid, time_ms, True)
            case Bid(auction_id) as bid if auction_id in self.sealed.auctions:
                return self.sealed.execute_bid(transaction, bid, time_ms)
            case Bid():
                return Result.UNKNOWN_AUCTION
            case LadderReplacement():
                result, skipped = replace_ladders(self.sealed, transaction, operation, time_ms)
                self.skipped_ladders.update([skipped] if skipped else [])
                if result == Result.BID_LATE:
                    genesis, height = self.evidence.genesis, position.header.height
                    record_late_ladders(
                        self.sealed, genesis, transaction.id, operation.ladders, height
                    )
            case Cancellation(auction_id):
                return self.sealed.cancel_auction(transaction.sender, auction_id)
            case Postponement() as postponement:
                event = events.pop(0) if events and result == Result.APPLIED else None
                return self.sealed.postpone_auction(transaction.sender, postponement, result, event)
            case Repayment() as repayment:
                reserved_cents = self.sealed.collection.get_reserved_cents(sender, time_ms)
                must_be_collected = self.sealed.collection.must_be_collected(repayment.loan_id)
                expected = loans.execute_repayment(
                    sender, repayment, time_ms, reserved_cents, must_be_collected
                )
                if isinstance(expected, Result):
                    return expected
                self.sealed.collection.needs_retry |= expected.loan.maturity_ms <= time_ms
                loans.compare_event(
                    events.pop(0) if events else None, expected, position.header.height
                )
                return Result.APPLIED
            case Creation(terms) if result in (
                Result.APPLIED,
                Result.INSUFFICIENT_FUNDS,
                Result.MISSING_RESERVE_RATE,
                Result.AUCTION_ALREADY_CREATED,
                Result.INVALID_REFINANCING,
            ):
                return self.sealed.create_auction(transaction, terms, time_ms)
            case CreditLimits(bidder_list, limits) if result == Result.APPLIED:
                for bidder, limit_cents in limits:
                    self.sealed.credit_limits[transaction.sender, bidder_list, bidder] = limit_cents
            case Registration(public_key, roles) if result == Result.APPLIED:
                self.accounts.get_profile(public_key).roles = roles
                self.balances[public_key] = 0
            case Announcement(open_ms, cutoff_ms) if result == Result.APPLIED:
                auction_id = transaction.id[8:]
                self.books[auction_id] = Book(open_ms, cutoff_ms, auction_id)
                self.open_books.append(self.books[auction_id])
        return result

    def list_own_events(self, height: int) -> list[Event]:
        """Return the events of the workload's auctions, but for those that the block creates."""
        content = self.evidence.contents.get(height)
        events: list[Event] = []
        for event in content.events if content else ():
            match event:
                case AuctionChange(auction):
                    auction_id = auction.id
                case Settlement():
                    auction_id = event.auction_id
                case LoanPayment(loan) | LoanDefault(loan):
                    auction_id = loan.id.auction_id
                case Revocation() | SkippedLadders():
                    continue
            if auction_id in self.sealed.auctions:
                events.append(event)
        return events

    def execute_events(self, events: list[Event], header: Header) -> None:
        voided = []
        for event in events:
            match event:
                case Settlement():
                    self.settlements[event.auction_id].append(event)
                case AuctionChange(auction) if (
                    auction.void_reason == VoidReason.AUCTIONEER_IN_ARREARS
                ):
                    voided.append(auction)
                case AuctionChange(auction) if auction.phase >= Phase.SETTLED:
                    self.sealed.end_auction(auction, self.settlements.pop(auction.id, []), header)
                case AuctionChange(auction):
                    message = f"block {header.height} closes or extends {auction.id.hex()} early"
                    self.sealed.lifecycle.add_case(False, message)
        self.sealed.update_debt_times()
        collected = [event for event in events if isinstance(event, LoanPayment | LoanDefault)]
        predicted = [*self.sealed.replacements, *self.sealed.collection.collect_debts()]
        self.sealed.replacements.clear()
        for actual, expected in zip_longest(collected, predicted):
            self.sealed.loans.compare_event(actual, expected, header.height)
        self.sealed.finalize_limits(voided)

    def execute_block(self, block: Block) -> None:
        header, transactions = block.certified.header, self.evidence.transactions
        for book in self.open_books:
            book.observe_close(self.evidence.genesis, block)
            if header.time_ms >= book.cutoff_ms:
                book.closing_height = header.height
        self.open_books = [book for book in self.open_books if book.closing_height is None]
        own = [
            (Position(header, index, entry), transactions[entry.id])
            for index, entry in enumerate(block.entries or ())
            if entry.id in transactions
        ]
        events = self.list_own_events(header.height)
        self.sealed.reach_cutoffs(self.evidence.genesis, block, events)
        # The events of transactions follow those of the steps before them.
        first_index = len(events) - sum(
            isinstance(transaction.operation, Repayment | Postponement)
            and position.entry.result == Result.APPLIED
            for position, transaction in own
        )
        self.execute_events(events[:first_index], header)
        for account in self.accounts.apply_recoveries(header.time_ms):
            self.revocations[header.height] += self.sealed.revoke_bids(account, None)
        later_events, previous_balances = events[first_index:], dict(self.balances)
        for position, transaction in own:
            result = self.execute_transaction(transaction, position, later_events)
            self.expected_results.append((position, transaction, result))
        self.sealed.collection.record_transfers(previous_balances)
        self.record_possible_drops(header)
        self.balances_by_height[header.height] = dict(self.balances)
        self.owned_cents_by_height[header.height] = Counter(self.balances) + self.sealed.held
        if self.sealed.collection.held_cents:
            self.collecting_heights.add(header.height)
        self.supply_by_height[header.height] = self.issued_cents, self.redeemed_cents
        total_cents = self.funded_cents + self.issued_cents - self.redeemed_cents
        self.free_cents_by_height[header.height] = total_cents - self.sealed.sum_reserved_cents()

    def get_state(self, subject: bytes | LoanId, time_ms: int) -> AuctionState | Loan | None:
        if isinstance(subject, LoanId):
            debt = self.sealed.loans.debts.get(subject)
            return debt.accrue_interest(time_ms).loan if debt else None
        auction = self.sealed.auctions.get(subject)
        return (auction.terms, auction.book.get_summary(), auction.result) if auction else None


@lru_cache(maxsize=2)
def replay_chain(evidence: Evidence) -> LedgerModel:
    model = LedgerModel(evidence)
    queried_auctions: dict[int, list[bytes]] = defaultdict(list)
    state_queries: dict[int, set[StateQuery]] = defaultdict(set)
    for _, statement in evidence.list_statements():
        if isinstance(statement, AuctionStatement):
            queried_auctions[statement.height].append(statement.auction_id)
        elif isinstance(statement, StateStatement):
            state_queries[statement.query.height].add(statement.query)
    for block in evidence.blocks:
        header = block.certified.header
        model.execute_block(block)
        for auction_id in queried_auctions[header.height]:
            book = model.books.get(auction_id)
            model.summaries[auction_id, header.height] = book.get_summary() if book else None
        for query in state_queries[header.height]:
            model.states[query] = model.get_state(query.subject, header.time_ms)
    return model
