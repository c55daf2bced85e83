# A later sale counted on the allowance that an import limit needs

- **Found:** As the rest of [an earlier fix](import-limit-lost-its-allowance.md).
- **How it showed:** Two sites needed 240 kW of a limit of 500 kW for their import limits. Another group's sale of 220 kW was refused for the next hour, and accepted after it.
- **Cause:** The plan knew only the present need, and counted that for an hour. For the site's own power it already used the forecast, or the present load without one.
- **Fix:** The limit's division in the plan uses the same load, by quarter hour. It so also sees a peak that has not begun.
- **Test:** `TestLaterSaleLeavesTheAllowanceThatAnImportLimitNeeds` and `TestSaleLeavesTheAllowanceOfAnImportLimitOnlyAtAForecastPeak`.
- **Cost:** Without a forecast, a passing load now lowers the offer for all later times while it lasts. A reading of the supply takes 96 steps for each site that has both kinds of limit.
