# Arrears are collected at a few cents per block, and an auction waits for all of them

**Found by** an independent model tester, on real processes. An auction was still `opening` after 175 s, with an honest bidder's balance held.

**Cause.** A defaulter's receipt was collected after a later cutoff had closed. That auction's hold left only the arrears of the cutoff, which a negative rate made a few cents.
The round paid them to the wrong loan, the hold released as much again, and the round repeated in the next block.

**Fix** (rules version 5). A round also takes from the holds of later cutoffs whose funds it corrects, as a loan of rules version 1 does. One round then gets all that the account had at its time.

**Test.** `hold_of_a_later_cutoff_does_not_slow_the_collection_of_arrears` starts the loop under rules version 4, and ends it by the switch. No cost is known.
