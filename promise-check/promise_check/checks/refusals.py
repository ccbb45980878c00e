"""Invalid input gets an explicit refusal, and a refusal states a true reason."""

from collections import Counter

from ..evidence import Evidence, Submission
from ..formats.transactions import (
    MAX_EXPIRY_MS,
    Refusal,
    Registration,
    Transaction,
    get_expiry_ms,
)
from .ledger_model import replay_chain
from .staleness import MAX_STALENESS_MS
from .verdict import Verdict

REFUSAL_TIMEOUT_MS = 10_000
TRANSIENT_REFUSALS = {Refusal.OVERLOADED, Refusal.UNAVAILABLE, Refusal.RATE_LIMITED}
# A validator compares an expiry with its committed time, which is behind the clock.
EXPIRY_MARGIN_MS = 30_000


def list_required_refusals(submission: Submission, accounts: set[bytes]) -> set[Refusal]:
    """Return the refusals of which `submission` must get one: none if it is valid."""
    if isinstance(submission.content, Refusal):
        return {submission.content}
    remaining_ms = get_expiry_ms(submission.content.id) - submission.sent_ms
    conditions = {
        Refusal.UNKNOWN_SENDER: submission.content.sender not in accounts,
        Refusal.EXPIRED: remaining_ms < -EXPIRY_MARGIN_MS,
        Refusal.EXPIRY_TOO_FAR: remaining_ms > MAX_EXPIRY_MS + EXPIRY_MARGIN_MS,
    }
    return {refusal for refusal, is_met in conditions.items() if is_met}


def list_accounts(evidence: Evidence) -> set[bytes]:
    """Return the operator and the accounts that it registered."""
    return {
        public_key
        for transaction in evidence.transactions.values()
        if isinstance(transaction.operation, Registration)
        for public_key in (transaction.sender, transaction.operation.public_key)
    }


def check_explicit_refusals(evidence: Evidence) -> Verdict:
    """Invalid input is refused with its reason, and gets no position."""
    verdict = Verdict()
    accounts = list_accounts(evidence)
    counts: Counter[Refusal] = Counter()
    for submission in evidence.submissions:
        required = list_required_refusals(submission, accounts)
        observed_ms = submission.observed_until_ms - submission.sent_ms
        if not required or (submission.refusal is None and observed_ms < REFUSAL_TIMEOUT_MS):
            continue
        content = submission.content
        has_position = isinstance(content, Transaction) and content.id in evidence.positions_by_id
        counts.update(required)
        verdict.add_case(
            submission.refusal in required | TRANSIENT_REFUSALS and not has_position,
            f"validator {submission.validator} at {submission.sent_ms}: expected {required}, "
            f"got {submission.refusal!r}, has_position={has_position}",
        )
    verdict.note = f"{len(counts)} reasons"
    return verdict


def check_truthful_refusals(evidence: Evidence) -> Verdict:
    """A valid transaction is refused only as overloaded, unavailable or, once it is, expired."""
    verdict = Verdict()
    accounts = list_accounts(evidence)
    model = replay_chain(evidence)
    # A validator judges authority by a block of at most this age.
    max_age_ms = MAX_STALENESS_MS + evidence.genesis.block_interval_ms
    for submission in evidence.submissions:
        content, refusal = submission.content, submission.refusal
        if isinstance(content, Refusal) or list_required_refusals(submission, accounts):
            continue
        allowed = {None, *TRANSIENT_REFUSALS}
        start_ms = submission.sent_ms - max_age_ms - evidence.tolerance_ms
        end_ms = submission.observed_until_ms + evidence.tolerance_ms
        if refusal is not None and not model.has_lasting_authority(content, start_ms, end_ms):
            allowed.add(Refusal.UNAUTHORIZED)
        if get_expiry_ms(content.id) <= end_ms:
            allowed.add(Refusal.EXPIRED)
        if refusal == Refusal.UNKNOWN_SENDER:
            # True of a validator that is behind; check_stale_answers bounds how far.
            continue
        verdict.add_case(
            refusal in allowed,
            f"validator {submission.validator} refused {content.id.hex()} as {refusal!r} "
            f"at {submission.observed_until_ms}",
        )
    return verdict
