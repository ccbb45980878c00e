# Verdicts on the promises for 0.6.0

**"Held" covers only the runs below, and only the part of a promise that its evidence names.** The README's [known issues](../README.md#known-issues) break some of the same promises, mostly under conditions that these runs did not reach.

Of 151 promises, 96 held, 3 were broken as worded (B4, K2 and T16), and 52 were not judged. No run lost, moved or doubled a certified transaction, or forked the chain.

## Method

Independent model testers ran commit fa8d5572. One wrote a recorder and a checker with its own model of the ledger. Another reviewed the checker, and ran it with new seeds. The ids are those of the list of promises of release 0.5.0.

- **13 recorded runs** of 1 to 5 minutes had 4 to 7 validators and one or two archives, as unchanged processes with private reads. Clients used HTTP, Python and the command line.
- **The faults** were kills, pauses, partitions, packet loss, power losses on ext4, damaged, full and lost disks, clock jumps, liars, set changes, chain recoveries and upgrades from 0.5.0.
- **3 scenarios** of `dalton-bench` added attacks on cutoffs, equivocation and lying clocks, judged by the product's own checker.
- **The review** checked every record again with four exemptions of the checker removed. Three more runs and two scripts aimed at those exemptions and at late bids. The checker detected all 24 deliberate changes to a record.

The counts are from the 13 runs and 3 scenarios. Those of B4's alternating faults and of the caveats include the further runs. No timing check failed, so no run was repeated.

## Verdicts

