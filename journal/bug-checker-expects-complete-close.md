# `promise-check` expected a wrong close status

**Found** by a model tester with seed 101: three `partial` auctions failed `close_status`, `auction_lifecycle` and `signed_state`.

**Cause.** A validator that one cutoff of an auction leaves unconfirmed stays so after an extension, and the close is then at best `partial`. The model accumulated those validators, but took the status from the last certificate alone.

**Fix.** Both checks apply the rule. **Test:** `test_validator_unconfirmed_at_an_earlier_cutoff`.
