# `node init --new-chain` succeeded on a running chain with TLS

**Found by** an independent model tester. After a disk loss the command created a directory that votes at once.

**Cause.** Every error counted as "no blocks", also a running validator's demand for TLS. Endpoints that no client accepts, such as a repeated index or
too little stake, skipped the check.

**Fix.** Each endpoint is asked by itself. Only one that accepts no connection, serves another chain or reports height 0 passes.

**Cost.** On a new chain with TLS, a late organization must add `--tls`.

**Test.** `new_chain_is_refused_while_an_endpoint_runs_and_gives_no_status` in `crates/dalton/tests/cli/node.rs`.
