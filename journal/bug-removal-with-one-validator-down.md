# A removal while another validator was down destroyed the key of every open auction

**Found by** an independent model tester. With five validators, one down and `--remove 4`, three of five shares were left, and four are needed.

**Cause.** A removed validator takes no part in the reshare that its removal starts. The ledger lets a removal use the whole
tolerance, as if every other holder were running.

**Rejected.** Refusing on the ledger every removal of a holder of a needed key. It closes the gap, but also refuses the documented
one-step removal on a healthy network, where some auction is nearly always open.

**Partial fix.** `validator submit` counts the shares of validators that are unreachable, behind or without theirs, refuses if the
rest cannot reshare, and names the safe order: stake 0 first, because a standby still deals. The procedure now starts so.
The first version derived the holders from the current stakes. A tester set the stake to 0, removed the validator within a second and lost the key
again, so a removal is also refused while a reshare is pending.

**Open.** After a direct removal, a validator that fails in the next seconds, or a liar that withholds its dealing, still prevents the
reshare. The complete fix lets a removed validator deal before it leaves.

**Tests.** `a_holder_of_shares_is_removed_only_if_the_others_can_reshare` in `crates/dalton/src/commands/update_check.rs`, and the expected
failure `known_issue_a_direct_removal_uses_up_the_tolerance_of_sealing` in `crates/dalton-ledger`.
