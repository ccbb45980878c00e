# Peers kept a validator's skips of future closes after a backward step

**Found by** an independent model tester, by reading. It was reproduced in a unit test, not on processes.

**Symptom.** A clock that jumps ahead skips every close in between. After it stepped back, its peers still counted it absent at those closes, although it voted there.

**Cause.** A skip list was broadcast only when it gained a skip.

**Fix.** It is also broadcast when it loses the skip of a future close. Without a backward step no message changes.

**What remains.** A signed skip stays valid, so a Byzantine leader that kept it can still use it.

**Test.** `skips_of_future_closes_are_withdrawn_after_a_backward_step` in `dalton-closes/src/skips.rs`.
