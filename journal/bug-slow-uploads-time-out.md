# An S3 archive never stored a window whose uploads took over 60 s

**Found by** an independent model tester.

**How it showed.** On an uplink of 16 Mbit/s, four concurrent segments failed after 60 s each time, and the archive never caught
up.

**Cause.** reqwest's read timeout runs from the start of a request until its response headers. Snapshots also had 120 s for their
download and upload together.

**Fix.** `IdleTimeoutService` splits a body into chunks, and restarts a 60 s timer whenever the HTTP library releases one.
Downloads keep the read timeout. The limit of 15 minutes per request is gone, and the 120 s cover only a snapshot's download.
Multipart uploads would only have lowered the minimum rate, and cannot replace the conditional write of an index in this library.

**Cost.** A second connection pool. What the socket has buffered must still leave within 60 s.

**Tests.** `slow_uploads::an_upload_times_out_only_without_progress` in `dalton-archive`, with the default timeout. It failed
before the fix.
