# A hardware key stayed failed after an outage of its storage

**Found by** an independent model tester, with SoftHSM, whose token directory was absent for one signature.

**Cause.** SoftHSM keeps the token invalid until the next `C_Initialize`, and the client only opened a new session.

**Fix.** If a new session gets `CKR_GENERAL_ERROR` or finds no token, the client finalizes the module and tries once more. It does so only if it has initialized that module itself, and no other key is in a call.

**A fault of the fix,** which a second independent model tester found. Other keys kept their session handles, which the module then gave out again, so a key sealed with another token's secret. I had assumed that a stale handle fails, but only signatures are verified.
A session from before a reset is now neither used nor closed.

**Tests.** `test_hardware_keys_work_again_after_an_outage_of_their_storage`, `test_reset_of_a_module_changes_no_sealing_secret`.

**Cost.** That ends all sessions of the module in the process. Other keys open new ones, but a library that began to use the module later loses its own.

**Concurrent commands.** With six at a time, 25 of 3,000 failed to open the key, and 13 after that fix: each SoftHSM login rewrites the token's file.
An opening now tries six more times over 0.63 s, also after `CKR_USER_PIN_NOT_INITIALIZED`, and none of 6,000 failed. A wrong token label takes that much longer to fail.
The test is `test_hardware_key_opens_after_transient_errors`.
