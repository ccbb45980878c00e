# State sync was impossible while the last block was a configuration update

**Found by** an independent model tester. After an update, the quorum needed a validator that had been down for longer than the
retention. It never caught up, so the chain never resumed.

**Cause.** A peer offers its last block, which the previous configuration had certified. The offer was verified only against the latest.

**Fix.** The header in the latest configuration's proof is accepted too. It is exactly as trusted as that configuration. Any other
header of a retired set is still refused.

**Cost.** None.

**Test.** `the_block_that_starts_the_latest_configuration_is_a_valid_offer`.
