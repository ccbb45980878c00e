# A halted chain kept running the aborting binary after the fix was installed

**Found by** an independent model tester, on processes.

**Symptom.** 0.6.0 was staged, a defect of 0.5.0 halted the chain, and the installed 0.6.0 started the kept 0.5.0 again.

**Cause.** Until a switch, a staged release runs the previous binary, and a halted chain never switches. One node cannot tell that from an early installation.

**Remedy.** The runbook has the steps that the tester ran, beginning with `node stage --remove`. The code is unchanged, and there is no test.
