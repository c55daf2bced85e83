# A low discharge after a charge was settled at 0 Wh and `complete`

ID: fixes16-2

- **Found by:** a model tester, on real processes. A regression of 0e97785f, which extended
  [the rule for a power offset](power-offset-makes-registers-estimated.md).
- **Symptom:** After a charge of 200 kW, 7.5 Wh at 900 W on a lagging register were settled at 0 Wh and `complete`.
- **Cause:** An exact charge register counted as proof that the discharge register was exact too. A register that updates at
  a threshold of energy also looks exact at a high power, so the same happened after a large discharge.
- **Fix:** 0e97785f is reverted. A low discharge is an offset only up to twice the lowest idle power nearby.
- **Test:** `TestLowDischargeAfterARunIsNoPowerOffset` failed with the revert alone.
- **Rerun:** Both variants settle 7 Wh, `estimated`. Discharging orders with an offset stay `complete`.
- **Cost:** With a positive offset, charging trades are `estimated` again unless a discharge is near
  (`TestKnownIssuePowerOffsetMakesAChargeEstimated`). Readings have no setpoint, so they equal those of a low discharge at a
  slow register. No rule can be right for both, and a wrong `complete` is worse.
- **Left:** A low discharge beside a large one, without a rest nearby, has the readings of an offset
  (`TestKnownIssueUninterruptedLowDischargeIsTakenForAPowerOffset`). No rule can be right for both here either. The row stays
  `complete`, because the error is below the register's threshold, and so below the energy between two readings of the large
  discharge. Otherwise every site with an offset would have `estimated` rows.
- **Second test:** A model tester showed a further cost: a power error that varies from 0 to 600 W makes sales `estimated` too
  (`TestKnownIssueVaryingPowerOffsetMakesASaleEstimated`).
- **Failed attempt:** With the highest idle power as the offset, a real low discharge was its own offset, and was settled at 0 Wh
  again (`TestLowDischargeAfterARunIsNoPowerOffset` failed).
- **Later:** `TestPositivePowerOffsetLeavesAFastRegisterComplete` again asserts the energy of a charge, -3,333 Wh, at all three offsets.
