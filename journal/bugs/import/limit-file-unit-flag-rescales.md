# A unit flag turned a limit of 200 kW into 200 MW

- **Found:** By an independent tester (a model), on real processes. One column stated kW, and the other needed
  `--file-unit MW`.
- **Cause:** The flag replaced the unit of both columns.
- **Fix:** A flag that contradicts a column's stated unit is refused.
- **Test:** `TestLimitFilePassesTheChecksOfASchedule`.
- **Cost:** A wrong heading must be corrected in the file.
