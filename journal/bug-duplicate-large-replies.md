# The Rust client requests a large reply from every validator (open)

**Found by** an independent model tester. With seven validators and 10 Mbit/s, `auction audit` of a 5.4 MB file received 68 MB and timed out.

**Cause.** `gather.rs` asks further validators every 500 ms, although a reply is arriving. The copies share the link, and the attempt
ends before any is complete. `dispatch.rs` also closes a connection on which one frame takes 10 s.

**Not fixed.** Two designs were considered, and neither was implemented:

| Option | Why not |
| --- | --- |
| Ask no other validator while bytes arrive | A Byzantine validator that sends slowly then delays every lookup. It needs a minimum rate and demotion |
| Keep asking, and wait for the replies in flight | The bandwidth needed still grows with the validator count |

**Expected to fail:** `known_issue_a_slow_reply_is_requested_from_further_validators`. All seven validators send a reply that takes 2 s.
