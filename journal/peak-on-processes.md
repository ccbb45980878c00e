# The cutoff peak and a processor overload, on processes

## Problem

The simulator charges only for verification. So it cannot show whether real processes carry a cutoff's peak, or what they do at five times the load that their processors carry.

## Method

Release builds on a virtual machine with 32 vCPUs (AMD EPYC with IFMA), with the data on tmpfs. Each run had its own vCPUs, and builds kept the others busy, at a load average of up to 97.
One binary's goodput varied by half between runs, so the shares of `perf` samples say more than single runs do. Times are in milliseconds.

## Profile of the peak

16 validators on 18 vCPUs, before any change here. Figures are cores for all validators together.

| Load, tx/s | Verification | Protocol | Network | Clients | Admission | Opening | Generator |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12,000 | 0.8 | 1.4 | 1.8 | 0.7 | 0.4 | | 1.2 |
| 60,000 | 3.5 | 2.7 | 2.7 | 1.0 | 0.9 | | 2.4 |
| The same with 9,000 bids in a second | 5.2 | 3.5 | 2.9 | 1.1 | 1.2 | | 2.2 |
| After the cutoff | 2.6 | 2.2 | 1.7 | 0.6 | 0.5 | 8.4 | 1.1 |

I expected the protocol thread to be the limit. It takes 0.2 cores per validator, and its profile is flat. The host runs out of cores first: at 100,000 tx/s it was saturated, and 159 timely bids missed.

## Changes for the peak

| Change | Gain alone | Kept |
| --- | --- | --- |
| Execution on its own thread | It takes about 15% of the protocol thread's work. The bids' p99 was 949 and 1,103 with it and 976 without, so no gain in latency shows | Yes: a large block or book no longer holds up closes and chunks |
| A cache of verified bids | The last second's bids add about 0.17 cores of verification per 1,000 instead of 0.19, from two runs at different loads. The bids' p99 was 1,124 without it. Both are within the noise | Yes |
| `SCHED_IDLE` for the opening threads | None: 877 and 1,095 | No |
| Batch assembly on another thread | Not built. All copies and BLAKE3 are 8% of the protocol thread. A close would have to wait for that thread, to list every batch that has arrived | |
| No second flush of a bid that has arrived | Not built: the [objection](peak-capacity.md) stands | |

An execution job shares the committed state, and commits wait for it. A lock would block the protocol thread instead, and a copy of the hash indexes costs more than the block.

"Charge for execution in the simulator" gives a block 0.1 ms plus 0.35 µs per transaction, and a later commit reverts it. It changed the outcome of eight seeded scenarios, and on later code that of eight tests again, among them `median_accuracy` in `chaos-seed-9401520`.
Four of the first eight failed equally often over 12 seeds with and without it, and `single-holder-distant-cutoff` in 2 instead of 0. Only scenarios that set `max_execution_ms` have events during an execution.

## The peak

`scenarios/cutoff-peak*.toml` on 20 vCPUs, with a separate bucket for bids. Without that bucket the worst second's p99 was over 2,100 in every run.

| Load, bids and capacity | Fault | Missed bids | Safe lead | Bids' p99 | Worst second's p99 |
| --- | --- | --- | --- | --- | --- |
| 20/32 of the files' | None | 0; 0; 0 | 125; 125; 150 | 580; 581; 560 | 615; 577; 572 |
| | Pause | No run without the stalls below | | | |
| | Frozen leader | 0 | 125 | 787 | 981 |
| | Frozen region | 0 | 150 | 755 | 2,567 |
| As in the files, which nearly saturates 20 vCPUs | None | 0; 3; 0 | 125; 300; 175 | 694; 1,252; 1,240 | 725; 2,232; 1,389 |
| | Pause | 100 | 500 | 1,377 | 3,584 |
| | Frozen leader | 0 | 150 | 884 | 1,025 |
| | Frozen region | 0 | 300 | 1,013 | 4,563 |

Both runs of the pause at 20/32 had stalls of 5 to 7 s, and broke `fair_capacity`. One also broke `bounded_influence`, and left 12,273 transactions uncertified. The delays began before the pause,
and the generator and the fault injector were late too. I suspect the host, but have not shown it.

