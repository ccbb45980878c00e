# One answer to "may the next validator go down?"

**Problem.** A model tester replaced two of four disks in turn, each time once the status showed `is_voting` and not `is_rejoining`.
An open auction lost its key and was voided. The [earlier fix](bug-disk-replacement-voids-auction.md) had widened only the metric and
`validator list`. There were four definitions, and the metric `dalton_rejoining` contradicted the field of the same name.

| Option | Verdict |
| --- | --- |
| Document the difference | It was documented. A rollout tool polls `/ready` anyway |
| Add a field to the status | Changes a released binary layout, and leaves the old field unsafe |
| Fail `/v1/health` too | A reshare, or a block that all have lost, affects every validator at once. A load balancer would drop them all while they serve correctly |
| Widen `is_rejoining` and `/ready`, and add `/serving` | Chosen. This reverses [an earlier decision](bug-set-replacement-loses-history.md): a program that reads the field as "has no log" now only waits longer |

`get_replication_status` computes the field once, and `ValidatorStatus::is_ready` is the only predicate. "Has no log", which `validator submit` needs,
moved into `is_unable_to_vote`. A validator that is not current is not ready either: before, it counted as complete, because it knew of no gap yet.

**Cost.** A load balancer that polls `/ready` must move to `/serving`. Each status query takes the block catalogue's lock once, which was not measured.

**Test.** `a_validator_on_a_new_disk_is_rejoining_until_it_has_new_shares` compares eight answers while the reshare is blocked, and after it.

## Causes

The same tester found answers that were right and named a false cause.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Two rejoining validators of four showed as `leader_stalled` | Connected stake counted as voting stake | `no_voting_quorum`, from the peers' heartbeats. It also names stalled disks, and peers without a quorum or the time |
| `validator list` showed nothing in that halt | It first needed a current validator | It shows the states anyway, and does not wait if the quorum needs rejoining validators. For other stalls it still waits, because a script may run it during a view change |
| A standby refused a bid as "starting" | One refusal served all causes | HTTP derives `misdirected` from the configuration. A new binary tag was rejected: a client of that protocol knows the stakes, and never has only standbys |
| A TLS error hid the warning about a peer's release | One rate limit for all causes | One per cause. Letting the probe suppress the TLS error was rejected, because probes are not authenticated |
| The doctor passed an expired certificate | It only loaded the file | It calls the clients' verifier, now and 14 days ahead. Parsing the dates would have missed five of the seven tested defects, the expired intermediate included. It also connects, because a renewed file is not in use before a restart |

The doctor does not know the stricter rules of other TLS libraries, and reads no archive's config.
