# A background thread froze the protocol thread on a busy host

**Found by** an independent model tester, with 12 busy loops per core and four sealed auctions per second. The protocol thread slept for up to 5.6 s, also with real-time priority, while an `opening` thread was runnable.
With those threads at nice 0, it never slept for over 300 ms.

**Cause.** A priority inversion. The workers run at nice 19, and shared two mutexes with the protocol thread: the queue of jobs and the inbox. Which of them was held was not traced.

**Fix** (`dalton-node/src/opening.rs`). Two threads of normal priority relay the jobs and the results. The workers use only channels to those.

**Not chosen.** A higher priority would shorten the wait without ending it, and would take CPU time from the verification of signatures.

**Result.** Four clusters ran the tester's script for 150 s on four cores, once for each build. Before, protocol threads slept for over 300 ms five times, for up to 4.4 s. With the fix, none did.

**Cost.** Two threads, and two more wake-ups per job.

**Test.** `a_job_runs_at_the_lowest_priority_and_is_finished_at_the_normal_one` checks the priorities. The freeze itself depends on the scheduler, so no test in CI shows it.
