# Five differences between the command line and its manual

**Found by** two independent model testers. No fix has a measurable cost.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `auction send` accepted a file that had lost a bid | Each entry was signed, but not the list | Each signed nonce holds a digest of the list and the cutoff. A new file version was rejected: editing the number would have turned the check off | `cli/prepared.rs` |
| `transaction get` exited with 1 for a committed payment | A failed save was an error | It is reported as after a submission | `cli/testnet.rs` |
| `auction show --wait` ignored `--timeout` | The block stream had no deadline | A lookup tests the cluster while no block arrives. A deadline per block failed before the stream could change validators | `waiting_for_a_result_ends_only_when_the_cluster_stops_answering` |
| A payment was sent although its certificate's name was too long | Any error counted as "absent" | Only "not found" does | `cli/testnet.rs` |
| A bid with version 2^32 - 1 could not be withdrawn | A withdrawal needs a greater version | The command refuses that version | `cli/prepared.rs` |
