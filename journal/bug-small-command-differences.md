# Three commands differed from their pages

**Found by** an independent model tester, on real processes.

| Effect | Cause | Fix | Test |
| --- | --- | --- | --- |
| `auction credit` with a mistyped key and the limit 0 gave `applied`, and the intended bidder stayed eligible | Hexadecimal has no checksum, and neither the ledger nor an auctioneer checks that a bidder is registered | The command takes only addresses and key files | `crates/dalton/tests/cli/auction.rs` |
| For a cancelled auction, `auction bid` printed `Safe until`, and `--prepare` succeeded | It never read the phase | It names the phase, and refuses `--prepare` and `--propose`. A sent bid still gets its certificate | The same file |
| `account watch --json` printed its error on several lines | Errors were indented | Every JSON error is one line | `test_error_of_a_stream_is_one_json_line` |

The tester also noted that Python gives an auditor an empty statement for an unregistered account, where the command exits with 7. That answer is true, so it stays, and the docstring states it.

**Cost.** A limits file with hexadecimal keys needs addresses.
