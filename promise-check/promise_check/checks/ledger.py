"""Certified results and signed state against the ledger model."""

from collections import Counter
from typing import get_args

from ..evidence import Evidence
from ..formats.accounts import AccountOperation
from ..formats.events import Revocation
from ..formats.statements import AccountStatement, AuctionStatement, SupplyStatement
from ..formats.transactions import Bid, Operation, Refusal, Result, Transfer
from .ledger_model import replay_chain
from .verdict import Verdict

RESULT_NAMES = {result.value: result.name.lower() for result in Result}


def compare_results(evidence: Evidence, operation_types: tuple[type[Operation], ...]) -> Verdict:
    verdict = Verdict()
    counts: Counter[str] = Counter()
    for position, transaction, expected in replay_chain(evidence).expected_results:
        if isinstance(transaction.operation, operation_types):
            name = RESULT_NAMES.get(expected, f"result {expected}")
            counts[name] += 1
            verdict.add_case(
                position.entry.result == expected,
                f"{transaction.id.hex()} has result {position.entry.result}, expected {name}",
            )
    verdict.note = ", ".join(f"{count} {name}" for name, count in counts.most_common())
    return verdict


def check_transfer_results(evidence: Evidence) -> Verdict:
    """Each transfer's result follows from the transfers before it."""
    return compare_results(evidence, (Transfer,))


def check_bid_results(evidence: Evidence) -> Verdict:
    """A bid counts exactly if its block time is in the auction's window: a late one never does."""
    return compare_results(evidence, (Bid,))


def check_account_results(evidence: Evidence) -> Verdict:
    """Keys, roles, freezes and recoveries follow their rules, and a reference applies once."""
    return compare_results(evidence, get_args(AccountOperation))


def check_authority(evidence: Evidence) -> Verdict:
    """Only a transaction that its account's keys of that time have signed gets a position."""
    verdict, model = Verdict(), replay_chain(evidence)
    for position, transaction, _ in model.expected_results:
        verdict.add_case(
            transaction.id not in model.unauthorized_ids,
            f"{transaction.id.hex()} lacks authority in block {position.header.height}",
        )
    refused_count = sum(item.refusal == Refusal.UNAUTHORIZED for item in evidence.submissions)
    verdict.note = f"{refused_count} refused"
    return verdict


def check_revoked_bids(evidence: Evidence) -> Verdict:
    """Each block revokes exactly the open bids of its removed keys and frozen accounts."""
    verdict, revocations = Verdict(), replay_chain(evidence).revocations
    for height in sorted(evidence.contents.keys() | revocations.keys()):
        events = evidence.contents[height].events if height in evidence.contents else ()
        actual = {event for event in events if isinstance(event, Revocation)}
        expected = set(revocations.get(height, ()))
        for event in actual | expected:
            verb = "has an unexpected" if event in actual else "lacks"
            verdict.add_case(event in actual & expected, f"block {height} {verb} {event}")
    return verdict


def check_money_supply(evidence: Evidence) -> Verdict:
    """The signed supply is that of the genesis file, plus issues less redemptions."""
    verdict, supply_by_height = Verdict(), replay_chain(evidence).supply_by_height
    # What was issued and redeemed before the recording.
    earlier: tuple[int, int] | None = None
    for answer, actual in evidence.list_statements():
        if isinstance(actual, SupplyStatement) and actual.height in supply_by_height:
            issued, redeemed = supply_by_height[actual.height]
            earlier = earlier or (actual.issued_cents - issued, actual.redeemed_cents - redeemed)
            issued, redeemed = earlier[0] + issued, earlier[1] + redeemed
            genesis = evidence.genesis.supply_cents or actual.genesis_cents
            total = genesis + issued - redeemed
            expected = SupplyStatement(actual.height, total, genesis, issued, redeemed)
            verdict.add_case(
                actual == expected,
                f"validator {answer.validator} signed {actual}, expected {expected}",
            )
    return verdict


def check_balances(evidence: Evidence) -> Verdict:
    """Signed balances equal those of the model, which conserves money and applies each id once."""
    verdict = Verdict()
    balances_by_height = replay_chain(evidence).balances_by_height
    for answer, statement in evidence.list_statements():
        if isinstance(statement, AccountStatement) and statement.height in balances_by_height:
            expected = balances_by_height[statement.height].get(statement.public_key)
            verdict.add_case(
                statement.balance_cents == expected,
                f"validator {answer.validator} signed balance {statement.balance_cents} for "
                f"{statement.public_key.hex()} at height {statement.height}, expected {expected}",
            )
    return verdict


def check_auction_summaries(evidence: Evidence) -> Verdict:
    """Signed auction summaries cover exactly the bids in the chain."""
    verdict = Verdict()
    summaries = replay_chain(evidence).summaries
    for answer, statement in evidence.list_statements():
        if isinstance(statement, AuctionStatement):
            key = (statement.auction_id, statement.height)
            if key in summaries:
                verdict.add_case(
                    statement.summary == summaries[key],
                    f"validator {answer.validator} signed {statement}, expected {summaries[key]}",
                )
    return verdict
