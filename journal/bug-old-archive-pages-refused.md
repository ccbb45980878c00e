# The client refused honest statement pages of an archive of 0.5.0

**Found by** an independent model tester, on real processes with short windows. The statement timed out with "the page is empty and too short".

**Cause.** The [bound on a lying archive](bug-lying-archive-throttles-statement.md) requires an empty page to cover 15 minutes. Release 0.5.0 ends a page after 256 windows or 2 s of reads, and clients upgrade first.

**Fix.** A short page makes the client ask each archive for its newest block. It accepts the page if the highest of those precedes rules version 5. The page's own period would not do, because a liar could then slow the old history for good.

**Test.** `a_short_empty_page_is_accepted_only_before_rules_version_5`.

**Cost.** One more query to each archive per short page. Until the switch, a lying archive can slow a statement without limit, as in 0.5.0.
