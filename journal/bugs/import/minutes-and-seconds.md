# A duration in mm:ss was read as hours

ID: tools-9

A model tester of the operator's tools found that `15:00` under `Duration (mm:ss)` was sold for 15 hours.

**Cause.** Any value with a colon was hours and minutes.

**Fix.** The format in the heading applies. `1:30` under a heading in minutes or seconds is refused. An older test
expected 90 minutes for it, and now uses `90`.

**Test.** `TestEquivalentSchedulesSellTheSame` failed without the fix. The tester's script and its control pass.

**Cost.** It cost nothing measurable.
