# An end with a time zone was read as a start

ID: inputs-17

A model tester of the file imports found that `Interval End (MST)` was sold an hour late.

**Cause.** The pattern allowed only a few words after `end`.

**Fix.** `isEndingName` removes zones and brackets first, and looks at words. A title that says so also makes times
ends.

**Test.** `TestEquivalentSchedulesSellTheSame` failed without the fix. The tester's script and its control pass.

**Cost.** It cost nothing measurable.
