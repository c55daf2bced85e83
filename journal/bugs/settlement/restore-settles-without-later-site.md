# After a restore, a sale was complete without the sites that started after the backup

- **Found:** An independent tester (a model), on real processes.
- **Symptom:** The sale stayed `complete` at 3,034 Wh of a true 3,750 Wh, although the store had all readings.
- **Cause:** A site without a lease counted as inactive, and an exact line was never metered again.
- **Fix:** A recovery saves the lost time. In it, such a site is awaited, and any line is metered again when readings
  arrive.
- **Tests:** `TestSiteThatRanOnlyAfterTheBackupIsSettled`, `TestSiteWithoutALeaseInTheBackupIsAwaited`.
- **Cost:** A site that is registered and never connects keeps the rows of that time `incomplete` until it is retired.
