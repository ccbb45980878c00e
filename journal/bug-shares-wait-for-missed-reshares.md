# A validator that had missed reshares released no share for a minute

**Found by** an independent model tester, with a script on four processes.

**Symptom.** With 121 shares and several keys in use, a validator missed a configuration update and returned. Another one then crashed, and the next auction was voided.

**Cause.** One job verified the logs of every missed round, about 7 s each, and advanced every pending one. The recovery lane got the shares only at its end.

**Fix.** Loading jobs precede key generation. One loads the stored shares, and each further one computes those of one key, a closed auction's first. A generation job verifies no
further logs of its running sessions once it has finished one round. The script's auction settled 5 s after its cutoff.

**What remains.** An auction can wait for the running job and for its own key's.

**Test.** `after_missed_reshares_the_first_job_computes_only_the_shares_of_a_closed_auction`, seen to fail before the fix.
