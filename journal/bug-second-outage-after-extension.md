# A bid was late after a second outage

**Found by** an independent model tester, in six of six runs. Release 0.3.0 and 1acfb3c pass.

**Symptom.** An outage extends an auction. A second one starts just after the extension commits, and ends 150 to 200 ms before the new cutoff.
A bid that was accepted during the first is late, and the close is `partial`.

**Cause, from the code.** Since eb23054 an owner repeats its bids during an outage, and that batch expires. The bid is queued again only after the first commit,
and not among `early_bids`, so the extended cutoff gets no repetition.

**Open.** No fix has been tried. The tester proposes to return uncommitted bids to `early_bids` when their auction is extended. eb23054 stays, because
the bug that it fixes needs only one outage.

**Expected to fail:** `second-outage-after-extension.toml`. The checker judges only an auction's first cutoff, so it does not check the status of that close.
