# Bids on saturated links

## Problem

At 300,000 tx/s on machines, 317 accepted bids were late and the close was `complete`. The token bucket bounds what an owner may send, not what its links carry, and
the status looked only at the voters. Links of 1 Mbit/s between 7 simulated validators reproduced it.

## What the result says

| Option | Outcome |
| --- | --- |
| `degraded` if any owner's batch is late | One Byzantine owner degrades every close |
| Judge the owner's listed batches by their slot time | The safe lead is no chain parameter, slots run ahead of the clock, and an unflushed bid has no batch |
| Keep `complete`, and add a list of validators | A program that reads only the status is misled |
| The vote names the last bid slot that its timely bids need. The result lists the validators that the certificate does not confirm, and is then `partial`. | Chosen. A false statement implicates only its signer. |

The price is that one validator that is down makes every close `partial`. That is true: nothing shows what it accepted.

An owner far from the leader lists batches that the others have already committed, which would look late. So cutoff votes also list the committed batches in bid slots.
A chaos seed then found a validator whose stake became 0 just before the cutoff, and that was not listed. The ledger now lists those itself.
The model has the property and two planted defects for it, and the checker applies it under any fault.

## Admission

Each cell is accepted bids that were late / all timely bids that did not count, which includes refusals: these clients do not retry. Load steps up 3 s before the cutoff.
"Transfers" offers 2.2 times the links' rate, of which the bids alone fit. In "bids", the bids alone are twice that rate. A range covers three seeds.

With links that queue without loss:

| Version | Transfers | Bids |
| --- | --- | --- |
| No limit | 486 / 486 | 4,063 / 4,068 |
| A receipt for the newest batch; the queue predicted from the bytes admitted since | 0 / 0 | 300 / 2,712 |
| Room reserved for repeating bids in bid slots, and the repetition flushed at once | 0 / 0 | 16-169 / 2,885-3,128 |

The simulator then got packets, short buffers and chunks in datagrams. Overload became loss, and these results did not survive. The links here have 4 Mbit/s, with four times the load.
The transport and repair changed between rows too.

| Version | Transfers | Bids |
| --- | --- | --- |
| The same receipts | 0-42 / 162-328 | 10,308-12,470 / 21,000 |
| A receipt for every batch, a rate from received bytes, and bids paced at half of it | 5-42 / 5-42 | 9,079-11,970 / 21,000 |
| The rate from chunks only; a receipt overdue by 60 ms counts as saturation | 0-40 / 288-602 | 897-1,458 / 19,500 |
| Saturation needs 150 ms | 0-19 / 682-763 | 4,665-5,115 / 22,000 |
| One copy of a bid batch, and no repetition of acknowledged bids | 0-14 / 217-249 | 4,914-4,997 / 22,000 |

The fourth row is worse on purpose. Stalls of 60 ms are normal on the measured VMs, and after a false alarm the estimated rate is that of the load. Half of it is less than the
bids of a burst that those machines carry.

A bid is refused only if at most `f` stake would hold it. With a majority as the threshold, `f` Byzantine and `f` late validators could have caused refusals of bids that count.

## Open

At 1.3 times the links' rate no bid is missed (`congested-links.toml`, four seeds). After a larger step, the chunks lost in the first 0.6 s are repaired at about a third of the
link's rate, and bids are refused or late meanwhile. Every late one was flagged. Ignoring the backlog of transfers for bids that are over 1 s early
did not reduce the misses (168 to 464 against 219 to 490), and was dropped.

On the machines, the run with 30,000 bids/s still had 119 accepted bids late, now in a `partial` close, and 151 refused.
