# Containers and restricted hosts

**Problem.** A model tester ran 0.4.0 as containers and service managers do, and five ordinary settings stopped it.
The tests in `restricted_host.rs` emulate them with a preloaded library, so they need no privileges and change no host setting.

## A thread limit

The log created a thread per record, so 2 s of `EAGAIN` aborted the validator. A search for the same mistake found more:

| Thread created after the start | Now |
| --- | --- |
| The log's copy | None, since the two syncs are sequential |
| The timer that ends a process whose output blocks | Starts first |
| Tokio's blocking threads, for disk reads, name lookups and the archive's store | One starts with each runtime, and none expires. Tokio then queues the task instead of panicking |
| Rayon's pool in the archive | Starts with the archive. The test still failed on this after the other fixes |
| Key checks in a large block, block readers after a state sync, and the certificate writers of a bid sheet | The calling thread does the work |

Own worker pools would not have covered the blocking calls inside tokio and `object_store`. The cost is that a runtime keeps its peak number of threads.
No test reaches the key checks or the block readers at the limit. One for the readers passed without the fix, and was dropped.

## Signals

SIGHUP killed a node. Stopping cleanly instead was rejected: `Restart=on-failure` would leave the validator down after a log rotation.
So it is ignored, with SIGUSR1 and SIGUSR2. Process 1 gets no signal without a handler, so SIGTERM now has one during recovery too.

Commands read `nohup`'s disposition from `/proc/self/status`, which lacks it under gVisor. They now call `sigaction`.

## Key files

Kubernetes and systemd mount secrets with owner root and mode 0440, which the service cannot change. Root's files may now be group-readable.
Requiring the service's own group was rejected, because an access control list also shows as group bits, under any group.
A writable file of a process that runs as root is its own key, and keeps the strict rule.

## `bindv6only`

No socket cleared `IPV6_V6ONLY`, so `[::]` lost all IPv4 peers and clients. One function now creates every listening socket.
