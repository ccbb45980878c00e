# The record of a clean stop

## Problem

Since [the fix of a false `complete`](bug-complete-close-after-lost-bid.md), a restarted validator was unconfirmed in every auction that was open at its start.
A script that follows the runbook's rolling restart on four processes therefore got a `partial` close with all four validators unconfirmed, which guarantees no bid.
Each had committed all that it accepted before it stopped.

The next process must learn that *no process since the clean stop* has accepted a bid. That is the hard part.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Result |
| --- | --- |
| A marker on the disk, deleted at the start | Backups are taken of stopped validators, so they hold it. Restoring one after a crash gives a false `complete`. So does a run on an empty directory between two on the real one |
| The marker, and the existing check for unlogged votes | A process accepts bids before it votes, and one liar in the quorum hides a vote |
| A transaction for each stop and start | Sound, and it survives a restart of all validators. But a process could accept no bid until its start has committed, and none during a stall |
| The peers remember each validator's last process and its stop | No format changes, and the disk does not matter |

A process accepts bids once a quorum has registered it, which takes the round trip that the clock needs anyway. At most `f` stake has then not heard of it, and `f` may lie.
So the reports must exceed `2f` stake *without the validator itself*. The first design counted a quorum with it, as the check for unlogged votes does. With four validators, a crashed process
that reached peer 1 and the liar is then hidden by peer 2 and the liar.

The record lists the auctions in which the stopping process was itself unconfirmed. Otherwise a clean restart would erase an earlier crash.

## Cost and limits

A stop takes up to one tick of 50 ms and one round trip longer. If at most `2f` stake keeps running, as when all validators stop for an upgrade or the chain has one validator, the close is still `partial`.
Then only disks remain, and a restored disk looks the same as a current one.

## Tests

`auction-after-rolling-restart.toml` fails on release 0.4.0. Its first version passed there: the simulator observes the close of an announced auction only through a process that saw the announcement, and all four had restarted.
It now uses a sealed auction, and requires that the bids were judged. `crash-with-disk-of-clean-stop.toml` and `clean-stop-after-crash.toml` guard against a false `complete`, and the unit tests in `clean_stop.rs` have the liars.
