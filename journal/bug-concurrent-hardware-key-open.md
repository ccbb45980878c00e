# Threads that open a process's first hardware keys fail or crash

**Found by** an independent model tester, on real processes. With four Python threads and SoftHSM, about 80 of 100 processes failed, some with a segmentation fault.

**Cause.** `C_Initialize` ran concurrently, which PKCS #11 forbids. Python's global lock had serialized it until opening a key released that lock.

**Fix.** A process-wide mutex covers the call.

**Test.** `test_threads_open_the_first_hardware_keys_of_a_process_concurrently`.

**Cost.** Threads that open hardware keys wait for each other's `C_Initialize`. Signing is unchanged.
