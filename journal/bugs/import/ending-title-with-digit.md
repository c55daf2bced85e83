# A title with a digit did not make times ends

ID: clients3-7

A model tester of the connectors found that `15 minute interval ending` was ignored.

**Cause.** Any digit excluded the title, in order to skip `Period ending 31 March`.

**Fix.** Only a date after the word excludes it.

**Test.** `TestEquivalentSchedulesSellTheSame` failed without the fix. The tester's script passes.

**Cost.** It cost nothing measurable.
