# A site that may not export lets shares take the release of a call (open)

A model tester of the fixes found it on real processes.

**Cause, by reading.** `planIncreases` counts free energy that cannot reach the call. 3c86fe0 passes.

**Not attempted.** It has no test yet.
