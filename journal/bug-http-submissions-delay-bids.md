# One address's HTTP submissions made another's bids late

**Found by** an independent model tester. One address posted the same 300 committed transfers on each of 1,500 connections, over and over.
3 of 20 bids that another address sent 400 ms before their cutoffs were late. The validator took 1.2 GB, and 1.8 GB with 4,000 connections.

**Cause.** The socket thread parsed a body of up to 128 KiB and encoded its response without a turn of its address. Nothing but the limit on
connections bounded the submissions in progress, their decoded transactions or their proofs.

**Fix.** Parsing and encoding each take a turn. An address has a limit on the bytes of parsed submissions, and one on the bodies being read.
A request beyond them waits, with its body in the kernel's buffer. A body of up to 2 KiB, such as one bid, is exempt from both limits.

| Step, in a debug build | Late bids of 20 | Peak memory, 1,500 connections | 4,000 connections |
| --- | --- | --- | --- |
| Before | 4 | 1.21 GB | Not run |
| Turns, and the limit on parsed submissions | 0 | 0.65 GB | 1.22 GB |
| Socket reads of at most 16 KiB, which keep hyper's buffers small | 0 | 0.59 GB | 1.05 GB |
| The limit on bodies being read | 0 | 0.28 GB | 0.42 GB |

**Wrong guess.** That hyper's buffers held most of the memory after the first step. Partly read bodies did.

**Cost.** One address has at most 8 MiB of small submissions awaiting their commit at one validator, which is about 11,000 bids, and 16 MiB of
large ones. Clients behind one proxy share that. The limits are per address, so many addresses together still take more memory.

These limits [delayed an address's own bids](bug-own-transfers-delay-http-bids.md), which now have a separate one.

**Tests.** `submissions_beyond_the_limit_of_their_address_wait_and_delay_no_others` and
`a_body_beyond_the_limit_of_its_address_stays_unread_until_another_ends` in `dalton-http`. Only the tester's script covers the turns and the read size.
