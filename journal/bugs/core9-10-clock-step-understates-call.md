# A call across a clock step was reported as missed (partly open)

- **Found by:** a model tester.
- **Symptom:** The batteries gave 4,306 of 4,167 Wh. The call showed 4,041 Wh, a shortfall and `standby_call_missed`.
- **Cause:** The readings do not say when the step fell between them. Up to 2 s of energy are dated in the skipped time,
  or before the second run after a step back.
- **Fix:** A call states those 2 s as uncertain in both directions. They are no shortfall if the sites reported that power.
- **Test:** `TestEnergyAroundAClockStepIsUncertainAndNoShortfall`.
- **Open:** Settlement still lacks them, as `TestKnownIssueEnergyAroundAClockStepLiesInSkippedTime` shows. Splitting the
  curve at the step was only analysed: the stored totals give all of that energy to the later reading's interval, and the
  curve must agree with them.
- **Cost:** None.
