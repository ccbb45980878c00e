# The archive tests sometimes failed against the S3 server

**Found by** CI, in one of three runs. A conditional write of `root` got status 500 for over the 10 s of retries.

**Cause, in part.** With concurrent tests, SeaweedFS logged "the client connection is closing" and failed writes in 11 of 12 runs. Retries normally hide that.
The 10 s failure was not reproduced, and its server log was gone. A write lock that the closed connection never released is a guess.

**Wrong guess.** The aborted uploads of `slow_uploads` were suspected, but that test has its own server.

**Fix.** The tests run one at a time against the server, with unchanged assertions. The message then appeared in 0 of 12 runs of the first 17 tests. The step takes longer.
