# An abandoned Python stream logged an error

**Found by** an independent model tester. Closing a client with an unfinished `stream_blocks` generator logged an `athrow()` error from `asyncio`.

**Cause.** A stream is several nested asynchronous generators. When its loop ends, `asyncio` closes all of them concurrently, while each outer one is also closing its inner one.

**Fix.** A task holds the outermost generator and closes it when the stream is dropped or the client closes, before the loop ends. It costs one task per stream.

**Test.** `test_abandoned_streams_log_no_error` in `python/tests/test_client.py`. Before the fix it failed for streams that were still referenced.
