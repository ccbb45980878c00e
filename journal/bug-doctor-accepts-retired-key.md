# `node doctor` accepted a retired key on an empty disk

**Found by** an independent model tester. `identity` was ok, and `node start` then exited.

**Cause.** The doctor fetched configuration proofs only if the key was absent from the stored ones, so it judged by the genesis set. It also did not compare the data directory's owner.

**Fix.** It always asks the endpoints first, and compares the directory's validator index. An unreachable endpoint adds up to 3 s.

**Test.** `the_doctor_refuses_a_retired_key_on_an_empty_disk` in `crates/dalton-node/tests/cluster/operations.rs`.
