# Key sets, proposals and operator controls

An account was one key forever, so a theft or a loss was final, and no money entered after genesis. Only the cost below was measured; the options were compared by reasoning.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where key sets live | In the account table, which every transfer loads | A persistent map of the changed accounts, behind a bit set |
| A signature that adds no authority | Ignoring it: anyone could pad a transaction eightfold, at its account's expense | No authority |
| Approval over a day | A day-long transaction, whose lookup would search a day of blocks. A wrapping operation, which every reader would have to unwrap | Version 3: the same body, with signatures of the proposal. Its expiry moves in steps of 30 s, so a submitter has four ids at a time |
| A repeated proposal | Dropping it: its submitter would see `expired`, and propose the payment again | The certified result `proposal_already_executed` |
| A removed key's bids | Marking them withdrawn: a thief could leave every id at the greatest version. Deriving it in the audit: no id covers the signers | Erasing them, with the event `bids_revoked` |
| Copies of one id with other signers, of which one can lose its authority | Holding only the first, which dropped an accepted copy. Refusing the second, which delays a bid | Validators and clients track each set of signers by itself. Whoever holds surplus signatures can thus submit their subsets, at the account's expense, until one commits |
| Bounding erasures | A limit on removals, which could protect a stolen key | 64 additions a day |
| Unfreezing during a recovery | Cancelling it silently, which returns the account to the thief | A failure, unless the operation says so |
| A module's sealing secret | A signature, which a log could publish. One constant, which would open all later bids | An HMAC of the auction's identity |

## Cost of a one-key transfer

`measure_execution` with its defaults, alternating on two reserved cores of a busy machine, in ns per transaction of `execute_block`:

| Before | After |
| --- | --- |
| 414, 460, 369, 484 | 388, 430, 407, 360 |

The difference is within the noise. Decoding, admission and accounts with changed keys were not timed.

## A wrong guess

The first generator of the model test drew senders and targets uniformly. 57,000 transactions then never unfroze an account during its recovery, which the test's count of distinct results showed.
