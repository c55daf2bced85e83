# A month whose totals had expired closed as complete

A model tester of the operator's tools saw it once under `--total-retention 1m`. A script on real processes repeated it.

**Cause.** The period that needs readings began at the first stored interval, which expiry moves later, up to the end of
the month.

**Fix.** Closing compares that interval with the site's first reading ever, which outlives retention. A site from before
the month needs all of it.

**Test.** `TestGapsThatKeepAMonthFromClosing`, with three cases of expired totals.

**Cost.** Such a month needs `--allow-incomplete`.
