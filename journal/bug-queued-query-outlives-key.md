# A removed key read later data at an archive

**Found by** an independent model tester. The holder of a key pipelined large queries and a statement query, and read slowly. After the key's removal the last query returned a later transfer.

**Cause.** Access was checked once, when the query arrived. The archive then waited for output space, which the client controls, and read the store afterwards.

**Fix.** `answer_permitted_query` checks again after the answer has been read, and restricts the reply by that second view. Both kinds of node and every port use that function, so it also
covers a lost role, a removed node key and an expired token.

**Test.** `a_query_that_waits_for_its_client_is_denied_after_the_removal_of_its_key`.

**Cost.** A second lookup of a cached clearance per private query. A query whose token expires while it waits is denied.
