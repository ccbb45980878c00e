# A leftover creation marker and a lost manifest erased a data directory

**Found by** an independent model tester in the code, and reproduced by a test.

**Cause.** The removal of `creating` was not synced or repeated, so a crash could leave it in a directory that was then used. If
`manifest` was lost later, the start took the directory for an interrupted creation, and recreated it.

**Fix.** Opening removes the marker durably. For directories of earlier releases, the marker does not count beside an indexed block.

**Cost.** One sync of the directory at each start.

**Test.** `a_leftover_creation_marker_and_a_lost_manifest_erase_nothing`.
