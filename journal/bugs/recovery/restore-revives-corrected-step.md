# A restore of a backup with a held step settled a delivered sale at zero

- **Found by:** an independent tester (a model), on real processes. Case: `tests/cases/restore-revives-corrected-step`.
- **Showed as:** 2,000 Wh were `complete` at 0 Wh in [0, 0], although the clocks had been corrected.
- **Cause:** The recovered cluster held the step again, and dated the readings that sites sent again 40 s early.
- **Fix:** As for [a lost step](restore-loses-step-and-moves-energy.md). A step that the backup holds has that effect by itself.
  If the readings show that it was corrected, the estimate is [metered without it](../../settlement-after-a-recovery.md#a-clock-step).
- **Tests:** `TestTradeIsEstimatedIfARecoveryHasLostAClockStep`, `TestSaleKeepsItsEnergyAfterARestoreThatRevivesACorrectedStep`.
- **Rerun:** 1,994 of 2,000 Wh, `estimated`.
- **Cost:** The snapshot field `LostPeriod.HeldStep`.
