# A labelled total row was placed as a bid

**Found by** an independent model tester. `Total competitive` and `Total USD` each became a bid, and 101 million was lent instead of 51.

**Cause.** A label counted only if all its words were listed, and a sum only if it covered every row above or below. A total that missed both passed.

**Fix.** One summary word anywhere in a row refuses the sheet, whatever the amount. So does an unlabelled sum of consecutive rows at a rate between
theirs. `--no-total-row` overrides both. Refusing every sum of consecutive rows was rejected: a ladder of 100, 200, 300 and 500 is ordinary, and
its rates only rise.

**Cost.** A client whose name has such a word needs the option. "Total return" is exempt.

**Test.** `a_total_of_some_rows_is_refused` in `crates/dalton/src/input/bid_sheet/tests.rs`.

**Second attempt.** A tester placed subtotals of rows with one rate, around a noncompetitive row, and of one client's scattered rows. Those groups are now checked too (`an_unlabelled_subtotal_is_refused`).
