# One rules version

## Problem

The cutoff certificate, the capacity rule and the new auction and loan rules all change which block follows from given
votes, or what it executes to. Released chains must replay bit for bit, and then continue under the new rules.

## Options

| Option | For | Against |
| --- | --- | --- |
| A parameter that a configuration update sets | Operators choose the moment | The node must also run the old rules live, with their known faults, until a quorum approves. A chain without an operator never gets the fixes. |
| An activation height in each config file | Simple | One mistyped height halts a validator, and nothing commits to it |
| Header version 2 | Every certificate names its rules | Released clients reject the certificate of a transfer that was executed |
| **A version in the block's votes** | The header commits to it through `time_votes_hash`, and keeps its layout | Released clients cannot read whole blocks |

None of these differs in speed, so nothing was measured.

## Choice

The last one. The node proposes and accepts proposals only under the current rules, so the first block after the joint
restart is the activation height. A version 1 block can still arrive from the write-ahead log or with a certificate.
That matters: a block that a quorum prepared before the restart may have committed somewhere, and must execute to the
same header afterwards. Inferring the version from the height would have broken exactly that block.

Version 1 votes start with a `u32` length, so `0xffffffff` is free as a tag. Logs, block records, archives and audit
files embed the votes, and needed no migration. Snapshots get version 3 from the first version 2 block on, because
released headers commit to the digests of the earlier ones.
