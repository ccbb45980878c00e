# A hardware key lost its bids

**Found** by an independent model tester, with a wrapper around SoftHSM. At 100 ms per signature, `auction send --lead 800ms` sent ten bids after the cutoff.
If the module ended the idle session, the bid had a zero signature, and no output named the module. Another model tester opened a second key with a wrong PIN. The last two rows come from reading.

| Cause | Fix | Test |
| --- | --- | --- |
| The command signed after its wait | It signs before, and again only if half of the lifetime has passed by the time of sending | `bids_with_a_lead_are_signed_before_the_wait` |
| `Signer` could not fail, and a key had one session | `try_sign_digest` returns the module's error to every client. A failed operation is repeated once in a new session | `test_hardware_key_reports_a_failure_and_works_again_with_its_module` |
| Each connection signed a read token, on the runtime's thread | A hardware key signs one only for a private request, on another thread. A failure is not cached | `a_failed_reading_key_stops_no_submission_and_reads_again_once_it_works` |
| A module checks no PIN while the process is logged in | Another PIN than the last accepted one ends the login, so that the module checks it | `test_open_hardware_key_admits_no_wrong_pin` |
| A failed generation left a key pair that could not seal, and blocked a retry | The HMAC key comes first, all keys are tried, and a failure deletes the objects | `a_failed_key_generation_leaves_no_object_in_the_module` |
| Python held the GIL during the module's calls | It releases it | None |

**Cost.** The PIN stays in memory. Each signature is verified, because a module can reuse a handle. The infallible `Transaction::create` and `sign` panic if a hardware key fails.
The first key of a process ends a login that another library in that process has made to the same token.

**Not changed.** Python signs a sealed bid at its first use unless `send_at_ms` is given.
