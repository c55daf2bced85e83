# An error of the program failed every poll

ID: fixes4-10

A model tester of the fixes found that status 500 for the program raised `openadr_unreachable`, although every event
stated its units.

**Cause.** The fix of connect-16 requested the program in every poll.

**Fix.** It is requested only for an event that lacks units.

**Test.** `TestProgramIsNotNeededIfEventsStateTheirUnits` failed without the fix.

**Cost.** It cost nothing measurable.
