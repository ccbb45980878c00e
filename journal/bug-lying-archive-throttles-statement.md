# A lying archive slowed a statement without limit

**Found by** reading, and shown with a proxy: the archive answered each request with an empty page that ended one position later.

**Cause.** The merged page ends where the shortest one does, and any advance was valid.

**Fix.** An archive's page must have a verified entry, be its last, or cover 15 minutes. A last page no longer ends the merged one where validators have pruned, and elsewhere the client turns to the validators after it.
Without that second rule, a liar only had to set `is_last`. The 15 minutes count from genesis at the earliest: the first version allowed two million pages for a statement from time 0.

**Rejected.** Dropping the archive that falls behind. A liar could then outrun an honest one with long, incomplete pages, which turns a delay into an omission.

**Test.** `test_lying_archive_does_not_throttle_a_statement`, for those three cases. The first was an expected failure.

**Cost.** With windows under 3.5 s, a page reads more than 256 indexes.

**What remains.** A liar can still cause one request for each entry and each 15 minutes, and answer each after 10 s, as a slow honest store could: `test_known_issue_lying_archive_causes_a_request_for_each_line`.

**An omitted event.** While every honest archive is down, a liar's selection without a private event equals the honest selection of a block without it. Hiding the number of events makes that so by design,
and waiting for the other archives would let one stopped archive block every reader. `test_known_issue_only_running_archive_can_omit_an_event` is an expected failure.
