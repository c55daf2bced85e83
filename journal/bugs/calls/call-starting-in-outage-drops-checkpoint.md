# A call that started in an outage dropped the running call's checkpoint

- **Found by:** an independent tester (a model), on real processes. aedc7887 has it too.
- **Symptom:** An offline call ran through 35 s without voters, in which a second one started. Both got their power. The
  first ran on and got 108%. The second showed a certain shortfall of a third of its energy, with `standby_call_short`.
- **Cause:** The new leader's first sample used up the first call's gap, in the entry that started the second call. The
  changed set of calls then reset the comparison before its first correction. `recordOutage` covered only the newest call's
  gap, and a correction was divided by power.
- **Fix:** That entry carries no sample, and `recordOutage` sums the gaps of all calls. From cluster version 7, a positive
  correction first goes to each call's unobserved time. Without the first of these changes, the test still delivered 107.6%.
- **Test:** `TestOfflineCallCountsAnOutageInWhichAnotherStarts` (106.0 and 107.1% before, 101.3 and 101.7% after),
  `TestCorrectionGoesToTheUnobservedTimeOfEachCallFromVersion7`, `tests/cases/call-starting-in-outage-drops-checkpoint`.
- **Cost:** Such an outage is estimated from the offline parts, as one before the first checkpoint is, not from the registers.
- **Left:** An entry that also saves a request keeps its sample, because an order that it closes records that power.
