# Checking the store before a confirmation

Both archives' store directories were replaced by empty ones under running nodes, as an unmounted volume does. With 0.2.0, both went on
confirming (height 1,347) and logged no error. The validators pruned through height 331, and a certified transfer in an early block was gone.
A node read each window back once, and from then on trusted its progress file. The writer even put a new root, with the old id, in the empty directory.

With the check, in the same run, each node logged the damage and repaired 7 windows from the validators. The validators pruned as far, and the transfer was found.

## What to check

These were compared on paper. At 40,000 tx/s a store gains 7.8 million objects a year.

| Option | Verdict |
| --- | --- |
| The root and its id | Finds only a replaced store, because the writer restores the root |
| Random samples | Finds an emptied store, but not one deleted segment |
| Read the unpruned range again | 6.5 GB per check, and without bound while pruning is held back |
| List everything | 7,800 requests per check and year of history |
| List the unpruned range; compare sizes with the indexes, and versions with the last listing | Chosen. An unchanged small store costs 4 listings and no read of a window |

## Which range is unpruned

| Option | Verdict |
| --- | --- |
| A fixed number of recent windows | Wrong after pruning was held back for longer, which is when most is deleted at once |
| The confirmation names its first checked height | Exact, but it changes an operation, the ledger state and a reply that released clients decode |
| The lowest `history_start` of any validator | One faulty validator, or one that keeps everything, makes every check list all history |
| The lowest that more than `f` stake reports, and at least 720 windows | Chosen |

That range omits the oldest blocks of a validator that keeps over a day more than the others. So the node also checks 32,768 blocks from each
validator's own `history_start`, and a validator prunes no more than that while an answer can support a confirmation, which is 120 s. A false answer costs
about 42 windows with the defaults. The price is slower pruning after a long hold: 39 times the default block rate. A validator that no archive reaches is still not covered.

## What makes a confirmation recent

Its transaction already had an expiry in the ledger state, for ordering. The node now sets it to 60 s after the start of the check, and validators
ignore an expired confirmation, so no format changed. The comparison uses the validator's clock and requires it to be current: against block time,
a validator that replays old blocks would find old confirmations fresh.

That alone would accept a 0.2.0 node that is left running, or one whose last confirmation is under 30 s old at a quick upgrade. Such a node cannot
read a block under rules version 2, so validators require the confirmed block to be one.

A failed check confirms 0. Keeping silent would be safe after 60 s, but would leave that long for pruning against a store known to be in doubt.

## A test that would have passed for the wrong reason

The tests block repairs, to observe the lowered confirmation. My first version put a file in place of the `repaired-segments` directory.
That can fail the listing too, and a failed check also lowers the confirmation. They now use a dangling link, and require a failed repair in the status.
