# About 18 addresses filled the limit on resubmissions

**Found by** reading the code, after the fixes for one address.

**Cause.** An address could hold as much as it left free. Each of 18 addresses took half of the rest, and then every other resubmission was refused.

**Fix.** An address may also hold its equal part of half of the limit, whatever is free. The entries count against the memory budget.

**Cost.** With `n` addresses, the total can reach the limit times half of the `n`th harmonic number, plus the limit. Above the memory budget, the largest address loses connections.

**Test.** `an_address_gets_its_part_of_a_budget_that_others_have_filled`.
