# The audit file, and the bidder's commands

## Finding an auction's blocks

An auction can be open for 31 days, which is 17.9 million blocks. The audit must be served from blocks alone.

| Option | Outcome |
| --- | --- |
| An index from auction to blocks in every validator and archive | Two more indexes to keep, repair and prune |
| The list of heights in the result | State grows by one height per block with a bid, and any account can send a stale bid in every block |
| Each such block has an event with the previous one's height | Chosen: one height in the state. An archive needs only the height of the result |

The result's running hash proves the book complete, but only at the end, when the client no longer knows which server left
out a bid. So each link also has the number of the block's bids, and the client rejects that one reply and asks another server.

The first version sent each block's bids in one reply. Bids of 8 KiB could have pushed one block past the 64 MiB frame limit
and made an auction impossible to export. A block of over 8 MiB now comes without transactions, and the client pages through it.

## Cost

Four local validators, a development build with optimizations, 4 bids per bidder, three runs. The host was shared and had a load
average near 100 on 32 cores, so CPU time is the better figure.

| Bidders | Blocks | File | Export and verify, CPU (wall) | Verify, CPU (wall) | Peak memory |
| --- | --- | --- | --- | --- | --- |
| 800 | 141 | 2.3 MB | 1.0 to 1.4 s (1.3 to 1.8) | 1.0 to 1.2 s (1.2 to 1.3) | 40 MB |
| 8,000 | 282 | 24 MB | 8.3 to 11.8 s (11.3 to 16.0) | 9.0 to 10.0 s (11.6 to 17.6) | 124 MB |

The benchmark with 64 validators took 1.1 to 4.0 s and 11.5 to 19.4 s of wall time at that load. The manual has a second set of
runs, taken when the load average had fallen to about 50.

The export is lost in the noise of verification, which grows with the number of bidders, one pairing each. It stays on one
thread: an auditor runs it once.

## Files larger than memory

The file was read whole, up to 4 GiB. Accounts without funds can add 131,072 events in as many blocks, which reaches that at 32 KiB per block.
Only the last option was built.

| Option | Outcome |
| --- | --- |
| Fewer events for accounts without funds | Funded bidders reach the same size |
| A limit on an auction's blocks | Whoever uses it up excludes the other bidders |
| Omit the time votes | The audit no longer verifies block times, and the commit votes still grow with the blocks |
| Write and verify block by block, without a limit | Chosen. Refused bids precede the blocks, and the export reverses the blocks in a temporary file |

In one run, a test ledger with 64 validators accepted 1,310,820 bids and amendments in 131,078 blocks. With the longest commit proofs, the file had 4.63 GB.
Release 0.2.0 refused it for its size. A development build verified it in 402 s on a busy host, with 1.4 GB of memory: about 1 KB per event.

## Commands

- `auction create` without terms still announces a bare cutoff. Requiring a flag for it would have broken released scripts and
  protected nobody: the client refuses a clear payload in a sealed auction, and an amount and rate at a bare cutoff.
- A rate needs a unit, because a spreadsheet saves 4.215% as `0.04215` or `4.215` depending on the cell's format. An empty rate is
  an error and not a noncompetitive bid, which would accept any rate.
- 106 altered copies of two bid sheets (other separators, encodings, titles, damaged cells) gave no misreading. Two ordinary
  forms were refused. A column of remarks is now ignored. `3.0000000E+05` is still refused, since a spreadsheet that saves an exponent
  may have dropped digits.
- Running the guide by hand showed that withdrawing a mistyped id printed "the bid is withdrawn", while the intended bid stayed
  in force: the ledger accepts any id, so that a withdrawal can overtake its bid. The command now looks the bid up first.
- The exported CSV has integer cents and parts per million. `4.215%` and `25000000.00` depend on the reader's locale.
