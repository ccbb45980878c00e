# Journal

Each file records one design decision or one bug: the problem, the options with their numbers, and the choice.
An entry describes the code of its time. [The manual](../docs/README.md) describes the present.

## Figures, methods and prior art

- [The baseline, and where the latency goes](baseline-and-latency.md)
- [The close rule, the view timeouts and the flow controller together](combined-redesigns.md)
- [What the fixes of 0.4.0 cost in the steady state](cost-of-the-0.4.0-fixes.md)
- [Figures of earlier releases](figures-of-earlier-releases.md)
- [The main job and the target](main-job-and-target.md)
- [How a run is measured and checked](measurement-method.md)
- [Prior art on block time](prior-art.md)

## Consensus, leaders and recovery

- [Catch-up and restart](catch-up.md)
- [Three crates for consensus](consensus-crates.md)
- [Consensus: the design, and where it departs from the first draft](consensus-design.md)
- [Faults on separate machines](faults-on-machines.md)
- [The leader after a Rejoin](leader-after-rejoin.md)
- [Leader placement](leader-placement.md)
- [Replacing a silent or slow leader](leader-suspicion.md)
- [Proposals under a flood or a burst of bids](proposal-size.md)
- [Deadlines in a recovery](recovery-deadlines.md)
- [Recovery time](recovery-time.md)
- [The fault scenarios with 50 ms blocks](short-blocks.md)
- [The cost of Byzantine leaders](view-timeout-and-recovery-leaders.md)

Bugs:

- [Running validators skip a cutoff just after a crash (open)](bug-abstention-after-crash.md)
- [Alternating and rotating partitions let blocks commit](bug-alternating-one-way-partitions.md)
- [A grown view timeout outlived a partial partition](bug-grown-view-timeout.md)
- [One fault caused several view changes](bug-needless-view-changes.md)
- [Probes showed a stalled chain and a hung disk as healthy](bug-probes-hide-stalls.md)
- [A configuration proof was accepted although its block ended no epoch](bug-proof-without-epoch-end.md)
- [With a block interval of 2 s, commits resumed after 2.3 s](bug-recovery-waits-for-close.md)
- [Repeated pauses of 650 ms halted a bare quorum](bug-repeated-pauses-halt-quorum.md)
- [A leader that could send but not receive stopped commits for over 2 s](bug-send-only-leader.md)
- [A bare quorum took over 2 s to recover from restarts](bug-slow-recovery-after-restarts.md)
- [Byzantine leaders delay a recovery (partly open)](bug-successive-byzantine-leaders.md)
- [With uneven stakes, sealing tolerated less than `f`](bug-uneven-stake-tolerance.md)

## Clocks and block time

- [A cap that widens only by proven offsets](clock-cap.md)
- [Clock correction](clock-correction.md)
- [One close rule: windows and skips](close-rule.md)
- [Penalties](penalties.md)
- [Signed pins](signed-pins.md)
- [A skew limit that drift cannot reach](skew-limit.md)
- [Votes before the proposal, against the classic rule](time-rule.md)

Bugs:

