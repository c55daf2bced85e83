# Retention deleted readings before settlement read them

ID: settle-5

- **Found:** A model tester set `--reading-retention 1m`. Orders were stored at 0 Wh as `complete`.
- **Cause:** Retention ignored settlement, and the time before the oldest remaining reading counted as known.
- **Fix:** The control state holds the progress of settlement, and each voter keeps the partitions from there on. The
  meter compares the readings with the count in the totals, and marks expired ones.
- **Tests:** `TestRetentionWaitsForSettlement`, `TestTimeBeforeTheFirstReadingIsKnownOnlyWithTheStartOfABoot`.
- **Rerun:** The reproduction `short-reading-retention-misprices-orders` passes on real processes.
- **Cost:** Readings stay for at least 10 minutes.
