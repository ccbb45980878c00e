# The Rust client requested a large reply from every validator

**Found by** an independent model tester. With seven validators and 10 Mbit/s, `auction audit` of a 5.4 MB file received 68 MB and timed out.

**Cause.** `gather.rs` asks further validators every 500 ms, although a reply is arriving. The copies share the link, and the attempt
ends before any is complete. `dispatch.rs` also closes a connection on which one frame takes 10 s.

| Option | Why not |
| --- | --- |
| Ask no other validator while bytes arrive | A Byzantine validator that sends slowly then delays every lookup. It needs a minimum rate and demotion |
| Keep asking, and wait for the replies in flight | The bandwidth needed still grows with the validator count |
| Wait, and demote a sender that another overtakes | A liar that finishes just in time is never overtaken, and demotions expire |

**Fix.** While a frame from an asked validator grows, a lookup with a large reply asks nobody else, for up to half of `lookup_timeout`.
After such a wait, the next large lookup starts at a validator drawn by stake, and stays with it while it is fast. So slow liars are left
after 1.5 lookups on average, however near they are. The timeouts of a connection and of an archive's reply count silence.

**Regression.** Another tester limited the nearest validator to 10 kB/s, and an audit of 657 kB took 23 s instead of 1.5 s. A minimum rate cannot help, because the
client's own link may be that slow. Only a second sender distinguishes the two, and a query on a link cannot be cancelled. So after 3 s, 6 s and 12 s the client tries one other
validator on a new connection, which it closes after half of that time. The same audit takes 3.9 s, in one run of a development build.

**Cost.** A slow validator delays a large lookup by 3 s instead of 0.5 s, or by up to 20 s if every trial fails. On the client's own slow link, trials take up to a quarter of the bandwidth.

**Tests.** `an_arriving_reply_is_requested_from_no_further_validator`, which failed before the fix, and
`a_reply_that_never_ends_is_requested_from_another_validator`, which guards its bound.
`a_fast_validator_replaces_one_that_sends_slowly` failed without the trials, and `a_failed_trial_causes_no_further_request` bounds them.
