# The removal of a dead archive was refused for good

**Found by** an independent model tester. The check against removing the last copies of blocks had introduced it.

**Symptom.** One archive was lost with its store, and the other lacked a pruned segment. `validator submit --remove-archive` said to wait
until another archive held those blocks, which could never happen. A dead validator had the same effect.

**Cause.** The command cannot tell a machine that is lost from one that is down, and had no way to be told.

**Fix.** `--force` turns the refusal into a warning, and each refusal names it. Permitting the removal of any unreachable holder was rejected:
an operator would then discard a stopped machine with the last copy.

**Test.** `an_unsafe_update_is_submitted_only_with_force`.
