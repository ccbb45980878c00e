# An archive was ready without its store

**Found by** an independent model tester.

**How it showed.** The store's volume disappeared. Lookups failed, but `/ready` kept answering 200.

**Cause.** The probe used `check_store_id`, which accepts a missing root so that an emptied store can be filled again.

**Fix.** The probe uses `verify_root`, which needs a readable root with the node's store id.

**Cost.** A node whose store was emptied is not ready until its next check has rewritten the root.

**Test.** `archives::lost_stores::a_node_whose_store_has_disappeared_is_not_ready`, which failed before the fix.
