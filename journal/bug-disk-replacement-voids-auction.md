# Replacing disks one at a time destroyed the key of an open auction

**Found by** an independent model tester, on four validators with 80 ms of link delay.

**Symptom.** The second disk was replaced as soon as every documented signal was good for the first. The auction was voided
with `opening_timeout`. With uneven stakes the unsafe period was 37 s.

**Cause.** A `rejoin` only starts the reshare, which needs the other three shares. All signals turned good at the `rejoin`.

**Rejected.** Letting SIGTERM wait for the validator's dealer log: it does not cover SIGKILL, and a stop must end within 3 s.

**Fix.** `dalton_rejoining` stays 1, and `validator list` shows `missing_shares`, until the validator holds its shares of every key on
the ledger. The signal is shared with [missing history](bug-set-replacement-loses-history.md).
A tester lost the key again by replacing a disk 2 s after a stake change, while the old allocation still held it. So a pending reshare
also keeps the signal at 1 (`no_validator_is_complete_during_a_reshare`).

**Cost.** The signal is also 1 for a moment after a start and after each round, while the shares are loaded or computed.

**Test.** `a_validator_on_a_new_disk_is_rejoining_until_it_has_new_shares` in `crates/dalton-node/tests/cluster/operations.rs`.
