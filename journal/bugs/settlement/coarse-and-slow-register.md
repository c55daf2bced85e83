# A register that is both coarse and slow was settled far outside its uncertainty

ID: clients12-10

- **Found by:** a model tester, on real processes.
- **Symptom:** With whole kWh and an update every 60 s, an order of 1,887 Wh was settled at 1,000 ± 329 Wh.
- **Cause:** The lag was capped at the next update and restarted at 0, although an update omits up to 1 kWh. The
  uncertainty left that out too.
- **Fix:** The lag may exceed an update by that remainder, and keeps it. The uncertainty includes the resolution.
- **Failed attempt:** Permitting that excess for every inferred resolution added 99 Wh in
  `TestReportedPowerAddsNothingToTheUpdateOfASlowRegister`, whose updates are multiples of 100 by chance. Only whole kWh
  get it, and a finer resolution counts in the uncertainty.
- **Test:** `TestCoarseAndSlowRegisterIsSettledWithinItsUncertainty`.
- **Rerun:** 1,888 Wh are settled at 1,882 ± 2,416 Wh.
- **Cost:** Up to 1 kWh more uncertainty for each such site, at each end of a row.
