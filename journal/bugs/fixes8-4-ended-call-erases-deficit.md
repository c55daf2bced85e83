# An ended call turns a deficit into a refill (open)

A model tester of the fixes found it on real processes.

**Cause, by reading.** The returned commitment is only a pending raise, and `CallDeficit` is never restored.

**Not attempted.** It has no test yet.
