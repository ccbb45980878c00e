# A skew limit that drift cannot reach

## Problem

A validator that reaches `f` honest stake and the Byzantine validators has a quorum, so it keeps signing. They show it its own clocks,
and accuse it together with the honest validators that measure it. At 50 ppm that convicted it, which violated `no_false_penalty`.
`hidden_drift.rs` in the mesh tests and `hidden-drift.toml` in the simulator both reproduce the conviction with a fixed limit of 100 ms.

Its view equals that of a validator whose `f` disagreeing peers lie, while the missing ones are down. There it must sign. So the validator cannot
avoid the skew, and a majority of witnesses cannot tell it from a liar.

## Options

Only the last two were built. The others failed on paper.

| Option | Fails when |
| --- | --- |
| Stop signing when the accusers and `f` more would be a majority | The Byzantine validators alone are that many, and stop everyone |
| Sign only while a quorum agrees, and convict only by a quorum | Liars and one drifted honest clock stop the others. One validator that is down protects 21 liars, and a certificate's dates can no longer convict. |
| Convict only a validator that has acknowledged the accusation | A liar acknowledges nothing, and is immune at once |
| An allowance per validator, from its last agreement with a quorum | A majority of drifted and Byzantine clocks steps a validator that has just agreed |
| An allowance from the chain's start | Nothing is penalized on an old chain, however good its clocks are |
| An allowance from the last time at which all validators attested accuracy | A clock with a lifted cap leaves the range of the sources, as below |
| The same, and a lifted cap is bounded by the drift too | Chosen |

I first assumed that an honest clock stays among the honest sources. It does not. One isolated validator and the Byzantine ones pull the cluster back through the
peer term, so the anchor stays positive. A second isolated validator with a lifted cap applies that anchor, and nothing pulls it back. After two hours its source was
363 ms ahead and its clock 2,952 ms. With the bounded cap the test requires at most 752 ms. Each validator enforces that bound alone, so the argument needs nothing about
how clocks converge.

## Two corrections

- Bounding a lifted cap only by sources gave a spread of 18.8 ms, against a limit of 15, when the sources drift in two groups at 200 ppm. A clock may now also follow
  the corrected clocks of more than `f` stake. One of those is honest, so the bound holds by induction.
- The lifted cap first grew by 100 ppm, and so the limit by 333 ppm. `liars-ramping.toml` then missed its 300 s. Half that growth passes every test of spread.

| Skew limit | Liars that gain 1 ms per second are penalized after |
| --- | --- |
| Fixed at 100 ms | 234 s |
| Growing by 333 ppm | Over 300 s |
| Growing by 208 ppm | 279 s |

All nine rows of the hour-long mesh measurement with 64 validators are unchanged. Seeds 3,000,000 to 3,000,199 of the clock sweep guided no fix and all pass,
with a largest error of 45.4 ms.

## Cost

One validator that is down or attests nothing makes the limit grow for all, to 2 s in 2.5 hours. Two attestations exclude drift between those two clocks, so a
liar that still attests is then penalized within 35 s in the mesh. One that attests nothing is only suspected. That cannot be avoided without a quorum of witnesses, and a penalty protects
no guarantee: block time stays in the honest range either way.

The attestation is the report's own entry, which was always zero, so the operation's encoding is unchanged.

## An endless exchange of probes

`hidden-drift.toml` cuts one link by delaying it beyond the 6 s for which an echo is valid. Each reply on that link requested another, so every heartbeat started an endless
exchange: 165 packets per second and validator in a run of 300 s, and 416 in one of 900 s. I first blamed the transport. A probe whose echo expired in transit now gets no immediate reply.

## Review of two earlier limits

- **A source step of 35 ms under a false bound of 1 ms** has a spread limit of 14 ms instead of 10. That is right. A source that states such a bound keeps its cap of 25 ms, and the
  stepped one is up to 36.8 ms from the others, so its clock ends 11.8 ms from the furthest of them. The spread is 13.4 ms for the backward step and 9.5 ms for the forward one.
- **`time_accuracy` with 21 Byzantine and 10 paused validators** accepts any time between the first and the last honest reading. No time is within 50 ms of readings that are
  170 ms apart, and a leader cannot be made to use the punctual ones: that quorum looks the same as one in which most honest validators were late. The scenario had no bound on time at all, so it now bounds the blocks
  of cutoffs, where the leader has no choice. With 64 validators at 200 tx/s their influence was 0 ms, their spread 5.4 ms and their error 10.0 ms.
