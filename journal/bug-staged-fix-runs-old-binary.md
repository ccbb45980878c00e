# A halted chain kept running the aborting binary after the fix was installed

**Found by** an independent model tester, on processes.

**Symptom.** 0.6.0 was staged, a defect of 0.5.0 halted the chain, and the installed 0.6.0 started the kept 0.5.0 again.

**Cause.** Until a switch, a staged release runs the previous binary, and a halted chain never switches. One node cannot tell that from an early installation.

**Remedy.** The runbook has the steps that the tester ran, beginning with `node stage --remove`. The new binary logs that step before it starts the kept one.

**Why it stays open.** Running the new release raises the data directory's version for good, and leaves the validator down until a switch. So it must not happen on a chain that can still commit.

| Rule | State that it cannot tell from a halt by a defect |
| --- | --- |
| Start the new release after some time without a commit | A partition or an outage, after which this validator's stake is needed |
| Start it after the kept binary has aborted several times | A full disk, a lack of memory or a port in use on this machine |
| Ask the peers what they have installed | An early installation on all of them, which the runbook allows, during an outage |

None was built. `known_issue_a_staged_release_that_all_install_on_a_halted_chain_runs_itself` is an expected failure.

**No local rule is safe,** even one that supervises the kept binary and counts only its aborts. A validator that has installed early sees the same in two cases: the operators fix the halt with the staged release, or with a patch of the kept one.
In the second, a validator that has started the staged release can no longer run the patch, and over `f` such stake keeps the chain halted. Only the operators know the case, and `node stage --remove` is how they say so.
Validators could agree on it among themselves, but that is a second consensus protocol, outside the chain and across releases.

**The opposite case,** which an independent model tester found: the new package starts before anything was staged, raises the data directory's version, and can neither stage nor go back. That start equals the remedy above, which must work. The runbook now has the way out.
