# A scoped key makes an owner's transfer fail

**Found by** an independent model tester, on real processes. A key with a daily limit of one cent signed the body of an owner's transfer, and both copies got `transfer_limit_exceeded`.

**Cause.** The limit was checked after the transaction had its position, and an id does not cover the signers.

**Fix** (rules version 5). A transfer beyond the limit lacks authority, like one to a recipient outside of the scope. No other result depends on the signers.

**Tests.** `copy_beyond_a_daily_limit_does_not_fail_the_transfer_of_an_owner` pins both versions. The model of the random histories has the new rule, and so one result less.

**Cost.** Such a transfer is refused as `unauthorized`, with the cause `transfer_limit_exceeded`, which is not final. If only concurrent transfers exceed the limit, it can be accepted and then expire.

**Not changed.** A `bid` key that signs an owner's bid becomes its signer, so its removal revokes the bid. That key may withdraw the bid anyway.
