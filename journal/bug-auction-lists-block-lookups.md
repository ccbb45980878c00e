# One address's auction lists delayed or refused every other lookup

**Found by** an independent model tester. With 5,000 auctions, 30 connections with 64 list queries each delayed another address's account
lookup by 6 s. With 300 connections it took 19 s or was refused.

**Cause.** An address's turn ended when its query started, so it could fill the protocol thread's one queue, which the operator port's probes
share. Each list query also sorted all auctions on that thread.

**Fix.** An address has at most 16 entries in that queue, and its connections alternate. The entry holds the turn, so closing a connection
frees none early. A list query selects its page in linear time and sorts only that.

**Cost.** An address's further queries enter the queue only as its earlier ones run, so it may not fill every round.
A list query still visits every auction, and each further address can add a round of waiting.

**Tests.** `one_address_cannot_fill_the_query_queue_of_the_protocol_thread` in `dalton-node`.
`a_page_of_auctions_has_the_latest_cutoffs_in_descending_order` checks that the page is unchanged.
