# Penalties

A liar must lose its bond within seconds, and no honest validator ever. Each rule below has a test
in `crates/dalton-ledger/tests/ledger/penalties`.

## Reports

A probe proves nothing to a third party, so skew is established by a majority of committed reports.
An entry is two 16-bit values per validator, an estimate and a proven skew, so a report of 64 is 269
bytes. At one per 3 s that is 21 transactions per second. Three in a row take 6 to 9 s; the mesh
tests require all 21 liars to be penalized within 15 s, whether they are ahead, behind, two-faced,
extreme, or honest in probes and lying in votes.

The ledger counts streaks, not the reporter, so that the rule can be audited from blocks. Witnesses
need not agree on the direction, or a liar would show half of them +2 s and half -2 s.

A validator that says that it is unsynchronized is not reported: otherwise a restart with a wrong
source could be penalized although it signs nothing. A liar gains nothing by the claim, because its
votes are compared with their arrival times anyway.

## Evidence of a future time vote

The direct form is the time vote, its block's header and the commit votes. But the header commits to
a hash of the whole vote set, which with 64 validators under load does not fit in a 16 KiB
transaction beside a certificate. Instead the ledger, which sees every block's time votes, remembers
for 64 blocks those dated over 100 ms after their block. The evidence is then just a commit
certificate at that height or later. It needs no header, because a valid one can only be for this
chain, and one certificate convicts all liars at once.

This evidence alone is not enough. If the liars also date their commit votes late, a certificate of
43 may hold only 22 honest dates, not 33. So validators also compare the time votes of each committed
block, and every prepare and commit vote, with their own clocks, and report the lead.

## Counterexample: a validator that returns from isolation

The starting design suspended only interval penalties, and only after a gap in the *chain*. Cut one
honest validator off for two hours at 50 ppm while the others commit. The mesh shows it over 350 ms
ahead. It votes as soon as it reconnects, a round trip before it can step, and on a fast network that
vote is signed evidence against it. In the same way, 12 returning slow clocks and 21 liars could date
a certificate early enough to frame a punctual validator.

| Option | Objection |
| --- | --- |
| Wait for probes after a reconnection | Costs a round trip, which the 2 s recovery does not have |
| Exempt validators without a recent report | A liar stops reporting and is immune |
| Allow 200 ppm of the time since the last report, to the accused and to each witness (chosen) | A liar that is silent for a day gains 17 s of immunity from this evidence, but none from reports |

The suspension after a commit gap covers this evidence too. The distance from the genesis time to the
first block counts as neither a gap nor a silence. I first missed the second: with a genesis file
that is years old, it gave everyone hours of allowance.

Rules version 2 replaces this allowance with the [skew limit](skew-limit.md), because a validator can drift while it reports.

## One penalty at a time

Deducting per offence would empty an honest operator's bond in seconds of one fault, and needs a set
of seen evidence. Instead a penalty lasts 10 minutes and covers all offences up to its height, so the
state is one record per validator and replayed evidence fails a comparison. Conflicting votes for a
height that the chain has not reached are refused, or they could be replayed after every period.

## Cost

Signatures in evidence are verified only if it would impose a penalty. A success starts a 10-minute
penalty, and a failure bars the sender for 10 s. So 21 liars can force two certificate verifications
per second. `state_changes_hash` covers only the records that a block changed, about three, not the
20 KB of all reports.
