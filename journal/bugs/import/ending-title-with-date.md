# An "hour ending" title with a date was ignored

ID: clients6-5

A model tester found that `Hour ending schedule for 2027-01-11` was sold an hour late.

**Cause.** The fix of fixes4-2 ignored every title with a digit or a month after the word "ending".

**Fix.** Only a date directly after "period ending" makes the title harmless.

**Test.** `TestTitleThatMentionsAnEndIsUnderstoodOrRefused` failed without the fix.

**Cost.** None.
