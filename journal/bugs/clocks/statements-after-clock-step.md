# Saved statements did not follow an accepted clock step

ID: n-z-17

- **Found by** [a dense build of the simulation](../../seeds-with-calls-and-raises.md#still-open). After a step back of 36 hours,
  the center counted 8.3 MW for sites that had stopped.
- **Cause.** A silent site's statement is saved in calendar time, and an accepted step did not move it. A leader without the
  site's status then counted that power for hours too long, or not at all.
- **Fix.** The step moves the saved statements, from cluster version 4.
- **Test.** `TestSavedStatementEndsOnTimeAfterAnAcceptedStep`.
- **Cost.** None.
- **Not reproduced.** The four other seeds of that build, which was not kept.
