# After about 50 configuration updates, an archive refused every full statement page

**Found by** an independent model tester. With 64 validators and 65 updates, a page had 193 MB of JSON, and always got `overloaded`.

**Cause.** Each of the 256 entries repeats the proofs of all configurations, so that it verifies by itself.

**Fix.** A page ends with the entry at which its proofs reach 4 MiB in the binary encoding, and its cursor names the next entry.

**Rejected.** Listing the proofs once per page: programs that verify an entry by itself would break.

**Cost.** That chain has pages of 12 entries. The bytes per entry are unchanged, also in the account stream.

**Test.** `a_statement_with_many_configuration_proofs_has_shorter_pages_and_every_entry`.
