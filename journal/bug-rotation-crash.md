# A crash during a key rotation or removal halted the chain below a certified block

**Found by** an independent model tester, with SIGKILL and with a power loss on real processes.

**How it showed.** All running validators crashed after `configurations/N` was durable and before its block was in
the data log. The old key was refused at start, the new key was no member of the ledger's configuration, and the
remaining old keys were no quorum. A client held a certificate for a block that no validator ever committed again.

**Cause.** The peer links and the key check followed the proof, and consensus followed the ledger. The proof holds the
block's commit votes and a quorum's logs hold the block, but the replica never used those votes.

**Options.** Syncing the block before the proof would not have helped a directory that 0.3.0 left so. No order of
writes helps if the retired validator alone saw the commit, a case that came from enumerating who can hold the proof.

**Fix.**

- The replica accepts the next proof's votes as a commit certificate.
- A retired key sends its proof to its former peers for 5 s before it exits. An acknowledgement is impossible, because
  a peer that has the proof drops the link.
- Validators that are stalled at a prepared rotation alternate an unconnected link between the two keys, so the old key
  is not needed either.
- A new key on a directory without the proof fetches it over the peer links.

**Cost.** A start with a retired or unknown key on an existing directory takes 5 s to fail. If the rotated validator
holds the only proof, its link comes up about 2 s later than others.

The link first kept each key for 2 s. A tester showed that this locked out a paused validator with the old key, so that commits
resumed after up to 2.6 s. Each key now has about 1 s. Only the tester's timed script shows that.

**What remains.** If a removed validator holds the only proof and the others are no quorum of the old set, its process
must run once more. The systemd unit restarts it.

No protocol avoids that. Clients accept the new set only with commit signatures from a quorum of the old one. Here the running validators
are fewer, and every other signature exists only on a stopped machine. Commit votes cannot be stored elsewhere first, because some
validator always is the first to hold a quorum of them. Over `f` stake of the old set is down, so waiting is the promised behaviour.
Keeping the removed process alive until the others confirm was rejected: they drop its link, so it could not tell success from an outage.

**Tests.** `update_crashes.rs` in the node's cluster tests crashes all validators before each of the six writes of each
kind of update, and with one validator ahead of the others. The three rotation tests and the removal test failed before the fix.

**Later fixed** by [retirement notices](retirement-notices.md), which let the removed process wait.
The first test of that halt recovered in 21 of 264 runs on two overloaded cores. The cause was not a stray proof file, as first guessed: the parent
block's proof can hold the update's commit votes. With the crash before that write too, all of 264 runs halted.
