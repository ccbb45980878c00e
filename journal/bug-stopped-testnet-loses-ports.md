# Another test's chain answered on a stopped testnet's port

**Found by** `an_archive_alone_serves_an_audit_a_statement_and_a_transaction`, once, on a busy host.

**Cause.** A host has 44 pairs of port blocks, and a stopped testnet holds none. The test ran `testnet stop`, and then started the archive on its old port.
`Testnet::new` also took no lock while a detached node ran, so the runbook's recovery drill lost its ports whenever it stopped all nodes.

**Fix.** `Testnet::new` always takes the lock, and tests that use a stopped testnet's ports stop it through that `Testnet`.
The TLS tests of Python and of the page, which had the same mistake, resume with `testnet start` and take the address from its output.
A test that released two ephemeral ports for a new validator uses ports of its block.

**Test.** `reopened_testnet_keeps_its_ports_after_its_detached_validators_stop`. The collision itself was not reproduced.

**Cost.** If an unrelated program listens on a running testnet's lock port, `testnet start` and `testnet stop` wait 5 s.
