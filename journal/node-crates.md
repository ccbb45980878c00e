# The node's crates

`dalton-node` had 17,000 lines and five jobs: the validator, the archive node, their client server, chain recovery and upgrades.
Any change rebuilt all of them, and their modules depended on each other in both directions.

[architecture.md](../docs/architecture.md#crates) lists the six crates that replace it. The choices:

- **`dalton-node-setup` lies below recovery.** A start completes a recovery, and a recovery opens a validator's keys and data. Both now use one
  lower crate. Recovery above the validator would have needed a hook in `Node::start`, which an embedding program could forget.
- **The handover is bytes** in `NodeError::ReleaseRequired`. It was the only reason for an archive node to depend on the consensus crates.
- **`NodeError` stays one type.** An error per process would make `ThreadGroup` and the release switch generic, and change no message.
- **Every name starts with `dalton-node`.** A log filter matches targets by prefix, so `RUST_LOG=dalton_node=debug` still selects all six.
- **The cluster tests stay in `dalton-node`,** because most of them run validators and archive nodes together.

`dalton-replica` left `dalton-types` for the same reason: a change of a timer rebuilt every crate. Build times were not measured.
