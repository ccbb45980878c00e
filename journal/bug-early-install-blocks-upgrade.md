# A validator that restarted with the new package blocked the upgrade

**Found by** an independent model tester, on real processes of 0.5.0. One of four validators restarted with 0.6.0 before it had staged. It could not report a staged release, and 0.5.0 refused its data directory.

**Cause.** Opening the directory raised its format before anything showed that the chain runs this release.

**Fix.** On a directory of an earlier format, a binary that no switch has started first asks its endpoints. If validators with more than `f` stake each commit a new block under earlier rules, it exits and changes nothing. Otherwise it starts, because a halted chain is upgraded without a switch.

**Rejected.** Raising the format at the first write of new data: the log has such writes without any peer. Waiting for a peer of the new protocol: two early installations would satisfy each other.

**A mistake.** The first version asked in plaintext, as the fetch of proofs does. Its test's mock answered, but nodes with private reads do not, which the tester's script showed. The mock now uses TLS.

**Test.** `a_start_before_the_switch_leaves_the_data_directory_to_the_earlier_release`.

**Cost.** Such a first start waits up to 3 s. A validator that reaches too few endpoints still raises the format, and so does a release that changes the format but not the rules.

**Open.** `known_issue_a_start_that_reaches_no_validator_leaves_the_data_directory_to_the_earlier_release`. No further fix was built: a validator that reaches nobody cannot tell a running chain from one whose
validators have all aborted, and there it must start. Only a new option that states the halt could distinguish them.
