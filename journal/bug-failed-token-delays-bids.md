# A failing hardware key makes bids late that were signed in advance

**Found by** an independent model tester, on real processes. While one thread polled a balance with a failing module, 3 or 4 of 20 signed bids were late at a lead of 300 ms.

**Cause.** The error of signing a read token ended the link's connection, which dropped its frames and waited up to 500 ms. On the binary port, submissions also waited behind a slow signature.

**Fix.** A link signs in a task of its own, and holds back only private queries. If that fails, it sends them without a token, and the denial becomes `SigningFailed` with the module's error. Streams and archive queries have their own connections, and keep retrying.

**Test.** `a_token_that_is_not_signed_delays_no_submission`.

**Cost.** A lookup now fails at the module's first error, instead of retrying until its timeout.
