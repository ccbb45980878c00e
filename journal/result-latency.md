# From the cutoff to the result

## Problem

The targets are 1.5 s for 20,000 bids of 2,000 bidders, and 3 s for 100,000 of 10,000, on 64 four-core machines. No book, and no number of auctions, may delay another
auction by more than a block.

`measure_auctions --bidders 10000 --bids-per-bidder 10` showed 25 blocks (3.75 s) between the last input and the result, for only 0.4 s of CPU time. Over half of that was
symmetric decryption, at 2.2 µs per bid: a profile showed that the `poly1305` crate's AVX2 intrinsics were not inlined. Most of the rest was index updates for each loan.

## The floor

This is an estimate. The protocol needs about 0.9 s to commit the closing block, exchange the shares and commit one more block. Each validator also unlocks 39% of the
bidders' keys, at about 0.9 ms each. On two spare cores that adds 0.35 s and 1.75 s, so the floors are 1.25 s and 2.65 s.

## Changes

The figures are for 100,000 bids, from release builds without LTO on a shared Zen 3 host. Old and new ran alternately. Each stage was timed alone, but the first two rows
were measured end to end only together.

| Change | Before | After |
| --- | --- | --- |
| A block applies its keys and reports before it opens and settles | The result follows the last input's block | It can be in that block: 150 ms less for every auction |
| Budgets of 32,768 opened bids, and 8,192 bidders or 65,536 bids settled | 25 blocks | 5, of which 3 overlap the pairings |
| HChaCha20 with aws-lc's ChaCha20-Poly1305, which gives the same bytes | 2.46, 2.37, 2.41 µs per bid | 0.73, 0.69, 0.66 |
| Debts are indexed once per bidder | Settlement's median block times 13: 204, 196, 136 ms | 192, 127, 115 ms in all, with about 23 ms of decryption |

The longest block took 67, 63 and 29 ms before, and takes 99, 55 and 58 now. The spread is probably page faults, which led the first profile.

| Cutoff to result, ms | Before | After |
| --- | --- | --- |
| 20,000 bids, 64 simulated validators, 500 transfers/s, three seeds | 1,711, 1,710, 1,701 | 1,260, 1,260, 1,250 |
| 100,000 bids, the same, one seed | Not run | 2,760 |
| 20,000 bids, four processes and the load of 10,000 tx/s on 12 cores | 2,232, 1,953, 2,529 | 1,628, 1,577, 1,700 |
| The worst second's p99 in those runs | 453, 445, 436 | 443, 485, 460 |
| Up to 100,000 bids, the same | 7,122, 8,208, 7,309 | 4,963, 5,132, 4,628 |

The simulator did not charge for execution. With four validators each unlocks over half of the book. In the last row the load generator sealed too slowly, so only the
last run had all its bids (the others 78,000 to 99,000), and its p99 says nothing. The scenario now gives 32 s of notice. With that, one pair of runs had all bids and took 7,995 and 4,593 ms.

## Large books and many auctions

- **Opening keys.** A block verifies 64, each auctioneer's in turn, and keeps the others in the state. Rejecting them would cost 2 s until they are submitted again. Only a
  correct key uses the budget, or liars could spend it. The price is that 256 auctions of one auctioneer take four blocks, even if every key is cached.
- **Closing.** Each block copied all earlier participants. With 130,000 bidders its median was 44 to 51 ms, and with shared segments it is 23 ms for 520,000.
- **Voiding** 520,000 bidders takes 64 blocks of at most 11 ms.
- **Clearing** reads 65,536 bidders' limits per block, but still sorts the whole book in one: 229 ms for 520,000 bidders, in one run. That exceeds a block interval.

## Not built

| Option | Why not |
| --- | --- |
| Certify the result before settlement | It would save one block for 100,000 bids, and needs a new phase in every client |
| Decrypt on the workers | They have the keys of only 39% of the book before its reports execute |
| Publish each timelock's seed, and verify it with fixed-base exponentiations | By estimate a fifth of the CPU time, but it needs our own copy of the library's timelock encryption, and reports for malformed keys |
| Seal with one pairing per auction | The same copy, and a constant-time exponentiation in the target group, which the library lacks |
