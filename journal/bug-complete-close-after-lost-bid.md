# A close was complete although a validator had lost an accepted bid

**Found by** an independent model tester, in a recording under random faults and then with two scripts.

**Symptom.** A validator accepted a bid and then restarted on an empty or old disk, or was cut off until the bid expired. The bid never counted, and the close was `complete`.
A crash over 31 s before the cutoff had the same result.

**Cause.** A cutoff vote considered only the bids that the process still held. It inferred a restart from the log's slot reservation, which a lost log lacks and which ends after 31 s.

**Fix.** `batch_builder/lost_bids.rs` keeps the ids of the auctions in which the process cannot account for every bid, and its vote confirms nothing at their cutoffs:

- every auction that is open in the first committed block after the start of the process, whatever the log holds;
- every auction with an own bid that expired, or that a block dropped for its expiry.

Reading the code showed the same mistake in three more places, all fixed. A bid in a bid slot could expire before the cutoff's block. An extension that had not committed
locally hid an auction's bids. The ledger named a validator that lost its stake or key only at cutoffs in the next 31 s; rules version 3 names it in every auction that it could take bids for.

**Cost.** More closes are `partial`. A restart, at first even a [clean one](clean-stop.md), makes its validator unconfirmed in every open auction. A marker of a clean stop in the log could avoid that, but a
restored copy of the disk would hold it too. A bidder can make a close `partial` with a bid that expires at once. No outage rule depends on that status.

**Tests**, each seen to fail before the fix: `a_restarted_owner_is_unconfirmed_in_every_auction_that_was_open`, `an_owner_is_unconfirmed_if_an_accepted_bid_expires`,
`a_lost_bid_is_reported_at_an_extended_cutoff` and the seeded property `every_bid_of_a_confirmed_owner_counts`, in `dalton-consensus/src/batch_exchange/acceptance/tests.rs`,
and the ledger's `a_departed_validator_is_unconfirmed_in_every_auction_in_which_it_could_accept_bids`.

**Auctions created after a departure.** Until a validator commits its own departure it accepts bids, also for auctions that it does not know. That was found by reading the code.
The ledger now retains the departure, and names the validator in every auction that is open within 31 s of the 64th following block. A period in time alone would end during an outage.
Refusing bids for unknown auctions was rejected by reasoning: it would refuse timely bids at every validator that lags.
The cost is a `partial` close for auctions that open in about 40 s after a departure. Tests, seen to fail: `a_departed_validator_is_named_in_an_auction_of_the_next_block` and the one after it.
