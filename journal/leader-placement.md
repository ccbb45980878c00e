# Leader placement

## Problem

The leader's region moves propagation-only p99 from 512 to 566 ms, and from 729 to 879 ms with 21 validators down. A
blind order spends two thirds of its terms in the worse four regions.

## Options

**Blind order.** Commit 726c964 is the last without placement.

**Committed round trips, with the best leader chosen from them.** Not built. It looked liar-proof, because others
would measure the candidate. It is not: a probe's round trip is the elapsed time minus the peer's own account of how
long it held the probe, so a liar can appear arbitrarily near. And one best leader is a single point to capture.

**Keep a leader only while its commit lag is near the best seen.** Not built. It cannot be forged, but finding a good
leader takes three view changes on average, and any overload would look like a bad leader.

**Own claims, with a floor of more than `f` stake, checked against proposal arrival.** Built. The leader of a view
stays pseudo-random, and placement only chooses which view to request, so safety is untouched and no agreement on
measurements is needed. Honest validators that are badly placed say so, which makes the search free.

## Results

Simulator, 64 validators, reference topology with 2 ms of jitter, 4,000 tx/s, p50 / p99 in ms. The seed picks the
leader order.

| Seed | Blind | Placed | Blind, 21 down | Placed, 21 down |
| --- | --- | --- | --- | --- |
| 1 | 437 / 560 | 437 / 560 | 762 / 983 | 642 / 834 |
| 2 | 432 / 551 | 432 / 551 | 752 / 961 | 642 / 833 |
| 3 | 433 / 551 | 433 / 551 | 669 / 872 | 642 / 836 |
| 4 | 437 / 559 | 437 / 559 | 761 / 982 | 642 / 833 |
| 5 | 470 / 578 | 433 / 551 | 663 / 854 | 663 / 854 |
| 6 | 470 / 577 | 438 / 560 | 663 / 852 | 643 / 833 |

Placement gains up to 37 / 27 ms with all validators up, and up to 120 / 149 ms with 21 down. It never lost.

## What it costs

- The floor of more than `f` stake admits two regions, us-east and us-west. Taking only the best would gain about 15 ms
  at p50 in half of the terms, but then 21 liars who claim to be 11 ms better would exclude every honest leader.
- Weighting the best region more was considered again and not built. Eleven liars who claim the best round trip look exactly like that region, so they would get the same share of terms.
- Liars who claim zero are preferred together with the best honest region: 21 of 32 preferred validators instead of 21
  of 64. Each loses the preference when it is overdue or late. After a failed view the order is blind, so the expected
  number of lying leaders in a row is unchanged.
- A cluster that starts with a badly placed leader changes view once more, after 2 s.
