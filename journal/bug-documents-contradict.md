# The documents contradicted each other

**Found by** a model that listed the promises of release 0.3.0. It found thirteen pairs of statements that could not both be true.

**Cause.** A summary repeated a rule without its assumptions, or stayed unchanged when the rule changed.

| Statement | Resolution |
| --- | --- |
| Replace the next disk once a validator votes | [The signal now includes its history](bug-set-replacement-loses-history.md) |
| A refused transaction has no position | [Refusals that are not final are now undetermined](bug-refused-then-committed.md) |
| A `complete` close has every accepted bid | [Earlier losses are now reported](bug-complete-close-after-lost-bid.md). The text says that the acceptance must be honest |
| Correcting `peers` moves a validator | [It now does](bug-moved-validators.md). Clients also need `--set-addresses` |
| The safe lead counts from sending | It counts from an honest validator's acceptance |
| A leader cannot move a block's time or delay a transaction | Its influence is bounded, and only in a timely cluster |
| `quorum_required` and `recovery` have no exceptions | [The checker excuses less](bug-checker-excused-halts.md), and the misses are known issues |
| Block time is the median | A cutoff's block can be earlier |
| No command overwrites a file | The page names the exceptions |
| Damage needs no operator | Only while a manifest survives and the others are a quorum |
| Accuracy holds while the sources are accurate | It holds after 10 s of that |
| Byzantine validators cannot depose an honest leader | Their requests cannot, but their load can |
| A sealing key needs more than a third of the stake | A third suffices |

**Test.** No test reads the documents. A model that had not written the fixes compared the pages, and checked their links, names and commands with a script.
It also ran the runbook's ceremony and its steps for a lost region on four processes.

## In the documents of 0.5.0

Another model's list had thirteen more contradictions, six gaps in the command reference, and promises that a shortening of the pages had deleted by accident. The code kept each deleted promise, and only text changed.

| Statement | Resolution |
| --- | --- |
| One client's load delays no other; one penalty at a time; `withdraw_bid` raises `NotFoundError`; outcomes keep their order; memos are escaped; `demo` cleans up on Ctrl-C | Restored |
| A replacement is safe after `Expired` | [Not for a proposal](bug-executed-proposal-reported-expired.md), whose outcome is now `Undetermined` |
| `--archive` needs no validator | Private data needs them |
| All money is created in the genesis file | Issuers create it too |
| A statement needs no archive; a moved cutoff defaults no roll-over | The changelog of 0.5.0 now has the limits |
| A bid that reaches a validator by the safe lead is sure | It must be accepted, and then counts or the result shows why not |
| Bounded influence has no exception | A switch of release is one |
| `--json` prints one object | `account watch` prints one per line |
| The lists of statuses and failures | They now have `revoked` and `market_halted` |
| `--plaintext`, `--tls`, `--tls-ca`, `--archive`; `--propose` on any command; operations without a command | Described in `cli.md`, `accounts.md` and `ledger.md` |

The generated reference still omits short options, and does not show which options may lack their value. `--help` has both.
