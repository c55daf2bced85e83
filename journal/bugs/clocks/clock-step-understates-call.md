# A call across a clock step was reported as missed (partly open)

ID: core9-10

- **Found by:** a model tester.
- **Symptom:** The batteries gave 4,306 of 4,167 Wh. The call showed 4,041 Wh, a shortfall and `standby_call_missed`.
- **Cause:** The readings do not say when the step fell between them. Up to 2 s of energy are dated in the skipped time,
  or before the second run after a step back.
- **Fix:** A call states those 2 s as uncertain in both directions. They are no shortfall if the sites reported that power.
- **Test:** `TestEnergyAroundAClockStepIsUncertainAndNoShortfall`.
- **Open:** Settlement still lacks them, as `TestKnownIssueEnergyAroundAClockStepLiesInSkippedTime` shows.
- **Failed attempt:** Where the site's monotonic clock showed a step forward, the curve ran at the measured power from the
  reading on each side. Both runs then had their 2,200 Wh, against 2,018 Wh. But the readings do not date the step, so
  the two parts overlap, and a period in the skipped time was settled at -90 Wh for a battery that only discharged.
- **Cost:** None.
