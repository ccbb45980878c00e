# `archive verify` passed damaged stores

**Found by** an independent model tester.

**How it showed.** With an old `root`, a truncated index made the store "valid" up to that window. `--to-height` moved a
checkpoint past a destroyed snapshot. Of several damaged objects in a window, only one was named.

**Cause.** Opening took any unreadable index for the end. Snapshots were listed up to `--to-height`, but the checkpoint advanced
to the end of the window. Verification of a window returned at its first error, and `--execute` ended there.

**Fix.** Opening lists the indexes after the root's extent. Verification reports, and can repair, those that are unreadable. It
reads every snapshot up to the height that it reports. After an error it checks each object of the window, and each configuration
proof, independently. `--execute` starts below a damaged snapshot, and continues without execution after a damaged window.

**Cost.** One listing per opening, and a second read of a damaged window. `damaged_count` now counts objects.

**Tests.** In `dalton-archive`'s `damage` module: `a_damaged_index_after_the_extent_of_an_old_root_is_not_taken_for_the_end`,
`consecutive_ranges_omit_no_snapshot` and `each_damaged_object_is_named_with_and_without_execution`. On the command line:
`execution_starts_before_a_damaged_snapshot_and_repairs_it`. All failed before the fix.