| Id | Promise | Verdict | Evidence |
| --- | --- | --- | --- |
| B1 | Certified transactions never disappear | held | 54,735 certificates, 94,000 bulk outcomes and 49 updates match the final chain |
| B2 | One order and increasing times | held | 70,018 streamed headers and 84,318 statuses agree |
| B3 | Block time is honest and accurate | held | 11,875 blocks in the honest range; 73,363 clock readings within 50 ms |
| B4 | Quorum required; resumption within 2 s | **broken** | Known issue: commits in 6 of 12 alternating faults (caveat 1). None in 125 steady outages; 226 resumptions within 1.8 s |
| B5 | 64 validators, 21 liars | not judged | At most 7 validators, 2 of them liars |
| B6 | 40,000 transactions per second | not judged | At most about 1,100 tx/s |
| B7 | Validators measure time together | held | 11,875 block times recomputed; 5 liars penalized |
| B8 | Millisecond cutoffs and interest | held | 42,339 bid results; 10,948 interest amounts |
| B9 | Drift does not spread clocks | not judged | No run lasted an hour |
| B10 | Liars cause no time creep | held | 61 blocks with a liar's timestamp over 1 s off; 345 false votes in a scenario |
| B11 | No stall after leader changes | not judged | Needs 64 validators at full load |
| C1 | Certificates survive any crashes | held | As B1; 1,735 certified around 62 power losses |
| C2 | Honest validators agree | held | As B2, and 14,775 signed auctions |
| C3 | No commit without a quorum | held | 125 steady outages. The promise excepts alternating faults (caveat 1) |
| C4 | One position per transaction | held | 196,793 positions |
| C5 | Commits resume within 2 s | held | 226 resumptions within 1.8 s. No long outage |
| C6 | Byzantine input stops no commits | held | 14 sets of behaviours. No floods; shares not measured |
| C7 | Power loss causes no conflicting vote | held | 62 power losses: no fork, and no honest penalty |
| C8 | Faulty leaders are replaced | held | 374 periods with a quorum and no 2 s gap |
| C9 | Damage is detected and repaired | held | 5 damaged validators and 4 joint damages. No torn sectors |
| C10 | A full disk exits the node | held | 3 exits, all recovered |
| C11 | Lost logs rejoin safely | held | 3 wiped and 5 damaged disks rejoined without a fork. No rollback |
| C12 | Empty or lagging validators sync | held | 22 syncs to a halted chain; catch-up beside false heights and corrupt chunks |
| C13 | Recovery from damage on every disk | held | 4 cases |
| C14 | Updates are approved and atomic | held | 79 configurations match; 6 replays and 11 minorities refused |
| C15 | Unsafe updates are refused | held | 2 removals of a third. Shares and sealing tolerance not checked |
| C16 | Everyone follows set changes | held | 62 certificates verify from the genesis; 10 rotated and 3 removed validators exit |
| C17 | Recovery leaders are requested first | not judged | The choice of leader was not checked |
| C18 | Recovery continues the chain | held | 22 recoveries, 4 from an archive alone; no certificate contradicted |
| C19 | One approval; prepared blocks commit | held | 40 prepared blocks committed; 8 second approvals refused |
| C20 | A checkpoint replaces the genesis | held | 373 commands with a checkpoint |
| C21 | Releases need enough staged stake | held | 3 schedules with 3 of 4 staged refused |
| C22 | The switch loses nothing | held | 3 switches: undisturbed, one node down, power losses; 30 auctions open across. No unstaged node |
| C23 | Default capacity carries the peak | not judged | Needs the reference load |
| C24 | Delay causes no refused bids | held | 7,609 timely bids accepted by unaffected validators, at low load |
| C25 | Overload admits controls and bids | not judged | No overload |
| C26 | Flow control rarely refuses bids | not judged | No saturated links |
| C27 | Recovery voids auctions without shares | held | 88 voided, each with a key that the recovery lists (caveat 5). No discarded block |
| C28 | Staging checks the binary | not judged | Only valid binaries were staged |
| T1 | Time rises within honest timestamps | held | 11,875 blocks |
| T2 | Time is within 50 ms | held | 11,875 blocks and 73,363 readings; under 10 ms in the scenarios |
| T3 | No transaction is backdated | held | 92,229 transactions, with a tolerance of 50 ms |
| T4 | Liars move time under 5 ms | held | 583 blocks, by the product's own checker only |
| T5 | Accepted bids count or are flagged | held | 15,515 accepted bids counted. Every late one was flagged (caveat 2) |
| T6 | Close statuses are truthful | held | No confirmed validator's timely bid was late at a `complete` or `partial` close |
| T7 | No honest validator is penalized | held | 57 validators |
| T8 | Proven misbehaviour is penalized | held | 3 liars in the records and 2 in a scenario. The amount was not checked |
| T9 | Extreme timestamps cause no creep | held | 61 blocks with false timestamps. No hour's halt |
| T10 | One source's jump is ignored | held | Jumps of +2 s and -1 day. No leap second |
| T11 | No timestamps before a quorum's probes | not judged | Not visible to clients |
| T12 | Accepted bids fit the cutoff's block | held | 7,609 bids at unaffected validators. No floods |
| T13 | Time is near the median reading | held | 11,875 blocks, except those of cutoffs and pinned closes |
| T14 | Timely clusters skip no close | held | 631 cutoffs with a stable quorum. Other closes not checked |
| T15 | Results list overloaded validators | not judged | No overload |
| T16 | Rolling restarts leave closes complete | **broken** | As worded: 5 of 60 closes were `partial`, each during a restart (caveat 4). The other 55 were `complete` |
| T17 | No signing during ambiguous repairs | not judged | No source was repaired in that way |
| A1 | Only authorized keys get positions | held | 92,229 transactions, each with one key |
| A2 | Scoped keys stay within scope | held | 498 scoped transfers |
| A3 | Proposals execute at most once | not judged | No account proposals |
| A4 | Frozen accounts send only repayments | held | 5,418 transactions of accounts that were frozen at times |
| A5 | Account recovery needs a freeze | held | 458 recoveries and unfreezes |
| A6 | Key changes revoke open bids | held | 58 blocks with revocations |
| A7 | A payment reference applies once | held | 1,634 issues and redemptions |
| A8 | Onboarding is safe to repeat | not judged | Not exercised |
| A9 | Hardware keys sign and seal | not judged | Not exercised |
| L1 | Money is conserved | held | 11,875 blocks; 7,406 signed balances; 658 supplies |
| L2 | Operations fail as specified | held | 41,469 transfer results. Roles not probed |
| L3 | Bids are in time exactly | held | 42,339 results of bids and withdrawals |
| L4 | Only greater versions amend bids | held | As L3 |
| L5 | Invalid auction terms are refused | held | 1,592 creations: near cutoffs and repeated references |
| L6 | Clearing follows the rules | held | 1,100 auctions; only `largest_remainder`, without caps |
| L7 | Awards follow funds and credit | held | 1,100 auctions; funds and credit are taken from the events |
| L8 | Every auction settles or voids | held | 1,264 auctions |
| L9 | The outage rule applies correctly | held | 1,213 closes |
| L10 | Bids stay sealed until the close | held | 17,559 answers without an early key; 109 cases in the scenarios |
| L11 | Bids open without their bidders | held | 1,245 auctions. 8 others timed out, beyond sealing's tolerance (caveat 5) |
| L12 | Changed payloads are malformed | not judged | No changed payloads |
| L13 | Shared limits cannot be consumed | not judged | No limit was reached |
| L14 | Interest is exact | held | 10,948 repaid loans |
| L15 | Only short borrowers default | held | 159 defaults, none before the maturity or with cash left |
| L16 | Defaulters pay pro rata | held | 40 defaults take all cash. Shares not recomputed |
| L17 | Collection waits for the roll-over | held | 82 roll-overs without an early default |
| L18 | Audit files verify offline | held | 296 audits, by the product's own verifier |
| L19 | Cancellation and postponement work | held | 34 cancellations; 191 postponements |
| L20 | Halts stop transfers and creations | held | 1,255 transactions during halts |
| L21 | Halts hold their cutoffs | held | 134 cases. Their order was not checked |
| L22 | Old principal funds a refinancing | held | 353 bids. No linked refinancings |
| L23 | Moved cutoffs give grace periods | held | 124 cutoffs moved past a maturity. The periods' limits were not reached |
| L24 | Holds start at the cutoff | held | 7,406 signed balances show no hold outside a close or collection. Amounts not checked |
| L25 | A fifth timelocked key fails | not judged | Not exercised |
| K1 | Certificates prove results offline | held | 11,875 blocks and 298 certificates, by an independent verifier. No forgeries |
| K2 | Resubmission returns the original position | **broken** | A lagging validator answers `expired` (caveat 3). 916 other resubmissions were correct, and none was doubled |
| K3 | A signed expiry is final | held | 762 expiries; 3,996 Python lookups |
| K4 | Clients read their own writes | held | 3,996 balances; 750 loan lists |
| K5 | Stale validators answer no tip lookups | held | 5,192 answers at most 3.2 s old |
| K6 | Block streams are exactly once | held | 70,018 HTTP and 10,590 Python blocks |
| K7 | Cluster time is within 250 ms | held | 3,996 readings, with a tolerance of 300 ms |
| K8 | Bids reach three validators | held | 790 timely Python bids count. Recipients not checked |
| K9 | Python raises for late bids | not judged | `place_bid` was not called |
| K10 | Python is strict and thread-safe | not judged | Not exercised |
| K11 | Exit statuses follow the table | held | 3,486 transfers and lookups |
| K12 | Commands print the transaction id | held | 1,743 transfers. Atomic saves not checked |
| K13 | Lookups reflect earlier commands | held | 1,743 balances |
| K14 | Ambiguous input is refused | not judged | Not exercised |
| K15 | A bad sheet sends nothing | not judged | Not exercised |
| K16 | Prepared bids are safe | not judged | Not exercised |
| K17 | HTTP matches its description | not judged | Only the codes of 31,657 refusals were checked |
| K18 | One outcome per submission | held | 12,788 requests of up to 300 |
| K19 | Statements omit no line | held | 1,233 statements; 1,585 past balances |
| K20 | Clients share resources fairly | not judged | Not exercised |
| K21 | Clients know outcomes under overload | not judged | No overload. Under faults, 6,896 Python and 94,000 bulk outcomes were true |
| K22 | Account streams are exactly once | held | 17,506 lines in 78 streams |
| K23 | No redirects or leaked credentials | not judged | Not exercised |
| K24 | Wrong endpoints fail at once | not judged | Not exercised |
| O1 | Pruning needs two confirming stores | held | 199 statuses keep 150 s; all blocks read back. Confirmations and sampling not checked |
| O2 | Pruned history stays available | held | 8,415 results and settlements, in runs with and without pruning |
| O3 | Damaged stores are refilled | not judged | No store was damaged |
| O4 | Archive crashes lose nothing | held | 58 kills, pauses and power losses. One writer per store |
| O5 | Verification names damaged objects | not judged | 14 intact stores verify; none was damaged |
| O6 | Repair uses any copy | not judged | Not exercised |
| O7 | A restored directory rejoins | held | 6 restores reach the last block |
| O8 | Keys and configuration replace a machine | held | Every wiped validator rejoined |
| O9 | Earlier data stays valid | held | Certificates, audit files and stores verify after 3 upgrades from 0.5.0 |
| O10 | SIGTERM stops cleanly | held | 9 exits with 0; 85 accepted transactions committed |
| O11 | The ceremony needs only public files | not judged | Not exercised |
| O12 | Foreign data directories are refused | not judged | Not exercised |
| O13 | The doctor reports listed errors | not judged | Not exercised |
| O14 | Health endpoints and alerts work | not judged | Not exercised |
| O15 | A node with little disk votes | not judged | Not exercised |
| O16 | The package starts no service | not judged | Not exercised |
| O17 | The testnet starts and reuses data | not judged | Not exercised |
| O18 | All readiness reports agree | not judged | Only the status was read: ready within 20 s in 167 cases |
| O19 | Stores cannot hide transactions | not judged | Not exercised |
| O20 | Updates that lose the quorum fail | held | 1 rotation refused while a validator was down. Last copies not checked |
| O21 | Nodes ignore other signals | not judged | Not exercised |
| S1 | Queues are bounded; no assertion fails | not judged | No panic in 75 logs, but bounds were not checked |
| S2 | Encodings and signatures are canonical | not judged | Not exercised |
| S3 | Peer links are authenticated | not judged | Not exercised |
| S4 | Client ports require TLS | not judged | Not exercised |
| S5 | The network cannot forge answers | not judged | Not exercised |
| S6 | Secrets have mode 0600 | not judged | Not exercised |
| S7 | Limits give the documented refusal | not judged | Not exercised |
| S8 | Connections cannot exhaust descriptors | not judged | Not exercised |
| S9 | Forgeries consume no rate limit | not judged | Not exercised |
| S10 | Faulty relays do not affect safety | held | No fork beside `faulty_relay` |
| S11 | Page and CSVs are inert | not judged | Not exercised |
| S12 | Checkpoints reject retired sets | not judged | Not exercised |
| S13 | Keys read only their data | held | 15,863 private answers. Metrics not checked |
| S14 | Removed keys stop reading | held | 4,341 reads. Token lifetime not checked |
| S15 | Settlements hide excess funds | held | 5,205 settlements. Salts not checked |
| S16 | Denied reads fail as documented | held | 4,217 denials over HTTP, all of strangers |

