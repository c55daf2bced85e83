# Expired events stopped every poll

ID: connect-13

A model tester of the OpenADR client found that 20 old price events made each page exceed 4 MiB, so that no call was
seen.

**Cause.** The limit applied to a whole page.

**Fix.** Pages are decoded one object at a time. The limit applies to each, and a larger one is skipped with a failure.

**Test.** `TestLargeExpiredEventsHideNoCall`. It failed without the fix.

**Cost.** It cost nothing measurable.
