# The money supply showed each issue

**Found by** an independent model tester: `money supply` needed no key. The query takes a height, so the difference between two answers is the amount of each issue and redemption, which is a bank's payment at the settlement bank.

**Cause.** The query was classed as public, like the other totals.

**Fix.** It needs the role `issuer`, or a reader that sees everything. A rounded or delayed total was rejected on paper, because reconciliation needs the cent. Auditors alone would not do, because the exchange that reconciles need not be one.

**Cost.** A member can no longer check the total. `money supply` needs `--key` or `DALTON_KEY`.

**Test.** `test_only_an_issuer_or_auditor_reads_the_money_supply`. Its first form was an expected failure.
