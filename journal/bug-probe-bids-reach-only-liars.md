# With 64 validators, cutoff attacks missed bids that no validator had accepted

**Found by** resizing `cutoff-attack-slow-clock`, `cutoff-attack-unsealed` and `cutoff-attack-uneven-stake`. Each missed 4 to 8 probe bids, and the safe lead was 2 s or undefined.

**Cause.** Those files have seven validators in six regions, and one region's only validator is Byzantine. Resized, that region has only Byzantine validators, and the next one has as many as it has honest ones.
A client sends a bid to its first endpoint and two random near ones. In the small cluster, three recipients always include an honest one. In the large one they need not, and the Byzantine ones discard bids.
With 22 validators, only the clients beside Byzantine validators resent anything, and no accepted bid was late.

**Why the client cannot fix it.** A Byzantine validator can acknowledge a bid like an honest one, and a proof is not due before the cutoff. Any recipients with at most `f` stake can all be Byzantine.
So only copies to more than `f` stake are certain, which is 22 instead of 3 with 64 validators. The guarantee covers a bid that an honest validator accepts, and the manual says to list a trusted validator first.

**Change.** The resized variants were wrong to expect more. Their clients are now beside honest validators, with all bounds unchanged. The small files keep the client whose first endpoint is Byzantine.

**Result.** With 64 validators no bid was missed, and the safe leads were 125, 150 and 150 ms. `cutoff-attack-unsealed` passes. The other two then still failed, because their attackers reached only 6 cutoffs of 7 and 14.

**The attacker deposed itself.** That also occurs with 13 validators. At the seventh cutoff the leader used a later reading, a tactic that makes its proposal invalid, and its accomplices were penalized by then.
Its copy of one honest vote was apparently waiting for conflicting batch ids. With that tactic off it attacks every cutoff, so the two resized variants now turn it off. Their bounds are unchanged, and a `later-readings` file of each keeps the tactic.

**Test.** `known_issue_a_bid_is_late_if_its_three_recipients_are_byzantine` keeps the case.

**Cost.** None in the product. Four resized variants no longer have a client whose first endpoint is Byzantine.
