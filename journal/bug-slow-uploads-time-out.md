# An S3 archive never stored a window whose uploads took over 60 s

**Found by** an independent model tester.

**How it showed.** On an uplink of 16 Mbit/s, four concurrent segments failed after 60 s each time, and the archive never caught
up.

**Cause.** reqwest's read timeout runs from the start of a request until its response headers. Snapshots also had 120 s for their
download and upload together.

**Failed attempt.** The first version split a body into chunks, and restarted its timer whenever one was dropped. The library keeps
all chunks until the last is sent, so the tester's case still failed. The first test passed only because its 64 s included what the
sockets had buffered.

**Fix.** `IdleTimeoutService` starts the 60 s once the socket has taken the whole body. Until then, reqwest's `TCP_USER_TIMEOUT`
detects a stall. Downloads keep the read timeout. The limit of 15 minutes per request is gone, and the 120 s cover only a snapshot's
download. Multipart uploads would only have lowered the minimum rate, and an index needs a single conditional write.

**Cost.** A second connection pool. An upload must average 8 KiB/s, and what the socket has buffered must leave within 60 s.

**Tests.** `slow_uploads::an_upload_times_out_only_without_progress` in `dalton-archive`, with the default timeout and an upload of
80 s. It fails with the first attempt, and its shorter form failed with the original code.
