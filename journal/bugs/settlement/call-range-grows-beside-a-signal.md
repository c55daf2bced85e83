# The range of a call beside a signal exceeds its energy (open)

- **Found:** An independent tester (a model), on real processes.
- **Symptom:** A call of 12.6 kWh had the range 2.3 to 23.0 kWh.
- **Cause:** Each mean of a signal starts a segment of at most 10 s, and each segment adds the error of two register
  readings. The division within a segment is not linear, so those errors need not cancel.
- **Fix:** None. Joining equal means would narrow only the case of a constant signal, and would let a schedule take the
  signal's energy for a time in which the batteries delivered nothing. A narrower range needs a bound from the measured
  power.
- **Tests:** `TestKnownIssueRangeOfACallGrowsWithEachMeanOfASignal`.
- **Cost:** The estimate is not affected.
- **Reverted attempt.** 2c174e85 kept a call's range between zero and its called energy beside a trade of the fleet. The case still failed. It also changed a row that
  aedc7887 had shown as `complete`, from -230 to 298 Wh into 0 to 62 Wh, which `TestDataOfEachReleaseOpensUnchanged` refuses. It would need a mark on the calls of version 7.
