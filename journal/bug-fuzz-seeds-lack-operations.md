# The fuzz seeds lacked most operations

**Found by** an independent model that read the tests of 0.5.0. The seeds had 13 of 34 operations, 7 of 14 changes of configuration, and no transaction with several signers.
The chain had no operator controls, and the check of the supply forbade an issue. The live cluster also numbered 21 and 5 kinds of message where there were 24 and 8, so a step could not select some of them.

**Fix.** `controls.rs` is a seed chain with all the others. One test fails if an operation or a change has no seed, and another if the seed's operations stop succeeding. Each kind of message has its own number.
The live cluster runs twice as many mutations, because about half of the numbers are now spare.

**What it found.** 150,000 further mutations of the chains and 6,000 of the live cluster passed. Among 200,000 of the snapshots, one panicked in `restore_operators`: it marked an account as customized, and had no record for it.
That needs a snapshot that is wrong behind a valid checksum or certified hash. It is now refused as an invalid state. `control_snapshot_loads_without_a_panic_after_any_bit_flip` fails without that, and found no other case.

**Not done.** No coverage-guided run. No seed has a recovery block, which [the market's seeded histories](small-budget-histories.md) have.

**Cost.** Loading a snapshot tests one bit per account.
