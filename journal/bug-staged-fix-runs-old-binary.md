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