- [A bid accepted 5 s before the cutoff was late after an outage](bug-abandoned-closes-drop-bid.md)
- [Asymmetry that mimics drift moves undisciplined clocks (open)](bug-asymmetry-mimics-drift.md)
- [A block's time could be seconds from the median honest reading](bug-late-readings-date-blocks.md)
- [Late timers halted a connected quorum](bug-late-timers-halt-quorum.md)
- [A leap second on half of the sources stepped corrected clocks](bug-leap-second-steps-clocks.md)
- [Liars and one late validator move transfers to the next block](bug-liars-abandon-close.md)
- [A minority of the honest stake dates blocks around an outage (open)](bug-minority-dates-blocks.md)
- [Delay that oscillates widely ended the drift correction](bug-oscillating-delay-ends-drift-correction.md)
- [A repaired source put its old error into block time](bug-outdated-calibration.md)
- [Pinned votes were unused if the returning stake exceeded `f`](bug-pinned-close-stake-limit.md)
- [A repair of slow sources was taken for a leap second](bug-repair-taken-for-leap-second.md)
- [A short clock fault made validators refuse transactions for a day](bug-reservation-outlasts-clock-step.md)
- [A suspended machine signed late timestamps (narrowed)](bug-suspended-machine-signs-late-time.md)
- [A liar that attests nothing escaped the skew penalty](bug-unattested-liar-escapes-penalty.md)

## Cutoffs

- [The cutoff certificate](cutoff-certificate.md)
- [Attacks on the cutoff round](cutoff-review.md)

Bugs:

- [Before a cutoff, one account's burst delayed others' transfers](bug-burst-delays-transfers-before-cutoff.md)
- [A close was complete although a validator had lost an accepted bid](bug-complete-close-after-lost-bid.md)
- [A close was complete although its block left out the accepted bids](bug-complete-close-after-stake-change.md)
- [Liars that disconnect can make a close missed (open)](bug-disconnection-misses-cutoff.md)
- [Bids waited 6 to 8 s on connections that a firewall had dropped](bug-dropped-connections-make-bids-late.md)
- [A leader could make any close degraded](bug-invented-id-degrades-close.md)
- [Packet loss made bids late for 31 s after a restart](bug-late-bids-after-restart.md)
- [A bid accepted 3 s early was late if the quorum returned just before the cutoff](bug-quorum-returns-before-cutoff.md)
- [Recovery took 3 to 6 s after an outage across hundreds of cutoffs](bug-slow-recovery-many-cutoffs.md)

## Auctions, accounts and the ledger

- [Key sets, proposals and operator controls](account-authority.md)
- [The audit file, and the bidder's commands](auction-audit.md)
- [Funds and credit of sealed bids](auction-funds.md)
- [Limits and budgets that nobody can take from another](auction-shared-limits.md)
- [Cancelling and postponing auctions](cancelling-and-postponing.md)
- [The default outage rule, and halts](default-extension-and-halts.md)
- [Executing before the prepare vote or before the commit vote](execution-order.md)
- [Keys that are not curve points](key-validation.md)
- [Certifying what no transaction carries](ledger-events.md)
- [Ledger state: layout, overlays and snapshots](ledger-state.md)
- [Gateways](gateways.md)
- [Private reads](private-reads.md)
- [One rules version](rules-version.md)

Bugs:

- [A restarted validator released no opening share until it was current](bug-auction-voided-after-restart.md)
- [Closing many large books stopped commits](bug-closing-budget.md)
- [Replacing disks one at a time destroyed the key of an open auction](bug-disk-replacement-voids-auction.md)
- [One stall used up an auction's extensions](bug-extensions-in-backlog.md)
- [Byzantine entry validators make an auction's creation late](bug-late-auction-creation.md)
- [A void batch of an earlier rules version became valid](bug-later-encoding-in-earlier-block.md)
- [With uneven stakes, 1,000 auctions with one cutoff were voided without a fault](bug-many-auctions-voided.md)
- [A validator that was not current reported an open auction as not retained](bug-open-auction-not-retained.md)
- [A bid was late after a second outage](bug-second-outage-after-extension.md)
- [A standby accepted a bid before an extension, and lost it](bug-standby-bid-before-extension.md)
- [A voided auction's escrow funded a bid with the same cutoff](bug-voided-escrow-funds-bid.md)
- [A deferred book withheld funds for a withdrawn bid](bug-withdrawn-bid-withholds-funds.md)

## Loans

- [Collection of loans](loan-collection.md)
- [Refinancing](refinancing.md)
- [A moved cutoff that passes another cutoff or a maturity](reordered-cutoffs.md)

Bugs:

- [A later loan of release 0.2.0 was paid first, and a solvent borrower defaulted](bug-later-version-1-loan-paid-first.md)
- [An outage changed payments, defaults and awards](bug-outage-changes-payments.md)
- [An outage still defaulted funded loans of release 0.2.0](bug-outage-defaults-version-1-loan.md)
- [A transfer in every block stopped the interest on arrears](bug-transfers-stop-arrears-interest.md)
- [Corrections of provisional limits stopped commits](bug-unbudgeted-corrections.md)
- [Arrears stayed uncollected although the balance covered them](bug-uncollected-arrears.md)
- [Collecting loans of release 0.2.0 beside many waiting auctions stopped commits](bug-version-1-corrections-stall-commits.md)
- [A postponed loan of release 0.2.0 made an unrelated borrower default](bug-version-1-loan-ends-waits.md)
- [Repaying a postponed loan of release 0.2.0 made its lender default](bug-version-1-repayment-defaults-lender.md)
- [Waiting loans of release 0.2.0 were collected at about two per block](bug-version-1-retries-are-quadratic.md)
- [A borrower that owed nothing was excluded for arrears](bug-zero-arrears-exclude-borrower.md)
- [A repayment of 0 paid the interest](bug-zero-repayment.md)

## Sealing keys

- [Opening bids off the critical path](auction-opening.md)
- [When to seal a batch](batch-sealing.md)
- [Sealing keys](sealing-keys.md)

Bugs:

- [An unreadable secrets file discarded an intact voting state](bug-damaged-secrets.md)
- [Loading a newer sealing key hid the older ones](bug-older-key-counts-as-erased.md)
- [One block verifies any number of opening keys (open)](bug-opening-keys-have-no-budget.md)
- [A reused validator index defeated `sealing_shares_in_use`](bug-reused-index-share-guard.md)
- [A validator that had missed reshares released no share for a minute](bug-shares-wait-for-missed-reshares.md)
- [An upgraded chain kept its unbalanced sealing shares](bug-upgrade-keeps-unbalanced-shares.md)

## Network and dissemination

- [Signed batch slots and the selection of votes](batch-slots.md)
- [Regional relays or an erasure-coded broadcast](chunk-relays.md)
- [Near repair or forward error correction](chunk-repair.md)
- [Congestion control at each acknowledgement](congestion-control.md)
- [One fetcher](one-fetcher.md)
- [Peer transport](peer-transport.md)
- [QUIC between validators](quic-transport.md)
- [Streaming batches](streaming-batches.md)
- [Streaming and QUIC on separate machines](streaming-on-machines.md)

Bugs:

- [New transactions waited behind a backlog of old closes](bug-backlog-after-heavy-loss.md)
- [A catch-up over 70% used links is too slow for the quorum (open)](bug-catch-up-on-loaded-links.md)
- [Commits resumed late after a smaller MTU or a changed NAT port](bug-changed-path.md)
- [Duplicate fetches made catch-up on slow links two to three times slower](bug-duplicate-fetches-on-slow-links.md)
- [The Rust client requested a large reply from every validator](bug-duplicate-large-replies.md)
- [Hidden batches slow the drain of a backlog](bug-hidden-batches-slow-backlog.md)
- [One invented batch id enlarged the votes on all links](bug-invented-id-forces-full-ids.md)
- [A Byzantine leader censored with the votes of lossy validators](bug-lagging-votes-censor-batches.md)
- [An archive asked a silent archive twice more before it reported a loss](bug-loss-report-waits-for-retry.md)
- [Commits pause while half of the packets are lost (open)](bug-no-commits-under-severe-loss.md)
- [An outdated second address prevented connections on a small MTU](bug-outdated-address-on-small-mtu.md)
- [A prefetch kept a validator from ever fetching a batch](bug-prefetch-blocks-fetch.md)
- [A backlog over 32 MiB ended every new session](bug-reconnection-livelock.md)
- [One unanswered batch request stopped commits for up to 53 s](bug-silent-batch-source.md)
- [A silent batch source kept honest validators over a second behind](bug-silent-source-delays-followers.md)
- [A distant single holder of a cutoff's batches pauses commits (open)](bug-single-holder-pauses-commits.md)
- [Commits resumed late if the quorum needed a lagging validator](bug-slow-resumption.md)
- [A shrunken window outlasted a slow link](bug-window-outlasts-slow-link.md)

## Capacity and admission

- [Bursts of bids overflow short queues](bid-bursts.md)
- [Bids on saturated links](delivery-admission.md)
- [Fair admission](fair-admission.md)
- [Fair capacity](fair-capacity.md)
- [One flow controller](flow-control.md)
- [Overload control](overload-control.md)
- [Refusals and controls in an overload](overload-refusals.md)
- [Retired keys, and attacks on memory and throughput](resource-attacks.md)
- [State that one peer could set](unauthenticated-inputs.md)

Bugs:

- [The simulated attacker made invalid proposals under load](bug-attacker-without-slot.md)
- [Transfers that saturated the links made bids late](bug-bids-on-saturated-links.md)
- [A burst on very slow links stops commits](bug-burst-on-very-slow-links.md)
- [One address's HTTP submissions made another's bids late](bug-http-submissions-delay-bids.md)
- [An overload keeps a slow leader](bug-overload-keeps-slow-leader.md)
- [HTTP bids waited for the commit of their address's transfers](bug-own-transfers-delay-http-bids.md)
- [One address's queries made another's bids late](bug-queries-delay-bids.md)

## CPU time and throughput

- [CPU time with QUIC and chunks](cpu-per-packet.md)
- [CPU time other than peers' signatures](cpu-per-transaction.md)
- [The node's threads](node-threads.md)
- [Capacity for a cutoff's peak](peak-capacity.md)
- [The cutoff peak and a processor overload, on processes](peak-on-processes.md)
- [An Ed25519 library for each processor](signature-backends.md)
- [Who verifies client signatures](signature-verification.md)
- [Handoffs between the network and protocol threads](thread-handoffs.md)
- [Throughput on separate machines](throughput-on-machines.md)

Bugs:

- [Validators without enough CPU refuse or delay timely bids](bug-cpu-starvation-refuses-bids.md)

## Storage and state sync

- [A rolled-back disk that no reachable peer can expose](rolled-back-disks.md)
- [State sync and disk repair](state-sync.md)
- [Storage layout](storage-layout.md)
- [What a vote's sync waits for](vote-syncs.md)

Bugs:

- [After a long disk stall, the first new block took over 2 s](bug-backlog-after-disk-stall.md)
- [One unreadable sector in the index or a sync marker prevented every start](bug-bad-sector.md)
- [A leftover creation marker and a lost manifest erased a data directory](bug-creation-marker.md)
- [After a power loss, damage to the last synced vote passed as a torn write](bug-damaged-log-tail.md)
- [A failed snapshot offer was never tried again in a halted chain](bug-failed-offer.md)
- [A lagging validator with a nearly full disk could neither sync nor prune](bug-low-disk-sync.md)
- [A validator reported missing history for as long as a peer was down](bug-missing-history-while-peer-is-down.md)
- [Replaced disks dropped blocks that an archive could not read](bug-new-disk-skips-unreadable-blocks.md)
- [State sync was impossible while the last block was a configuration update](bug-offer-at-boundary.md)
- [A snapshot offer was awaited from a stopped peer](bug-offer-awaited-from-stopped-peer.md)
- [A partial window hid intact blocks](bug-partial-window-hides-blocks.md)
- [A quorum that needed one slow disk committed nothing](bug-slow-disk-in-quorum.md)
- [A sync slower than the block interval made commits fall ever further behind](bug-slow-fsync.md)
- [Recovery took over 2 s after a joint restart with a restored disk](bug-slow-recovery-after-restored-disk.md)
- [A validator with a stalled disk accepted a bid that it could not send](bug-stalled-disk-accepts-later-bids.md)

## Archives and pruning

- [The archive's layout](archive-layout.md)
- [Review of the archive and pruning](archive-review.md)
- [Pruning and the archive node](pruning.md)
- [Checking the store before a confirmation](store-checks.md)
- [Not trusting an archive's store](untrusted-stores.md)

Bugs:

- [An archive was ready without its store](bug-archive-ready-without-store.md)
- [An audit waited for a frozen archive on every second page](bug-audit-waits-for-frozen-archive.md)
- [Pruning stopped while `dalton_archive_lag_blocks` stayed low](bug-blocked-pruning-has-no-lag.md)
- [Concurrent writers of a new store could disagree on its id](bug-concurrent-store-creation.md)
- [Stores with damaged pointers were confirmed](bug-damaged-pointers-confirmed.md)
- [The removal of a dead archive was refused for good](bug-dead-archive-cannot-be-removed.md)
- [Deleting an unreadable object cleared the failure and started no repair](bug-deleted-unreadable-object.md)
- [With one archive down, the Rust client could not report a pruned transaction as expired](bug-expired-lookup-needs-all-archives.md)
- [A new disk never fetched the history below a block that all peers had lost](bug-history-below-lost-block.md)
- [`archive status` named no failure while a store hung](bug-hung-store-has-no-failure.md)
- [One lost window stopped all pruning and later repairs](bug-lost-window-stops-pruning.md)
- [Low disk space stopped pruning for good](bug-low-disk-pruning-deadlock.md)
- [A loss grew with each replaced store](bug-refill-omits-intact-blocks.md)
- [Stores that together held every block could not repair each other](bug-repair-needs-pointers.md)
- [A deletion by age was detected only the first time](bug-repeated-deletion-by-age.md)
- [A restarted archive forgot a read error, so `validator submit` could remove the other copy](bug-restart-forgets-read-error.md)
- [Pruning stopped at a segment whose check took over 60 s](bug-slow-read-stops-pruning.md)
- [Validators pruned blocks that no recent check covered](bug-unchecked-blocks-pruned.md)
- [An archive confirmed object versions that it had never read](bug-unverified-object-versions.md)
- [`archive verify` passed damaged stores](bug-verify-passes-damage.md)

## Validator changes, upgrades and operations

- [Recovery without a quorum of logs](chain-recovery.md)
- [Checkpoints](checkpoints.md)
- [The record of a clean stop](clean-stop.md)
- [Epochs, rejoining and validator-set changes](epochs.md)
- [Deriving blocks from a fixed voter set](fixed-voter-set.md)
- [One answer to "may the next validator go down?"](one-readiness.md)
- [Operations: the ceremony, the clean stop and protocol versions](operations.md)
- [Containers and restricted hosts](restricted-hosts.md)
- [When a retired validator exits](retirement-notices.md)
- [Scheduled upgrades](scheduled-upgrade.md)

Bugs:

- [A validator that missed an addition refused that key in `peers`](bug-added-validator-in-peers.md)
- [`node doctor` accepted a retired key on an empty disk](bug-doctor-accepts-retired-key.md)
- [The doctor passed files that the start refuses](bug-doctor-passes-unusable-files.md)
- [One frozen endpoint delayed the start of a rotated key by 3 s](bug-frozen-endpoint-delays-start.md)
- [The runbook's `--join` kept a new chain from starting](bug-late-organizations-never-start.md)
- [A validator aborted when it could not write a log line](bug-log-write-aborts-validator.md)
- [A lost configuration proof was never fetched again](bug-lost-proof.md)
- [A validator that missed changes of the set delayed commits by 3 to 9 s](bug-missed-rotation-delays-recovery.md)
- [Each missed configuration update delayed a recovery](bug-missed-updates-delay-recovery.md)
- [A validator with rules version 3 connected to 0.3.0, and was penalized](bug-mixed-releases-penalize-validator.md)
- [A moved validator looked unreachable, which disabled the quorum check of an update](bug-moved-validator-shown-unreachable.md)
- [Validators that moved without a quorum could not be reached](bug-moved-validators.md)
- [`node init --new-chain` succeeded on a running chain with TLS](bug-new-chain-guard-skipped.md)
- [S3 credentials and TLS keys that others could read were accepted](bug-readable-secret-files.md)
- [A validator that was added again counted as never started](bug-readded-validator-unstarted.md)
- [A genesis key that was added again at another index could never start](bug-readded-validator.md)
- [`validator submit` removed the only archive that held pruned blocks](bug-removal-drops-last-copy.md)
- [A removal while another validator was down destroyed the key of every open auction](bug-removal-with-one-validator-down.md)
- [A time vote of a retired key drops the votes of the new key](bug-retired-key-time-votes.md)
- [A rotated or removed validator could miss its own retirement, and never exit](bug-retired-validator-never-exits.md)
- [A crash during a key rotation or removal halted the chain below a certified block](bug-rotation-crash.md)
- [Replacing validators or disks by the documented steps lost certified transfers](bug-set-replacement-loses-history.md)
- [`testnet start` failed after a validator's removal](bug-testnet-resume-after-removal.md)
- [The error for a rotated key names the wrong cause](bug-unknown-key-error.md)
- [An update made the quorum depend on a validator without its log](bug-update-needs-rejoining-validator.md)
- [An abandoned upgrade made the old release delete the write-ahead logs](bug-upgrade-rollback.md)

## Clients, HTTP and the command line

- [A bid's recipients and retries](bid-recipients-and-retries.md)
- [Bid sheets with two readings](bid-sheets.md)
- [Onboarding from a table, and sealing many bids](bulk-commands.md)
- [Connecting wherever curl does](client-connections.md)
- [What the client may conclude, and when it resends](client-outcomes.md)
- [Outcomes that misled a client's user](client-payments.md)
- [One policy for choosing validators and resending](client-routing.md)
- [The HTTP API](http-api.md)
- [Tables: refuse on structure, quote the rest](sheet-structure-and-warnings.md)
- [Statements with balances](statements.md)

Bugs:

- [One address's auction lists delayed or refused every other lookup](bug-auction-lists-block-lookups.md)
- [A burst of block queries took gigabytes of a validator's memory](bug-block-queries-take-gigabytes.md)
- [A new Rust client did not learn the current validator set](bug-client-misses-configuration.md)
- [Five differences between the command line and its manual](bug-command-line-contract-breaks.md)
- [Dropped transactions wait for the hedge budget](bug-dropped-transactions-wait-for-hedge-budget.md)
- [`+3M` was three minutes, and `1,500ms` was 1 ms](bug-duration-misread.md)
- [`auction send --lead` could skip the cluster's time and place no bid](bug-lead-skips-cluster-time.md)
- [`auction send --lead` held a timely bid for 30 s](bug-lead-waits-past-cutoff.md)
- [One frozen validator delayed a bid sheet by 3 s](bug-lookup-waits-for-frozen-validator.md)
- [A client without a voting endpoint waited out its timeout](bug-misdirected-client-waits.md)
- [The web page stated false or stale things as true](bug-page-states-stale-things.md)
- [A transaction was reported as refused and then committed](bug-refused-then-committed.md)
- [`loan repay` listed other payments of the same loan](bug-repay-lists-other-payments.md)
- [Resubmitting many committed transactions after their expiry was refused as overloaded](bug-resubmission-after-expiry.md)
- [Rows above a sheet's header were ignored](bug-rows-above-header-ignored.md)
- [`auction send --lead` sent after the cutoff, or not at all under `nohup`](bug-send-lead-stale-clock-sample.md)
- [A labelled total row was placed as a bid](bug-sheet-total-row.md)
- [`auction show --bidder` listed no bid at a height where one was in force](bug-show-mixes-heights.md)
- [An S3 archive never stored a window whose uploads took over 60 s](bug-slow-uploads-time-out.md)
- [Consecutive statements listed payments twice](bug-statement-cursor-moves-back.md)
- [A statement never passed a block with many entries](bug-statement-large-block.md)
- [Stated scales and excluded rows were ignored](bug-table-scale-and-excluded-rows.md)
- [An unclosed quote merged two rows](bug-unclosed-quote-merges-rows.md)
- [The wide resend covers only a client's first bids](bug-wide-resend-covers-few-bids.md)
- [CI only warned about some wrong answers](bug-wrong-answers-only-warned.md)

## Python client

- [A sealed bid is signed once](bid-signed-once.md)
- [Python binds the Rust client](python-binding.md)
- [The Python client](python-client.md)

Bugs:

- [An abandoned Python stream logged an error](bug-python-abandoned-stream.md)
- [Python's resends of whole batches filled the client's link](bug-python-batch-resends.md)
- [Python held a bid for up to 480 ms after an outage had ended](bug-python-bid-after-outage.md)
- [Python could not bid in an auction that had just been created](bug-python-bid-misses-new-auction.md)
- [Pre-sealed Python bids were late beside busy threads](bug-python-bids-wait-for-gil.md)
- [A Python call could take several times `timeout_s`](bug-python-calls-exceed-timeout.md)
- [Python's error named an id that was never sent](bug-python-error-names-unsent-bid.md)
- [A new Python client counted unsigned answers with the genesis stakes](bug-python-genesis-stake.md)
- [Python formatted a float amount, and sealed a bid that could not be withdrawn](bug-python-input-checks.md)
- [Python returned certified late bids as undetermined](bug-python-late-bids-undetermined.md)
- [Python lookups waited 25 s on dropped connections](bug-python-lookups-on-dropped-connections.md)
- [After pruning, Python decided none of 10,000 resubmissions, and no absent settlement](bug-python-pruned-lookups.md)
- [Python reported an awarded bid as late or expired when its stored bytes were resubmitted](bug-python-renewed-bid-outcome.md)
- [Python denied an auction that one validator still held](bug-python-retained-auction-not-found.md)
- [One slow reply put Python's cluster time behind for 10 s](bug-python-stale-clock-sample.md)
- [Python's stream reached no archive behind 64 validators, and passed no slow block](bug-python-stream-failover.md)
- [Python calls outlasted their timeouts, or waited for an answer that could not come](bug-python-timeouts.md)
- [TLS handshakes delayed Python's new bids after an outage](bug-python-tls-handshakes-delay-bids.md)
- [Python never decided a failed unsealed bid of 184 bytes](bug-python-unsealed-bid-undetermined.md)
- [Python denied the client's own bid in flight](bug-python-withdrawal-misses-bid-in-flight.md)
- [Python denied a bid whose placement was still fetching the terms](bug-python-withdrawal-races-first-bid.md)

## Tests and independent checks

- [An independent check of account authority and private reads](access-check.md)
- [Why 20 of 1,000 chaos seeds failed](chaos-causes.md)
- [The rarer causes of failing chaos seeds](chaos-tail.md)
- [Chaos testing](chaos-testing.md)
- [What may excuse a violation](checker-assumptions.md)
- [An independent check of pins, view deadlines and changed fault tests](consensus-check.md)
- [An attacker for the cutoff certificate](cutoff-attacker.md)
- [10,000 chaos seeds that guided no fix](fresh-chaos-seeds.md)
- [Fuzzing](fuzzing.md)
- [The independent check](independent-check.md)
- [An independent check of halts, grace periods and refinancing](market-rules-check.md)
- [Model checking](model-checking.md)
- [A new user's trial](new-user-trial.md)
- [Simulating packets instead of messages](packet-simulation.md)
- [The promises of release 0.5.0, checked independently](promise-check-0.5.md)
- [The release candidate of 0.5.0, checked independently](promise-check-release.md)
- [An independent check of chain recovery and checkpoints](recovery-check.md)
- [An independent check of scheduled upgrades](scheduled-upgrade-check.md)
- [Attempts to make the simulator faster](simulator-speed.md)
- [The simulator and its attacks](simulator.md)
- [CI from 32 to 10 minutes](test-speed.md)
- [Ports and process lifetime of local clusters](testnet-processes.md)

Bugs:

- [The checkers excused broken promises](bug-checker-excused-halts.md)
- [The checker did not judge an extended auction](bug-checker-skips-extended-close.md)
- [Limits that need a new feature (open)](bug-design-limits.md)
- [The documents contradicted each other](bug-documents-contradict.md)
- [Fault tests were eased after they failed](bug-eased-fault-tests.md)
- [The archive tests sometimes failed against the S3 server](bug-flaky-s3-tests.md)
- [The large scenarios missed their own expectations](bug-large-scenarios-miss-expectations.md)
- [Five promises were worded more weakly than in 0.3.0](bug-promises-worded-weakly.md)
- [Resized scenarios passed without their faults](bug-resized-scenarios-fail.md)
- [Process tests failed together on a slow disk](bug-tests-share-a-slow-disk.md)

## Speed and review of 0.5.0

- [Bids and backlogs under a shortage of CPU time](bid-priority.md)
- [Several timers for one close](close-timers.md)
- [False skips and deposed honest leaders](indispensable-voters.md)
- [From the cutoff to the result](result-latency.md)
- [The simulator charges for computation](simulated-computation.md)
- [Start time with 10,000,000 accounts](start-time.md)
- [Packets, wake-ups and the CPU target](wake-ups.md)
