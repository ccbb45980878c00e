# With uneven stakes, sealing tolerated less than `f`

**Found in** the simulator, and listed as a limit of release 0.3.0. In `sealed-opening-uneven-stake.toml` three validators with less than a third of the stake were down, blocks committed, and no bid opened.

**Cause.** Rounding gave them 42 of 124 shares, and opening tolerates 41.

**Partial fix.** Under rules version 3 the allocation searches further. For each share count `3t + 1` it moves weight away from the cheapest blocking coalition, 64 times.
The scenario now gets 103 shares that tolerate `f`. The table has the part of random stakes from 1 to 1,000 that tolerate `f`, from a prototype with 100 sets per cell, or 10 above 16 validators.

| Search steps | 7 validators | 10 | 13 | 16 | 32 | 64 |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 100% | 97% | 10% | 0 | 0 | 0 |
| 64 | 100% | 100% | 12% | 0 | 0 | 0 |
| 1,024 | 100% | 100% | 12% | 0 | 0 | 0 |

So the search fails as a general fix, and runs only for up to 16 validators.

An independent model reviewer ran the shipped search on 500 such sets per size. None of 4 to 9 validators tolerated less than `f`, but 2 sets of 10 did, 55 of 11, 285 of 12 and 444 of 13.
One has the stakes 693, 41, 241, 205, 643, 641, 721, 620, 747 and 190, and tolerates 1,577 instead of 1,580.

**No allocation of 128 shares is a general fix.** Let faulty validators hold up to `b` of `n` shares, with threshold `k`. Opening needs `k <= n - b`. A dealer must publish without `b` acknowledgements, and cannot
tell silent liars from honest players behind a partition, so it can reveal about `b` honest shares, and secrecy needs `k > 2b`. The library therefore fixes `n > 3b`.
Take 100 validators of stake 1 and 15 of stake 2, so `f` is 43. Without any one validator of stake 1, the others split into three coalitions of stake 43, which hold at most `3b < n` shares.
So each validator of stake 1 holds a share, `b >= 43`, and `n >= 130`. The limit is 128, which keeps a dealer log within one transaction, and a round's work grows with `n^3`.
A general fix needs a key generation that reveals nothing, such as publicly verifiable secret sharing. That allows a threshold of one half, which leaves room for rounding.
This example needs 115 validators. For up to 64, the table shows only that this search fails, not that no allocation exists.

**Slow rounds.** An independent model tester measured `sealing_key_unavailable` for 143 s after an update, with stakes 160, 160, 160 and 1 and eight keys. Those stakes now get 4 shares instead of 121.
Sets that still needed over 100 shares remained that slow; see [the order of rounds](bug-reshares-delay-new-key.md).

**Cost.** Up to 8 ms in the prototype, in a block that starts rounds.

**Tests.** That scenario, which was an expected failure, and `rules_version_3_rebalances_shares_that_rounding_gives_to_a_tolerated_coalition`.

## Refusing such stakes

From release 0.5.0, `genesis create`, `genesis assemble` and `node init --new-chain` refuse stakes that tolerate less than `f`. So do `validator propose`, `validator approve` and the ledger.
The check is not part of loading a genesis, which would stop existing chains.

I first planned to let a deficient set change only to a sound one. But an update has at most 16 changes, and the repair of 64 stakes needs four updates whose tolerance need not rise in turn. So a deficient set may change freely, and a sound one must stay sound.

The suggestion is the set with the least sum of changes that a search finds among sets of at most 128 equal units. Those map to shares exactly. A nearer set that tolerates `f` by luck can exist, but testing a candidate costs milliseconds,
and the next update would probably lose that luck. The units are whole fractions of each stake as well as of the total, so 60 equal stakes with 8 uneven ones get changes to those 8 only.

**Tests**, seen to fail before: `a_new_chain_needs_stakes_whose_sealing_tolerates_f` and `an_update_must_keep_a_sealing_tolerance_of_f_and_can_repair_a_smaller_one`. A property test checks that every suggestion is accepted.
