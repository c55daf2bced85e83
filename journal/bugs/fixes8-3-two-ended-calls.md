# An order gets the unused energy of two ended calls (open)

A model tester of the fixes found it on real processes.

**Cause, by reading.** `State.Apply` clears `UnusedRelease` while the second call still lowers the requirement.

**Not attempted.** It has no test yet.
