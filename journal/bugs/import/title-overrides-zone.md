# A title's standard offset overrode daylight saving

ID: clients3-16

A model tester of the connectors found that a July load under `Time zone: Eastern Time (GMT-05:00)` was billed an hour
late.

**Cause.** The fix of inputs-12 applied any offset in a title.

**Fix.** A title with an offset that the site's zone has only in another season is refused. Plain UTC still applies.

**Test.** `TestTitleWithTheOffsetOfAnotherSeasonIsRefused` failed without the fix.

**Cost.** Such a title must be removed.
