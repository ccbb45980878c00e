# A set-off counts receipts from other borrowers

**Found by** an independent model tester, on real processes, before the [set-off](bug-grace-payment-unfunds-refinancing.md) was released. A bank was owed 1,000 by a desk and 500 by a client, and owed a fund 1,500.
It bid 1,500 in the desk's refinancing with funds of 1,000. After a postponement or an outage that bid won, displaced a funded rival, and the bank defaulted. In 0.5.0 the bid is `insufficient_funds` and the fund is repaid.

**Cause.** The second clearing added all that rounds had collected from the bank, including the client's 500, which was never among its funds in that auction. The promise check had the same rule.

**Failed attempt.** The raised funds were limited to the lender's refinanced principal at the original cutoff. That fixed the tester's case, but a bid beyond the principal stayed unfunded while its neighbours in a chain rolled over.
In 5 of 1,200 random networks an account then defaulted that does neither in 0.5.0 nor without the delay. An exact rule needs each lender's funds at the original cutoff, which the ledger does not record.

**Fix.** The set-off is removed, so a refinancing clears as in 0.5.0.

**Tests.** `receipts_from_other_borrowers_do_not_fund_a_bid` and `repaid_principal_that_the_lender_still_has_counts_once`. `account_defaults_only_if_it_does_without_the_delay_or_under_rules_version_4` includes those five networks.

**Cost.** An outage or a halt unfunds linked refinancings again. Snapshot version 6 has four unused bytes.
