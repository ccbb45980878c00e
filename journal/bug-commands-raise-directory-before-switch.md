# Offline commands of the new release locked the old validator out

**Found by** an independent model tester, on real processes. Before the switch, `chain recover export` and `archive restore` of 0.6.0 succeeded, and left a data directory that 0.5.0 refuses.

**Cause.** Only `node start` had [the check](bug-early-install-blocks-upgrade.md) of the chain's rules.

**Fix.** Every `chain recover` step and `archive restore` make it too. `node start` on an empty disk does not: that directory holds nothing, and every disk replacement would wait for the probes.

**Test.** `an_export_or_a_restore_before_the_switch_changes_no_data_directory`.

**Cost.** Up to 3 s per restore, and per recovery step on a directory of an earlier format.
