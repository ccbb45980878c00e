# New clients could not prove an expiry at nodes of 0.5.0

**Found by** an independent model tester, on real processes. Over HTTP, `block get --transactions` was denied, and after pruning an unsent transfer stayed `Undetermined`. It was a regression of [public entries](bug-key-gets-less-than-no-key.md).

**Cause.** The client sends a token only for a request that its own release calls private, and 0.5.0 requires a key for a block's entries. Hardware keys on the binary port had the same rule.

**Fix.** After the first such denial, the client repeats the request with a token, and sends one with later requests for entries.

**Rejected.** Always sending the token: a hardware key that blocks or fails would then get less than no key.

**Test.** `test_expiry_is_proven_by_nodes_that_require_a_key_for_entries`, over HTTP. No test covers the hardware key.

**Cost.** One denied request per client at old nodes. A lying node can make a client sign a token that it does not need.
