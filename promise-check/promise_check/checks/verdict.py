"""The outcome of one check."""

from dataclasses import dataclass, field

# A starved host explains no longer wait than this.
MAX_HOST_DELAY_MS = 15_000


@dataclass
class Verdict:
    case_count: int = 0
    violations: list[str] = field(default_factory=list)
    note: str = ""
    # The cases in which a listed fault broke the promise's assumptions.
    skipped_count: int = 0
    # Whether a violation is a wrong answer, or a miss that a starved host cannot explain.
    has_severe_violation: bool = False

    def add_case(self, is_kept: bool, violation: str, is_severe: bool = False) -> None:
        self.case_count += 1
        if not is_kept:
            self.violations.append(violation)
            self.has_severe_violation |= is_severe
