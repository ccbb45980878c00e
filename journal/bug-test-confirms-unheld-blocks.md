# A pruning test confirmed blocks that its archive lacked

**Found by** a run of the cluster tests on a busy host. `a_confirmation_that_an_earlier_release_can_make_permits_no_pruning` timed out in 2 of 9 runs.

**Cause.** The test was wrong. Its archive ends at height 340 and cannot fetch more, but its last step confirmed ranges far above that, and waited for pruning.
In a slow run, the validators' snapshots advance until blocks 341 to 354 are prunable too. Their lookup fails, and validators then rightly prune nothing.

**Fix.** The last confirmation's range ends at the height that the archive itself had confirmed. The steps that must permit no pruning are unchanged.
Then 13 of 13 runs passed. A pause of the whole process does not trigger the failure, so that is weak evidence; the range itself keeps every later block out of the lookups.
