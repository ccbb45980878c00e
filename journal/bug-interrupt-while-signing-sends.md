# A command that was interrupted while its hardware key signed sent the payment

**Found by** an independent model tester, on real processes. SIGINT and SIGTERM did nothing while the module blocked, and 4 of 4 transfers were sent when it answered.

**Cause.** The signature blocked the runtime's only thread, and the submission started before the runtime read the signal.

**Fix.** A hardware key signs and seals on its own thread, and a signal ends the wait with status 130. After every signature the runtime first reads the pending signals, which also covers an earlier blocking call.

**Test.** `test_signal_ends_a_command_whose_hardware_key_blocks`.

**Cost.** One thread per signature of a hardware key. `--prepare` still signs its file without that, but sends nothing.
