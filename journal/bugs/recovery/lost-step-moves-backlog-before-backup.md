# A lost clock step moved a backlog from before the backup

- **Found by:** an independent tester (a model), on real processes. Case: `tests/cases/lost-step-moves-backlog-before-backup`.
- **Showed as:** The range of a sale that ended before the backup missed its energy. Its sites were cut off at the backup.
- **Cause:** Only the time after the backup counted as wrongly dated, but those sites sent their earlier readings again too.
- **Fix:** Settlement [tests each site](../../settlement-after-a-recovery.md#a-clock-step) for the step, and gives it the rated power as its range.
- **Test:** `TestBacklogFromBeforeTheBackupIsEstimatedIfARecoveryHasLostAStep`.
- **Rerun:** The sale of 1,000 Wh is `estimated` in [-1,528, 1,528]. Its estimate is still 0 Wh.
- **Cost:** After a lost step, metering a time in the 8 days before the backup reads two or three more pages of each site. It was not timed.
