# An inverter with a high gain exceeded an enforced limit

- **Found:** By an independent tester (a model), on real processes. Inverters at 104% of their setpoints ran at 416 kW
  for 9.4 s under a limit of 400 kW.
- **Cause:** Only a deviation that had lasted 4 to 9 s changed the trim.
- **Fix:** The first sample that has risen beyond the allowance and beyond every recent command lowers the trim. The
  rise tells a gain from a slow fall to a lower allowance, which a trim would turn into an undershoot.
- **Test:** `TestHighGainIsCorrectedByTheFirstMeasurementBeyondTheAllowance`,
  `TestSlowFallToALowerAllowanceCausesNoTrim`.
- **Cost:** A transient overshoot lowers the power by its size until the ordinary trim restores it. The excess lasts
  until the inverter reports it, because until then its samples equal those of an exact inverter.
