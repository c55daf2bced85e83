# A sale under a limit on a large fleet started seconds late

- **Found:** By a developer (a model), who tried the paced divisions beside a trade. With the pacing of 250,000 sites in virtual time, a regional sale beside another region's order started 2.4 to 4.5 s late.
- **Cause:** A trade takes the allowances of a lower rank 1.5 s before its start. Since the [pacing](../../large-limits.md), a move takes up to three pauses of 10 µs for each site.
- **Fix:** The lead grows by those three pauses.
- **Test:** `TestSaleUnderALargeLimitHasItsAllowanceWhenItStarts`.
- **Cost:** At 250,000 sites, the lower rank loses that power up to 9.5 s before the start. Nothing changes up to 16,000 sites.
