# One fault caused several view changes

**Found by** two scenarios that had been [eased](bug-eased-fault-tests.md).

| Scenario | Cause | Fix |
| --- | --- | --- |
| `region-failure-one-view-change.toml` | Validators request different views, because they notice at different times who failed with the leader. Each view with a quorum of requests was entered, although a later one was already being echoed | While more than `f` stake requests a later view, a validator waits one round trip for the echoes |
| `lossy-leader-link-six-regions.toml` | When the link's delay ended, the leader looked misplaced for about 50 ms, and a majority said so | It must look misplaced for 450 ms |

**Wrong guess.** The second file blamed the slow link. The leader survived all 5 s of it.

**Cost.** Byzantine validators and one honest request for a later view can add that round trip, at most 350 ms and a tick, to a view change.
