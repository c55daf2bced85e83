# `SoCRsvMin` was in percent of the aged capacity

ID: connect-15

- **Found by:** a model tester, on real processes.
- **Symptom:** At an `SoH` of 80%, the inverter stopped 60 kWh above its floor.
- **Cause:** Model 802 defines the point in percent of `WHRtg`.
- **Fix:** The driver follows that definition, unless the `SoC` of model 802, which has the same unit, equals that of
  model 713. Without that point an island gets the higher percentage.
- **Test:** `TestMinimumReserveIsInTheUnitOfModel802`.
- **Rerun:** `minimum-reserve-ignores-nominal-capacity` passes.
- **Rejected or left:** Always using `WHRtg` would pass the floor in an island, at a device that compares the point with
  the `SoC` of model 713.
- **Cost:** None.
