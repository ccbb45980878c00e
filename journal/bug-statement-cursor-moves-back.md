# Consecutive statements listed payments twice

**Found by** an independent model tester.

**How it showed.** One archive lagged, and one connection to the complete archive failed. The statement listed 300 entries after
its stated end, so the next one repeated them: 1,300 payments for 1,000.

**Cause.** An archive answered a cursor after its end with its own end as `next`. The client accepted that as the last page, and
ignored the failed archive.

**Fix.** Neither the server, and so the HTTP API, nor the client returns a `next` before the requested start. If the answering
archives make no progress and another has failed, the lookup retries. The command also states what a statement omits.

**Cost.** While one archive is down, a statement that starts at or after the others' end waits for their next window, or times
out.

**Tests.** `archives::statements::a_lagging_archive_does_not_move_the_cursor_back_while_another_fails`, and new assertions in
`archive_serves_history_over_http` and `a_killed_archive_resumes_and_serves_a_statement`. All failed before the fix.

**Refunds.** A bond's recipient had no entry, because the ledger had no event for it. Rules version 3 emits `bond_refunded`. Earlier blocks cannot gain one, since their headers commit to their events.
An independent model tester found that this event stops the block stream of a 0.3.0 client even for a bond of 0. A refund of 0 now has no event: see `removal_has_a_refund_event_only_if_the_bond_is_positive`. Other refunds still need an upgraded client.
A lending auctioneer's statement showed only the net award. It now shows the escrow at the creation, and the refund at the end. Clients of 0.3.0 cannot decode the new event.
The tests are `a_statement_lists_the_refund_of_a_bond`, which was an expected failure, and `an_escrow_is_paid_at_the_creation_and_its_rest_is_refunded_at_the_end`.
