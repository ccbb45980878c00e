# An independent check of scheduled upgrades

The check took the promises from the runbook and from `docs/validators.md`, and used development builds on a host with a load average of 80 to 290.

## Findings

| Promise | Failure | Fix |
| --- | --- | --- |
| Root executes nothing that another user can change | Only the binary's owner was checked, and on an empty disk nothing. The service's user can replace any file below its directory, and `node doctor` executes that | Check the owner and mode of each component, through symbolic links |
| The old binary starts the new one | `chain recover` failed on a switched directory | It executes the node's release, as do `archive restore` and `archive doctor`, which have no such test |
| The switch is away from cutoffs | After an outage, the closing block could be the switch block, if it held the validators' reports | A block that passes a cutoff postpones the switch |
| The switch follows in seconds | Five auctions that a halt held left no gap of 15 s, so a halted market could not upgrade | Held cutoffs do not count |
| A peer's traffic is limited | On the relay, an empty chunk of 26 bytes caused a request of 1,050 | Only the last chunk may be short. The new fuzz target checks the ratio |

## What held

Thirteen runs of a script, which was not kept, switched seven processes twice, with an open auction and eight Python senders. In each, the recipient's balance equalled
the number of certified transfers, 1,725 to 4,084. `get_upgrade_state` timed the faults. In one run with a recovery, eight transfers got an error and did not commit.

| Within 0.7 s of the switch | Result |
| --- | --- |
| No fault | The close is `complete` |
| All are killed, or 8 or 30 kills of random validators | The close is `partial` |
| A configuration update | It postpones the switch, or is `stale_configuration` |
| A disk is emptied, a staged release is replaced, or a validator misses both switches | The node exits and names a release, and votes once that is staged |
| Three disks are lost, and `chain recover` follows | It works with the switch block absent, prepared or committed. In the first case the new disks cancel the schedule. The auction is voided |

Two new tests passed at once: a release that starts only after a cutoff extends the auction, and a relayed proof's block commits from the logs after its only committer is lost.

## The two changed checks

With `upgrade_s`, each process start also suspended `timely_inclusion`, so the checker would have passed a switch at a cutoff. Now one restart of each validator, after `upgrade_s`,
excuses only its time votes in `bounded_influence`.

Any peer that sends a retirement notice also relays the proof, so the exit without a proof was deleted. A removed validator still needs the notices.

## Open

- By the code, `f` validators that report a release and then stop, plus one honest validator that has not staged, halt the chain until that one stages. Only staging by all avoids it.
- The second build is an edited copy, so no switch has changed the rules version. `node stage` never ran beside a service of another user, and libFuzzer did not run the new target.
- `scenarios/upgrade.toml` at 500 tx/s paused for 2,451 and 2,439 ms, with about 1,000 stalls of the host. The result took 3.5 s in the second run, which was 20 s longer. The first ended 3 s after the cutoff, without a result.
