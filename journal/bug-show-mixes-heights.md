# `auction show --bidder` listed no bid at a height where one was in force

**Found by** an independent model tester, just before a cutoff.

**Cause.** The command read the auction at one height and the bids at a later one, where a closed auction has none, and labelled both with the first.

**Fix.** `Client::get_auction_with_bids` asks for both at one height, and retries them together. It saves a round trip.

**Test.** `an_auction_and_its_bids_are_read_at_one_height` in `crates/dalton-client`, whose chain grows with every reply.
