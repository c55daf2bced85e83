# A move of allowances left half of a large limit unusable for 5 s

- **Found:** By a developer (a model), in a log of the leader's rounds with synthetic sites. A division took back what a replaced order had kept, and the counted charge fell to 47% of the limit.
- **Cause:** The raises followed a full pause after the lowerings, and then went out in the order of the sites, whatever their size.
- **Fix:** That pause is a quarter as long, but never twice in a row. The largest changes go out first. [The journal](../../large-limits.md#orders-under-a-large-limit) has the figures.
- **Test:** `TestAllowancesOfALargeLimitAreUnassignedOnlyBriefly`, `TestLargestChangesOfAPacedDivisionGoOutFirst`.
- **Cost:** A fleet whose allowances move without end gets about 60,000 grants a second on average, and not 50,000.
