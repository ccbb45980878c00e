# The error for a rotated key names the wrong cause

**Found by** an independent model tester. A validator with a rotated key started on an empty directory while its endpoints were restarting. It exited with
"not a validator in configuration 0", and advised listing an endpoint if the validator had been added. The key and the endpoints were right, and a second start worked.

**Cause.** `NodeError::NotValidator` was the same whether the endpoints knew no such key or did not answer, and did not mention rotations. Only warnings in the log showed the failed connections.

**Fix.** The error says how many endpoints answered, names rotation, and advises another start. The node still exits, because it cannot tell a rotated key from a wrong one. The systemd unit restarts it after 2 s.

**Test.** `the_error_for_an_unknown_key_counts_the_endpoints_that_answered`.
