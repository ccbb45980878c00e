# A failed snapshot offer was never tried again in a halted chain

**Found by** an independent model tester in the code, and reproduced by a test.

**Cause.** A server remembered a failed read of its snapshot until its last header named another, which a halted chain never does.

**Fix.** It reads the snapshot again after 5 s.

**Cost.** While a snapshot is damaged and peers ask for it, it is read every 5 s, on the low-priority sync thread.

**Test.** `a_snapshot_that_was_unreadable_is_offered_later_although_the_chain_is_halted`.
