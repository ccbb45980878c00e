# An account stream over HTTP ended after 5 minutes

**Found by** an independent model tester. With private reads, `stream_account` and `account watch` ended with "the read token has expired".

**Cause.** A stream is one HTTP request, so it keeps its first token. The client counted `TokenExpired` as a denial of its key, which is final from more than `f` stake.

**Fix.** Account streams and lookups at validators treat it as a failed attempt. The next request has a new token.

**Test.** `test_reader_continues_after_its_token_expires`, in which proxies answer each validator's first request with that denial.
