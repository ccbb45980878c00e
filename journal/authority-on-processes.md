# Authority on processes

[An earlier check](access-check.md) had only read these cases. One script ran them once, on five validators and an archive with private reads, and found no fault.

| Case | Result |
| --- | --- |
| One signer twice; swapped signatures | `malformed`; `invalid_signature` |
| A verified signer with a forged second one, and a forged copy of an executed proposal | `invalid_signature` |
| Reordered signers, the original order, and another id of the proposal | One transfer |
| A reference again, in another letter case, and for a redemption | `payment_already_applied` twice, and `reference_in_use` |
| A key with counterparties refinances the loans of another lender | `unauthorized` with that lender's list or none, and `invalid_refinancing` with its own |
| The role `recovery` | An operator cannot grant it. It needs a freeze, and reads nothing. The new key reads only after the delay, and the old one then neither reads nor pays |
| A validator's key, as a standby and after its removal | It reads, and is then denied by the validators and the archive |
