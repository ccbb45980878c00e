# An ended bottleneck refused bids on idle links

- **Found by** an independent model tester, on four processes.
- **Showed as** 150 to 182 of 300 timely bids that were late, up to ten minutes after a limit of 800 kbit/s had ended.
- **Cause.** A path's estimate changed only with a receipt that followed a burst of chunks, and light traffic has no bursts. The estimate limited bids, paced transfers and turned off the reliable copy of small bid batches.
- **Fix.** A measurement expires after 2 s, unless the links are saturated. A burst that no receipt has covered for that long measures nothing. The expired rate still bounds the next decrease, so one jittered burst shows no bottleneck.
- **Test.** `a_bottleneck_without_a_recent_measurement_limits_nothing` admitted 299 of 10,000 bids without the fix. In the tester's case all 300 bids now count.
- **Cost.** Behind a lasting bottleneck, a peak that follows 2 s without a burst is not limited for about a round trip, as on a new connection.
