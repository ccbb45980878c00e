# History in a bucket with Object Lock lost its protection, or was not restored

**Found by** independent model testers, with two scripts.

| Trigger | Result | Cause | Fix |
| --- | --- | --- | --- |
| S3 answers 400 `ExpiredToken` or 403 `RequestTimeTooSkewed` to the first `GetObjectLockConfiguration` | No later segment had a legal hold, and the archive confirmed them | The status alone chose the mode, which was cached until the exit | The error code decides, and any other error fails the write. The mode is read before each irreplaceable write, and a bucket that was seen locked stays so |
| The same 403 during a repair | The locked versions counted as absent | The same | Only `AccessDenied` skips them |
| Every object is deleted, as by `aws s3 rm --recursive` | `archive verify --repair-from` said "holds no archive", and a node created a new store | Versions were restored per window, after the archive was opened | Without a root and indexes, both first restore all segments and proofs |
| Only the root is left | The first repair failed | A window ends at the first block of the next one, which was still hidden | A repair that cannot otherwise find that end restores the next window with segments |

**Tests.** `an_error_or_an_earlier_answer_removes_no_legal_hold`, and on SeaweedFS `one_repair_restores_a_locked_bucket_after_a_recursive_deletion`. Neither ran on Amazon S3.

**Cost.** One more request per segment. A server that answers that request with 400 and a code other than `InvalidArgument`, `InvalidRequest` or `NotImplemented` now gets no writes.

**Limit.** Credentials that may never read the configuration still write without a legal hold, because they look like those of a plain bucket. The log says `Unknown`.

**A listing without end,** found by reading. A truncated page of versions without new markers was requested forever. It is now an error, which the first test also shows.
