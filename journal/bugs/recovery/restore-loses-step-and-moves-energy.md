# A restore that lost a clock step moved energy between `complete` rows

- **Found by:** an independent tester (a model), on real processes. Case: `tests/cases/restore-loses-step-and-moves-energy`.
- **Showed as:** A delivered sale of 2,000 Wh had 0 Wh in [-11, 168], and a sale that the step skipped was paid for 1,999 Wh.
- **Cause:** The readings that sites sent again were dated without knowledge of the step.
- **Fix:** Settlement finds the step in the readings. The rows of the lost period are `estimated`, and their range is
  the rated power. See [the reasoning](../../settlement-after-a-recovery.md).
- **Tests:** `TestTradeIsEstimatedIfARecoveryHasLostAClockStep`, `TestLostStepIsFoundIfTheBackupLacksTheLastReadings`.
- **Cost:** Metering a time before a recovery reads two pages of 9 sites, or of up to 256 if they lack readings.
  It does so twice if it finds no step. The timestamps and the estimate stay wrong, because no data shows the step's time.
