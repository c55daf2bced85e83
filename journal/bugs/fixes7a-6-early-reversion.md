# A timer that expires early counts as a conflict (open)

A model tester of the fixes found a false `conflict` behind a slow gateway, on an inverter whose timer rounds down and
clears `WSetEna`.

**Cause.** The driver excuses a cleared `WSetEna` only after the timer's full duration.

**Not attempted.** Excusing the last second too would hide another client that clears it in that second.

**Test.** `TestKnownIssueEarlyReversionCountsAsAConflict`.
