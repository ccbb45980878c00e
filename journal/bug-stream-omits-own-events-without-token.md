# A block lacks the reader's own events if its token does not arrive

**Found by** an independent model tester, on real processes. With an archive's URL that lacked `#KEY`, or a proxy that dropped `Dalton-Token`, a bank's stream omitted its award without an error.

**Cause.** Anyone may ask for a block's events, and the reply does not say for whom it was selected.

**Fix.** A client with a key asks for the transactions from index 2^32 - 1 on. That selects the same events, but is denied without a key, also by nodes of 0.5.0.
A response header would not pass every proxy, and nodes of 0.5.0 refuse a new parameter.

**Test.** `test_block_stream_fails_if_its_token_does_not_arrive`.

**Cost.** Such a client now gets an error where only public events exist. A program that uses the JSON API must itself make sure that its token arrives.
