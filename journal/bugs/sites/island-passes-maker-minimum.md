# An island passed the maker's minimum by the error of the SoC

ID: site-13

- **Found by:** a model tester, on real processes.
- **Symptom:** With an SoC that reads 0.9% high, the inverter stopped at 2,459 Wh, under a minimum of 3,000 Wh.
- **Cause:** `SoCRsvMin` was the bare floor, converted with the `SoH` of the controller's start.
- **Fix:** The controller writes the floor plus one guard band, and the driver uses the present `SoH`.
- **Test:** `TestMinimumReserveCoversTheMeasurementErrorOfEveryFloor`.
- **Rerun:** `island-passes-maker-minimum` passes.
- **Cost:** A building gets one guard band less backup.
