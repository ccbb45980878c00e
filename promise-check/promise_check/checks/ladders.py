"""The promise about ladders."""

from ..evidence import Evidence
from ..formats.events import SkippedLadders
from ..formats.ladders import LadderReplacement
from .ledger import compare_results
from .ledger_model import replay_chain
from .verdict import Verdict


def check_ladders(evidence: Evidence) -> Verdict:
    """All ladders of a transaction apply, but for those that it lists as skipped, or none does."""
    verdict, model = compare_results(evidence, (LadderReplacement,)), replay_chain(evidence)
    actual = {
        event
        for content in evidence.contents.values()
        for event in content.events
        if isinstance(event, SkippedLadders) and event.transaction_id in evidence.transactions
    }
    for event in actual | model.skipped_ladders:
        verb = "has an unexpected" if event in actual else "lacks"
        verdict.add_case(
            event in actual and event in model.skipped_ladders, f"the chain {verb} {event}"
        )
    for found, expected in model.sealed.ladder_settlements:
        verdict.add_case(found == expected, f"a ladder has {found}, expected {expected}")
    settled_count = len(model.sealed.ladder_settlements)
    verdict.note += f"; {len(actual)} with skipped ladders, {settled_count} settled"
    return verdict
