# Without system certificates, every S3 store was an "invalid archive location"

**Found by** an independent model tester, on processes.

**Cause.** The HTTP library loads the system's authorities for any scheme, and its error omits the cause. The package did not depend on `ca-certificates`.

**Fix.** A store that allows plain HTTP gets a client without authorities. Any other names the missing package, on which the Debian package now depends.

**Test.** `only_an_https_store_needs_certificate_authorities`.

**Cost.** The Debian package has one more dependency.
