# The list of auctions omits one whose cutoff moves

**Found by** an independent model tester, on real processes. During a halt with 200 open auctions, 11 to 22% of the lists lacked some.

**Cause.** Pages are ordered by cutoff, and each had its own height. A moved auction passed the cursor.

**Fix.** `Client::list_all_sealed_auctions` reads the pages at one height up to the first closed auction, after which none can move. The commands and Python use it, and the web page does the same.
One height for all pages could outlast the 64 blocks that validators retain, because 4,096 finished auctions stay in the state.

**Test.** `list_has_an_auction_whose_cutoff_moves_between_two_pages`.

**Cost.** If the pages of open auctions take longer than 64 blocks, the lookup times out.
