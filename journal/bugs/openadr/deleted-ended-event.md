# An event deleted at its end failed every poll

ID: connect-17

A model tester of the OpenADR client found that its refused report kept `openadr_unreachable` up for good.

**Cause.** The deletion of an ended event was never confirmed, and only a deleted event's report is given up.

**Fix.** An event that awaits its report is confirmed by ID.

**Test.** `TestReportOfAnEventThatWasDeletedAtItsEndIsGivenUp`. It failed without the fix.

**Cost.** It cost nothing measurable.
