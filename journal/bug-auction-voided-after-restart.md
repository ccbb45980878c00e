# A restarted validator released no opening share until it was current

**Found by** independent model testers, with two scripts on four processes.

**Symptom.** An auction was voided by its opening timeout although three of four validators held shares. One of them had restarted, and the chain lagged because of a slow disk or a backlog.

**Cause.** The shares on disk reached the recovery lane only through a key generation job. That job erases shares that the ledger does not need, so it runs only while the last block is recent.
A rejoining validator ran no recovery job at all.

**Fix.** While generation may not run and an auction is closed, a job only loads the shares of the committed keys. It erases, stores and publishes nothing, so any committed state is safe for it.
It also finishes a round that completed while the validator was down, which reading the stored shares alone would miss. Recovery jobs run during a rejoin.

**Cost.** None found. Key generation and reshares still wait until the validator is current.

**Test.** The simulator scenario `sealed-backlog-after-restart.toml`, in which the auction was voided before the fix. A later change of the extension rule made its backlog drain in time
either way, so `a_restarted_validator_releases_its_shares_at_the_start_of_a_backlog` checks the release itself. It was seen to fail without the loading job.
