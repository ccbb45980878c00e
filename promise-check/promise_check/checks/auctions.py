"""Promises about sealed auctions and loans."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import replace

from ..evidence import Evidence
from ..formats.auctions import SealedAuction
from ..formats.events import AuctionChange
from ..formats.responses import Committed
from ..formats.statements import AccountStatement, StateStatement
from ..formats.transactions import (
    OPERATION_OFFSET,
    Cancellation,
    Creation,
    MarketControl,
    Postponement,
    Repayment,
)
from .auction_model import add_dropped_bid_owners
from .ledger import compare_results
from .ledger_model import replay_chain
from .verdict import Verdict

SUBMIT_OPENING_KEY = 13
REPORT_BID_KEYS = 15
KEY_OPERATION_NAMES = {SUBMIT_OPENING_KEY: "submit_opening_key", REPORT_BID_KEYS: "report_bid_keys"}


def add_counts(verdict: Verdict, counts: Counter[str]) -> Verdict:
    return replace(
        verdict, note=", ".join(f"{count} {name}" for name, count in counts.most_common())
    )


def check_auction_lifecycle(evidence: Evidence) -> Verdict:
    """The cutoff's block closes an auction or applies its outage rule, and its book is complete."""
    model = replay_chain(evidence).sealed
    return add_counts(model.lifecycle, model.lifecycle_counts)


def check_auction_controls(evidence: Evidence) -> Verdict:
    """Only its auctioneer cancels or postpones an auction, until 2 s before the cutoff."""
    return compare_results(evidence, (Cancellation, Postponement, MarketControl))


def check_auction_awards(evidence: Evidence) -> Verdict:
    """Results and settlements equal the clearing of the plaintexts of exactly the bids in time."""
    model = replay_chain(evidence).sealed
    return add_counts(model.awards, model.status_counts)


def check_member_limits(evidence: Evidence) -> Verdict:
    """A bid is valid only within the limits that its key and its account had at the cutoff."""
    model = replay_chain(evidence).sealed
    counts = model.status_counts.items()
    own = Counter({name: count for name, count in counts if name.startswith(("key", "exposure"))})
    return add_counts(model.member_limits, own)


def check_auctions_end(evidence: Evidence) -> Verdict:
    """Every auction ends settled or voided."""
    verdict = Verdict()
    for auction in replay_chain(evidence).sealed.auctions.values():
        verdict.add_case(auction.book.is_finished, f"auction {auction.id.hex()} did not end")
    return verdict


def check_auctions_open(evidence: Evidence) -> Verdict:
    """The sealing key survives the faults, so no auction reaches its opening timeout."""
    verdict, model = Verdict(), replay_chain(evidence).sealed
    for auction_id in model.auctions:
        verdict.add_case(
            auction_id not in model.timed_out_ids,
            f"auction {auction_id.hex()} reached its opening timeout",
        )
    return verdict


def list_published_keys(evidence: Evidence) -> Iterator[tuple[bytes, int, str]]:
    """Yield (auction_id, height, kind) for each published opening key or report of bid keys."""
    transactions = [
        (answer.reply.certified.header.height, answer.reply.transaction)
        for answer in evidence.answers
        if isinstance(answer.reply, Committed)
    ]
    for height, content in evidence.contents.items():
        transactions += ((height, item.encoding) for item in content.transactions)
        for event in content.events:
            if isinstance(event, AuctionChange) and event.auction.opening_key:
                yield event.auction.id, height, "events"
    for height, encoding in transactions:
        if name := KEY_OPERATION_NAMES.get(encoding[OPERATION_OFFSET]):
            yield encoding[OPERATION_OFFSET + 1 : OPERATION_OFFSET + 33], height, name
    for _, statement in evidence.list_statements():
        match statement:
            case StateStatement(query, SealedAuction() as auction) if auction.opening_key:
                yield auction.id, query.height, "statements"


def check_no_early_opening(evidence: Evidence) -> Verdict:
    """Opening keys and bid keys are only in blocks after the auction's closing block."""
    verdict, model = Verdict(), replay_chain(evidence).sealed
    published_keys = list(list_published_keys(evidence))
    for auction_id, height, _ in published_keys:
        if auction := model.auctions.get(auction_id):
            closing_height = auction.book.closing_height if auction.closing_ms else None
            verdict.add_case(
                closing_height is not None and height > closing_height,
                f"block {height} has a key of {auction_id.hex()}, which closed at {closing_height}",
            )
    return add_counts(verdict, Counter(kind for _, _, kind in published_keys))


def check_loan_events(evidence: Evidence) -> Verdict:
    """Each repayment, collection and default is due, and has exact principal and interest."""
    loans = replay_chain(evidence).sealed.loans
    return add_counts(loans.verdict, loans.counts)


def check_loan_results(evidence: Evidence) -> Verdict:
    """The result of each repayment, and of each escrow at a creation, follows from the state."""
    return compare_results(evidence, (Repayment, Creation))


def check_signed_state(evidence: Evidence) -> Verdict:
    """Every validator's signed auctions and loans equal the model's."""
    verdict, model = Verdict(), replay_chain(evidence)
    states = model.states
    for answer, statement in evidence.list_statements():
        if isinstance(statement, StateStatement) and statement.query in states:
            value, expected = statement.value, states[statement.query]
            if isinstance(value, SealedAuction) and isinstance(expected, tuple):
                terms, summary, result = expected
                heights = model.sealed.first_drop_heights[value.id].items()
                owners = {owner for owner, height in heights if height <= statement.query.height}
                expected = terms, add_dropped_bid_owners(summary, value.summary, owners), result
            actual = (
                (value.terms, value.summary, value.result)
                if isinstance(value, SealedAuction)
                else value
            )
            verdict.add_case(
                actual == expected,
                f"validator {answer.validator} signed {actual} "
                f"at height {statement.query.height}, expected {expected}",
            )
    return verdict


def check_money_conserved(evidence: Evidence) -> Verdict:
    """A validator's signed balances at one height sum to the funding, less holds and escrow."""
    verdict, model = Verdict(), replay_chain(evidence)
    signed: dict[tuple[int, int], dict[bytes, int]] = defaultdict(dict)
    for answer, statement in evidence.list_statements():
        if isinstance(statement, AccountStatement) and statement.balance_cents is not None:
            signed[answer.validator, statement.height][statement.public_key] = (
                statement.balance_cents
            )
    for (validator, height), balances in signed.items():
        if balances.keys() == model.balances_by_height.get(height, {}).keys():
            total_cents, expected_cents = sum(balances.values()), model.free_cents_by_height[height]
            verdict.add_case(
                total_cents == expected_cents,
                f"balances of validator {validator} at height {height} "
                f"sum to {total_cents}, expected {expected_cents}",
            )
    return verdict
