# `dalton token` failed without a quorum

**Found by** an independent model tester, as a lead. Nodes serve private history during an outage, but curl and the web page could get no token for it.

**Cause.** The command needed the current configuration and the cluster time.

**Fix.** After the timeout it uses the newest configuration that it knows and the local clock, and says so. An outdated key or a wrong clock gives a token that the node refuses, or whose lifetime is off by the clock's error.

**Test.** `test_token_needs_no_quorum`.

**Cost.** With wrong endpoints the command now prints a token and a note instead of failing.

**Two other leads** were errors of the documents. An unknown loan is denied [on purpose](private-reads.md), and a statement's `is_complete` was not described.
