# A stop during a meter trial failed a healthy meter

- **Found:** By an independent tester (a model), on real processes. After the resumption the battery rested, and the
  site imported 148 kW against a limit of 100 kW.
- **Cause:** The trial continued although no stage could change the power.
- **Fix:** A trial ends when a stop, an allowance, a floor or the device excludes its starting power.
- **Test:** `TestMeterTrialEndsWhenTheBatteryMayNotFollowIt`.
- **Cost:** A wrong meter is found by the next trial.
