# The web page stated false or stale things as true

**Found by** an independent model tester, in Chromium. There were ten cases: among them another id's result during a lookup, "Live" for 25 s on a frozen node,
another auction's details when the selected one left the list, and a failed lookup of every full repayment.

**Cause.** Each part kept its last content until a request succeeded, and a missing value fell back to a plausible one: the first auction, a green
standing, the last rate.

**Fix.** A request that is pending or has failed now replaces what it would update, and is retried. A lookup carries its time. The selected auction is
fetched by id when the list lacks it. Labels say what is counted or unknown. Listing every auction was rejected, because each open page would
then cost the node dozens of signed answers a second.

**Cost.** One more request per second while the selected auction is not listed.

**Tests.** The last five in `crates/dalton-http/page-test/test_page.py`.
