# A region that a call had suspended did not charge after that call

ID: seed-271

- **Found by** the deterministic simulation: a `minute` seed with all sites cut off at the end of a call.
- **Cause.** While a call suspends a region's discharge, that region may not charge. The limit also applied to the part
  of each timetable after the call, so cut-off sites rested against a charge order that was known in advance (D2).
- **Fix.** The limit applies only to intervals that start before the last active call ends.
- **Test.** `TestRegionThatACallHasSuspendedChargesAfterThatCall`.
- **Cost.** None.
