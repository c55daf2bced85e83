# One small fall of a slow register dropped later updates

ID: clients3-2

- **Found by:** a model tester, on real processes, in a review of earlier fixes.
- **Symptom:** 6,167 of 10,518 Wh after a lasting fall of 100 Wh.
- **Cause:** A return of the fall was any rise above the integrated power, with no allowance for its error or for the
  phase of the samples.
- **Fix:** A return must exceed the largest rise that the power explains, and the energy of the last sample carries over
  an update.
- **Test:** `TestLastingFallOfASlowRegisterLosesNoLaterUpdate`.
- **Rerun:** `small-register-fall-drops-later-updates` passes.
- **Cost:** A return of less than a tenth of the update that contains it counts as energy.
