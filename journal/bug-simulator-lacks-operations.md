# The simulator never sent most operations

**Found by** an independent model that read the tests of 0.5.0. Simulated clients sent only transfers, announcements, creations and bids, and the only change of configuration was a stake.
No seed combined a fault or a liar with a withdrawal, a loan, a key change, a halt, or an added, removed or rotated validator.

**Fix.** An [`[operations]` table](../docs/simulator.md#every-operation) draws each transaction from a ledger that replays the committed blocks. A fixed script would not do: a repayment needs a loan, and a signature the account's current keys.
`every_operation_succeeds_in_chaos` fails if a kind of operation or change never succeeds. It takes the kinds from the enums, so a new one fails it too.
The reports of 11 runs of existing scenarios, with and without restakes, were identical before and after.

The checker has two new cases, which only this load can reach. A creation that fails with `market_halted` promises no auction, and an auction may be voided by a cancellation, its auctioneer's arrears or the outage rule `void`.
A simulated client now takes the refusal `unauthorized` as an unknown outcome, as the real one does.

**What it found.** No divergence, wrong supply, panic or lost transaction in 200 chaos seeds and 12 of state sync. The same holds for 150 seeds with three times the updates and more faults.
Three of those 350 failed `median_accuracy` at a pinned close. I first took that for [a known bug](bug-minority-dates-blocks.md). The one that I traced was [a new one](bug-pinned-close-for-late-bid.md).

The first run forked, which was my mistake: the load sent malformed proposals, and the simulator lacks the node's check of a submission. The load now verifies its transactions.
With the default load, fetching blocks always beat state sync in a chaos seed, so `operations-state-sync.toml` has an outage of a minute.

**A sender of a later configuration.** Handlers index by sender, and a validator that catches up has a smaller set. Added validators now talk to such validators in both scenarios.
`no_message_from_an_index_beyond_the_set_stops_a_catch_up` also sends every sampled kind of message from indexes 4 and 127 to a set of four, with that index in each field that could hold one. Nothing failed.

**An oversize proposal** was only examined by reading. A selection may fill all but 1,024 bytes of the 8 MiB frame, and skips, pins and cutoff certificates come on top, so the transport can drop an honest leader's proposal.
The honest votes take under 7 MiB, which `proposal_fits_a_frame_when_byzantine_validators_fill_their_own_and_the_honest_votes` checks. A larger selection thus needs a quorum with liars, who could stop that view by withholding their votes as well.
I did not bound the size of 32 cutoff certificates.

**Not simulated:** chain recoveries and switches of release, which are the node's work; `report_bid_keys`, which needs a large book; and the node's relinking after a rotation.
The inclusion of the load's own bids is not judged, only that of the scenario's bids beside them.

**Cost.** About four CPU minutes in CI. The product is unchanged.
