# A slowly updated power register latched `opposite_sign`

ID: site-11

- **Found by:** a model tester, on real processes.
- **Symptom:** With updates every 5 s, a reversal stopped the battery until a restart.
- **Cause:** The tracker judged a value from before the reversal after 4 s. It could also cause `uncontrolled` or a
  limit.
- **Fix:** A repeated value counts 5 s later. Power in a direction that was commanded in the last 25 s never latches the
  fault.
- **Test:** `TestPowerRegisterThatUpdatesEveryFiveSecondsCausesNoFault`, `TestPowerFromBeforeAReversalIsNoOppositeSign`.
- **Rerun:** `stale-power-latches-opposite-sign` passes.
- **Cost:** A SunSpec inverter with a constant wrong power is found after 9 s instead of 4 s.
