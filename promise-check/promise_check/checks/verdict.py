"""The outcome of one check."""

from dataclasses import dataclass, field


@dataclass
class Verdict:
    case_count: int = 0
    violations: list[str] = field(default_factory=list)
    note: str = ""
    # The cases in which a listed fault broke the promise's assumptions.
    skipped_count: int = 0

    def add_case(self, is_kept: bool, violation: str) -> None:
        self.case_count += 1
        if not is_kept:
            self.violations.append(violation)
