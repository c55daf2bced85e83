# In a deficit and a split, ending one call stops another (open)

A model tester of the fixes found it on real processes.

**Cause, by reading.** `computeLossDuringCalls` counts the returned energy as a loss.

**Not attempted.** It has no test yet.
