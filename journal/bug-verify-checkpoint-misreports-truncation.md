# With `--checkpoint`, a rolled-back store gave status 1 instead of 6

**Found by** an independent model tester, who restored an older copy of a store and ran the periodic `archive verify`.

**Cause.** The scrub was asked to start above the store's end. That error has the status of a bad argument, and came before the comparison with the ledger's confirmation.

**Fix.** A store that ends below the checkpoint is reported as truncated, with status 6. That needs no answer from the ledger. A `--from-height` above the end is still a bad argument.

**Test.** `store_that_ends_below_its_checkpoint_is_invalid`.
