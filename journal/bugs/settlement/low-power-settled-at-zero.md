# A small or brief trade between two updates of a register was settled at 0 Wh

ID: clients12-11

- **Found by:** a model tester, on real processes. The brief trade was a known issue.
- **Symptom:** An order of 900 W for 60 s was settled at 0 Wh and `complete`. So was an order that only one reading showed.
- **Cause:** Any power below 1 kW counted as idle consumption, and only two successive readings with power showed a lag.
- **Fix:** Consumption is no discharge, so a discharge counts from 10 W. One reading with power shows a lag if the register is
  unchanged on both sides. Charging below 1 kW, at over twice the lowest consumption nearby, adds to the uncertainty.
- **Tests:** `TestLowPowerBetweenTwoUpdatesIsSettledWithinItsUncertainty` and `TestRunWithOneReadingBetweenTwoUpdatesIsSettled`
  failed without the fix. `TestIdleConsumptionLeavesAFastRegisterComplete` guards against false estimates.
- **Rejected or left:** Readings have no setpoint, so a lag for low charging would settle idle consumption as a trade. An
  interval is stored before the update that could confirm it. A trade between two readings stays
  `TestKnownIssueTwoStepsBetweenReadingsShiftEnergy`.
- **Cost:** An inverter whose idle consumption varies by over a factor of 2, and is in no register, has `estimated` rows.
