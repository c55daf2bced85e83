# An announced call that overlaps an earlier one has no forecast (open)

- **Found by:** an independent tester (a model), on real processes. aedc7887 has it too.
- **Symptom:** Two calls of 100 kWh are announced for one start, and the fleet can hold about 130 kWh by then. No answer,
  `shortfall_wh` or alarm shows a shortfall before the start. One call of 200 kWh shows it in all three. An earlier
  overlapping call of 14 Wh hides the shortfall of a large one in the same way.
- **Cause (from the code):** `ForecastCalls` takes `open[:1]` of the scheduled calls, also if others overlap it.
- **Test:** `tests/cases/second-announced-call-has-no-forecast`.