## Caveats

1. **Alternating faults (B4, C3).** Blocks committed without a connected quorum in 5 of 5 periods of alternating pauses. They also did in 1 of 7 periods of alternating one-way partitions, which switched every 20 ms with clocks up to 15 ms off. Both are a known issue. The blocks were valid.
2. **Late accepted bids (T5).** Bids accepted at least 250 ms early were late at 63 `partial` closes, always at an unconfirmed validator, at 2 `degraded` ones and at 25 `missed` ones. T5 allows that. The `missed` closes, with 164 late bids, had these causes:

   | Closes | Cause | In the known issues of fa8d5572 |
   | --- | --- | --- |
   | 11 | An auction with that or an earlier pending cutoff could be extended | Yes |
   | 2 | Over `2f` stake was down, paused or still starting | Yes |
   | 10 | The auction's own rule was `void`, so it was voided | Not needed: no bid counts then |
   | 2 | An auction with that or an earlier pending cutoff had the rule `void` | **No**: the row names only auctions that can be extended |

   The last repeats with 2 of 4 validators paused across both cutoffs: 4 or 5 of about 30 accepted bids were late, in 3 of 3 runs. With `close` for both auctions, all 60 counted, in 3 of 3. [Votes without a quorum](../docs/cutoffs.md#votes-without-a-quorum) describes the abstention that causes it.
3. **A resubmission refused as `expired` (K2).** A validator whose clock has passed the expiry, but which still lacks the transaction's block, refuses it. After a pause of under 0.5 s, 19 of 20 resubmissions got that refusal; 1 s later, 10 of 10 got their certificate. [The refusal is not final](../docs/http.md#errors), and the client library looks the id up. It is not in the known issues of fa8d5572.
4. **Rolling restarts (T16).** Each `partial` close had its cutoff while a validator was down, or under 0.3 s after its start. That validator is [unconfirmed](../docs/cutoffs.md#unconfirmed-validators) by design, and no accepted timely bid was late. A clean stop spares only the later closes.
5. **Opening timeouts (L11, C27).** In two recoveries, 3 of 7 disks were lost and a fourth validator stayed down, which exceeds sealing's tolerance. 8 auctions were voided at their opening timeout, not at once as `shares_lost`. The [runbook](../docs/runbook.md#recover-the-chain) allows that if the ledger reveals one of the lost shares, which the record does not show.
6. **Liveness is judged only in part.** It is not judged during an update, a recovery or a switch, nor before a restarted validator listens. A bid's refusal is judged only from 2.5 s after its validator has rejoined a quorum. Most closes were `partial`, because restarts were frequent.
7. **The model is partial.** It takes funds, credit and the collections of defaulted loans from the events. In runs with a halt, it does not require a short borrower to default. Every recovery had enough intact logs or a complete archive, so none discarded a block.
8. **The scale is small.** All processes shared one host and its clock, which was also the reference. A power loss tore no sector. Nothing here covers 64 validators, the reference load or an overload.

## A second record

Another independent model tester ran that suite on a963b787 with new seeds, and nine more records with 1 to 6 validators. A new market model checked 3,070 auctions and 2,210 loans, except for funds during grace periods.
No certified transaction was lost or moved, and no amount was wrong. C3 failed once, through alternating one-way partitions. Commit gaps of up to 10 s appeared on overloaded cores, and not in the four records that were repeated.

It found [a partition that loses a bid](bug-partition-below-close-threshold.md) and a priority inversion of the threads that open bids. No such record was made after their fixes.
