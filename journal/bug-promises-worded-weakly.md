# Five promises were worded more weakly than in 0.3.0

**Found by** an independent model that compared the documents with those of 0.3.0. Each change came with a fix or an open bug.

| Promise of 0.3.0 | Change | Resolution |
| --- | --- | --- |
| Block time is within 50 ms, with one exception | The exceptions became several | The statement is unchanged. The others were found in this release's tests, and each is a known issue |
| A leap second on half of the sources steps no clock | Its open cases were written as assumptions | The promise is restored, and they are known issues |
| A successor skips no close | It skips an abandoned one | Kept. Such a block could be dated seconds before most readings, and the 50 ms bound prevails. No close is abandoned in a timely cluster, and the liars' influence otherwise is a known issue |
| An auction waits only for linked auctions | It also waits for its parties' earlier payments | Kept. Without that wait an outage changes the awards. A pending account is one more kind of link, and other auctions do not wait |
| A loan of 0.2.0 keeps its rules for life | It follows the order of effective times, and its wait has no deadline | Kept, and listed as a breaking change. The old rules [defaulted funded loans](bug-outage-defaults-version-1-loan.md) and [took the funds of earlier ones](bug-later-version-1-loan-paid-first.md). Payment in full or not at all, interest and the write-off are unchanged |
