# An auctioneer loses its book at an archive, or once the auction has left the state

**Found by** an independent model tester, on real processes. An archive denied the bids of an open or announced auction, and omitted its revocations. After 4,096 later auctions, a validator did the same, and `auction show --bidder` timed out.

**Cause.** An archive found an auctioneer only through a stored result, and a validator only in its state. Both took "not found" for "not the auctioneer".

**Fix.** A node takes the auctioneer from the reply's own events, then from its state or store. An archive then asks validators with more than `f` stake.
If it still cannot tell, a reader with the role `auctioneer` gets `NotRetained`, which sends it to the archives. Other readers get their answer, because failing them all would hide every old block with a bid.
An auction outside the state has no open bids, and any account gets that empty list.

A second tester broke the first version: a repeated proposal to withdraw from an auction that never existed counted as part of a book, so any member could make a block unreadable for all auctioneers.
Access now uses the audit's rule for what reaches an auction.

**Tests.** `test_repeated_proposal_for_an_unknown_auction_hides_no_block`, `test_archive_serves_auctioneer_a_bid_of_its_open_auction`, `test_archive_serves_auctioneer_a_revocation`, `test_auctioneer_reads_a_book_that_has_left_the_state`, `test_auction_outside_the_state_has_no_open_bids`.

**Cost.** An archive makes one lookup per unfinished auction.

**Open.** Nothing records the auctioneer of an `announce_auction` after 1,024 later ones have closed, so auctioneers get `NotRetained` for its bids, and for the transactions of their blocks. An account that has lost the role gets a selection without
its book from a validator that has evicted the auction but retains its blocks. Both need an index of auctioneers that outlives the state, which is a new stored format (`test_known_issue_auctioneer_loses_the_book_of_an_old_announced_auction`).
