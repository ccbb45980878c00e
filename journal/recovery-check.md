# An independent check of chain recovery and checkpoints

A model that had not written the code listed the promises in the runbook, `protocol.md` and `validators.md`, and tried each on testnets of 4 and 7 processes.

## Defects

Each fix has a test that failed without it, in `cluster/chain_recovery.rs`, `cluster/archives/recovery.rs`, `cli/chain_recover.rs` or `cli/checkpoint.rs`.

| Trigger | Result before | Fix |
| --- | --- | --- |
| Only an archive holds the last blocks | Up to 120 s of certified blocks were discarded, despite `--archive`. They were in its memory, because only a later block ends a window | After 2 s without a block it stores a *tail*, which `restore` and `--archive` read |
| A checkpoint proves a block above the surviving data | The recovery forked below it | The plan treats the newest proof as a commit certificate |
| A recovery discards an archive's blocks | It never followed again, and confirmed those heights once the new chain had passed them | It drops its open window, or exits if the store holds one |
| A prepared block rotates an approver's key | That approval did not count, so a bare quorum could not recover | `approve --new-key` |
| Every disk is lost after a key rotation | `archive restore` did not know the key | It uses the archive's proofs |
| An unknown key, with all validators stopped | `chain recover` waited forever, with no output | It fails |
| A root shell, with the package's ownership | It wrote to the service's data directory | It is refused |
| A late `approve` | The error said to export again, which costs that validator its vote | It says to install |
| `install` on a disk with a discarded block | The error said that the disk was behind | It names the loss |
| `validator approve` | It ignored the stored checkpoint, and signed void proposals | It refuses both |
| `node init --new-chain` with a checkpoint | A validator without its log could vote at once | It is refused |
| A damaged stored checkpoint | Every command failed without a remedy | The error has one |

A tail has its own prefix. A short segment would do for the readers, but a repair takes one for the end of its window.

## Open

- A validator that has committed a discarded *change of configuration* does not halt. Nodes ask only for proofs after their latest, so none sees the conflict. `install` reports it.
- An archive node that stops within 2 s of the last block has no tail.
- `approve --output` needs a writable key directory. Without one it fails and signs nothing.

## What held

- Seven recoveries in a row, with two of four validators killed 0 to 200 ms after a cutoff, and `export`, `approve` and `install` killed after 10 to 100 ms and repeated. Every auction settled and its audit verified. Nobody was penalized.
- Open, extended and settled auctions, loans that matured in the outage, a statement and a running `account watch`.
- A pruned chain with stakes 5, 3, 3 and 3, through the loss of two disks, of all, and of the largest. `archive verify --execute` passed.
- A scheduled release took effect after the recovery, and that release recovered again.
- Skipped and repeated steps, too few, repeated and damaged approvals, an old copy of a disk, and an export on a running chain.
- With a checkpoint, lookups, audits, statements, streams and `archive verify` refused a second chain. After every key and address had changed, commands, an archive and a validator started from it.

Only read, not run: votes in the reserved view on peer links, and Python, which uses the Rust client.
