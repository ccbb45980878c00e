# Running validators skip a cutoff just after a crash (open)

**Found by** four chaos seeds that passed or failed `median_accuracy` with each change of packet timing.

**Cause.** A crash took the quorum shortly before a cutoff. Validators learn of that from ICMP errors, at different times. Those that knew before the close cast no vote, so a minority
dated the cutoff's block. In `chaos-seed-310000533.toml` that depended on under 10 ms.

**Failed attempts.** For 650 ms after the end of a session left no quorum, a validator still voted at cutoff closes. Two of four validators then dated the blocks in
`sealed-backlog-after-restart.toml`. A second version also required a reachable majority, and passed those seeds.

An independent model tester then killed three of seven validators 600 ms before the cutoff of an `extend` auction, on real processes. The others voted but flushed no more bids.
The close was no longer `missed`, so the auction was not extended, and accepted bids were late in six of seven runs. That is worse than the bug, so the change was undone.

**Test.** `majority-paused-at-cutoff.toml` is the expected failure for a cutoff block that a minority dates.
`chaos-seed-310002115.toml` passed before contact probes and copies changed its packet timing. It then was one too, with one block 3.3 s from the median reading, until [earlier batch retries](bug-silent-source-delays-followers.md) changed its timing again.
