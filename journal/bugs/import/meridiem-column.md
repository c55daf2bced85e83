# A column with AM and PM was ignored

ID: inputs-19

A model tester of the file imports found that 5:00 beside `PM` was sold at 05:00.

**Cause.** The column did not count as an unread part of the time.

**Fix.** Loads, prices and schedules with such a column are refused.

**Test.** `TestScheduleWithAnUnreadMeaningIsRefused` failed without the fix. The tester's script and its control pass.

**Cost.** It cost nothing measurable.
