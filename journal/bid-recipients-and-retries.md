# A bid's recipients and retries

## Problem

In `peak-bids-one-gateway.toml`, one client sends 5,000 bids/s for 1.4 s before a cutoff, with no fault. 2,259 of its timely bids missed, and their p99 was 16.5 s.
All went to the same three validators, whose overdrafts filled. The refused copies then waited for the client's budget of about 100 resends per second.

## Decisions

| Question | Rejected, by reasoning | Chosen |
| --- | --- | --- |
| The second and third recipient | Uniform in a region: an overdraft follows stake | Drawn by stake for each bid, from the nearest region and the next |
| Validators without a connection | Any in the region: a handshake costs two more round trips | Those to which an idle client stays connected come first |
| The first endpoint | Random too: near Byzantine validators could then get every copy | It always gets a copy |
| Retries | A larger shared budget, which any larger gateway exhausts | Eight per bid, with the usual backoff. Later ones use the shared budget |
| Timeouts of a bid | Free as well: in a pause every copy times out, and every copy is accepted afterwards | They stay in the shared budget |

A bid's own retries also replace two special cases of the resend to more than `f` stake.

## Results

Simulated, one seed each. I measured the two changes only together.

| Scenario | Missed bids before | After |
| --- | --- | --- |
| `peak-bids-one-gateway` | 2,259, with 9,021 resends | 0, with 1,194 resends and a p99 of 333 ms |
| `bids-exceed-entry-share` | An expected failure | 0 |
| `peak-bids-after-pause` | 2,568, with 42,916 resends | 2,439, with 61,496 |

The last one needed a change in the validators, which all refused. When all refuse, a bid now costs up to 24 further copies.

In `saturated-links.toml`, 2 of 12 seeds then had an unconfirmed validator, and none of those 12 before. No bid was missed in either.
