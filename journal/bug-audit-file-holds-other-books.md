# An audit file held the opened bids of other auctions

**Found by** an independent model tester. Two auctions shared a cutoff, and an auditor's file of the first had the bidders, amounts and rates of the second.

**Cause.** Only the node selected events, by what the reader may see. The export wrote each block's events as it received them, with other books, loan payments and the salt seed.

**Fix.** `fold_auction_history` keeps only the auction's own events, each with its Merkle path. A file from an auditor or from a node with public reads is therefore larger by those paths. Files that were exported earlier keep the other events.

**Test.** `no_interface_shows_an_account_to_another_reader` asserted that the auditor's file has the other book, as proof that both auctions share a block. It now asserts the opposite, and that the auction's own file has it.
