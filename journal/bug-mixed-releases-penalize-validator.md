# A validator with rules version 3 connected to 0.3.0, and was penalized

**Found by** an independent model tester, on an unreleased commit. One validator was upgraded 2 s before the others, and lost a tenth of its bond.

**Cause.** The rules and several peer messages had changed, but the peer protocol version had not. The validator admitted a new operation, which voided its batch in a version 2 block.

**Fix.** The peer protocol is version 4 only, so the upgrade is a joint restart.

**Test.** `each_mismatch_is_named` in `crates/dalton-transport/src/probe.rs`.
