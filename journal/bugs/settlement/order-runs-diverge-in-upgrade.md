# Voters computed different runs of an order in a rolling upgrade

- **Found:** An independent tester (a model), on real processes.
- **Symptom:** An upgraded voter applied entries of cluster version 6 with a newer division of power, so its state
  differed.
- **Cause:** The rank of inner schedules had no gate.
- **Fix:** `RanksInnerSchedules`. For 300,000 random positions, versions 5 and 6 now give the results of aedc7887's
  code. The ungated rule differed in 3,416.
- **Tests:** `TestRunOfAnOrderYieldsToAnotherScopesSaleFromVersion7`.
- **Cost:** None.
