# Validators that had all lost their logs changed views without a pause

**Found by** the [seeded recovery test](seeded-recoveries.md), in its logs.

**Symptom.** In step 1 of the runbook's recovery, four validators on empty disks went through 300 views per second, and logged 134,000 lines in a minute.

**Cause.** A leader that cannot vote ended its view at once, although no other could vote either.

**Fix.** That reason now needs a reachable voter.

**Test.** `validators_that_have_all_lost_their_logs_stay_in_one_view`.

**Cost.** None known. A leader that cannot vote keeps its view only while it reaches no voter, when nothing could commit.
