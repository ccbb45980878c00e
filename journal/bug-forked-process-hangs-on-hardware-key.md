# A forked Python process hung on a hardware key

**Found by** an independent model tester. While one thread signed in a loop, 25 of 30 children hung on the inherited key, and 2 of 30 on opening it again.

**Cause.** The child inherits the locks of a running call, in the key and inside the module, without the thread that would release them.

**Fix.** The binding counts the running calls, with the id of their process. A child that finds its parent's count above zero raises `OSError` for every hardware key. Any other child works as before.

**Rejected.** Making the fork wait for the calls: it holds Python's global lock, so a module that hangs would stop the whole process.

**Test.** `test_child_gets_an_error_only_after_a_fork_during_a_signature`.

**Cost.** One `getpid` per signature. Such a child can no longer open a key, which mostly worked.
