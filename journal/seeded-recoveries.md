# Recoveries from seeded states

**Problem.** Each recovery test had one hand-picked state, and testers kept finding others.

`cluster/archives/recovery/random.rs` runs four in-process validators and an archive through transfers, updates and auctions. The seed then selects each disk (intact, without its log, or empty),
a validator that stops early or misses the recovery, and the store of a killed archive: its end, its window, a tail, a damaged tail, snapshots, and proofs by descendants. The test follows the runbook, and checks that:

- the recovery keeps every block of a reported disk and of the store, and names a certified block that the store has only seen;
- the absent validator exits if it holds a discarded block, and otherwise votes;
- the archive confirms again, and transfers, updates and auction operations work.

The seed does not fix the timing, so heights differ between runs. It has equal stakes, no pruning, and no settlement.

Its first six seeds found [a discarded branch's proofs](bug-discarded-proofs-extend-recovery.md), [a store's last proof](bug-store-ends-with-indirect-proof.md) and [endless view changes](bug-view-changes-without-voters.md).

## Suspicions that did not hold

| Suspicion | Result |
| --- | --- |
| After a failed sync, a restart reads log pages that the disk lacks | By reading: both logs are written with `O_DIRECT`, so the page cache holds no unwritten frame. No device fault was injected |
| Messages of added validators crash one that replays an earlier configuration | `a_validator_at_an_earlier_configuration_survives_the_messages_of_added_validators` passed at once |
| A quorum of valid votes fails as a batch, and trips an assertion | By reading: it needs the two Ed25519 checks to disagree, and both follow ZIP-215 |
| History sync accepts another copy of a repeated transaction | True by reading, but execution, the id, the position and the result are the same. Only the served signatures differ, and no header covers them |
| A snapshot exceeds the archive node's limit of 2 GiB | True from about 30 million accounts. The node then reports a failure, and a restore executes more blocks. The limit bounds what a lying validator costs. Not run |