## The peak on an idle host

The files as committed ran on a second 32-core machine that ran nothing else, with the data on tmpfs. Each build alternated three times with release 0.4.0.
That release had a quarter of its own default capacity, and no `gateway_percent`, which makes its load easier.

| Build | Fault | Missed bids | Safe lead | Bids' p99 | Worst second's p99 |
| --- | --- | --- | --- | --- | --- |
| 0.4.0, six runs | None | 723 to 762 | 500 | 2,942 to 3,098 | 12,221 to 13,633 |
| An overdraft of 0.83 s of the refill | None | 0; 0; 0 | 150; 150; 125 | 874; 842; 935 | 1,870; 925; 1,810 |
| | Pause | 0; 0; 4 | 225; 200; 250 | 1,111; 1,005; 1,093 | 5,250; 4,136; 3,961 |
| | Frozen leader | 0; 0; 0 | 150 | 1,048; 933; 962 | 2,798; 2,889; 1,809 |
| | Frozen region | 1; 4; 2 | 225; 300; 300 | 941; 903; 883 | 4,009; 4,024; 3,365 |
| **1.2 s, and a high debt is repaid first** | None | 0; 0; 0 | 150 | 793; 861; 838 | 802; 991; 811 |
| | Pause | 0; 0; 0 | 150; 125; 150 | 1,074; 972; 1,010 | 3,834; 3,561; 3,910 |
| | Frozen leader | 0; 0; 0 | 150 | 958; 906; 892 | 1,120; 1,126; 2,960 |
| | Frozen region | 0; 0; 0 | 150 | 757; 949; 806 | 3,501; 3,791; 4,222 |

- The last build also has the other commits of that half hour, so the gain is not isolated here. In [the simulator](peak-capacity.md) the same change ended the misses.
- No run of a new build violated a guarantee or left a transaction uncertified. The stalls of the busy host did not recur in six pauses.
- **The bids' p99 misses its bound of 700.** It was 560 to 581 at 5/8 of this load on 5/8 of the cores, so a serial stage is more likely than a lack of cores. It is not traced.
- A pause or a frozen region costs the transfers about 4 s. The simulator shows the same, with admission limited for about 2 s after the pause.

**A question for separate machines.** Does a validator with four cores and a real disk carry the full peak, and a flood by `f` stake at the new default capacity? Each validator here verifies a quarter of that.
Sixteen such machines with the full load would answer it. None was used yet.

## Overload

Eight validators on two vCPUs. `overload.toml` has not regressed measurably. Alternating runs committed these tx/s:

| Release 0.4.0 | Before these changes | After them |
| --- | --- | --- |
| 23,500; 18,800 | 19,400; 18,400 | |
| 22,900; 14,600; 15,000 | | 18,700; 19,200; 14,800 |

One run each of 0.4.0 and of the new code changed the view. In the new code's run, it was a handover to a better placed leader.

At 100,000 tx/s, the `clients` threads took 28% of the validators' CPU time, mostly to refuse. One or two runs per row:

| Change | Result | Kept |
| --- | --- | --- |
| Under a limit, poll the client sockets every 8 ms | 18% instead of 28%, and verification gets 24% instead of 18%. 20 ms gains no more | Yes |
| Count submissions in verification against the allowance | 29,000 instead of 70,000 were verified and then refused | Yes |
| Refuse a transfer that has waited 40 ms for verification | The slowest refusal took 250 to 820 instead of 420 to 1,100 | No: it would also refuse a large burst that fits the capacity |
| Normal priority for admission | The worst second's p99 was 3,650 instead of about 1,700 | No |
| Lowest priority for verification | 3,540, and less goodput | No |

`overload-fivefold.toml` then committed 14,200, 19,300 and 14,700 tx/s, alternating with 16,800, 23,400 and 22,300 at an offered 25,000. That is 66 to 85%, where the target is 90%.
No timely bid was missed, and no view changed.

**Open.** The slowest refusal took 925, 440 and 510, where the target is 100. The limit starts only after work has waited for 200 ms, and it then refuses transfers that were queued meanwhile.
The test is `known_issue_the_start_of_an_overload_delays_refusals`.
