# A restarted archive forgot a read error, so `validator submit` could remove the other copy

**Found by** the model that fixed `bug-removal-drops-last-copy.md`, as a remainder of that fix.

**Symptom.** A lookup met an unreadable segment of pruned blocks. After a restart the archive reported no failure, so it counted as a complete copy.

**Causes.**

- Failed reads were only in memory.
- Failed listings and `HEAD` requests were not recorded.
- The status showed a failed read only after its retry had failed too. A retry that was due or still running counted as a success.

**Fix.** The store records every kind of read. The progress file holds the records, and the status reports a failure for as long as one exists.
They are saved every 100 ms beside the audit loop, because one iteration of that loop can take minutes on a failing store.

**Rejected.** A separate file, because its loss would look like a store without errors. Without the progress file the node confirms 0 and reads everything again.
Counting no archive until it has scrubbed its store since its start would block removals for 30 days.

**Cost.** The progress file has one more table. A transient error is in the status until its retry, about 1 s later.

**Limits.** A node that stops within 100 ms of the error can forget it, and it remembers 64 objects at a time. Such an error is unknown again, like one that no read has met.
Only `archive verify` finds those before the scrub does.

**Tests**, each seen to fail without its part of the fix: `a_read_error_is_reported_across_a_restart` and
`each_kind_of_failed_read_is_repeated_by_the_next_process_until_it_succeeds`.
