# The cutoff certificate

## Problem

In 0.2.0 a leader chose any quorum of time votes. With 21 Byzantine votes that list nothing and one honest vote that is
late, only 21 of the 43 list a timely bid. `honest-leader-drops-bids.toml` showed that an honest leader can be led into
that choice, and that the close was not flagged.

The planned rule: cutoff votes go to everyone, each validator reports the votes that it holds, and a block needs a quorum
of reports with every cited vote. That rule has no notion of size, and size decided most of the design below.

## A vote that cannot be left out must be small

The figures in this section are arithmetic for 64 validators, 21 of them Byzantine, 46-byte ids and `N` listed batches
per owner. Only the chosen option was built.

| Option | Worst proposal | Why it lost |
| --- | --- | --- |
| Reuse the time vote, with fewer slots | (21 x 64 + 43 x 21) x `N` ids: 13 MB at `N` = 128, and still 4.3 MB at 42 | The leader sends it 63 times, and bid slots alone need `N` = 60 |
| Votes sign only a bitmap of slots | 1 KB per vote | A Byzantine owner fills a listed slot with a bid made after the cutoff |
| 8-byte fingerprints, salted per voter | 0.75 MB at `N` = 42 | Backdating would rest on about 2^58 hashes, and it is still large |
| One hash-chain tip per owner | 0.2 MB | A lost batch blocks its successors, and bids could not overtake transfers |
| Cite a vote only after seeing the owner's signature of every id | One id per slot | See below |
| **One digest per owner, cited per (voter, owner)** | One id per slot, and 34 bytes per omitted list | Chosen |

The fifth option was the first plan. It fails because Byzantine owners can put hidden batches into *honest* votes. Every
honest reporter would then have to fetch up to 230 KB of signed ids from each of several honest voters, on connections
that are otherwise nearly idle, before it could cite them. A slow transfer would have dropped timely bids. Only an
honest voter's list of an honest owner matters, and those resolve from batches that the reporter already has. So the
citation is per list, and the attack's data is off the critical path.

That has two costs. A cutoff vote needs a signature of its own. And a voter that signs two different votes can get
different lists cited in each, so that no single vote covers both reports. The certificate therefore accepts proof of
two votes in place of the vote.

Sending the ids themselves to 63 peers would be 2.9 MB per validator for 1,000 listed batches, at the busiest instant.
Slots take 2 bytes each.

A reporter still asks for a few unknown ids. Without that, an honest owner that crashes while it sends one last batch
makes its whole list unresolvable for the validators that lack this batch, and the leader could then omit its earlier,
timely bid.

## Other departures from the plan

- **Missing statements are per signer.** With one list that a quorum must sign alike, a Byzantine owner could hand one
  batch to one honest validator before each round, and force a round per batch.
- **Abstentions.** A late validator says that it has no vote, so nobody waits 250 ms for it.
- **A stalled validator reads its queue first.** If every validator's thread stalls past `C` + 250 ms, a plain timer
  makes all of them sign empty reports while the votes sit in their queues. The wait continues while less than a quorum has answered.
- **At most 32 certificates per block.** An outage across 2,048 cutoffs would need 7.5 MB of reports in one proposal.
- **The leader fixes its certificate once it has one**, so that late Byzantine votes cannot keep adding batches to fetch.

## Model check

`cargo test -p dalton-consensus --test cutoff_model -- --nocapture` searches 2,808,368 states in about a minute. It has
three honest validators and a Byzantine one, one close, one bid and one backdated batch. Any vote can be late or lost,
any list unresolved. It allows any number of view changes, one restart that loses all memory and the batch, and one new
configuration that rotates a key. In every state it builds the proposals that the signed statements allow, and the
production `BlockVotes::verify`, `can_follow_parent` and `Derivation` judge each. It checks inclusion, the status,
backdating, the honest time range, and that an honest leader can always propose.

Twelve planted defects are each found. The first version missed one, "nobody signs Missing": its honest leader never had
a Byzantine vote, so no batch with a single lost holder was ever supported. That was a gap in the model, now closed.

The honest validators' steps are a model, not `CutoffCertifier`; its unit tests and the simulator cover that code. The
model has no sizes, expiry, equivocation proofs or second close, and leaves agreement to the voting model.
