# The range of a call beside a signal exceeds its energy (partly open)

- **Found:** An independent tester (a model), on real processes.
- **Symptom:** A call of 12.6 kWh had the range 2.3 to 23.0 kWh.
- **Cause:** Each mean of a signal starts a segment of at most 10 s, and each segment adds the error of two register
  readings. The division within a segment is not linear, so those errors need not cancel.
- **Fixed in part:** Beside a trade of the fleet, a call's energy rises with the fleet's, so its range is now that energy at both ends of the fleet's range.
  It lies between zero and the called energy. In the test, 450 Wh had a range from -150 Wh, and now have 150 to 450 Wh.
- **Open:** The lower end, and the signal's own range. Joining equal means would narrow only the case of a constant signal, and would let a schedule take the
  signal's energy for a time in which the batteries delivered nothing. A narrower range needs a bound from the measured
  power.
- **Tests:** `TestRangeOfACallBesideASignalLiesWithinItsEnergy`, `TestKnownIssueRangeOfACallGrowsWithEachMeanOfASignal`.
- **Cost:** The estimate is not affected.
