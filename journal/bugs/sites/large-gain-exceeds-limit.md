# An inverter at 120% of its setpoint exceeded an enforced limit again and again

- **Found:** By an independent tester (a model). Under an allowance of 200 kW, an inverter of 300 kW ran at 240 kW for 10 s of every 38 s.
- **Cause:** A trim was bounded by 10% of the rated power. A larger excess raised `uncontrolled` after 10 s, and the site ran the same command
  again when that fault ended. An excess of under 5% of the rated power beyond that trim raised nothing, and stayed.
- **Fix:** Under an allowance, a trim may lower the command by up to half. The first measurement beyond the allowance sets it, as a trial, so a power
  that ignores the command still raises `uncontrolled` in the same time. A step back up is divided by the measured gain, or it would overshoot.
- **Test:** `TestGainBeyondTheOrdinaryTrimStaysWithinTheAllowance`, `TestPowerBeyondTheAllowanceThatIgnoresItsTrimIsUncontrolled`.
- **Cost:** Under a limit, an uncommanded power within the allowance can take one more trial to raise `uncontrolled`. An inverter above 200%, as with a wrong
  scale factor, still alternates between that fault and its excess.
