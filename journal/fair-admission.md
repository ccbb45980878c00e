# Fair admission

In 0.2.0 every client resource was first come, first served. Each row below is one run per release, with four validators on loopback
and a second client that sends 20 bids 250 ms before their cutoffs, and 9 transfers per second. The 32-core host had a load average of 30 to 75.

| One client sends | 0.2.0 | Now |
| --- | --- | --- |
| One valid bid again and again, on 16 connections | 0 of 20 bids count, 0 of 93 transfers; 312 MB | 20 and 93; 114 MB |
| The same on 64 connections to each of 3 validators | Not run | 20 and 93 |
| 40,000 invalid signatures per second | 101 of 140 transfers | 140 |
| 2,000 invalid bids per connection, reconnecting on 4 sockets | 0 of 20 bids, 0 of 93 transfers | 20 and 93 |
| The same with 20 per connection | 20 and 93 | 20 and 93 |
| 8 MiB lists of empty strings, on 8 HTTP connections | 17 of 20 HTTP bids | 20, also with 40 connections |
| 2.7 times the batch quota from one account | 119 of 140 transfers; the sender gets 1,470 tx/s | 140; 1,465 tx/s |
| 6,000 idle connections, with 1,024 open files | The validator exits | At most 682 descriptors; 99% of the blocks commit |

The changes were measured together, not one by one. The options below were compared on paper.

## Who is a client

A signature names an account only after the verification that is being rationed, and a connection costs nothing. That leaves the address.
But a penalty on a whole address lets one user of a proxy shut out the rest, and in every run above both clients have one address.
So the debt belongs to the address, and pauses only the connections that add to it.

## The verification queue

| Option | Verdict |
| --- | --- |
| A byte limit per connection | 0.2.0 had one for bids. More connections, or a new one, defeat it |
| Stop reading a connection with a backlog | A bid would wait behind its own connection's transfers |
| Refuse an arrival above its fair share | The share shrinks with every new connection, until it refuses one transaction |
| Round robin, and evict from the longest queue | Chosen. A light connection loses nothing until all are as light |

One invalid signature fails a batch of 512, after which 0.2.0 verified all singly. Bisection is cheap for one bad signature and worse than that for many.
Keeping indebted addresses out of the shared batch bounds the loss in both cases.

The cache of verified signatures is keyed by the body's hash and the signature. Keyed by the id, it would let a forged copy of a refused transaction
into the validator's own batch.

## Accounts

A fixed rate per account either wastes capacity or fails with enough accounts. A queue per account would delay the answer `accepted`.
The chosen rule needs only the limit's free bytes and each account's recent bytes. It costs one account a quarter of its burst, and none of its rate.

## Streams and connections

Refusing streams that start at a distant height would have passed the one known case, and no other. A cap per address fails behind a proxy.
Displacing the least recently active holder of the largest address needs no constant, and serves connections, streams and the operator port.

The old descriptor budget counted the HTTP limit but never lowered it, and left out the 512 handshakes of the peer port.

## Cost

`measure_interfaces` ran three times against both releases side by side, at a load average of 43 to 64. These are each run's medians for
10,000 transfers on one connection, until accepted. I did not profile the difference; the cache's hash and lookups are on the verifying thread.

| Port | 0.2.0 | Now |
| --- | --- | --- |
| Binary | 81, 90, 67 ms | 97, 100, 86 ms |
| HTTP | 109, 120, 111 ms | 129, 144, 112 ms |

Four of six earlier runs ended with a failed submission. I first blamed the busy host, until two failed at the same request, number 949.
The queue kept the delay of one burst's last group, and refused the next burst for it. It now forgets the delay when it is empty.
