# A cancelled row of a limit file became a step

- **Found:** By an independent tester (a model), on real processes. A cancelled row allowed 240 kW where the default was
  20 kW. Headings that name no limit were read too.
- **Cause:** The reader lacked a schedule's checks of statuses and headings.
- **Fix:** It runs `checkStatuses` on every row, and selects a column only if it knows every word of the heading.
  The command and the console refuse a file whose rows name another region or group.
- **Test:** `TestLimitFileOfAnotherRegionIsRefused`,
  `TestLimitFilePassesTheChecksOfASchedule`, `TestOrdinaryLimitFileNeedsNoFurtherFlag`.
- **Cost:** An unusual heading needs `--file-discharge-column` or `--file-charge-column`.
