# A forbidden report failed every poll

ID: clients3-15

A model tester of the connectors found that status 403 for a withdrawn event's report kept `openadr_unreachable` raised.

**Cause.** The fix of connect-17 gave up on three statuses only.

**Fix.** It also gives up on 403 and 410.

**Test.** `TestReportOfAnEventThatWasDeletedAtItsEndIsGivenUp` failed without the fix.

**Cost.** It cost nothing measurable.
