# An operator could keep the others' updates out

**Found by** reading. It was a documented limit.

**Cause.** A block verified the approvals of its first four updates. Four invalid ones per block gave every later one `limit_exceeded`, also the update that would have enabled a freeze of their sender.

**Fix** (rules version 5). Each of the four oldest operator accounts that send an update in a block has one more attempt.

| Rejected | Why |
| --- | --- |
| One attempt per sender | An operator registers any number of operators |
| Count only attempts whose first approval is valid | Each update then costs a serial signature check, without a bound per block |
| Verify approvals at admission | One Byzantine validator bypasses that |

**Test.** `an_operator_and_those_that_it_registers_do_not_use_up_the_attempt_of_an_older_one`, which also pins rules version 4. The test of the bound has one more invalid update.

**Cost.** A block verifies up to eight updates. Four operators can still delay a newer one.
