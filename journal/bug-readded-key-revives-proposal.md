# Adding a removed key again revived its approvals

An independent model tester removed an approver's key to end a proposal, as the manual suggests, and added the key again. The old files then paid 900,000.00.

**Cause.** Authority compared the signers only with the present keys. Nothing records when an approval was signed.

| Option | Verdict |
| --- | --- |
| A generation of the key set in each proposal | Rejected. It needs a new transaction version in every client, and the removal of any key would void all other proposals, such as the prepared addition of its successor |
| Refuse to add the key for a day | Rejected. It takes a needed owner away for a day |
| Remember the removal, and count the key only for proposals that expire later than any that was valid then | Chosen |

**Fix.** Rules version 5 records each key that a removal, a rotation or an account recovery takes away. The default lifetime of a proposal is the maximum, so one that is made 2 min after the removal works as usual.

**What stays.** A proposal with more approvals than the threshold survives the removal of one approver, because the other approvals are enough. The ledger never sees the omitted one.
Raising the threshold suspends a proposal and does not end it. Removals from before the upgrade are not recorded, which matters for one day.

**Tests.** `a_key_that_is_added_again_approves_only_proposals_from_after_its_removal`, and the model of authority, whose random histories failed at seed 0 without the fix.

**Cost.** 44 bytes of state per removed key, until the account's first removal after a day. For a day, a key that was added again cannot approve a proposal with a short `--valid-for`.
