# Not trusting an archive's store

## Problem

Three known issues had one cause: the store was believed. Its writer could rewrite an index with a valid checksum, and a statement then
omitted entries without an error. Damage in the 60 s after a check did not stop pruning. A store without its last windows verified.

## Hidden transactions

| Option | Why not |
| --- | --- |
| Roots in a file beside the node | Its loss means a rebuild of every index, and no other reader of the store gains |
| An accumulator in the ledger's state | A new snapshot section, a tree of 262,800 leaves per year in the node, and no proof while the validators are down |
| Clients check a proof per window | A bucket has up to about 16,000 entries. At an estimated 80 KB per window with its table, a year's statement at full load is 20 GB. And the node that would send the proof also signs the root, so it protects against nobody but the store's writer |
| **Confirmations list new roots, and their certificates are stored as proofs** | Chosen. It needs no state, works offline, and protects plain HTTP clients too |

These were compared by arithmetic, not built. Against a dishonest node, clients still merge the statements of all archives, and scan blocks to prove absence.

The root omits segment digests, because two copies hold different commit proofs and a repair would change it. A missing proof
must not be an error, or old stores would be unreadable. It must not be accepted either, or the writer would delete it. So the index is then rebuilt from certified blocks.

A rebuild alone is not enough. `a_forged_index_or_root_hides_no_transaction` has five forgeries, and asserts that each hides a transaction without the proofs:

| Forgery | Check |
| --- | --- |
| Entries are removed | The root, or the rebuild |
| The window's first block is dropped | The parent's time must precede the window |
| Its last block is dropped | The next certified block must be the child, in a later window |
| The store's `root` names a later first window | That window's parent must be genesis |
| The archive's last block is dropped | Nothing follows it, so without a proof answers end at the last listed block |

## Damage before pruning

A validator could read all prunable blocks back, which is 10 MB/s per validator and archive at 40,000 tx/s. It instead looks up one transaction in each of 8
random blocks: the archive must read the table, a bucket and the whole block, and sends a few KB. Validators draw independently, and a block is lost only
if all of them prune it. Four miss the loss of a tenth of the blocks with probability 3.4%, and 64 with 4e-24. Damage to one block is mostly missed.
No protocol excludes that, because the same damage can occur just after the pruning.

Repeating a failed sample with new heights would pass sooner or later, so the failed height is asked first until it succeeds.
The price is that validators must reach the archives, and trust their TLS certificates. Both fail safely: pruning waits.

## Write-once buckets

S3 Object Lock protects versions, so overwrites and deletions still succeed and the repair needed no change. A lock is useless unless something reads the hidden
version, so a repair now lists versions first. Segments are named by their hash, which identifies the right one.
Setting a compliance period from the node was rejected: a wrong default could not be undone. The bucket's rule decides, and without a rule the node sets
legal holds. Both modes were tested on SeaweedFS, by deleting or overwriting every segment and repairing without a source. Neither was run on Amazon S3.

## Truncation

No check of the store alone can detect it. Let `S` be the store at some time, and `T` the store later. Deleting what was added since, and restoring or rebuilding the root,
turns `T` into the bytes of `S`. A verifier with only the genesis file and those bytes must accept `S`, so it accepts the truncated `T`.

So `archive verify` asks the ledger for the store's confirmation, and says so if it could not. Offline, a remaining index proof shows that its window existed.
A node that restarts on a truncated store lowers its confirmation and refills the store, and meanwhile that store verifies as what the ledger knows it to be.

## Credentials in errors

Errors quoted the whole location, and the body of S3's response, which repeats the access key id, token and signature. Masking known secrets
would miss mistyped ones. So output has only a location's bucket and prefix, URLs with user information are refused, and of a response only the code and the masked message pass.

## Auction pointers, truncated indexes and read errors

An auction's id has no time in it, so only a pointer leads to its window, and a deleted one gave "unknown". Searching every index would cost 262,800 reads per year of history, and old index roots have no such key.
The node instead keeps its own copy of the pointers, from the blocks that it writes or verifies. An auction is hidden only if that file is lost too, until the scrub reaches its window.

An index without its last block verifies by itself, so the next window was blamed and its repair never ended. A repair that meets a certified block of an earlier window now rebuilds from that window.

Failed reads were saved every 100 ms. A lookup now saves its own before it answers.
