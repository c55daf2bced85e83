# A title with the period's end shifted every row

ID: fixes4-2

A model tester of the fixes found that `Period end date: 2027-01-31` made all times ends.

**Cause.** The fix of clients3-7 listed forms of dates, and missed many.

**Fix.** Any digit or month after the phrase excludes the title, except in a zone or a length.

**Test.** `TestEquivalentSchedulesSellTheSame` failed without the fix.

**Cost.** It cost nothing measurable.
