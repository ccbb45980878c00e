# Outcomes that misled a client's user

**Problem.** Five answers of release 0.2.0 were correct for the ledger and led a user to a wrong conclusion. Each was run again on four local validators with two archives.

| Fault | Chosen | Rejected, and why |
| --- | --- | --- |
| A withdrawal of an unplaced id succeeded, and the intended bid won | Look the id up first, unless this client sent the bid. Rust has the same check in `prepare_withdrawal` | Only the ledger's `withdrawal_before_bid`: earlier auctions lack it, and the wrong id would be retired. Always looking up costs a round trip at the cutoff, and cannot withdraw a pending bid |
| A bid sealed 35 s early expired | A lifetime of 115 s, and a new signature at the first submission if less than 15 s remain. Bids sent 35 and 130 s after sealing both won | A longer lifetime alone moves the fault to 120 s. An expiry at the cutoff is refused as too far if the bid is sent at once. Signing again at every submission makes a committed bid report `stale_bid_version` |
| Resubmission after pruning stayed `Undetermined` | Ask the archives for a certificate, and otherwise verify the entries of every block in the 120 s before the expiry, as the Rust client does | Believing an archive's "not found" lets one archive cause a second payment |
| Ctrl-C in `send_transfer` paid and lost the id | A subclass of `KeyboardInterrupt` that holds the transactions | An ordinary exception is swallowed by `except Exception`, so that Ctrl-C no longer stops the program |
| The page called a mistyped id "Expired" | "Not found", with both causes. The command and the HTTP answer say the same, and keep their `status` values | A checksum changes the id in every certificate and program |

Rust and the command line needed no change for early sealing, pruning or interruption: they sign when sending, read the archives, and give the id before they send.

**A wrong guess.** The first fix for pruning passed its tests and failed on the real cluster. The test's proxy refused the resubmission as `expired`, but a
validator that has pruned the lifetime answers `unavailable`. Any refusal of a transaction past its expiry now starts the lookup, and the proxy answers as a validator does.

A validator that answered `pending` after 1.9 s and discarded the transaction stayed below the 2 s timeout, so it was asked first every time: three transfers took
2.04, 1.95 and 1.95 s. That answer now demotes it: 2.07, 0.15 and 0.16 s. These are single runs of a development build on a busy host.
