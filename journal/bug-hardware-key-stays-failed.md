# A hardware key stayed failed after an outage of its storage

**Found by** an independent model tester, with SoftHSM, whose token directory was absent for one signature.

**Cause.** SoftHSM keeps the token invalid until the next `C_Initialize`, and the client only opened a new session.

**Fix.** If a new session gets `CKR_GENERAL_ERROR` or finds no token, the client finalizes the module and tries once more. It does so only if it has initialized that module itself, and no other key is in a call.

**Test.** `test_hardware_keys_work_again_after_an_outage_of_their_storage`.

**Cost.** That ends all sessions of the module in the process. Other keys open new ones, but a library that began to use the module later loses its own.

**Concurrent commands.** With six at a time, 25 of 3,000 failed to open the key, and 13 after that fix: each SoftHSM login rewrites the token's file.
An opening now tries six more times over 0.63 s, also after `CKR_USER_PIN_NOT_INITIALIZED`, and none of 6,000 failed. A wrong token label takes that much longer to fail.
The test is `test_hardware_key_opens_after_transient_errors`.
