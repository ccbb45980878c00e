"""Runs every check and prints one verdict per promise."""

from collections.abc import Callable
from dataclasses import dataclass

from .checks import (
    archives,
    auctions,
    availability,
    chain,
    cutoffs,
    ladders,
    ledger,
    proofs,
    refusals,
    staleness,
    timestamps,
)
from .checks.verdict import Verdict
from .evidence import Evidence

MAX_PRINTED_VIOLATIONS = 5


@dataclass(frozen=True)
class Promise:
    check: Callable[[Evidence], Verdict]
    # A starved host can break the promise without a product bug. A severe violation still fails.
    is_timing: bool = False
    # Whether a run without a single case fails, because the workload always produces cases.
    is_required: bool = False

    def get_name(self) -> str:
        return self.check.__name__.removeprefix("check_")


PROMISES = (
    Promise(proofs.check_valid_proofs, is_required=True),
    Promise(chain.check_durability, is_required=True),
    Promise(chain.check_agreement, is_required=True),
    Promise(chain.check_convergence, is_required=True),
    Promise(chain.check_at_most_once, is_required=True),
    Promise(chain.check_expiry_window, is_required=True),
    Promise(chain.check_expired_is_final),
    Promise(chain.check_final_outcome, is_required=True),
    Promise(timestamps.check_monotonic_time, is_required=True),
    Promise(proofs.check_median_time, is_required=True),
    Promise(timestamps.check_time_accuracy, is_timing=True),
    Promise(timestamps.check_no_backdating, is_required=True),
    Promise(ledger.check_transfer_results, is_required=True),
    Promise(ledger.check_bid_results),
    Promise(ledger.check_account_results),
    Promise(ledger.check_authority, is_required=True),
    Promise(ledger.check_revoked_bids),
    Promise(ledger.check_money_supply, is_required=True),
    Promise(ledger.check_balances, is_required=True),
    Promise(ledger.check_auction_summaries),
    Promise(refusals.check_explicit_refusals),
    Promise(refusals.check_truthful_refusals, is_required=True),
    Promise(availability.check_quorum_required),
    Promise(availability.check_recovery, is_timing=True),
    Promise(availability.check_commit_progress, is_timing=True),
    Promise(availability.check_timely_inclusion, is_timing=True),
    Promise(cutoffs.check_accepted_bids, is_timing=True),
    Promise(cutoffs.check_close_status, is_required=True),
    Promise(cutoffs.check_complete_close, is_timing=True),
    Promise(staleness.check_stale_answers, is_timing=True),
    Promise(staleness.check_catch_up_first),
    Promise(auctions.check_auction_lifecycle, is_required=True),
    Promise(auctions.check_auction_controls, is_required=True),
    Promise(auctions.check_auction_awards, is_required=True),
    Promise(auctions.check_member_limits, is_required=True),
    Promise(ladders.check_ladders, is_required=True),
    Promise(auctions.check_auctions_end, is_required=True),
    Promise(auctions.check_auctions_open),
    Promise(auctions.check_no_early_opening, is_required=True),
    Promise(auctions.check_loan_events, is_required=True),
    Promise(auctions.check_loan_results, is_required=True),
    Promise(auctions.check_signed_state, is_required=True),
    Promise(auctions.check_money_conserved, is_required=True),
    Promise(archives.check_archive_complete),
    Promise(archives.check_old_lookups),
    Promise(archives.check_safe_pruning),
    Promise(archives.check_checked_pruning, is_timing=True),
)


def print_verdict(name: str, verdict: Verdict, is_enforced: bool, is_required: bool) -> bool:
    """Print `verdict`, and return whether it lets the run pass."""
    if verdict.violations:
        status = "FAIL" if is_enforced or verdict.has_severe_violation else "warn"
    elif verdict.case_count:
        status = "pass"
    else:
        status = "FAIL" if is_required or verdict.skipped_count else "none"
    counts = (
        f"{verdict.case_count:7} cases {verdict.skipped_count:5} skipped "
        f"{len(verdict.violations):5} violations"
    )
    print(f"{status}  {name:18} {counts}  {verdict.note}".rstrip())
    for violation in verdict.violations[:MAX_PRINTED_VIOLATIONS]:
        print(f"        {violation}")
    return status != "FAIL"


def report_promises(evidence: Evidence, is_timing_enforced: bool) -> bool:
    outcomes = [
        print_verdict(
            promise.get_name(),
            promise.check(evidence),
            is_enforced=is_timing_enforced or not promise.is_timing,
            is_required=promise.is_required,
        )
        for promise in PROMISES
    ]
    return all(outcomes)
