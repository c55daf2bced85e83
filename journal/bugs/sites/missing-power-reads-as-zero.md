# A missing power value was stored as 0 W

ID: site-10

- **Found by:** a model tester, on real processes.
- **Symptom:** 0 W without a flag, and then a limit of zero.
- **Cause:** The driver dropped the validity of `W`.
- **Fix:** The fault `power_unknown`. Readings keep the last valid power with the flag `meter_invalid`, the load is
  unknown, and neither the tracker nor the timer test judges the sample.
- **Test:** `TestMissingPowerKeepsTheLastValueWithAFlag`.
- **Rerun:** `missing-power-reads-as-zero` passes.
- **Rejected or left:** A flag of its own needs a new spool and telemetry format, because all eight bits are in use.
- **Cost:** A new fault bit, which older nodes ignore.
