# Byzantine entry validators make an auction's creation late (open)

**Found by** chaos seed 730000991 (`timely_inclusion`), in the simulator.

**Symptom.** A creation that was sent 3 s before its cutoff got `invalid_auction_times`, and its probe bids got `unknown_auction`.

**Cause.** The ledger needs 2 s of notice. After a joint restart, the creator's client had demoted its honest entry validator for 4 s. Its next proof timeout, 2.3 s after it sent the creation,
named three Byzantine validators that drop their own batches. Only bids go to several validators at once.

The rejection is certified and correct, and no auction lost a bid. The checker still counts the probe bids, and was not changed. No fix was attempted; a longer notice avoids it.
In seed 730001531 the demotion came from [another bug](bug-silent-source-delays-followers.md), which is fixed.

**Test.** `discarded-auction-creation.toml` is expected to fail, with 2.5 s of notice. It passes if the discarding starts after the cutoff.
