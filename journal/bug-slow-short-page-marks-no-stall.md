# A slow archive with short pages was asked again for every page

**Found by** an independent model tester, on real processes. With one lying archive that delayed each answer by 4 s, a statement of 26,000 lines took 33 s instead of 5.5 s. Its lines were correct.

**Cause.** A regression of the [fix for archives of 0.5.0](bug-old-archive-pages-refused.md). It moved the check of a page's span out of `ask_archive`, which also records a stall for a request that fails after 2 s.

**Fix.** `merge_pages` measures each archive's request, and records the stall when it rejects the page. A page with invalid entries had the same omission, and now records one too. The duration of all requests together would mark a fast archive.

Another tester then sent short pages at once, and delayed only the newest block, by 4 s: 17 s instead of 2.8 s. So a short page now counts as a stall whatever its duration,
once a block of rules version 5 has verified. If no archive has supplied a block, its sender can be an honest one of 0.5.0, and the duration still decides.

**Tests.** `an_archive_is_skipped_after_a_short_page` and `an_archive_is_skipped_after_a_slow_invalid_page`.

**Cost.** None for honest archives of this release. The first short page still costs two delays, because of the query for the newest block. A liar that delays valid pages still costs one delay per page.
