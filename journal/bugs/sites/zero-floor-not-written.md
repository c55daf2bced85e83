# A floor of zero was never written to the inverter

ID: connect-3

- **Found by:** a model tester, on real processes.
- **Symptom:** A call for the whole share stopped at the old `SoCRsvMin` of 25.6%.
- **Cause:** A reserve of zero also meant "unknown".
- **Fix:** A known floor now includes the guard band ([site-13](island-passes-maker-minimum.md)), so it is never
  zero.
- **Test:** `TestMinimumReserveCoversTheMeasurementErrorOfEveryFloor`.
- **Rerun:** `zero-floor-leaves-minimum-reserve` passes.
- **Cost:** None.
