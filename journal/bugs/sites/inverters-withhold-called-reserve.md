# An inverter stopped a measurement error short of each level

- **Found by** an independent tester (a model), on real processes with default settings and no fault. aedc7887 has it too.
- **How it showed.** A call of 8 kWh within a callable 14 kWh got 0 Wh. An accepted sale got 30% and a purchase 24%. Under a limit,
  drained inverters kept allowances, so a sale got 43%. A floor of 98% stayed pending.
- **Cause.** The regulator used `MeasurementError` as the tolerance for having reached a level. That is 1 Wh in every simulation, and 6.8 kWh for a
  SunSpec battery of 600 kWh. A recharge ended 1.25 guard bands above the floor and a discharge 3, while the status stated 2 for both.
- **Fix.** Both end at the rest level, and a charge ends at the capacity. The last command may pass the level, so no
  rest remains that the site cannot start on. A recharge starts below the rest level by the error that varies between samples, without `soc_error_percent`.
- **Rejected, by reasoning.** Stating the true end of a discharge would have kept a hysteresis of 1.75 guard bands, which self-discharge
  uses up and a call then lacks. Keeping the old threshold would have made a coarse SoC cycle between a discharge and a recharge.
- **Tests.** `TestInverterDeliversTheEnergyOfAReleasedFloor`, `TestInverterChargesUntilItIsFull`, `TestInverterHoldsAFloorOfNinetyEightPercent`.
- **Rerun.** `inverters-withhold-called-reserve` gets 8,002 Wh, `inverter-sale-counts-unusable-charge` 7,490 and -7,491 of 7,500 Wh, and
  `drained-inverter-strands-allowance` 179.7 of 180 kW.
- **Cost.** A drained battery rests one measurement error nearer to its floor, and still a guard band above the one that protects it. Simulated batteries behave as before.
  The first version [misbehaved with a coarse or noisy charge](rest-level-on-a-coarse-or-noisy-charge.md).
- **Setup of the cases.** Two of them wait longer for the sites to rest than the tester's scripts did, because the sites now charge further at rated power. Their verdicts are unchanged.
