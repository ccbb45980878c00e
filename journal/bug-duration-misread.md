# `+3M` was three minutes, and `1,500ms` was 1 ms

**Found by** an independent model tester. Loans matured after 180 s, and a bid was sent late.

**Cause.** The text was lower-cased, the library takes a comma as a decimal separator, and the result was truncated to milliseconds.

**Fix.** A capital `M` without `H` or `S` beside it, three digits after a comma, and anything finer than a millisecond are refused. Three digits
after a point are refused only for milliseconds: programs print seconds so.

**Cost.** None.

**Test.** `ambiguous_times_are_refused_with_the_cause` in `crates/dalton/src/input/time.rs`.
