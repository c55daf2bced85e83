# The cycling idle timer raised a false fault

ID: fixes7a-5

A model tester of the fixes found `command_refused` on an idle inverter that loads its countdown only with `WSet`.

**Cause.** Since the fix of clients6-3 the idle timer also falls, and it was written after the setpoint.

**Fix.** A shorter timer is written first, unless the command stops a power.

**Test.** `TestShorterIdleTimerIsWrittenFirstOnlyWithoutPower` failed without the fix.

**Cost.** None.
