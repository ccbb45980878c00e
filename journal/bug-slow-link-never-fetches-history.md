# A validator on slow links never fetched a large block

**Found by** an independent model tester, on processes. 0.5.0 has it too.

**Symptom.** With links of 3 Mbit/s, a damaged block of 5 MB was never repaired, and the validator stayed not ready.

**Cause.** A history request timed out below 1 MiB/s, and the next started that block again with the same timeout.

**Fix.** Each timeout inside a block halves that rate, at most six times. An answer that meets the original rate restores it. Snapshot downloads already had such a rule.

**Test.** `a_large_block_arrives_over_links_of_one_megabit`.

**Cost.** Liars that take their turns in a row can each hold a request twice as long as the one before, until an honest peer answers.
