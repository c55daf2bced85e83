# A resumed call was ended at its start

ID: fixes4-12

A model tester of the fixes found that an event that short ones interrupted got 0 kW in a split.

**Cause.** Between its start and the next entry, a resumed call was still `scheduled`, and matched no span. The client
ended it, which returned its energy.

**Fix.** A call whose start has passed counts as started.

**Test.** `TestResumedCallStaysBeforeAnEntryActivatesIt` failed without the fix.

**Cost.** It cost nothing measurable.
