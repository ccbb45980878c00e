# A key is denied just after the certificate that adds it

**Found by** an independent model tester, on real processes. With 30 to 60 ms between validators, 16 of 16 first reads were denied.

**Cause.** A node checked the key at its own height, and a current validator can be 3 s behind. The client takes denials of more than `f` stake as final.

**Fix.** Before it denies a key, a node waits for a block whose time is at least the cluster time of the request, and checks again. Every certificate that the client held is of an earlier block.
That covers new roles, streams, archives and plain HTTP, of which none names a height. A state query for a later height gets `HeightNotReached` at once.

**Tests.** `test_denial_of_a_key_follows_a_block_after_the_request`, `test_validator_denies_no_key_at_a_height_that_it_lacks`.

**Cost.** A denial takes about one commit latency, and up to 3 s at an archive that is behind. While nothing commits, a validator answers `Unavailable` instead.
