# No auction could be created for minutes after an update

**Found by** an independent model tester: `sealing_key_unavailable` for 143 s, with 121 shares and eight keys in use.

**Cause.** One worker advanced all pending rounds together, so the key for new auctions took as long as all eight.

**Fix.** After a configuration update, validators work only on the new key and on the newest key's reshare, until one of them permits new auctions. All see that in the same block, so none deals to a player that waits.
The other reshares wait for at most 60 s, because a reshare whose shares are lost never ends. A rejoin defers nothing.

**Wrong guess.** This order had been rejected because it delays the reshares that protect open auctions. The total work is the same, so the last reshare ends about as early, and the old shares open an auction meanwhile.

**Test.** `a_key_for_new_auctions_waits_for_at_most_two_rounds_after_an_update`, for one to eight keys. It replaces an expected failure that counted the shares in the ledger's order of rounds.

**Cost.** An older key's reshare starts one round later, and so does the removal of its holders. One or two rounds of over 100 shares remain: 18 to 36 s by the tester's figure, which was not measured again (`known_issue_an_auction_is_created_at_once_after_an_update_with_over_100_shares`).
