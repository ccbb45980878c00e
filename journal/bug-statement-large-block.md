# A statement never passed a block with many entries

**Found by** an independent model tester.

**How it showed.** With about 20,000 entries of an account in one block and a round trip of 200 ms, the command failed with "no
validator failed", whatever its timeout.

**Cause.** All requests for one block shared 15 s, after which the client discarded the entries and recorded no cause.

**Fix.** Verified entries are kept across attempts. An archive gets 15 s more per 256 entries, and the lookup timeout ends a page
only if no entry arrived during it. Running out of time is recorded as that archive's failure.

**Cost.** A dishonest archive can delay a page by 15 s per 256 real entries of its first block, instead of 15 s.

**Tests.** `archives::statements::a_block_whose_entries_take_longer_than_the_timeouts_is_listed`, which failed before the fix.
