# Byzantine entry validators make an auction's creation late

**Found by** chaos seed 730000991 (`timely_inclusion`), in the simulator.

**Symptom.** A creation that was sent 3 s before its cutoff got `invalid_auction_times`, and its probe bids got `unknown_auction`.

**Cause.** The ledger needs 2 s of notice. After a joint restart, the creator's client had demoted its honest entry validator for 4 s. Its next proof timeout, 2.3 s after it sent the creation,
named three Byzantine validators that drop their own batches. Only bids went to several validators at once.

The rejection is certified and correct, and no auction lost a bid. The checker still counts the probe bids, and was not changed.
In seed 730001531 the demotion came from [another bug](bug-silent-source-delays-followers.md), which is fixed.

**Fix.** A creation goes to the nearest validators with more than `f` stake at once, so an honest one has it. Three copies, as for a bid, can all be Byzantine.
Creations are rare, so 22 copies of one cost little.

**Test.** `discarded-auction-creation.toml`, with 2.5 s of notice.
