# After a recovery, a stopped region's sale was `complete` and paid

- **Found by:** an independent tester (a model), on real processes. Case: `tests/cases/discarded-telemetry-pays-stopped-sale`.
- **Showed as:** 1,000 Wh in [1,000, 1,000] beside a fleet purchase, although no battery moved.
- **Cause:** The reach bounds were lost, with the discarded lines or with the entries after the backup.
- **Fix:** The control state keeps the newest 2,000 stored bounds, so discarded lines get them again. Where bounds are lost,
  energy that no meter shows makes such rows `estimated`, and their ranges include its absence.
  See [the reasoning](../../settlement-after-a-recovery.md).
- **Test:** `TestCarriedEnergyIsEstimatedIfARecoveryMayHaveLostItsReachBound`, `TestStoredReachBoundsReturnAfterTheTelemetryIsDiscarded`.
- **Cost:** The snapshot field `StoredReachBounds`. Opposite trades that did run in a lost time are `estimated` too, and each such segment is attributed twice more.
