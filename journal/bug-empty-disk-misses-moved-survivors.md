# An empty disk did not find the surviving validators

**Found by** an independent model tester, on real processes. Two validators had moved and rotated their keys, and the other two lost their disks. Those stayed at height 0, so the recovery could not begin.

**Cause.** An empty disk knows the genesis keys and the config's addresses. It refused the survivors' keys, and the proof relay asked only known addresses.

**Fix.** The survivors already send it relay requests, whose number shows that they hold more proofs. It now asks such a source in return, with the same frozen packets. A key that has no index yet listens for that as the only validator of a set.

A source address can be forged, so each received packet causes at most one request of no greater size. A peer's download has a window of 16.

**Tests.** `an_empty_disk_finds_added_validators_that_its_config_does_not_list`, `a_request_from_an_unknown_address_starts_a_download_without_amplification`.

**Cost.** A start with an unknown key and no data directory takes 2 s longer to fail or to ask its endpoints again. Whoever reaches the peer port can occupy this one download, which leaves the earlier behaviour.
