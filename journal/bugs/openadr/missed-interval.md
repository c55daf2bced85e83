# A missed interval raised no alarm

ID: inputs-8

A model tester of the OpenADR client found that an event that arrived after its main interval had no problem, because a
later interval ran.

**Cause.** Any call of the event satisfied the check.

**Fix.** On receipt, an ended interval that no earlier version announced is saved as `MissedUntil`, and is a problem for
a day.

**Considered and dropped.** Comparing all past intervals with the call log at each poll. Evicted calls and forgotten
overrides would give false alarms.

**Test.** `TestIntervalThatEndedBeforeItsReceiptIsAProblem`. It failed without the fix.

**Cost.** One field in each event.
