# Scheduled upgrades

## Problem

Each release needed all organizations to restart at one instant. That lost accepted transactions, and made every open auction `partial`, because
[the peers keep the record of a clean stop](clean-stop.md) in memory.

## Decisions

The rejected options were not built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What proves a switch | An ordinary configuration proof, with the parameter `release` | A new kind of proof: nodes, archives and clients already store and verify this one |
| Which block | One that the ledger selects after the update | The update's block: no time for a snapshot, and a refusal near each cutoff |
| How the binary changes | `execve` | A child that loads the ledger in advance would save about 0.4 s, but changes the process id under systemd and in containers, and doubles the memory |
| Accepted transactions | Passed in a sealed anonymous file | Draining first pauses admission, and fails for a validator that sees the switch late. A file on the disk can come back with a backup |
| The frozen protocol | Only the switch block's header, votes and configuration, over UDP on the peer port | The block's body needs authentication, and the next release fetches it anyway. The client port is unknown to a validator without `endpoints` |
| The margin | A quorum and half of the rest have staged, and a quorum has just reported | Counting old reports alone: the staged validators can be down while others complete the quorum |
| The tests' second build | A copy with two version strings edited | A second compilation takes minutes. An environment variable could harm a user |

## Measurements

`scenarios/upgrade.toml`: six validators and the load generator on 8 cores. The other 24 cores and the shared disk were saturated by builds.
No run left a transaction uncertified.

| Variant | Longest commit gap, ms | Ledger recovery, ms | Unconfirmed validators |
| --- | --- | --- | --- |
| First version, which wrote the snapshot again after the restart | 1,628 | 283 to 363 | 0 |
| The same without the handover | 1,792 | 319 to 487 | 6 |
| The same without the snapshot before the switch, so that 109 blocks replay instead of 20 | 2,260 | 885 to 917 | 0 |
| Final version | 1,715, 2,045, 2,464, 1,904 | 303 to 502 | 0 |
| First version, 31 validators on those cores, 2,000 tx/s and 10,000 accounts | 1,981, 2,247 | 55 to 233 | 0 |

So the target of 2 s is met in only two of the final version's four runs. The slowest had stalls of up to 685 ms and syncs of up to 434 ms.
The second was not examined. Neither an idle host nor 64 machines were measured.

Of the 1,628 ms, 40 went to stopping, 130 to `execve` and opening the storage, 330 to the ledger, 400 to connecting, and about 700 to aligning the clocks and the first commit.
Passing on the clock's alignment, and connecting while the ledger loads, are the next steps.

The slowest transaction took 6.5 to 7.5 s. The probable cause is that a client resends its backlog at half of its peak rate.

## Tests

Without the handover, the process test lost 6 of 1,659 accepted transactions. Without the relay, the split quorum did not commit within 120 s.

The hardened unit was not run under systemd. A validator switched and restarted as process 1 of its own namespace, as an unprivileged user, with a read-only root and
the unit's system call and `MemoryDenyWriteExecute` filters. That showed that the old binary's `node doctor` called every peer incompatible, so it now executes the current release too.
