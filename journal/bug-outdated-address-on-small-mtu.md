# An outdated second address prevented connections on a small MTU

**Found by** an independent model tester, on real processes. [Dialling two addresses](bug-moved-validators.md) caused it.

**Symptom.** Validators had moved by `--set-addresses`, `peers` still had the old addresses, and the path MTU was 1,400 bytes. After a restart nothing committed for 90 s.

**Cause.** Dials become small after two answered probes. Each probe went to the route of the current dial, and every tenth dial had a probe, so with two routes
all probes went to the same one. One answer moved them to the other, which was the outdated one.

**Wrong guess.** The earlier fix assumed that a wrong address is harmless because links authenticate by key. That holds only for safety.

**Fix.** Each probe goes to every route. **Cost.** One more probe per additional address.

**Test.** `peers_with_an_outdated_second_route_connect_on_a_small_mtu`. On processes, commits resume 0.4 s after the restart.
