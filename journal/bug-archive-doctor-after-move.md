# `archive doctor` could not check an archive after the validators had moved

**Found by** an independent model tester. The node kept following, and the doctor warned that it could not read the ledger at the old addresses.

**Cause.** The node learns the addresses from the configuration proofs in its store. The doctor used only the genesis file and `endpoints`.

**Fix.** It reads the store's proofs too, if the store opens within its timeout.

**Test.** `the_doctor_finds_the_validators_by_the_proofs_in_the_store`.
