# The tests forced public reads

Independent model testers found a dozen wrong answers that need only the default, private reads. The cluster harness and the testnet library set `read_access = "public"` for every node, so CI could not see them.

**Fix.** Neither sets it any more. The harness's raw connections use TLS and a session token, its HTTP client a token, and its relays log in upstream. `dalton testnet start` keeps public reads for the programs that rely on them,
unless `DALTON_READ_ACCESS` is set. The command line's tests, the tutorial, the demo and the Python package's tests run with private reads.

**What the switch showed.** 63 tests failed at first. Two of them found a product bug: without a `[tls]` table, `node doctor` asked the client port over plain TCP, and called every healthy validator unreachable. It now uses TLS with the node's key.
The others lacked a key, or had a relay that dropped the token. The tutorial's lookups needed `--key`, and an archive's URL its `#KEY`.

**Tests.** `a_validator_is_rejoining_until_its_history_is_complete` and `a_validator_on_a_new_disk_is_rejoining_until_it_has_new_shares` time out without the doctor's fix.

**Still public.**

| Tests | Reason |
| --- | --- |
| An archive without validators, or with an unregistered key; a validator that stands in for an archive | Private reads rule these out |
| `dalton-bench`'s runs on processes, and most of `promise-check` | Their load generators speak neither TLS nor tokens |
| Most of the web page's tests | They have separate cases for a private node |

Most library clients in these tests read with a validator's key, which sees everything. That covers TLS and the login, but not what a member's key is denied, which only the privacy tests and the command line's do.
