# Three crates for consensus

**Problem.** `dalton-consensus` had 47 modules and 22,500 lines, and any module could use any other. A reader could not tell
which of them agreement rests on, and redesigns of flow control, closes and leaders would all have edited one crate.

A script listed the imports between modules. The three groups were joined in four ways.

| Coupling | Options | Choice |
| --- | --- | --- |
| Every component takes `Environment`, whose outbox holds the one `Message` | A type parameter on every function; an outbox per crate, which loses the order of actions; an unsized last field | The last. `Environment<Outbox<Message>>` coerces to `Environment<dyn Output<M>>`, so each crate names only its own messages, at one virtual call per action |
| Closes and batches read `ChainState`, which holds the voting rules | Move it into the shared crate; a trait | The trait `ChainView`. It is read-only, so those crates can no longer change the voting state or the block tree. One of them did, for an attestation deadline, which it now returns |
| The proposer fetches batches | Keep the proposer in the replica; a trait | `BatchLookup` and `BatchSource`, ten methods |
| The encoding | Nest the crates' enums; keep one flat enum | Flat, with three conversions. Nesting adds a byte to each message, so simulations could not have been compared exactly |

**What did not fit.** All three crates read the schedule of closes and `Derivation`, and `Environment` reads `Participation`.
So those are in `dalton-types`, with `Peers` and the timers. `BlockFetcher` changes the block tree and shares the batch
fetcher's fan-out, so it stays with the replica.

**Check.** Ten simulated scenarios, with congestion, cutoff attacks, view changes, catch-up and an epoch change, gave byte-identical
reports before and after.
