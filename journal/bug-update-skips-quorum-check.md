# An update halted the chain without `--force`

**Found by** an independent model tester, on processes.

**Symptom.** With one of four validators down, `validator submit` committed a key rotation, and `transaction submit` committed a stake change that had been proposed while all four ran. Nothing committed afterwards.

**Cause.** `check_update` returned at once for an update without a stake change, addition or removal, and counted a rotated validator as a voter. It ran only in `validator submit`, which with `--propose` sends nothing. It also read only the first page of auctions.

**Fix.** Both commands call it just before they send, with the chain's current configuration. A rotation that leaves no quorum of other voters needs `--force`. All pages of auctions are read.

A new address was left unchecked: validators still dial the configured one, and the moved one dials them. The ledger postpones a switch of release by itself.

**Tests.** `cli/validator.rs`: `a_key_rotation_that_suspends_the_quorum_needs_force` and `a_proposed_update_is_checked_when_it_is_submitted`. The paging has no test.

**Cost.** With fewer than four equal validators, every rotation needs `--force`. A program that signs and sends an update itself is still unchecked.
