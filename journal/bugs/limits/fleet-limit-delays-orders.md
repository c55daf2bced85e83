# A fleet limit delayed orders, and its allowances came in bursts

**Found.** An independent tester (a model), with 250,000 real sites.

**Cause.** One round described all sites, and one entry held all grants.

**Fix and cost.** [Slices and pacing](../../large-limits.md).

**Test.** `TestEntriesOfALargeDivisionAreBounded`, `TestGrantsArePacedUnlessTheyReplaceEndingOnes`.
