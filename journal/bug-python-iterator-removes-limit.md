# Python proposed a key without its counterparties if they were an iterator

**Found by** an independent model tester, on real processes. `Scopes(counterparties=map(...))` in a proposal gave a key that could pay any account.

**Cause.** The codec accepted any iterable. `propose_operation` validated the value, which consumed it, and the approval signed an empty list, which permits all.

**Fix.** The codec refuses every list that is not a collection, and also `str` and `bytes`.

**Test.** `test_counterparties_that_would_encode_as_empty_are_refused`.

**Cost.** A program that passed an iterator, against the type hint, gets `FormatError`.
