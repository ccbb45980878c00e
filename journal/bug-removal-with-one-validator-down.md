# A removal while another validator was down destroyed the key of every open auction

**Found by** an independent model tester. With five validators, one down and `--remove 4`, three of five shares were left, and four are needed.

**Cause.** A removed validator takes no part in the reshare that its removal starts. The ledger let a removal use the whole
tolerance, as if every other holder were running.

**Rejected.** Refusing on the ledger every removal of a holder of a needed key. It closes the gap, but also refuses the documented
one-step removal on a healthy network, where some auction is nearly always open.

**First, partial fix.** `validator submit` counts the shares of validators that are unreachable, behind or without theirs, refuses if the
rest cannot reshare, and names the safe order: stake 0 first, because a standby still deals. The procedure now starts so.
The first version derived the holders from the current stakes. A tester set the stake to 0, removed the validator within a second and lost the key
again, so a removal is also refused while a reshare is pending.

**Fix.** After a direct removal, a validator that failed in the next seconds, or a liar that withheld its dealing, still prevented the reshare. Under rules version 3
the ledger refuses a removal unless the remaining shares tolerate `f` stake of the new set, by the knapsack that allocates shares. Shares of standbys count as lost.
Reading the code showed two more ways to the same loss: an auction created after the removal in the same block got the old key, and with eight keys
the newest must be reshared although no auction needs it. The first now gets `sealing_key_unavailable`, and the second counts as in use.

**Cost.** With an open auction, most removals take two updates. One of 4, 7 or 64 equal validators can still be removed directly.

**Tests.** `a_direct_removal_keeps_the_tolerance_of_sealing` and the two after it in `crates/dalton-ledger/tests/ledger/sealing.rs`, each seen to fail, and
`a_holder_of_shares_is_removed_only_if_the_others_can_reshare` in `crates/dalton/src/commands/update_check.rs`.
