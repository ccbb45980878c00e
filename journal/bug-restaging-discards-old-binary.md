# Staging a second release took down a validator whose package was installed early

**Found by** an independent model tester, on processes.

**Symptom.** After 0.6.0 was staged and installed early, staging 0.6.1 made the next start run 0.6.0, which could not connect, and which replaced the kept 0.5.0.

**Cause.** The kept binary ran only if the started one was exactly the staged release.

**Fix.** While anything is staged, it also runs in place of any later minor or major release. A patch of the kept release still starts itself.

**Test.** `an_early_installation_still_runs_the_previous_binary_after_another_release_is_staged` in `cli/upgrade`.

**Cost.** To start a later release without a switch, `node stage --remove` must come first.
