# The hour ending 00:00 was sold a day early

ID: inputs-18

A model tester of the file imports found that the last hour of a delivery date was sold on the day before.

**Cause.** Date and time were joined literally.

**Fix.** An end at 00:00 after the last hour of the same date is 24:00. A schedule with any other time that may belong
to the next day is refused.

**Test.** `TestEquivalentSchedulesSellTheSame` failed without the fix. The tester's script and its control pass.

**Cost.** It cost nothing measurable.
