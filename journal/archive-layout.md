# The archive's layout

## Problem

40,000 tx/s is 1.26 trillion transactions a year. A lookup may take 6 object reads and no structure that grows with history,
the overhead may be 10%, and "absent" must be right even when objects are lost, because a false "expired" makes a client pay twice.

## Options

Only the chosen layout was built and measured. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Segments cut by size or age, and a catalogue from time to segment | The catalogue grows, and two writers cut differently |
| One object per window | 0.9 GB at full load needs a multipart upload, which `object_store` cannot make conditional |
| An id index by expiry instead of block time | Saves two reads, but the writer needs state across windows and restarts |
| No object for a window without blocks | A lost index would look like an outage |
| Finding the end by binary search over names | A lost index would look like the end |
| Repair by copying objects | Copies differ in their commit proofs, so their bytes and offsets differ |
| **Windows of block time; segments named by digest; one conditional index per window** | Chosen |

The window is 120 s, the longest life of a transaction, so a lookup searches two windows. Shorter windows cost reads: 60 s gives 7 in the worst
case. The price is that a block waits up to 120 s to be archived, which is 1.2 GB on each validator at full load. There is no flush, because it
would make names depend on the writer. An outage costs one small index per window.

Ids and accounts share one index. At full load it takes 7.4 bytes per transaction (71.2 MB for 9.6 million), and the records 8.6 before
compression. The total is 0.792 of the transaction bytes. That flatters the format: the memo, nonce and signature are random, but the chain id and the busy
accounts' keys repeat. If nothing compressed, the total would be 1.064.

An idle day of 64 validators takes 4.3 GB, mostly the 86 signatures per block. Dropping the commit proofs of empty blocks would save about 40%,
and was not worth a second kind of block.

## Assumptions checked

Against the source of `object_store` 0.14.3, the AWS SDK reference for `If-None-Match`, an AWS knowledge article on 403 answers, and SeaweedFS 4.18.

| Assumption | Finding | Consequence |
| --- | --- | --- |
| A local write is durable | **No**: `LocalFileSystem` syncs only `with_fsync(true)` | It is set, and a new directory's parents are synced |
| `PutMode::Create` is atomic | Locally a hard link. On S3 `If-None-Match: *`, with 412 mapped to `AlreadyExists` and 409 retried | The index's commit |
| The same on compatible servers | **Not always**: SeaweedFS 4.16 let concurrent requests all succeed (seaweedfs#8800), and so did rustfs (#1659) and versitygw (#2288) | My first version deleted the loser's segments at once, which would then lose a window. Deletion now comes one window later |
| `AlreadyExists` means another writer | No: a 5xx is retried even for a conditional write, which may have been applied | The writer reads the index and compares headers in both cases |
| Compare-and-swap on the root | `PutMode::Update` is not implemented for directories | The root is a hint, and opening probes forward |
| Multipart uploads | No condition. `BufWriter` bounds concurrent parts only between calls. Abandoned parts are billed until a lifecycle rule aborts them (from third-party guides; not tested) | Only snapshots use them, one part per call |
| Listings | The library follows continuation tokens, and guarantees no order | Sorted here. Used only for cleanup, snapshots and a lost root |
| Retries and timeouts | 10 retries in 3 minutes, and 30 s per request including its body | 10 s of retries; 15 minutes per request, 60 s of silence |
| Credentials | Without keys, the builder falls back to the instance metadata service | `credentials` is required, and only `environment` allows that |
| A missing object gives 404 | 403 without `s3:ListBucket` | An error either way; documented |
| A range past the end | An untyped error (416) | A `HEAD` tells truncation from an outage |

Nothing was run against Amazon S3 itself.

## Failures on the way

- On S3, the test with an empty index failed now and then with 416. I first blamed SeaweedFS's `HEAD` of an empty object, which was wrong. The
  read-ahead of the next window met the empty index, and its repair finished before the `HEAD`. The read is now repeated once.
- A fresh SeaweedFS server answered writes with 500 for 12 to 15 s while it created seven volumes. Single-master mode did not help. One volume did.

## Client signatures

A certificate covers each batch's digest and its validity mark, so verifying client signatures again detects only a dishonest quorum. It is an
option, like execution, which has the same purpose. docs/archive.md has the cost of both.
